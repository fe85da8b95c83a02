package dev.tiller.bench.server;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Slows the thread of an executor to a fifth: between its tasks, it sleeps 4x their CPU time. */
final class ThreadThrottle implements Runnable {
  private static final int SLOWDOWN_FACTOR = 5;
  private static final long INTERVAL_NANOS = 200_000;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Executor executor;
  private final BooleanSupplier isEnabled;

  /** The throttled thread's CPU time at the end of its previous sleep; 0 before the first. */
  private long lastCpuNanos;

  ThreadThrottle(Executor executor, BooleanSupplier isEnabled) {
    this.executor = executor;
    this.isEnabled = isEnabled;
  }

  @Override
  public void run() {
    while (isEnabled.getAsBoolean()) {
      CompletableFuture.runAsync(this::sleepForUsedTime, executor).join();
      LockSupport.parkNanos(INTERVAL_NANOS);
    }
  }

  private void sleepForUsedTime() {
    if (lastCpuNanos != 0) {
      long usedNanos = threads.getCurrentThreadCpuTime() - lastCpuNanos;
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos((SLOWDOWN_FACTOR - 1) * usedNanos));
    }
    lastCpuNanos = threads.getCurrentThreadCpuTime();
  }
}
