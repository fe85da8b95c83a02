package dev.tiller.server.health;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.wire.HealthReport;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.raft.Operation;
import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.health.FailoverTimer.Detection;
import dev.tiller.server.log.driver.ReplicatedLog.LogStatus;
import dev.tiller.server.node.LeaderStallDetector;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges health reports, and carries out the {@link HealthPolicy}. It runs on the consensus
 * thread, which receives the peers' messages, so no measurement waits for the replica thread. See
 * journal/one-probe.md.
 */
public final class PeerMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);

  /** The weight of a new sample in this server's delay to a quorum. */
  private static final double DELAY_WEIGHT = 0.125;

  private final NodeContext context;
  private final HealthTable table;
  private final ExclusionLimit exclusionLimit;
  private final HealthPolicy policy;
  private final QuorumDelays delays;
  private final long startNanos;
  private HealthReport sentReport = HealthReport.getDefaultInstance();
  private long sampledNanos;
  private double quorumDelayNanos;
  private long tickNanos;
  // The time since the replica thread ran its timers, less the pauses of the whole process.
  private long replicaIdleNanos;
  private long rejectedTerm;
  private long rejectedNanos;
  // The leader of rejectedTerm, if it was silent then and has not been heard since; otherwise 0.
  private int silentLeaderId;

  private volatile HealthView view = HealthView.INITIAL;
  private volatile List<Member> members = List.of();
  private volatile ReplicaSample replica;
  private volatile @Nullable Detection detection;
  private volatile long ownTransferEndNanos;

  private record ReplicaSample(
      long nanos, double slowdown, boolean isFitToLead, long overdueTerm) {}

  public PeerMonitor(NodeContext context) {
    this.context = context;
    startNanos = context.readNanos();
    sampledNanos = startNanos;
    tickNanos = startNanos;
    ownTransferEndNanos = startNanos;
    table = new HealthTable(context.serverId(), startNanos);
    exclusionLimit =
        new ExclusionLimit(
            context.serverId(), table, context.environment().getMaxWorkerConnectionCount());
    policy = new HealthPolicy(context.serverId(), table, exclusionLimit, startNanos);
    delays = new QuorumDelays(table, startNanos);
    replica = new ReplicaSample(startNanos, 1, false, 0);
  }

  /** Thread-safe. */
  public HealthView getView() {
    return view;
  }

  /** Returns how this server last found a leader faulty, or null. Thread-safe. */
  public @Nullable Detection findDetection() {
    return detection;
  }

  /** Thread-safe. */
  public void setMembers(List<Member> newMembers) {
    members = newMembers;
  }

  /** Thread-safe. */
  public void setWorkerCount(int workerCount) {
    exclusionLimit.setWorkerCount(workerCount);
  }

  /**
   * Records that the replica thread runs. Thread-safe.
   *
   * @param overdueTerm see {@link LeaderStallDetector#getOverdueTerm}
   */
  public void recordReplicaSample(double slowdown, boolean isFitToLead, long overdueTerm) {
    replica = new ReplicaSample(context.readNanos(), slowdown, isFitToLead, overdueTerm);
  }

  /** Records until when this server, as the leader, replicates large commands. Thread-safe. */
  public void recordOwnTransfer(long endNanos) {
    ownTransferEndNanos = endNanos;
  }

  public void handleMessage(int peerId, PeerMessage message) {
    PeerHealth peer = table.findPeer(peerId);
    if (peer == null) {
      return;
    }
    long nowNanos = context.readNanos();
    peer.recordMessage(nowNanos);
    if (peerId == silentLeaderId) {
      recordLeaderReturn(nowNanos);
    }
    if (message.hasHealth()) {
      peer.recordReport(
          message.getHealth(), context.serverId(), table.computeWaitNanos(nowNanos), nowNanos);
      // The sender's request for a pre-vote may be the next message.
      rejectLeaderIfFaulty(nowNanos);
    } else if (message.hasLargeTransfer()) {
      peer.recordTransfer(message.getLargeTransfer());
    }
  }

  public void handleDisconnection(int peerId) {
    PeerHealth peer = table.findPeer(peerId);
    if (peer != null) {
      peer.recordDisconnection();
      LogStatus log = context.getLog().getStatus();
      if (peerId == log.leaderId()) {
        recordDetection(log.term(), peer, "disconnection", context.readNanos());
      }
    }
  }

  private void recordDetection(long term, PeerHealth leader, String cause, long nowNanos) {
    Detection previous = detection;
    if (previous == null || previous.term() != term) {
      detection = new Detection(term, cause, nowNanos - leader.getFaultyNanos(nowNanos), nowNanos);
    }
  }

  /** A detection that led to no election does not explain a later one. */
  private void expireDetection(LogStatus log, long nowNanos) {
    Detection previous = detection;
    if (previous != null
        && log.leaderId() != 0
        && log.term() == previous.term()
        && nowNanos - previous.endNanos() >= Timeouts.RESPONSIVE_NANOS) {
      detection = null;
    }
  }

  public void handleTick() {
    long nowNanos = context.readNanos();
    LogStatus log = context.getLog().getStatus();
    table.setMembers(members, nowNanos);
    // The leader's health is the most urgent, and its peers take one sample for each report.
    long intervalNanos =
        log.leaderId() == context.serverId()
            ? Timeouts.LEADER_REPORT_INTERVAL_NANOS
            : Timeouts.STATUS_INTERVAL_NANOS;
    boolean isDue =
        !sentReport.hasSentNanos()
            || hasElapsed(sentReport.getSentNanos(), intervalNanos, nowNanos);
    PeerHealth leader = table.findPeer(log.leaderId());
    if (hasElapsed(sampledNanos, Timeouts.LEADER_REPORT_INTERVAL_NANOS, nowNanos)) {
      sampledNanos = nowNanos;
      sampleLinks(log, nowNanos);
    }
    HealthReport.Builder report = HealthReport.newBuilder();
    ReplicaSample sample = replica;
    long pauseNanos = table.computePauseNanos(nowNanos);
    replicaIdleNanos =
        Math.min(nowNanos - sample.nanos(), replicaIdleNanos + nowNanos - tickNanos - pauseNanos);
    tickNanos = nowNanos;
    delays.describeOwnDelays(report, pauseNanos, replicaIdleNanos, nowNanos);
    boolean isTransferring =
        leader == null ? nowNanos - ownTransferEndNanos < 0 : leader.isTransferring();
    AdaptiveTimeouts timeouts =
        delays.computeTimeouts(
            sentReport, isTransferring, policy.haveReplacementsFailed(), nowNanos);
    context.getLog().setTimeouts(timeouts);
    table.updateFindings(log.leaderId(), getWriteNanos(log), timeouts, nowNanos);
    // Heartbeats can wait behind entries, and this table knows the pauses of the cluster.
    if (leader != null && !leader.isSilent() && leader.report.getLedTerm() == log.term()) {
      context.getLog().recordLeaderActivity(log.term());
    }
    boolean isLeaderStalled =
        sample.overdueTerm() == log.term()
            || (log.leaderId() == context.serverId()
                && replicaIdleNanos
                    > timeouts.computeReplicaTimeoutNanos(Timeouts.REPLICA_STALL_NANOS));
    policy.updateDecisions(log, isLeaderStalled, timeouts, nowNanos);
    policy.describeDecisions(report);
    for (PeerHealth peer : table.getPeers()) {
      if (peer.loss.hasRecentLoss(nowNanos)) {
        report.addLossyLinkServerIds(peer.id);
      }
    }
    if (isDue
        || !report.getSilentServerIdsList().equals(sentReport.getSilentServerIdsList())
        || !report.getSlowServerIdsList().equals(sentReport.getSlowServerIdsList())
        || !sentReport
            .getLossyLinkServerIdsList()
            .containsAll(report.getLossyLinkServerIdsList())) {
      sendReport(report, log, nowNanos);
    }
    HealthView previous = view;
    view = policy.createView(sentReport, timeouts);
    if (!view.successorIds().equals(previous.successorIds())) {
      context.getLog().setCampaignOrder(view.successorIds());
    }
    rejectLeaderIfFaulty(nowNanos);
    int targetId = policy.pollHandoverTarget(view.successorIds(), nowNanos);
    if (targetId != 0 && log.leaderId() == context.serverId()) {
      LOG.warn("a majority that includes this leader finds it slow: successorId={}", targetId);
      var _ =
          context.getLog().submitOperation(log.term(), new Operation.TransferLeadership(targetId));
    }
  }

  /** Rounds to the nearest tick. */
  private static boolean hasElapsed(long sinceNanos, long intervalNanos, long nowNanos) {
    return nowNanos - sinceNanos > intervalNanos - Timeouts.TICK_NANOS / 2;
  }

  private void sampleLinks(LogStatus log, long nowNanos) {
    for (PeerHealth peer : table.getPeers()) {
      peer.recordLinkStatistics(context.environment().readLinkStatistics(peer.id), nowNanos);
    }
    boolean isSoleVoter = table.isSharedByMajority(true, _ -> false);
    double roundTripNanos =
        isSoleVoter ? 0 : table.selectQuorumValue(peer -> (double) peer.getRoundTripNanos());
    if (Double.isFinite(roundTripNanos)) {
      double sampleNanos = roundTripNanos + (double) getWriteNanos(log);
      quorumDelayNanos += DELAY_WEIGHT * (sampleNanos - quorumDelayNanos);
    }
  }

  private static long getWriteNanos(LogStatus log) {
    return TimeUnit.MILLISECONDS.toNanos(log.recentWriteMillis());
  }

  private void sendReport(HealthReport.Builder report, LogStatus log, long nowNanos) {
    ReplicaSample sample = replica;
    double lossRatio = table.selectQuorumValue(peer -> peer.loss.getLossRatio());
    report
        .setSentNanos(nowNanos)
        .setWriteNanos(getWriteNanos(log))
        .setThreadSlowdown((float) sample.slowdown())
        .setReplicaStallNanos(replicaIdleNanos)
        .setQuorumLossRatio(Double.isFinite(lossRatio) ? (float) lossRatio : 0)
        .setQuorumDelayNanos((long) quorumDelayNanos)
        .setLedTerm(log.leaderId() == context.serverId() ? log.term() : 0)
        .setRejectedTerm(policy.shouldReplaceLeader(log.leaderId()) ? log.term() : 0)
        .setUptimeNanos(nowNanos - startNanos)
        .setIsUnfitToLead(!sample.isFitToLead() || log.isDeprioritized());
    for (PeerHealth peer : table.getPeers()) {
      if (peer.report.hasSentNanos()) {
        report.addEchoes(peer.createEcho(nowNanos));
      }
    }
    sentReport = report.build();
    for (PeerHealth peer : table.getPeers()) {
      context.sendMessage(peer.id, PeerMessage.newBuilder().setHealth(sentReport));
    }
  }

  private void rejectLeaderIfFaulty(long nowNanos) {
    LogStatus log = context.getLog().getStatus();
    if (!policy.shouldReplaceLeader(log.leaderId()) && !isRejectionRelayed(log)) {
      expireDetection(log, nowNanos);
      return;
    }
    context.getLog().rejectLeader(log.term());
    PeerHealth leader = Objects.requireNonNull(table.findPeer(log.leaderId()));
    String cause = leader.describeFault();
    recordDetection(log.term(), leader, cause, nowNanos);
    if (log.term() != rejectedTerm) {
      rejectedTerm = log.term();
      rejectedNanos = nowNanos;
      silentLeaderId = leader.isSilent() ? leader.id : 0;
      context.counters().leaderRejections.increment();
      LOG.warn(
          "a majority finds the leader of term={} faulty: serverId={} cause={} silentMillis={}"
              + " roundTripMillis={} writeMillis={} lossPercent={} slowdown={} usualPauseMillis={}",
          rejectedTerm,
          leader.id,
          cause,
          leader.getSilentNanos(nowNanos) / 1_000_000,
          leader.getRoundTripNanos() / 1_000_000,
          leader.report.getWriteNanos() / 1_000_000,
          Math.round(100 * leader.getLossRatio()),
          Math.round(leader.report.getThreadSlowdown()),
          view.timeouts().pauseNanos() / 1_000_000);
    }
  }

  /**
   * This server may not hear every member of the majority. It follows another's count only if it
   * finds the leader faulty too, so one false report gains no vote (P5).
   */
  private boolean isRejectionRelayed(LogStatus log) {
    return sentReport.getSlowServerIdsList().contains(log.leaderId())
        && table.findPeer(log.leaderId()) != null
        && table.getPeers().stream()
            .anyMatch(peer -> !peer.isSilent() && peer.report.getRejectedTerm() == log.term());
  }

  /** A rejection was needless if the leader returns before the election timeout would have run. */
  private void recordLeaderReturn(long nowNanos) {
    if (nowNanos - rejectedNanos < Timeouts.SUSPICION_NANOS) {
      context.counters().falseRejections.increment();
    }
    silentLeaderId = 0;
  }
}
