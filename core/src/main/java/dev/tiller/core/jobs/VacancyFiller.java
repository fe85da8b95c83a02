package dev.tiller.core.jobs;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.jobs.counted.GangDecider;
import dev.tiller.core.jobs.counted.SlotReservations;
import dev.tiller.core.jobs.rollout.AvailabilityBudget;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.placement.WorkerRequest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Starts a job's vacancies on their own workers, or on those that the placer offers. */
final class VacancyFiller {
  private final ProposedState proposed;
  private final JobQueue queue;
  private final JobGoal goal;
  private final TrackedJob tracked;
  private final SlotTable table;
  private final JobEdit edit;

  /** How many more slots may start an unpromoted revision, other than their newest task's. */
  private int missingCanaryCount;

  private boolean hasRefusals;

  VacancyFiller(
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

  /** Returns whether the edit, or a worker's refusal of a start, has changed the job's facts. */
  boolean hasChangedFacts() {
    return hasRefusals || edit.hasEdits();
  }

  /** Gives the stopping task of {@code slot} a successor, if that fits its worker. */
  void addSuccessor(Slot slot) {
    if (!edit.replaceTask(slot, goal.target())) {
      recordRefusal(slot.getIndex(), SlotFlag.REPLACEABLE);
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
            && edit.allowsStart()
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
      if (needsWorker && table.hasFlag(index, SlotFlag.MOVING) && goal.isBlocked()) {
        needsWorker = !startOnDestination(index, version, destinationIds.get());
        needsPass |= !needsWorker;
      }
      while (needsWorker && !offered.isEmpty()) {
        int workerId = offered.remove();
        needsWorker =
            startPinnedVacancy(classifier, vacancies, workerId)
                || !startTask(index, version, workerId);
      }
    }
    if (needsPass) {
      queue.markDirty(goal.job().name());
    }
  }

  /**
   * Starts every slot of a gang, or none. In a restart for changed inputs a slot prefers its last
   * worker. Otherwise it takes the next of {@code workerIds} that fits.
   */
  void fillGang(List<Integer> workerIds) {
    int count = goal.getSpec().getCount();
    if (workerIds.size() < count) {
      return;
    }
    int failureCount = GangDecider.countFailedAttempts(goal);
    Deque<Integer> offered = new ArrayDeque<>(workerIds);
    for (int index = 0; index < count; index++) {
      boolean isStarted = restartOnLastWorker(index, failureCount);
      while (!isStarted && !offered.isEmpty()) {
        isStarted = edit.startGangTask(index, failureCount, offered.remove());
      }
      if (!isStarted) {
        edit.discardWrite();
        return;
      }
    }
  }

  /** A new address would change the templates that list the gang, and cause another restart. */
  private boolean restartOnLastWorker(int index, int failureCount) {
    Slot slot = goal.job().slots().get(index);
    if (slot == null || !goal.target().getForChangedInputs()) {
      return false;
    }
    int workerId = slot.getLastEnd().getWorkerId();
    return slot.getLastEnd().getReason() == StopReason.UPDATED
        && !edit.mustLeave(slot, workerId)
        && edit.startGangTask(index, failureCount, workerId);
  }

  private Deque<Integer> listDestinations() {
    return tracked.destinations == null
        ? new ArrayDeque<>()
        : tracked.destinations.listWorkers(
            proposed.getState(), goal, table.getCount(SlotFlag.MOVING));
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
  private boolean startPinnedVacancy(SlotClassifier classifier, Vacancies vacancies, int workerId) {
    for (int index : new SlotReservations(proposed, goal, tracked).listPinnedVacancies(workerId)) {
      if (!edit.hasEdited(index)) {
        table.refreshSlot(classifier, index);
        // A slot that cannot start the stable version there may still become a canary.
        return (table.hasFlag(index, SlotFlag.LOCAL_VACANCY) && startOnOwnWorker(index))
            || (!table.hasFlag(index, vacancies.flag())
                && vacancies.containsSlot(index)
                && isCandidate(index, vacancies.version())
                && startTask(index, vacancies.version(), workerId));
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

  boolean startOnOwnWorker(int index) {
    Slot slot = goal.job().slots().get(index);
    int workerId = goal.findOwnWorkerId(proposed.getState(), index, slot);
    if (!edit.mustLeave(slot, workerId) && startTask(index, getVacancyVersion(index), workerId)) {
      return true;
    }
    recordRefusal(index, SlotFlag.LOCAL_VACANCY);
    if (table.hasFlag(index, SlotFlag.RETAINED) && !goal.isHeld()) {
      // The slot is about to end, so it neither waits for capacity nor preempts.
      recordRefusal(index, SlotFlag.STABLE_VACANCY);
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
        : missingCanaryCount >= 0 || !table.hasFlag(index, SlotFlag.UPDATE_PENDING);
  }

  private boolean isCandidate(int index, JobVersion version) {
    return table.hasFlag(index, SlotFlag.CANARY_CANDIDATE)
        && version.getRevision() == goal.target().getRevision();
  }

  private JobVersion getVacancyVersion(int index) {
    return table.hasFlag(index, SlotFlag.STABLE_VACANCY) ? goal.stable() : goal.target();
  }

  /** A rollback restores {@code flag}, so that the repeated step attempts the slot again. */
  private void recordRefusal(int index, SlotFlag flag) {
    hasRefusals = true;
    table.recordRefusal(index, flag);
    proposed.addUndoAction(() -> table.invalidateSlot(index));
  }
}
