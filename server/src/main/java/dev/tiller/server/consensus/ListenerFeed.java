package dev.tiller.server.consensus;

import com.google.common.base.Preconditions;
import dev.tiller.core.model.Member;
import dev.tiller.server.consensus.ReplicatedLog.Listener;
import dev.tiller.server.consensus.ReplicatedLog.SnapshotWriter;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Upholds the {@link Listener}'s contract across the nodes that a repair starts in turn, each of
 * which replays the log from its snapshot. Calls are serial, except {@link #revokeLeadership}.
 */
final class ListenerFeed {
  private final Listener listener;
  private long deliveredIndex;
  private List<Member> members = List.of();
  private long membersIndex;
  private long lastLedTerm;
  private volatile boolean isLeading;

  ListenerFeed(Listener listener) {
    this.listener = listener;
  }

  void deliverEntry(long index, byte[] entry) {
    if (index > deliveredIndex) {
      listener.onCommitted(index, entry);
      deliveredIndex = index;
    }
  }

  boolean needsSnapshot(long index) {
    return index > deliveredIndex;
  }

  void deliverSnapshot(long index, InputStream body) throws IOException {
    listener.loadSnapshot(body);
    deliveredIndex = index;
  }

  /** Fails if the listener's state is later than {@code index}, as it is during a replay. */
  CompletableFuture<SnapshotWriter> captureSnapshot(long index) {
    try {
      Preconditions.checkState(index >= deliveredIndex, "the log is being replayed");
      return listener.captureSnapshot(index);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Ignores the membership at an {@code index} that precedes one already delivered. */
  void deliverMembers(List<Member> newMembers, long index) {
    if (index >= membersIndex) {
      resetMembers(newMembers, index);
    }
  }

  /** Delivers the stored membership, which is as new as the log up to {@code index}. */
  void resetMembers(List<Member> newMembers, long index) {
    membersIndex = index;
    if (!newMembers.equals(members)) {
      members = newMembers;
      listener.onMembersChanged(newMembers);
    }
  }

  /** Returns false if leadership of {@code term} has been revoked, which is final. */
  synchronized boolean grantLeadership(long term) {
    if (term <= lastLedTerm) {
      return false;
    }
    revokeLeadership();
    lastLedTerm = term;
    isLeading = true;
    listener.onLeadershipAcquired(term);
    return true;
  }

  boolean isLeading() {
    return isLeading;
  }

  synchronized void revokeLeadership() {
    if (isLeading) {
      isLeading = false;
      listener.onLeadershipLost(lastLedTerm);
    }
  }

  /**
   * Revokes leadership unless {@code node} leads. Its state is read after any grant in progress.
   */
  synchronized void revokeLeadershipIfLost(RaftNode node) {
    if (!node.isLeader(false) || node.getTerm() != lastLedTerm) {
      revokeLeadership();
    }
  }
}
