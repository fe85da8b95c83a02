package dev.tiller.core.controller.partition;

import dev.tiller.core.controller.commands.JobCommands;
import dev.tiller.core.controller.commands.TaskReports;
import dev.tiller.core.controller.queue.ForkedJobQueue;
import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.ProposedFork;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Quotas;
import dev.tiller.core.decision.Work;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.jobs.Reconciler;
import dev.tiller.core.placement.ForkedPlacements;
import dev.tiller.core.planner.WorkLimit;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobPartitions;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.apply.SerialTransactionException;
import dev.tiller.core.state.apply.StateFork;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of one job partition on a fork of the proposed state. A step that throws, for
 * whatever reason, is rolled back and left to the leader's thread with its job's later steps.
 */
final class Partition implements ForkedJobQueue.PassQueue {
  /** With all partitions at this limit, the entry stays within the log's limit. */
  private static final int MAX_BYTES = 96 << 10;

  /** Beyond this, the passes that the round's own steps have caused wait for their turns. */
  private static final int MAX_WORK = 3 * Work.MILLISECOND;

  private static final int SPARE_TASK_ID_COUNT = 16;

  final int index;
  final SharedComponents shared;
  final ProposedFork fork;
  final ForkedJobQueue queue;
  final ForkedPlacements placements;
  final Reconciler reconciler;
  final JobCommands jobCommands;
  final TaskReports taskReports;

  /** The passes that this round's steps have caused. */
  final List<PassStep> causedPasses = new ArrayList<>();

  final Object2LongLinkedOpenHashMap<Flow> reportCostsByFlow = new Object2LongLinkedOpenHashMap<>();

  private final List<JobStep> steps = new ArrayList<>();
  private final SequencedMap<String, PassStep> passesByJob = new LinkedHashMap<>();
  private final Set<String> serialJobNames = new HashSet<>();

  /** The reports are left to the leader's thread, so a pass here would decide without them. */
  private boolean hasSerialReports;

  private int taskIdCount;
  private long estimatedCost;
  private ClusterState base = ClusterState.EMPTY;
  private ProposedState.@Nullable Savepoint start;
  private @Nullable JobStep currentStep;

  Partition(int index, SharedComponents shared) {
    this.index = index;
    this.shared = shared;
    fork = new ProposedFork(shared.proposed());
    queue = new ForkedJobQueue(fork, shared.queue(), this);
    placements = new ForkedPlacements(fork, shared.placements());
    reconciler =
        new Reconciler(
            fork,
            queue,
            placements,
            shared.trackedJobs(),
            shared.workerWatcher(),
            shared.finishedJobs(),
            shared.bulkWindow(),
            shared.heldJobs(),
            shared.resourceQueue());
    jobCommands = new JobCommands(fork, queue);
    taskReports =
        new TaskReports(
            fork,
            queue,
            (job, cost) -> reportCostsByFlow.addTo(WorkQueue.getFlow(job), cost),
            shared.trackedJobs(),
            shared.placements().getFaultyWorkers(),
            shared.counters());
  }

  /** Call it in the order of the steps' turns. */
  void addStep(JobStep step) {
    if (step instanceof PassStep pass) {
      passesByJob.put(pass.jobName, pass);
    } else {
      steps.add(step);
    }
    taskIdCount += step.estimateTaskCount();
    estimatedCost +=
        step instanceof ReportStep reports
            ? (long) ReportStep.COST_PER_REPORT * reports.getReportCount()
            : step.estimatedCost;
  }

  long getEstimatedCost() {
    return estimatedCost;
  }

  /** Returns the highest task id that this partition may use. */
  long beginRound(StateFork stateFork, long precedingTaskId) {
    taskIdCount += SPARE_TASK_ID_COUNT;
    fork.beginRound(stateFork, precedingTaskId, taskIdCount);
    base = stateFork.getState();
    start = fork.createSavepoint();
    return precedingTaskId + taskIdCount;
  }

  /** Runs on any thread. */
  void runSteps() {
    steps.sort(Comparator.comparing(step -> step.phase));
    steps.forEach(this::tryStep);
    while (!passesByJob.isEmpty()) {
      PassStep pass = passesByJob.pollFirstEntry().getValue();
      if (pass.hasTurn || fork.getWork() < MAX_WORK) {
        tryStep(pass);
      }
    }
  }

  private void tryStep(JobStep step) {
    if (step.isSerial
        || serialJobNames.contains(step.jobName)
        || (hasSerialReports && step instanceof PassStep)) {
      serialJobNames.add(step.jobName);
      return;
    }
    currentStep = step;
    placements.setGrantedWorkers(List.of());
    ProposedState.Savepoint savepoint = fork.createSavepoint();
    long startWork = fork.getWork();
    try {
      WorkLimit.runWithinLimit(fork::addWork, () -> step.runInPartition(this));
      requireRoom(step.jobName);
      step.outcome =
          new JobStep.Outcome(
              fork.getWork() - startWork,
              fork.getEntryBytes() - savepoint.entryBytes(),
              fork.takeSharedActions());
    } catch (RuntimeException e) {
      // The serial step meets a fault again, and reports it, but not a race between partitions.
      if (!(e instanceof SerialTransactionException || e instanceof WorkLimit.ExceededException)) {
        shared.counters().failedPartitionSteps.increment();
      }
      fork.rollBack(savepoint);
      hasSerialReports |= step instanceof ReportStep;
      serialJobNames.add(step.jobName);
    }
    fork.setTokenName("");
  }

  /** Each partition may use an equal part of what a limit that spans partitions has left. */
  private void requireRoom(String jobName) {
    ClusterState state = fork.getState();
    if (fork.getEntryBytes() > MAX_BYTES
        || !StateBudget.hasRoom(base, state, JobPartitions.COUNT)
        || !(jobName.isEmpty() || Quotas.hasRoom(base, state, jobName, JobPartitions.COUNT))) {
      fork.requireSerial();
    }
  }

  @Override
  public boolean hasPass(String jobName) {
    return passesByJob.containsKey(jobName);
  }

  @Override
  public boolean offerPass(String jobName) {
    JobStep cause = Objects.requireNonNull(currentStep);
    if (cause instanceof PassStep || shared.placements().isSystemJob(jobName)) {
      return false;
    }
    var pass = new PassStep(jobName, null, /* hasTurn= */ false);
    pass.number = cause.number;
    passesByJob.put(jobName, pass);
    causedPasses.add(pass);
    fork.addUndoAction(() -> passesByJob.remove(causedPasses.removeLast().jobName));
    return true;
  }

  /** Rolls back all steps, after the join has failed. */
  void rollBackRound() {
    fork.rollBack(Objects.requireNonNull(start));
    reportCostsByFlow.clear();
  }

  /** Call it after the steps' shared actions have run. */
  void endRound() {
    queue.endRound();
    placements.endRound();
    steps.clear();
    causedPasses.clear();
    serialJobNames.clear();
    hasSerialReports = false;
    reportCostsByFlow.clear();
    taskIdCount = 0;
    estimatedCost = 0;
    base = ClusterState.EMPTY;
    start = null;
    currentStep = null;
  }
}
