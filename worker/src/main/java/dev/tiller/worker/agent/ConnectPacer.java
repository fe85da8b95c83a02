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
  private static final long MAX_INITIAL_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /**
   * The first standbys of a fleet are spread over this time for each worker, so that its primaries
   * come first. Five servers then get 1,000 handshakes a second each. See
   * journal/cost-of-workers.md.
   */
  private static final long INITIAL_DELAY_NANOS_PER_WORKER = 400_000;

  /** Longer than a failover, which needs the servers' CPU. */
  private static final long MIN_STANDBY_DELAY_NANOS = SECONDS.toNanos(1);

  private static final long MAX_STANDBY_DELAY_NANOS = SECONDS.toNanos(8);

  /** For a worker that still has a standby. */
  private static final long MAX_FURTHER_STANDBY_DELAY_NANOS = SECONDS.toNanos(12);

  /** A smaller fleet replaces connections sooner in proportion, at the same rate of handshakes. */
  private static final int FULL_DELAY_WORKER_COUNT = 1_000;

  private static final int MAX_DOUBLINGS = 3;

  /** An attempt that fails sooner was refused, and cost no handshake. */
  private static final long MIN_COSTLY_FAILURE_NANOS = MILLISECONDS.toNanos(900);

  private static final long FIRST_LIMIT_DELAY_NANOS = SECONDS.toNanos(32);
  private static final long MAX_LIMIT_DELAY_NANOS = FIRST_LIMIT_DELAY_NANOS << MAX_DOUBLINGS;

  private final RandomGenerator random;
  private int wastedAttemptCount;
  private int workerCount = FULL_DELAY_WORKER_COUNT;
  private long lastAttemptNanos;
  private boolean grantedSinceWastedAttempt = true;

  /** The upper bound of the latest delay after a server's limit of connections, or 0. */
  private long limitBackoffNanos;

  private long limitEndNanos;

  ConnectPacer(RandomGenerator random) {
    this.random = random;
  }

  /** {@code count} is 0 if the gateway does not report it. */
  void setWorkerCount(int count) {
    workerCount = count > 0 ? count : FULL_DELAY_WORKER_COUNT;
  }

  long choosePrimaryDelayNanos(long renewalIntervalNanos) {
    return grantedSinceWastedAttempt ? 0 : random.nextLong(applyBackoff(renewalIntervalNanos));
  }

  /**
   * The duration of the last attempt shows how busy the servers are.
   *
   * @param missingNanos for how long the worker has lacked a connection
   */
  long chooseStandbyDelayNanos(boolean isReplacement, boolean hasStandby, long missingNanos) {
    long baseNanos;
    if (!isReplacement && wastedAttemptCount <= 1) {
      baseNanos =
          random.nextLong(
              Math.clamp(
                  workerCount * INITIAL_DELAY_NANOS_PER_WORKER,
                  applyBackoff(MAX_INITIAL_DELAY_NANOS),
                  MAX_STANDBY_DELAY_NANOS));
    } else if (hasStandby) {
      // The delays of two lost connections do not add up.
      long remainingNanos = applyBackoff(MAX_FURTHER_STANDBY_DELAY_NANOS) - missingNanos;
      baseNanos =
          random.nextLong(
              2 * MIN_STANDBY_DELAY_NANOS, Math.max(remainingNanos, MAX_STANDBY_DELAY_NANOS / 2));
    } else {
      baseNanos = random.nextLong(MIN_STANDBY_DELAY_NANOS, applyBackoff(MAX_STANDBY_DELAY_NANOS));
    }
    if (isReplacement && wastedAttemptCount == 0) {
      long jitterNanos = baseNanos - MIN_STANDBY_DELAY_NANOS;
      baseNanos =
          MIN_STANDBY_DELAY_NANOS
              + jitterNanos
                  * Math.min(workerCount, FULL_DELAY_WORKER_COUNT)
                  / FULL_DELAY_WORKER_COUNT;
    }
    return baseNanos + random.nextLong(2 * lastAttemptNanos + 1);
  }

  /** Returns the timeout of an attempt on which a lease of {@code leaseNanos} depends. */
  long getUrgentTimeoutNanos(long leaseNanos) {
    return Math.min(
        applyBackoff(Math.min(leaseNanos / TIMEOUTS_PER_LEASE, MAX_FIRST_TIMEOUT_NANOS)),
        MAX_TIMEOUT_NANOS);
  }

  /** A long backoff ends if the connection {@code isInitial}, and so replaces no lost one. */
  void recordSuccess(long durationNanos, boolean isInitial) {
    wastedAttemptCount = isInitial ? Math.min(wastedAttemptCount, 1) : wastedAttemptCount;
    lastAttemptNanos = durationNanos;
  }

  void recordFailure(long durationNanos) {
    if (durationNanos >= MIN_COSTLY_FAILURE_NANOS) {
      recordWastedAttempt();
    }
  }

  /** A full server stays full, so the delay doubles until none has been met for the longest one. */
  void recordConnectionLimit(long nowNanos) {
    boolean isRepeated = limitBackoffNanos > 0 && nowNanos - limitEndNanos < MAX_LIMIT_DELAY_NANOS;
    limitBackoffNanos =
        isRepeated
            ? Math.min(2 * limitBackoffNanos, MAX_LIMIT_DELAY_NANOS)
            : FIRST_LIMIT_DELAY_NANOS;
    limitEndNanos = nowNanos + random.nextLong(limitBackoffNanos / 2, limitBackoffNanos);
  }

  /** Returns how long an attempt that is not urgent must wait. */
  long getLimitDelayNanos(long nowNanos) {
    return limitBackoffNanos == 0 ? 0 : Math.max(0, limitEndNanos - nowNanos);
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
