package dev.tiller.core.planner;

import com.google.common.primitives.Doubles;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slots;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds workers to reserve for a job that later, smaller jobs keep overtaking. A worker qualifies
 * if such a job runs on it, and if the task would fit beside the services that came before it.
 */
public final class ReservationSearch {
  static final int SAMPLE_SIZE = 256;

  private record Choice(int workerId, double shortfall) {}

  private ReservationSearch() {}

  /** Returns the workers of a random sample that are nearest to a fit. Reorders {@code hostIds}. */
  static List<Integer> findWorkers(Candidates candidates, IntArrayList hostIds) {
    int maxCount = candidates.evaluation.getReservationCount();
    List<Choice> choices = new ArrayList<>();
    for (int i = 0; maxCount > 0 && i < Math.min(SAMPLE_SIZE, hostIds.size()); i++) {
      WorkerState worker = candidates.getWorker(candidates.drawElement(hostIds, i));
      boolean isOwn =
          worker.worker().getHold().getJobName().equals(candidates.evaluation.getJobName());
      if (!isOwn && isOvertaken(candidates, worker)) {
        choices.add(new Choice(worker.id(), computeShortfall(candidates, worker)));
      }
    }
    return choices.stream()
        .sorted(Comparator.comparingDouble(Choice::shortfall))
        .limit(maxCount)
        .map(Choice::workerId)
        .toList();
  }

  /**
   * Returns whether the task will fit a worker of a random sample once its batch tasks have ended.
   */
  static boolean expectsCapacity(Candidates candidates, IntArrayList hostIds) {
    for (int i = 0; i < Math.min(SAMPLE_SIZE, hostIds.size()); i++) {
      WorkerState worker = candidates.getWorker(candidates.drawElement(hostIds, i));
      if (fitsBesideServices(candidates, worker, _ -> false)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the task was started after the evaluation's job began to wait. */
  static boolean isLater(Candidates candidates, AssignedSlot assigned) {
    long rank = candidates.evaluation.getRank();
    return assigned.slot().getTask().getRequestedAtMs() > Ranks.getWaitingSinceMicros(rank) / 1000
        && !assigned.jobName().equals(candidates.evaluation.getJobName())
        && PreemptibleCapacities.getVictimPriority(candidates.state, assigned.jobName())
            <= Ranks.getPriority(rank);
  }

  private static boolean isOvertaken(Candidates candidates, WorkerState worker) {
    Predicate<AssignedSlot> isLater = assigned -> isLater(candidates, assigned);
    return fitsBesideServices(candidates, worker, isLater)
        && worker.slots().stream().anyMatch(isLater);
  }

  private static boolean fitsBesideServices(
      Candidates candidates, WorkerState worker, Predicate<AssignedSlot> ignored) {
    candidates.meter.addUnits((long) PreemptibleCapacities.UNITS_PER_SLOT * worker.getSlotCount());
    int priority = Ranks.getPriority(candidates.evaluation.getRank());
    return Fit.coversDemand(
        computeAttainableCapacity(candidates.state, worker, priority, ignored), candidates.demand);
  }

  /**
   * Returns the worker's free capacity without the tasks that will end, that a job of {@code
   * priority} can preempt, or that are {@code ignored}.
   */
  public static WorkerUsage computeAttainableCapacity(
      ClusterState state, WorkerState worker, int priority, Predicate<AssignedSlot> ignored) {
    WorkerUsage attainable = worker.capacity();
    for (AssignedSlot assigned : worker.slots()) {
      if (!Slots.isStopping(assigned.slot().getTask())
          && !isBatchTask(state, assigned)
          && PreemptibleCapacities.getVictimPriority(state, assigned.jobName()) >= priority
          && !ignored.test(assigned)) {
        attainable = attainable.minus(WorkerUsage.ofSlot(assigned.slot()));
      }
    }
    return attainable;
  }

  public static boolean isBatchTask(ClusterState state, AssignedSlot assigned) {
    JobState job = state.findVisibleJob(assigned.jobName());
    return job != null && job.getSpec().getType() == JobType.BATCH;
  }

  /** Returns the fraction of the task's scarcer resource that is not free yet. */
  private static double computeShortfall(Candidates candidates, WorkerState worker) {
    WorkerUsage demand = candidates.demand;
    WorkerUsage missing = demand.minus(candidates.capacities.getFreeResources(worker.id()));
    return Doubles.max(
        missing.devices().computeMaxRatio(demand.devices()),
        (double) missing.cpuMillis() / Math.max(1, demand.cpuMillis()),
        (double) missing.memoryMib() / Math.max(1, demand.memoryMib()));
  }
}
