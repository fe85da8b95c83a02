package dev.tiller.simulator;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.List;

/** Checks that a rollout succeeds beside an outdated task only in the documented cases. */
final class RolloutChecker {
  private RolloutChecker() {}

  /** {@code record} is the one that a write gives {@code job}, which is in {@code state}. */
  static void checkSuccess(ClusterState state, JobState job, Job record) {
    if (record.getRollout().getStatus() != Rollout.Status.SUCCEEDED
        || job.record().getRollout().getStatus() == Rollout.Status.SUCCEEDED
        || record.getVersion() != job.record().getVersion()
        || record.getStableVersion() != record.getVersion()) {
      return;
    }
    long revision = job.getCurrentVersion().getRevision();
    List<Slot> outdated =
        job.slots().toList().stream()
            .filter(slot -> slot.hasTask() && !Slots.isStopping(slot.getTask()))
            .filter(slot -> slot.getTask().getRevision() != revision)
            .filter(slot -> mustBeUpdated(state, job, slot))
            .toList();
    long passedCount =
        outdated.stream()
            .filter(slot -> slot.getDownload().getStatus() == SlotDownload.Status.FAILED)
            .count();
    if (outdated.size() > Math.min(passedCount, getDownloadFailureLimit(state, job))) {
      throw new Violation(
          "the rollout of job=%s succeeds beside the outdated taskIds=%s",
          job.name(), outdated.stream().map(slot -> slot.getTask().getId()).toList());
    }
  }

  private static boolean mustBeUpdated(ClusterState state, JobState job, Slot slot) {
    Task task = slot.getTask();
    if (job.getSpec().getType() != JobType.SYSTEM) {
      boolean isSilent =
          job.getSpec().getSurgeAfterMs() > 0
              && task.getSilentRenewalSequence() == state.getRenewalSequence(task);
      return slot.getIndex() < job.getSpec().getCount() && !isSilent;
    }
    WorkerState worker = state.findWorker(task.getWorkerId());
    return worker != null
        && worker.status() == Worker.Status.READY
        && worker.incarnation() == task.getIncarnation()
        && !worker.hasDiskPressure()
        && Placements.satisfiesConstraints(worker.info(), job.getSpec().getPlacement());
  }

  /** A system job's rollout passes a tenth of its workers, or one. */
  private static long getDownloadFailureLimit(ClusterState state, JobState job) {
    long workerCount =
        state.getWorkers().toList().stream()
            .filter(worker ->
                Placements.satisfiesConstraints(worker.info(), job.getSpec().getPlacement()))
            .count();
    return job.getSpec().getType() == JobType.SYSTEM ? Math.max(1, workerCount / 10) : 0;
  }
}
