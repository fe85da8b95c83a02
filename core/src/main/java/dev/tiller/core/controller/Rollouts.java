package dev.tiller.core.controller;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Rollout.Status;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.UpdatePolicy;
import dev.tiller.core.state.JobState;
import java.util.HashMap;
import java.util.Map;

/** Decides how fast a job moves to a new revision, and when that has succeeded or failed. */
final class Rollouts {
  /** Kept on the leader's monotonic clock, so the deadline starts again with a new leader. */
  private record Progress(long version, int updatedCount, long sinceNanos) {}

  private final Tip tip;
  private final JobQueue queue;
  private final Map<String, Progress> progressByJob = new HashMap<>();

  Rollouts(Tip tip, JobQueue queue) {
    this.tip = tip;
    this.queue = queue;
  }

  /** Returns how many more outdated tasks may be replaced now. */
  static int getUpdateBudget(Job job, JobSpec spec, SlotClassification classification) {
    if (!job.hasRollout()) {
      return Integer.MAX_VALUE;
    }
    if (job.getRollout().getStatus() == Status.FAILED) {
      return 0;
    }
    UpdatePolicy policy = spec.getUpdate();
    int budget =
        policy.getMaxParallel() == 0
            ? Integer.MAX_VALUE
            : policy.getMaxParallel() - classification.updatingCount;
    return job.getRollout().getPromoted()
        ? budget
        : Math.min(
            budget,
            policy.getCanary() - classification.updatedCount - classification.updatingCount);
  }

  /**
   * Moves the job's rollout to its next status, if one is due.
   *
   * @return whether the job changed, so that {@code classification} is out of date
   */
  boolean advanceRollout(JobState job, SlotClassification classification) {
    Rollout rollout = job.job().getRollout();
    if (!job.job().hasRollout() || rollout.getStatus() == Status.SUCCEEDED) {
      return false;
    }
    UpdatePolicy policy = job.getSpec().getUpdate();
    if (classification.updatedCount == classification.desiredCount) {
      Job.Builder stable = job.job().toBuilder().setStableVersion(job.job().getVersion());
      commitRollout(job, stable, rollout.toBuilder().setStatus(Status.SUCCEEDED).setPromoted(true));
      // The classification stays valid: every desired slot runs the target revision.
      return classification.surplusSlots.size() + classification.drainingSlots.size() > 0
          || !job.job().getBlockedReason().isEmpty();
    }
    if (rollout.getStatus() == Status.FAILED) {
      return false;
    }
    TaskEnd failure = classification.repeatedFailure;
    if (failure != null) {
      failRollout(
          job,
          "task %d ended as %s with exit code %d, and its slot keeps failing"
              .formatted(failure.getTaskId(), failure.getReason(), failure.getExitCode()));
      return true;
    }
    if (rollout.getStatus() == Status.AWAITING_PROMOTION) {
      return false;
    }
    boolean nothingToProtect =
        classification.outdatedSlots.isEmpty() && job.job().getStableVersion() == 0;
    if (!rollout.getPromoted()
        && (classification.updatedCount >= policy.getCanary() || nothingToProtect)) {
      commitRollout(
          job,
          job.job().toBuilder(),
          policy.getAutoPromote() || nothingToProtect
              ? rollout.toBuilder().setPromoted(true)
              : rollout.toBuilder().setStatus(Status.AWAITING_PROMOTION));
      return true;
    }
    return checkDeadline(job, classification, policy);
  }

  void forgetJob(String jobName) {
    progressByJob.remove(jobName);
  }

  private boolean checkDeadline(
      JobState job, SlotClassification classification, UpdatePolicy policy) {
    long version = job.job().getRollout().getVersion();
    Progress progress = progressByJob.get(job.name());
    if (progress == null
        || progress.version() != version
        || progress.updatedCount() < classification.updatedCount) {
      progress = new Progress(version, classification.updatedCount, tip.getNowNanos());
      progressByJob.put(job.name(), progress);
    }
    long remainingMillis =
        policy.getProgressDeadlineMs() - (tip.getNowNanos() - progress.sinceNanos()) / 1_000_000;
    if (remainingMillis > 0) {
      queue.markDirtyAfter(job.name(), remainingMillis);
      return false;
    }
    failRollout(
        job,
        "no task became healthy within progress_deadline=%dms; %d of %d are healthy"
            .formatted(
                policy.getProgressDeadlineMs(),
                classification.updatedCount,
                classification.desiredCount));
    return true;
  }

  private void failRollout(JobState job, String detail) {
    JobVersion stable = job.findVersion(job.job().getStableVersion());
    if (stable == null
        || !job.getSpec().getUpdate().getAutoRevert()
        || stable.getRevision() == job.getCurrentVersion().getRevision()) {
      commitRollout(
          job,
          job.job().toBuilder(),
          job.job().getRollout().toBuilder().setStatus(Status.FAILED).setDetail(detail));
      return;
    }
    JobWrite.Builder write =
        JobVersions.writeRevert(tip, job, getRevertedSpec(job, stable), stable.getVersion());
    write
        .getJobBuilder()
        .getRolloutBuilder()
        .setDetail(detail)
        .setFailedVersion(job.job().getRollout().getVersion());
    tip.commitTransaction(write);
  }

  /** Undoes the failed change, but not a scaling that followed it. */
  private static JobSpec getRevertedSpec(JobState job, JobVersion stable) {
    JobVersion failed = job.findVersion(job.job().getRollout().getVersion());
    boolean scaled = failed == null || failed.getSpec().getCount() != job.getSpec().getCount();
    return scaled && stable.getSpec().getType() == job.getSpec().getType()
        ? stable.getSpec().toBuilder().setCount(job.getSpec().getCount()).build()
        : stable.getSpec();
  }

  private void commitRollout(JobState job, Job.Builder record, Rollout.Builder rollout) {
    forgetJob(job.name());
    queue.cancelTimer(job.name());
    tip.commitTransaction(
        JobWrite.newBuilder().setName(job.name()).setJob(record.setRollout(rollout)));
  }
}
