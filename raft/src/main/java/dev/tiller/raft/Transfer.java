package dev.tiller.raft;

import com.google.protobuf.ByteString;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.TimeoutNow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A transfer of leadership (thesis, 3.10). Proposals wait meanwhile, so that the log stands still.
 */
final class Transfer {
  private final Node node;
  private final Leader leader;
  private final int targetId;
  private final Completion completion;
  private final long deadlineMillis;
  private final Map<Peer, Long> initialResponseCounts = new HashMap<>();
  private final List<ByteString> deferredProposals = new ArrayList<>();
  private long deferredBytes;
  private @Nullable Peer successor;
  private long nextRequestMillis;

  /** A {@code targetId} of 0 selects the first voter that responds with the whole log. */
  Transfer(Node node, Leader leader, int targetId, Completion completion) {
    this.node = node;
    this.leader = leader;
    this.targetId = targetId;
    this.completion = completion;
    long recentMillis = node.getTiming().getMinElectionTimeoutMillis();
    for (Replication replication : leader.listReplications()) {
      Peer peer = replication.getPeer();
      if ((targetId == 0 || peer.getId() == targetId)
          && node.getMembership().getVotersList().contains(peer)
          && replication.getSilentMillis() < recentMillis) {
        initialResponseCounts.put(peer, replication.getResponseCount());
        replication.requestHeartbeat();
      }
    }
    long timeoutMillis =
        node.computeElectionTimeoutMillis(node.getTiming().getMaxElectionTimeoutMillis() / 2);
    deadlineMillis = node.getMillis() + (initialResponseCounts.isEmpty() ? 0 : timeoutMillis);
  }

  void deferProposal(ByteString data) {
    deferredProposals.add(data);
    deferredBytes += data.size();
  }

  long getDeferredBytes() {
    return deferredBytes;
  }

  boolean isExpired() {
    return node.getMillis() >= deadlineMillis;
  }

  void advance() {
    for (Replication replication : leader.listReplications()) {
      Long initialCount = initialResponseCounts.get(replication.getPeer());
      if (successor == null
          && initialCount != null
          && replication.getResponseCount() > initialCount
          && replication.getMatchIndex() == node.getLog().getLastIndex()) {
        successor = replication.getPeer();
      }
    }
    if (successor != null && node.getMillis() >= nextRequestMillis) {
      nextRequestMillis = node.getMillis() + node.getTiming().heartbeatMillis();
      node.sendMessage(
          node.createRequest(successor).setTimeoutNow(TimeoutNow.getDefaultInstance()));
    }
  }

  /** Resumes the leadership. */
  void abort() {
    deferredProposals.forEach(leader::proposeEntry);
    completion.finish(
        Operation.Outcome.REFUSED,
        targetId == 0
            ? "no healthy voter can take over the leadership"
            : "no healthy voter matches serverId=%d".formatted(targetId));
  }

  void close() {
    completion.finish(
        successor == null ? Operation.Outcome.NOT_LEADER : Operation.Outcome.APPLIED, "");
  }
}
