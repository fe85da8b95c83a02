package dev.tiller.core.decision;

import dev.tiller.core.fairness.ShareMeters;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;

/** Counts what this server's controllers have done, over all its terms. Read by any thread. */
public final class ControllerCounters {
  /** Planned placements that failed the check against the proposed state. */
  public final LongAdder placementConflicts = new LongAdder();

  public final LongAdder evaluationTimeouts = new LongAdder();

  /** Evaluations that were sent again after a conflict or a timeout. */
  public final LongAdder repeatedEvaluations = new LongAdder();

  /** Evaluations that the plan which came with the job's change answered. */
  public final LongAdder earlyPlans = new LongAdder();

  /** Steps that have run in a partition. */
  public final LongAdder partitionedSteps = new LongAdder();

  /** Steps of partitioned rounds that were left to the leader's thread. */
  public final LongAdder repeatedSteps = new LongAdder();

  /** Partitioned rounds whose join threw, so that all their steps were repeated. */
  public final LongAdder failedJoins = new LongAdder();

  /** Steps that threw in a partition for another cause than a limit or a shared resource. */
  public final LongAdder failedPartitionSteps = new LongAdder();

  public final LongAdder lostTasks = new LongAdder();
  public final LongAdder expiredWorkers = new LongAdder();

  public final ShareMeters shares = new ShareMeters();
  public final LongConsumer startLatencyMillis;

  /**
   * {@code startLatencyMillis} gets the time from each task's request to the record of its start.
   */
  public ControllerCounters(LongConsumer startLatencyMillis) {
    this.startLatencyMillis = startLatencyMillis;
  }
}
