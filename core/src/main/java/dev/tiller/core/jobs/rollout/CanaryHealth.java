package dev.tiller.core.jobs.rollout;

import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;

/** Tells which canaries count towards a promotion by a user. */
public final class CanaryHealth {
  private CanaryHealth() {}

  /**
   * Returns whether {@code job}, which must be visible, has healthy canaries to promote. The status
   * follows a report only in the job's next pass, so it also looks for one in the slots.
   */
  public static boolean mayPromote(ClusterState state, JobState job) {
    return job.record().getRollout().getStatus() == Rollout.Status.AWAITING_PROMOTION
        && job.slots().toList().stream().anyMatch(slot -> isHealthyCanary(state, job, slot));
  }

  /** Returns whether the newest task of a system job's slot is healthy, or was until its stop. */
  private static boolean wasHealthy(Slot slot) {
    boolean isActive = slot.hasTask() && !Slots.isStopping(slot.getTask());
    return slot.getFailureCount() == 0
        && (isActive ? slot.getTask().getHealthy() : !slot.getInterruptedUnhealthy());
  }

  /**
   * Returns whether the newest task of {@code slot} is of the current revision, and counts as
   * healthy.
   */
  public static boolean isHealthyCanary(ClusterState state, JobState job, Slot slot) {
    long revision = slot.hasTask() ? slot.getTask().getRevision() : slot.getLastEnd().getRevision();
    return revision == job.getCurrentVersion().getRevision()
        && DesiredRevisions.desiresCurrentRevision(job, slot, revision)
        && (isHealthy(state, slot.getTask())
            || (job.getSpec().getType() == JobType.SYSTEM && awaitsWorker(state, slot)));
  }

  /** A system job's canary that lost its worker while healthy has no replacement, so it counts. */
  private static boolean awaitsWorker(ClusterState state, Slot slot) {
    WorkerState worker = state.findWorker(slot.getIndex());
    return wasHealthy(slot) && worker != null && !Fit.takesBoundTasks(worker);
  }

  /** A worker that is only disconnected, as during its agent's restart, delays no promotion. */
  private static boolean isHealthy(ClusterState state, Task task) {
    WorkerState worker = state.findWorker(task.getWorkerId());
    return state.isReportedHealthy(task)
        && !Slots.isStopping(task)
        && worker != null
        && worker.status() != Worker.Status.DOWN;
  }
}
