package dev.tiller.server.http.endpoints;

import com.google.common.collect.EvictingQueue;
import dev.tiller.client.model.ClusterActivity;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.context.NodeStatus;
import dev.tiller.server.node.ServerNode;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Keeps a series of the cluster's start latency and queue depth. */
public final class ActivitySampler {
  public static final long INTERVAL_MILLIS = 1000;

  private static final int SAMPLE_COUNT = 300;

  private final ServerNode node;
  private final Queue<ClusterActivity.Sample> samples = EvictingQueue.create(SAMPLE_COUNT);

  public ActivitySampler(ServerNode node) {
    this.node = node;
  }

  public synchronized ClusterActivity getActivity() {
    return new ClusterActivity(List.copyOf(samples));
  }

  public synchronized void takeSample() {
    long[] latencies = node.getStartLatencies().drainMillis();
    Arrays.sort(latencies);
    PeerStatus leader = findLeaderStatus(node.getStatus());
    samples.add(
        new ClusterActivity.Sample(
            Instant.now(),
            latencies.length,
            findPercentile(latencies, 50),
            findPercentile(latencies, 99),
            leader == null ? null : leader.getQueuedJobCount(),
            leader == null ? null : leader.getBlockedJobCount()));
  }

  private static @Nullable PeerStatus findLeaderStatus(NodeStatus status) {
    for (NodeStatus.Server server : status.servers()) {
      if (server.member().getId() == status.leaderId()
          && server.responsive()
          && status.isServing()) {
        return server.status();
      }
    }
    return null;
  }

  private static @Nullable Long findPercentile(long[] sorted, int percent) {
    return sorted.length == 0 ? null : sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
  }
}
