package dev.tiller.raft;

import dev.tiller.raft.model.AppendRequest;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.RaftMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the servers whose history has diverged from this server's. This server stops only on the
 * word of a majority of its own voters, or on proof that its own log was rolled back.
 */
final class ForkDetector {
  private static final int MAX_PEER_COUNT = 64;

  private record Fork(boolean hasOtherEpoch, long heardMillis) {}

  private final Node node;
  private final SequencedMap<Peer, Fork> forksByPeer = new LinkedHashMap<>();
  private long forkedLeaderEndMillis;
  private @Nullable String haltReason;

  ForkDetector(Node node) {
    this.node = node;
  }

  List<Peer> listForkedPeers() {
    return List.copyOf(forksByPeer.keySet());
  }

  @Nullable String getHaltReason() {
    return haltReason;
  }

  /** Records that {@code peer} has a history that this server's cannot be reconciled with. */
  void recordFork(Peer peer, Epoch peerEpoch) {
    forksByPeer.put(peer, new Fork(!peerEpoch.equals(node.getEpoch()), node.getMillis()));
    if (forksByPeer.size() > MAX_PEER_COUNT) {
      forksByPeer.pollFirstEntry();
    }
    // The operator may still be on the way to the other survivors.
    if (!node.isAwaitingSurvivors()
        && Memberships.isMajority(
            node.getMembership().getVotersList(),
            voter -> Memberships.containsServer(listForkedPeers(), voter))) {
      haltReason =
          "a majority of the voters has another history: epoch=%d here, epoch=%d on serverId=%d"
              .formatted(node.getEpoch().getNumber(), peerEpoch.getNumber(), peer.getId());
    }
  }

  /** Records a request of a leader of another epoch. */
  void recordForkedLeader() {
    forkedLeaderEndMillis = node.getMillis() + node.getTiming().getMaxElectionTimeoutMillis();
  }

  boolean hearsForkedLeader() {
    return node.getMillis() < forkedLeaderEndMillis;
  }

  /** Records that {@code peer}, of this epoch, holds committed entries that this leader lacks. */
  void recordRefusal(Peer peer) {
    if (Memberships.isSoleVoter(node.getMembership(), node.getSelf())) {
      reportRollback(peer);
    } else {
      recordFork(peer, node.getEpoch());
    }
  }

  /**
   * Forgets {@code serverId}'s fork, because it is empty, or has accepted or sent a part of this
   * history.
   */
  void recordAgreement(int serverId) {
    if (!forksByPeer.isEmpty()) {
      forksByPeer.keySet().removeIf(peer -> peer.getId() == serverId);
    }
  }

  /** A fork of another epoch can have entered this one only with an empty directory. */
  void recordEpoch(Peer peer, Epoch peerEpoch) {
    forksByPeer.computeIfPresent(
        peer,
        (_, fork) ->
            fork.hasOtherEpoch() && peerEpoch.equals(node.getEpoch())
                ? null
                : new Fork(fork.hasOtherEpoch(), node.getMillis()));
  }

  /** Forgets the forks that are not members and have long been silent. */
  void expireForks() {
    if (!forksByPeer.isEmpty()) {
      List<Peer> members = Memberships.listServers(node.getMembership());
      long minHeardMillis = node.getMillis() - node.getTiming().getForkRetentionMillis();
      forksByPeer
          .entrySet()
          .removeIf(entry ->
              entry.getValue().heardMillis() < minHeardMillis
                  && !Memberships.containsServer(members, entry.getKey()));
    }
  }

  /** No membership can commit after that of a sole voter, unless that voter's log holds it. */
  void checkForRollback(RaftMessage message) {
    Membership membership = node.getMembership();
    if (Positions.isOlder(membership.getPosition(), message.getVoterSince())
        && Memberships.isSoleVoter(membership, node.getSelf())) {
      reportRollback(message.getFrom());
    }
  }

  /** Returns whether a leader's {@code message} contradicts an entry that is committed here. */
  boolean contradictsCommittedLog(RaftMessage message) {
    if (message.hasSnapshotOffer()) {
      Position start = message.getSnapshotOffer().getLogStart();
      return contradictsCommittedEntry(start.getTerm(), start.getIndex());
    }
    AppendRequest request = message.getAppendRequest();
    EntryLog log = node.getLog();
    if (request.getLeaderLastIndex() < log.getCommitIndex()
        && log.getTerm(log.getCommitIndex()) < message.getTerm()) {
      return true;
    }
    for (Entry entry : request.getEntriesList()) {
      if (contradictsCommittedEntry(entry.getTerm(), entry.getIndex())) {
        return true;
      }
    }
    return contradictsCommittedEntry(
        request.getPrevious().getTerm(), request.getPrevious().getIndex());
  }

  private boolean contradictsCommittedEntry(long term, long index) {
    EntryLog log = node.getLog();
    return index <= log.getCommitIndex()
        && index >= log.getStartIndex()
        && log.getTerm(index) != term;
  }

  private void reportRollback(Peer witness) {
    haltReason =
        "this server's log was rolled back: serverId=%d holds committed entries that it lacks"
            .formatted(witness.getId());
  }
}
