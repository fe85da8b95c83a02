package dev.tiller.server.consensus;

import java.time.Duration;

/**
 * When a server takes a snapshot. A snapshot deletes the log up to the previous snapshot, so the
 * log always covers at least one interval between snapshots.
 *
 * @param minLogBytes the growth of the log that makes a snapshot due; half of the last snapshot's
 *     size applies instead if that is larger
 * @param minInterval the least time between snapshots, across restarts, and so the least lag that a
 *     follower can make up from the log
 * @param maxLogBytes the growth at which {@code minInterval} and a follower's snapshot installation
 *     no longer defer a snapshot
 * @param staggerSlot the length of the time slots in which servers take turns to start a snapshot
 */
public record CompactionPolicy(
    long minLogBytes, Duration minInterval, long maxLogBytes, Duration staggerSlot) {
  public static final CompactionPolicy DEFAULT =
      new CompactionPolicy(24 << 20, Duration.ofSeconds(35), 1 << 30, Duration.ofSeconds(2));
}
