package dev.tiller.server.health;

import dev.tiller.server.config.Timeouts;

/** For how long a server that a majority finds slow stays out of service. It keeps its vote. */
public final class SlowExclusion {
  public static final String REASON =
      "a majority of the voters finds its network, disk or processor slow";

  private static final int MAX_BACKOFF_COUNT = 5;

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

  void updateExclusion(boolean isReportedSlow, long nowNanos) {
    long healthyNanos = nowNanos - reportedNanos;
    if (!isReportedSlow) {
      isExcluded &= healthyNanos < Timeouts.SLOW_RECOVERY_NANOS << backoffCount;
      return;
    }
    if (!isExcluded) {
      // Some servers are slow only under load, so each relapse doubles the time out of service.
      boolean isRelapse =
          wasExcluded && healthyNanos < Timeouts.SLOW_RECOVERY_NANOS << (MAX_BACKOFF_COUNT + 1);
      backoffCount = isRelapse ? Math.min(backoffCount + 1, MAX_BACKOFF_COUNT) : 0;
      isExcluded = true;
      wasExcluded = true;
    }
    reportedNanos = nowNanos;
  }
}
