package dev.tiller.raft;

import dev.tiller.raft.model.AppendResponse;
import dev.tiller.raft.model.ForkNotice;
import dev.tiller.raft.model.IdentityMismatch;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.RaftMessage;

/** Checks each message's epoch, identity and term, and passes it to the role that handles it. */
final class MessageRouter {
  private final Node node;
  private final Elections elections;
  private final ForkDetector forks;
  private final Admission admission;
  private final EpochProbe probe;

  MessageRouter(
      Node node, Elections elections, ForkDetector forks, Admission admission, EpochProbe probe) {
    this.node = node;
    this.elections = elections;
    this.forks = forks;
    this.admission = admission;
    this.probe = probe;
  }

  void routeMessage(RaftMessage message) {
    int selfId = node.getSelf().getId();
    if (message.getTo().getId() != selfId || node.isSelf(message.getFrom())) {
      return;
    }
    admission.addContact(message.getFrom());
    if (message.hasRecoveryAnswer()) {
      probe.handleAnswer(message);
    }
    if (message.hasRecoveryQuery() && !message.hasEpoch() && !EpochProbe.isProbe(message)) {
      // Only a server that holds no history sends such a query.
      forks.recordAgreement(message.getFrom().getId());
    }
    boolean isSameEpoch =
        message.hasEpoch()
            ? message.getEpoch().equals(node.getEpoch()) || admission.adoptEpoch(message)
            : message.hasRecoveryQuery() || message.hasIdentityMismatch();
    if (!isSameEpoch && !admission.isBlank()) {
      forks.recordFork(message.getFrom(), message.getEpoch());
      if (message.hasAppendRequest() || message.hasSnapshotOffer()) {
        forks.recordForkedLeader();
      }
      sendForkNotice(message);
    } else if (!message.hasRecoveryQuery() && !node.isSelf(message.getTo())) {
      reportMismatch(message);
    } else if (isSameEpoch) {
      routeWithinEpoch(message);
    }
  }

  private void routeWithinEpoch(RaftMessage message) {
    if (message.hasRecoveryQuery()) {
      admission.answerQuery(message);
      return;
    }
    if (message.hasRecoveryAnswer()) {
      forks.recordAgreement(message.getFrom().getId());
      admission.handleAnswer(message);
      return;
    }
    if (admission.isRecovered()) {
      forks.checkForRollback(message);
    }
    Position floor = admission.getFloor();
    if (floor == null || forks.getHaltReason() != null) {
      return;
    }
    boolean isElectionMessage =
        message.hasVoteRequest() || message.hasVoteResponse() || message.hasTimeoutNow();
    if (isElectionMessage && !probe.allowsElection()) {
      return;
    }
    switch (message.getBodyCase()) {
      case APPEND_REQUEST, SNAPSHOT_OFFER -> handleLeaderMessage(message);
      case VOTE_REQUEST -> elections.handleVoteRequest(message, floor);
      case VOTE_RESPONSE -> {
        elections.observeTerm(message.getTerm());
        elections.handleVoteResponse(message);
      }
      case TIMEOUT_NOW -> {
        if (message.getTerm() == node.getTerm() && admission.isRecovered()) {
          elections.handleTimeoutNow();
        }
      }
      case APPEND_RESPONSE -> handleAppendResponse(message);
      case IDENTITY_MISMATCH -> {
        Leader leader = elections.getLeader();
        if (leader != null) {
          leader.getChanges().handleMismatch(message.getIdentityMismatch(), message.getFrom());
        }
      }
      case FORK_NOTICE -> {
        if (elections.getLeader() != null && message.getTerm() == node.getTerm()) {
          forks.recordRefusal(message.getFrom());
        }
      }
      case RECOVERY_QUERY, RECOVERY_ANSWER, BODY_NOT_SET -> {}
    }
  }

  private void handleLeaderMessage(RaftMessage message) {
    Peer sender = message.getFrom();
    if (message.getTerm() < node.getTerm()) {
      node.sendMessage(
          node.createMessage(sender).setAppendResponse(AppendResponse.getDefaultInstance()));
      return;
    }
    boolean isRival = message.getTerm() == node.getTerm() && elections.getLeader() != null;
    if (isRival || forks.contradictsCommittedLog(message)) {
      forks.recordFork(sender, message.getEpoch());
      sendForkNotice(message);
      return;
    }
    forks.recordAgreement(sender.getId());
    elections.observeTerm(message.getTerm());
    Follower follower = elections.followLeader(sender);
    if (message.hasAppendRequest()) {
      follower.handleAppend(message.getAppendRequest());
    } else {
      follower.handleSnapshotOffer(message.getSnapshotOffer());
    }
  }

  private void handleAppendResponse(RaftMessage message) {
    Leader leader = elections.getLeader();
    Replication replication = leader == null ? null : leader.findReplication(message.getFrom());
    if (replication == null || message.getTerm() < node.getTerm()) {
      return;
    }
    if (message.getTerm() > node.getTerm()) {
      elections.observeTerm(message.getTerm());
    } else if (message.getAppendResponse().getMatchIndex() > node.getLog().getLastIndex()) {
      forks.recordRefusal(message.getFrom());
    } else {
      forks.recordAgreement(message.getFrom().getId());
      replication.handleResponse(message.getAppendResponse());
    }
  }

  private void reportMismatch(RaftMessage message) {
    if (message.getAppendRequest().getIsHeartbeat() || message.hasSnapshotOffer()) {
      RaftMessage.Builder response =
          node.createMessage(message.getFrom())
              .setIdentityMismatch(
                  IdentityMismatch.newBuilder()
                      .setAddressee(message.getTo())
                      .setFeatureLevel(node.getFeatureLevel()));
      node.sendMessage(admission.isBlank() ? response.clearEpoch() : response);
    }
  }

  /** The notice repeats the term of the message that it refuses. */
  private void sendForkNotice(RaftMessage message) {
    if (!message.hasForkNotice()) {
      node.sendMessage(
          node.createMessage(message.getFrom())
              .setTerm(message.getTerm())
              .setForkNotice(ForkNotice.getDefaultInstance()));
    }
  }
}
