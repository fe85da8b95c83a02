package dev.tiller.core.scheduler;

import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Plan;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/** The search for the workers of one evaluation. Leaves the capacities as it found them. */
final class PlanSearch {
  /** The workers that share one value of the spread attribute. */
  private record SpreadGroup(CandidatePool pool, int taskCount, int tieBreaker)
      implements Comparable<SpreadGroup> {
    @Override
    public int compareTo(SpreadGroup other) {
      return taskCount != other.taskCount
          ? Integer.compare(taskCount, other.taskCount)
          : Integer.compare(tieBreaker, other.tieBreaker);
    }
  }

  /** A constraint that accepts at most 1/SELECTIVITY of the workers has them listed. */
  private static final int SELECTIVITY = 16;

  private final Evaluation evaluation;
  private final WorkerCapacities capacities;
  private final AttributeIndex attributes;
  private final RandomGenerator random;
  private final WorkerUsage demand;
  private final ConstraintFilter[] filters;
  private final boolean distinctHosts;
  private final IntPredicate isEligible = this::isEligible;
  private final IntArrayList chosenWorkerIds = new IntArrayList();
  private final IntArrayList excludedWorkerIds = new IntArrayList();

  PlanSearch(
      Evaluation evaluation,
      WorkerCapacities capacities,
      AttributeIndex attributes,
      RandomGenerator random) {
    this.evaluation = evaluation;
    this.capacities = capacities;
    this.attributes = attributes;
    this.random = random;
    demand = Fit.getDemand(evaluation.getResources());
    filters = attributes.getFilters(evaluation.getPlacement());
    distinctHosts = Fit.requiresDistinctHosts(evaluation.getPlacement());
  }

  /**
   * Call once. It may reorder {@code workerIds}. The plan has a blocked reason only if {@code
   * explainsFailure}.
   */
  Plan createPlan(IntArrayList workerIds, boolean explainsFailure) {
    try {
      placeTasks(workerIds);
      Plan.Builder plan = Plan.newBuilder().setEvaluationId(evaluation.getId());
      for (int i = 0; i < chosenWorkerIds.size(); i++) {
        plan.addWorkerIds(chosenWorkerIds.getInt(i));
      }
      if (explainsFailure && !isComplete()) {
        plan.setBlockedReason(
            BlockedReason.describeFailures(attributes.getWorkerIds(), capacities, filters, demand));
      }
      return plan.build();
    } finally {
      for (int i = 0; i < chosenWorkerIds.size(); i++) {
        capacities.releaseCapacity(chosenWorkerIds.getInt(i), demand);
      }
      for (int i = 0; i < excludedWorkerIds.size(); i++) {
        capacities.setExcluded(excludedWorkerIds.getInt(i), false);
      }
    }
  }

  private void placeTasks(IntArrayList workerIds) {
    if (distinctHosts) {
      for (int i = 0; i < evaluation.getOccupiedWorkerIdsCount(); i++) {
        excludeWorker(evaluation.getOccupiedWorkerIds(i));
      }
    }
    var avoidedWorkerIds = new IntArrayList();
    for (int i = 0; i < evaluation.getAvoidedWorkerIdsCount(); i++) {
      if (excludeWorker(evaluation.getAvoidedWorkerIds(i))) {
        avoidedWorkerIds.add(evaluation.getAvoidedWorkerIds(i));
      }
    }
    if (evaluation.getPlacement().getSpread().isEmpty()) {
      fillPool(new CandidatePool(findCandidates(workerIds)));
    } else {
      spreadTasks(findCandidates(workerIds));
    }
    if (!isComplete()) {
      for (int i = 0; i < avoidedWorkerIds.size(); i++) {
        capacities.setExcluded(avoidedWorkerIds.getInt(i), false);
      }
      fillPool(new CandidatePool(avoidedWorkerIds));
    }
  }

  /** Returns false if the worker is already excluded, or is not in the planner's snapshot. */
  private boolean excludeWorker(int workerId) {
    if (!attributes.containsWorker(workerId) || capacities.isExcluded(workerId)) {
      return false;
    }
    capacities.setExcluded(workerId, true);
    excludedWorkerIds.add(workerId);
    return true;
  }

  /** Returns the shortest available list that contains every feasible worker. */
  private IntArrayList findCandidates(IntArrayList workerIds) {
    IntArrayList candidates = workerIds;
    for (ConstraintFilter filter : filters) {
      IntArrayList accepted = filter.findAcceptedWorkerIds(candidates.size() / SELECTIVITY);
      if (accepted != null && accepted.size() < candidates.size()) {
        candidates = accepted;
      }
    }
    return candidates;
  }

  private void fillPool(CandidatePool pool) {
    boolean placed = true;
    while (placed && !isComplete()) {
      placed = placeTask(pool);
    }
  }

  private void spreadTasks(IntArrayList candidates) {
    AttributeColumn column = attributes.getColumn(evaluation.getPlacement().getSpread());
    if (candidates.size() > attributes.getWorkerIds().size() / SELECTIVITY) {
      spreadOverValues(column, column.getValueIds(), column::getWorkerIds);
      return;
    }
    var groups = new Int2ObjectOpenHashMap<IntArrayList>();
    for (int i = 0; i < candidates.size(); i++) {
      int workerId = candidates.getInt(i);
      groups.computeIfAbsent(column.getValueId(workerId), _ -> new IntArrayList()).add(workerId);
    }
    spreadOverValues(column, new IntArrayList(groups.keySet()), groups::get);
  }

  /** Places each task in the group with the fewest tasks of the job, among those where it fits. */
  private void spreadOverValues(
      AttributeColumn column, IntArrayList valueIds, IntFunction<IntArrayList> getWorkerIds) {
    var taskCountsByValueId = new Int2IntOpenHashMap();
    for (int i = 0; i < evaluation.getOccupiedWorkerIdsCount(); i++) {
      int workerId = evaluation.getOccupiedWorkerIds(i);
      if (attributes.containsWorker(workerId)) {
        taskCountsByValueId.addTo(column.getValueId(workerId), 1);
      }
    }
    // Values without a task come first, in random order, so a small job visits only a few values.
    var groups = new PriorityQueue<SpreadGroup>();
    for (int i = 0; i < valueIds.size() && !isComplete(); i++) {
      int valueId = valueIds.set(i + random.nextInt(valueIds.size() - i), valueIds.getInt(i));
      valueIds.set(i, valueId);
      var pool = new CandidatePool(getWorkerIds.apply(valueId));
      int taskCount = taskCountsByValueId.get(valueId);
      if (taskCount > 0 || placeTask(pool)) {
        groups.add(new SpreadGroup(pool, Math.max(1, taskCount), random.nextInt()));
      }
    }
    while (!isComplete() && !groups.isEmpty()) {
      SpreadGroup group = groups.remove();
      if (placeTask(group.pool())) {
        groups.add(new SpreadGroup(group.pool(), group.taskCount() + 1, group.tieBreaker()));
      }
    }
  }

  private boolean placeTask(CandidatePool pool) {
    int workerId = pool.chooseWorker(isEligible, demand, capacities, random);
    if (workerId == CandidatePool.NO_WORKER) {
      return false;
    }
    capacities.allocateCapacity(workerId, demand);
    chosenWorkerIds.add(workerId);
    if (distinctHosts) {
      capacities.setExcluded(workerId, true);
      excludedWorkerIds.add(workerId);
    }
    return true;
  }

  private boolean isEligible(int workerId) {
    if (!capacities.acceptsDemand(workerId, demand)) {
      return false;
    }
    for (ConstraintFilter filter : filters) {
      if (!filter.acceptsWorker(workerId)) {
        return false;
      }
    }
    return true;
  }

  private boolean isComplete() {
    return chosenWorkerIds.size() >= evaluation.getTaskCount();
  }
}
