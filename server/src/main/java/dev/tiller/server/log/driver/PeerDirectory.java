package dev.tiller.server.log.driver;

import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Maps server ids to identities, for the messages that bypass the consensus core. The consensus
 * thread updates it, and any thread may read it.
 */
final class PeerDirectory {
  /** Keeps removed servers, which still need the answer to the request that removed them. */
  private final Map<Integer, Peer> peersById = new ConcurrentHashMap<>();

  private volatile Epoch epoch = Epoch.getDefaultInstance();
  private volatile List<Peer> forkedPeers = List.of();

  void setMembership(Membership membership) {
    Peers.listPeers(membership).forEach(peer -> peersById.put(peer.getId(), peer));
  }

  void setHistory(Epoch newEpoch, List<Peer> newForkedPeers) {
    epoch = newEpoch;
    forkedPeers = newForkedPeers;
  }

  Epoch getEpoch() {
    return epoch;
  }

  @Nullable Peer findPeer(int serverId) {
    return peersById.get(serverId);
  }

  /** Returns whether {@code sender} is the server that its id stands for here. */
  boolean isKnown(Peer sender) {
    Peer known = peersById.get(sender.getId());
    return known != null
        && known.getAddress().equals(sender.getAddress())
        && (known.getIncarnation() == 0 || known.getIncarnation() == sender.getIncarnation());
  }

  boolean sharesHistory(Peer sender, Epoch senderEpoch) {
    return senderEpoch.equals(epoch) && !forkedPeers.contains(sender);
  }
}
