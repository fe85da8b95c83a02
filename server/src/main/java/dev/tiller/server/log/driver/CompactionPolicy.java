package dev.tiller.server.log.driver;

import java.time.Duration;

/**
 * When a server takes a snapshot. A restart replays the log since the last one.
 *
 * @param minLogBytes the growth of the log that makes a snapshot due; half of the last snapshot's
 *     size applies instead if that is larger
 * @param minInterval the least time between snapshots, across restarts
 * @param maxLogBytes the growth at which {@code minInterval} and a peer's fetch no longer defer a
 *     snapshot
 * @param staggerSlot the length of the time slots in which servers take turns to start a snapshot
 */
public record CompactionPolicy(
    long minLogBytes, Duration minInterval, long maxLogBytes, Duration staggerSlot) {
  public static final CompactionPolicy DEFAULT =
      new CompactionPolicy(12 << 20, Duration.ofSeconds(9), 1 << 30, Duration.ofSeconds(1));

  /** Returns how much of the log is kept: the least lag that a follower can make up from it. */
  Duration getRetention() {
    return minInterval.multipliedBy(4);
  }
}
