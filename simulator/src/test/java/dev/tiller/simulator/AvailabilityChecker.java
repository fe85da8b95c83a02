package dev.tiller.simulator;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.List;

/**
 * Checks each write against the availability budget, the bounds on extra slots and the shutdown
 * delay. It counts from the slots alone, without the controller's code.
 */
final class AvailabilityChecker {
  private final TaskChecker tasks;
  private final CommittedLog log;

  AvailabilityChecker(TaskChecker tasks, CommittedLog log) {
    this.log = log;
    this.tasks = tasks;
  }

  /**
   * {@code wallMillis} is no earlier than the leader's time of the decision, unless its clock
   * stepped.
   */
  void checkWrite(JobWrite write, ClusterState before, long wallMillis) {
    JobState job = before.findVisibleJob(write.getName());
    if (job == null) {
      return;
    }
    JobSpec spec = job.getSpec();
    boolean hasBudget =
        spec.getType() == JobType.SERVICE && !job.record().getStopped() && !spec.getGang();
    List<Slot> available =
        job.slots().toList().stream().filter(slot -> isAvailable(before, slot)).toList();
    int availableCount = available.size();
    boolean hasExtraSlot = available.stream().anyMatch(slot -> slot.getIndex() >= spec.getCount());
    for (Slot slot : write.getPutSlotsList()) {
      Slot old = job.slots().get(slot.getIndex());
      if (slot.getTask().getId() > before.getLastTaskId() && spec.getType() != JobType.SYSTEM) {
        checkIndex(before, job, slot.getIndex());
      }
      Slots.getLiveTasks(old).forEach(task -> checkNotSignalled(job, task));
      Task stopped = old == null ? null : Slots.findTask(slot, old.getTask().getId());
      if (stopped == null || !Slots.isStopping(stopped) || Slots.isStopping(old.getTask())) {
        continue;
      }
      if (stopped.getHealthy()
          && stopped.getStopReason() != StopReason.DUPLICATE
          && job.record().getQuarantineReason().isEmpty()
          && stopped.getShutdownDelayMs() != spec.getShutdownDelayMs()) {
        throw new Violation(
            "taskId=%d of job=%s stops without its shutdown delay", stopped.getId(), job.name());
      }
      if (hasBudget && !Slots.isReported(stopped) && old.getPredecessorsCount() == 0) {
        checkUnreportedStop(before, job, old.getIndex(), stopped, wallMillis);
      } else if (hasBudget && isAvailable(before, old)) {
        checkStop(before, job, old.getIndex(), stopped, availableCount, hasExtraSlot, wallMillis);
        availableCount--;
      }
    }
  }

  /** A task without a report may be running, so an update or a drain must wait for one. */
  private static void checkUnreportedStop(
      ClusterState state, JobState job, int index, Task task, long wallMillis) {
    boolean needsBudget =
        switch (task.getStopReason()) {
          case UPDATED -> job.getSpec().getUpdate().getMaxParallel() > 0;
          case REBALANCED -> true;
          case DRAINED ->
              wallMillis < state.findWorker(task.getWorkerId()).worker().getDrainDeadlineAtMs();
          default -> false;
        };
    if (needsBudget
        && index < job.getSpec().getCount()
        && job.findRevision(task.getRevision()) != null) {
      throw new Violation(
          "taskId=%d of job=%s stops as %s before its first report",
          task.getId(), job.name(), task.getStopReason());
    }
  }

  private static boolean isAvailable(ClusterState state, Slot slot) {
    Task task = slot.getTask();
    WorkerState worker = state.findWorker(task.getWorkerId());
    return task.getHealthy()
        && !Slots.isStopping(task)
        && worker != null
        && worker.status() == Worker.Status.READY
        && worker.incarnation() == task.getIncarnation();
  }

  private static void checkStop(
      ClusterState state,
      JobState job,
      int index,
      Task task,
      int availableCount,
      boolean hasExtraSlot,
      long wallMillis) {
    JobSpec spec = job.getSpec();
    long deadlineMillis = state.findWorker(task.getWorkerId()).worker().getDrainDeadlineAtMs();
    // Only a stop with a delay records the time of its decision.
    long stopMillis = task.getShutdownDelayMs() > 0 ? task.getWithdrawnAtMs() : wallMillis;
    int limit =
        switch (task.getStopReason()) {
          case UPDATED -> spec.getUpdate().getMaxParallel();
          case REBALANCED -> spec.getMaxUnavailable();
          case DRAINED -> stopMillis < deadlineMillis ? spec.getMaxUnavailable() : -1;
          default -> -1;
        };
    if (task.getStopReason() == StopReason.SCALED_DOWN && index < spec.getCount()) {
      throw new Violation("slot=%d of job=%s is scaled down", index, job.name());
    }
    // A task of a purged job with the same name is no part of this job.
    if (limit < 0 || job.findRevision(task.getRevision()) == null) {
      return;
    }
    int unavailableCount = spec.getCount() - availableCount;
    boolean surges = spec.getUpdate().getMaxSurge() > 0;
    if ((limit > 0 && unavailableCount >= (surges ? limit - 1 : limit))
        || (surges && !hasExtraSlot)) {
      throw new Violation(
          "taskId=%d of job=%s stops as %s with unavailableCount=%d, limit=%d and maxSurge=%d",
          task.getId(),
          job.name(),
          task.getStopReason(),
          unavailableCount,
          limit,
          spec.getUpdate().getMaxSurge());
    }
  }

  private static void checkIndex(ClusterState state, JobState job, int index) {
    JobSpec spec = job.getSpec();
    long silentCount =
        job.slots().toList().stream()
            .filter(slot ->
                spec.getSurgeAfterMs() > 0
                    && slot.hasTask()
                    && slot.getTask().getSilentRenewalSequence()
                        == state.getRenewalSequence(slot.getTask()))
            .count();
    if (index >= spec.getCount() + spec.getUpdate().getMaxSurge() + silentCount) {
      throw new Violation(
          "job=%s starts slot=%d with count=%d, maxSurge=%d and silentCount=%d",
          job.name(), index, spec.getCount(), spec.getUpdate().getMaxSurge(), silentCount);
    }
  }

  /** A worker stops a task as JOB_STOPPED only on an assignment's order, which a cut may lose. */
  private void checkNotSignalled(JobState job, Task task) {
    TaskChecker.Run run = task.getShutdownDelayMs() > 0 ? tasks.findRun(task.getId()) : null;
    if (run != null
        && run.stopReason == StopReason.JOB_STOPPED
        && task.getId() > log.getLastTaskIdAtCut()) {
      throw new Violation("%s of job=%s was stopped during its shutdown delay", run, job.name());
    }
  }
}
