package dev.tiller.core.decision;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.JobState;
import java.util.function.Consumer;

/**
 * Returns a job whose rollout has failed to its stable version. It undoes only the submissions that
 * replaced tasks, and keeps the limits of the job's namespace.
 */
public final class AutomaticReverts {
  private AutomaticReverts() {}

  /**
   * Commits the revert, or returns false if the job is not to be reverted.
   *
   * @param cause has only the detail and the failed task; an effect of the quota is added to it
   */
  public static boolean revertJob(Tip tip, JobState job, Rollout.Builder cause) {
    JobVersion stable = job.findVersion(job.job().getStableVersion());
    if (stable == null
        || !job.getSpec().getUpdate().getAutoRevert()
        || stable.getRevision() == job.getCurrentVersion().getRevision()) {
      return false;
    }
    JobSpec.Builder spec = buildRevertedSpec(job, stable);
    Namespace namespace =
        tip.getState().getNamespaces().findNamespace(Namespaces.getNamespace(job.name()));
    JobSpec failed = job.getSpec();
    if (namespace != null && namespace.hasMaxPriority()) {
      spec.setPriority(
          Math.min(spec.getPriority(), Math.max(failed.getPriority(), namespace.getMaxPriority())));
    }
    Tip.Savepoint savepoint = tip.createSavepoint();
    commitRevert(tip, job, spec, stable, cause);
    if (Quotas.findExcess(savepoint.state(), tip.getState(), job.name()) == null) {
      return true;
    }
    tip.rollBack(savepoint);
    if (spec.getType() != failed.getType()) {
      cause.setDetail(cause.getDetail() + "; a revert would exceed the namespace's quota");
      return false;
    }
    // The usage has counted each slot of the failed version at the stable version's resources.
    int count = Math.min(spec.getCount(), failed.getCount());
    int maxSurge = Math.min(spec.getUpdate().getMaxSurge(), failed.getUpdate().getMaxSurge());
    if (count < spec.getCount() || maxSurge < spec.getUpdate().getMaxSurge()) {
      cause.setDetail(
          "%s; the namespace's quota limits the revert to count=%d and max_surge=%d"
              .formatted(cause.getDetail(), count, maxSurge));
    }
    spec.setCount(count).getUpdateBuilder().setMaxSurge(maxSurge);
    commitRevert(tip, job, spec, stable, cause);
    return true;
  }

  /** Returns whether the revert of this or a later version would not keep the job's count. */
  public static boolean wouldChangeCount(JobState job) {
    JobVersion stable = job.findVersion(job.job().getStableVersion());
    return stable != null
        && stable.getSpec().getType() == job.getSpec().getType()
        && buildRevertedSpec(job, stable).getCount() != job.getSpec().getCount();
  }

  private static JobSpec.Builder buildRevertedSpec(JobState job, JobVersion stable) {
    JobSpec failed = job.getSpec();
    JobSpec.Builder spec = stable.getSpec().toBuilder();
    if (spec.getType() != failed.getType()) {
      return spec;
    }
    JobVersion previous = stable;
    boolean followsGap = false;
    for (JobVersion version : job.versions()) {
      if (version.getVersion() > stable.getVersion()) {
        followsGap |= version.getVersion() > previous.getVersion() + 1;
        if (version.getSpec().getType() == spec.getType()) {
          keepSettings(spec, previous, version, followsGap);
          followsGap = false;
        }
        previous = version;
      }
    }
    // A restart that had not finished continues, unless it is what has failed.
    return JobVersions.isRestartOf(failed, stable.getSpec())
        ? spec
        : spec.setRestartId(failed.getRestartId());
  }

  /** Copies to {@code spec} what {@code version} has set without replacing tasks. */
  private static void keepSettings(
      JobSpec.Builder spec, JobVersion previous, JobVersion version, boolean followsGap) {
    JobSpec before = previous.getSpec();
    JobSpec after = version.getSpec();

    boolean sameRevision = previous.getRevision() == version.getRevision();
    // A version that has left the history may have been a scaling.
    if (version.getCountOrigin() != JobVersion.CountOrigin.DEFINITION
        || followsGap
        || (sameRevision && (after.getCount() != before.getCount() || after.equals(before)))) {
      spec.setCount(after.getCount());
    }
    if (sameRevision) {
      copyChange(before.getPriority(), after.getPriority(), spec::setPriority);
      copyChange(before.getRestart(), after.getRestart(), spec::setRestart);
      if (!Volumes.hasSlotVolume(spec)) {
        copyChange(before.getSurgeAfterMs(), after.getSurgeAfterMs(), spec::setSurgeAfterMs);
      }
      copyChange(before.getMaxUnavailable(), after.getMaxUnavailable(), spec::setMaxUnavailable);
      copyChange(before.getShutdownDelayMs(), after.getShutdownDelayMs(), spec::setShutdownDelayMs);
      copyChange(
          before.getTagsList(), after.getTagsList(), tags -> spec.clearTags().addAllTags(tags));
    }
  }

  private static <T> void copyChange(T before, T after, Consumer<T> setter) {
    if (!before.equals(after)) {
      setter.accept(after);
    }
  }

  private static void commitRevert(
      Tip tip, JobState job, JobSpec.Builder spec, JobVersion stable, Rollout.Builder cause) {
    JobWrite.Builder write = JobVersions.writeRevert(tip, job, spec.build(), stable);
    write
        .getJobBuilder()
        .getRolloutBuilder()
        .mergeFrom(cause.build())
        .setFailedVersion(job.job().getRollout().getVersion());
    tip.commitTransaction(write);
  }
}
