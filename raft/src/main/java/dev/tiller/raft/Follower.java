package dev.tiller.raft;

import dev.tiller.raft.model.AppendRequest;
import dev.tiller.raft.model.AppendResponse;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.SnapshotOffer;

/** Accepts the log of one leader, for one term, and acknowledges what is durable. */
final class Follower {
  private final Node node;
  private final EntryLog log;
  private final Peer leader;
  private long session;

  /** The log in memory equals the leader's up to this index. */
  private long verifiedIndex;

  private long acknowledgedIndex;
  private boolean isResponseDue;

  Follower(Node node, Peer leader) {
    this.node = node;
    this.log = node.getLog();
    this.leader = leader;
  }

  int getLeaderId() {
    return leader.getId();
  }

  void handleAppend(AppendRequest request) {
    isResponseDue |= request.getIsHeartbeat() || request.getSession() > session;
    session = Math.max(session, request.getSession());
    if (log.getUnsyncedBytes() > node.getLimits().maxUnsyncedBytes()) {
      return;
    }
    Position previous = request.getPrevious();
    if (!matchesLog(previous)) {
      sendRejection(
          request.getSession(), Math.max(log.findLastPossibleMatch(previous), log.getStartIndex()));
      return;
    }
    for (Entry entry : request.getEntriesList()) {
      if (entry.getIndex() > log.getCommitIndex()
          && log.getTerm(entry.getIndex()) != entry.getTerm()) {
        log.appendEntry(entry);
      }
    }
    verifiedIndex = Math.max(verifiedIndex, previous.getIndex() + request.getEntriesCount());
    log.advanceCommitIndex(Math.min(request.getCommitIndex(), verifiedIndex));
  }

  void handleSnapshotOffer(SnapshotOffer offer) {
    isResponseDue = true;
    session = Math.max(session, offer.getSession());
    long startIndex = offer.getLogStart().getIndex();
    if (startIndex < log.getStartIndex()) {
      // An acknowledgement would make the leader send the entries that the fetched snapshot covers.
      sendRejection(offer.getSession(), log.getStartIndex());
    } else if (log.containsPosition(offer.getLogStart())) {
      verifiedIndex = Math.max(verifiedIndex, startIndex);
    } else {
      node.getOutbox().addAction(new Action.FetchSnapshot(leader, startIndex));
    }
  }

  void sendAcknowledgement() {
    long matchIndex = Math.min(verifiedIndex, log.getDurableIndex());
    if (isResponseDue || matchIndex > acknowledgedIndex) {
      isResponseDue = false;
      acknowledgedIndex = matchIndex;
      sendResponse(AppendResponse.newBuilder().setSession(session).setMatchIndex(matchIndex));
    }
  }

  /** Entries before the log's start are committed, so every leader has them. */
  private boolean matchesLog(Position position) {
    return position.getIndex() < log.getStartIndex() || log.containsPosition(position);
  }

  private void sendRejection(long requestSession, long hintIndex) {
    sendResponse(
        AppendResponse.newBuilder()
            .setSession(requestSession)
            .setRejectionHint(log.getPosition(hintIndex)));
    isResponseDue = false;
  }

  private void sendResponse(AppendResponse.Builder response) {
    node.sendMessage(node.createMessage(leader).setAppendResponse(response));
  }
}
