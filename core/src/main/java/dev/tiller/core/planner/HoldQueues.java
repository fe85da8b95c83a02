package dev.tiller.core.planner;

import dev.tiller.core.model.Hold;
import dev.tiller.core.model.Resources;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a worker's hold queue: its active hold, and the holds of the later jobs that also await
 * victims on it. Thread-safe.
 */
public final class HoldQueues {
  /** Bounds the size of a worker's record. */
  private static final int MAX_HOLD_COUNT = 32;

  private HoldQueues() {}

  /** Returns the worker's holds in ascending order of rank, the active one first. */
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

  /** Returns the hold for which victims of {@code jobName} are exiting on {@code worker}. */
  public static @Nullable Hold findPreemptionHold(WorkerState worker, String jobName) {
    for (Hold hold : listHolds(worker)) {
      if (hold.getJobName().equals(jobName) && hold.getAwaitedTaskCount() > 0) {
        return hold;
      }
    }
    return null;
  }

  /** Returns how many of the tasks that {@code hold} awaits are not on {@code worker} yet. */
  public static int countUnplacedTasks(WorkerState worker, Hold hold) {
    return Math.max(0, hold.getAwaitedTaskCount() - countPlacedTasks(worker, hold));
  }

  /** Returns how many tasks the job of {@code hold} has got on {@code worker} since it began. */
  public static int countPlacedTasks(WorkerState worker, Hold hold) {
    int count = 0;
    for (AssignedSlot assigned : worker.slots()) {
      if (assigned.slot().getTask().getId() > hold.getLastTaskId()
          && assigned.jobName().equals(hold.getJobName())) {
        count++;
      }
    }
    return count;
  }

  /**
   * Returns whether a job may preempt behind {@code earlierHolds}. A task with a static port may
   * not, because an earlier job could take that port after the victims have been stopped.
   */
  public static boolean mayEnqueue(List<Hold> earlierHolds, Resources resources) {
    return !earlierHolds.isEmpty()
        && earlierHolds.size() < MAX_HOLD_COUNT
        && earlierHolds.getFirst().getAwaitedTaskCount() > 0
        && resources.getStaticPortsList().stream().allMatch(port -> port == 0);
  }
}
