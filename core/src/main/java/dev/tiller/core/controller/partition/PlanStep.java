package dev.tiller.core.controller.partition;

import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.placement.Placer;
import dev.tiller.core.placement.WorkerRequest;
import dev.tiller.core.placement.reservation.QueuedPlan;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Objects;

/** The check of a small plan, which starts its job's tasks on the workers that it is granted. */
final class PlanStep extends JobStep {
  private static final int COST = 100;
  private static final int COST_PER_TASK = 60;

  private final QueuedPlan queued;
  private boolean awaitsNextRound;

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

  /**
   * Adds the plan's workers to {@code requestedIds}, which has those of the round's earlier plans.
   * Returns whether the plan has all of them to itself, so that its partition may check it.
   */
  boolean requestWorkers(Placer placer, IntSet requestedIds) {
    List<Integer> workerIds = queued.plan.getWorkerIdsList();
    boolean isFirst = workerIds.stream().mapToInt(id -> id).noneMatch(requestedIds::contains);
    requestedIds.addAll(workerIds);
    boolean mayGrant = placer.mayGrantWorkers(queued);
    awaitsNextRound = mayGrant && !isFirst && queued.returnCount == 0;
    return mayGrant && isFirst;
  }

  /** After its first conflict, a plan is among the first of the next round instead of serial. */
  boolean awaitsNextRound() {
    return awaitsNextRound;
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
  boolean returnToQueue(SharedComponents shared) {
    queued.returnCount++;
    shared.work().returnItem(Objects.requireNonNull(flow), queued);
    return true;
  }

  @Override
  void runSerially(SharedComponents shared) {
    shared.steps().runStep(StepKind.PLACEMENT, () -> shared.placer().takeStep(queued));
  }
}
