package dev.tiller.core.controller.partition;

import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.fairness.Flow;
import org.jspecify.annotations.Nullable;

/** One pass over a job: in its turn, or caused by an earlier step of the same round. */
final class PassStep extends JobStep {
  private static final int COST = 100;
  private static final int TASK_COUNT = 4;

  /** Whether it has had its turn, or has been tried in its partition. */
  boolean hasTurn;

  PassStep(String jobName, @Nullable Flow flow, boolean hasTurn) {
    super(Phase.PASSES, jobName, flow, hasTurn ? COST : 0);
    this.hasTurn = hasTurn;
  }

  @Override
  int estimateTaskCount() {
    return TASK_COUNT;
  }

  @Override
  void runInPartition(Partition partition) {
    hasTurn = true;
    if (flow == null) {
      flow = WorkQueue.findFlow(partition.fork.getState(), jobName);
    }
    // The job may have become a system job since its turn.
    partition.placements.setSystemJob(jobName, null);
    partition.queue.unwatchJobs(jobName);
    partition.reconciler.reconcileJob(jobName);
  }

  @Override
  boolean returnToQueue(SharedComponents shared) {
    if (hasTurn) {
      shared.queue().markClean(jobName);
    }
    shared.queue().markDirty(jobName);
    return true;
  }

  @Override
  void runSerially(SharedComponents shared) {
    if (hasTurn) {
      shared.queue().markClean(jobName);
      shared.reconciler().reconcileJob(jobName);
    } else {
      shared.queue().markDirty(jobName);
    }
  }
}
