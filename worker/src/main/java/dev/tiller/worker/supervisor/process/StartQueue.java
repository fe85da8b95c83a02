package dev.tiller.worker.supervisor.process;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Creates the sandboxes of a few tasks at a time, in order of arrival, so that a burst of starts
 * leaves CPU time for lease extensions. It holds at most one entry for each task.
 */
public final class StartQueue {
  /** A start spends about half of its time waiting in the kernel. */
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 16);

  /** A start that takes longer waits for a disk or a volume, and gives way to the next. */
  private static final Duration MAX_EXCLUSIVE_TIME = Duration.ofSeconds(5);

  private final Executor dispatcher =
      Executors.newFixedThreadPool(THREAD_COUNT, Thread.ofVirtual().factory());
  private final Executor executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("task-start-", 1).factory());

  /** Cancels the result if {@code cancellation} completes while {@code start} is still queued. */
  public <T> CompletableFuture<T> submitStart(
      Callable<T> start, CompletableFuture<?> cancellation) {
    var result = new CompletableFuture<T>();
    var dequeued = new AtomicBoolean();
    var _ =
        cancellation.thenRun(() -> {
          if (dequeued.compareAndSet(false, true)) {
            result.cancel(false);
          }
        });
    dispatcher.execute(() -> {
      if (dequeued.compareAndSet(false, true)) {
        var finished = new CountDownLatch(1);
        executor.execute(() -> {
          try {
            result.complete(start.call());
          } catch (Exception e) {
            result.completeExceptionally(e);
          }
          finished.countDown();
        });
        var _ = Uninterruptibles.awaitUninterruptibly(finished, MAX_EXCLUSIVE_TIME);
      }
    });
    return result;
  }
}
