package dev.tiller.core.controller;

import dev.tiller.core.controller.commands.JobCommands;
import dev.tiller.core.controller.commands.NamespaceCommands;
import dev.tiller.core.controller.queue.SharedJobQueue;
import dev.tiller.core.controller.queue.StepListener;
import dev.tiller.core.controller.queue.Steps;
import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.BatchRuns;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.jobs.JobStrategy;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.EndedTask;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.placement.search.InlinePlanners;
import dev.tiller.core.planner.HoldQueues;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/**
 * What submitting a spec would do once its rollout has finished. It runs the real scheduler on a
 * copy of the state, in which tasks stop at once and those of extra slots are healthy at once.
 *
 * @param result what the submission would return
 * @param replacedCount slots whose task would be replaced
 * @param preemptedCount tasks of other jobs that would be stopped
 * @param blockedCount slots that would get no task, including extra slots without which the rollout
 *     cannot begin
 * @param blockedReason empty if every task fits
 * @param taskCountsByWorker the new tasks, by worker name
 */
public record JobPreview(
    CommandResult result,
    int createdCount,
    int replacedCount,
    int stoppedCount,
    int unchangedCount,
    int preemptedCount,
    int blockedCount,
    String blockedReason,
    Map<String, Integer> taskCountsByWorker) {

  private static final int MAX_ROUND_COUNT = 20;

  /** Takes time in proportion to the cluster's workers and the job's tasks. */
  public static JobPreview previewJob(ClusterState state, JobSpec spec, long wallMillis) {
    return previewJob(state, spec, wallMillis, () -> {});
  }

  /** Calls {@code checkCancellation} between bounded steps. An exception of it ends the preview. */
  public static JobPreview previewJob(
      ClusterState state, JobSpec spec, long wallMillis, Runnable checkCancellation) {
    JobPreview preview = simulateRollout(state, spec, 0, wallMillis, checkCancellation);
    int maxParallel = spec.getUpdate().getMaxParallel();
    if (spec.getType() != JobType.SERVICE
        || maxParallel == 0
        || spec.getUpdate().getMaxSurge() > 0
        || preview.replacedCount() == 0
        || preview.createdCount() + preview.blockedCount() < maxParallel) {
      return preview;
    }
    // Empty slots that fit only after a replacement can use up maxParallel, which forbids it.
    JobPreview limited = simulateRollout(state, spec, maxParallel, wallMillis, checkCancellation);
    return limited.replacedCount() == 0
            && limited.stoppedCount() == 0
            && limited.blockedCount() >= maxParallel
        ? limited
        : preview;
  }

  /** With a {@code maxParallel} above 0, it simulates only the rollout's first step. */
  private static JobPreview simulateRollout(
      ClusterState state,
      JobSpec spec,
      int maxParallel,
      long wallMillis,
      Runnable checkCancellation) {
    ProposedState proposed = new ProposedState(state, 0, 0);
    proposed.setTime(0, wallMillis);
    var counters = new ControllerCounters(_ -> {});
    var work = new WorkQueue(proposed, counters.shares);
    SharedJobQueue queue = new SharedJobQueue(proposed, work);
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
    WorkRounds scheduler =
        new WorkRounds(
            proposed, queue, work, new Steps(proposed, StepListener.NONE), planners, counters);
    planners.setPlanReceiver(scheduler.getPlacements()::addPlan);
    PutJob.Builder command = PutJob.newBuilder().setSpec(spec);
    CommandResult result =
        NamespaceCommands.decideWithinLimits(
            proposed,
            Command.newBuilder().setPutJob(command).build(),
            put -> new JobCommands(proposed, queue).putJob(put.getPutJob()));
    int preemptedCount = 0;
    if (result.getCode() == CommandResult.Code.APPLIED) {
      JobSpec.Builder simulatedSpec = command.getSpecBuilder();
      simulatedSpec.getUpdateBuilder().setMaxParallel(maxParallel).setCanary(0);
      proposed.restartAt(state);
      new JobCommands(proposed, queue).putJob(command.build());
      preemptedCount = runScheduler(state, proposed, scheduler, spec.getName(), checkCancellation);
      int extraCount = reportExtraTasksHealthy(proposed, spec.getName());
      if (extraCount > 0) {
        // With fewer extra slots than max_surge, the rollout would take many rounds to the same
        // end.
        simulatedSpec.getUpdateBuilder().setMaxSurge(extraCount);
        new JobCommands(proposed, queue).putJob(command.build());
        queue.markDirty(spec.getName());
        preemptedCount +=
            runScheduler(state, proposed, scheduler, spec.getName(), checkCancellation);
      }
    }
    return compareStates(state, proposed.getState(), spec.getName(), result, preemptedCount);
  }

  /** Another job must be planned for its holds to end, but it must preempt nothing further. */
  private static Evaluation limitToAwaitedTasks(Evaluation evaluation) {
    int taskCount =
        evaluation.getKind() == Evaluation.Kind.TASKS
            ? Math.min(evaluation.getTaskCount(), evaluation.getAwaitedTaskCount())
            : 0;
    return evaluation.toBuilder().setTaskCount(taskCount).build();
  }

  /** Returns how many of the extra slots for the job's rollout have a task. */
  private static int reportExtraTasksHealthy(ProposedState proposed, String jobName) {
    JobState job = Objects.requireNonNull(proposed.getState().findJob(jobName));
    JobWrite.Builder write = JobWrite.newBuilder().setName(jobName);
    int count = job.getSpec().getCount();
    for (int index = count + countRolloutExtraSlots(job) - 1; index >= count; index--) {
      Slot slot = job.slots().get(index);
      if (slot != null && isActive(slot)) {
        write.addPutSlots(slot.toBuilder().setTask(slot.getTask().toBuilder().setHealthy(true)));
      }
    }
    if (write.getPutSlotsCount() > 0) {
      proposed.commitTransaction(write);
      proposed.sealEntry();
    }
    return write.getPutSlotsCount();
  }

  /** Returns how many extra slots the healthy tasks of earlier revisions still wait for. */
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

  /** Returns the number of preempted tasks, without those that stop in {@code initialState}. */
  private static int runScheduler(
      ClusterState initialState,
      ProposedState proposed,
      WorkRounds scheduler,
      String jobName,
      Runnable checkCancellation) {
    int preemptedCount = 0;
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      // Retaining the writes would make each garbage collection copy them.
      Set<String> changedNames = new LinkedHashSet<>();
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
      if (scheduler.getPlacements().isAwaitingVictims(jobName)) {
        // The job may also wait for tasks that were stopping before the preview.
        for (WorkerState worker : proposed.getState().getWorkers().toList()) {
          if (HoldQueues.findPreemptionHold(worker, jobName) != null) {
            worker.slots().forEach(assigned -> changedNames.add(assigned.jobName()));
          }
        }
      }
      int endedCount = 0;
      for (String name : changedNames) {
        JobState job = proposed.getState().findJob(name);
        List<TaskEnd> ends = job == null ? List.of() : endStoppingTasks(proposed, job);
        endedCount += ends.size();
        for (TaskEnd end : ends) {
          // A gang stops whole if one of its tasks is preempted.
          boolean isPreempted =
              end.getReason() == StopReason.PREEMPTED
                  || (end.getReason() == StopReason.PEER_STOPPED && !name.equals(jobName));
          preemptedCount += isPreempted && !wasStopping(initialState, end) ? 1 : 0;
        }
      }
      if (endedCount == 0) {
        break;
      }
      scheduler.getPlacements().retryJob(jobName);
    }
    return preemptedCount;
  }

  private static boolean wasStopping(ClusterState state, TaskEnd end) {
    WorkerState worker = state.findWorker(end.getWorkerId());
    AssignedSlot assigned = worker == null ? null : worker.findSlotOfTask(end.getTaskId());
    Task task = assigned == null ? null : Slots.findTask(assigned.slot(), end.getTaskId());
    return task != null && Slots.isStopping(task);
  }

  private static List<TaskEnd> endStoppingTasks(ProposedState proposed, JobState job) {
    // The write would hold every slot of the job, and applying it would copy them all.
    if (job.slots().toList().stream()
        .allMatch(slot -> slot.getPredecessorsCount() == 0 && !Slots.isStopping(slot.getTask()))) {
      return List.of();
    }
    JobWrite.Builder write =
        TaskEnds.endTasks(job, Slots::isStopping, Task::getStopReason, proposed.getWallMillis());
    proposed.commitTransaction(write);
    proposed.sealEntry();
    return write.getEndedTasksList().stream().map(EndedTask::getEnd).toList();
  }

  private static JobPreview compareStates(
      ClusterState before, ClusterState after, String name, CommandResult result, int preempted) {
    JobState oldJob = Objects.requireNonNullElse(before.findJob(name), JobState.createEmpty(name));
    JobState newJob = Objects.requireNonNullElse(after.findJob(name), JobState.createEmpty(name));
    int oldCount = (int) oldJob.slots().toList().stream().filter(JobPreview::isActive).count();
    int createdCount = 0;
    int replacedCount = 0;
    int unchangedCount = 0;
    Map<String, Integer> taskCountsByWorker = new TreeMap<>();
    for (Slot slot : newJob.slots().toList()) {
      WorkerState worker = after.findWorker(slot.getTask().getWorkerId());
      if (!isActive(slot) || worker == null || isSurplus(after, newJob, slot)) {
        continue;
      }
      Slot oldSlot = oldJob.slots().get(slot.getIndex());
      if (slot.getTask().getId() <= before.getLastTaskId()) {
        unchangedCount++;
        continue;
      }
      taskCountsByWorker.merge(worker.info().getName(), 1, Integer::sum);
      if (oldSlot != null && isActive(oldSlot)) {
        replacedCount++;
      } else {
        createdCount++;
      }
    }
    return new JobPreview(
        result,
        createdCount,
        replacedCount,
        oldCount - replacedCount - unchangedCount,
        unchangedCount,
        preempted,
        countBlockedSlots(after, newJob, createdCount + replacedCount + unchangedCount),
        newJob.record().getBlockedReason(),
        taskCountsByWorker);
  }

  /** A scale-down, or a system job's rollout, keeps such a task until the others have started. */
  private static boolean isSurplus(ClusterState state, JobState job, Slot slot) {
    return job.isVisible()
        && !JobStrategy.forType(job.getSpec().getType())
            .isRegular(state, job.getSpec(), slot.getIndex(), slot);
  }

  private static int countBlockedSlots(ClusterState state, JobState job, int placedCount) {
    if (!job.isVisible()
        || job.record().getBlockedReason().isEmpty()
        || JobSpecs.isTemplate(job.getSpec())) {
      return 0;
    }
    JobStrategy strategy = JobStrategy.forType(job.getSpec().getType());
    if (!strategy.hasSlotPerWorker()) {
      BatchRuns.EndCounts ends = BatchRuns.countEnds(job);
      int endedCount =
          strategy.runsToCompletion() ? ends.completedCount() + ends.abandonedCount() : 0;
      int desiredCount =
          Math.min(
              job.getSpec().getCount() - endedCount, JobSpecs.countConcurrentSlots(job.getSpec()));
      return Math.max(0, desiredCount - placedCount) + countRolloutExtraSlots(job);
    }
    int blockedCount = 0;
    for (WorkerState worker : state.getWorkers().toList()) {
      Slot slot = job.slots().get(worker.id());
      if ((slot == null || !isActive(slot))
          && strategy.isRegular(state, job.getSpec(), worker.id(), slot)) {
        blockedCount++;
      }
    }
    return blockedCount;
  }

  private static boolean isActive(Slot slot) {
    return slot.hasTask() && !Slots.isStopping(slot.getTask());
  }
}
