package dev.tiller.core.planner;

import dev.tiller.core.model.Hold;
import dev.tiller.core.model.Resources;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a worker's holds, which are the part of the ledger that planners see. Thread-safe. */
public final class HoldQueues {
  /** Bounds the size of a worker's record. */
  private static final int MAX_HOLD_COUNT = 32;

  private HoldQueues() {}

  /** Returns the worker's holds in ascending order of rank. */
  public static List<Hold> listHolds(WorkerState worker) {
    List<Hold> holds = new ArrayList<>();
    if (worker.hasHold()) {
      holds.add(worker.worker().getHold());
      holds.addAll(worker.worker().getQueuedHoldsList());
    }
    return holds;
  }

  /** Returns the holds of other jobs that get the worker's capacity before {@code rank}. */
  public static List<Hold> listEarlierHolds(WorkerState worker, String jobName, long rank) {
    List<Hold> holds = listHolds(worker);
    holds.removeIf(hold -> hold.getRank() > rank || hold.getJobName().equals(jobName));
    return holds;
  }

  /** Returns the free capacity that the earlier holds leave to a job. An amount may be negative. */
  public static WorkerUsage getUnheldResources(WorkerState worker, String jobName, long rank) {
    WorkerUsage free = Fit.getFreeResources(worker);
    return worker.hasHold()
        ? free.minus(sumDemand(worker, listEarlierHolds(worker, jobName, rank)))
        : free;
  }

  /** Returns the capacity that {@code holds} keep. A hold for a static port keeps all of it. */
  public static WorkerUsage sumDemand(WorkerState worker, List<Hold> holds) {
    WorkerUsage sum = WorkerUsage.NONE;
    for (Hold hold : holds) {
      if (!hold.hasResources() || hasStaticPort(hold.getResources())) {
        return worker.capacity();
      }
      sum = sum.plus(Fit.getDemand(hold.getResources()).times(countUnplacedTasks(worker, hold)));
    }
    return sum;
  }

  /** Returns the hold for which victims of {@code jobName} are exiting on {@code worker}. */
  public static @Nullable Hold findPreemptionHold(WorkerState worker, String jobName) {
    for (Hold hold : listHolds(worker)) {
      if (hold.getJobName().equals(jobName) && hold.getAwaitedTaskCount() > 0) {
        return hold;
      }
    }
    return null;
  }

  /** Returns how many of the tasks of {@code hold}, which has at least one, are not placed yet. */
  public static int countUnplacedTasks(WorkerState worker, Hold hold) {
    int count = Math.max(1, hold.getAwaitedTaskCount() + hold.getReservedTaskCount());
    for (AssignedSlot assigned : worker.slots()) {
      if (assigned.slot().getTask().getId() > hold.getLastTaskId()
          && assigned.jobName().equals(hold.getJobName())) {
        count--;
      }
    }
    return Math.max(0, count);
  }

  /**
   * Returns whether a job may preempt behind {@code earlierHolds}. A task with a static port may
   * not, because an earlier job could take that port after the victims have been stopped.
   */
  public static boolean mayEnqueue(List<Hold> earlierHolds, Resources resources) {
    return !earlierHolds.isEmpty()
        && earlierHolds.size() < MAX_HOLD_COUNT
        && !hasStaticPort(resources);
  }

  private static boolean hasStaticPort(Resources resources) {
    return resources.getStaticPortsCount() > 0;
  }
}
