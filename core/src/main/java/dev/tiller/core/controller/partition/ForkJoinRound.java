package dev.tiller.core.controller.partition;

import dev.tiller.core.controller.commands.CommandRecords;
import dev.tiller.core.controller.commands.KeyRetention;
import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.decision.ProposedFork;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.model.Incident;
import dev.tiller.core.placement.WorkerChanges;
import dev.tiller.core.state.JobPartitions;
import dev.tiller.core.state.apply.ForkedState;
import dev.tiller.core.state.apply.PendingHashes;
import dev.tiller.core.state.collections.ListMapper;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a round's steps in their partitions, joins those, and makes the calls that they deferred.
 */
final class ForkJoinRound {
  /** The steps' estimates are low, and leave out the passes that they cause. */
  private static final int COST_PER_MICROSECOND = 6;

  private static final Comparator<JobStep> TURN_ORDER =
      Comparator.comparingLong(step -> step.number);
  private static final Comparator<JobStep> OUTCOME_ORDER =
      Comparator.<JobStep, JobStep.Phase>comparing(step -> step.phase).thenComparing(TURN_ORDER);

  private final SharedComponents shared;
  private final ProposedState proposed;
  private final ListMapper mapper;
  private final KeyRetention keyRetention;
  private final StepCosts costs;
  private final Partition[] partitions = new Partition[JobPartitions.COUNT];
  private final ProposedFork recordFork;
  // Of the current round's steps, on one thread.
  private long estimatedMicros;

  ForkJoinRound(
      SharedComponents shared, ListMapper mapper, KeyRetention keyRetention, StepCosts costs) {
    this.shared = shared;
    this.proposed = shared.proposed();
    this.mapper = mapper;
    this.keyRetention = keyRetention;
    this.costs = costs;
    this.recordFork = new ProposedFork(proposed);
    Arrays.setAll(partitions, index -> new Partition(index, shared));
  }

  /**
   * Returns the steps that must run serially: the reports, and then the others in their turns.
   *
   * @param turns the steps other than reports, in the order of their turns
   */
  List<JobStep> runRound(ReportStep reports, List<JobStep> turns) {
    shared.steps().beginStep("");
    List<JobStep> steps = assignSteps(reports, turns);
    List<Partition> active =
        Arrays.stream(partitions).filter(partition -> partition.getEstimatedCost() > 0).toList();
    estimatedMicros =
        active.stream().mapToLong(Partition::getEstimatedCost).sum() / COST_PER_MICROSECOND;
    try {
      proposed.decideInForks((forked, hashes) -> runAndJoin(forked, hashes, active));
    } catch (RuntimeException _) {
      // The serial steps isolate the cause.
      shared.counters().failedJoins.increment();
      active.forEach(Partition::rollBackRound);
      steps.forEach(step -> step.outcome = null);
    }
    recordFork.endRound();
    for (Partition partition : active) {
      partition.fork.endRound();
      steps.addAll(partition.causedPasses);
      partition.reportCostsByFlow.forEach(
          (flow, cost) -> costs.addCost(flow, Resource.SCHEDULING, 0, cost));
    }
    shared.steps().endStep(StepKind.PARTITIONS);

    List<JobStep> finished = new ArrayList<>(steps.size());
    List<JobStep> unfinished = new ArrayList<>();
    for (JobStep step : steps) {
      (step.outcome == null ? unfinished : finished).add(step);
      if (step.outcome != null && step instanceof PassStep) {
        // Before any deferred call, which may mark the job dirty again.
        shared.queue().markClean(step.jobName);
      } else if (step.outcome == null && step instanceof CommandStep command) {
        command.releaseProtection(keyRetention);
      }
    }
    finished.sort(OUTCOME_ORDER);
    finishSteps(finished);
    active.forEach(Partition::endRound);
    shared.counters().partitionedSteps.add(finished.size());
    return unfinished;
  }

  /** Returns all steps, with the reports split by partition. */
  private List<JobStep> assignSteps(ReportStep reports, List<JobStep> turns) {
    List<JobStep> steps = new ArrayList<>(2 * turns.size() + JobPartitions.COUNT);
    @Nullable ReportStep[] parts = reports.splitByPartition(proposed.getState(), mapper);
    for (int index = 0; index < parts.length; index++) {
      ReportStep part = parts[index];
      if (part != null) {
        partitions[index].addStep(part);
        steps.add(part);
      }
    }
    IntSet requestedWorkerIds = new IntOpenHashSet();
    for (JobStep step : turns) {
      if (step instanceof PlanStep plan
          && !plan.requestWorkers(shared.placer(), requestedWorkerIds)) {
        // No later step of the job depends on its plan.
        continue;
      }
      if (step instanceof CommandStep command) {
        command.reserveProtection(keyRetention);
      }
      if (!step.jobName.isEmpty()) {
        partitions[JobPartitions.getIndex(step.jobName)].addStep(step);
      }
    }
    steps.addAll(turns);
    return steps;
  }

  private ForkedState.Joined runAndJoin(
      ForkedState forked, PendingHashes hashes, List<Partition> active) {
    // The log has the partitions in this order, and its task ids must increase.
    long lastTaskId = proposed.getState().getLastTaskId();
    for (Partition partition : active) {
      lastTaskId = partition.beginRound(forked.getFork(partition.index), lastTaskId);
    }
    List<Partition> byCost = new ArrayList<>(active);
    byCost.sort(Comparator.comparingLong(Partition::getEstimatedCost).reversed());
    mapper.sizeForWork(estimatedMicros).forEach(byCost, Partition::runSteps);
    return forked.join(
        mapper,
        hashes,
        stateFork -> {
          recordFork.beginRound(stateFork, stateFork.getState().getLastTaskId(), 0);
          CommandRecords.writeAuditChunks(
              recordFork,
              stateFork.getState().getAuditLog().openRecords().size()
                  - proposed.getState().getAuditLog().openRecords().size());
        });
  }

  /** Another thread compares the joined workers meanwhile, which reads only immutable states. */
  private void finishSteps(List<JobStep> finished) {
    Supplier<WorkerChanges> comparison = shared.placer().prepareWorkerComparison();
    var changes = new WorkerChanges[1];
    mapper
        .sizeForWork(estimatedMicros / 8)
        .runAll(() -> finished.forEach(this::finishStep), () -> changes[0] = comparison.get());
    var _ =
        shared
            .steps()
            .runStep(
                StepKind.WORKER_CHANGES, () -> shared.placer().recordWorkerChanges(changes[0]));
  }

  private void finishStep(JobStep step) {
    JobStep.Outcome outcome = Objects.requireNonNull(step.outcome);
    long startCost = shared.work().readOwnCost();
    shared.steps().beginStep(step.jobName);
    proposed.addWork(outcome.work());
    step.recordOutcome(shared, outcome);
    if (step.jobName.isEmpty()) {
      outcome.sharedActions().forEach(this::runGuarded);
    } else if (!outcome.sharedActions().isEmpty()) {
      shared
          .reconciler()
          .runGuarded(step.jobName, () -> outcome.sharedActions().forEach(Runnable::run));
    }
    shared.steps().endStep(step.phase.stepKind);
    costs.addCost(
        step, shared.work().readOwnCost() - startCost + Work.estimateLogCost(outcome.byteCount()));
  }

  /** The actions of reports concern many jobs, so one that throws must undo no other. */
  private void runGuarded(Runnable action) {
    String failure = shared.steps().tryDecision(action);
    if (failure != null) {
      proposed.recordIncident(
          Incident.Kind.TRANSACTION_REJECTED, "step:" + StepKind.WORKER_BATCH, failure);
    }
  }
}
