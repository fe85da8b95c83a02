package dev.tiller.server.log.driver;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tiller.core.state.FeatureLevels;
import dev.tiller.raft.Action;
import dev.tiller.raft.Action.OperationFinished;
import dev.tiller.raft.DiskStatus;
import dev.tiller.raft.Memberships;
import dev.tiller.raft.Operation;
import dev.tiller.raft.RaftCore;
import dev.tiller.raft.RaftOptions;
import dev.tiller.raft.RaftStatus;
import dev.tiller.raft.RaftStatus.FollowerStatus;
import dev.tiller.raft.StoredState;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.log.driver.LogEnvironment.LogThread;
import dev.tiller.server.log.driver.ReplicatedLog.LogStatus;
import dev.tiller.server.log.model.PeerFrame;
import dev.tiller.server.log.model.SnapshotRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins one {@link RaftCore} to an open data directory, until the disk fails or the log is closed.
 * All methods run on the consensus thread.
 */
final class RaftSession {
  private static final Logger logger = LoggerFactory.getLogger(RaftSession.class);

  private final SessionContext context;
  private final Peer self;
  private final RaftCore core;
  private final FormerLeaderWatch watch;
  private final LogWriter writer;
  private final SnapshotSender sender;
  private final SnapshotScheduler scheduler;
  private final SnapshotInstaller installer;
  private final Map<Long, CompletableFuture<OperationFinished>> operations = new LinkedHashMap<>();
  private long lastOperationId;
  private AdaptiveTimeouts timeouts = AdaptiveTimeouts.MINIMUM;
  private RaftStatus status;
  private Membership deliveredMembership = Membership.getDefaultInstance();
  private long lastReplayedIndex;
  private long lastTransferNanos;
  private final LeaderFitness fitness;
  private final long startNanos;

  RaftSession(SessionContext context, RaftLogOptions options) {
    this.context = context;
    self = options.self();
    startNanos = context.readNanos();
    lastTransferNanos = startNanos;
    fitness = new LeaderFitness(startNanos);
    StoredState stored = context.storage.readStoredState();
    core =
        new RaftCore(
            new RaftOptions(
                self,
                Peers.listPeers(options.contacts()),
                Timeouts.RAFT,
                options.limits(),
                FeatureLevels.SUPPORTED),
            stored,
            options.random(),
            startNanos);
    sender = new SnapshotSender(context, options.limits());
    scheduler = new SnapshotScheduler(context, core, sender, options);
    installer = new SnapshotInstaller(context, core, options.random(), scheduler::onSnapshotStored);
    status = core.getStatus();
    boolean isUnverifiedSoleVoter =
        stored.status() == DiskStatus.UNVERIFIED
            && !stored.isForcedRecoveryPending()
            && isSoleVoter();
    writer = new LogWriter(context, isUnverifiedSoleVoter, core::onWriteCompleted);
    watch =
        new FormerLeaderWatch(
            context.environment,
            status.epoch(),
            stored.isForcedRecoveryPending(),
            this::haltServer);
    watch.addTargets(Peers.listPeers(stored.findLoggedMembership()));
    watch.addTargets(Peers.listPeers(options.contacts()));
    if (status.membership().getVotersCount() == 0) {
      context.feed.deliverMembership(options.contacts());
    } else {
      deliverMembership();
    }
  }

  RaftCore getCore() {
    return core;
  }

  void setTimeouts(AdaptiveTimeouts newTimeouts) {
    timeouts = newTimeouts;
    core.setQuorumDelayMillis(NANOSECONDS.toMillis(timeouts.commitNanos()));
  }

  /** Keeps the floor across a failed write, because the servers that gave it may be gone. */
  void resumeRecovery(RaftSession earlier) {
    if (context.storage.isContinuationOf(earlier.context.storage)) {
      core.resumeRecovery(earlier.core);
    }
  }

  void reportMissingEntries(String witness) {
    if (context.storage.isUnverifiedSoleVoter() && isSoleVoter()) {
      haltServer(
          ("this server's log was rolled back: %s has seen committed entries that it lacks. To"
                  + " continue without them, run `tiller cluster recover --survivors %d`. If other servers"
                  + " hold them, this server is a fork")
              .formatted(witness, self.getId()));
    }
  }

  void requestSnapshot() {
    scheduler.requestSnapshot();
  }

  void submitOperation(
      long term, Operation operation, CompletableFuture<OperationFinished> result) {
    if (watch.isWatching() || (term != ReplicatedLog.ANY_TERM && term != core.getStatus().term())) {
      result.complete(new OperationFinished(0, Operation.Outcome.NOT_LEADER, ""));
      return;
    }
    operations.put(++lastOperationId, result);
    core.submitOperation(lastOperationId, operation);
  }

  /** A server that follows no leader may not know yet which history is its own. */
  CompletableFuture<Boolean> fetchSnapshot(int serverId, long minIndex) {
    Peer source = context.directory.findPeer(serverId);
    return source == null || (status.recovery() != null && status.leaderId() == 0)
        ? CompletableFuture.completedFuture(false)
        : installer.beginOptionalFetch(source, minIndex);
  }

  void recordPeerEpoch(Peer peer, Epoch epoch) {
    if (status.forkedPeers().contains(peer)) {
      core.onPeerEpoch(peer, epoch);
      refreshStatus();
    }
  }

  void handleFrame(Peer peer, PeerFrame frame) {
    if (frame.hasRaft() && frame.getRaft().getFrom().equals(peer)) {
      if (watch.isWatching()) {
        watch.observeMessage(frame.getRaft(), core);
      } else {
        core.onMessage(frame.getRaft());
      }
    } else if (frame.hasSnapshotChunk()) {
      installer.handleChunk(frame.getSnapshotChunk());
    } else if (frame.hasSnapshotRequest()) {
      SnapshotRequest request = frame.getSnapshotRequest();
      if (!context.directory.sharesHistory(peer, frame.getEpoch())) {
        sender.refuseRequest(peer, request, "the two servers have different histories");
      } else if (!isMemberOrJoining(peer)) {
        sender.refuseRequest(peer, request, "the requesting server is not a member");
      } else if (isDiskStalled(context.readNanos())) {
        sender.refuseRequest(peer, request, "its disk has stalled");
      } else {
        core.recordFetchProgress(peer, request.getOffset());
        sender.handleRequest(peer, request);
      }
    }
  }

  LogStatus handleTick() {
    long nowNanos = context.readNanos();
    core.advanceTime(nowNanos);
    if (watch.isWatching()) {
      watch.sendProbes(self);
    }
    refreshStatus();
    long backlog = Math.max(0, status.commitIndex() - context.feed.getAppliedIndex());
    fitness.recordApply(
        context.feed.getAppliedIndex(), installer.isLoading() ? 0 : backlog, nowNanos);
    boolean canApply = !installer.isLoading() && !context.feed.isSuspended();
    boolean isDeprioritized = !canApply || fitness.shouldCampaignLast(nowNanos);
    core.setDeprioritized(isDeprioritized);
    boolean isLeader = status.leaderId() == self.getId();
    installer.handleTimers(
        isLeader ? null : context.directory.findPeer(status.leaderId()), nowNanos);
    if (isLeader) {
      transferLeadershipIfUnfit(nowNanos);
    }
    // After a failure of the disk, the new core replays entries that the listener already has.
    if (canApply && lastReplayedIndex >= context.feed.getDeliveredIndex()) {
      scheduler.startSnapshotIfDue(backlog, nowNanos);
    }
    return new LogStatus(
        status.term(),
        status.leaderId(),
        isDeprioritized,
        status.commitIndex(),
        status.lastIndex(),
        context.storage.getSnapshots().getLatest().getIndex(),
        status.followers().stream().mapToLong(FollowerStatus::matchIndex).min().orElse(0),
        backlog,
        describeRecovery(nowNanos),
        NANOSECONDS.toMillis(writer.getStallNanos(nowNanos)),
        NANOSECONDS.toMillis(writer.getRecentWriteNanos(nowNanos)),
        status.forkedPeers().stream().map(Peer::getId).toList(),
        status.hearsForkedLeader());
  }

  void executeActions() {
    if (watch.isWatching()) {
      return;
    }
    for (Action action :
        core.pollActions(installer.isLoading() ? 0 : context.feed.getFreeBytes())) {
      executeAction(action);
    }
    writer.startNextWrite();
  }

  void endSession(String reason) {
    context.endSession();
    context.feed.revokeLeadership();
    installer.abandonFetch(reason);
    operations.forEach((id, result) ->
        result.complete(new OperationFinished(id, Operation.Outcome.NOT_LEADER, reason)));
  }

  private boolean isSoleVoter() {
    return Memberships.listVoters(status.membership()).equals(List.of(self));
  }

  /** A follower may not know a new member yet, which then gets the leader's snapshot. */
  private boolean isMemberOrJoining(Peer peer) {
    RaftStatus current = core.getStatus();
    return Peers.listPeers(current.membership()).stream()
            .anyMatch(member -> member.getId() == peer.getId())
        || current.followers().stream().anyMatch(follower -> follower.peer().equals(peer));
  }

  private void executeAction(Action action) {
    switch (action) {
      case Action.Send(var message) ->
          context.environment.sendFrame(
              message.getTo(), PeerFrame.newBuilder().setRaft(message).build());
      case Action.Write write -> writer.addWrite(write);
      case Action.ReadEntries read -> readEntries(read);
      case Action.FetchSnapshot(var leader, var minIndex) -> {
        refreshStatus();
        installer.ensureFetch(leader, minIndex);
      }
      case Action.Apply(var entries) -> {
        entries.forEach(context.feed::deliverEntry);
        lastReplayedIndex = entries.getLast().getIndex();
      }
      case Action.LeadershipAcquired(var term, var epoch) ->
          context.feed.grantLeadership(term, epoch);
      case Action.LeadershipLost _ -> {
        fitness.recordLostLeadership(context.readNanos());
        context.feed.revokeLeadership();
      }
      case OperationFinished finished -> {
        refreshStatus();
        CompletableFuture<OperationFinished> result = operations.remove(finished.operationId());
        if (result != null) {
          context.feed.queueCall(() -> result.complete(finished));
        }
      }
      case Action.Halt(var reason) -> haltServer(reason);
    }
  }

  /** A restart must not let the fork serve again until it next meets a peer. */
  private void haltServer(String reason) {
    context.runOnDisk(
        LogThread.WRITER,
        () -> {
          try {
            context.storage.recordFork(reason);
          } finally {
            context.environment.failServer(RecoveryText.describeFork(reason));
          }
        });
  }

  private void readEntries(Action.ReadEntries read) {
    context.runOnDisk(
        LogThread.SEGMENTS,
        () -> {
          List<Entry> entries =
              context
                  .storage
                  .getLog()
                  .readEntries(read.firstIndex(), read.lastIndex(), read.maxBytes());
          context.runOnConsensus(() -> core.onEntriesRead(read, entries));
        });
  }

  private void refreshStatus() {
    RaftStatus previous = status;
    status = core.getStatus();
    context.directory.setHistory(status.epoch(), status.forkedPeers());
    if (!status.epoch().equals(previous.epoch())) {
      installer.abandonFetch("this server has joined another epoch");
    }
    Membership membership = status.membership();
    boolean isSettled =
        status.recovery() != null
            || (membership.getOldVotersCount() == 0
                && membership.getPosition().getIndex() <= status.commitIndex());
    if (isSettled && membership.getVotersCount() > 0 && !membership.equals(deliveredMembership)) {
      deliverMembership();
    }
    for (Peer peer : status.forkedPeers()) {
      if (!previous.forkedPeers().contains(peer)) {
        logger.error(
            "refusing serverId={} at {}, whose history has diverged from this server's",
            peer.getId(),
            peer.getAddress());
      }
    }
  }

  private void deliverMembership() {
    deliveredMembership = status.membership();
    context.feed.deliverMembership(deliveredMembership);
  }

  private boolean isDiskStalled(long nowNanos) {
    return writer.getStallNanos(nowNanos)
        > timeouts.computeProgressTimeoutNanos(Timeouts.DISK_STALL_NANOS);
  }

  /** The followers alone are a quorum, so the core would keep a leader that cannot work. */
  private void transferLeadershipIfUnfit(long nowNanos) {
    boolean isDiskBehind = isDiskStalled(nowNanos) && status.commitIndex() > status.durableIndex();
    boolean isApplyStuck =
        context.feed.isSuspended()
            || !installer.getLoadFailure().isEmpty()
            || fitness.isApplyStuck(timeouts);
    if ((isDiskBehind || isApplyStuck) && nowNanos - lastTransferNanos > Timeouts.RETRY_NANOS) {
      lastTransferNanos = nowNanos;
      submitOperation(
          status.term(), new Operation.TransferLeadership(0), new CompletableFuture<>());
    }
  }

  private String describeRecovery(long nowNanos) {
    if (watch.isWatching()) {
      return watch.describeWait();
    }
    Peer laterEpochMember = status.laterEpochMember();
    if (laterEpochMember != null) {
      return RecoveryText.describeLaterEpoch(laterEpochMember.getId());
    }
    String storeFailure = installer.getStoreFailure(nowNanos);
    if (!storeFailure.isEmpty()) {
      return "it cannot store the snapshot that it needs: " + storeFailure;
    }
    RaftStatus.RecoveryStatus recovery = status.recovery();
    if (recovery != null) {
      boolean isOverdue =
          status.leaderId() == 0 && nowNanos - startNanos > Timeouts.RECOVERY_ADVICE_NANOS;
      return RecoveryText.describeRecovery(recovery, context.storage.getDamage(), isOverdue);
    }
    return installer.getLoadFailure().isEmpty()
        ? ""
        : "it needs a peer's snapshot, because its own is unusable: " + installer.getLoadFailure();
  }
}
