package dev.tiller.core.jobs.counted;

import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.model.Worker;
import dev.tiller.core.placement.search.Moves;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntIterator;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** The workers to which a rebalance has yet to move tasks. */
public final class MoveDestinations {
  /** No change of a destination wakes the job, which has no task there yet. */
  public static final int POLL_INTERVAL_MILLIS = 1_000;

  /** Beyond this many workers without room, the remaining ones are assumed to have it. */
  private static final int MAX_FULL_WORKER_COUNT = 64;

  private final Int2IntMap plannedCounts = new Int2IntLinkedOpenHashMap();
  private final long precedingTaskId;
  private final LongConsumer workMeter;

  /** A task counts as moved if its id is above {@code precedingTaskId}. */
  public MoveDestinations(Moves moves, long precedingTaskId, LongConsumer workMeter) {
    this.workMeter = workMeter;
    moves
        .workerIds()
        .forEach(workerId -> plannedCounts.mergeInt((int) workerId, 1, Math::addExact));
    this.precedingTaskId = precedingTaskId;
  }

  /** Returns how many of the remaining moves could be placed now, at most {@code limit}. */
  public int countPlaceableMoves(ClusterState state, JobGoal goal, int limit) {
    return visitPlaceableMoves(state, goal, limit, _ -> {});
  }

  /** Returns the worker of each move that could be placed now, for at most {@code limit} moves. */
  public Deque<Integer> listWorkers(ClusterState state, JobGoal goal, int limit) {
    Deque<Integer> workerIds = new ArrayDeque<>();
    visitPlaceableMoves(state, goal, limit, workerIds::add);
    return workerIds;
  }

  private int visitPlaceableMoves(ClusterState state, JobGoal goal, int limit, IntConsumer action) {
    int placeableCount = 0;
    int fullCount = 0;
    for (IntIterator workerIds = plannedCounts.keySet().iterator(); workerIds.hasNext(); ) {
      int workerId = workerIds.nextInt();
      WorkerState worker = state.findWorker(workerId);
      int remainingCount = worker == null ? 0 : countRemainingMoves(goal, worker);
      int count =
          worker != null && remainingCount > 0 && Fit.isPlaceable(worker)
              ? Math.min(remainingCount, SlotReservations.countFits(worker, goal.getSpec()))
              : 0;
      if (remainingCount <= 0) {
        workerIds.remove();
      }
      for (int index = 0; index < Math.min(count, limit - placeableCount); index++) {
        action.accept(workerId);
      }
      placeableCount += count;
      fullCount += count == 0 ? 1 : 0;
      if (placeableCount >= limit || fullCount > MAX_FULL_WORKER_COUNT) {
        return limit;
      }
    }
    return placeableCount;
  }

  /**
   * Returns false if an extra slot on {@code worker} may leave room for fewer than {@code
   * moveCount} moves, or takes the room of one if fewer remain.
   */
  boolean admitsExtraTask(ClusterState state, JobGoal goal, WorkerState worker, int moveCount) {
    return !containsWorker(worker.id())
        || SlotReservations.countFits(worker, goal.getSpec()) > countRemainingMoves(goal, worker)
        || SlotReservations.countFits(worker, goal.getSpec()) > moveCount
        || countPlaceableMoves(state, goal, moveCount + 1) > moveCount;
  }

  /** Returns whether a destination has fewer moved tasks than were planned for it. */
  public boolean hasRemainingMoves(ClusterState state, JobGoal goal) {
    return countPlaceableMoves(state, goal, 1) > 0 || !plannedCounts.isEmpty();
  }

  public boolean containsWorker(int workerId) {
    return plannedCounts.containsKey(workerId);
  }

  /** Such a worker is soon either ready or down. */
  public boolean hasDisconnectedWorker(ClusterState state) {
    return plannedCounts
        .keySet()
        .intStream()
        .mapToObj(state::findWorker)
        .anyMatch(worker -> worker != null && worker.status() == Worker.Status.DISCONNECTED);
  }

  private int countRemainingMoves(JobGoal goal, WorkerState worker) {
    workMeter.accept(1 + worker.getSlotCount() / 4);
    int remainingCount = plannedCounts.get(worker.id());
    for (AssignedSlot assigned : worker.slots()) {
      if (assigned.jobName().equals(goal.job().name())
          && assigned.slot().getTask().getId() > precedingTaskId
          && !goal.isExtra(assigned.slot().getIndex())) {
        remainingCount--;
      }
    }
    return remainingCount;
  }
}
