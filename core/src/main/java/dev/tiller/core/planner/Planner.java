package dev.tiller.core.planner;

import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.Slot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import dev.tiller.core.state.collections.IntTrie;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Answers evaluations from snapshots of the cluster. A task that fits on any worker is placed.
 * Confined to one thread.
 */
public final class Planner {
  /** Longer than a plan normally takes to be checked, committed and applied. */
  private static final long PENDING_NANOS = 20_000_000;

  private static final int MAX_PENDING_PLAN_COUNT = 4096;

  /** The count of a worker's recent tasks halves this often. */
  private static final long RECENT_HALF_LIFE_NANOS = 30_000_000_000L;

  /**
   * A plan whose placements the snapshot lacks so far, and which later plans avoid.
   *
   * @param slots the job's slots in the snapshot that the plan was made from
   */
  private record PendingPlan(
      Plan plan, String jobName, IntTrie<Slot> slots, WorkerUsage demand, long createdAtNanos) {}

  private final RandomGenerator random;
  private final WorkMeter meter;
  private final WorkerCapacities capacities = new WorkerCapacities();
  private final AttributeIndex attributes;
  private final PreemptibleCapacities preemptibleCapacities;
  private final OccupancyCache occupancies;
  private final ArrayDeque<PendingPlan> pendingPlans = new ArrayDeque<>();
  private ClusterState state = ClusterState.EMPTY;
  private long halfLifeIndex;

  public Planner(RandomGenerator random, Effort effort) {
    this.random = random;
    this.meter = new WorkMeter(effort);
    this.attributes = new AttributeIndex(meter);
    this.occupancies = new OccupancyCache(meter);
    this.preemptibleCapacities = new PreemptibleCapacities(meter);
  }

  /**
   * Returns null if the search exceeds this planner's effort. {@code snapshot} may be older than
   * the previous one. {@code nowNanos} is from a monotonic clock.
   */
  public @Nullable Plan createPlan(ClusterState snapshot, Evaluation evaluation, long nowNanos) {
    synchronizeState(snapshot);
    advanceTime(nowNanos);
    meter.resetCounts();
    Plan plan;
    try {
      plan = searchWorkers(evaluation);
    } catch (WorkMeter.LimitExceededException _) {
      return null;
    }
    if (plan.getWorkerIdsCount() > 0) {
      WorkerUsage demand = Fit.getDemand(evaluation.getResources());
      for (int i = 0; i < plan.getWorkerIdsCount(); i++) {
        capacities.allocateCapacity(plan.getWorkerIds(i), demand);
      }
      String jobName = evaluation.getJobName();
      pendingPlans.add(new PendingPlan(plan, jobName, getSlots(jobName), demand, nowNanos));
    }
    return plan;
  }

  private Plan searchWorkers(Evaluation evaluation) {
    boolean placesTasks = evaluation.getKind() == Evaluation.Kind.TASKS;
    if (evaluation.getKind() == Evaluation.Kind.SYSTEM_TASKS) {
      releasePendingPlans();
    }
    Plan.Builder plan =
        Plan.newBuilder().setEvaluationId(evaluation.getId()).setSequence(state.getSequence());
    try (var candidates =
        new Candidates(evaluation, state, capacities, attributes, meter, random)) {
      candidates.markWorkers(occupancies);
      if (evaluation.getKind() == Evaluation.Kind.MOVES) {
        return plan.addAllMisplacedTaskIds(new MoveSearch(candidates).findMisplacedTasks())
            .addAllWorkerIds(candidates.getChosenWorkerIds())
            .build();
      }
      var search = new PlanSearch(candidates, preemptibleCapacities);
      if (evaluation.getKind() == Evaluation.Kind.DESTINATIONS) {
        search.placeTasks();
        return plan.addAllWorkerIds(candidates.getChosenWorkerIds()).build();
      }
      if (!placesTasks
          || search.placeTasks()
          || pendingPlans.isEmpty()
          || candidates.listWorkers().isEmpty()) {
        return search.completePlan(plan).build();
      }
    }
    // A pending plan may never be committed, so it must not block a task.
    releasePendingPlans();
    return searchWorkers(evaluation);
  }

  /** Takes time in proportion to the changed workers. */
  @SuppressWarnings("ReferenceEquality")
  public void synchronizeState(ClusterState snapshot) {
    IntTrie<WorkerState> previousWorkers = state.getWorkers();
    IntTrie<WorkerState> workers = snapshot.getWorkers();
    state = snapshot;
    if (workers == previousWorkers) {
      return;
    }
    workers.forEachChangedKey(
        previousWorkers,
        workerId -> {
          WorkerState previous = previousWorkers.get(workerId);
          WorkerState current = workers.get(workerId);
          capacities.updateWorker(workerId, previous, current);
          preemptibleCapacities.invalidateWorker(workerId);
          if (previous == null
              || current == null
              || (previous.info() != current.info() && !previous.info().equals(current.info()))) {
            attributes.updateWorker(workerId, current == null ? null : current.info());
          }
        });
  }

  /** Drops the references to older states. A planner that has seen none stays as it is. */
  public void releaseOldStates(ClusterState snapshot, long nowNanos) {
    if (!state.equals(ClusterState.EMPTY)) {
      synchronizeState(snapshot);
      advanceTime(nowNanos);
    }
  }

  private void advanceTime(long nowNanos) {
    preemptibleCapacities.setTime(nowNanos);
    occupancies.setTime(nowNanos);
    long halvingCount = Math.floorDiv(nowNanos, RECENT_HALF_LIFE_NANOS) - halfLifeIndex;
    if (halvingCount != 0) {
      halfLifeIndex += halvingCount;
      releasePendingPlans();
      capacities.decayRecentTaskCounts(Math.abs(halvingCount));
    }
    while (!pendingPlans.isEmpty() && isOver(pendingPlans.element(), nowNanos)) {
      releaseOldestPlan();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isOver(PendingPlan pending, long nowNanos) {
    return pendingPlans.size() >= MAX_PENDING_PLAN_COUNT
        || nowNanos - pending.createdAtNanos() >= PENDING_NANOS
        || getSlots(pending.jobName()) != pending.slots();
  }

  private IntTrie<Slot> getSlots(String jobName) {
    JobState job = state.findJob(jobName);
    return job == null ? IntTrie.empty() : job.slots();
  }

  private void releasePendingPlans() {
    while (!pendingPlans.isEmpty()) {
      releaseOldestPlan();
    }
  }

  private void releaseOldestPlan() {
    PendingPlan pending = pendingPlans.remove();
    for (int i = 0; i < pending.plan().getWorkerIdsCount(); i++) {
      capacities.releaseCapacity(pending.plan().getWorkerIds(i), pending.demand());
    }
  }
}
