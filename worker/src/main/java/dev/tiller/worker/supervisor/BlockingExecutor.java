package dev.tiller.worker.supervisor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;

/**
 * Gives each action a pooled thread. If the kernel refuses a new one, the action is postponed: an
 * error in the caller would end the supervisor and all of its tasks. Never blocks. Thread-safe.
 */
final class BlockingExecutor implements Executor {
  private static final int RETRY_DELAY_MILLIS = 100;

  private final Executor pool;
  private final ScheduledThreadPoolExecutor retryTimer =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("task-io-retry").factory());

  BlockingExecutor(ThreadFactory threadFactory) {
    this.pool = Executors.newCachedThreadPool(threadFactory);
    // It is needed only when no thread can be started.
    retryTimer.prestartCoreThread();
  }

  @Override
  public void execute(Runnable action) {
    try {
      pool.execute(action);
    } catch (OutOfMemoryError _) {
      var _ = retryTimer.schedule(() -> execute(action), RETRY_DELAY_MILLIS, MILLISECONDS);
    }
  }
}
