package dev.tiller.raft;

import com.google.protobuf.ByteString;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One term of leadership. The leader writes its log in parallel with replicating it. */
final class Leader {
  private final Node node;
  private final EntryLog log;
  private final long term;
  private final long firstIndex;
  private final Map<Peer, Replication> replications = new LinkedHashMap<>();
  private final MembershipChanges changes;
  private @Nullable Transfer transfer;
  private boolean areReplicationsCurrent;
  private boolean isAnnounced;
  private long lastSession;

  Leader(Node node) {
    this.node = node;
    log = node.getLog();
    term = node.getTerm();
    firstIndex = log.getLastIndex() + 1;
    changes = new MembershipChanges(node, this);
    Membership membership = node.getMembership();
    if (membership.equals(log.getLastMembership())) {
      appendEntry(Entry.newBuilder());
    } else {
      // The membership is forced, so this entry begins the epoch.
      appendMembership(membership.toBuilder());
    }
    updateReplications(firstIndex);
  }

  MembershipChanges getChanges() {
    return changes;
  }

  Collection<Replication> listReplications() {
    return replications.values();
  }

  @Nullable Replication findReplication(Peer server) {
    for (Replication replication : replications.values()) {
      if (Memberships.isSameServer(replication.getPeer(), server)) {
        return replication;
      }
    }
    return null;
  }

  /** Returns a position that covers every committed entry, of this term and of earlier ones. */
  Position getFloor() {
    return log.getPosition(Math.max(log.getCommitIndex(), firstIndex - 1));
  }

  void proposeEntry(ByteString data) {
    if (transfer == null) {
      appendEntry(Entry.newBuilder().setData(data));
    } else {
      transfer.deferProposal(data);
    }
  }

  /** Returns the index of the new entry. */
  long appendEntry(Entry.Builder entry) {
    log.appendEntry(entry.setTerm(term).setIndex(log.getLastIndex() + 1).build());
    return log.getLastIndex();
  }

  void appendMembership(Membership.Builder membership) {
    membership.setEpoch(node.getEpoch()).setPosition(Positions.of(term, log.getLastIndex() + 1));
    appendEntry(Entry.newBuilder().setMembership(membership));
    invalidateReplications();
  }

  /** Records that the set of servers that receive the log may have changed. */
  void invalidateReplications() {
    areReplicationsCurrent = false;
  }

  void startTransfer(int targetId, Completion completion) {
    if (targetId == node.getSelf().getId()) {
      completion.finish(Operation.Outcome.UNCHANGED, "");
    } else if (transfer != null) {
      completion.finish(Operation.Outcome.REFUSED, "another transfer is in progress");
    } else {
      transfer = new Transfer(node, this, targetId, completion);
    }
  }

  boolean mustStepDown() {
    long timeoutMillis =
        node.computeVoteTimeoutMillis(node.getTiming().getMaxElectionTimeoutMillis());
    boolean hasQuorum =
        Memberships.isQuorum(
            node.getMembership(),
            voter -> {
              Replication replication = replications.get(voter);
              return replication == null || replication.getSilentMillis() < timeoutMillis;
            });
    long pendingBytes =
        log.getUnsyncedBytes() + (transfer == null ? 0 : transfer.getDeferredBytes());
    return !hasQuorum
        || pendingBytes > node.getLimits().maxUnsyncedBytes()
        || (isRemoved() && transfer != null && transfer.isExpired());
  }

  /** Commits what a quorum holds, continues the operations, and sends what is due. */
  void flush() {
    advanceCommitIndex();
    if (transfer != null && transfer.isExpired() && !isRemoved()) {
      Transfer failed = transfer;
      transfer = null;
      failed.abort();
    }
    if (log.getCommitIndex() >= firstIndex) {
      changes.advance(transfer == null && !isRemoved());
    }
    if (transfer == null && isRemoved()) {
      startTransfer(0, Completion.NONE);
    }
    if (!areReplicationsCurrent) {
      updateReplications(log.getLastIndex());
    }
    replications.values().forEach(Replication::sendRequests);
    if (transfer != null) {
      transfer.advance();
    }
  }

  /** Announces the leadership once the state machine has been given all earlier entries. */
  void announceLeadership(long appliedIndex) {
    if (!isAnnounced && appliedIndex >= firstIndex) {
      isAnnounced = true;
      node.getOutbox().addAction(new Action.LeadershipAcquired(term, node.getEpoch().getNumber()));
    }
  }

  void close() {
    if (isAnnounced) {
      node.getOutbox().addAction(new Action.LeadershipLost(term));
    }
    if (transfer != null) {
      transfer.close();
    }
    changes.close();
  }

  private boolean isRemoved() {
    return !Memberships.isVoter(node.getCommittedMembership(), node.getSelf())
        && !Memberships.isVoter(node.getMembership(), node.getSelf());
  }

  private void advanceCommitIndex() {
    long index = Memberships.computeQuorumIndex(node.getMembership(), this::getMatchIndex);
    // An entry of an earlier term can be replaced although a quorum holds it (thesis, 3.6.2).
    if (index >= firstIndex && index > log.getCommitIndex()) {
      areReplicationsCurrent &=
          node.getMembership().getPosition().getIndex() <= log.getCommitIndex();
      log.advanceCommitIndex(index);
    }
  }

  private long getMatchIndex(Peer voter) {
    if (node.isSelf(voter)) {
      return log.getDurableIndex();
    }
    Replication replication = findReplication(voter);
    return replication == null ? 0 : replication.getMatchIndex();
  }

  private void updateReplications(long nextIndex) {
    areReplicationsCurrent = true;
    Set<Peer> peers = new LinkedHashSet<>();
    node.listMemberships().forEach(membership -> peers.addAll(Memberships.listServers(membership)));
    peers.addAll(changes.listJoiningPeers());
    peers.removeIf(node::isSelf);
    for (Replication replication : List.copyOf(replications.values())) {
      if (!peers.contains(replication.getPeer())) {
        // The last commit index tells a removed server of its removal.
        replications.remove(replication.getPeer());
        replication.sendRequests();
      }
    }
    peers.forEach(peer ->
        replications.computeIfAbsent(
            peer, _ -> new Replication(node, peer, nextIndex, () -> ++lastSession)));
  }
}
