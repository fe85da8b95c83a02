package dev.tiller.raft;

import dev.tiller.raft.model.Peer;
import java.util.List;

/**
 * The configuration of a {@link RaftCore}.
 *
 * @param self this server, with an incarnation other than 0
 * @param contacts the servers that recovery queries first; their incarnations may be 0
 * @param featureLevel the newest one that the state machine supports
 */
public record RaftOptions(
    Peer self, List<Peer> contacts, Timing timing, Limits limits, int featureLevel) {
  public RaftOptions {
    if (self.getIncarnation() == 0) {
      throw new IllegalArgumentException("serverId=%d has incarnation 0".formatted(self.getId()));
    }
  }

  /** The core's timeouts, which all derive from the heartbeat interval. */
  public record Timing(long heartbeatMillis) {
    public static final Timing DEFAULT = new Timing(50);

    /** The driver calls {@link RaftCore#advanceTime} at least this often. */
    public long getTickMillis() {
      return heartbeatMillis / 5;
    }

    /** Separates the voters' campaigns, and a candidate's repeated requests. */
    public long getCampaignIntervalMillis() {
      return heartbeatMillis * 2 / 5;
    }

    public long getMinElectionTimeoutMillis() {
      return 6 * heartbeatMillis;
    }

    /** Also how long a leader lasts without a quorum, and how long a transfer may take. */
    public long getMaxElectionTimeoutMillis() {
      return 40 * heartbeatMillis;
    }

    /** How long a starting server waits for the members' epochs before it joins elections. */
    public long getProbeTimeoutMillis() {
      return 20 * heartbeatMillis;
    }

    /** How long a silent fork that is not a member is still reported. */
    public long getForkRetentionMillis() {
      return 6_000 * heartbeatMillis;
    }

    /** How long a server that is being added may be silent. */
    public long getCatchUpTimeoutMillis() {
      return 5 * getMaxElectionTimeoutMillis();
    }
  }

  /**
   * Bounds on memory and messages.
   *
   * @param maxMessageBytes a message takes no further entry once it has this size
   * @param maxInFlightBytes the leader's unacknowledged entries for each follower
   * @param cacheBytes the durable entries that stay in memory
   * @param maxUnsyncedBytes the entries that wait for the disk. Beyond it a follower drops entries,
   *     and a leader steps down.
   */
  public record Limits(
      int maxMessageBytes, long maxInFlightBytes, long cacheBytes, long maxUnsyncedBytes) {
    public static final Limits DEFAULT = new Limits(256 << 10, 4 << 20, 16 << 20, 128 << 20);
  }
}
