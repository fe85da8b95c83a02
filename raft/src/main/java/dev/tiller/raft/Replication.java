package dev.tiller.raft;

import dev.tiller.raft.model.AppendRequest;
import dev.tiller.raft.model.AppendResponse;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.SnapshotOffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The leader's replication to one server. It sends entries without waiting for responses, up to a
 * limit of unacknowledged bytes. Every request names the last entry sent, so a loss causes a
 * rejection, which starts a new session from the follower's hint.
 */
final class Replication {
  private record InFlight(long lastIndex, long sizeBytes) {}

  private final Node node;
  private final EntryLog log;
  private final Peer peer;
  private final LongSupplier sessionIds;
  private final EntryReader reader;
  private final Deque<InFlight> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private long session;
  private long nextIndex;
  private long matchIndex;
  private long sentCommitIndex;
  private long nextHeartbeatMillis;
  private long lastResponseMillis;
  private long responseCount;
  private long recoveringBootId;

  /**
   * {@code sessionIds} must increase throughout the term: a follower answers with the highest one
   * that it has seen, also from before it was removed and added again.
   */
  Replication(Node node, Peer peer, long nextIndex, LongSupplier sessionIds) {
    this.sessionIds = sessionIds;
    this.session = sessionIds.getAsLong();
    this.node = node;
    this.log = node.getLog();
    this.peer = peer;
    this.nextIndex = nextIndex;
    reader = new EntryReader(node);
    lastResponseMillis = node.getMillis();
  }

  Peer getPeer() {
    return peer;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getResponseCount() {
    return responseCount;
  }

  long getSilentMillis() {
    return node.getMillis() - lastResponseMillis;
  }

  boolean needsSnapshot() {
    return nextIndex <= log.getStartIndex();
  }

  RaftStatus.FollowerStatus getStatus() {
    return new RaftStatus.FollowerStatus(peer, matchIndex, getSilentMillis(), needsSnapshot());
  }

  void requestHeartbeat() {
    nextHeartbeatMillis = 0;
  }

  /** Forgets the acknowledgements, including those in transit, of a server that is recovering. */
  void discardAcknowledgements(long bootId) {
    if (bootId != recoveringBootId) {
      recoveringBootId = bootId;
      matchIndex = 0;
      session = sessionIds.getAsLong();
    }
  }

  void handleResponse(AppendResponse response) {
    lastResponseMillis = node.getMillis();
    responseCount++;
    if (response.getSession() != session) {
      return;
    }
    if (response.hasRejectionHint()) {
      session = sessionIds.getAsLong();
      nextIndex = log.findLastPossibleMatch(response.getRejectionHint()) + 1;
      matchIndex = Math.min(matchIndex, nextIndex - 1);
      sentCommitIndex = 0;
      inFlight.clear();
      inFlightBytes = 0;
      requestHeartbeat();
      return;
    }
    matchIndex = Math.max(matchIndex, response.getMatchIndex());
    nextIndex = Math.max(nextIndex, matchIndex + 1);
    while (!inFlight.isEmpty() && inFlight.peek().lastIndex() <= matchIndex) {
      inFlightBytes -= inFlight.remove().sizeBytes();
    }
  }

  /** Sends the entries that fit, a new commit index, and a heartbeat if one is due. */
  void sendRequests() {
    if (needsSnapshot()) {
      if (pollHeartbeat()) {
        SnapshotOffer.Builder offer =
            SnapshotOffer.newBuilder()
                .setSession(session)
                .setLogStart(log.getPosition(log.getStartIndex()));
        node.sendMessage(node.createRequest(peer).setSnapshotOffer(offer));
      }
      return;
    }
    RaftOptions.Limits limits = node.getLimits();
    while (peer.getIncarnation() != 0
        && nextIndex <= log.getLastIndex()
        && inFlightBytes < limits.maxInFlightBytes()) {
      List<Entry> entries =
          reader.takeEntries(nextIndex, log.getLastIndex(), limits.maxMessageBytes());
      if (entries.isEmpty()) {
        break;
      }
      sendAppend(entries);
    }
    if (node.getMillis() >= nextHeartbeatMillis || computeUsableCommitIndex() > sentCommitIndex) {
      sendAppend(List.of());
    }
  }

  private void sendAppend(List<Entry> entries) {
    AppendRequest.Builder request =
        AppendRequest.newBuilder()
            .setSession(session)
            .setPrevious(log.getPosition(nextIndex - 1))
            .addAllEntries(entries)
            .setCommitIndex(log.getCommitIndex())
            .setLeaderLastIndex(log.getLastIndex())
            .setIsHeartbeat(pollHeartbeat());
    node.sendMessage(node.createRequest(peer).setAppendRequest(request));
    if (!entries.isEmpty()) {
      nextIndex += entries.size();
      long sizeBytes = EntryLog.countBytes(entries);
      inFlight.add(new InFlight(nextIndex - 1, sizeBytes));
      inFlightBytes += sizeBytes;
    }
    sentCommitIndex = computeUsableCommitIndex();
  }

  private long computeUsableCommitIndex() {
    return Math.min(log.getCommitIndex(), nextIndex - 1);
  }

  private boolean pollHeartbeat() {
    if (node.getMillis() < nextHeartbeatMillis) {
      return false;
    }
    nextHeartbeatMillis = node.getMillis() + node.getTiming().heartbeatMillis();
    return true;
  }
}
