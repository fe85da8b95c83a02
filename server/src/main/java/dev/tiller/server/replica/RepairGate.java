package dev.tiller.server.replica;

import dev.tiller.core.state.ClusterState;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.health.PeerTable;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a state that an entry's digest has not verified, until a majority has computed the same
 * one. If this server is what is wrong, it reloads the state from a peer instead.
 */
final class RepairGate {
  private final NodeContext context;
  private final PeerTable peers;
  private final DivergenceDetector divergence;
  private final StatePublisher publisher;
  private long unverifiedIndex;

  RepairGate(
      NodeContext context,
      PeerTable peers,
      DivergenceDetector divergence,
      StatePublisher publisher) {
    this.context = context;
    this.peers = peers;
    this.divergence = divergence;
    this.publisher = publisher;
  }

  /** {@code replacement} is the state to continue from, if it does not follow the last entry. */
  void closeGate(long index, @Nullable ClusterState replacement) {
    unverifiedIndex = index;
    publisher.suspendPublication(replacement);
  }

  /** Returns whether this call has opened the gate. */
  boolean openIfConfirmed() {
    boolean isConfirmed =
        publisher.isSuspended()
            && peers.isVoterMajority(
                id -> id == context.serverId() || divergence.hasConfirmed(id, unverifiedIndex));
    if (isConfirmed) {
      publisher.resumePublication();
    }
    return isConfirmed;
  }
}
