package dev.tiller.core.jobs.perworker;

import dev.tiller.core.jobs.JobAction;
import dev.tiller.core.jobs.JobDecision;
import dev.tiller.core.jobs.JobFacts;
import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.jobs.SlotDecisions;
import dev.tiller.core.jobs.SlotFlag;
import dev.tiller.core.jobs.SlotTable;
import dev.tiller.core.jobs.rollout.AvailabilityBudget;
import dev.tiller.core.jobs.rollout.Rollouts;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.placement.FaultyWorkers;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.WorkerState;
import org.jspecify.annotations.Nullable;

/** Decides for a system job, whose slots' indexes are the ids of their workers. */
public final class PerWorkerDecider implements Rollouts.Rules {
  private final JobFacts facts;
  private final JobGoal goal;
  private final SlotTable table;
  private final JobDecision.Builder decision;

  public PerWorkerDecider(JobFacts facts, JobDecision.Builder decision) {
    this.facts = facts;
    this.goal = facts.goal();
    this.table = facts.table();
    this.decision = decision;
  }

  public void decideJob() {
    if (facts.mayReplace() && new Rollouts(facts, decision, this).advanceRollout()) {
      return;
    }
    var slots = new SlotDecisions(facts, decision, new AvailabilityBudget(goal, table));
    slots.endShutdownDelays();
    if (facts.mayStop()) {
      slots.stopUnwantedTasks();
    }
    if (facts.mayReplace()) {
      // A task that fails on a draining worker cannot start there again.
      slots.updateTasks(table.hasAny(SlotFlag.UPDATED.mask) || !goal.isTargetUnproven());
      slots.restartUnhealthyTasks();
    }
    if (facts.mayStart()) {
      slots.startLocalTasks();
    }
    if (facts.mayReplace()) {
      slots.updateDownloads();
    }
  }

  @Override
  public boolean hasUpdatedAllSlots(boolean isOverdue) {
    // A few workers whose download fails keep their tasks, and are updated once it succeeds.
    int awaitedCount = table.getCount(SlotFlag.AWAITED);
    return awaitedCount
            <= Math.min(table.getCount(SlotFlag.DOWNLOAD_FAILED), getFailureLimit(table))
        && !hasFailedOnManyWorkers(table);
  }

  @Override
  public JobAction.@Nullable RolloutAction handleFailures(boolean isPromotionDue) {
    int exemptIndex = table.findNext(SlotFlag.FAILING_EXEMPT, 0);
    int index = table.findNext(SlotFlag.FAILING, 0);
    if (index < 0 && countSkippedSlots(table) == table.getCount(SlotFlag.REGULAR)) {
      // Slots that failed before the rollout began fail it only if no slot does better.
      index = exemptIndex;
    }
    if (index >= 0) {
      Slot failing = facts.getSlot(index);
      return mayExemptSlot(failing) ? exemptSlot(failing) : Rollouts.createFailure(failing);
    }
    if (hasFailedOnManyWorkers(table)) {
      index =
          table
              .streamIndexes(SlotFlag.FAILED_ON_NEW_WORKER)
              .filter(failed -> table.hasFlag(failed, SlotFlag.FAILING_EXEMPT))
              .skip(getFailureLimit(table))
              .findFirst()
              .orElse(-1);
    }
    if (index >= 0) {
      return Rollouts.createFailure(facts.getSlot(index));
    }
    return exemptIndex >= 0
            && goal.isLimitedToCanaries()
            && !isPromotionDue
            && mayRestoreSlot(facts.getSlot(exemptIndex))
        ? restoreSlot(facts.getSlot(exemptIndex))
        : null;
  }

  /**
   * A task cannot leave a worker on which it fails. The rollout passes the slot if the worker is
   * known to be faulty, or the revision is healthy on others, or it has failed on no other and some
   * are still awaited.
   */
  private boolean mayExemptSlot(Slot slot) {
    WorkerState worker = facts.state().findWorker(slot.getIndex());
    // The failing slot is one of the awaited.
    boolean awaitsSecondWorker =
        table.getCount(SlotFlag.FAILING) + countSkippedSlots(table) == 1
            && table.getCount(SlotFlag.AWAITED) > 1;
    return worker != null
        && !goal.strategy().isExempt(goal.job(), slot)
        && (table.hasAny(SlotFlag.UPDATED.mask) || Fit.isFaulty(worker) || awaitsSecondWorker)
        && countSkippedSlots(table) < getFailureLimit(table);
  }

  /**
   * The slot then counts as unavailable from before the rollout. While the revision is healthy
   * nowhere or is limited to canaries, the slot returns to the stable version instead.
   */
  private JobAction.RolloutAction exemptSlot(Slot slot) {
    boolean isUnproven = !table.hasAny(SlotFlag.UPDATED.mask) || goal.isLimitedToCanaries();
    return isUnproven && mayRestoreSlot(slot)
        ? restoreSlot(slot)
        : writeSlot(slot.toBuilder().clearInterruptedVersion());
  }

  private boolean mayRestoreSlot(Slot slot) {
    return !slot.hasTask()
        && !goal.wasRestored(slot)
        && !goal.isFallbackDisabled()
        && goal.stable().getRevision() != goal.target().getRevision();
  }

  private JobAction.RolloutAction restoreSlot(Slot slot) {
    return writeSlot(
        slot.toBuilder()
            .clearFailureCount()
            .clearWorkerFailureCount()
            .setDesiredRevision(goal.stable().getRevision())
            .setRestoredRolloutVersion(goal.job().record().getRollout().getVersion()));
  }

  private JobAction.RolloutAction writeSlot(Slot.Builder slot) {
    return new JobAction.WriteRecords(
        JobWrite.newBuilder().setName(goal.job().name()).addPutSlots(slot).build());
  }

  /** Returns whether the workers of all remaining slots take no task, whatever its version. */
  @Override
  public boolean isDeadlineSuspended() {
    return (table.hasAny(SlotFlag.REGULAR.mask) || Rollouts.hasOnlyUnplaceableSlots(table))
        && !table.hasAny(SlotFlag.RESTORED.mask)
        && table.getCount(SlotFlag.UPDATE_DEFERRED) + table.getCount(SlotFlag.UPDATE_BLOCKED)
            == table.getCount(SlotFlag.REGULAR);
  }

  /** Returns how many failing workers a system job's rollout may pass. */
  private static int getFailureLimit(SlotTable table) {
    return FaultyWorkers.getLimit(table.getCount(SlotFlag.REGULAR));
  }

  private static boolean hasFailedOnManyWorkers(SlotTable table) {
    return table.getCount(SlotFlag.FAILED_ON_NEW_WORKER) > getFailureLimit(table);
  }

  /** Returns how many slots have failed with the target revision without failing the rollout. */
  private static int countSkippedSlots(SlotTable table) {
    return table.getCount(SlotFlag.FAILING_EXEMPT) + table.getCount(SlotFlag.RESTORED);
  }
}
