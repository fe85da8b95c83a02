package dev.tiller.core.planner;

import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;

/** Tells the stopping tasks whose capacity is about to be free from those that may keep it. */
public final class LongStops {
  public static final int MAX_SHUTDOWN_DELAY_MILLIS = 10_000;

  private static final int MAX_SHORT_STOP_MILLIS =
      MAX_SHUTDOWN_DELAY_MILLIS + Slots.EXPEDITED_STOP_TIMEOUT_MILLIS;

  private LongStops() {}

  /**
   * Returns what the slot still holds once the stops for which a job of {@code priority} waits have
   * ended.
   */
  public static WorkerUsage getLastingUsage(
      ClusterState state, WorkerState worker, AssignedSlot assigned, int priority) {
    Slot slot = assigned.slot();
    if (endsSoon(state, worker, assigned, priority)) {
      return WorkerUsage.NONE;
    }
    JobState job = slot.getPredecessorsCount() == 0 ? null : state.findJob(assigned.jobName());
    return job == null
            || (hasLongStop(job, slot) && getPriority(state, assigned) >= priority)
            || awaitsLongLease(worker, slot)
        ? WorkerUsage.ofSlot(slot)
        : WorkerUsage.ofTask(slot.getTask());
  }

  /**
   * Returns whether the slot's task died with an earlier incarnation of {@code worker}, and has a
   * long lease. Nothing reports its exit, so no stop frees its capacity before that lease ends.
   */
  public static boolean awaitsLongLease(WorkerState worker, Slot slot) {
    Task task = slot.getTask();
    return task.getIncarnation() != worker.incarnation()
        && task.getLeaseMs() > MAX_SHORT_STOP_MILLIS;
  }

  /** Returns whether the slot's stop is short, or a job of {@code priority} may expedite it. */
  public static boolean endsSoon(
      ClusterState state, WorkerState worker, AssignedSlot assigned, int priority) {
    if (!Slots.isStopping(assigned.slot().getTask()) || awaitsLongLease(worker, assigned.slot())) {
      return false;
    }
    JobState job = state.findJob(assigned.jobName());
    return job == null
        || getPriority(state, assigned) < priority
        || !hasLongStop(job, assigned.slot());
  }

  /** A purged job keeps its priority. */
  public static int getPriority(ClusterState state, AssignedSlot assigned) {
    JobState job = state.findJob(assigned.jobName());
    JobVersion version = job == null ? null : job.findVersion(job.record().getVersion());
    return version == null ? Integer.MIN_VALUE : version.getSpec().getPriority();
  }

  /** Returns whether expediting its stops would change {@code slot}. */
  public static boolean hasLongStop(JobState job, Slot slot) {
    return Slots.getLiveTasks(slot).stream()
        .anyMatch(task ->
            task.getShutdownDelayMs() > MAX_SHUTDOWN_DELAY_MILLIS || hasLongTimeout(job, task));
  }

  /** The version of a task is gone if a new job has replaced its purged one. */
  public static boolean hasLongTimeout(JobState job, Task task) {
    if (!Slots.isStopping(task) || task.getExpedited()) {
      return false;
    }
    JobVersion version = job.findRevision(task.getRevision());
    return version == null
        || version.getSpec().getTask().getStopTimeoutMs() > Slots.EXPEDITED_STOP_TIMEOUT_MILLIS;
  }
}
