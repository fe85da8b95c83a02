package dev.tiller.server.gateway;

import dev.tiller.core.model.Member;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.server.concurrent.CoalescedTask;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Serves this server's worker connections. A worker's name selects the {@link GatewayShard} that
 * has all its sessions. Thread-safe. See journal/gateway-shards.md.
 */
public final class Gateway {
  /** The value of GatewayStatus.protocol_level. */
  public static final int PROTOCOL_LEVEL = 1;

  /**
   * The server's view of the cluster.
   *
   * @param failedServerIds peers whose workers should move to their standby connections
   */
  public record View(boolean serving, List<Member> members, List<Integer> failedServerIds) {
    static final View INITIAL = new View(false, List.of(), List.of());
  }

  private final GatewayHost host;
  private final List<GatewayShard> shards;
  private final IgnoredRenewals ignoredRenewals = new IgnoredRenewals();
  private final HeardDatacenters heardDatacenters = new HeardDatacenters();
  private final CoalescedTask dispatchTask;
  private volatile ClusterState latestState = ClusterState.EMPTY;
  private volatile View latestView = View.INITIAL;

  /**
   * @param dispatcher wakes the shards that a new state concerns, so that the caller of {@link
   *     #setState} wakes one thread only
   * @param shardExecutors one serial, first-in first-out executor for each shard
   */
  public Gateway(
      int serverId, Executor dispatcher, List<Executor> shardExecutors, GatewayHost host) {
    this.host = host;
    this.shards =
        shardExecutors.stream()
            .map(executor ->
                new GatewayShard(
                    serverId,
                    shardExecutors.size(),
                    executor,
                    host,
                    ignoredRenewals,
                    heardDatacenters))
            .toList();
    var stateDispatcher = new StateDispatcher(shards);
    this.dispatchTask =
        new CoalescedTask(dispatcher, () -> stateDispatcher.dispatchState(latestState));
  }

  /** On the thread of the worker's shard, first handles what exceeds the bound of its inbox. */
  public void onMessage(WorkerConnection connection, WorkerMessage message) {
    getShard(connection.getWorkerName()).onMessage(connection, message);
  }

  public void onClosed(WorkerConnection connection) {
    getShard(connection.getWorkerName()).onClosed(connection);
  }

  public void setState(ClusterState state) {
    long nowNanos = host.readNanos();
    boolean hasSubscribers = false;
    for (GatewayShard shard : shards) {
      shard.setState(state, nowNanos);
      hasSubscribers |= shard.hasSubscribers();
    }
    latestState = state;
    // A server that is catching up has no workers to push to. The tick covers the first one.
    if (hasSubscribers) {
      dispatchTask.scheduleRun();
    }
  }

  public void setView(View view) {
    if (!view.equals(latestView)) {
      latestView = view;
      shards.forEach(shard -> shard.setView(view));
    }
  }

  public void handleTimers() {
    ignoredRenewals.handleTimers(host.readNanos());
    heardDatacenters.removeOldNames(host.readNanos());
    dispatchTask.scheduleRun();
    shards.forEach(GatewayShard::handleTimers);
  }

  /**
   * Returns the datacenters whose workers have renewed here too recently to be lost with a leader.
   */
  public Set<String> listHeardDatacenters() {
    return heardDatacenters.listRecentNames(host.readNanos());
  }

  public int getPrimaryWorkerCount() {
    return shards.stream().mapToInt(GatewayShard::getPrimaryWorkerCount).sum();
  }

  /**
   * Returns for how long the leader has been confirming batches without applying their renewals.
   */
  public long getUngrantedNanos() {
    return ignoredRenewals.getUngrantedNanos(host.readNanos());
  }

  /** A new leader does not answer for the renewals that its predecessor ignored. */
  public void forgetIgnoredRenewals(int newLeaderId) {
    ignoredRenewals.clear(newLeaderId);
  }

  private GatewayShard getShard(String workerName) {
    return shards.get(Transport.getLoopIndex(workerName, shards.size()));
  }
}
