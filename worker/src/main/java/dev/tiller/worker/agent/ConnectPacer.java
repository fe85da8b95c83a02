package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.random.RandomGenerator;

/**
 * Chooses the delay and the timeout of connection attempts. A handshake costs a server as much when
 * it is abandoned, so a fleet that retried at a fixed pace would keep a full queue full forever.
 */
final class ConnectPacer {
  /** Outlasts the transport's own handshake timeout. */
  static final long MAX_TIMEOUT_NANOS = SECONDS.toNanos(16);

  private static final long MAX_FIRST_TIMEOUT_NANOS = SECONDS.toNanos(8);
  private static final int TIMEOUTS_PER_LEASE = 5;
  private static final long MIN_STANDBY_DELAY_NANOS = MILLISECONDS.toNanos(500);
  private static final long MAX_STANDBY_DELAY_NANOS = SECONDS.toNanos(8);
  private static final int MAX_DOUBLINGS = 3;

  /** An attempt that fails sooner was refused, and cost no handshake. */
  private static final long MIN_COSTLY_FAILURE_NANOS = MILLISECONDS.toNanos(900);

  private final RandomGenerator random;
  private int wastedAttemptCount;
  private long lastAttemptNanos;
  private boolean triedStandby;
  private boolean grantedSinceWastedAttempt = true;

  ConnectPacer(RandomGenerator random) {
    this.random = random;
  }

  long choosePrimaryDelayNanos(long renewalIntervalNanos) {
    return grantedSinceWastedAttempt ? 0 : random.nextLong(applyBackoff(renewalIntervalNanos));
  }

  /** The duration of the last attempt shows how busy the servers are. */
  long chooseStandbyDelayNanos() {
    boolean first = !triedStandby && wastedAttemptCount == 0;
    triedStandby = true;
    long baseNanos =
        first
            ? random.nextLong(MIN_STANDBY_DELAY_NANOS)
            : random.nextLong(MIN_STANDBY_DELAY_NANOS, applyBackoff(MAX_STANDBY_DELAY_NANOS));
    return baseNanos + random.nextLong(2 * lastAttemptNanos + 1);
  }

  /** Returns the timeout of an attempt on which a lease of {@code leaseNanos} depends. */
  long getUrgentTimeoutNanos(long leaseNanos) {
    return Math.min(
        applyBackoff(Math.min(leaseNanos / TIMEOUTS_PER_LEASE, MAX_FIRST_TIMEOUT_NANOS)),
        MAX_TIMEOUT_NANOS);
  }

  void recordSuccess(long durationNanos) {
    lastAttemptNanos = durationNanos;
  }

  void recordFailure(long durationNanos) {
    if (durationNanos >= MIN_COSTLY_FAILURE_NANOS) {
      recordWastedAttempt();
    }
  }

  void recordWastedAttempt() {
    wastedAttemptCount++;
    grantedSinceWastedAttempt = false;
  }

  /**
   * Ends the backoff of the primary. That of a missing standby continues until {@link
   * #resetBackoff}.
   */
  void recordTimelyGrant() {
    grantedSinceWastedAttempt = true;
  }

  /** Called while the worker has all its connections and gets its grants. */
  void resetBackoff() {
    wastedAttemptCount = 0;
    lastAttemptNanos = 0;
  }

  private long applyBackoff(long nanos) {
    return nanos << Math.min(wastedAttemptCount, MAX_DOUBLINGS);
  }
}
