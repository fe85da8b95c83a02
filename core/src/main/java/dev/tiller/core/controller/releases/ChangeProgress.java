package dev.tiller.core.controller.releases;

import dev.tiller.core.model.JobType;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseChange.Status;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import org.jspecify.annotations.Nullable;

/**
 * What a job's records say about the change that a release has submitted.
 *
 * @param mayLackTasks whether the job may lack tasks because of the change, so that it counts
 *     towards the limit of parallel jobs
 */
record ChangeProgress(Status status, String detail, boolean mayLackTasks) {
  private static final ChangeProgress ROLLING = new ChangeProgress(Status.ROLLING, "", true);
  static final ChangeProgress SUCCEEDED = new ChangeProgress(Status.SUCCEEDED, "", false);

  static ChangeProgress evaluateChange(ReleaseChange change, @Nullable JobState job) {
    if (Releases.isPrune(change)) {
      // A user may have run the job again.
      boolean isStopping =
          job != null
              && (job.record().getStopped() || job.record().getPurged())
              && job.getSummary().getLiveSlotCount() > 0;
      return isStopping ? ROLLING : SUCCEEDED;
    } else if (job == null || !job.isVisible()) {
      return createFailure("it was deleted during its rollout");
    } else if (job.record().getStopped()) {
      return createFailure("it was stopped during its rollout, by token " + job.getTokenName());
    } else if (!job.record().getQuarantineReason().isEmpty()) {
      return createFailure("it is quarantined: " + job.record().getQuarantineReason());
    }
    return job.getSpec().getType() == JobType.BATCH ? SUCCEEDED : evaluateRollout(change, job);
  }

  private static ChangeProgress evaluateRollout(ReleaseChange change, JobState job) {
    Rollout rollout = job.record().getRollout();
    if (rollout.getFailedVersion() >= change.getJobVersion()) {
      return createFailure("its rollout failed and is reverted: " + rollout.getDetail());
    } else if (rollout.getStatus() == Rollout.Status.FAILED) {
      return createFailure("its rollout failed: " + rollout.getDetail());
    } else if (job.getCurrentVersion().getRevision() != change.getRevision()
        && job.getSpec().getRestartId() <= change.getJobVersion()) {
      return createFailure(
          "version %d was superseded by version %d, by token %s"
              .formatted(change.getJobVersion(), job.record().getVersion(), job.getTokenName()));
    } else if (rollout.getStatus() == Rollout.Status.AWAITING_PROMOTION) {
      return new ChangeProgress(Status.AWAITING_PROMOTION, "", false);
    }
    boolean isRolledOut = rollout.getStatus() == Rollout.Status.SUCCEEDED;
    if (!job.record().getBlockedReason().isEmpty()) {
      return new ChangeProgress(Status.BLOCKED, "", !isRolledOut);
    }
    // A larger count needs no rollout, but its tasks must have started.
    JobSummary slots = job.getSummary();
    int startedCount = slots.runningCount() + slots.completedCount() + slots.failedCount();
    return isRolledOut && startedCount >= job.getSpec().getCount() ? SUCCEEDED : ROLLING;
  }

  private static ChangeProgress createFailure(String detail) {
    return new ChangeProgress(Status.FAILED, detail, false);
  }
}
