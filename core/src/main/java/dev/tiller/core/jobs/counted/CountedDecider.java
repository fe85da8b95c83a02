package dev.tiller.core.jobs.counted;

import dev.tiller.core.jobs.JobAction;
import dev.tiller.core.jobs.JobDecision;
import dev.tiller.core.jobs.JobFacts;
import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.jobs.JobTimers.Timer;
import dev.tiller.core.jobs.SlotDecisions;
import dev.tiller.core.jobs.SlotFlag;
import dev.tiller.core.jobs.SlotTable;
import dev.tiller.core.jobs.rollout.AvailabilityBudget;
import dev.tiller.core.jobs.rollout.Rollouts;
import dev.tiller.core.jobs.rollout.StableCapacity;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.JobState;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides for a service or a batch job, whose slots are those below its {@code count} and its extra
 * ones.
 */
public final class CountedDecider implements Rollouts.Rules {
  /** By this time a vacancy has a worker, or its job is blocked. */
  private static final int PLANNING_MILLIS = 100;

  private final JobFacts facts;
  private final JobGoal goal;
  private final SlotTable table;
  private final JobDecision.Builder decision;
  private final AvailabilityBudget budget;
  private final SlotDecisions slots;

  public CountedDecider(JobFacts facts, JobDecision.Builder decision) {
    this.facts = facts;
    this.goal = facts.goal();
    this.table = facts.table();
    this.decision = decision;
    this.budget = new AvailabilityBudget(goal, table);
    this.slots = new SlotDecisions(facts, decision, budget);
  }

  public void decideJob() {
    if (facts.mayReplace() && new Rollouts(facts, decision, this).advanceRollout()) {
      return;
    }
    slots.endShutdownDelays();
    if (facts.mayStop()) {
      slots.stopUnwantedTasks();
      // A scale-down frees its capacity before an update needs it.
      stopAvailableSurplus(
          SlotFlag.SURPLUS_AVAILABLE, budget.countSlotsKeptByScaleDown(), Timer.SCALE_DOWN, true);
    }
    if (facts.mayReplace()) {
      moveTasks();
      Rebalances.advanceRebalance(facts, decision, slots, budget);
      slots.updateTasks(/* updatesDrainingTasks= */ true);
      slots.restartUnhealthyTasks();
    }
    if (facts.mayStart()) {
      slots.startLocalTasks();
    }
    if (facts.mayReplace()) {
      slots.updateDownloads();
    }
    if (facts.mayStop()) {
      // Extra slots end last, because each stop above may need one. While a slot finds no worker
      // they last only for the progress deadline, because they may hold the only capacity.
      stopAvailableSurplus(
          SlotFlag.SURPLUS_EXTRA,
          budget.countMissingSlots(),
          Timer.EXTRA_SLOTS,
          table.countVacancies() > 0);
    }
    slots.forEachSlot(
        SlotFlag.EXTRA_UNMARKED,
        slot -> decision.addSlotAction(slot.getIndex(), new JobAction.MarkExtraTask(slot)));
  }

  /** Stops the highest, and keeps {@code keptCount}: if {@code limited}, until the deadline. */
  private void stopAvailableSurplus(SlotFlag flag, int keptCount, Timer timer, boolean limited) {
    int surplusCount = table.getCount(flag);
    boolean keeps = surplusCount > 0 && keptCount > 0;
    int stopCount = surplusCount - (decision.isOverdue(timer, keeps && limited) ? 0 : keptCount);
    for (int index = Integer.MAX_VALUE; stopCount > 0 && !decision.isFull(); stopCount--) {
      index = table.findPrevious(flag, index - 1);
      if (!decision.hasSlotAction(index)) {
        slots.stopTask(facts.getSlot(index), StopReason.SCALED_DOWN);
      }
    }
    if (keeps && table.countVacancies() > 0 && !goal.isBlocked()) {
      decision.wakeAfter(PLANNING_MILLIS);
    }
  }

  /** Stops the available tasks that must leave their workers, within the budget. */
  private void moveTasks() {
    if (table.hasAny(SlotFlag.DRAINING.mask)) {
      slots.forEachSlot(
          SlotFlag.DRAINING,
          budget.getIndexLimit(SlotFlag.DRAINING),
          budget::allowsMove,
          slots::evictTask);
    }
    if (budget.allowsMove()) {
      decision.stopTimer(Timer.MISPLACEMENT);
    }
    // Constraints outrank availability once the moves have made no progress for the deadline.
    boolean isMisplaced = table.hasAny(SlotFlag.MISPLACED.mask);
    boolean isOverdue = decision.isOverdue(Timer.MISPLACEMENT, isMisplaced);
    if (isMisplaced) {
      slots.forEachSlot(
          SlotFlag.MISPLACED,
          budget.getIndexLimit(SlotFlag.MISPLACED),
          () -> isOverdue || budget.allowsMove(),
          slots::evictTask);
    }
  }

  /** A slot that fitted nowhere before the rollout, and still does not, says nothing about it. */
  @Override
  public boolean hasUpdatedAllSlots(boolean isOverdue) {
    int awaitedCount = table.getCount(SlotFlag.AWAITED);
    if (table.getCount(SlotFlag.EXTRA_UPDATED) < table.getCount(SlotFlag.SILENT)) {
      return false;
    } else if (awaitedCount == 0) {
      return true;
    }
    JobVersion stable = goal.job().findVersion(goal.job().record().getStableVersion());
    if (stable == null
        || awaitedCount != table.getCount(SlotFlag.PRIOR_VACANCY)
        || !goal.isBlocked()) {
      return false;
    }
    // Counting the slots that the stable version would fill is too expensive for every pass.
    return isOverdue
        ? StableCapacity.countFillableSlots(facts, stable.getSpec())
            <= Rollouts.countUpdatedSlots(table)
        : Fit.coversRequirements(stable.getSpec(), goal.getSpec());
  }

  @Override
  public JobAction.@Nullable RolloutAction handleFailures(boolean isPromotionDue) {
    int index = table.findNext(SlotFlag.FAILING, 0);
    return index < 0 ? null : Rollouts.createFailure(facts.getSlot(index));
  }

  @Override
  public boolean isDeadlineSuspended() {
    int blockedCount = table.getCount(SlotFlag.UPDATE_BLOCKED);
    return (blockedCount > 0 && blockedCount == table.getCount(SlotFlag.AWAITED))
        || awaitsExtraSlots(goal.job(), table)
        || mayExtraTaskHoldCapacity(goal.job(), table);
  }

  /**
   * Returns whether only the {@code shutdown_delay} of each extra slot's last task is in the way.
   */
  private static boolean awaitsExtraSlots(JobState job, SlotTable table) {
    int firstIndex = job.getSpec().getCount();
    return table.getExtraCount() > 0
        && table.getExtraCount() <= table.getCount(SlotFlag.STOP_DELAYED)
        && table.getCount(SlotFlag.UNAVAILABLE) == 0
        && IntStream.range(firstIndex, firstIndex + table.getExtraCount())
            .allMatch(index -> table.hasFlag(index, SlotFlag.STOP_DELAYED));
  }

  /** Such a task shows that the version works, and is stopped after a deadline of its own. */
  private static boolean mayExtraTaskHoldCapacity(JobState job, SlotTable table) {
    long revision = job.getCurrentVersion().getRevision();
    return table.getCount(SlotFlag.TARGET_VACANCY) > 0
        && table.getCount(SlotFlag.SURPLUS_EXTRA) > 0
        && table
            .streamIndexes(SlotFlag.SURPLUS_EXTRA)
            .mapToObj(job.slots()::get)
            .anyMatch(slot -> slot != null && slot.getTask().getRevision() == revision);
  }
}
