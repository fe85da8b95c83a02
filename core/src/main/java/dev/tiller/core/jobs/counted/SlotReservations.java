package dev.tiller.core.jobs.counted;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.JobEdit;
import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.jobs.SlotFlag;
import dev.tiller.core.jobs.SlotTable;
import dev.tiller.core.jobs.TrackedJob;
import dev.tiller.core.jobs.Vacancies;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.SlotVolumes;
import dev.tiller.core.state.WorkerState;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a slot that can run anywhere from taking the capacity that another slot of its job needs on
 * one worker: an empty slot whose volume is there, or one that a rebalance is to move there.
 */
public final class SlotReservations {
  /** An extra slot that also serves one of these does not wait for a rebalance. */
  private static final long OTHER_SURGE_FLAGS =
      SlotFlag.createMask(SlotFlag.DRAINING, SlotFlag.MISPLACED);

  private final ProposedState proposed;
  private final JobGoal goal;
  private final SlotTable table;
  private final @Nullable MoveDestinations destinations;

  public SlotReservations(ProposedState proposed, JobGoal goal, TrackedJob tracked) {
    this.proposed = proposed;
    this.goal = goal;
    this.table = tracked.table;
    boolean surgesForRebalance =
        table.hasAny(SlotFlag.UNBALANCED.mask | SlotFlag.MOVING.mask)
            && !table.hasAny(OTHER_SURGE_FLAGS);
    this.destinations = surgesForRebalance ? tracked.destinations : null;
  }

  /**
   * Returns whether a slot without a volume on {@code worker} may start {@code spec} there.
   *
   * @param isPlaced accepts the indexes of the slots that need no room, although they are empty in
   *     the state
   */
  public boolean admitsTask(WorkerState worker, JobSpec spec, IntPredicate isPlaced) {
    long reservedCount =
        mayHaveWaitingSlots()
            ? listWaitingSlots(worker).stream()
                .filter(slot -> !isPlaced.test(slot.getIndex()))
                .count()
            : 0;
    return reservedCount == 0 || countFits(worker, spec) > reservedCount;
  }

  /**
   * Returns whether an extra slot on {@code worker} leaves room for the tasks that a rebalance is
   * moving, and for at least one.
   *
   * @param unwrittenCount the tasks that have been placed, but are not in the state yet
   */
  public boolean admitsExtraTask(WorkerState worker, int unwrittenCount) {
    int requiredCount = Math.max(1, table.getCount(SlotFlag.MOVING)) + unwrittenCount;
    return destinations == null
        || destinations.admitsExtraTask(proposed.getState(), goal, worker, requiredCount);
  }

  private boolean hasOnlyExtraSlots(Vacancies vacancies) {
    return goal.isExtra(vacancies.findNext(0));
  }

  /**
   * Returns whether a vacancy may start on the worker: a pinned one, or any of {@code vacancies}.
   */
  public boolean acceptsWorker(int workerId, Vacancies vacancies) {
    JobSpec spec = vacancies.version().getSpec();
    WorkerState worker = proposed.getState().findWorker(workerId);
    return worker != null
        && (destinations == null || !hasOnlyExtraSlots(vacancies) || admitsExtraTask(worker, 0))
        && (admitsTask(worker, spec, _ -> false) || !listPinnedVacancies(workerId).isEmpty());
  }

  /** Returns the indexes of the vacancies whose volumes are on the worker. */
  public List<Integer> listPinnedVacancies(int workerId) {
    WorkerState worker = mayHaveWaitingSlots() ? proposed.getState().findWorker(workerId) : null;
    return worker == null
        ? List.of()
        : listWaitingSlots(worker).stream()
            .map(Slot::getIndex)
            .filter(index ->
                table.hasFlag(index, SlotFlag.TARGET_VACANCY)
                    || table.hasFlag(index, SlotFlag.STABLE_VACANCY))
            .toList();
  }

  /** Returns the workers that the next slots of a scale-up would need for themselves alone. */
  public List<Integer> listWorkersOfRemovedSlots(JobSpec spec) {
    if (!mayHaveWaitingSlots()
        || !Fit.isOnePerWorker(spec.getPlacement(), spec.getTask().getResources())) {
      return List.of();
    }
    int count = goal.getSpec().getCount();
    List<Integer> workerIds =
        IntStream.range(count, count + JobEdit.MAX_SLOT_COUNT)
            .mapToObj(goal.job().slots()::get)
            .filter(Objects::nonNull)
            .filter(goal::isPinned)
            .map(slot -> goal.findOwnWorkerId(proposed.getState(), slot.getIndex(), slot))
            .filter(workerId -> workerId >= 0)
            .toList();
    proposed.addWork((long) Work.WORKER_LOOKUP_BY_NAME * workerIds.size());
    return workerIds;
  }

  /** Returns a suffix for the job's blocked reason, which is empty if nothing is reserved. */
  public String describeReservations(Vacancies vacancies) {
    if (destinations != null && hasOnlyExtraSlots(vacancies)) {
      return "; the extra slot must leave room for the task that the rebalance moves, so add capacity or set max_surge to 0";
    }
    return mayHaveWaitingSlots()
        ? "; a worker is also held for the empty slots whose volumes it has"
        : "";
  }

  /** Returns how many more tasks of {@code spec} the worker's capacity and ports allow. */
  static int countFits(WorkerState worker, JobSpec spec) {
    Resources resources = spec.getTask().getResources();
    int fitCount = Fit.countFits(Fit.getFreeResources(worker), Fit.getDemand(resources));
    if (!Fit.isOnePerWorker(spec.getPlacement(), resources)) {
      return fitCount;
    }
    return Fit.hasOtherSlot(worker, spec.getName(), -1)
            || resources.getStaticPortsList().stream().anyMatch(worker::usesPort)
        ? 0
        : Math.min(1, fitCount);
  }

  private boolean mayHaveWaitingSlots() {
    JobState job = goal.job();
    return goal.usesVolumes()
        && !goal.strategy().hasSlotPerWorker()
        && job.getSummary().getLiveSlotCount() != job.slots().size();
  }

  /** A service's slot that was given up runs again with the next version, so it is included. */
  private List<Slot> listWaitingSlots(WorkerState worker) {

    List<Slot> slots = SlotVolumes.streamSlots(goal.job(), worker).toList();
    proposed.addWork(Work.WORKER_LOOKUP_BY_NAME + slots.size());
    return slots.stream()
        .filter(slot ->
            !slot.hasTask()
                && slot.getIndex() < goal.getSpec().getCount()
                && goal.isPinned(slot)
                && !hasEnded(slot.getIndex()))
        .toList();
  }

  private boolean hasEnded(int index) {
    return goal.strategy().runsToCompletion()
        && (table.hasFlag(index, SlotFlag.COMPLETED) || table.hasFlag(index, SlotFlag.ABANDONED));
  }
}
