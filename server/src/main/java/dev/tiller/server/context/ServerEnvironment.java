package dev.tiller.server.context;

import dev.tiller.core.controller.partition.PartitionedRounds;
import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.decision.HistoryBounds;
import dev.tiller.core.state.apply.ParallelApplier;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.protocol.transport.LinkStatistics;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.node.ServerNode;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Executor;

/** The clocks, threads and network on which a {@link ServerNode} runs. Thread-safe. */
public interface ServerEnvironment {
  int MIN_FETCH_LAG_ENTRY_COUNT = 6_000;

  /** The components that each run on one serial, first-in first-out executor. */
  enum Component {
    /** Apply, the controller and the peer protocol. */
    REPLICA,
    /** Wakes the shards of the gateway that a new state concerns, and collects promises. */
    GATEWAY,
    /** Evaluations that are cheap. */
    PLANNER,
    /** Evaluations that test every worker, or place many tasks. */
    SEARCH,
    /** Evaluations that take more than a few milliseconds. */
    LONG_SEARCH,
    /** On the leader, matches joining workers against the constraints of the blocked jobs. */
    MATCHER,
    /** On the leader, hashes and serializes large entries. Elsewhere, decodes a backlog. */
    ENCODER,
    /** The scrubber. A task may take seconds. */
    BACKGROUND
  }

  /** The parts of start latency, and of a renewal. */
  enum Stage {
    /** On the accepting server: from a user's command to the leader's decision. */
    DECISION,
    /** On the accepting server: from that decision until it has applied there. */
    DECISION_APPLY,
    /** The computation of one plan. */
    PLAN,
    /** On the leader: from the proposal of an entry until it is passed to apply. */
    COMMIT,
    /** The application of one entry. */
    APPLY,
    /** From the publication of a state until its assignments are sent. */
    ASSIGNMENT,
    /** From a batch of renewals and reports until it has applied. */
    WORKER_BATCH,
    /**
     * On the leader, in whole milliseconds: from the need for a task to the record of its start.
     */
    START
  }

  /** Reads a monotonic clock. */
  long readNanos();

  /** Reads a monotonic clock with another origin, which NTP does not slew. */
  long readRawNanos();

  long readWallMillis();

  /** An exception that escapes a task is a local failure: the server must exit. */
  Executor getExecutor(Component component);

  /** Returns one executor for each shard of the gateway, each like those of the components. */
  List<Executor> getGatewayShardExecutors();

  /** Never blocks, and may drop the message. */
  void sendToPeer(int serverId, PeerMessage message);

  /** Returns the counts of the connection on which {@link #sendToPeer} sends. */
  LinkStatistics readLinkStatistics(int serverId);

  void recordLatency(Stage stage, long nanos);

  /** Records how long one step of this server's controller took. */
  default void recordStep(StepKind kind, long nanos) {}

  /**
   * Returns how many times longer the replica's recent tasks have taken than their CPU time. Called
   * on the replica's executor.
   */
  default double sampleReplicaSlowdown() {
    return 1;
  }

  /**
   * Returns the total time that the replica's thread has lost to the collector's pauses and to
   * waiting for a processor, up to the last {@link #sampleReplicaSlowdown}. Thread-safe.
   */
  default long getReplicaDelayNanos() {
    return 0;
  }

  /** Returns the least lag at which a server fetches a peer's state instead of replaying. */
  default int getMinFetchLagEntryCount() {
    return MIN_FETCH_LAG_ENTRY_COUNT;
  }

  /** Returns this server's {@code max_lease}. */
  int getMaxLeaseMillis();

  default HistoryBounds getHistoryBounds() {
    return HistoryBounds.DEFAULT;
  }

  /** Returns this server's {@code site}, or "" if it has none. */
  default String getSite() {
    return "";
  }

  /** Returns how many connections of workers this server can hold. It is constant. */
  int getMaxWorkerConnectionCount();

  /**
   * Returns the bytes last passed to {@link #writeTimeline}, in any life of the server, or none.
   */
  byte[] readTimeline();

  /** May block. */
  void writeTimeline(byte[] bytes);

  /** Returns the limit of this server's heap, from which the state's budget follows. */
  default long getHeapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  /** Returns the bytes last passed to {@link #writeUnrevokedTokens} in any run, or none. */
  default byte[] readUnrevokedTokens() throws IOException {
    return new byte[0];
  }

  /**
   * Blocks until {@code bytes} is durable. After a failure, {@link #readUnrevokedTokens} throws. A
   * server without an API needs no such record.
   */
  default void writeUnrevokedTokens(byte[] bytes) throws IOException {}

  /** Returns the serial executor that calls {@link #writeUnrevokedTokens}. */
  default Executor getFileExecutor() {
    return Runnable::run;
  }

  /** Returns the threads that decode a snapshot. */
  default ListMapper getListMapper() {
    return ListMapper.SEQUENTIAL;
  }

  /** Returns the threads that help the replica's with the job partitions. They do nothing else. */
  default ListMapper getPartitionMapper() {
    return ListMapper.SEQUENTIAL;
  }

  /** Returns the number of job writes from which this server applies in partitions. */
  default int getMinParallelWriteCount() {
    return ParallelApplier.MIN_WRITE_COUNT;
  }

  /**
   * Returns the estimated cost from which a leader's round is partitioned. It is empty without
   * further threads, because partitions add work.
   */
  default OptionalInt getMinPartitionedCost() {
    return getPartitionMapper().equals(ListMapper.SEQUENTIAL)
        ? OptionalInt.empty()
        : OptionalInt.of(PartitionedRounds.DEFAULT_MIN_COST);
  }

  /** Ends the server, which cannot continue. */
  void failServer(String reason);
}
