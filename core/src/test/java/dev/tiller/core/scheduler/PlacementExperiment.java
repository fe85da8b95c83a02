package dev.tiller.core.scheduler;

import static dev.tiller.core.scheduler.SchedulerFixtures.DISTINCT_HOSTS;
import static dev.tiller.core.scheduler.SchedulerFixtures.createConstraint;
import static dev.tiller.core.scheduler.SchedulerFixtures.createResources;
import static dev.tiller.core.scheduler.SchedulerFixtures.createWorker;
import static dev.tiller.core.scheduler.SchedulerFixtures.putWorker;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Occupancy;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.Slot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Measures conflicts, time and packing of a placement strategy. See journal/placement.md. */
final class PlacementExperiment {
  private static final int WORKER_COUNT = 8000;
  private static final int WORKER_CPU_MILLIS = 32_000;
  private static final int WORKER_MEMORY_MIB = 131_072;
  private static final int PLANNER_COUNT = 5;
  private static final int CHURN_JOB_COUNT = 100_000;

  private record PlacedJob(List<Slot> slots) {}

  private final SplittableRandom random;
  private final int maxCpuMillis;
  private final long intervalNanos;
  private final Planner leader;
  private final List<Planner> planners;
  private final ArrayDeque<ClusterState> snapshots = new ArrayDeque<>();
  private final List<PlacedJob> jobs = new ArrayList<>();
  private ClusterState tip = ClusterState.EMPTY;
  private long allocatedCpuMillis;
  private long nowNanos;
  private long taskCount;
  private long conflictCount;
  private long blockedCount;
  private long sharingCount;

  private PlacementExperiment(long seed, int maxCpuMillis, int workerCount, long intervalNanos) {
    this.random = new SplittableRandom(seed);
    this.maxCpuMillis = maxCpuMillis;
    this.intervalNanos = intervalNanos;
    leader = new Planner(random.split(), Effort.UNLIMITED);
    planners =
        IntStream.range(0, PLANNER_COUNT)
            .mapToObj(_ -> new Planner(random.split(), Effort.UNLIMITED))
            .toList();
    for (int id = 0; id < workerCount; id++) {
      String datacenter = "dc" + id / 40 % 3;
      tip =
          putWorker(
              tip,
              createWorker(id, WORKER_CPU_MILLIS, WORKER_MEMORY_MIB, datacenter, "r" + id / 40));
    }
  }

  /** The argument is the seed. The strategy is set by system properties. Prints one row. */
  public static void main(String[] args) {
    long seed = Long.parseLong(args[0]);
    var row = new StringBuilder();
    for (int workerCount : new int[] {3, 10}) {
      var experiment = new PlacementExperiment(seed, 0, workerCount, 1_000_000);
      for (int i = 0; i < 2000; i++) {
        experiment.placeJob(SchedulerFixtures.createEvaluation(1, 10).build(), 4);
      }
      var counts =
          experiment.tip.getWorkers().toList().stream().mapToInt(WorkerState::getSlotCount).summaryStatistics();
      row.append(" %d %d".formatted(counts.getMax(), counts.getMin()));
    }
    for (long intervalNanos : new long[] {1_000_000, 1_000_000_000}) {
      row.append(
          " %.2f".formatted(new PlacementExperiment(seed, 16_000, WORKER_COUNT, intervalNanos).fillUntilBlocked()));
      for (int percent : new int[] {85, 95}) {
        var experiment = new PlacementExperiment(seed, 16_000, WORKER_COUNT, intervalNanos);
        experiment.runChurn(percent, 4, 2 * CHURN_JOB_COUNT);
        row.append(' ').append(experiment.runChurn(percent, 4, CHURN_JOB_COUNT / 4));
      }
    }
    System.out.println(row);
  }

  /** Returns the allocated percentage of CPU at which a task first fits nowhere. */
  private double fillUntilBlocked() {
    while (blockedCount == 0) {
      placeJob(createEvaluation().toBuilder().clearPlacement().build(), 0);
    }
    return getAllocatedPercent();
  }

  /** Each planner's snapshot is {@code lag} plans old. */
  private String runChurn(int percent, int lag, int jobCount) {
    taskCount = conflictCount = blockedCount = sharingCount = 0;
    for (int i = 0; i < jobCount; i++) {
      while (getAllocatedPercent() > percent) {
        Collections.swap(jobs, random.nextInt(jobs.size()), jobs.size() - 1);
        PlacedJob job = jobs.removeLast();
        job.slots().forEach(slot -> changeSlot(slot, false));
      }
      placeJob(createEvaluation(), lag);
    }
    long largeSlotCount =
        tip.getWorkers().toList().stream()
            .map(Fit::getFreeResources)
            .mapToLong(free -> Math.min(free.cpuMillis() / 16_000, free.memoryMib() / 65_536))
            .sum();
    long hostCount =
        tip.getWorkers().toList().stream()
            .filter(worker -> Fit.hasCapacity(worker, createResources(500, 512, 0), null))
            .count();
    return "%.3f %.3f %d %d %.3f"
        .formatted(
            100.0 * conflictCount / taskCount,
            100.0 * blockedCount / taskCount,
            largeSlotCount,
            hostCount,
            100.0 * sharingCount / taskCount);
  }

  private void placeJob(Evaluation evaluation, int lag) {
    snapshots.addLast(tip);
    while (snapshots.size() > lag + 1) {
      snapshots.removeFirst();
    }
    nowNanos += intervalNanos;
    Planner planner = lag == 0 ? leader : planners.get(random.nextInt(PLANNER_COUNT));
    Plan plan = planner.createPlan(snapshots.getFirst(), evaluation, nowNanos);
    var job = new PlacedJob(new ArrayList<>());
    commitPlan(evaluation, plan, job);
    conflictCount += plan.getWorkerIdsCount() - job.slots().size();
    int missingCount = evaluation.getTaskCount() - job.slots().size();
    if (missingCount > 0) {
      Evaluation remainder =
          evaluation.toBuilder()
              .setTaskCount(missingCount)
              .setOccupancy(Occupancy.newBuilder().addAllLastingWorkerIds(listWorkerIds(job)))
              .build();
      commitPlan(remainder, leader.createPlan(tip, remainder, nowNanos), job);
    }
    taskCount += evaluation.getTaskCount();
    blockedCount += evaluation.getTaskCount() - job.slots().size();
    sharingCount += job.slots().size() - listWorkerIds(job).stream().distinct().count();
    jobs.add(job);
  }

  private static List<Integer> listWorkerIds(PlacedJob job) {
    return job.slots().stream().map(slot -> slot.getTask().getWorkerId()).toList();
  }

  private void commitPlan(Evaluation evaluation, Plan plan, PlacedJob job) {
    for (int workerId : plan.getWorkerIdsList()) {
      if (Fit.hasCapacity(tip.findWorker(workerId), evaluation.getResources(), null)) {
        job.slots().add(SchedulerFixtures.createSlot(workerId, evaluation.getResources()));
        changeSlot(job.slots().getLast(), true);
      }
    }
  }

  private void changeSlot(Slot slot, boolean isAdded) {
    WorkerState worker = tip.findWorker(slot.getTask().getWorkerId());
    tip = tip.withWorker(worker.replaceSlot("", isAdded ? null : slot, isAdded ? slot : null, 1));
    allocatedCpuMillis += (isAdded ? 1L : -1L) * slot.getTask().getCpuMillis();
  }

  private double getAllocatedPercent() {
    return 100.0 * allocatedCpuMillis / WORKER_COUNT / WORKER_CPU_MILLIS;
  }

  /** Task counts follow a Pareto distribution; 30% of jobs have a constraint or a spread. */
  private Evaluation createEvaluation() {
    int[] commonCpuMillis = {100, 250, 250, 500, 500, 500, 1000, 1000, 1000, 2000};
    int cpuMillis =
        switch (random.nextInt(200)) {
          case 0 -> 16_000;
          case 1, 2 -> 8000;
          case 3, 4, 5, 6, 7, 8 -> 4000;
          default -> commonCpuMillis[random.nextInt(commonCpuMillis.length)];
        };
    cpuMillis = Math.min(cpuMillis, maxCpuMillis);
    int memoryMib = cpuMillis << random.nextInt(4);
    int count =
        (int) Math.min(cpuMillis > 2000 ? 50 : 1000, 1.3 / Math.pow(1 - random.nextDouble(), 0.85));
    Placement.Builder placement = Placement.newBuilder();
    switch (random.nextInt(20)) {
      case 0, 1 -> placement.setSpread("meta.rack");
      case 2, 3 -> placement.addDatacenters("dc" + random.nextInt(3));
      case 4 -> placement.addConstraints(DISTINCT_HOSTS);
      case 5 ->
          placement.addConstraints(
              createConstraint("meta.rack", Constraint.Operator.REGEXP, random.nextInt(10) + "$"));
      default -> {}
    }
    return Evaluation.newBuilder()
        .setTaskCount(count)
        .setResources(createResources(cpuMillis, memoryMib, 0))
        .setPlacement(placement)
        .build();
  }
}
