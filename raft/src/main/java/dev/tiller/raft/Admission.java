package dev.tiller.raft;

import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.LogLineage;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.raft.model.RecoveryAnswer;
import dev.tiller.raft.model.RecoveryQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this server may take part in consensus, and in which epoch. It runs this server's
 * {@link Recovery}, and answers the queries of other servers.
 */
final class Admission {
  private final Node node;
  private final Elections elections;
  private final ElectionTimer timer;
  private final List<Peer> contacts;
  private @Nullable Recovery recovery;

  /** Outlasts its completion, because the write that records the completion may fail. */
  private @Nullable Recovery lastRecovery;

  private boolean isVoteSpent;

  Admission(
      Node node, Elections elections, ElectionTimer timer, DiskStatus status, List<Peer> contacts) {
    this.node = node;
    this.elections = elections;
    this.timer = timer;
    this.contacts = contacts;
    if (status != DiskStatus.INTACT) {
      startRecovery(status);
    }
  }

  boolean isRecovered() {
    return recovery == null;
  }

  boolean isBlank() {
    return recovery != null && recovery.isBlank();
  }

  /** Returns the oldest log that this server may vote for, or null if it may not yet take part. */
  @Nullable Position getFloor() {
    return recovery == null ? Positions.ZERO : recovery.getFloor();
  }

  RaftStatus.@Nullable RecoveryStatus describeRecovery() {
    return recovery == null ? null : recovery.describeProgress();
  }

  void addContact(Peer peer) {
    if (recovery != null) {
      recovery.addContact(peer);
    }
  }

  /** Moves to the later epoch of {@code message} if that is safe, and returns whether it did. */
  boolean adoptEpoch(RaftMessage message) {
    Epoch epoch = message.getEpoch();
    if (recovery == null || epoch.getNumber() <= node.getEpoch().getNumber()) {
      return false;
    }
    HardState.Builder state =
        Lineages.enterEpoch(
            node.getHardState(), node.getLog().getLastMembership().getEpoch(), epoch);
    if (node.isAwaitingSurvivors()
        && epoch.getSurvivorsHash() == node.getEpoch().getSurvivorsHash()) {
      // The survivors agree on the largest number that any of them has chosen.
      state.getForcedMembershipBuilder().setEpoch(epoch);
    } else if (recovery.isBlank() && isInvitation(message)) {
      state.clearForcedMembership();
    } else {
      return false;
    }
    elections.resetRole();
    node.saveHardState(state);
    startRecovery(recovery.getDiskStatus());
    addContact(message.getFrom());
    return true;
  }

  void resumeRecovery(Admission earlier) {
    if (recovery != null
        && earlier.lastRecovery != null
        && earlier.node.getEpoch().equals(node.getEpoch())
        && !node.isAwaitingSurvivors()) {
      recovery.copyBounds(earlier.lastRecovery);
      spendVote(recovery);
    }
  }

  void handleAnswer(RaftMessage message) {
    if (recovery != null) {
      recovery.handleAnswer(message);
      spendVote(recovery);
    }
  }

  void answerQuery(RaftMessage message) {
    RecoveryAnswer.Builder answer = describeLog(message);
    if (answer == null) {
      RaftMessage.Builder pending = EpochProbe.createPendingAnswer(node, message);
      if (pending != null && node.isAwaitingSurvivors()) {
        node.sendMessage(pending);
      }
      return;
    }
    RecoveryQuery query = message.getRecoveryQuery();
    if (message.getTerm() == node.getTerm() && !EpochProbe.isProbe(message)) {
      // If the sender led this term it has restarted, and a reboot closes no connection.
      elections.handleDisconnection(message.getFrom().getId());
    }
    elections.observeTermWithoutCandidate(query.getRequiredTerm());
    if (recovery != null
        && recovery.getFloor() != null
        && recovery.getDiskStatus() != DiskStatus.FOUNDING
        && query.getAcceptsDamagedAnswer()
        && !elections.hasLeader()) {
      // The only log at the floor may be lost. This answer, which a restart would also cause, keeps
      // recovering servers from reporting that floor to each other forever.
      RecoveryAnswer.Builder diskAnswer = describeDisk(recovery).setBootId(query.getBootId());
      node.sendMessage(node.createMessage(message.getFrom()).setRecoveryAnswer(diskAnswer));
    }
    answer.setBootId(query.getBootId()).setHasLeader(elections.hasLeader());
    Leader leader = elections.getLeader();
    if (leader != null) {
      Replication replication = leader.findReplication(message.getFrom());
      if (replication != null && !EpochProbe.isProbe(message)) {
        replication.discardAcknowledgements(query.getBootId());
      }
      answer.setLeaderFloor(leader.getFloor());
    }
    node.sendMessage(node.createMessage(message.getFrom()).setRecoveryAnswer(answer));
  }

  void advanceRecovery() {
    if (recovery == null) {
      return;
    }
    if (recovery.hasReachedFloor()) {
      recovery = null;
      node.getOutbox().addWrite(Action.CompleteRecovery::new);
    } else if (recovery.getFloor() == null || !elections.hasLeader()) {
      recovery.sendQueries();
    }
  }

  /** Returns null if the sender of {@code message} would misinterpret any answer. */
  private RecoveryAnswer.@Nullable Builder describeLog(RaftMessage message) {
    boolean isSameEpoch = message.hasEpoch();
    Position lastPosition = elections.findCommitBound();
    RecoveryAnswer.Builder answer = RecoveryAnswer.newBuilder().setLastPosition(lastPosition);
    if (node.isAwaitingSurvivors()) {
      LogLineage lineage = Lineages.describeLog(node);
      if (lineage != null) {
        answer.setLineage(lineage);
      }
      // The directory may be an image, or have been emptied and forced again, since the epoch
      // began.
      return isSameEpoch ? answer.setIsUnverified(true) : null;
    }
    if (recovery == null) {
      return answer.addAllMemberships(node.listMemberships());
    }
    Position floor = recovery.getFloor();
    if (floor != null) {
      return answer
          .setLastPosition(Positions.selectNewer(lastPosition, floor))
          // The sender of a probe may rely on this log, which has not reached that position.
          .setIsDamaged(EpochProbe.isProbe(message))
          .addAllMemberships(recovery.listMemberships());
    }
    if (recovery.getDiskStatus() == DiskStatus.FOUNDING && !isSameEpoch) {
      return answer.setIsFounding(true);
    }
    return recovery.getDiskStatus() == DiskStatus.UNVERIFIED
            || message.getRecoveryQuery().getAcceptsDamagedAnswer()
        ? describeDisk(recovery)
        : null;
  }

  /** Returns the answer that does not depend on the floor of {@code current}. */
  private RecoveryAnswer.Builder describeDisk(Recovery current) {
    RecoveryAnswer.Builder answer =
        RecoveryAnswer.newBuilder().setLastPosition(elections.findCommitBound());
    return current.getDiskStatus() == DiskStatus.UNVERIFIED
        ? answer.setIsUnverified(true).addAllMemberships(node.listMemberships())
        : answer.setIsDamaged(true);
  }

  private void startRecovery(DiskStatus status) {
    isVoteSpent = false;
    recovery = new Recovery(node, status, contacts);
    lastRecovery = recovery;
    recovery.evaluateAnswers();
    spendVote(recovery);
  }

  /** This server may have voted in any term up to the bound. */
  private void spendVote(Recovery current) {
    if (isVoteSpent || current.getFloor() == null) {
      return;
    }
    isVoteSpent = true;
    HardState.Builder state = node.getHardState().toBuilder();
    if (current.getTermBound() >= node.getTerm()) {
      state.setTerm(current.getTermBound()).setVotedFor(node.getSelf());
    }
    node.saveHardState(state);
    timer.restart();
  }

  private boolean isReplacementOf(Peer member) {
    return member.getId() == node.getSelf().getId()
        && member.getAddress().equals(node.getSelf().getAddress());
  }

  /**
   * Returns whether the epoch of {@code message} has or is adding this server, or has the one that
   * it replaces.
   */
  private boolean isInvitation(RaftMessage message) {
    if (message.hasRecoveryAnswer()) {
      RecoveryAnswer answer = message.getRecoveryAnswer();
      return answer.getMembershipsList().stream()
          .flatMap(membership -> Memberships.listServers(membership).stream())
          .anyMatch(member ->
              Memberships.isSameServer(member, node.getSelf())
                  || (answer.getBootId() == node.getBootId() && isReplacementOf(member)));
    }
    return node.isSelf(message.getTo())
        && (message.hasAppendRequest() || message.hasSnapshotOffer() || message.hasVoteRequest());
  }
}
