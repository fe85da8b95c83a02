package dev.tiller.server.jvm;

import java.lang.management.ManagementFactory;

/**
 * Measures how many times longer a thread's work takes than its CPU time: about 1 however high the
 * load, and more if the thread is throttled, swapped out or kept from a processor.
 */
public final class ThreadSlowdown {
  /** The weight of the earlier samples. */
  private static final double DECAY = 0.5;

  /** Less work than this share of the time cannot delay anything, and is too little to measure. */
  private static final double MIN_CPU_SHARE = 0.05;

  private final ComponentThread thread;
  private long lastNanos = System.nanoTime();
  private long lastIdleNanos;
  private long lastCpuNanos;
  private double recentBusyNanos;
  private double recentCpuNanos;

  public ThreadSlowdown(ComponentThread thread) {
    this.thread = thread;
  }

  /** Call it at intervals, on the measured thread. */
  public double takeSample() {
    long nowNanos = System.nanoTime();
    long idleNanos = thread.getIdleNanos();
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    double elapsedNanos = (double) (nowNanos - lastNanos);
    recentBusyNanos = DECAY * recentBusyNanos + elapsedNanos - (double) (idleNanos - lastIdleNanos);
    recentCpuNanos =
        DECAY * recentCpuNanos
            + Math.max((double) (cpuNanos - lastCpuNanos), MIN_CPU_SHARE * elapsedNanos);
    lastNanos = nowNanos;
    lastIdleNanos = idleNanos;
    lastCpuNanos = cpuNanos;
    return recentBusyNanos / recentCpuNanos;
  }
}
