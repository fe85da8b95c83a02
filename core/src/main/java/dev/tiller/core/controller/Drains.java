package dev.tiller.core.controller;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Chooses the tasks that leave draining workers. */
final class Drains {
  private Drains() {}

  /**
   * Service tasks leave within the job's {@code max_unavailable}, batch tasks may finish, and
   * system tasks leave last. At the worker's deadline every task leaves.
   *
   * @return the slots whose tasks were stopped
   */
  static List<Slot> stopTasks(
      Tip tip, JobQueue queue, JobState job, SlotClassification classification, JobEdit edit) {
    JobSpec spec = job.getSpec();
    List<Slot> stoppedSlots = new ArrayList<>();
    int budget =
        spec.getMaxUnavailable() - (classification.desiredCount - classification.availableCount);
    // A task that is still starting is also unavailable, but moving it is a disruption too.
    int unhealthyBudget = spec.getMaxUnavailable() - countLeavingSlots(job);
    for (Slot slot : classification.drainingSlots) {
      WorkerState worker =
          Objects.requireNonNull(tip.getState().findWorker(slot.getTask().getWorkerId()));
      long remainingMillis = worker.worker().getDrainDeadlineAtMs() - tip.getWallMillis();
      boolean healthy = slot.getTask().getHealthy();
      boolean mayLeave =
          switch (spec.getType()) {
            case SERVICE -> healthy ? budget-- > 0 : unhealthyBudget-- > 0;
            case SYSTEM -> hasOnlySystemTasks(tip, worker);
            default -> false;
          };
      if ((mayLeave || remainingMillis <= 0) && !edit.isFull()) {
        edit.stopTask(slot, StopReason.DRAINED);
        stoppedSlots.add(slot);
      } else {
        queue.markDirtyAfter(job.name(), remainingMillis);
      }
    }
    return stoppedSlots;
  }

  private static int countLeavingSlots(JobState job) {
    int count = 0;
    for (Slot slot : job.slots().toList()) {
      StopReason reason =
          slot.hasTask() ? slot.getTask().getStopReason() : slot.getLastEnd().getReason();
      count += reason == StopReason.DRAINED ? 1 : 0;
    }
    return count;
  }

  private static boolean hasOnlySystemTasks(Tip tip, WorkerState worker) {
    for (AssignedSlot assigned : worker.slots()) {
      JobState job = tip.getState().findVisibleJob(assigned.jobName());
      if (job == null || job.getSpec().getType() != JobType.SYSTEM) {
        return false;
      }
    }
    return true;
  }
}
