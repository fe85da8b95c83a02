package dev.tiller.core.jobs;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.decision.EquivalentRevisions;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.counted.MoveDestinations;
import dev.tiller.core.jobs.counted.SlotReservations;
import dev.tiller.core.jobs.rollout.AvailabilityBudget;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.placement.WorkerRequest;
import dev.tiller.core.placement.search.Moves;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Adds to one edit what a job's flagged slots need, until the edit is full. */
final class SlotDecisions {
  /** By this time a vacancy has a worker, or its job is blocked. */
  private static final int PLANNING_MILLIS = 100;

  private final ProposedState proposed;
  private final JobQueue queue;
  private final JobGoal goal;
  private final TrackedJob tracked;
  private final SlotTable table;
  private final JobEdit edit;

  /** How many more slots may start an unpromoted revision, other than their newest task's. */
  private int missingCanaryCount;

  SlotDecisions(
      ProposedState proposed, JobQueue queue, JobGoal goal, TrackedJob tracked, JobEdit edit) {
    this.proposed = proposed;
    this.queue = queue;
    this.goal = goal;
    this.tracked = tracked;
    this.table = tracked.table;
    this.edit = edit;
    this.missingCanaryCount =
        table.isCurrent() ? AvailabilityBudget.countMissingCanaries(goal, table) : -1;
  }

  void endShutdownDelays() {
    forEachSlot(SlotFlag.SIGNAL_DUE, edit::endShutdownDelays);
  }

  /** Makes the stops that need no replacement, or cannot wait for one. */
  void stopUnwantedTasks(AvailabilityBudget budget) {
    StopReason reason = goal.active() ? goal.strategy().getSurplusReason() : StopReason.JOB_STOPPED;
    forEachSlot(
        SlotFlag.SURPLUS,
        slot -> {
          if (slot.hasTask()) {
            edit.stopTask(
                slot, goal.precedesLastStop(slot.getTask()) ? StopReason.JOB_STOPPED : reason);
          } else {
            edit.deleteSlot(slot);
          }
        });
    forEachSlot(SlotFlag.EVICTED, slot -> evictTask(slot, budget));
    // A scale-down frees its capacity before an update needs it.
    stopAvailableSurplus(
        SlotFlag.SURPLUS_AVAILABLE, budget.countSlotsKeptByScaleDown(), tracked.scaleDown, true);
  }

  /**
   * Ends the extra slots that cover for no slot. Call it after every other stop. While a slot finds
   * no worker they last only for the progress deadline, because they may hold the only capacity.
   */
  void stopExtraTasks(AvailabilityBudget budget) {
    stopAvailableSurplus(
        SlotFlag.SURPLUS_EXTRA,
        budget.countMissingSlots(),
        tracked.extraSlots,
        table.countVacancies() > 0);
  }

  void markExtraTasks() {
    forEachSlot(SlotFlag.EXTRA_UNMARKED, edit::markExtraTask);
  }

  /** Stops the highest, and keeps {@code keptCount}: if {@code limited}, until the deadline. */
  private void stopAvailableSurplus(
      SlotFlag flag, int keptCount, TrackedJob.Deadline deadline, boolean limited) {
    int surplusCount = table.getCount(flag);
    boolean keeps = surplusCount > 0 && keptCount > 0;
    int stopCount = surplusCount - (isOverdue(deadline, keeps && limited) ? 0 : keptCount);
    for (int index = Integer.MAX_VALUE; stopCount > 0 && !edit.isFull(); stopCount--) {
      index = table.findPrevious(flag, index - 1);
      if (!edit.hasEdited(index)) {
        edit.stopTask(getSlot(index), StopReason.SCALED_DOWN);
      }
    }
    if (keeps && table.countVacancies() > 0 && !isBlocked()) {
      queue.markDirtyAfter(goal.job().name(), PLANNING_MILLIS);
    }
  }

  /** Stops the available tasks that are to run on another worker, within the budget. */
  void moveTasks(AvailabilityBudget budget) {
    Consumer<Slot> moveTask = slot -> evictTask(slot, budget);
    forEachSlot(SlotFlag.DRAINING, budget, budget::allowsMove, moveTask);
    // Constraints outrank availability once the moves have made no progress for the deadline.
    boolean misplaced = table.getCount(SlotFlag.MISPLACED) > 0;
    if (budget.allowsMove()) {
      tracked.misplacement.reset();
    }
    boolean overdue = isOverdue(tracked.misplacement, misplaced);
    forEachSlot(SlotFlag.MISPLACED, budget, () -> overdue || budget.allowsMove(), moveTask);
    if (tracked.destinations != null
        && table.getCount(SlotFlag.UNBALANCED) > 0
        && budget.allowsMove()) {
      rebalanceTasks(budget, tracked.destinations);
    }
  }

  /** Stops only as many tasks as their destinations can take now. */
  private void rebalanceTasks(AvailabilityBudget budget, MoveDestinations destinations) {
    int movingCount = table.getCount(SlotFlag.MOVING);
    int limit =
        Math.max(goal.getSpec().getMaxUnavailable(), goal.getSpec().getUpdate().getMaxSurge());
    int placeableCount =
        destinations.countPlaceableMoves(proposed, goal, Math.min(limit, JobEdit.MAX_SLOT_COUNT));
    int maxWrittenCount = edit.getWrittenSlots().size() + placeableCount - movingCount;
    forEachSlot(
        SlotFlag.UNBALANCED,
        budget,
        () ->
            budget.allowsMove()
                && (placeableCount == JobEdit.MAX_SLOT_COUNT
                    || edit.getWrittenSlots().size() < maxWrittenCount),
        slot -> evictTask(slot, budget));
    if (placeableCount > 0 || movingCount > 0) {
      return;
    }
    if (hasChangingExtraSlot()) {
      // It may hold a destination's room, which a new search would take as lost.
      queue.markDirtyAfter(goal.job().name(), MoveDestinations.POLL_INTERVAL_MILLIS);
      return;
    } else if (destinations.hasRemainingMoves(proposed, goal)) {
      queue.markDirtyAfter(goal.job().name(), MoveDestinations.POLL_INTERVAL_MILLIS);
    } else {
      queue.markDirty(goal.job().name());
    }
    int extraIndex =
        table
            .streamIndexes(SlotFlag.EXTRA_AVAILABLE)
            .filter(index -> destinations.containsWorker(getSlot(index).getTask().getWorkerId()))
            .findFirst()
            .orElse(-1);
    if (destinations.hasDisconnectedWorker(proposed.getState())) {
      return;
    } else if (extraIndex < 0) {
      tracked.hasStaleMoves = true;
    } else if (table.getCount(SlotFlag.UNAVAILABLE) == 0 && !edit.hasEdits()) {
      // It starts again on another worker, such as one that an earlier move has left.
      edit.stopTask(getSlot(extraIndex), StopReason.SCALED_DOWN);
      budget.recordStop();
    }
  }

  private boolean hasChangingExtraSlot() {
    for (int index = table.findNext(SlotFlag.LIVE, goal.getSpec().getCount());
        index >= 0;
        index = table.findNext(SlotFlag.LIVE, index + 1)) {
      if (Slots.isStopping(getSlot(index).getTask())
          || table.hasFlag(index, SlotFlag.SURPLUS_EXTRA)) {
        return true;
      }
    }
    return false;
  }

  /** Gives the target version to the slots that may have it. {@code moves} leave their workers. */
  void updateTasks(AvailabilityBudget budget, Moves moves) {
    Consumer<Slot> updateTask =
        slot -> {
          recordStop(slot, budget);
          budget.recordUpdate();
          // A task that may still complete its slot gets no successor before it has ended.
          if (moves.contains(slot.getTask().getId())
              || EquivalentRevisions.isListed(goal.job(), slot.getTask().getRevision())
              || !edit.replaceTask(slot, goal.target())) {
            edit.vacateSlot(slot);
          }
        };
    forEachSlot(SlotFlag.OBSOLETE, updateTask);
    boolean defers = table.getCount(SlotFlag.UPDATED) == 0 && hasUndeferredUpdate();
    Consumer<Slot> updateUnlessDeferred =
        slot -> {
          boolean isDeferred = table.hasFlag(slot.getIndex(), SlotFlag.UPDATE_DEFERRED);
          if (isDeferred && defers) {
            return;
          } else if (isDeferred && !table.hasFlag(slot.getIndex(), SlotFlag.RESTORED)) {
            updateDrainingTask(slot, budget);
          } else {
            updateTask.accept(slot);
          }
        };
    forEachSlot(
        SlotFlag.OUTDATED_UNAVAILABLE,
        Integer.MAX_VALUE,
        () -> budget.getRolloutAllowance() > 0,
        updateUnlessDeferred);
    forEachSlot(SlotFlag.EXTRA_OUTDATED, Integer.MAX_VALUE, budget::allowsExtraUpdate, updateTask);
    forEachSlot(SlotFlag.OUTDATED, budget, budget::allowsUpdate, updateUnlessDeferred);
  }

  /**
   * Restarts the tasks whose health check keeps failing, within the budget. The oldest go first, so
   * that successors which fail again cannot delay another slot for ever.
   */
  void restartUnhealthyTasks(AvailabilityBudget budget) {
    int dueCount = table.getCount(SlotFlag.RESTART_DUE);
    int limit = dueCount == 0 ? 0 : Math.min(dueCount, budget.countAllowedRestarts(proposed));
    if (limit == 0) {
      return;
    }
    proposed.addWork(dueCount);
    List<Slot> slots =
        table
            .streamIndexes(SlotFlag.RESTART_DUE)
            .filter(index -> !edit.hasEdited(index))
            .mapToObj(this::getSlot)
            .collect(
                Comparators.least(limit, Comparator.comparingLong(slot -> slot.getTask().getId())));
    for (int position = 0; position < slots.size() && !edit.isFull(); position++) {
      edit.stopTask(
          slots.get(position).toBuilder().setUnhealthyStopAtMs(proposed.getWallMillis()).build(),
          StopReason.UNHEALTHY);
    }
  }

  /** A draining worker refills no stopped slot, and no system slot whose task has failed. */
  private void updateDrainingTask(Slot slot, AvailabilityBudget budget) {
    boolean isUntried =
        goal.strategy().hasSlotPerWorker()
            && table.getCount(SlotFlag.UPDATED) == 0
            && goal.isTargetUnproven();
    if (!isUntried && edit.replaceTask(slot, goal.target())) {
      recordStop(slot, budget);
      budget.recordUpdate();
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
   * Starts the tasks that need no search for a worker, in at most {@code vacancyLimit} vacancies.
   */
  void startLocalTasks(int vacancyLimit) {
    forEachSlot(
        SlotFlag.REPLACEABLE,
        slot -> {
          if (!edit.replaceTask(slot, goal.target())) {
            clearFlag(slot.getIndex(), SlotFlag.REPLACEABLE);
          }
        });
    for (int index = table.findNext(SlotFlag.LOCAL_VACANCY, 0), count = 0;
        index >= 0 && count < vacancyLimit && !edit.isFull();
        count++, index = table.findNext(SlotFlag.LOCAL_VACANCY, index + 1)) {
      startOnOwnWorker(index);
    }
  }

  /** Starts the job's task on each of {@code workerIds} whose slot is a vacancy. */
  void fillWorkerSlots(SlotClassifier classifier, Vacancies vacancies, List<Integer> workerIds) {
    for (int workerId : workerIds) {
      table.refreshSlot(classifier, workerId);
      if (table.hasFlag(workerId, SlotFlag.LOCAL_VACANCY) && !edit.hasEdited(workerId)) {
        startOnOwnWorker(workerId);
      }
      if (!table.hasFlag(workerId, vacancies.flag())
          && vacancies.containsSlot(workerId)
          && !edit.hasEdited(workerId)) {
        startTask(workerId, vacancies.version(), workerId);
      }
    }
  }

  /**
   * Fills vacancies below {@code indexLimit}, each on its own worker or on one of {@code
   * workerIds}.
   */
  void fillVacancies(
      SlotClassifier classifier, Vacancies vacancies, List<Integer> workerIds, int indexLimit) {
    Deque<Integer> offered = new ArrayDeque<>(workerIds);
    JobVersion version = vacancies.version();
    BooleanSupplier fillsLastAttempts =
        Suppliers.memoize(() -> requestsLastAttempts(vacancies))::get;
    Supplier<Multiset<String>> offeredNames = Suppliers.memoize(() -> collectWorkerNames(offered));
    Supplier<Deque<Integer>> destinationIds = Suppliers.memoize(this::listDestinations);
    // A start on the slot's own worker uses no offer, so the offers alone do not bound the edit.
    int maxWrittenCount = JobEdit.MAX_SLOT_COUNT + 2 * workerIds.size();
    boolean needsPass = false;
    int index = vacancies.findNext(0);
    for (int count = 0;
        index >= 0
            && index < indexLimit
            && !offered.isEmpty()
            && edit.getWrittenSlots().size() < maxWrittenCount
            && count < workerIds.size() + goal.getVacancyWindow();
        count++, index = vacancies.findNext(index + 1)) {
      Slot slot = goal.job().slots().get(index);
      // Once the edit is full, each offer admits one pinned slot. The next pass starts the others.
      if (edit.isFull()
          && slot != null
          && goal.isPinned(slot)
          && (table.isStale(index) || table.hasFlag(index, SlotFlag.LOCAL_VACANCY))
          && !offeredNames.get().remove(slot.getVolume().getWorkerName())) {
        needsPass = true;
        continue;
      }
      if (table.isStale(index)) {
        table.refreshSlot(classifier, index);
      }
      boolean needsWorker =
          vacancies.containsSlot(index)
              && mayStart(index, version)
              && !edit.hasEdited(index)
              && !(table.hasFlag(index, SlotFlag.LOCAL_VACANCY) && startOnOwnWorker(index));
      if (needsWorker && goal.isPinned(slot)) {
        needsWorker = false;
        int workerId = goal.findOwnWorkerId(proposed.getState(), index, slot);
        if (offered.remove(workerId)) {
          startTask(index, version, workerId);
        }
      }
      if (needsWorker && slot != null && goal.isOnLastAttempt(slot)) {
        needsWorker = fillsLastAttempts.getAsBoolean();
      }
      // A job that waits for an extra slot is offered the worker that a moved task has just left.
      if (needsWorker && table.hasFlag(index, SlotFlag.MOVING) && isBlocked()) {
        needsWorker = !startOnDestination(index, version, destinationIds.get());
        needsPass |= !needsWorker;
      }
      while (needsWorker && !offered.isEmpty()) {
        int workerId = offered.remove();
        needsWorker =
            startPinnedVacancy(classifier, workerId) || !startTask(index, version, workerId);
      }
    }
    if (needsPass) {
      queue.markDirty(goal.job().name());
    }
  }

  private boolean isBlocked() {
    return !goal.job().record().getBlockedReason().isEmpty();
  }

  private Deque<Integer> listDestinations() {
    return tracked.destinations == null
        ? new ArrayDeque<>()
        : tracked.destinations.listWorkers(proposed, goal, table.getCount(SlotFlag.MOVING));
  }

  /** Removes the workers that it tries from {@code workerIds}. */
  private boolean startOnDestination(int index, JobVersion version, Deque<Integer> workerIds) {
    while (!workerIds.isEmpty() && !edit.isFull()) {
      if (startTask(index, version, workerIds.remove())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a vacancy whose volume is on the worker has started. */
  private boolean startPinnedVacancy(SlotClassifier classifier, int workerId) {
    for (int index : new SlotReservations(proposed, goal, tracked).listPinnedVacancies(workerId)) {
      if (!edit.hasEdited(index)) {
        table.refreshSlot(classifier, index);
        return table.hasFlag(index, SlotFlag.LOCAL_VACANCY) && startOnOwnWorker(index);
      }
    }
    return false;
  }

  private Multiset<String> collectWorkerNames(Collection<Integer> workerIds) {
    return workerIds.stream()
        .map(workerId -> proposed.getState().findWorker(workerId))
        .filter(Objects::nonNull)
        .map(worker -> worker.info().getName())
        .collect(Collectors.toCollection(HashMultiset::create));
  }

  /** Otherwise the offered workers were chosen without regard to where a slot has failed. */
  private boolean requestsLastAttempts(Vacancies vacancies) {
    WorkerRequest request = WorkerRequests.createRequest(proposed, goal, tracked, vacancies);
    return request != null && !request.failedWorkerIds().isEmpty();
  }

  private boolean startOnOwnWorker(int index) {
    Slot slot = goal.job().slots().get(index);
    int workerId = goal.findOwnWorkerId(proposed.getState(), index, slot);
    if (!edit.mustLeave(slot, workerId) && startTask(index, getVacancyVersion(index), workerId)) {
      return true;
    }
    clearFlag(index, SlotFlag.LOCAL_VACANCY);
    if (table.hasFlag(index, SlotFlag.RETAINED) && !goal.isHeld()) {
      // The slot is about to end, so it neither waits for capacity nor preempts.
      clearFlag(index, SlotFlag.STABLE_VACANCY);
    }
    return false;
  }

  private boolean startTask(int index, JobVersion version, int workerId) {
    if (!mayStart(index, version) || !edit.startTask(index, version, workerId)) {
      return false;
    }
    missingCanaryCount -= isCandidate(index, version) ? 1 : 0;
    return true;
  }

  private boolean mayStart(int index, JobVersion version) {
    return isCandidate(index, version)
        ? missingCanaryCount > 0
        : missingCanaryCount >= 0 || !table.hasFlag(index, SlotFlag.PENDING_CANARY);
  }

  private boolean isCandidate(int index, JobVersion version) {
    return table.hasFlag(index, SlotFlag.CANARY_CANDIDATE)
        && version.getRevision() == goal.target().getRevision();
  }

  private JobVersion getVacancyVersion(int index) {
    return table.hasFlag(index, SlotFlag.STABLE_VACANCY) ? goal.stable() : goal.target();
  }

  private void evictTask(Slot slot, AvailabilityBudget budget) {
    recordStop(slot, budget);
    edit.stopTask(slot, getEvictionReason(slot.getTask()));
  }

  private StopReason getEvictionReason(Task task) {
    WorkerState worker = Objects.requireNonNull(proposed.getState().findWorker(task.getWorkerId()));
    if (worker.isDraining()) {
      return StopReason.DRAINED;
    }
    JobVersion version = Objects.requireNonNull(goal.job().findRevision(task.getRevision()));
    return Work.mayMatchPlacement(
            proposed, worker, JobSpecs.getEffectivePlacement(version.getSpec()))
        ? StopReason.REBALANCED
        : StopReason.WORKER_INELIGIBLE;
  }

  /** A rollback restores {@code flag}, so that the repeated step attempts the slot again. */
  private void clearFlag(int index, SlotFlag flag) {
    table.clearFlag(index, flag);
    proposed.addUndoAction(() -> table.invalidateSlot(index));
  }

  private void recordStop(Slot slot, AvailabilityBudget budget) {
    if (slot.getTask().getHealthy() && !table.hasFlag(slot.getIndex(), SlotFlag.UNREACHABLE)) {
      budget.recordStop();
    }
  }

  /** Returns whether {@code condition} has held for the job's progress deadline. */
  private boolean isOverdue(TrackedJob.Deadline deadline, boolean condition) {
    if (!condition) {
      deadline.reset();
      return false;
    }
    long remainingMillis =
        deadline.getRemainingMillis(
            proposed.getNowNanos(), goal.getSpec().getUpdate().getProgressDeadlineMs());
    if (remainingMillis > 0) {
      queue.markDirtyAfter(goal.job().name(), remainingMillis);
    }
    return remainingMillis <= 0;
  }

  private void forEachSlot(SlotFlag flag, Consumer<Slot> action) {
    forEachSlot(flag, Integer.MAX_VALUE, () -> true, action);
  }

  private void forEachSlot(
      SlotFlag flag, AvailabilityBudget budget, BooleanSupplier condition, Consumer<Slot> action) {
    forEachSlot(flag, budget.getIndexLimit(flag), condition, action);
  }

  /** Visits the unedited slots with {@code flag}, lowest first, while {@code condition} holds. */
  private void forEachSlot(
      SlotFlag flag, int indexLimit, BooleanSupplier condition, Consumer<Slot> action) {
    for (int index = table.findNext(flag, 0);
        index >= 0 && index < indexLimit && !edit.isFull() && condition.getAsBoolean();
        index = table.findNext(flag, index + 1)) {
      if (!edit.hasEdited(index)) {
        action.accept(getSlot(index));
      }
    }
  }

  private Slot getSlot(int index) {
    return Objects.requireNonNull(goal.job().slots().get(index));
  }
}
