package dev.tiller.bench.search;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.WorkerState;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** What a workload has added to a leader's live heap, to a follower's, and to the charge. */
record HeapUsage(long leaderBytes, long followerBytes, long chargeBytes) {
  /** For the idempotency records, the audit log and the caches, which have bounds of their own. */
  private static final long UNCHARGED_BYTES = 24 << 20;

  /**
   * Discards one server after the other, and measures what the collector frees. No other thread may
   * allocate meanwhile, and no other object may refer to the supplied cluster.
   */
  static HeapUsage measureServers(
      ClusterState initial, Supplier<InProcessCluster> clusterSupplier) {
    List<Object> servers = new ArrayList<>();
    try {
      long chargeBytes = addServers(initial, clusterSupplier, servers);
      long bothBytes = measureLiveBytes();
      servers.removeFirst();
      long followerBytes = measureLiveBytes();
      servers.clear();
      long emptyBytes = measureLiveBytes();
      return new HeapUsage(bothBytes - followerBytes, followerBytes - emptyBytes, chargeBytes);
    } finally {
      Reference.reachabilityFence(servers);
    }
  }

  /** The budget leaves room for two states, and a leader reloads none. */
  void checkBounds() {
    checkState(
        followerBytes <= chargeBytes + UNCHARGED_BYTES
            && leaderBytes <= 2 * chargeBytes + UNCHARGED_BYTES,
        "the heap exceeds what the state is charged: %s",
        this);
  }

  private static long addServers(
      ClusterState initial, Supplier<InProcessCluster> clusterSupplier, List<Object> servers) {
    InProcessCluster cluster = clusterSupplier.get();
    long chargeBytes = computeAddedCharge(initial, cluster.getState());
    servers.addAll(cluster.detachServers());
    return chargeBytes;
  }

  /**
   * {@code initial} stays live and has only workers, so a rewritten worker takes its heap again.
   */
  @SuppressWarnings("ReferenceEquality")
  private static long computeAddedCharge(ClusterState initial, ClusterState state) {
    long sharedCount =
        initial.getWorkers().toList().stream()
            .filter(old -> {
              WorkerState worker = state.findWorker(old.id());
              return worker != null && worker.worker() == old.worker();
            })
            .count();
    long sharedBytes =
        StateBudget.getChargeBytes(initial) * sharedCount / initial.getWorkers().size();
    return Math.max(0, StateBudget.getChargeBytes(state) - sharedBytes);
  }

  private static long measureLiveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
