package dev.tiller.server.health;

import dev.tiller.protocol.transport.LinkStatistics;
import dev.tiller.protocol.wire.HealthReport;
import dev.tiller.protocol.wire.LargeTransfer;
import dev.tiller.protocol.wire.StatusEcho;
import dev.tiller.server.config.Timeouts;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** One row of the {@link HealthTable}: what this server measures of a peer, and its last report. */
final class PeerHealth {
  /** The score is the time for which probes were late, weighted by their excess over the limit. */
  private static final long SLOW_SCORE = 5 * Timeouts.STATUS_INTERVAL_NANOS;

  /** So slowness, however severe, must last for half of {@link #SLOW_SCORE}. */
  private static final double MAX_EXCESS = 2;

  /** The reports of 5 s. */
  private static final int MAX_REMEMBERED_REPORT_COUNT = 256;

  /** The leader's own write counts as at most this many limits, as a quorum commits without it. */
  private static final double MAX_LEADER_WRITE_RATIO = 1.5;

  /** A round trip that stays longer becomes the peer's distance at 1 ms a second. */
  private static final int DISTANCE_TIME_RATIO = 1_000;

  final int id;
  final LossEstimator loss;
  HealthReport report = HealthReport.getDefaultInstance();

  private final SequencedSet<Long> receivedSentNanos = new LinkedHashSet<>();
  private @Nullable LargeTransfer transfer;
  private long reportNanos;
  private long reportWaitNanos;
  private long heardNanos;
  private boolean isSilent = true;
  private final RecentMaximum worstGap;
  private final RecentMaximum worstWrite;
  private long worstWriteNanos;
  private long roundTripNanos;
  // The part of roundTripNanos that the two consensus threads may have added.
  private long waitNanos;
  private long distanceNanos = Timeouts.RESPONSIVE_NANOS;
  private long slowScore;
  // When the last report arrived that left the score at 0.
  private long healthyNanos;
  private boolean hasProbeFailed;
  private String slownessCause = "";

  PeerHealth(int id, long nowNanos) {
    this.id = id;
    loss = new LossEstimator(nowNanos);
    worstGap =
        new RecentMaximum(Timeouts.MAX_SILENCE_NANOS / 2, Timeouts.HALF_LIFE_NANOS, nowNanos);
    worstWrite = new RecentMaximum(Timeouts.STALL_NANOS, Timeouts.NOISE_HALF_LIFE_NANOS, nowNanos);
    // Covers interpreted code.
    worstGap.addSample(Timeouts.MAX_SILENCE_NANOS, nowNanos);
    heardNanos = nowNanos;
    healthyNanos = nowNanos;
    reportNanos = nowNanos;
  }

  boolean isSilent() {
    return isSilent;
  }

  long getSilentNanos(long nowNanos) {
    return nowNanos - heardNanos;
  }

  /** Returns the time since the last sign that the peer was healthy. */
  long getFaultyNanos(long nowNanos) {
    return slowScore == 0
        ? getSilentNanos(nowNanos)
        : Math.max(nowNanos - healthyNanos, report.getReplicaStallNanos());
  }

  boolean isSlow() {
    return slowScore >= SLOW_SCORE;
  }

  /** Returns whether the last slow probe found the peer stuck, isolated or lossy. */
  boolean hasProbeFailed() {
    return hasProbeFailed;
  }

  String describeFault() {
    return isSlow() ? slownessCause : "silence";
  }

  /** Returns whether this peer's last report lists {@code serverId} as silent or slow. */
  boolean reportsFaulty(int serverId) {
    return report.getSilentServerIdsList().contains(serverId)
        || report.getSlowServerIdsList().contains(serverId);
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  long getWorstWriteNanos() {
    return worstWriteNanos;
  }

  /** Only the sender sees a loss, so this combines the two directions. */
  double getLossRatio() {
    return Math.max(loss.getLossRatio(), report.getQuorumLossRatio());
  }

  /** Returns the latest probe, less {@code discountNanos} of its round trip. */
  Probe createProbe(long discountNanos) {
    return Probe.create(roundTripNanos - discountNanos, report);
  }

  /** A paused machine acknowledges nothing, and only the rule for silence judges that. */
  void recordLinkStatistics(LinkStatistics statistics, long nowNanos) {
    if (getSilentNanos(nowNanos) >= Timeouts.PAUSE_NANOS) {
      loss.skipSample(statistics);
    } else {
      loss.recordSample(statistics, nowNanos);
    }
  }

  void recordMessage(long nowNanos) {
    worstGap.addSample(nowNanos - heardNanos, nowNanos);
    heardNanos = nowNanos;
    isSilent = false;
  }

  void recordTransfer(LargeTransfer newTransfer) {
    transfer = newTransfer;
  }

  boolean isTransferring() {
    return transfer != null && report.getSentNanos() - transfer.getEndNanos() < 0;
  }

  void recordDisconnection() {
    transfer = null;
    distanceNanos = Timeouts.RESPONSIVE_NANOS;
    isSilent = true;
  }

  /**
   * Ignores the second copy of a report, which may have waited behind entries.
   *
   * @param ownWaitNanos for how long the report may have waited for this server's thread
   */
  void recordReport(HealthReport newReport, int selfId, long ownWaitNanos, long nowNanos) {
    if (!receivedSentNanos.add(newReport.getSentNanos())) {
      return;
    } else if (receivedSentNanos.size() > MAX_REMEMBERED_REPORT_COUNT) {
      receivedSentNanos.removeFirst();
    }
    for (StatusEcho echo : newReport.getEchoesList()) {
      if (echo.getServerId() == selfId) {
        roundTripNanos = Math.max(0, nowNanos - echo.getSentNanos());
        waitNanos = ownWaitNanos + echo.getWaitNanos();
        distanceNanos =
            Math.min(
                roundTripNanos, distanceNanos + (nowNanos - reportNanos) / DISTANCE_TIME_RATIO);
      }
    }
    report = newReport;
    worstWriteNanos = worstWrite.addSample(report.getWriteNanos(), nowNanos);
    reportNanos = nowNanos;
    reportWaitNanos = ownWaitNanos;
  }

  StatusEcho createEcho(long nowNanos) {
    return StatusEcho.newBuilder()
        .setServerId(id)
        .setSentNanos(report.getSentNanos() + (nowNanos - reportNanos))
        .setWaitNanos(reportWaitNanos)
        .build();
  }

  /**
   * The timeout is twice the longest recent silence, so it is short on a healthy machine and long
   * on an overloaded one.
   *
   * @param pauseNanos the time since the last call in which this server did not run
   * @param isCorroborated whether another voter finds the peer silent or slow, or this server hears
   *     no voter. {@code minTimeoutNanos} then applies, because a peer's own stalls or its last
   *     outage would lengthen the timeout.
   */
  void updateSilence(long pauseNanos, long minTimeoutNanos, boolean isCorroborated, long nowNanos) {
    heardNanos += Math.min(pauseNanos, nowNanos - heardNanos);
    long worstGapNanos = worstGap.addSample(pauseNanos, nowNanos);
    long adaptiveNanos = isCorroborated ? 0 : 2 * worstGapNanos;
    isSilent |= nowNanos - heardNanos >= Math.max(minTimeoutNanos, adaptiveNanos);
    if (nowNanos - heardNanos >= Timeouts.RESPONSIVE_NANOS) {
      // A peer that returns after an outage is judged anew.
      slowScore = 0;
      transfer = null;
      distanceNanos = Timeouts.RESPONSIVE_NANOS;
      loss.clearRatio();
      report = HealthReport.getDefaultInstance();
    }
  }

  /**
   * Counts the latest probe for {@code elapsedNanos}. A follower's distance does not count, because
   * it serves the workers and clients near it.
   */
  void updateScore(ProbeLimits limits, boolean isLeader, long elapsedNanos) {
    Probe probe = createProbe(waitNanos + (isLeader ? 0 : distanceNanos));
    String failure = findFailure(limits, isLeader);
    double excess = failure != null ? MAX_EXCESS : computeExcess(probe, limits, isLeader);
    if (excess > 0) {
      hasProbeFailed = failure != null;
      slownessCause = failure != null ? failure : probe.describeLargestPart();
    }
    slowScore = Math.clamp(slowScore + (long) (excess * elapsedNanos), 0, SLOW_SCORE * 3 / 2);
    healthyNanos = slowScore == 0 ? reportNanos : healthyNanos;
  }

  /** Returns why a request might not pass the peer at all, or null. */
  private @Nullable String findFailure(ProbeLimits limits, boolean isLeader) {
    // A follower whose replica thread is stuck lags, and leaves service for that.
    if (isLeader && report.getReplicaStallNanos() > limits.stuckNanos()) {
      return "stuck_replica";
    }
    if (report.getIsIsolated()) {
      return "isolation";
    }
    return getLossRatio() > limits.lossRatio() ? "packet_loss" : null;
  }

  /** Returns by how many limits {@code probe} exceeds its limit, from -1. */
  private double computeExcess(Probe probe, ProbeLimits limits, boolean isLeader) {
    if (report.getUptimeNanos() < Timeouts.WARM_UP_NANOS) {
      return -1;
    }
    double writeRatio =
        (double) Math.max(0, probe.writeNanos() - limits.usualWriteNanos()) / limits.delayNanos();
    double ratio =
        (double) probe.networkNanos() / limits.delayNanos()
            + (isLeader ? Math.min(writeRatio, MAX_LEADER_WRITE_RATIO) : writeRatio);
    double threadExcess =
        Math.min((double) probe.threadNanos() / limits.threadNanos() - 1, MAX_EXCESS);
    return Math.clamp(
        ratio - 1, Math.min(threadExcess, threadExcess * limits.threadWeight()), MAX_EXCESS);
  }
}
