package dev.tiller.core.controller;

import dev.tiller.core.controller.commands.JobCommands;
import dev.tiller.core.controller.commands.NamespaceCommands;
import dev.tiller.core.controller.queue.SharedJobQueue;
import dev.tiller.core.controller.queue.StepListener;
import dev.tiller.core.controller.queue.Steps;
import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.jobs.JobStrategy;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.UpdatePolicy;
import dev.tiller.core.placement.search.InlinePlanners;
import dev.tiller.core.planner.HoldQueues;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.IntTrie;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the real scheduler for one job on a copy of the state, and plays the workers. */
final class RolloutSimulation {
  private static final int MAX_ROUND_COUNT = 20;
  private static final int MAX_STEPWISE_ROUND_COUNT = 2_000;

  private final ClusterState initialState;
  private final JobSpec spec;
  private final Runnable checkCancellation;
  private final ProposedState proposed;
  private final SharedJobQueue queue;
  private final WorkRounds scheduler;
  // A round visits only the slots that differ from these.
  private final Map<String, IntTrie<Slot>> seenSlotsByJob = new HashMap<>();
  private int preemptedCount;

  RolloutSimulation(ClusterState state, JobSpec spec, long wallMillis, Runnable checkCancellation) {
    this.initialState = state;
    this.spec = spec;
    this.checkCancellation = checkCancellation;
    proposed = new ProposedState(state, 0, 0);
    proposed.setTime(0, wallMillis);
    var counters = new ControllerCounters(_ -> {});
    var work = new WorkQueue(proposed, counters.shares);
    queue = new SharedJobQueue(proposed, work);
    InlinePlanners planners =
        new InlinePlanners(proposed, new Random(0)) {
          // Victims and other waiting jobs get no plan, or it would schedule the whole queue.
          @Override
          public void sendEvaluations(int serverId, List<Evaluation> evaluations) {
            super.sendEvaluations(
                serverId,
                evaluations.stream()
                    .map(evaluation ->
                        evaluation.getJobName().equals(spec.getName())
                            ? evaluation
                            : limitToAwaitedTasks(evaluation))
                    .filter(evaluation ->
                        evaluation.getJobName().equals(spec.getName())
                            || evaluation.getTaskCount() > 0)
                    .toList());
          }
        };
    scheduler =
        new WorkRounds(
            proposed, queue, work, new Steps(proposed, StepListener.NONE), planners, counters);
    planners.setPlanReceiver(scheduler.getPlacements()::addPlan);
  }

  /** Another job must be planned for its holds to end, but it must preempt nothing further. */
  private static Evaluation limitToAwaitedTasks(Evaluation evaluation) {
    int taskCount =
        evaluation.getKind() == Evaluation.Kind.TASKS
            ? Math.min(evaluation.getTaskCount(), evaluation.getAwaitedTaskCount())
            : 0;
    return evaluation.toBuilder().setTaskCount(taskCount).build();
  }

  ClusterState getState() {
    return proposed.getState();
  }

  /** Returns the number of preempted tasks, without those that stop in the initial state. */
  int getPreemptedCount() {
    return preemptedCount;
  }

  /** Returns the result of submitting the spec. Call it before a rollout is simulated. */
  CommandResult submitSpec() {
    return NamespaceCommands.decideWithinLimits(
        proposed,
        Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec)).build(),
        put -> new JobCommands(proposed, queue).putJob(put.getPutJob()));
  }

  /** Ignores {@code max_parallel}, so it takes few rounds whatever the number of slots. */
  void replaceAllSlots() {
    UpdatePolicy.Builder policy = spec.getUpdate().toBuilder().setMaxParallel(0);
    proposed.restartAt(initialState);
    putJob(policy);
    var _ = runRounds(MAX_ROUND_COUNT, /* reportsHealth= */ false);
    int extraCount = reportExtraTasksHealthy();
    if (extraCount > 0) {
      // With fewer extra slots than max_surge, the rollout would take many rounds to the same end.
      putJob(policy.setMaxSurge(extraCount));
      var _ = runRounds(MAX_ROUND_COUNT, /* reportsHealth= */ false);
    }
  }

  /** Keeps {@code max_parallel}. Returns false if the rollout has too many steps. */
  boolean replaceSlotsStepwise() {
    putJob(spec.getUpdate().toBuilder());
    return runRounds(MAX_STEPWISE_ROUND_COUNT, /* reportsHealth= */ true);
  }

  private void putJob(UpdatePolicy.Builder policy) {
    new JobCommands(proposed, queue)
        .putJob(
            PutJob.newBuilder().setSpec(spec.toBuilder().setUpdate(policy.setCanary(0))).build());
    queue.markDirty(spec.getName());
  }

  /** Returns how many of the extra slots for the job's rollout have a task. */
  private int reportExtraTasksHealthy() {
    JobState job = Objects.requireNonNull(getState().findJob(spec.getName()));
    JobWrite.Builder write = JobWrite.newBuilder().setName(job.name());
    listRolloutExtraSlots(job)
        .filter(RolloutSimulation::isActive)
        .forEach(slot -> write.addPutSlots(markHealthy(slot)));
    var _ = commitWrite(write);
    return write.getPutSlotsCount();
  }

  /** Returns the extra slots that the healthy tasks of earlier revisions still wait for. */
  static Stream<Slot> listRolloutExtraSlots(JobState job) {
    int count = job.getSpec().getCount();
    return IntStream.range(count, count + countRolloutExtraSlots(job))
        .mapToObj(
            index -> Objects.requireNonNullElse(job.slots().get(index), Slot.getDefaultInstance()));
  }

  private static int countRolloutExtraSlots(JobState job) {
    JobSpec spec = job.getSpec();
    if (spec.getUpdate().getMaxSurge() == 0 || !JobStrategy.forType(spec.getType()).movesTasks()) {
      return 0;
    }
    long revision = job.getCurrentVersion().getRevision();
    return (int)
        job.slots().toList().stream()
            .filter(slot -> slot.getIndex() < spec.getCount() && isActive(slot))
            .map(Slot::getTask)
            .filter(task -> task.getHealthy() && task.getRevision() != revision)
            .limit(spec.getUpdate().getMaxSurge())
            .count();
  }

  /** Returns whether the rounds ended because the workers had nothing to report. */
  private boolean runRounds(int maxRoundCount, boolean reportsHealth) {
    for (int round = 0; round < maxRoundCount; round++) {
      // Without another report, the job may wait for tasks that were stopping before the preview.
      if (!reportChanges(scheduleJobs(), reportsHealth)
          && !reportChanges(listJobsOnHeldWorkers(), reportsHealth)) {
        return true;
      }
      scheduler.getPlacements().retryJob(spec.getName());
    }
    return false;
  }

  /** Returns the names of the jobs that may have changed. */
  private Set<String> scheduleJobs() {
    // Retaining the writes would make each garbage collection copy them.
    Set<String> changedNames = new LinkedHashSet<>(List.of(spec.getName()));
    boolean moreWork = true;
    while (moreWork) {
      checkCancellation.run();
      moreWork = scheduler.scheduleJobs(0) || proposed.hasTransactions();
      proposed
          .sealEntry()
          .getTransactionsList()
          .forEach(transaction ->
              transaction.getJobWritesList().forEach(write -> changedNames.add(write.getName())));
    }
    return changedNames;
  }

  private Set<String> listJobsOnHeldWorkers() {
    Set<String> jobNames = new LinkedHashSet<>();
    if (scheduler.getPlacements().isAwaitingVictims(spec.getName())) {
      for (WorkerState worker : getState().getWorkers().toList()) {
        if (HoldQueues.findPreemptionHold(worker, spec.getName()) != null) {
          worker.slots().forEach(assigned -> jobNames.add(assigned.jobName()));
        }
      }
    }
    return jobNames;
  }

  /** Ends the jobs' stopping tasks, and returns whether there was anything to report. */
  private boolean reportChanges(Set<String> jobNames, boolean reportsHealth) {
    boolean hasReports = false;
    for (String name : jobNames) {
      JobState job = getState().findJob(name);
      if (job != null) {
        hasReports |= reportChanges(job, reportsHealth && name.equals(spec.getName()));
      }
    }
    return hasReports;
  }

  private boolean reportChanges(JobState job, boolean reportsHealth) {
    JobWrite.Builder write = JobWrite.newBuilder().setName(job.name());
    IntTrie<Slot> seenSlots = seenSlotsByJob.put(job.name(), job.slots());
    job.slots()
        .forEachChangedKey(
            Objects.requireNonNullElse(seenSlots, IntTrie.empty()),
            index -> {
              Slot slot = job.slots().get(index);
              if (slot == null) {
                return;
              }
              if (slot.getPredecessorsCount() > 0 || Slots.isStopping(slot.getTask())) {
                write.addPutSlots(endStoppingTasks(job, slot, write));
              } else if (reportsHealth && slot.hasTask() && !Slots.isStarted(slot.getTask())) {
                write.addPutSlots(markHealthy(slot));
              }
            });
    return commitWrite(write);
  }

  private Slot endStoppingTasks(JobState job, Slot oldSlot, JobWrite.Builder write) {
    Slot slot = oldSlot;
    for (Task task : Slots.getLiveTasks(oldSlot)) {
      if (Slots.isStopping(task)) {
        StopReason reason = task.getStopReason();
        slot =
            TaskEnds.endTask(
                job,
                slot,
                TaskEnds.createEnd(task, reason, proposed.getWallMillis()).build(),
                write);
        // A gang stops whole if one of its tasks is preempted.
        boolean isPreempted =
            reason == StopReason.PREEMPTED
                || (reason == StopReason.PEER_STOPPED && !job.name().equals(spec.getName()));
        preemptedCount += isPreempted && !wasStopping(task) ? 1 : 0;
      }
    }
    return slot;
  }

  private boolean wasStopping(Task task) {
    WorkerState worker = initialState.findWorker(task.getWorkerId());
    AssignedSlot assigned = worker == null ? null : worker.findSlotOfTask(task.getId());
    Task initial = assigned == null ? null : Slots.findTask(assigned.slot(), task.getId());
    return initial != null && Slots.isStopping(initial);
  }

  private Slot.Builder markHealthy(Slot slot) {
    long startMillis = Math.max(1, proposed.getWallMillis());
    return slot.toBuilder()
        .setTask(slot.getTask().toBuilder().setHealthy(true).setStartedAtMs(startMillis));
  }

  /** Returns false if {@code write} is empty. */
  private boolean commitWrite(JobWrite.Builder write) {
    if (write.getPutSlotsCount() > 0) {
      proposed.commitTransaction(write);
      proposed.sealEntry();
    }
    return write.getPutSlotsCount() > 0;
  }

  static boolean isActive(Slot slot) {
    return slot.hasTask() && !Slots.isStopping(slot.getTask());
  }
}
