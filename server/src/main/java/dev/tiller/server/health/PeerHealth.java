package dev.tiller.server.health;

import dev.tiller.protocol.wire.HealthReport;
import dev.tiller.protocol.wire.LargeTransfer;
import dev.tiller.protocol.wire.StatusEcho;
import dev.tiller.server.config.Timeouts;
import org.jspecify.annotations.Nullable;

/** One row of the {@link HealthTable}: what this server measures of a peer, and its last report. */
final class PeerHealth {
  /** The score rises if more than a third of the samples are slow. */
  private static final int SLOW_SAMPLE_WEIGHT = 2;

  private static final int SLOW_SCORE = SLOW_SAMPLE_WEIGHT * Timeouts.SLOW_SAMPLE_COUNT;
  private static final int MAX_SCORE = SLOW_SCORE * 3 / 2;

  /** Why a peer is slow. */
  enum Cause {
    NETWORK_DELAY(2),
    PACKET_LOSS(2),
    /** It hears from no majority. */
    ISOLATION(2),
    /** A disk counts less, because a quorum commits without it. */
    DISK(1),
    PROCESSOR(2),
    STUCK_REPLICA(2);

    private final int leaderWeight;

    Cause(int leaderWeight) {
      this.leaderWeight = leaderWeight;
    }
  }

  final int id;
  final LossEstimator loss;
  HealthReport report = HealthReport.getDefaultInstance();

  private @Nullable LargeTransfer transfer;
  private long reportNanos;
  private long heardNanos;
  private boolean isSilent = true;
  private final RecentMaximum worstGap;
  private long roundTripNanos;
  private boolean hasNewSample;
  private int slowScore;
  // When the last report arrived that left the score at 0.
  private long healthyNanos;
  private Cause cause = Cause.NETWORK_DELAY;

  PeerHealth(int id, long nowNanos) {
    this.id = id;
    loss = new LossEstimator(nowNanos);
    worstGap = new RecentMaximum(Timeouts.MAX_SILENCE_NANOS / 2, nowNanos);
    // Covers interpreted code.
    worstGap.addSample(Timeouts.MAX_SILENCE_NANOS, nowNanos);
    heardNanos = nowNanos;
    healthyNanos = nowNanos;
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

  /** Returns null unless the peer is slow. */
  @Nullable Cause findSlownessCause() {
    return slowScore >= SLOW_SCORE ? cause : null;
  }

  /** Returns whether this peer's last report lists {@code serverId} as silent or slow. */
  boolean reportsFaulty(int serverId) {
    return report.getSilentServerIdsList().contains(serverId)
        || report.getSlowServerIdsList().contains(serverId);
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  long getDelayNanos() {
    return roundTripNanos + report.getWriteNanos();
  }

  double getSlowdown() {
    return Math.max(1, report.getThreadSlowdown());
  }

  /** Only the sender sees a loss, so this combines the two directions. */
  double getLossRatio() {
    return Math.max(loss.getLossRatio(), report.getQuorumLossRatio());
  }

  void recordMessage(long nowNanos) {
    worstGap.addSample(nowNanos - heardNanos, nowNanos);
    heardNanos = nowNanos;
    isSilent = false;
  }

  /** Records that data arrived at {@code receivedNanos}, although its message may be incomplete. */
  void recordData(long receivedNanos) {
    if (receivedNanos - heardNanos > 0) {
      recordMessage(receivedNanos);
    }
  }

  void recordTransfer(LargeTransfer newTransfer) {
    transfer = newTransfer;
  }

  /** The peer's own clock ends a transfer, because its reports wait behind the same entries. */
  boolean isTransferring(long nowNanos) {
    return transfer != null
        && report.getSentNanos() - transfer.getEndNanos() < 0
        && Math.max(roundTripNanos, nowNanos - reportNanos) <= transfer.getMaxDelayNanos();
  }

  void recordDisconnection() {
    transfer = null;
    isSilent = true;
  }

  void recordReport(HealthReport newReport, int selfId, long nowNanos) {
    report = newReport;
    reportNanos = nowNanos;
    for (StatusEcho echo : report.getEchoesList()) {
      if (echo.getServerId() == selfId) {
        long sampleNanos = Math.max(0, nowNanos - echo.getSentNanos());
        roundTripNanos = hasNewSample ? Math.max(roundTripNanos, sampleNanos) : sampleNanos;
        hasNewSample = true;
      }
    }
  }

  StatusEcho createEcho(long nowNanos) {
    return StatusEcho.newBuilder()
        .setServerId(id)
        .setSentNanos(report.getSentNanos() + (nowNanos - reportNanos))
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
      loss.clearRatio();
      report = HealthReport.getDefaultInstance();
    }
  }

  /**
   * Takes at most one sample for each call, so the reports that waited during a pause count once.
   *
   * @param sampleCause null if the latest measurements are good
   */
  void updateScore(@Nullable Cause sampleCause, boolean isLeader, long nowNanos) {
    if (hasNewSample && sampleCause == null) {
      slowScore = Math.max(0, slowScore - 1);
    } else if (hasNewSample && sampleCause != null) {
      cause = sampleCause;
      slowScore =
          Math.min(slowScore + (isLeader ? cause.leaderWeight : SLOW_SAMPLE_WEIGHT), MAX_SCORE);
    }
    if (sampleCause == Cause.PACKET_LOSS) {
      // The ratio already spans many samples, and the next report may be a retransmission away.
      cause = sampleCause;
      slowScore = Math.max(slowScore, SLOW_SCORE);
    }
    if (isLeader
        && sampleCause == Cause.NETWORK_DELAY
        && slowScore >= SLOW_SCORE / 2
        && roundTripNanos + getSilentNanos(nowNanos) >= Timeouts.SUSPICION_NANOS) {
      // On a link that is slow and congested, the remaining samples wait behind large entries.
      slowScore = Math.max(slowScore, SLOW_SCORE);
    }
    if (hasNewSample && slowScore == 0) {
      healthyNanos = reportNanos;
    }
    hasNewSample = false;
  }
}
