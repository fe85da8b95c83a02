package dev.tiller.server.health;

import dev.tiller.protocol.wire.HealthReport;
import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Measures the delays that the cluster has recently been unable to avoid: the commit time of its
 * fastest quorum, and the pauses that a majority has had. So a minority lengthens no timeout.
 */
final class QuorumDelays {
  /** A lost packet stops a link for TCP's shortest retransmission timeout. */
  private static final long RETRANSMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A transfer that fills a link delays and drops packets at once, so it counts early. */
  private static final int TRANSFER_RATIO = 3;

  private static final long MAX_TRANSFER_PAUSE_NANOS = 2 * Timeouts.MAX_LAG_NANOS;

  private final HealthTable table;
  private final RecentMaximum ownPause;
  private final RecentMaximum ownRepeatedPause;
  private final RecentMaximum ownReplicaStall;
  private final RecentMaximum commit;
  private final RecentMaximum pause;
  private final RecentMaximum linkPause;
  private final RecentMaximum replicaStall;
  private long transferStartNanos;

  QuorumDelays(HealthTable table, long nowNanos) {
    this.table = table;
    transferStartNanos = nowNanos;
    ownPause = new RecentMaximum(Timeouts.STALL_NANOS, Timeouts.NOISE_HALF_LIFE_NANOS, nowNanos);
    ownRepeatedPause =
        new RecentMaximum(Timeouts.STALL_NANOS, Timeouts.NOISE_HALF_LIFE_NANOS, nowNanos);
    ownReplicaStall = new RecentMaximum(Timeouts.STALL_NANOS, Timeouts.HALF_LIFE_NANOS, nowNanos);
    commit = new RecentMaximum(Timeouts.STALL_NANOS, Timeouts.HALF_LIFE_NANOS, nowNanos);
    pause = new RecentMaximum(Timeouts.STALL_NANOS, Timeouts.HALF_LIFE_NANOS, nowNanos);
    linkPause = new RecentMaximum(Timeouts.STALL_NANOS, Timeouts.HALF_LIFE_NANOS, nowNanos);
    replicaStall = new RecentMaximum(Timeouts.STALL_NANOS, Timeouts.HALF_LIFE_NANOS, nowNanos);
  }

  /**
   * Adds this server's recent delays to {@code report}. Call it at each tick.
   *
   * @param replicaIdleNanos the time since the replica thread last ran its timers
   */
  void describeOwnDelays(
      HealthReport.Builder report, long pauseNanos, long replicaIdleNanos, long nowNanos) {
    // A single pause is an outage, and predicts no other.
    long repeatedNanos = Math.min(pauseNanos, 2 * ownPause.addSample(0, nowNanos));
    ownPause.addSample(pauseNanos, nowNanos);
    report
        .setRecentPauseNanos(ownRepeatedPause.addSample(repeatedNanos, nowNanos))
        .setRecentReplicaStallNanos(
            ownReplicaStall.addSample(replicaIdleNanos - Timeouts.PAUSE_NANOS, nowNanos));
  }

  AdaptiveTimeouts computeTimeouts(
      HealthReport ownReport,
      boolean isTransferring,
      boolean haveReplacementsFailed,
      long nowNanos) {
    List<HealthReport> reports = table.listVoterReports(ownReport);
    int majorityCount = table.getVoterCount() / 2 + 1;
    // A silent voter takes no part in a commit, and is no evidence of a common pause.
    int sharedIndex = reports.size() - majorityCount;
    transferStartNanos = isTransferring ? transferStartNanos : nowNanos;
    // Loss on all links and large commands on narrow ones would delay any leader's messages.
    long linkPauseNanos =
        Math.max(
            table.isEveryQuorumLossy() ? RETRANSMISSION_NANOS : 0,
            Math.min(TRANSFER_RATIO * (nowNanos - transferStartNanos), MAX_TRANSFER_PAUSE_NANOS));
    return new AdaptiveTimeouts(
        commit.addSample(
            selectValue(reports, HealthReport::getQuorumDelayNanos, majorityCount - 1), nowNanos),
        pause.addSample(
            selectValue(reports, HealthReport::getRecentPauseNanos, sharedIndex), nowNanos),
        linkPause.addSample(linkPauseNanos, nowNanos),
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
