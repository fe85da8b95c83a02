package dev.tiller.server.health;

import dev.tiller.server.config.Timeouts;

/** For how long a server that a majority finds slow stays out of service. It keeps its vote. */
public final class SlowExclusion {
  public static final String REASON =
      "a majority of the voters finds its network, disk or processor slow";

  /** Some servers are slow only under load, so after a relapse one must be healthy this long. */
  private static final long RELAPSE_RECOVERY_NANOS = 32 * Timeouts.SLOW_RECOVERY_NANOS;

  /** An exclusion within this time of the previous one is a relapse. */
  static final long RELAPSE_NANOS = 2 * RELAPSE_RECOVERY_NANOS;

  /** About the time that the other servers need to accept one more connection of a worker. */
  private static final long NANOS_PER_WORKER = 100_000;

  private boolean isExcluded;
  private long recoveryNanos;
  private long excludedNanos;
  // The last time at which no majority reported this server.
  private long unreportedNanos;
  // The last time at which a majority reported it while it was excluded.
  private long reportedNanos;

  SlowExclusion(long nowNanos) {
    unreportedNanos = nowNanos;
    reportedNanos = nowNanos - RELAPSE_NANOS;
  }

  boolean isExcluded() {
    return isExcluded;
  }

  /**
   * Slowness must outlast an election, which may end it, and the move of the workers.
   *
   * @param isPermitted the verdict of the {@link ExclusionLimit}
   * @param hasRecentOutage whether an outage explains the slowness, so that it is no relapse
   */
  void updateExclusion(
      boolean isReportedSlow,
      boolean isPermitted,
      boolean hasRecentOutage,
      int workerCount,
      long nowNanos) {
    unreportedNanos = isReportedSlow ? unreportedNanos : nowNanos;
    long healthyNanos = nowNanos - reportedNanos;
    long moveNanos = workerCount * NANOS_PER_WORKER;
    if (isExcluded) {
      reportedNanos = isReportedSlow ? nowNanos : reportedNanos;
      if (reportedNanos - excludedNanos > Timeouts.SLOW_RECOVERY_NANOS + moveNanos) {
        // The server is slow without its load too, so the end of that shows that it has recovered.
        recoveryNanos = Timeouts.SLOW_RECOVERY_NANOS;
      }
      isExcluded = isPermitted && healthyNanos < recoveryNanos;
    } else if (isPermitted
        && nowNanos - unreportedNanos > 2 * Timeouts.SUSPICION_NANOS + moveNanos) {
      isExcluded = true;
      excludedNanos = nowNanos;
      reportedNanos = nowNanos;
      recoveryNanos =
          healthyNanos < RELAPSE_NANOS && !hasRecentOutage
              ? RELAPSE_RECOVERY_NANOS
              : Timeouts.SLOW_RECOVERY_NANOS;
    }
  }
}
