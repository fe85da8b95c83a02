package dev.tiller.server.jvm;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.core.state.collections.ListMapper;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Maps short tasks on the calling thread, and on as many pool threads as start in time. The caller
 * waits only for elements that a thread has begun, so a thread without a processor delays nothing.
 * See journal/parallel-apply.md.
 */
public final class CallerRunsListMapper implements ListMapper {
  /** Includes the caller. With 16 partitions, further threads would mostly be woken in vain. */
  private static final int MAX_THREAD_COUNT = 8;

  /** On a virtual machine, waking a thread takes 30 to 50 microseconds of CPU time. */
  private static final long MIN_MICROS_PER_THREAD = 300;

  private static final ThreadLocal<long[]> WAIT_NANOS = ThreadLocal.withInitial(() -> new long[1]);

  private final Executor pool;
  private final int poolThreadCount;

  CallerRunsListMapper(Executor pool, int poolThreadCount) {
    this.pool = pool;
    this.poolThreadCount = poolThreadCount;
  }

  /** Creates a mapper with its own daemon threads, which start on demand and end when idle. */
  public static ListMapper createForProcessors(String threadName) {
    int count = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()) - 1;
    ForkJoinPool.ForkJoinWorkerThreadFactory threadFactory =
        pool -> {
          ForkJoinWorkerThread thread =
              ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
          thread.setName(threadName);
          return thread;
        };
    return count == 0
        ? SEQUENTIAL
        : new CallerRunsListMapper(new ForkJoinPool(count, threadFactory, null, true), count);
  }

  /** Returns how long the current thread has waited for pool threads, in all mappers. */
  static long getWaitNanos() {
    return WAIT_NANOS.get()[0];
  }

  @Override
  public ListMapper sizeForWork(long estimatedMicros) {
    return new CallerRunsListMapper(
        pool, Math.clamp(estimatedMicros / MIN_MICROS_PER_THREAD - 1, 0, poolThreadCount));
  }

  @Override
  public <T, R> List<R> mapAll(List<T> inputs, Function<T, R> function) {
    var call = new Call<>(inputs, function);
    call.run();
    long startNanos = System.nanoTime();
    Uninterruptibles.awaitUninterruptibly(call.unfinishedCount);
    WAIT_NANOS.get()[0] += System.nanoTime() - startNanos;
    Throwable failure = call.firstFailure.get();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
      throw new IllegalStateException(failure);
    }
    return call.results;
  }

  private final class Call<T, R> implements Runnable {
    final List<R> results;
    final CountDownLatch unfinishedCount;
    final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    private final List<T> inputs;
    private final Function<T, R> function;
    private final AtomicInteger nextIndex = new AtomicInteger();
    private final AtomicInteger requestedThreadCount = new AtomicInteger();

    Call(List<T> inputs, Function<T, R> function) {
      // A pool thread may start after the call has returned, and its caller has changed the list.
      this.inputs = List.copyOf(inputs);
      this.function = function;
      this.results = new ArrayList<>(Collections.nCopies(inputs.size(), null));
      this.unfinishedCount = new CountDownLatch(inputs.size());
    }

    @Override
    public void run() {
      int index = nextIndex.getAndIncrement();
      // Each thread wakes two more, so a short call wakes few, and the caller pays for only two.
      requestThread();
      requestThread();
      for (; index < inputs.size(); index = nextIndex.getAndIncrement()) {
        try {
          results.set(index, function.apply(inputs.get(index)));
        } catch (Throwable failure) {
          // An Error must end the server, so it takes precedence.
          firstFailure.updateAndGet(
              first -> first == null || failure instanceof Error ? failure : first);
        }
        unfinishedCount.countDown();
      }
    }

    private void requestThread() {
      if (nextIndex.get() < inputs.size()
          && requestedThreadCount.getAndIncrement()
              < Math.min(poolThreadCount, inputs.size() - 1)) {
        pool.execute(this);
      }
    }
  }
}
