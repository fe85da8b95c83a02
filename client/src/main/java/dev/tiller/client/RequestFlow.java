package dev.tiller.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/**
 * The reads of a client, or its writes to one namespace. The cluster queues and refuses each flow
 * separately, so one flow's latency and refusals say nothing about another's.
 */
final class RequestFlow {
  static final int MAX_PIPELINE_DEPTH = 128;
  private static final int MIN_PIPELINE_DEPTH = 4;

  /** Well below the time after which a server refuses a write that waits. */
  private static final long MAX_PIPELINE_WAIT_NANOS = MILLISECONDS.toNanos(200);

  final SendWindow window = new SendWindow();
  final HedgePolicy hedgePolicy;
  int activeCallCount;

  /** The latest refusal or failure, which explains the timeout of a call that was never sent. */
  AttemptFailure lastFailure = AttemptFailure.NO_RESPONSE;

  private int pipelineDepth = MAX_PIPELINE_DEPTH;

  RequestFlow(Duration minHedgeDelay) {
    hedgePolicy = new HedgePolicy(minHedgeDelay);
  }

  /** Returns how many changes of one job may be in flight. */
  int getPipelineDepth() {
    return pipelineDepth;
  }

  /**
   * An overloaded leader decides one change of each job in turn, so a deep pipeline would only hold
   * permits until it is refused. {@code sequenceSize} counts the job's unfinished changes.
   */
  void recordSuccessorLatency(long latencyNanos, int sequenceSize) {
    if (latencyNanos - hedgePolicy.getLatencyNanos() > MAX_PIPELINE_WAIT_NANOS) {
      pipelineDepth = Math.max(pipelineDepth - 2, MIN_PIPELINE_DEPTH);
    } else if (sequenceSize > pipelineDepth) {
      pipelineDepth = Math.min(pipelineDepth + 1, MAX_PIPELINE_DEPTH);
    }
  }
}
