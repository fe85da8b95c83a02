package dev.tiller.server.config;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tiller.core.model.Leases;
import dev.tiller.raft.RaftOptions.Timing;

/**
 * The intervals and timeouts between servers. All derive from the first three. {@link
 * AdaptiveTimeouts} lengthens some on a slow cluster.
 */
public final class Timeouts {
  /** The heartbeat, from which the consensus core derives its own timeouts. */
  public static final Timing RAFT = Timing.DEFAULT;

  /** Between the statuses that each server sends to every other. */
  public static final long STATUS_INTERVAL_NANOS = MILLISECONDS.toNanos(40);

  /** A peer that is silent for this long counts toward no quorum. */
  public static final long RESPONSIVE_NANOS = MILLISECONDS.toNanos(1_000);

  /** Between runs of the timers. */
  public static final long TICK_NANOS = MILLISECONDS.toNanos(RAFT.getTickMillis());

  /** A longer gap between ticks is this server's own pause, during which no peer was silent. */
  public static final long PAUSE_NANOS = STATUS_INTERVAL_NANOS + 2 * TICK_NANOS;

  /** Between the health reports of the leader. Other servers send one for each status. */
  public static final long LEADER_REPORT_INTERVAL_NANOS = STATUS_INTERVAL_NANOS / 2;

  /** A server that a majority finds silent for this long loses its workers and its leadership. */
  public static final long SUSPICION_NANOS = 4 * STATUS_INTERVAL_NANOS;

  /** A follower reports the leader's silence for this long after its end. */
  public static final long SILENCE_HOLD_NANOS = 2 * SUSPICION_NANOS;

  /** After a long silence or a pause, the timeout for a peer's silence grows up to this. */
  public static final long MAX_SILENCE_NANOS = RESPONSIVE_NANOS;

  /** A timeout that has grown after a delay halves in this time. */
  public static final long HALF_LIFE_NANOS = 3 * RESPONSIVE_NANOS;

  /** The same for pauses of a machine or its disk, which return after many seconds. */
  public static final long NOISE_HALF_LIFE_NANOS = 10 * HALF_LIFE_NANOS;

  /** A server whose apply trails its peers by more leaves service. */
  public static final long MAX_LAG_NANOS = SUSPICION_NANOS - TICK_NANOS;

  /** A lagging server serves again once it has kept up for this long. */
  public static final long LAG_RECOVERY_NANOS = 2 * MAX_LAG_NANOS;

  /** A peer whose probe is delayed by less is never slow. */
  public static final long SLOW_DELAY_NANOS = 3 * TICK_NANOS;

  /** A leader whose replica thread has not run its timers for this long is slow. */
  public static final long REPLICA_STALL_NANOS = 2 * SUSPICION_NANOS;

  /** After an outage, a server's round trip to the leader includes the entries that it missed. */
  public static final long CATCH_UP_NANOS = 3 * RESPONSIVE_NANOS;

  /** A server reports a link as lossy for this long after a retransmission. */
  public static final long LOSSY_LINK_NANOS = RESPONSIVE_NANOS / 2;

  /** A server that has just started is slow until its code is compiled, so that does not count. */
  public static final long WARM_UP_NANOS = 10 * RESPONSIVE_NANOS;

  /** A slow server serves again once it has been well for this long, or longer after a relapse. */
  public static final long SLOW_RECOVERY_NANOS = 2 * RESPONSIVE_NANOS;

  /** The successor of a slow leader stays for at least this long, even if it is slow too. */
  public static final long SLOW_SUCCESSOR_NANOS = SLOW_RECOVERY_NANOS;

  /** A successor that is not found slow for this long shows that the cause was not the load. */
  public static final long HEALTHY_SUCCESSOR_NANOS = 2 * SLOW_SUCCESSOR_NANOS;

  /** Between empty frames on each connection. */
  public static final long PING_INTERVAL_NANOS = SUSPICION_NANOS / 2;

  /** A server stops sending on a connection that is silent for this long, if the other works. */
  public static final long CONNECTION_SILENCE_NANOS = 3 * PING_INTERVAL_NANOS;

  /** The longest delay between attempts to connect. */
  public static final long MAX_REDIAL_NANOS = RESPONSIVE_NANOS / 5;

  /** A server stops connecting to an address to which it has sent nothing for this long. */
  public static final long LINK_IDLE_NANOS = 10 * RESPONSIVE_NANOS;

  /**
   * Before an unanswered renewal, read barrier or snapshot request is sent again. Also between
   * probes of the leader.
   */
  public static final long RESEND_NANOS = RESPONSIVE_NANOS / 4;

  /** Before a failed attempt is repeated, such as a transfer or the opening of the disk. */
  public static final long RETRY_NANOS = RESPONSIVE_NANOS;

  /** A leader that applies no request for this long is replaced. */
  public static final long STALL_NANOS = 2 * RESPONSIVE_NANOS;

  /** A voter promises once a request has waited this long. An ordinary failover is shorter. */
  public static final long PROMISE_STALL_NANOS = RESPONSIVE_NANOS / 2;

  /** After several replaced leaders in a row, that timeout is this. */
  public static final long MAX_STALL_NANOS = 4 * STALL_NANOS;

  /** A log write that takes this long has stalled. */
  public static final long DISK_STALL_NANOS = RESPONSIVE_NANOS;

  /** A server that has lost its leadership campaigns last for this long. */
  public static final long FORMER_LEADER_BACKOFF_NANOS = 5 * STALL_NANOS;

  /** For a majority to confirm the state that a snapshot would store. */
  public static final long CONFIRMATION_NANOS = 3 * RESPONSIVE_NANOS;

  /** For a peer to produce the next part of a snapshot, while it says that it is working on it. */
  public static final long SNAPSHOT_PROGRESS_NANOS = 10 * CONFIRMATION_NANOS;

  /** For a user's command. */
  public static final long COMMAND_NANOS = 5 * RESPONSIVE_NANOS;

  /** The leader refuses an older command, before its client is told that the outcome is unknown. */
  public static final long MAX_COMMAND_DELAY_NANOS = COMMAND_NANOS - RESPONSIVE_NANOS;

  /** The leader refuses a command that has waited this long for its flow's turn. */
  public static final long MAX_QUEUE_WAIT_NANOS = MAX_COMMAND_DELAY_NANOS / 2;

  /** A command waits this long for a predecessor that has not reached the leader. */
  public static final long PREDECESSOR_NANOS = RESPONSIVE_NANOS / 2;

  /** The leader skips a command whose server has not sent it again for this long. */
  public static final long ABANDONED_COMMAND_NANOS = RETRY_NANOS * 5 / 2;

  /** A write that gets no permit within this time is refused. It counts toward its delay. */
  public static final long WRITE_PERMIT_NANOS = RESPONSIVE_NANOS * 9 / 10;

  /** For a change of the membership, which includes a new voter's catching up. */
  public static final long MEMBERSHIP_COMMAND_NANOS = 4 * SNAPSHOT_PROGRESS_NANOS;

  /** After a disturbance, workers get this long to renew before this server attests anything. */
  public static final long RECONNECT_GRACE_NANOS = 5 * RESPONSIVE_NANOS;

  /** An ordinary recovery ends sooner, so it never shows advice that can lose data. */
  public static final long RECOVERY_ADVICE_NANOS = 5 * RESPONSIVE_NANOS;

  /** A forced recovery starts once no leader of the former cluster has been heard for this long. */
  public static final long FORMER_LEADER_NANOS = 3 * RESPONSIVE_NANOS;

  static {
    long minElectionNanos = MILLISECONDS.toNanos(RAFT.getMinElectionTimeoutMillis());
    long maxElectionNanos = MILLISECONDS.toNanos(RAFT.getMaxElectionTimeoutMillis());
    checkState(
        CONNECTION_SILENCE_NANOS < minElectionNanos,
        "a dead connection must be replaced before it causes an election");
    checkState(
        SUSPICION_NANOS < minElectionNanos,
        "a majority must find a silent leader before the election timeout");
    checkState(
        minElectionNanos < STALL_NANOS,
        "an election must come before the replacement of a stalled leader");
    checkState(
        RETRY_NANOS + STATUS_INTERVAL_NANOS < maxElectionNanos,
        "a follower must reject a stalled leader again before its last rejection ends");
    checkState(
        MAX_COMMAND_DELAY_NANOS * 11 / 10 < COMMAND_NANOS,
        "a command must be late, on a slower clock too, before its outcome is reported as unknown");
    checkState(
        WRITE_PERMIT_NANOS + STALL_NANOS + RETRY_NANOS < MAX_COMMAND_DELAY_NANOS,
        "a command must not be late after the replacement of a stalled leader and one lost copy");
    checkState(
        PREDECESSOR_NANOS < MAX_QUEUE_WAIT_NANOS
            && WRITE_PERMIT_NANOS + MAX_QUEUE_WAIT_NANOS + RETRY_NANOS < MAX_COMMAND_DELAY_NANOS,
        "a queued command must be refused before it is late, also after one lost copy");
    checkState(
        STALL_NANOS + maxElectionNanos < COMMAND_NANOS,
        "a command must outlast the replacement of a stalled leader");
    checkState(
        COMMAND_NANOS < MILLISECONDS.toNanos(Leases.DEFAULT_LEASE_MILLIS) / 2,
        "a default lease must outlast the replacement of a stalled leader");
  }

  private Timeouts() {}
}
