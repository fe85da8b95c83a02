package dev.tiller.server.gateway;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.server.gateway.WorkerChange.Urgency;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares successive states once for all shards, and wakes only those that have something to send.
 * The others read their changes at the next tick. Confined to one thread.
 */
final class StateDispatcher {
  private final List<GatewayShard> shards;
  private final BitSet urgentIndexes = new BitSet();
  private ClusterState state = ClusterState.EMPTY;

  StateDispatcher(List<GatewayShard> shards) {
    this.shards = shards;
  }

  /** Every shard must have been given {@code newState} or a later one. */
  void dispatchState(ClusterState newState) {
    ClusterState previous = state;
    state = newState;
    state
        .getWorkers()
        .forEachChangedKey(
            previous.getWorkers(),
            workerId -> dispatchChange(workerId, previous.findWorker(workerId)));
    for (int index = 0; index < shards.size(); index++) {
      if (urgentIndexes.get(index) || shards.get(index).isAwaitingState()) {
        shards.get(index).schedulePush();
      }
    }
    urgentIndexes.clear();
  }

  private void dispatchChange(int workerId, @Nullable WorkerState old) {
    WorkerState current = state.findWorker(workerId);
    var change = new WorkerChange(workerId, old, current, Urgency.ALL, 0);
    if (old == null
        || current == null
        || change.revokesKey()
        || change.changesResponsiveness()
        || !old.info().getName().equals(current.info().getName())) {
      // Each shard tracks the unresponsive workers of all racks.
      shards.forEach(shard -> shard.queueChange(change));
      urgentIndexes.set(0, shards.size());
      return;
    }
    int index = Transport.getLoopIndex(current.info().getName(), shards.size());
    GatewayShard shard = shards.get(index);
    Session session = shard.findSession(workerId);
    if (session == null) {
      // A session may be opening.
      shard.queueChange(change);
      return;
    }
    WorkerChange compared = WorkerChange.compareStates(state, old, current);
    shard.queueChange(compared);
    Urgency urgency = compared.urgency();
    if (urgency == Urgency.ALL || (urgency == Urgency.PRIMARY && session.primary)) {
      urgentIndexes.set(index);
    }
  }
}
