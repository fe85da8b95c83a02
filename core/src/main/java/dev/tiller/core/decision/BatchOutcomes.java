package dev.tiller.core.decision;

import com.google.common.hash.Hashing;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.ReleaseWrite;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import java.util.Objects;

/**
 * What the record of a job's release retains of a batch run, so that the deletion of the job causes
 * no second run and blocks no dependent job.
 */
public final class BatchOutcomes {
  private BatchOutcomes() {}

  /** Records in {@code owned} that its job has {@code spec}, which is packed. */
  public static void describeRun(ClusterState state, JobSpec spec, ReleaseJob.Builder owned) {
    owned.setRunsOnce(runsOnce(spec));
    if (owned.getRunsOnce() && FeatureLevels.hasLevel5(state)) {
      owned.setTaskHash(hashTask(spec)).setWorkHash(hashWork(spec)).setCount(spec.getCount());
    }
  }

  /**
   * Returns whether a release has submitted the job, which is deleted now, and {@code spec} would
   * have started no further task of it.
   */
  public static boolean isDeletedRunOf(ClusterState state, JobSpec spec) {
    ReleaseJob owned = state.getReleases().jobs().findRecord(spec.getName());
    if (owned == null
        || owned.getTaskHash() == 0
        || !runsOnce(spec)
        || spec.getCount() > owned.getCount()
        || state.findVisibleJob(spec.getName()) != null) {
      return false;
    }
    JobSpec packed = PackedSpec.pack(spec).spec();
    return hasCompleted(state, owned)
        ? hashWork(packed) == owned.getWorkHash()
        : hashTask(packed) == owned.getTaskHash();
  }

  /** Precedes the deletion of {@code job}. */
  public static void recordOutcome(ProposedState proposed, JobState job) {
    ReleaseJob owned = proposed.getState().getReleases().jobs().findRecord(job.name());
    if (owned == null
        || !owned.getRunsOnce()
        || owned.getRunId() != job.record().getRunId()
        || !FeatureLevels.hasLevel5(proposed.getState())) {
      return;
    }
    ReleaseJob.Builder updated = owned.toBuilder().setCompleted(isCompleted(job.record()));
    JobVersion version = job.findVersion(owned.getJobVersion());
    if (owned.getTaskHash() == 0 && version != null) {
      // The record is of level 4.
      describeRun(proposed.getState(), version.getSpec(), updated);
    }
    if (!updated.build().equals(owned)) {
      proposed.commitTransaction(
          Transaction.newBuilder()
              .addReleaseWrites(
                  ReleaseWrite.newBuilder().setName(owned.getReleaseName()).addPutJobs(updated))
              .build());
    }
  }

  /** Returns whether the run of {@code owned} is known to have completed. */
  public static boolean hasCompleted(ClusterState state, ReleaseJob owned) {
    // A purged job keeps its record until its slots are gone.
    JobState job = state.findJob(owned.getJobName());
    return (job != null && job.record().getRunId() == owned.getRunId())
        ? isCompleted(job.record())
        : owned.getCompleted();
  }

  /** Returns whether the deleted job {@code name} has completed in the release of {@code job}. */
  public static boolean hasCompletedInRelease(ClusterState state, String name, JobState job) {
    ReleaseJob owned = state.getReleases().jobs().findRecord(name);
    if (owned == null || !hasCompleted(state, owned)) {
      return false;
    }
    String ownedName =
        Objects.requireNonNullElse(JobSpecs.findTemplateName(job.name()), job.name());
    return state
        .getReleases()
        .getOwnerName(state.findJob(ownedName))
        .equals(owned.getReleaseName());
  }

  private static boolean isCompleted(Job job) {
    return job.getFinishedAtMs() != 0 && !job.getFailed() && !job.getStopped();
  }

  private static boolean runsOnce(JobSpec spec) {
    return spec.getType() == JobType.BATCH && !JobSpecs.isTemplate(spec);
  }

  /** Covers what would run a failed slot again. */
  private static long hashTask(JobSpec spec) {
    return JobSpecs.computeRevision(spec.toBuilder().clearRestartId().build(), 0)
        + JobSpecs.hashDependencies(spec);
  }

  /** Covers what would run a completed slot again. */
  private static long hashWork(JobSpec spec) {
    JobSpec work = EquivalentRevisions.extractWork(spec).toBuilder().clearRestartId().build();
    return Hashing.farmHashFingerprint64().hashBytes(work.toByteArray()).asLong();
  }
}
