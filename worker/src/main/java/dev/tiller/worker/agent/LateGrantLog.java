package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import org.slf4j.Logger;

/** Logs the beginning and the end of each period without a grant, once each. */
final class LateGrantLog {
  /** An election, or a move to another gateway, takes less. */
  private static final int LATE_RENEWAL_INTERVAL_COUNT = 2;

  private final Logger logger;
  private final String workerName;
  private boolean isLate;

  LateGrantLog(Logger logger, String workerName) {
    this.logger = logger;
    this.workerName = workerName;
  }

  void recordOverdueGrant(long leaseAgeNanos, long renewalIntervalNanos) {
    if (!isLate && leaseAgeNanos >= LATE_RENEWAL_INTERVAL_COUNT * renewalIntervalNanos) {
      isLate = true;
      logger.warn(
          "worker {} has had no grant for {} ms; its tasks stop when their leases and the servers'"
              + " promises have ended",
          workerName,
          NANOSECONDS.toMillis(leaseAgeNanos));
    }
  }

  /** {@code leaseAgeNanos} is the age of the previous grant. */
  void recordGrant(long leaseAgeNanos) {
    if (isLate) {
      isLate = false;
      logger.info(
          "worker {} has a grant again, after {} ms",
          workerName,
          NANOSECONDS.toMillis(leaseAgeNanos));
    }
  }
}
