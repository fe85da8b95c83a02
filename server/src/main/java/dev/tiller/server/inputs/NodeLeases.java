package dev.tiller.server.inputs;

import dev.tiller.core.model.Task;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.http.views.LeaseEnds;
import dev.tiller.server.node.ServerNode;

/** Judges leases by when this server applied their renewals. Confined to one thread. */
final class NodeLeases implements IdentityScheduler.Environment {
  /** Covers the rounding of an estimate, and the time from a renewal's request to its apply. */
  private static final int MARGIN_MILLIS = 2000;

  private final ServerNode node;
  private LeaseEnds leaseEnds;

  NodeLeases(ServerNode node) {
    this.node = node;
    this.leaseEnds = createLeaseEnds(node);
  }

  /** A renewal since the previous call counts as applied just then. */
  void refreshAges() {
    leaseEnds = createLeaseEnds(node);
  }

  private static LeaseEnds createLeaseEnds(ServerNode node) {
    return new LeaseEnds(node::getAgesBySequence, node::readWallMillis);
  }

  @Override
  public long readWallMillis() {
    return node.readWallMillis();
  }

  @Override
  public boolean isLeased(ClusterState state, Task task) {
    return node.isAcceptingRequests()
        && leaseEnds.estimateEnd(state, task).toEpochMilli() - MARGIN_MILLIS > readWallMillis();
  }
}
