package dev.tiller.worker.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** By how much SIGKILL precedes the end of a lease, so that the watchdog is a last resort. */
public final class KillMargins {
  private static final long MIN_NANOS = MILLISECONDS.toNanos(250);
  private static final long MAX_NANOS = MILLISECONDS.toNanos(1500);

  /** Each dying task competes for CPU with the thread that has yet to kill the others. */
  private static final long NANOS_PER_TASK = MILLISECONDS.toNanos(20);

  private static final int LEASE_DIVISOR = 5;

  private KillMargins() {}

  /** {@code taskCount} tasks may have to be killed at once. */
  public static long computeNanos(long leaseNanos, int taskCount) {
    return Math.clamp(
        Math.min(NANOS_PER_TASK * taskCount, leaseNanos / LEASE_DIVISOR), MIN_NANOS, MAX_NANOS);
  }
}
