package dev.tiller.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The progress and latency of one flow's answers, from one server or from all. */
final class AnswerHistory {
  private static final long SUSTAINED_PERIOD_NANOS = MILLISECONDS.toNanos(500);

  /** Limits the weight of the first answer after an election. */
  private static final long MAX_SAMPLE_WEIGHT_NANOS = MILLISECONDS.toNanos(20);

  private final long minBoundNanos;
  private long newestAnsweredNanos = -1;
  private long lastAnswerNanos;

  // The smoothed latency and its deviation, as in TCP's retransmission timer (RFC 6298).
  private long latencyNanos;
  private long deviationNanos;

  private double sustainedLatencyNanos;
  private long sustainedSampleNanos;

  AnswerHistory(long minBoundNanos, long initialBoundNanos) {
    this.minBoundNanos = minBoundNanos;
    this.latencyNanos = initialBoundNanos / 2;
  }

  void recordAnswer(Attempt attempt, long nowNanos) {
    newestAnsweredNanos = Math.max(newestAnsweredNanos, attempt.sentNanos);
    lastAnswerNanos = nowNanos;
    if (!attempt.behindPredecessor) {
      double weightNanos = Math.min(nowNanos - sustainedSampleNanos, MAX_SAMPLE_WEIGHT_NANOS);
      sustainedLatencyNanos +=
          (nowNanos - attempt.sentNanos - sustainedLatencyNanos)
              * weightNanos
              / SUSTAINED_PERIOD_NANOS;
      sustainedSampleNanos = nowNanos;
    }
    long sampleNanos = Math.min(nowNanos - attempt.sentNanos, getLatencyBoundNanos());
    // A successor's latency includes the wait for its predecessors, so it is only an upper bound.
    if (!attempt.behindPredecessor || sampleNanos <= latencyNanos) {
      deviationNanos += (Math.abs(sampleNanos - latencyNanos) - deviationNanos) / 4;
      latencyNanos += (sampleNanos - latencyNanos) / 8;
    }
  }

  /** Returns the send time of the newest attempt that was answered, or -1. */
  long getNewestAnsweredNanos() {
    return newestAnsweredNanos;
  }

  long getSilenceNanos(long nowNanos) {
    return nowNanos - lastAnswerNanos;
  }

  /** Returns the smoothed latency, or 0 before the first answer. */
  long getLatencyNanos() {
    return newestAnsweredNanos < 0 ? 0 : latencyNanos;
  }

  /** Returns the latency smoothed over time, which the backlog of an election hardly raises. */
  long getSustainedLatencyNanos() {
    return (long) sustainedLatencyNanos;
  }

  /** Returns a latency that few answers exceed. */
  long getLatencyBoundNanos() {
    return Math.max(minBoundNanos, 2 * latencyNanos + 4 * deviationNanos);
  }
}
