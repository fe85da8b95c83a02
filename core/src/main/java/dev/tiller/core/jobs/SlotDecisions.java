package dev.tiller.core.jobs;

import com.google.common.collect.Comparators;
import dev.tiller.core.decision.EquivalentRevisions;
import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.rollout.AvailabilityBudget;
import dev.tiller.core.model.Downloads;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.placement.search.Moves;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The steps of a decision that all types of job share. Each adds actions until it is full. */
public final class SlotDecisions {
  private final JobFacts facts;
  private final JobGoal goal;
  private final SlotTable table;
  private final JobDecision.Builder decision;
  private final AvailabilityBudget budget;

  public SlotDecisions(JobFacts facts, JobDecision.Builder decision, AvailabilityBudget budget) {
    this.facts = facts;
    this.goal = facts.goal();
    this.table = facts.table();
    this.decision = decision;
    this.budget = budget;
  }

  public void endShutdownDelays() {
    forEachSlot(
        SlotFlag.SIGNAL_DUE,
        slot -> decision.addSlotAction(slot.getIndex(), new JobAction.EndShutdownDelays(slot)));
  }

  /** Makes the stops that need no replacement, or cannot wait for one. */
  public void stopUnwantedTasks() {
    forEachSlot(SlotFlag.SURPLUS, this::removeSlot);
    forEachSlot(SlotFlag.EVICTED, this::evictTask);
  }

  private void removeSlot(Slot slot) {
    if (!slot.hasTask()) {
      decision.addSlotAction(slot.getIndex(), new JobAction.DeleteSlot(slot));
    } else if (!goal.active() || goal.precedesLastStop(slot.getTask())) {
      stopTask(slot, StopReason.JOB_STOPPED);
    } else {
      stopTask(slot, goal.strategy().getSurplusReason());
    }
  }

  public void stopTask(Slot slot, StopReason reason) {
    decision.addSlotAction(slot.getIndex(), new JobAction.StopTask(slot, reason));
  }

  /** Stops a task that is to run on another worker. */
  public void evictTask(Slot slot) {
    recordStop(slot);
    stopTask(slot, getEvictionReason(slot.getTask()));
  }

  private StopReason getEvictionReason(Task task) {
    WorkerState worker = Objects.requireNonNull(facts.state().findWorker(task.getWorkerId()));
    if (worker.isDraining()) {
      return StopReason.DRAINED;
    }
    JobVersion version = Objects.requireNonNull(goal.job().findRevision(task.getRevision()));
    return Work.mayMatchPlacement(
            facts.workMeter(), worker, JobSpecs.getEffectivePlacement(version.getSpec()))
        ? StopReason.REBALANCED
        : StopReason.WORKER_INELIGIBLE;
  }

  /**
   * Gives the target version to the slots that may have it.
   *
   * @param updatesDrainingTasks false if the tasks on draining workers must wait
   */
  public void updateTasks(boolean updatesDrainingTasks) {
    if (facts.updateMoves() == null
        || !table.hasAny(SlotClassifier.UPDATE_FLAGS | SlotFlag.OBSOLETE.mask)) {
      return;
    }
    forEachSlot(SlotFlag.OBSOLETE, this::updateTask);
    boolean defers = table.getCount(SlotFlag.UPDATED) == 0 && hasUndeferredUpdate();
    updateSlots(
        SlotFlag.OUTDATED_UNAVAILABLE,
        Integer.MAX_VALUE,
        () -> budget.getRolloutAllowance() > 0,
        defers,
        updatesDrainingTasks);
    forEachSlot(
        SlotFlag.EXTRA_OUTDATED, Integer.MAX_VALUE, budget::allowsExtraUpdate, this::updateTask);
    updateSlots(
        SlotFlag.OUTDATED,
        budget.getIndexLimit(SlotFlag.OUTDATED),
        budget::allowsUpdate,
        defers,
        updatesDrainingTasks);
  }

  /**
   * A draining worker refills no stopped slot, so its tasks come last, and are replaced only in
   * place.
   */
  private void updateSlots(
      SlotFlag flag,
      int indexLimit,
      BooleanSupplier isAllowed,
      boolean defers,
      boolean updatesDrainingTasks) {
    List<Slot> drainingSlots = new ArrayList<>();
    forEachSlot(
        flag,
        indexLimit,
        isAllowed,
        slot -> {
          boolean isRestored = table.hasFlag(slot.getIndex(), SlotFlag.RESTORED);
          if (!table.hasFlag(slot.getIndex(), SlotFlag.UPDATE_DEFERRED)
              || (isRestored && !defers)) {
            updateTask(slot);
          } else if (!defers && updatesDrainingTasks) {
            drainingSlots.add(slot);
          }
        });
    int count = 0;
    for (; count < drainingSlots.size() && isAllowed.getAsBoolean(); count++) {
      recordUpdate(drainingSlots.get(count));
    }
    if (count > 0) {
      decision.addAction(new JobAction.UpdateTasksInPlace(drainingSlots, count));
    }
  }

  private void updateTask(Slot slot) {
    recordUpdate(slot);
    // A task that may still complete its slot gets no successor before it has ended.
    boolean mayStay =
        !Objects.requireNonNull(facts.updateMoves()).contains(slot.getTask().getId())
            && !Downloads.isOnOtherWorker(slot, slot.getTask().getWorkerId())
            && !EquivalentRevisions.isListed(goal.job(), slot.getTask().getRevision());
    decision.addSlotAction(slot.getIndex(), new JobAction.UpdateTask(slot, mayStay));
  }

  /**
   * Starts the downloads that stops wait for. A job has no more of them at a time than it may start
   * tasks. Those of an update run ahead of it. That of a drain waits for the budget, so that its
   * worker is chosen with the earlier moves in view.
   */
  public void updateDownloads() {
    if (!table.hasAny(SlotFlag.DOWNLOAD_DUE.mask | SlotFlag.DOWNLOAD_OBSOLETE.mask)) {
      return;
    }
    forEachSlot(
        SlotFlag.DOWNLOAD_OBSOLETE,
        slot -> decision.addSlotAction(slot.getIndex(), new JobAction.CancelDownload(slot)));
    List<Slot> dueSlots = new ArrayList<>();
    if (budget.allowsMove()) {
      int activeCount = 0;
      for (int index = table.findNext(SlotFlag.DRAINING, 0);
          index >= 0 && activeCount < goal.getSpec().getMaxUnavailable();
          index = table.findNext(SlotFlag.DRAINING, index + 1)) {
        if (table.hasFlag(index, SlotFlag.DOWNLOAD_DUE)) {
          addDueSlot(dueSlots, index);
        }
        activeCount += table.hasFlag(index, SlotFlag.DOWNLOADED) ? 0 : 1;
      }
    }
    if (facts.updateMoves() != null && budget.getRolloutAllowance() > 0) {
      int limit = Math.min(budget.countAllowedDownloads(), JobEdit.MAX_SLOT_COUNT);
      for (int index = table.findNext(SlotFlag.DOWNLOAD_DUE, 0);
          index >= 0 && dueSlots.size() < limit;
          index = table.findNext(SlotFlag.DOWNLOAD_DUE, index + 1)) {
        if (!table.hasFlag(index, SlotFlag.DRAINING)) {
          addDueSlot(dueSlots, index);
        }
      }
    }
    if (!dueSlots.isEmpty()) {
      decision.addAction(
          new JobAction.StartDownloads(
              dueSlots, Objects.requireNonNullElse(facts.updateMoves(), Moves.NONE)));
    }
  }

  private void addDueSlot(List<Slot> dueSlots, int index) {
    if (!decision.hasSlotAction(index) && dueSlots.size() < JobEdit.MAX_SLOT_COUNT) {
      dueSlots.add(facts.getSlot(index));
    }
  }

  /** Returns whether the target revision can be tried first in a slot that is not deferred. */
  private boolean hasUndeferredUpdate() {
    return table.getCount(SlotFlag.UPDATE_DEFERRED) > 0
        && table
            .streamIndexes(SlotFlag.AWAITED)
            .anyMatch(index -> !table.hasFlag(index, SlotFlag.UPDATE_DEFERRED));
  }

  /**
   * Restarts the tasks whose health check keeps failing, within the budget. The oldest go first, so
   * that successors which fail again cannot delay another slot for ever.
   */
  public void restartUnhealthyTasks() {
    int dueCount = table.getCount(SlotFlag.RESTART_DUE);
    int limit =
        dueCount == 0 ? 0 : Math.min(dueCount, budget.countAllowedRestarts(facts.workMeter()));
    if (limit == 0) {
      return;
    }
    facts.workMeter().accept(dueCount);
    List<Slot> slots =
        table
            .streamIndexes(SlotFlag.RESTART_DUE)
            .filter(index -> !decision.hasSlotAction(index))
            .mapToObj(facts::getSlot)
            .collect(
                Comparators.least(limit, Comparator.comparingLong(slot -> slot.getTask().getId())));
    for (int position = 0; position < slots.size() && !decision.isFull(); position++) {
      stopTask(
          slots.get(position).toBuilder().setUnhealthyStopAtMs(facts.wallMillis()).build(),
          StopReason.UNHEALTHY);
    }
  }

  /** Starts the tasks that need no search for a worker. */
  public void startLocalTasks() {
    forEachSlot(
        SlotFlag.REPLACEABLE,
        slot -> decision.addSlotAction(slot.getIndex(), new JobAction.AddSuccessor(slot)));
    // The rollout first releases the pending slots that it may not keep.
    boolean skipsPending =
        table.hasAny(SlotFlag.UPDATE_PENDING.mask)
            && AvailabilityBudget.countMissingCanaries(goal, table) < 0;
    int allowance = skipsPending ? 0 : goal.countAllowedStarts(table);
    for (int index = table.findNext(SlotFlag.LOCAL_VACANCY, 0);
        index >= 0 && !decision.isFull() && allowance-- > 0;
        index = table.findNext(SlotFlag.LOCAL_VACANCY, index + 1)) {
      decision.addSlotAction(index, new JobAction.StartOnOwnWorker(index));
    }
  }

  private void recordUpdate(Slot slot) {
    recordStop(slot);
    budget.recordUpdate();
  }

  private void recordStop(Slot slot) {
    if (slot.getTask().getHealthy() && !table.hasFlag(slot.getIndex(), SlotFlag.UNREACHABLE)) {
      budget.recordStop();
    }
  }

  public void forEachSlot(SlotFlag flag, Consumer<Slot> action) {
    forEachSlot(flag, Integer.MAX_VALUE, () -> true, action);
  }

  /**
   * Visits the slots with {@code flag} and no action, lowest first, while {@code condition} holds.
   * An outdated or draining slot is visited only once its download has finished.
   */
  public void forEachSlot(
      SlotFlag flag, int indexLimit, BooleanSupplier condition, Consumer<Slot> action) {
    boolean awaitsDownloads =
        (flag == SlotFlag.OUTDATED || flag == SlotFlag.DRAINING)
            && table.hasAny(SlotFlag.DOWNLOAD_DUE.mask | SlotFlag.DOWNLOADING.mask);
    SlotFlag visited = awaitsDownloads ? SlotFlag.DOWNLOADED : flag;
    for (int index = table.findNext(visited, 0);
        index >= 0 && index < indexLimit && !decision.isFull() && condition.getAsBoolean();
        index = table.findNext(visited, index + 1)) {
      if (!decision.hasSlotAction(index) && table.hasFlag(index, flag)) {
        action.accept(facts.getSlot(index));
      }
    }
  }
}
