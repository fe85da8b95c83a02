package dev.tiller.core.controller.partition;

import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters.Resource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A step that has had its turn. It runs in its partition, or else serially after the join. */
abstract sealed class JobStep permits PlanStep, ReportStep, CommandStep, PassStep {
  /**
   * The order of the steps within a partition. Plans go first, while their workers are as granted.
   * Passes go last, so that one serves all of its job's changes.
   */
  enum Phase {
    PLANS(StepKind.PLACEMENT, Resource.SCHEDULING),
    REPORTS(StepKind.WORKER_BATCH, Resource.SCHEDULING),
    COMMANDS(StepKind.COMMAND, Resource.COMMANDS),
    PASSES(StepKind.RECONCILIATION, Resource.SCHEDULING);

    final StepKind stepKind;
    final Resource resource;

    Phase(StepKind stepKind, Resource resource) {
      this.stepKind = stepKind;
      this.resource = resource;
    }
  }

  /** What a step has left in its partition for the leader's thread. */
  record Outcome(long work, int byteCount, List<Runnable> sharedActions) {}

  final Phase phase;

  /** Empty if the step is not that of one job. */
  final String jobName;

  /** Null if the step charges its jobs' flows by itself. */
  @Nullable Flow flow;

  /** A low estimate of the step's cost, which its flow has paid in advance. */
  final int estimatedCost;

  /** Orders the steps by their turns. */
  long number;

  /** Whether the step must run on the leader's thread. */
  boolean isSerial;

  /** Set once the step has run in its partition. */
  @Nullable Outcome outcome;

  JobStep(Phase phase, String jobName, @Nullable Flow flow, int estimatedCost) {
    this.phase = phase;
    this.jobName = jobName;
    this.flow = flow;
    this.estimatedCost = estimatedCost;
  }

  /**
   * Returns how many task ids its partition gets for this step. A step that needs more is serial.
   */
  abstract int estimateTaskCount();

  /** Runs on any thread. If it throws, it is rolled back and runs serially. */
  abstract void runInPartition(Partition partition);

  /** Runs on the leader's thread after the join, before the step's shared actions. */
  void recordOutcome(SharedComponents shared, Outcome joined) {}

  /** Lets the step wait for another turn instead of running. Returns false if it cannot. */
  boolean returnToQueue(SharedComponents shared) {
    return false;
  }

  abstract void runSerially(SharedComponents shared);
}
