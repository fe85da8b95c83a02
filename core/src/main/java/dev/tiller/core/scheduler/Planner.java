package dev.tiller.core.scheduler;

import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Plan;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.IntTrie;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/**
 * Chooses workers for the tasks of an evaluation, from a snapshot of the cluster. A task that fits
 * on any worker is placed. Confined to one thread.
 */
public final class Planner {
  /** Longer than a plan normally takes to be checked, committed and applied. */
  private static final long RESERVATION_NANOS = 20_000_000;

  private static final int MAX_RESERVATION_COUNT = 4096;

  private record Reservation(Plan plan, WorkerUsage demand, long createdAtNanos) {}

  private final RandomGenerator random;
  private final WorkerCapacities capacities = new WorkerCapacities();
  private final AttributeIndex attributes = new AttributeIndex();
  private final ArrayDeque<Reservation> reservations = new ArrayDeque<>();
  private IntTrie<WorkerState> workers = IntTrie.empty();

  public Planner(RandomGenerator random) {
    this.random = random;
  }

  /** Moves to {@code state}, which may be older, in time proportional to the changed workers. */
  @SuppressWarnings("ReferenceEquality")
  public void synchronizeState(ClusterState state) {
    IntTrie<WorkerState> previousWorkers = workers;
    workers = state.getWorkers();
    if (workers == previousWorkers) {
      return;
    }
    workers.forEachChangedKey(
        previousWorkers,
        workerId -> {
          WorkerState previous = previousWorkers.get(workerId);
          WorkerState current = workers.get(workerId);
          capacities.updateWorker(workerId, previous, current);
          if (previous == null || current == null || previous.info() != current.info()) {
            attributes.updateWorker(workerId, current == null ? null : current.info());
          }
        });
  }

  /** Returns a plan whose placements later plans do not count. */
  public Plan createPlan(Evaluation evaluation) {
    if (!reservations.isEmpty()) {
      Plan plan =
          createSearch(evaluation)
              .createPlan(attributes.getWorkerIds(), /* explainsFailure= */ false);
      if (plan.getWorkerIdsCount() >= evaluation.getTaskCount()) {
        return plan;
      }
      // A reservation counts twice once its plan has applied, so it must never block a task.
      while (!reservations.isEmpty()) {
        releaseOldestReservation();
      }
    }
    return createSearch(evaluation)
        .createPlan(attributes.getWorkerIds(), /* explainsFailure= */ true);
  }

  /**
   * Returns a plan whose placements later plans avoid for a short time, during which the snapshot
   * is expected to catch up. {@code nowNanos} is from a monotonic clock.
   */
  public Plan createPlanAndReserve(Evaluation evaluation, long nowNanos) {
    while (!reservations.isEmpty()
        && (reservations.size() == MAX_RESERVATION_COUNT
            || nowNanos - reservations.element().createdAtNanos() >= RESERVATION_NANOS)) {
      releaseOldestReservation();
    }
    Plan plan = createPlan(evaluation);
    WorkerUsage demand = Fit.getDemand(evaluation.getResources());
    for (int i = 0; i < plan.getWorkerIdsCount(); i++) {
      capacities.allocateCapacity(plan.getWorkerIds(i), demand);
    }
    reservations.add(new Reservation(plan, demand, nowNanos));
    return plan;
  }

  /**
   * Returns a plan without a blocked reason, for tasks that are known to fit on no worker outside
   * {@code workerIds}.
   */
  public Plan createPlanAmong(Evaluation evaluation, IntList workerIds) {
    var knownIds = IntArrayList.toList(workerIds.intStream().filter(attributes::containsWorker));
    return createSearch(evaluation).createPlan(knownIds, /* explainsFailure= */ false);
  }

  private PlanSearch createSearch(Evaluation evaluation) {
    return new PlanSearch(evaluation, capacities, attributes, random);
  }

  private void releaseOldestReservation() {
    Reservation reservation = reservations.remove();
    for (int i = 0; i < reservation.plan().getWorkerIdsCount(); i++) {
      capacities.releaseCapacity(reservation.plan().getWorkerIds(i), reservation.demand());
    }
  }
}
