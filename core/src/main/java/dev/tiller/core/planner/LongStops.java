package dev.tiller.core.planner;

import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;

/** Tells the stopping tasks whose capacity is about to be free from those that may keep it. */
public final class LongStops {
  public static final int MAX_SHUTDOWN_DELAY_MILLIS = 10_000;

  private LongStops() {}

  /** Returns whether the slot's stop is short, or a job of {@code priority} may expedite it. */
  public static boolean endsSoon(ClusterState state, AssignedSlot assigned, int priority) {
    if (!Slots.isStopping(assigned.slot().getTask())) {
      return false;
    }
    JobState job = state.findJob(assigned.jobName());
    return job == null
        || getPriority(state, assigned) < priority
        || !hasLongStop(state, job, assigned.slot());
  }

  /** A purged job keeps its priority. */
  public static int getPriority(ClusterState state, AssignedSlot assigned) {
    JobState job = state.findJob(assigned.jobName());
    JobVersion version = job == null ? null : job.findVersion(job.job().getVersion());
    return version == null ? Integer.MIN_VALUE : version.getSpec().getPriority();
  }

  /** Returns whether expediting its stops would change {@code slot}. */
  public static boolean hasLongStop(ClusterState state, JobState job, Slot slot) {
    return Slots.getLiveTasks(slot).stream()
        .anyMatch(task ->
            task.getShutdownDelayMs() > MAX_SHUTDOWN_DELAY_MILLIS
                || hasLongTimeout(state, job, task));
  }

  /** The version of a task is gone if a new job has replaced its purged one. */
  public static boolean hasLongTimeout(ClusterState state, JobState job, Task task) {
    if (!Slots.isStopping(task) || task.getExpedited() || !FeatureLevels.hasLevel3(state)) {
      return false;
    }
    JobVersion version = job.findRevision(task.getRevision());
    return version == null
        || version.getSpec().getTask().getStopTimeoutMs() > Slots.EXPEDITED_STOP_TIMEOUT_MILLIS;
  }
}
