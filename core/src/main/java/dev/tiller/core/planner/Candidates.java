package dev.tiller.core.planner;

import static dev.tiller.core.planner.WorkerCapacities.AVOIDED;
import static dev.tiller.core.planner.WorkerCapacities.CONFLICTING;
import static dev.tiller.core.planner.WorkerCapacities.FAILED;
import static dev.tiller.core.planner.WorkerCapacities.FAULTY;
import static dev.tiller.core.planner.WorkerCapacities.HELD;
import static dev.tiller.core.planner.WorkerCapacities.OCCUPIED;
import static dev.tiller.core.planner.WorkerCapacities.PORT_IN_USE;
import static dev.tiller.core.planner.WorkerCapacities.UNRESPONSIVE;

import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Hold;
import dev.tiller.core.model.Occupancy;
import dev.tiller.core.model.RecentPlacements;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * The workers as one evaluation sees them. It marks the job's tasks and choices in the planner's
 * arrays, and {@link #close} removes the marks.
 */
final class Candidates implements AutoCloseable {
  /** A constraint that accepts at most 1/SELECTIVITY of the workers has them listed. */
  static final int SELECTIVITY = 16;

  /** Exceeds the tasks of a worker. */
  static final int RANKS_PER_PENALTY = 1 << 19;

  private static final int UNITS_PER_SLOT = 8;

  final Evaluation evaluation;
  final ClusterState state;
  final WorkerCapacities capacities;
  final AttributeIndex attributes;
  final WorkMeter meter;
  final RandomGenerator random;
  final WorkerUsage demand;
  final ConstraintFilter[] filters;
  final boolean isOnePerWorker;

  private final IntArrayList markedWorkerIds = new IntArrayList();
  private final IntArrayList peerWorkerIds = new IntArrayList();
  private final IntArrayList chosenWorkerIds = new IntArrayList();
  private final BitSet portCheckedWorkerIds = new BitSet(0);
  private final BitSet portConflictWorkerIds = new BitSet(0);
  private final Affinities affinities;
  private int ignoredFlags;

  Candidates(
      Evaluation evaluation,
      ClusterState state,
      WorkerCapacities capacities,
      AttributeIndex attributes,
      WorkMeter meter,
      RandomGenerator random) {
    this.evaluation = evaluation;
    this.state = state;
    this.capacities = capacities;
    this.attributes = attributes;
    this.meter = meter;
    this.random = random;
    demand = Fit.getDemand(evaluation.getResources());
    filters = attributes.getFilters(evaluation.getPlacement());
    affinities = Affinities.of(evaluation, state, attributes, meter);
    isOnePerWorker =
        evaluation.getKind() == Evaluation.Kind.SYSTEM_TASKS
            || Fit.isOnePerWorker(evaluation.getPlacement(), evaluation.getResources());
    ignoredFlags = WorkerCapacities.HAS_DEVICES | UNRESPONSIVE | (isOnePerWorker ? 0 : OCCUPIED);
  }

  /** Call it once, before any search. */
  void markWorkers(OccupancyCache occupancies) {
    Occupancy occupancy = evaluation.getOccupancy();
    JobState job = evaluation.hasOccupancy() ? null : state.findJob(evaluation.getJobName());
    if (job != null) {
      OccupancyCache.Counts counts = occupancies.countTasks(job, evaluation.getSlotCount());
      counts
          .lasting
          .int2IntEntrySet()
          .fastForEach(entry -> addPeers(entry.getIntKey(), entry.getIntValue()));
      markWorkers(new IntArrayList(counts.temporary.keySet()), OCCUPIED);
    }
    for (int i = 0; i < occupancy.getLastingWorkerIdsCount(); i++) {
      addPeers(occupancy.getLastingWorkerIds(i), 1);
    }
    markWorkers(occupancy.getTemporaryWorkerIdsList(), OCCUPIED);
    for (RecentPlacements recent : evaluation.getRecentPlacementsList()) {
      if (recent.getSequence() > state.getSequence()) {
        recent.getWorkerIdsList().forEach(workerId -> addPeers(workerId, 1));
      }
    }
    for (int i = 0; i < evaluation.getLeavingWorkerIdsCount(); i++) {
      removePeer(evaluation.getLeavingWorkerIds(i));
    }
    markWorkers(evaluation.getAvoidedWorkerIdsList(), AVOIDED);
    markWorkers(evaluation.getFailedWorkerIdsList(), FAILED);
    markWorkers(evaluation.getConflictingWorkerIdsList(), CONFLICTING);
  }

  private void markWorkers(List<Integer> workerIds, int flag) {
    for (int i = 0; i < workerIds.size(); i++) {
      int workerId = workerIds.get(i);
      if (attributes.containsWorker(workerId)) {
        markedWorkerIds.add(workerId);
        capacities.setFlag(workerId, flag, true);
      }
    }
  }

  private void addPeers(int workerId, int count) {
    if (attributes.containsWorker(workerId)) {
      if (capacities.getPeerCount(workerId) == 0) {
        peerWorkerIds.add(workerId);
      }
      capacities.addPeers(workerId, count);
      capacities.setFlag(workerId, OCCUPIED, true);
    }
  }

  private void removePeer(int workerId) {
    if (attributes.containsWorker(workerId) && capacities.getPeerCount(workerId) > 0) {
      capacities.addPeers(workerId, -1);
      if (capacities.getPeerCount(workerId) == 0) {
        peerWorkerIds.rem(workerId);
        markedWorkerIds.add(workerId);
      }
    }
  }

  /** Returns the workers that have a lasting or a chosen task of the job. */
  IntList getPeerWorkerIds() {
    return peerWorkerIds;
  }

  /**
   * Orders workers by the job's affinities, then by whether they have devices for which it has no
   * use, and then by their tasks of the job. 0 is the best.
   */
  int getPreferenceRank(int workerId) {
    int devicePenalty = demand.devices().isEmpty() && capacities.hasDevices(workerId) ? 1 : 0;
    return (2 * affinities.computePenalty(workerId) + devicePenalty) * RANKS_PER_PENALTY
        + capacities.getPeerCount(workerId);
  }

  IntList getChosenWorkerIds() {
    return chosenWorkerIds;
  }

  int getMissingTaskCount() {
    return evaluation.getTaskCount() - chosenWorkerIds.size();
  }

  /** Adds a task on the worker. */
  void chooseWorker(int workerId) {
    capacities.allocateCapacity(workerId, demand);
    chosenWorkerIds.add(workerId);
    addPeers(workerId, 1);
  }

  void allowAvoidedWorkers() {
    ignoredFlags |= AVOIDED;
  }

  void setUnresponsiveWorkersAllowed(boolean isAllowed) {
    ignoredFlags = isAllowed ? ignoredFlags | UNRESPONSIVE : ignoredFlags & ~UNRESPONSIVE;
  }

  void allowFailedWorkers() {
    ignoredFlags |= FAILED;
  }

  void allowFaultyWorkers() {
    ignoredFlags |= FAULTY;
  }

  /** Returns the flags that keep the job off the worker. */
  int getObstacles(int workerId) {
    int flags = capacities.getFlags(workerId) & ~ignoredFlags;
    if (evaluation.getResources().getStaticPortsCount() > 0
        && ((flags & OCCUPIED) != 0 || usesStaticPort(getWorker(workerId)))) {
      flags |= PORT_IN_USE;
    }
    return (flags & HELD) != 0 && !isHeld(getWorker(workerId)) ? flags & ~HELD : flags;
  }

  /** Returns whether the worker has earlier holds, and they leave no room for a further task. */
  private boolean isHeld(WorkerState worker) {
    List<Hold> holds = listEarlierHolds(worker);
    WorkerUsage free = capacities.getFreeResources(worker.id());
    return !holds.isEmpty()
        && !Fit.coversDemand(free.minus(HoldQueues.sumDemand(worker, holds)), demand);
  }

  List<Hold> listEarlierHolds(WorkerState worker) {
    return HoldQueues.listEarlierHolds(worker, evaluation.getJobName(), evaluation.getRank());
  }

  /** A search asks this many times for each worker, and the answer takes a visit of its tasks. */
  private boolean usesStaticPort(WorkerState worker) {
    if (worker.usage().portCount() > 0 && !portCheckedWorkerIds.get(worker.id())) {
      portCheckedWorkerIds.set(worker.id());
      meter.addUnits((long) UNITS_PER_SLOT * worker.getSlotCount());
      portConflictWorkerIds.set(
          worker.id(),
          evaluation.getResources().getStaticPortsList().stream().anyMatch(worker::usesPort));
    }
    return portConflictWorkerIds.get(worker.id());
  }

  WorkerState getWorker(int workerId) {
    return Objects.requireNonNull(state.findWorker(workerId));
  }

  boolean isEligible(int workerId) {
    meter.addUnits(1);
    return Fit.coversDemand(capacities.getFreeResources(workerId), demand)
        && findFailedFilter(workerId) < 0
        && getObstacles(workerId) == 0;
  }

  /** Returns the index of the first filter that rejects the worker, or -1. */
  int findFailedFilter(int workerId) {
    for (int index = 0; index < filters.length; index++) {
      if (!filters[index].acceptsWorker(workerId)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the shortest available list that contains every eligible worker. */
  IntArrayList listWorkers() {
    IntArrayList workerIds = attributes.getWorkerIds();
    for (ConstraintFilter filter : filters) {
      IntArrayList accepted = filter.findAcceptedWorkerIds(workerIds.size() / SELECTIVITY);
      if (accepted != null && accepted.size() < workerIds.size()) {
        workerIds = accepted;
      }
    }
    return workerIds;
  }

  /** Swaps a random element from {@code index} on to {@code index}, and returns it. */
  int drawElement(IntArrayList ids, int index) {
    int id = ids.set(index + random.nextInt(ids.size() - index), ids.getInt(index));
    ids.set(index, id);
    return id;
  }

  @Override
  public void close() {
    chosenWorkerIds.forEach(workerId -> capacities.releaseCapacity(workerId, demand));
    peerWorkerIds.forEach(capacities::clearSearchMarks);
    markedWorkerIds.forEach(capacities::clearSearchMarks);
  }
}
