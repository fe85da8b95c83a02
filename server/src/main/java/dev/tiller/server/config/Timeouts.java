package dev.tiller.server.config;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tiller.core.model.Leases;
import dev.tiller.raft.RaftOptions.Timing;

/** The intervals and timeouts between servers. All derive from the first three. */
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

  /** A suspicion only moves workers to their standby connections, so it can be quick. */
  public static final long SUSPICION_NANOS = 4 * STATUS_INTERVAL_NANOS;

  /** A server whose apply trails its peers by more leaves service. */
  public static final long MAX_LAG_NANOS = SUSPICION_NANOS - TICK_NANOS;

  /** A lagging server serves again once it has kept up for this long. */
  public static final long LAG_RECOVERY_NANOS = 2 * MAX_LAG_NANOS;

  /** A peer whose round trip and log write together take less is never slow. */
  public static final long SLOW_DELAY_NANOS = 3 * TICK_NANOS;

  /** A peer must be slow for this long before a server says so. */
  public static final long SLOW_DETECTION_NANOS = 6 * STATUS_INTERVAL_NANOS;

  /** A slow server serves again once it has been well for this long, or longer after a relapse. */
  public static final long SLOW_RECOVERY_NANOS = 2 * RESPONSIVE_NANOS;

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

  /** The same for a leader that also sends no status, which is stuck and not only slow. */
  public static final long SILENT_STALL_NANOS = RESPONSIVE_NANOS * 7 / 10;

  /** A log write that takes this long has stalled. */
  public static final long DISK_STALL_NANOS = RESPONSIVE_NANOS;

  /** Between attempts to replace one leader. Its entries must be able to arrive in between. */
  public static final long REPLACEMENT_RETRY_NANOS = 2 * STALL_NANOS;

  /** A longer time without a replaced leader resets the backoff. */
  public static final long BACKOFF_RESET_NANOS = 5 * STALL_NANOS;

  /** For a majority to confirm the state that a snapshot would store. */
  public static final long CONFIRMATION_NANOS = 3 * RESPONSIVE_NANOS;

  /** For a peer to produce the next part of a snapshot, while it says that it is working on it. */
  public static final long SNAPSHOT_PROGRESS_NANOS = 10 * CONFIRMATION_NANOS;

  /** For a user's command. */
  public static final long COMMAND_NANOS = 5 * RESPONSIVE_NANOS;

  /** The leader refuses an older command, before its client is told that the outcome is unknown. */
  public static final long MAX_COMMAND_DELAY_NANOS = COMMAND_NANOS - RESPONSIVE_NANOS;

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
        minElectionNanos < SILENT_STALL_NANOS && SILENT_STALL_NANOS < STALL_NANOS,
        "an election must come before the replacement of a stalled leader");
    checkState(
        maxElectionNanos < REPLACEMENT_RETRY_NANOS,
        "an election must end before the next attempt to replace the leader");
    checkState(
        STALL_NANOS + maxElectionNanos < COMMAND_NANOS,
        "a command must outlast the replacement of a stalled leader");
    checkState(
        COMMAND_NANOS < MILLISECONDS.toNanos(Leases.DEFAULT_LEASE_MILLIS) / 2,
        "a default lease must outlast the replacement of a stalled leader");
  }

  private Timeouts() {}
}
