package dev.tiller.core.controller.partition;

import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.placement.WorkerRequest;
import dev.tiller.core.placement.reservation.QueuedPlan;
import java.util.List;

/** The check of a small plan, which starts its job's tasks on the workers that it is granted. */
final class PlanStep extends JobStep {
  private static final int COST = 100;
  private static final int COST_PER_TASK = 60;

  final QueuedPlan queued;

  PlanStep(QueuedPlan queued, Flow flow) {
    super(
        Phase.PLANS,
        queued.job.name,
        flow,
        COST
            + COST_PER_TASK
                * Math.min(queued.plan.getWorkerIdsCount(), QueuedPlan.PLACEMENTS_PER_UNIT));
    this.queued = queued;
  }

  @Override
  int estimateTaskCount() {
    return queued.plan.getWorkerIdsCount();
  }

  @Override
  void runInPartition(Partition partition) {
    if (!partition.shared.placer().isOneUnit(queued)) {
      partition.fork.requireSerial();
    }
    List<Integer> workerIds = queued.plan.getWorkerIdsList();
    long lastTaskId = partition.fork.getLastTaskId();
    partition.placements.setGrantedWorkers(workerIds);
    List<WorkerRequest> remaining =
        partition.reconciler.fillSlots(jobName, queued.job.request.revision(), workerIds);
    int placedCount = (int) (partition.fork.getLastTaskId() - lastTaskId);
    partition.fork.runShared(
        () -> partition.shared.placer().finishGrantedPlan(queued, placedCount, remaining));
  }

  @Override
  void runSerially(SharedComponents shared) {
    shared.steps().runStep(StepKind.PLACEMENT, () -> shared.placer().takeStep(queued));
  }
}
