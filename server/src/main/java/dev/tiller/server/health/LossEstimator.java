package dev.tiller.server.health;

import dev.tiller.protocol.transport.LinkStatistics;
import dev.tiller.server.config.Timeouts;

/**
 * Estimates the share of recent segments that TCP has retransmitted on one link. Fast
 * retransmission hides most of them from the round trip.
 */
final class LossEstimator {
  /** The average decays by segments and not by time, because an idle link sends few. */
  private static final double WINDOW_SEGMENT_COUNT = 128;

  /**
   * A sample counts as at most this many segments, because a congested socket merges writes. So on
   * a busy link the ratio follows the share of samples that have a loss.
   */
  private static final long MAX_SAMPLE_SEGMENT_COUNT = 16;

  /** A single burst of losses does not make a link lossy. */
  private static final long MAX_SAMPLE_LOSS_COUNT = 2;

  /** A stall counts as a loss only on a busy link. On an idle one, any single loss causes one. */
  private static final long BUSY_SEGMENT_COUNT = 4;

  private LinkStatistics previous = LinkStatistics.NONE;
  private double lossRatio;
  private long lossyEndNanos;

  LossEstimator(long nowNanos) {
    lossyEndNanos = nowNanos;
  }

  boolean hasRecentLoss(long nowNanos) {
    return nowNanos - lossyEndNanos < 0;
  }

  double getLossRatio() {
    return lossRatio;
  }

  void recordSample(LinkStatistics current, long nowNanos) {
    long lossCount = current.retransmissionCount() - previous.retransmissionCount();
    long sentCount = current.segmentCount() - previous.segmentCount();
    previous = current;
    if (lossCount < 0 || sentCount < 0) {
      // These counts are of another connection.
      clearRatio();
      return;
    }
    if (lossCount > 0 || current.isStalled()) {
      lossyEndNanos = nowNanos + Timeouts.LOSSY_LINK_NANOS;
    } else if (nowNanos - lossyEndNanos >= Timeouts.LOSSY_LINK_NANOS) {
      // The ratio of an idle link would take seconds to fall, and meanwhile hide another's loss.
      clearRatio();
    }
    if (current.isStalled() && lossCount == 0 && sentCount < BUSY_SEGMENT_COUNT) {
      return;
    }
    lossCount = Math.clamp(lossCount, current.isStalled() ? 1 : 0, MAX_SAMPLE_LOSS_COUNT);
    long totalCount = Math.min(sentCount + lossCount, MAX_SAMPLE_SEGMENT_COUNT);
    lossRatio += ((double) lossCount - (double) totalCount * lossRatio) / WINDOW_SEGMENT_COUNT;
  }

  /** Disregards the losses since the last sample. */
  void skipSample(LinkStatistics current) {
    previous = current;
  }

  void clearRatio() {
    lossRatio = 0;
  }
}
