package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.core.model.Leases;
import dev.tiller.worker.driver.EventLoop;
import dev.tiller.worker.driver.KillMargins;

/**
 * Decides whether a task may start before its confirmation, which its start lease must then
 * outlast. Otherwise it waits for one commit. See journal/start-deadline.md.
 */
final class StartLeaseTiming {
  /** A task that is still unconfirmed by then gets a report from the agent, and renewals. */
  static final long OVERDUE_NANOS = MILLISECONDS.toNanos(100);

  /** Covers that delay, and the 750 ms in which a voter notices a stall. */
  private static final long MIN_HEADROOM_NANOS = MILLISECONDS.toNanos(900);

  /** The request for promises precedes SIGKILL by this much. An earlier one could be needless. */
  private static final long PROMISE_LEAD_NANOS = MILLISECONDS.toNanos(400);

  /** Twice the time for which a gateway collects renewals. */
  private static final long SLOW_LATENCY_NANOS = MILLISECONDS.toNanos(300);

  private static final long SLOW_PERIOD_NANOS = SECONDS.toNanos(20);

  private final EventLoop loop;
  private long slowUntilNanos;
  private long lastGrantLatencyNanos;

  /**
   * A supervisor that stalls beyond a start lease is killed by its watchdog, with all its tasks.
   */
  private boolean isDriverWarm;

  StartLeaseTiming(EventLoop loop, boolean isDriverWarm) {
    this.isDriverWarm = isDriverWarm;
    this.loop = loop;
    this.slowUntilNanos = loop.readNanos();
  }

  long readNanos() {
    return loop.readNanos();
  }

  /**
   * One late grant may be the fault of one gateway, so it counts only if it would have been too
   * late for a start lease. {@code previousAgeNanos} is the age of the grant before it.
   */
  void recordGrant(long latencyNanos, long previousAgeNanos) {
    boolean isTooLate =
        previousAgeNanos >= getKillAgeNanos(MILLISECONDS.toNanos(Leases.START_LEASE_MILLIS), 1);
    recordLatency(isTooLate ? previousAgeNanos : Math.min(latencyNanos, lastGrantLatencyNanos));
    lastGrantLatencyNanos = latencyNanos;
  }

  /** Records for how long a start or a confirmation has been awaited. */
  void recordLatency(long nanos) {
    if (nanos > SLOW_LATENCY_NANOS) {
      slowUntilNanos = loop.readNanos() + SLOW_PERIOD_NANOS;
    }
  }

  /** Records the driver's first report of a task that it was given at {@code startNanos}. */
  void recordStart(long startNanos) {
    isDriverWarm = true;
    recordLatency(loop.readNanos() - startNanos);
  }

  /** {@code taskCount} counts the unconfirmed tasks that would then run. */
  boolean mayStartUnconfirmed(long leaseAgeNanos, long startLeaseNanos, int taskCount) {
    boolean isFast = isDriverWarm && loop.readNanos() - slowUntilNanos >= 0;
    long headroomNanos = getKillAgeNanos(startLeaseNanos, taskCount) - leaseAgeNanos;
    return isFast && headroomNanos >= MIN_HEADROOM_NANOS;
  }

  /** Returns the grant's age at which {@code taskCount} unconfirmed tasks need promises. */
  static long getPromiseAgeNanos(long startLeaseNanos, int taskCount) {
    return getKillAgeNanos(startLeaseNanos, taskCount) - PROMISE_LEAD_NANOS;
  }

  private static long getKillAgeNanos(long startLeaseNanos, int taskCount) {
    return startLeaseNanos - KillMargins.computeNanos(startLeaseNanos, taskCount);
  }
}
