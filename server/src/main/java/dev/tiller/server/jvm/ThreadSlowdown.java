package dev.tiller.server.jvm;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Measures how many times longer a thread's work takes than its CPU time: about 1 however high the
 * load, and more if the thread is throttled, swapped out or kept from a processor by another
 * process. Time that its own process takes from it does not count, because that load would follow
 * the leadership to any server. See journal/elections-under-load.md.
 */
public final class ThreadSlowdown {
  /** The weight of the earlier samples. */
  private static final double DECAY = 0.5;

  /** Less work than this share of the time cannot delay anything, and is too little to measure. */
  private static final double MIN_CPU_SHARE = 0.05;

  /** A process that gets this share of all its processors competes mostly with itself. */
  private static final double OWN_LOAD_SHARE = 0.6;

  private @Nullable ThreadTimes lastTimes;
  private double recentBusyNanos;
  private double recentCpuNanos;
  private final AtomicLong delayNanos = new AtomicLong();

  /** Returns the total time lost to any process, and to the collector's pauses. Thread-safe. */
  public long getDelayNanos() {
    return delayNanos.get();
  }

  /** Call it at intervals. */
  public double takeSample(ThreadTimes times) {
    ThreadTimes last = lastTimes == null ? times : lastTimes;
    lastTimes = times;
    double elapsedNanos = (double) (times.nowNanos() - last.nowNanos());
    double cpuNanos = (double) (times.cpuNanos() - last.cpuNanos());
    long pauseNanos = times.pauseNanos() - last.pauseNanos();
    long excludedNanos = times.idleNanos() - last.idleNanos() + pauseNanos;
    delayNanos.addAndGet(
        pauseNanos + Math.max(0, (long) (elapsedNanos - cpuNanos) - excludedNanos));
    boolean isOwnLoad =
        (double) (times.nanosPerProcessor() - last.nanosPerProcessor())
            >= OWN_LOAD_SHARE * elapsedNanos;
    // A pause of an idle thread is excluded twice.
    double busyNanos =
        isOwnLoad ? cpuNanos : Math.max(cpuNanos, elapsedNanos - (double) excludedNanos);
    recentBusyNanos = DECAY * recentBusyNanos + busyNanos;
    recentCpuNanos = DECAY * recentCpuNanos + Math.max(cpuNanos, MIN_CPU_SHARE * elapsedNanos);
    return recentCpuNanos == 0 ? 1 : recentBusyNanos / recentCpuNanos;
  }
}
