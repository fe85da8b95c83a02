package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;

/** JRaft's options. journal/failover.md explains the timeouts. */
final class NodeSettings extends NodeOptions {
  static final int HEARTBEAT_INTERVAL_MILLIS = 50;
  private static final int TRANSFER_TIMEOUT_MILLIS = 300;

  /** A new voter that is silent for this long while it catches up fails the membership change. */
  private static final int CATCH_UP_SILENCE_MILLIS = 2_000;

  /** A leader without a quorum for this long steps down. No read relies on it. */
  private static final int QUORUM_TIMEOUT_MILLIS = 2_000;

  private final RaftNode node;

  NodeSettings(RaftNode node) {
    this.node = node;
    // The storage adapters ignore the locations, but JRaft requires them.
    setLogUri("log");
    setRaftMetaUri("metadata");
    setSnapshotUri("snapshot");
    setSnapshotIntervalSecs(0);
    setTimerPoolSize(1);
    RaftOptions raft = getRaftOptions();
    raft.setElectionHeartbeatFactor(TRANSFER_TIMEOUT_MILLIS / HEARTBEAT_INTERVAL_MILLIS);
    // These bound the burst that a lagging follower puts on the event loop ahead of the others.
    raft.setMaxReplicatorInflightMsgs(16);
    raft.setMaxEntriesSize(256);
    raft.setMaxBodySize(128 << 10);
    raft.setMaxLogsInMemoryBytes(256 << 20);
  }

  /**
   * JRaft uses this one value for several purposes, which the node's state tells apart. A follower
   * uses it to decide whether its leader is alive; that decision belongs to {@link ElectionTimer},
   * which has already made it whenever JRaft asks.
   */
  @Override
  public int getElectionTimeoutMs() {
    return switch (node.getNodeState()) {
      case STATE_FOLLOWER, STATE_CANDIDATE -> 0;
      case STATE_LEADER -> CATCH_UP_SILENCE_MILLIS;
      default -> TRANSFER_TIMEOUT_MILLIS;
    };
  }

  @Override
  public int getLeaderLeaseTimeoutMs() {
    return QUORUM_TIMEOUT_MILLIS;
  }
}
