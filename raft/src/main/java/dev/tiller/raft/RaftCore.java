package dev.tiller.raft;

import com.google.protobuf.ByteString;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.raft.model.SnapshotInfo;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One server's part in consensus. A driver passes it inputs on one thread, and after each batch of
 * inputs executes the result of {@link #pollActions}.
 */
public final class RaftCore {
  private static final int MAX_APPLY_BATCH_BYTES = 1 << 20;

  private final Node node;
  private final EntryLog log;
  private final ElectionTimer timer;
  private final Elections elections;
  private final ForkDetector forks;
  private final Admission admission;
  private final EpochProbe probe;
  private final MessageRouter router;
  private final EntryReader applyReader;
  private long lastNanos;

  private long appliedIndex;
  private boolean isHalted;

  /** {@code random} must differ between starts, because it also yields the boot id. */
  public RaftCore(RaftOptions options, StoredState stored, RandomGenerator random, long nowNanos) {
    node = new Node(options, stored, random.nextLong());
    log = node.getLog();
    timer = new ElectionTimer(node, random);
    elections = new Elections(node, timer, random);
    forks = new ForkDetector(node);
    admission = new Admission(node, elections, timer, stored.status(), options.contacts());
    probe = new EpochProbe(node, admission.isBlank());
    router = new MessageRouter(node, elections, forks, admission, probe);
    applyReader = new EntryReader(node);
    lastNanos = nowNanos;
    appliedIndex = log.getCommitIndex();
  }

  /**
   * Returns the hard state that starts a new epoch with {@code survivors} as its voters. Their
   * incarnations are ignored, and an empty address is learned from that survivor's queries. Each
   * survivor stores its own result and starts as {@link DiskStatus#UNVERIFIED}.
   */
  public static HardState forceMembership(StoredState stored, List<Peer> survivors) {
    List<Peer> voters =
        survivors.stream()
            .map(peer -> peer.toBuilder().clearIncarnation().build())
            .sorted(Comparator.comparingInt(Peer::getId))
            .toList();
    long survivorsHash = 0;
    for (Peer voter : voters) {
      survivorsHash = new SplittableRandom(survivorsHash + voter.getId()).nextLong();
    }
    Epoch epoch =
        Epoch.newBuilder()
            .setNumber(stored.findEpoch().getNumber() + 1)
            .setSurvivorsHash(survivorsHash)
            .build();
    return Lineages.enterEpoch(stored.hardState(), stored.findLoggedMembership().getEpoch(), epoch)
        .clearKeepsEpoch()
        .setForcedMembership(Membership.newBuilder().addAllVoters(voters).setEpoch(epoch))
        .build();
  }

  /**
   * Adopts the bounds that the recovery of {@code earlier} has established. The disk must hold
   * every write that it confirmed to that core.
   */
  public void resumeRecovery(RaftCore earlier) {
    admission.resumeRecovery(earlier.admission);
  }

  /** Runs the timers. A gap of more than two ticks is this server's pause, not a peer's silence. */
  public void advanceTime(long nowNanos) {
    long elapsedNanos = nowNanos - lastNanos;
    long tickNanos = TimeUnit.MILLISECONDS.toNanos(node.getTiming().getTickMillis());
    lastNanos = nowNanos;
    node.addRunningTime(Math.min(elapsedNanos, 2 * tickNanos));
    timer.recordDelay(TimeUnit.NANOSECONDS.toMillis(elapsedNanos - tickNanos));
    forks.expireForks();
  }

  public void onMessage(RaftMessage message) {
    if (forks.getHaltReason() == null && !elections.isRejectedAppend(message)) {
      router.routeMessage(message);
    }
  }

  /**
   * Returns null unless {@code message} is the probe of a starting server. It changes no state, so
   * the driver may call it while it still withholds all input from a survivor.
   */
  public @Nullable RaftMessage createProbeAnswer(RaftMessage message) {
    RaftMessage.Builder answer = EpochProbe.createPendingAnswer(node, message);
    return answer == null ? null : answer.build();
  }

  /** Returns a query that a server of any epoch answers. Neither of them changes any state. */
  public static RaftMessage createProbe(Peer sender, Peer receiver) {
    return EpochProbe.createQuery(sender, receiver).build();
  }

  /** Reports that {@code write} and all earlier writes are durable. */
  public void onWriteCompleted(Action.Write write) {
    node.getOutbox().completeWrites(write.sequence());
    log.completeWrites(write.sequence());
  }

  public void onEntriesRead(Action.ReadEntries read, List<Entry> entries) {
    node.completeRead(read.readId(), entries);
  }

  /** Reports the epoch in other traffic of {@code peer}, because followers exchange no messages. */
  public void onPeerEpoch(Peer peer, Epoch epoch) {
    forks.recordEpoch(peer, epoch);
  }

  /** Reports that the connection to {@code serverId} closed. If it leads, an election starts. */
  public void onPeerDisconnected(int serverId) {
    elections.handleDisconnection(serverId);
  }

  /**
   * Reports a durable snapshot of committed entries, taken here or fetched from a peer.
   *
   * @return whether it is ahead of every {@link Action.Apply} so far. The driver then loads it into
   *     the state machine, before any later {@code Apply}.
   */
  public boolean onSnapshotStored(SnapshotInfo snapshot) {
    Position position = snapshot.getPosition();
    elections.observeTerm(position.getTerm());
    if (position.getIndex() > log.getCommitIndex() && !log.containsPosition(position)) {
      // A leader or candidate whose log lacks a committed entry has been superseded.
      elections.abandonLeadership();
    }
    log.adoptSnapshot(snapshot);
    boolean isAhead = position.getIndex() > appliedIndex;
    appliedIndex = Math.max(appliedIndex, position.getIndex());
    return isAhead;
  }

  /** A voter that is being added does not time out while its fetch of a snapshot advances. */
  public void recordFetchProgress(Peer peer, long receivedBytes) {
    Leader leader = elections.getLeader();
    if (leader != null) {
      leader.getChanges().recordFetchProgress(peer, receivedBytes);
    }
  }

  /** Describes a snapshot at {@code index}, which is applied and not before the last snapshot. */
  public SnapshotInfo describeSnapshot(long index) {
    return log.describeSnapshot(index);
  }

  /** Forgets the entries up to {@code index}, which a snapshot covers, so they may be deleted. */
  public void compactLog(long index) {
    log.compactTo(index);
  }

  /**
   * Appends {@code data} if this server leads {@code term}. The proposals of a term that commit are
   * a prefix of those that were made.
   */
  public void proposeEntry(long term, ByteString data) {
    Leader leader = elections.getLeader();
    if (leader != null && term == node.getTerm()) {
      leader.proposeEntry(data);
    }
  }

  public void submitOperation(long operationId, Operation operation) {
    Completion completion =
        (outcome, detail) ->
            node.getOutbox().addAction(new Action.OperationFinished(operationId, outcome, detail));
    Leader leader = elections.getLeader();
    if (leader == null) {
      completion.finish(Operation.Outcome.NOT_LEADER, "");
      return;
    }
    switch (operation) {
      case Operation.AddServer add -> leader.getChanges().addServer(add, completion);
      case Operation.RemoveServer(int serverId) ->
          leader.getChanges().removeServer(serverId, completion);
      case Operation.ConfirmChange confirmation ->
          leader.getChanges().confirmChange(confirmation, completion);
      case Operation.TransferLeadership(int serverId) -> leader.startTransfer(serverId, completion);
    }
  }

  /**
   * Campaigns and grants pre-votes although the leader of {@code term} still sends heartbeats. It
   * succeeds only if a majority does so. That leader itself transfers leadership.
   */
  public void replaceLeader(long term) {
    if (term == node.getTerm()) {
      elections.replaceLeader();
    }
  }

  /**
   * Like {@link #replaceLeader}, but only for two heartbeat intervals. At first this server also
   * drops that leader's entries, which would outdate the candidates.
   */
  public void rejectLeader(long term) {
    if (term == node.getTerm()) {
      elections.rejectLeader();
    }
  }

  /** Restarts the election timeout, because the leader of {@code term} is known to be alive. */
  public void recordLeaderActivity(long term) {
    if (term == node.getTerm()) {
      elections.recordLeaderActivity();
    }
  }

  /** Voters campaign in this order. One that it omits is deprioritized. If empty, it is by id. */
  public void setCampaignOrder(List<Integer> serverIds) {
    elections.setCampaignOrder(serverIds);
  }

  /**
   * Sets the time that a quorum has recently needed for a round trip and one sync. Each timeout
   * that waits for a vote is at least a multiple of {@code delayMillis}.
   */
  public void setQuorumDelayMillis(long delayMillis) {
    node.setQuorumDelayMillis(delayMillis);
  }

  /** A deprioritized server, such as a slow one, campaigns after the others. */
  public void setDeprioritized(boolean isDeprioritized) {
    elections.setDeprioritized(isDeprioritized);
  }

  /**
   * Returns the pending actions, in order.
   *
   * @param maxApplyBytes the room in the state machine's queue. One entry may exceed it, unless it
   *     is 0.
   */
  public List<Action> pollActions(long maxApplyBytes) {
    String haltReason = forks.getHaltReason();
    if (haltReason != null) {
      return haltCore(haltReason);
    }
    admission.advanceRecovery();
    if (elections.getLeader() != null || elections.getFollower() != null) {
      probe.recordLeader();
    }
    probe.sendQueries();
    if (admission.isRecovered() && probe.allowsElection()) {
      elections.runTimers();
    }
    Leader leader = elections.getLeader();
    Follower follower = elections.getFollower();
    if (leader != null) {
      leader.flush();
    } else if (follower != null) {
      follower.sendAcknowledgement();
    }
    log.writeEntries();
    applyEntries(maxApplyBytes);
    if (leader != null) {
      leader.announceLeadership(appliedIndex);
    }
    return node.getOutbox().takeActions();
  }

  public RaftStatus getStatus() {
    Leader leader = elections.getLeader();
    List<RaftStatus.FollowerStatus> followers =
        leader == null
            ? List.of()
            : leader.listReplications().stream().map(Replication::getStatus).toList();
    return new RaftStatus(
        node.getTerm(),
        elections.getLeaderId(),
        node.getEpoch(),
        log.getCommitIndex(),
        log.getDurableIndex(),
        log.getLastIndex(),
        node.getMembership(),
        admission.describeRecovery(),
        forks.listForkedPeers(),
        forks.hearsForkedLeader(),
        probe.getLaterEpochMember(),
        followers);
  }

  private void applyEntries(long maxBytes) {
    long remainingBytes = maxBytes;
    while (appliedIndex < log.getCommitIndex() && remainingBytes > 0) {
      List<Entry> entries =
          applyReader.takeEntries(
              appliedIndex + 1,
              log.getCommitIndex(),
              (int) Math.min(remainingBytes, MAX_APPLY_BATCH_BYTES));
      if (entries.isEmpty()) {
        return;
      }
      appliedIndex += entries.size();
      remainingBytes -= EntryLog.countBytes(entries);
      node.getOutbox().addAction(new Action.Apply(entries));
    }
  }

  private List<Action> haltCore(String reason) {
    if (isHalted) {
      return List.of();
    }
    isHalted = true;
    elections.resetRole();
    node.getOutbox().addAction(new Action.Halt(reason));
    return node.getOutbox().takeActions();
  }
}
