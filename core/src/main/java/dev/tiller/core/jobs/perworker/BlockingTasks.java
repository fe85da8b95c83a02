package dev.tiller.core.jobs.perworker;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.jobs.JobEdit;
import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.jobs.SlotFlag;
import dev.tiller.core.jobs.SlotTable;
import dev.tiller.core.jobs.rollout.StableCapacity;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.placement.PlacementRequests;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.PreemptibleCapacities;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * After a service has become a system job, the task of one slot may hold the capacity or the static
 * port that another slot needs on its own worker. This class selects the tasks that must leave.
 */
public final class BlockingTasks {
  private final ProposedState proposed;
  private final JobGoal goal;
  private final SlotTable table;

  public BlockingTasks(ProposedState proposed, JobGoal goal, SlotTable table) {
    this.proposed = proposed;
    this.goal = goal;
    this.table = table;
  }

  /** Returns whether a system job has a vacancy in a rollout that has not succeeded or failed. */
  public boolean hasRolloutVacancy() {
    Rollout.Status status = goal.job().record().getRollout().getStatus();
    return goal.strategy().hasSlotPerWorker()
        && table.getCount(SlotFlag.TARGET_VACANCY) > 0
        && (status == Rollout.Status.RUNNING || status == Rollout.Status.AWAITING_PROMOTION);
  }

  /**
   * Returns whether the worker's slot is a vacancy that fits once the job's old tasks have left. No
   * old task may start on such a worker.
   */
  public boolean isWorkerReserved(int workerId) {
    return table.hasFlag(workerId, SlotFlag.TARGET_VACANCY)
        && hasRolloutVacancy()
        && findBlockingSlots(workerId) != null;
  }

  /**
   * Returns the slots whose tasks are to stop now, all on one worker. At most one slot more than
   * {@code max_parallel} is then unavailable. After the promotion, the slots that the system job
   * does not have are outside that limit, as in a scale-down.
   */
  public List<Slot> selectSlotsToStop(PlacementRequests placements) {
    int maxParallel = goal.getSpec().getUpdate().getMaxParallel();
    long allowedCount =
        maxParallel == 0 ? Long.MAX_VALUE : Math.max(0, maxParallel + 1L - countUnavailableSlots());
    for (int workerId : listSharedWorkers()) {
      List<Slot> blockingSlots = findBlockingSlots(workerId);
      if (blockingSlots == null || blockingSlots.isEmpty()) {
        continue;
      }
      List<Slot> activeSlots =
          blockingSlots.stream().filter(slot -> !Slots.isStopping(slot.getTask())).toList();
      if (!activeSlots.isEmpty() && hasCompetingJob(placements, workerId, blockingSlots)) {
        continue;
      }
      if (goal.isLimitedToCanaries()) {
        // These slots restart on other workers, which renews the budget for the remaining ones.
        return activeSlots.stream().limit(allowedCount).toList();
      } else if (activeSlots.stream().filter(this::isRegular).count() <= allowedCount) {
        return activeSlots;
      }
    }
    return List.of();
  }

  private long countUnavailableSlots() {
    long count = table.getCount(SlotFlag.UNAVAILABLE);
    if (!goal.isLimitedToCanaries()) {
      return count;
    }
    proposed.addWork(goal.job().slots().size() / 4);
    return count
        + goal.job().slots().toList().stream()
            .filter(slot -> !isRegular(slot) && !goal.strategy().isExempt(goal.job(), slot))
            .filter(slot -> !slot.getTask().getHealthy() || Slots.isStopping(slot.getTask()))
            .count();
  }

  /**
   * Lists the workers that have both a vacancy and another slot's task. The vacancies that count
   * against the budget come first.
   */
  private int[] listSharedWorkers() {
    proposed.addWork(
        (table.getCount(SlotFlag.ON_OTHER_WORKER) + table.getCount(SlotFlag.TARGET_VACANCY)) / 4);
    IntSet occupiedWorkerIds =
        IntOpenHashSet.toSet(
            table
                .streamIndexes(SlotFlag.ON_OTHER_WORKER)
                .map(index ->
                    Objects.requireNonNull(goal.job().slots().get(index)).getTask().getWorkerId()));
    return IntStream.concat(
            table.streamIndexes(SlotFlag.UNAVAILABLE), table.streamIndexes(SlotFlag.TARGET_VACANCY))
        .filter(index ->
            table.hasFlag(index, SlotFlag.TARGET_VACANCY) && occupiedWorkerIds.contains(index))
        .distinct()
        .limit(JobEdit.MAX_SLOT_COUNT)
        .toArray();
  }

  /**
   * Returns the job's slots that must leave the worker before the target version fits there, or
   * null if it would not fit without any of them. A system job preempts only on a worker without
   * its own tasks, so all of them must leave if it needs the capacity of preemptible tasks.
   */
  private @Nullable List<Slot> findBlockingSlots(int workerId) {
    WorkerState worker = proposed.getState().findWorker(workerId);
    if (worker == null) {
      return null;
    }
    proposed.addWork(worker.getSlotCount());
    JobSpec spec = goal.getSpec();
    Resources resources = spec.getTask().getResources();
    boolean requiresDistinctHosts = Fit.requiresDistinctHosts(spec.getPlacement());
    WorkerUsage free = Fit.getFreeResources(worker);
    WorkerUsage freeAfterPreemption = free;
    List<Slot> blockingSlots = new ArrayList<>();
    List<Slot> otherOwnSlots = new ArrayList<>();
    for (AssignedSlot assigned : worker.slots()) {
      boolean holdsStaticPort = StableCapacity.holdsStaticPort(assigned.slot(), resources);
      if (!assigned.jobName().equals(goal.job().name())) {
        if (holdsStaticPort) {
          return null;
        } else if (PreemptibleCapacities.getVictimPriority(proposed.getState(), assigned.jobName())
            < spec.getPriority()) {
          freeAfterPreemption = freeAfterPreemption.plus(WorkerUsage.ofSlot(assigned.slot()));
        }
      } else if (holdsStaticPort
          || requiresDistinctHosts
          || Slots.isStopping(assigned.slot().getTask())) {
        blockingSlots.add(assigned.slot());
        free = free.plus(WorkerUsage.ofSlot(assigned.slot()));
      } else {
        otherOwnSlots.add(assigned.slot());
      }
    }
    WorkerUsage demand = Fit.getDemand(resources);
    otherOwnSlots.sort(Comparator.comparing(this::isRegular).thenComparingInt(Slot::getIndex));
    for (Slot slot : otherOwnSlots) {
      if (!Fit.coversDemand(free, demand)) {
        blockingSlots.add(slot);
        free = free.plus(WorkerUsage.ofSlot(slot));
      }
    }
    return Fit.coversDemand(addUsage(freeAfterPreemption, blockingSlots), demand)
        ? blockingSlots
        : null;
  }

  private static WorkerUsage addUsage(WorkerUsage initial, List<Slot> slots) {
    return slots.stream().map(WorkerUsage::ofSlot).reduce(initial, WorkerUsage::plus);
  }

  /**
   * Returns whether a blocked job that this job cannot preempt would take the worker's capacity
   * before the last of {@code blockingSlots} has ended. Nothing holds that capacity.
   */
  private boolean hasCompetingJob(
      PlacementRequests placements, int workerId, List<Slot> blockingSlots) {
    WorkerState worker = Objects.requireNonNull(proposed.getState().findWorker(workerId));
    return blockingSlots.size() > 1
        && placements.hasCompetingJob(
            goal.job(),
            worker,
            addUsage(Fit.getFreeResources(worker), blockingSlots.subList(1, blockingSlots.size())));
  }

  private boolean isRegular(Slot slot) {
    return table.hasFlag(slot.getIndex(), SlotFlag.REGULAR);
  }
}
