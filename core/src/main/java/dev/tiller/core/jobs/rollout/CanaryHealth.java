package dev.tiller.core.jobs.rollout;

import dev.tiller.core.jobs.JobStrategy;
import dev.tiller.core.model.JobSpec;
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

/**
 * The stored status AWAITING_PROMOTION says only that the canaries have been healthy. This class
 * tells whether they still are.
 */
public final class CanaryHealth {
  private CanaryHealth() {}

  /**
   * Returns the status for users, which is RUNNING while canaries that awaited promotion are not
   * healthy. For such a rollout it visits every slot of {@code job}, which must be visible.
   */
  public static Rollout.Status getRolloutStatus(ClusterState state, JobState job) {
    Rollout.Status status = job.record().getRollout().getStatus();
    // A service with a count of 0 has no task that a client could wait for.
    boolean isScaledToZero =
        job.getSpec().getType() == JobType.SERVICE && job.getSpec().getCount() == 0;
    return status == Rollout.Status.AWAITING_PROMOTION
            && !isScaledToZero
            && !areCanariesHealthy(state, job)
        ? Rollout.Status.RUNNING
        : status;
  }

  /** Returns whether {@code job}, which must be visible, has healthy canaries to promote. */
  public static boolean mayPromote(ClusterState state, JobState job) {
    return job.record().getRollout().getStatus() == Rollout.Status.AWAITING_PROMOTION
        && areCanariesHealthy(state, job);
  }

  /** Returns whether the newest task of a system job's slot is healthy, or was until its stop. */
  public static boolean wasHealthy(Slot slot) {
    boolean isActive = slot.hasTask() && !Slots.isStopping(slot.getTask());
    return slot.getFailureCount() == 0
        && (isActive ? slot.getTask().getHealthy() : !slot.getInterruptedUnhealthy());
  }

  private static boolean areCanariesHealthy(ClusterState state, JobState job) {
    JobSpec spec = job.getSpec();
    JobStrategy strategy = JobStrategy.forType(spec.getType());
    int indexLimit = strategy.hasSlotPerWorker() ? Integer.MAX_VALUE : spec.getCount();
    long revision = job.getCurrentVersion().getRevision();
    int healthyCount = 0;
    boolean hasUnhealthyCanary = false;
    for (Slot slot : job.slots().toList()) {
      long slotRevision =
          slot.hasTask() ? slot.getTask().getRevision() : slot.getLastEnd().getRevision();
      if (slot.getIndex() >= indexLimit || slotRevision != revision) {
        continue;
      }
      if (isHealthy(state, slot.getTask())
          || (strategy.hasSlotPerWorker() && awaitsWorker(state, slot))) {
        healthyCount++;
      } else {
        hasUnhealthyCanary |= !strategy.isExempt(job, slot);
      }
    }
    return healthyCount >= spec.getUpdate().getCanary()
        || (healthyCount > 0 && !hasUnhealthyCanary);
  }

  /** A system job's canary that lost its worker while healthy has no replacement, so it counts. */
  private static boolean awaitsWorker(ClusterState state, Slot slot) {
    WorkerState worker = state.findWorker(slot.getIndex());
    return wasHealthy(slot) && worker != null && !Fit.isPlaceable(worker);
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
