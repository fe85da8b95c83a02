package dev.tiller.server.leader;

import dev.tiller.core.controller.partition.PartitionedRounds;
import dev.tiller.core.model.Leases;
import dev.tiller.protocol.transport.LinkStatistics;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.context.ServerEnvironment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.Executor;

/** A server without peers, files or metrics, whose tasks all run on one thread and a fake clock. */
final class WarmUpEnvironment implements ServerEnvironment {
  /** Lets the leader propose an entry in about every round. */
  private static final long NANOS_PER_TASK = 250_000;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final long wallMillis;
  private long nowNanos = 1;

  WarmUpEnvironment(long wallMillis) {
    this.wallMillis = wallMillis;
  }

  /** Returns false if no task was queued. */
  boolean runTask() {
    nowNanos += NANOS_PER_TASK;
    Runnable task = tasks.poll();
    if (task != null) {
      task.run();
    }
    return task != null;
  }

  @Override
  public long readNanos() {
    return nowNanos;
  }

  @Override
  public long readRawNanos() {
    return nowNanos;
  }

  @Override
  public long readWallMillis() {
    return wallMillis + nowNanos / 1_000_000;
  }

  @Override
  public Executor getExecutor(Component component) {
    return tasks::add;
  }

  @Override
  public List<Executor> getGatewayShardExecutors() {
    return List.of();
  }

  @Override
  public OptionalInt getMinPartitionedCost() {
    return OptionalInt.of(PartitionedRounds.DEFAULT_MIN_COST);
  }

  @Override
  public void sendToPeer(int serverId, PeerMessage message) {}

  @Override
  public LinkStatistics readLinkStatistics(int serverId) {
    return LinkStatistics.NONE;
  }

  @Override
  public void recordLatency(Stage stage, long nanos) {}

  @Override
  public int getMaxLeaseMillis() {
    return Leases.DEFAULT_MAX_LEASE_MILLIS;
  }

  @Override
  public int getMaxWorkerConnectionCount() {
    return 0;
  }

  @Override
  public byte[] readTimeline() {
    return new byte[0];
  }

  @Override
  public void writeTimeline(byte[] bytes) {}

  @Override
  public void failServer(String reason) {
    throw new IllegalStateException(reason);
  }
}
