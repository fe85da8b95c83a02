package dev.tiller.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;

/**
 * How long a standby waits for a worker's report. If starts are late behind every primary, the
 * cluster is slow, and copies would only add to its load. So the delay follows the fastest primary.
 * See journal/cost-of-workers.md.
 */
final class StandbyDelay {
  /** With a tick, this is the least timeout after which a worker requests a launch. */
  static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(40);

  static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(400);
  static final long WINDOW_NANOS = MILLISECONDS.toNanos(250);

  /** With fewer starts in a window, copies cost little, and the delay shrinks. */
  private static final int MIN_START_COUNT = 32;

  private static final double MAX_LATE_SHARE = 1.0 / 8;
  private static final double MIN_LATE_SHARE = 1.0 / 32;

  private static final class Counts {
    int startCount;
    int lateCount;
  }

  private final Int2ObjectMap<Counts> countsByPrimary = new Int2ObjectArrayMap<>();
  private long delayNanos = MIN_DELAY_NANOS;
  private long windowIndex;

  /** {@code primaryServerId} is 0 for this server. */
  void recordStart(int primaryServerId, boolean isLate) {
    Counts counts = countsByPrimary.computeIfAbsent(primaryServerId, _ -> new Counts());
    counts.startCount++;
    counts.lateCount += isLate ? 1 : 0;
  }

  /** Returns the delay. Call it at each tick. */
  long updateDelay(long nowNanos) {
    if (Math.floorDiv(nowNanos, WINDOW_NANOS) != windowIndex) {
      windowIndex = Math.floorDiv(nowNanos, WINDOW_NANOS);
      double lateShare = findLowestLateShare();
      if (lateShare > MAX_LATE_SHARE) {
        delayNanos = Math.min(delayNanos * 3 / 2, MAX_DELAY_NANOS);
      } else if (lateShare < MIN_LATE_SHARE) {
        delayNanos = Math.max(delayNanos * 7 / 8, MIN_DELAY_NANOS);
      }
      countsByPrimary.clear();
    }
    return delayNanos;
  }

  /** A primary with few workers, such as the leader, says little about the others. */
  private double findLowestLateShare() {
    int totalCount = countsByPrimary.values().stream().mapToInt(counts -> counts.startCount).sum();
    return countsByPrimary.values().stream()
        .filter(counts ->
            totalCount >= MIN_START_COUNT
                && 2 * counts.startCount * countsByPrimary.size() >= totalCount)
        .mapToDouble(counts -> (double) counts.lateCount / counts.startCount)
        .min()
        .orElse(0);
  }
}
