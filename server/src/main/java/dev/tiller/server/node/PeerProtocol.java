package dev.tiller.server.node;

import com.google.common.primitives.Longs;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Member;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.protocol.wire.FailoverPhases;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.admission.CommandForwarder;
import dev.tiller.server.admission.ReadBarriers;
import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.context.NodeStatus;
import dev.tiller.server.gateway.Gateway;
import dev.tiller.server.health.FailoverTimer;
import dev.tiller.server.health.PeerMonitor;
import dev.tiller.server.health.PeerTable;
import dev.tiller.server.health.RenewalTimeout;
import dev.tiller.server.health.ServiceMonitor;
import dev.tiller.server.health.SlowExclusion;
import dev.tiller.server.leader.AgeLimit;
import dev.tiller.server.leader.Leadership;
import dev.tiller.server.log.driver.ReplicatedLog.LogStatus;
import dev.tiller.server.promises.PromiseCollector;
import dev.tiller.server.promises.PromiseVoter;
import dev.tiller.server.replica.DivergenceDetector;
import dev.tiller.server.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges statuses with the other servers, and acts on them: follows the leader, replaces one
 * that is stuck, and takes this server in and out of service.
 */
final class PeerProtocol {
  private static final Logger LOG = LoggerFactory.getLogger(PeerProtocol.class);
  private static final String NO_QUORUM_REASON =
      "no quorum: it hears from no majority of the voters";

  private final NodeContext context;
  private final PeerTable peers;
  private final Replica replica;
  private final CommandForwarder forwarder;
  private final ReadBarriers barriers;
  private final Gateway gateway;
  private final ServiceMonitor monitor;
  private final LeaderStallDetector stallDetector;
  private final Attester attester;
  private final PromiseVoter voter;
  private final PromiseCollector promises;
  private final PeerMonitor health;
  private final FailoverTimer failoverTimer = new FailoverTimer();
  private final RenewalTimeout renewalTimeout = new RenewalTimeout();
  private final long stateBudgetBytes;
  private long leaderTerm;
  // The term that the log says this server leads, whether or not its controller runs.
  private long ownLogTerm;
  private long rejectedTerm;
  private boolean shuttingDown;
  private long peerAppliedIndex;
  private boolean hasReachedPeers;
  private long tickNanos;
  private long statusNanos;
  private long leaderActionNanos;
  private volatile NodeStatus nodeStatus;
  // When the timers last checked whether this server is fit to serve.
  private volatile long checkedNanos;

  PeerProtocol(
      NodeContext context,
      PeerTable peers,
      Replica replica,
      CommandForwarder forwarder,
      ReadBarriers barriers,
      Gateway gateway,
      PeerMonitor health) {
    this.context = context;
    this.peers = peers;
    this.replica = replica;
    this.forwarder = forwarder;
    this.barriers = barriers;
    this.gateway = gateway;
    this.stateBudgetBytes =
        Math.min(
            context.environment().getHistoryBounds().maxStateBudgetBytes(),
            StateBudget.computeBudgetBytes(context.environment().getHeapBytes()));
    long nowNanos = context.readNanos();
    this.monitor = new ServiceMonitor(nowNanos);
    this.voter = new PromiseVoter(context);
    this.promises = new PromiseCollector(context, this::listServerIds);
    this.attester = new Attester(context, peers, replica, monitor, voter);
    this.health = health;
    this.tickNanos = nowNanos;
    this.statusNanos = nowNanos;
    this.checkedNanos = nowNanos;
    this.stallDetector =
        new LeaderStallDetector(context, peers, replica, forwarder, barriers, gateway, monitor);
    this.leaderActionNanos = nowNanos - Timeouts.RETRY_NANOS;
    this.nodeStatus = new NodeStatus(context.serverId(), 0, 0, false, false, "starting", List.of());
  }

  PromiseVoter getVoter() {
    return voter;
  }

  PromiseCollector getPromises() {
    return promises;
  }

  private List<Integer> listServerIds() {
    return nodeStatus.servers().stream().map(server -> server.member().getId()).toList();
  }

  /** Thread-safe. */
  NodeStatus getNodeStatus() {
    return nodeStatus;
  }

  /**
   * Returns why this server accepts no request now, or an empty string. After a pause of the
   * process, a request may have waited in its socket for longer than its client. Thread-safe.
   */
  String findRefusalReason(long nowNanos) {
    // Read first: a later check has already put the pause into the status.
    boolean hasPaused = nowNanos - checkedNanos >= Timeouts.RESPONSIVE_NANOS;
    String reason = nodeStatus.unavailableReason();
    if (reason.isEmpty() && health.getView().isIsolated()) {
      // Its clients are better off elsewhere at once. Its workers stay until the silence lasts.
      return NO_QUORUM_REASON;
    }
    return reason.isEmpty() && hasPaused ? "its replica thread has not run for 1 s" : reason;
  }

  void acquireLeadership(long term, long epoch) {
    ownLogTerm = term;
    if (replica.mayLead(epoch) && term >= leaderTerm) {
      replica
          .startLeadership(term, epoch)
          .getController()
          .setHeardDatacenters(gateway.listHeardDatacenters());
      expireDelayedCommands();
      followLeader(context.serverId(), term);
      broadcastStatus(context.readNanos());
    }
  }

  void loseLeadership(long term) {
    if (term >= ownLogTerm) {
      ownLogTerm = 0;
      replica.endLeadership();
    }
  }

  void setMembers(List<Member> members) {
    peers.setMembers(members, context.readNanos());
    health.setMembers(peers.getMembers());
    if (!peers.isMember(context.serverId())) {
      forwarder.confirmOwnRemoval();
    }
    // A read that follows the change must see it.
    broadcastStatus(context.readNanos());
  }

  void beginShutdown() {
    shuttingDown = true;
    broadcastStatus(context.readNanos());
  }

  boolean isLeading() {
    return ownLogTerm != 0;
  }

  void handleMessage(int peerId, PeerMessage message) {
    PeerTable.Peer peer = peers.findPeer(peerId);
    if (peer != null) {
      peer.heardNanos = context.readNanos();
    } else if (peerId != context.serverId()) {
      return;
    }
    Leadership leadership = replica.getLeadership();
    switch (message.getKindCase()) {
      case STATUS -> {
        if (peer != null) {
          handleStatus(peer, message.getStatus());
        }
      }
      case APPLIED -> {
        if (peer != null) {
          replica.confirmHead(peer, message.getApplied());
        }
      }
      case COMMANDS -> {
        if (leadership != null) {
          leadership.acceptCommands(peerId, message.getCommands());
        }
      }
      case PLANS -> {
        if (leadership != null) {
          leadership.acceptPlans(message.getPlans());
        }
      }
      case DECISIONS -> {
        // A former leader's refusal of a membership command says nothing of the copy that its
        // successor has.
        if (peerId == replica.getLeaderId()
            || message.getDecisions().getDecisionsList().stream()
                .noneMatch(
                    decision -> decision.getResult().getCode() == CommandResult.Code.CONFLICT)) {
          forwarder.handleDecisions(message.getDecisions());
        }
      }
      default -> {}
    }
  }

  void abandonEvaluations(int peerId) {
    Leadership leadership = replica.getLeadership();
    if (leadership != null) {
      leadership.getController().abandonEvaluations(peerId);
    }
  }

  void repeatRequests(int peerId) {
    abandonEvaluations(peerId);
    if (peerId == replica.getLeaderId()) {
      forwarder.resendUndecidedCommands();
    }
  }

  private void handleStatus(PeerTable.Peer peer, PeerStatus status) {
    peer.status = status;
    peer.statusNanos = context.readNanos();
    replica.confirmHead(peer, status.getHead());
    replica.getDivergence().comparePeer(peer.id, status, replica.getApplied().appliedIndex());
    if (status.getLeaderTerm() > leaderTerm) {
      replica.endLeadership();
      followLeader(peer.id, status.getLeaderTerm());
    }
    if (status.getLeaderTerm() == leaderTerm) {
      forwarder.recordLeaderStatus(status, context.readNanos());
    }
  }

  private void followLeader(int leaderId, long term) {
    LOG.info("serverId={} leads term={}", leaderId, term);
    failoverTimer.recordLeader(
        leaderId,
        term,
        health.findDetection(),
        context.environment().readWallMillis(),
        context.readNanos());
    leaderTerm = term;
    replica.setLeader(leaderId, term);
    // The forwarder acknowledges a transfer now, and a read that follows must see the new leader.
    nodeStatus = nodeStatus.withLeader(leaderId, term);
    forwarder.setLeader(leaderId, term);
    gateway.forgetIgnoredRenewals(leaderId);
    monitor.suspendAttestations(context.readNanos());
  }

  void handleTick() {
    long nowNanos = context.readNanos();
    renewalTimeout.advanceTime(nowNanos - tickNanos, getTimeouts());
    detectOwnPause(nowNanos);
    failoverTimer.recordProgress(
        replica.getApplied().state().getHead(), forwarder.getOldestWaitNanos(nowNanos), nowNanos);
    Leadership leadership = replica.getLeadership();
    if (leadership != null) {
      expireDelayedCommands();
      leadership.handleTimers(() -> attester.prepareLeaseScan(leadership));
      leadership.getController().recordStateBudget(findSmallestBudgetBytes());
    }
    if (nowNanos - statusNanos < Timeouts.STATUS_INTERVAL_NANOS) {
      return;
    }
    // A follower too needs a confirmed time, in case its clock steps just before it is elected.
    peers.correctWallMillis(context.environment().readWallMillis(), nowNanos);
    if (barriers.hasPassed()) {
      replica.verifyTimeline();
    }
    replica.handleTimers(nowNanos);
    forwarder.handleTimers(getTimeouts(), nowNanos);
    if (!nodeStatus.hasQuorum()) {
      forwarder.abandonMembershipCommands();
    }
    barriers.sendProbeIfDue(nowNanos);
    updateVoter(nowNanos);
    updateLag(nowNanos);
    stallDetector.detectStall(health.getView(), nowNanos);
    broadcastStatus(nowNanos);
    checkedNanos = nowNanos;
    replaceLeaderIfNeeded(nowNanos);
  }

  /**
   * The backlog of a start is not lag, so it needs no recovery period. It ends when this server has
   * applied what its peers had reported by the previous status.
   */
  private void updateLag(long nowNanos) {
    long appliedIndex = replica.getApplied().appliedIndex();
    hasReachedPeers |= barriers.hasPassed() && appliedIndex >= peerAppliedIndex;
    peerAppliedIndex = peers.getMedianAppliedIndex(nowNanos);
    monitor.updateLag(
        appliedIndex,
        hasReachedPeers ? peerAppliedIndex : 0,
        getTimeouts().computeReplicaTimeoutNanos(Timeouts.MAX_LAG_NANOS),
        nowNanos);
  }

  private void updateVoter(long nowNanos) {
    if (barriers.hasPassed()) {
      voter.recordBarrier(barriers.getPassedSentNanos(), barriers.getPassedSequence());
      // The next probe was due this long after the one that has passed.
      long barrierNanos = nowNanos - barriers.getPassedSentNanos() - Timeouts.RESEND_NANOS;
      voter.recordProgress(
          nowNanos
              - Longs.max(
                  barrierNanos,
                  forwarder.getBatchWaitNanos(nowNanos),
                  gateway.getUngrantedNanos()));
    }
  }

  private AdaptiveTimeouts getTimeouts() {
    return health.getView().timeouts();
  }

  private void expireDelayedCommands() {
    Leadership leadership = replica.getLeadership();
    if (leadership != null) {
      leadership.setAgeLimits(
          createAgeLimit(Timeouts.MAX_COMMAND_DELAY_NANOS),
          createAgeLimit(renewalTimeout.getNanos()));
    }
  }

  private AgeLimit createAgeLimit(long nanos) {
    Attestation applied = replica.createAttestation(nanos / 1_000_000);
    return new AgeLimit(nanos, applied == null ? 0 : applied.getSequence());
  }

  /** A member that has not been heard from may be the one that set the recorded budget. */
  private long findSmallestBudgetBytes() {
    long recordedBytes = replica.getApplied().state().getClusterInfo().getStateBudgetBytes();
    long smallestBytes = stateBudgetBytes;
    for (PeerTable.Peer peer : peers.getPeers()) {
      long peerBytes = peer.status == null ? recordedBytes : peer.status.getStateBudgetBytes();
      smallestBytes = peerBytes == 0 ? smallestBytes : Math.min(smallestBytes, peerBytes);
    }
    return smallestBytes;
  }

  private void detectOwnPause(long nowNanos) {
    long pauseNanos = nowNanos - tickNanos;
    tickNanos = nowNanos;
    if (pauseNanos >= Timeouts.PAUSE_NANOS) {
      peers.discountPause(pauseNanos, nowNanos);
    }
    if (pauseNanos >= Timeouts.RESPONSIVE_NANOS) {
      LOG.warn("this server did not run for {} ms", pauseNanos / 1_000_000);
      stallDetector.restartTimeout(nowNanos);
      monitor.suspendAttestations(nowNanos);
    }
    if (pauseNanos >= getTimeouts().computeReplicaTimeoutNanos(Timeouts.RESPONSIVE_NANOS)) {
      monitor.markLagging(nowNanos);
    }
  }

  private void replaceLeaderIfNeeded(long nowNanos) {
    if (nowNanos - leaderActionNanos < Timeouts.RETRY_NANOS) {
      return;
    }
    long stalledTerm = stallDetector.getStalledTerm();
    if (isLeading() && (shuttingDown || replica.getLeadership() == null)) {
      leaderActionNanos = nowNanos;
      var _ = context.getLog().transferLeadership(peers.findSuccessorId(_ -> true, nowNanos));
    } else if (stalledTerm != 0
        && !isLeading()
        && peers.isSharedByMajority(
            true, status -> status.getStalledTerm() == stalledTerm, nowNanos)) {
      if (stalledTerm != rejectedTerm) {
        LOG.warn("a majority finds the leader of term={} stalled", stalledTerm);
        rejectedTerm = stalledTerm;
        context.counters().leaderReplacements.increment();
      }
      leaderActionNanos = nowNanos;
      context.getLog().replaceLeader(stalledTerm);
    }
  }

  private String findUnavailableReason(LogStatus log, boolean hasQuorum, long nowNanos) {
    if (shuttingDown) {
      return "shutting down";
    }
    if (!log.recoveryDetail().isEmpty()) {
      return "recovering: " + log.recoveryDetail();
    }
    if (replica.getReloadReason() != null) {
      return "reloading its state from a peer, because " + replica.getReloadReason();
    }
    String missingEntryAdvice = replica.findMissingEntryAdvice();
    if (missingEntryAdvice != null) {
      return missingEntryAdvice;
    }
    if (!peers.isMember(context.serverId())) {
      return "not a member of the cluster";
    }
    if (!hasQuorum) {
      return NO_QUORUM_REASON;
    }
    if (health.getView().isExcluded()) {
      return SlowExclusion.REASON;
    }
    boolean isStalled =
        nowNanos - barriers.getPassedNanos()
            >= getTimeouts().computeProgressTimeoutNanos(Timeouts.STALL_NANOS);
    String divergenceAdvice = isStalled ? replica.findDivergenceAdvice(nowNanos) : null;
    if (divergenceAdvice != null) {
      return divergenceAdvice;
    }
    if (monitor.isLagging() || !hasReachedPeers) {
      return "catching up with the log";
    }
    return isStalled ? "no leader has applied its requests for 2 s" : "";
  }

  private void broadcastStatus(long nowNanos) {
    statusNanos = nowNanos;
    LogStatus log = context.getLog().getStatus();
    boolean hasQuorum = peers.isSharedByMajority(true, _ -> true, nowNanos);
    String reason = findUnavailableReason(log, hasQuorum, nowNanos);
    if (!reason.equals(nodeStatus.unavailableReason())) {
      LOG.info(reason.isEmpty() ? "serving" : "not serving: {}", reason);
    }
    PeerStatus status = createStatus(reason, nowNanos);
    List<NodeStatus.Server> servers = new ArrayList<>();
    for (Member member : peers.getMembers()) {
      PeerTable.Peer peer = peers.findPeer(member.getId());
      if (peer == null) {
        servers.add(new NodeStatus.Server(member, status, true, 0));
      } else {
        context.sendMessage(peer.id, PeerMessage.newBuilder().setStatus(status));
        long silentMillis = (nowNanos - peer.heardNanos) / 1_000_000;
        servers.add(
            new NodeStatus.Server(member, peer.status, peer.isResponsive(nowNanos), silentMillis));
      }
    }
    int leaderId =
        hasQuorum && leaderTerm >= log.term() && isLeaderActive() ? replica.getLeaderId() : 0;
    nodeStatus =
        new NodeStatus(
            context.serverId(),
            leaderId,
            log.term(),
            hasQuorum,
            barriers.hasPassed(),
            reason,
            servers);
    health.setWorkerCount(replica.getApplied().state().getWorkers().size());
    gateway.setView(new Gateway.View(reason.isEmpty(), peers.getMembers(), peers.getFailedIds()));
  }

  /** A leader that has lost its quorum steps down without a new term. */
  private boolean isLeaderActive() {
    PeerTable.Peer leader = peers.findPeer(replica.getLeaderId());
    return (leader == null || leader.status == null)
        ? isLeading()
        : leader.status.getLeaderTerm() != 0;
  }

  private PeerStatus createStatus(String unavailableReason, long nowNanos) {
    Snapshot applied = replica.getApplied();
    PeerStatus.Builder status =
        PeerStatus.newBuilder()
            .setUnavailableReason(unavailableReason)
            .setWallTimeMs(context.environment().readWallMillis())
            .setSupportedFeatureLevel(FeatureLevels.SUPPORTED)
            .setStateBudgetBytes(stateBudgetBytes)
            .setSite(context.environment().getSite())
            .setPlanCount(context.counters().plans.sum())
            .setPrimaryWorkerCount(gateway.getPrimaryWorkerCount());
    FailoverPhases failover = failoverTimer.findLatestFailover();
    if (failover != null) {
      status.setLastFailover(failover);
    }
    stallDetector.describeStall(status);
    double slowdown = context.environment().sampleReplicaSlowdown();
    health.recordReplicaSample(
        slowdown, unavailableReason.isEmpty(), stallDetector.getOverdueTerm());
    status
        .setSentNanos(nowNanos)
        .setHearsForkedLeader(context.getLog().getStatus().hearsForkedLeader())
        .setSnapshotIndex(context.getLog().getStatus().snapshotIndex());
    if (replica.hasCompleteState()) {
      status
          .setAppliedIndex(applied.appliedIndex())
          .setFingerprint(DivergenceDetector.computeFingerprint(applied.state()))
          .setHead(replica.getVerifiedHead())
          .setJobCount(applied.state().getJobCount())
          .setContentBytes(applied.state().getContents().getByteCount())
          .addAllAgreeingServerIds(replica.getDivergence().getAgreeingIds());
    }
    Leadership leadership = replica.getLeadership();
    PeerTable.Peer leader = peers.findPeer(replica.getLeaderId());
    promises.findRemainingMillis().ifPresent(status::setPromiseRemainingMs);
    if (leadership != null) {
      attester.beginRound(leadership, status);
      status
          .setLeaderTerm(leadership.getTerm())
          .addAllRequestedElapsedMs(leadership.getController().getRequestedElapsedMillis())
          .setQueuedJobCount(leadership.getController().getQueuedJobCount())
          .setBlockedJobCount(leadership.getController().getBlockedJobCount());
    } else if (leader != null && leader.status != null) {
      attester.answerLeader(leader.id, leader.status, status);
    }
    return status.build();
  }
}
