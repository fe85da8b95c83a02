package dev.tiller.server.health;

import dev.tiller.server.config.Timeouts;

/** For how long a server that a majority finds slow stays out of service. It keeps its vote. */
public final class SlowExclusion {
  public static final String REASON =
      "a majority of the voters finds its network, disk or processor slow";

  private static final int MAX_BACKOFF_COUNT = 5;

  /** An exclusion within this time of the previous one is a relapse. */
  static final long RELAPSE_NANOS = Timeouts.SLOW_RECOVERY_NANOS << (MAX_BACKOFF_COUNT + 1);

  private boolean isExcluded;
  private boolean wasExcluded;
  private int backoffCount;
  private long reportedNanos;

  SlowExclusion(long nowNanos) {
    reportedNanos = nowNanos;
  }

  boolean isExcluded() {
    return isExcluded;
  }

  /** {@code isPermitted} is the verdict of the {@link ExclusionLimit}. */
  void updateExclusion(boolean isReportedSlow, boolean isPermitted, long nowNanos) {
    long healthyNanos = nowNanos - reportedNanos;
    if (!isReportedSlow || !isPermitted) {
      isExcluded &= isPermitted && healthyNanos < Timeouts.SLOW_RECOVERY_NANOS << backoffCount;
      return;
    }
    if (!isExcluded) {
      // Some servers are slow only under load, so each relapse doubles the time out of service.
      boolean isRelapse = wasExcluded && healthyNanos < RELAPSE_NANOS;
      backoffCount = isRelapse ? Math.min(backoffCount + 1, MAX_BACKOFF_COUNT) : 0;
      isExcluded = true;
      wasExcluded = true;
    }
    reportedNanos = nowNanos;
  }
}
