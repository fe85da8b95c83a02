package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutSimulation.isActive;

import dev.tiller.core.decision.BatchRuns;
import dev.tiller.core.jobs.JobStrategy;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What submitting a spec would do once its rollout has finished. It runs the real scheduler on a
 * copy of the state, in which tasks stop at once and new ones are healthy at once.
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

  /** Takes time in proportion to the cluster's workers and the job's tasks. */
  public static JobPreview previewJob(ClusterState state, JobSpec spec, long wallMillis) {
    return previewJob(state, spec, wallMillis, () -> {});
  }

  /** Calls {@code checkCancellation} between bounded steps. An exception of it ends the preview. */
  public static JobPreview previewJob(
      ClusterState state, JobSpec spec, long wallMillis, Runnable checkCancellation) {
    var simulation = new RolloutSimulation(state, spec, wallMillis, checkCancellation);
    CommandResult result = simulation.submitSpec();
    if (result.getCode() == CommandResult.Code.APPLIED) {
      simulation.replaceAllSlots();
    }
    JobPreview atOnce = compareStates(state, simulation, spec.getName(), result);
    if (spec.getType() == JobType.BATCH
        || spec.getGang()
        || spec.getUpdate().getMaxParallel() == 0
        || atOnce.replacedCount() + atOnce.stoppedCount() == 0
        || atOnce.createdCount() + atOnce.blockedCount() + atOnce.preemptedCount() == 0) {
      return atOnce;
    }
    // Slots that wait for capacity use up max_parallel, and their order decides the victims.
    simulation = new RolloutSimulation(state, spec, wallMillis, checkCancellation);
    if (!simulation.replaceSlotsStepwise()) {
      return atOnce;
    }
    JobPreview stepwise = compareStates(state, simulation, spec.getName(), result);
    // A slot that is unavailable for another reason holds up the simulation, but not for ever.
    return stepwise.blockedCount() > 0 || stepwise.unchangedCount() == atOnce.unchangedCount()
        ? stepwise
        : atOnce;
  }

  private static JobPreview compareStates(
      ClusterState before, RolloutSimulation simulation, String name, CommandResult result) {
    ClusterState after = simulation.getState();
    JobState oldJob = Objects.requireNonNullElse(before.findJob(name), JobState.createEmpty(name));
    JobState newJob = Objects.requireNonNullElse(after.findJob(name), JobState.createEmpty(name));
    int oldCount =
        (int) oldJob.slots().toList().stream().filter(RolloutSimulation::isActive).count();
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
        simulation.getPreemptedCount(),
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
      long emptyExtraCount =
          RolloutSimulation.listRolloutExtraSlots(job).filter(slot -> !isActive(slot)).count();
      return Math.max(0, desiredCount - placedCount) + (int) emptyExtraCount;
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
}
