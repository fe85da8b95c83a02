package dev.tiller.core.jobs.versions;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Quotas;
import dev.tiller.core.model.Export;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.UpdatePolicy;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.JobState;
import java.util.List;
import java.util.function.Consumer;

/**
 * Returns a job whose rollout has failed to its stable version. It undoes only the submissions that
 * replaced tasks, and keeps the limits of the job's namespace.
 */
public final class AutomaticReverts {
  private static final String QUOTA_DETAIL_PREFIX = "; the namespace's quota limits the revert";

  private AutomaticReverts() {}

  /**
   * Commits the revert, or returns false if the job is not to be reverted.
   *
   * @param cause has only the detail and the failed task; an effect of the quota is added to it
   */
  public static boolean revertJob(ProposedState proposed, JobState job, Rollout.Builder cause) {
    JobVersion stable = job.findVersion(job.record().getStableVersion());
    if (stable == null
        || !job.getSpec().getUpdate().getAutoRevert()
        || stable.getRevision() == job.getCurrentVersion().getRevision()) {
      return false;
    }
    JobSpec.Builder spec = buildRevertedSpec(job, stable);
    Namespace namespace =
        proposed.getState().getNamespaces().findNamespace(Namespaces.getNamespace(job.name()));
    JobSpec failed = job.getSpec();
    if (namespace != null && namespace.hasMaxPriority()) {
      spec.setPriority(
          Math.min(spec.getPriority(), Math.max(failed.getPriority(), namespace.getMaxPriority())));
    }
    ProposedState.Savepoint savepoint = proposed.createSavepoint();
    proposed.commitTransaction(createRevert(proposed, job, spec.build(), stable, cause));
    if (Quotas.findExcess(savepoint.state(), proposed.getState(), job.name()) == null) {
      return true;
    }
    proposed.rollBack(savepoint);
    if (spec.getType() != failed.getType()) {
      cause.setDetail(cause.getDetail() + "; a revert would exceed the namespace's quota");
      return false;
    }
    // The usage has counted each slot of the failed version at the stable version's resources.
    int count = Math.min(spec.getCount(), failed.getCount());
    int maxSurge = Math.min(spec.getUpdate().getMaxSurge(), failed.getUpdate().getMaxSurge());
    boolean isLimited = count < spec.getCount() || maxSurge < spec.getUpdate().getMaxSurge();
    if (isLimited) {
      cause.setDetail(
          "%s%s to count=%d and max_surge=%d"
              .formatted(cause.getDetail(), QUOTA_DETAIL_PREFIX, count, maxSurge));
    }
    JobWrite.Builder write =
        createRevert(proposed, job, withSlotCounts(spec.build(), count, maxSurge), stable, cause);
    if (isLimited) {
      write
          .getJobBuilder()
          .setDeferredCount(spec.getCount())
          .setDeferredMaxSurge(spec.getUpdate().getMaxSurge());
    }
    proposed.commitTransaction(write);
    return true;
  }

  /** Returns whether {@link #finishRevert} has yet to be called for {@code job}. */
  public static boolean hasDeferredSlots(JobState job) {
    return job.record().getDeferredCount() > 0 || job.record().getDeferredMaxSurge() > 0;
  }

  /**
   * Restores the {@code count} and {@code max_surge} that the quota denied to a revert, if they fit
   * now. Otherwise it discards them. The failed version's tasks must have exited.
   */
  public static void finishRevert(ProposedState proposed, JobState job) {
    JobSpec current = job.getSpec();
    JobSpec spec =
        withSlotCounts(
            current,
            Math.max(current.getCount(), job.record().getDeferredCount()),
            Math.max(current.getUpdate().getMaxSurge(), job.record().getDeferredMaxSurge()));
    if (!spec.equals(current)) {
      JobWrite.Builder write = JobVersions.writeSpec(proposed, job, spec);
      Rollout.Builder rollout =
          write.getJobBuilder().clearDeferredCount().clearDeferredMaxSurge().getRolloutBuilder();
      int detailLength = rollout.getDetail().indexOf(QUOTA_DETAIL_PREFIX);
      if (detailLength >= 0) {
        rollout.setDetail(rollout.getDetail().substring(0, detailLength));
      }
      ProposedState.Savepoint savepoint = proposed.createSavepoint();
      proposed.commitTransaction(write);
      if (Quotas.findExcess(savepoint.state(), proposed.getState(), job.name()) == null) {
        return;
      }
      proposed.rollBack(savepoint);
    }
    proposed.commitTransaction(
        JobWrite.newBuilder()
            .setName(job.name())
            .setJob(job.record().toBuilder().clearDeferredCount().clearDeferredMaxSurge()));
  }

  private static JobSpec withSlotCounts(JobSpec spec, int count, int maxSurge) {
    return spec.toBuilder()
        .setCount(count)
        .setUpdate(spec.getUpdate().toBuilder().setMaxSurge(maxSurge))
        .build();
  }

  /** Returns whether the revert of this or a later version would not keep the job's count. */
  public static boolean wouldChangeCount(JobState job) {
    JobVersion stable = job.findVersion(job.record().getStableVersion());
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
    limitExport(spec, failed);
    // A restart that had not finished continues, unless it is what has failed.
    return JobVersions.isRestartOf(failed, stable.getSpec())
        ? spec
        : spec.setRestartId(failed.getRestartId());
  }

  /** A revert exports the job to no namespace from which its owner has withdrawn it. */
  private static void limitExport(JobSpec.Builder spec, JobSpec failed) {
    if (!failed.hasExport()) {
      spec.clearExport();
    } else if (spec.hasExport()) {
      Export.Builder export = spec.getExportBuilder();
      export.clearNamespaces().addAllNamespaces(failed.getExport().getNamespacesList());
      List<String> portNames = spec.getTask().getResources().getPortNamesList();
      if (portNames.isEmpty()) {
        spec.clearExport();
      } else if (!portNames.contains(export.getPortName())) {
        export.setPortName(portNames.getFirst());
      }
    }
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
      keepUpdatePolicy(spec.getUpdateBuilder(), before.getUpdate(), after.getUpdate());
      if (!Volumes.hasSlotVolume(spec)) {
        copyChange(
            before.getUpdate().getMaxSurge(),
            after.getUpdate().getMaxSurge(),
            spec.getUpdateBuilder()::setMaxSurge);
        copyChange(before.getSurgeAfterMs(), after.getSurgeAfterMs(), spec::setSurgeAfterMs);
      }
      copyChange(before.getMaxUnavailable(), after.getMaxUnavailable(), spec::setMaxUnavailable);
      copyChange(before.getShutdownDelayMs(), after.getShutdownDelayMs(), spec::setShutdownDelayMs);
      // An export's claims are derived from the tags.
      if (!before.getTagsList().equals(after.getTagsList())
          || !before.getExport().equals(after.getExport())) {
        spec.clearTags().addAllTags(after.getTagsList()).clearExport();
        if (after.hasExport()) {
          spec.setExport(after.getExport());
        }
      }
      copyChange(
          before.getLabelsList(),
          after.getLabelsList(),
          labels -> spec.clearLabels().addAllLabels(labels));
      copyChange(
          before.getAffinitiesList(),
          after.getAffinitiesList(),
          affinities -> spec.clearAffinities().addAllAffinities(affinities));
    }
  }

  /** Copies each changed field but {@code max_surge}, unless the result would be invalid. */
  private static void keepUpdatePolicy(
      UpdatePolicy.Builder policy, UpdatePolicy before, UpdatePolicy after) {
    copyChange(before.getMaxParallel(), after.getMaxParallel(), policy::setMaxParallel);
    copyChange(before.getCanary(), after.getCanary(), policy::setCanary);
    copyChange(before.getAutoPromote(), after.getAutoPromote(), policy::setAutoPromote);
    copyChange(before.getAutoRevert(), after.getAutoRevert(), policy::setAutoRevert);
    UpdatePolicy.Builder timed = policy.clone();
    copyChange(before.getMinHealthyMs(), after.getMinHealthyMs(), timed::setMinHealthyMs);
    copyChange(
        before.getProgressDeadlineMs(),
        after.getProgressDeadlineMs(),
        timed::setProgressDeadlineMs);
    if (timed.getProgressDeadlineMs() > timed.getMinHealthyMs()) {
      policy
          .setMinHealthyMs(timed.getMinHealthyMs())
          .setProgressDeadlineMs(timed.getProgressDeadlineMs());
    }
  }

  private static <T> void copyChange(T before, T after, Consumer<T> setter) {
    if (!before.equals(after)) {
      setter.accept(after);
    }
  }

  private static JobWrite.Builder createRevert(
      ProposedState proposed,
      JobState job,
      JobSpec spec,
      JobVersion stable,
      Rollout.Builder cause) {
    JobWrite.Builder write = JobVersions.writeRevert(proposed, job, spec, stable);
    if (spec.getType() != job.getSpec().getType()) {
      write.getJobBuilder().clearDeferredCount().clearDeferredMaxSurge();
    }
    write
        .getJobBuilder()
        .getRolloutBuilder()
        .mergeFrom(cause.build())
        .setFailedVersion(job.record().getRollout().getVersion());
    return write;
  }
}
