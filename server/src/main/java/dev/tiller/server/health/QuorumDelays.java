package dev.tiller.server.health;

import dev.tiller.protocol.wire.HealthReport;
import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Measures the delays that the cluster has recently been unable to avoid: the commit time of its
 * fastest quorum, and the pauses that a majority has had. So a minority lengthens no timeout.
 */
final class QuorumDelays {
  private final HealthTable table;
  private final RecentMaximum ownPause;
  private final RecentMaximum ownReplicaStall;
  private final RecentMaximum commit;
  private final RecentMaximum pause;
  private final RecentMaximum replicaStall;

  QuorumDelays(HealthTable table, long nowNanos) {
    this.table = table;
    ownPause = new RecentMaximum(Timeouts.STALL_NANOS, nowNanos);
    ownReplicaStall = new RecentMaximum(Timeouts.STALL_NANOS, nowNanos);
    commit = new RecentMaximum(Timeouts.STALL_NANOS, nowNanos);
    pause = new RecentMaximum(Timeouts.STALL_NANOS, nowNanos);
    replicaStall = new RecentMaximum(Timeouts.STALL_NANOS, nowNanos);
  }

  /**
   * Adds this server's recent delays to {@code report}. Call it at each tick.
   *
   * @param replicaIdleNanos the time since the replica thread last ran its timers
   */
  void describeOwnDelays(
      HealthReport.Builder report, long pauseNanos, long replicaIdleNanos, long nowNanos) {
    report
        .setRecentPauseNanos(ownPause.addSample(pauseNanos, nowNanos))
        .setRecentReplicaStallNanos(
            ownReplicaStall.addSample(replicaIdleNanos - Timeouts.PAUSE_NANOS, nowNanos));
  }

  AdaptiveTimeouts computeTimeouts(
      HealthReport ownReport, boolean haveReplacementsFailed, long nowNanos) {
    List<HealthReport> reports = table.listVoterReports(ownReport);
    int majorityCount = table.getVoterCount() / 2 + 1;
    // A silent voter takes no part in a commit, and is no evidence of a common pause.
    int sharedIndex = reports.size() - majorityCount;
    return new AdaptiveTimeouts(
        commit.addSample(
            selectValue(reports, HealthReport::getQuorumDelayNanos, majorityCount - 1), nowNanos),
        pause.addSample(
            selectValue(reports, HealthReport::getRecentPauseNanos, sharedIndex), nowNanos),
        replicaStall.addSample(
            selectValue(reports, HealthReport::getRecentReplicaStallNanos, sharedIndex), nowNanos),
        haveReplacementsFailed);
  }

  /** Returns the value at {@code index} in ascending order, or 0 if there is none. */
  private static long selectValue(
      List<HealthReport> reports, ToLongFunction<HealthReport> getValue, int index) {
    long[] values = reports.stream().mapToLong(getValue).sorted().toArray();
    return index >= 0 && index < values.length ? values[index] : 0;
  }
}
