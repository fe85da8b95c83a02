package dev.tiller.core.jobs.versions;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.tiller.core.decision.EquivalentRevisions;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobVersion.CountOrigin;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the writes that give a job a new version, and bounds its history. */
public final class JobVersions {
  /** So many of the latest versions are kept, and the newest version of so many releases. */
  private static final int HISTORY_LENGTH = 6;

  private JobVersions() {}

  /** Returns the write that makes {@code spec}, which is packed, the running version of the job. */
  public static JobWrite.Builder writeSpec(
      ProposedState proposed, @Nullable JobState existing, JobSpec spec) {
    JobWrite.Builder write = JobWrite.newBuilder().setName(spec.getName());
    if (existing != null
        && spec.getSurgeAfterMs()
            != (existing.isVisible() ? existing.getSpec().getSurgeAfterMs() : 0)) {
      proposed.recordSurgeAfterChange();
    }
    JobState old = existing;
    if (old == null || old.record().getPurged()) {
      if (old != null) {
        old.versions().forEach(version -> write.addDeletedVersions(version.getVersion()));
      }
      old = JobState.createEmpty(spec.getName());
    }
    // A template keeps the slots of the job that it was, which must not count as completed.
    boolean newRun =
        old.record().getVersion() == 0
            || old.record().getStopped()
            || TypeChanges.beginsRun(old, spec)
            || (old.isVisible()
                && JobSpecs.isTemplate(old.getSpec())
                && !JobSpecs.isTemplate(spec));
    // Task ids tell apart two runs that start within one entry.
    Job.Builder job =
        newRun
            ? Job.newBuilder()
                .setRunId(proposed.getSequence() + proposed.getState().getLastTaskId())
                .setLastChild(old.record().getLastChild())
            : old.record().toBuilder().clearFinishedAtMs().clearFailed().clearQuarantineReason();
    if (newRun && old.getSummary().getLiveSlotCount() > 0) {
      job.setLastStopVersion(old.record().getVersion());
    }
    // Versions outlast a job record that damage has removed.
    long lastRetainedVersion = old.versions().isEmpty() ? 0 : old.versions().getLast().getVersion();
    job.setVersion(Math.max(old.record().getVersion(), lastRetainedVersion) + 1);
    long revision = findRevision(proposed.getState(), old, spec, job.getRunId());
    JobVersion previous = newRun ? null : old.findVersion(old.record().getVersion());
    boolean changesDependencies =
        previous != null && !previous.getSpec().getDependsOnList().equals(spec.getDependsOnList());
    if (changesDependencies && revision == old.getCurrentVersion().getRevision()) {
      // The current revision dates from before depends_on counted.
      revision = HashCommon.mix(revision + job.getVersion());
    }
    boolean sameRevision = previous != null && previous.getRevision() == revision;
    if (previous == null || !hasSameLaunchTimes(previous.getSpec(), spec)) {
      job.setLastLaunchAtMs(spec.hasSchedule() ? proposed.getWallMillis() : 0);
    }
    if (previous != null && JobSpecs.isTemplate(previous.getSpec()) != JobSpecs.isTemplate(spec)) {
      job.clearBlockedReason().clearWaitingSinceUs();
    }
    if (spec.getType() != JobType.SERVICE) {
      job.clearRebalanceSequence();
    }
    if (!spec.hasSchedule()) {
      job.clearWaitingLaunchesAtMs();
    }
    if (!sameRevision || changesDependencies) {
      job.clearDependenciesMet().clearAwaitedChildren();
    }
    if (previous != null && !sameRevision && FeatureLevels.hasLevel4(proposed.getState())) {
      job.clearEquivalentRevisions()
          .addAllEquivalentRevisions(EquivalentRevisions.listAfterChange(old, spec));
    }
    Rollout.Status status = job.getRollout().getStatus();
    if (spec.getType() == JobType.BATCH) {
      job.clearRollout().clearStableVersion();
    } else if (sameRevision && status == Rollout.Status.SUCCEEDED && isStable(old, revision)) {
      job.setStableVersion(job.getVersion());
    } else if (sameRevision
        && status == Rollout.Status.SUCCEEDED
        && !job.getRollout().getPromoted()
        && spec.getCount() > 0) {
      // A new rollout would forget that the version once had more slots than canaries.
      job.getRolloutBuilder().setStatus(Rollout.Status.RUNNING);
    } else if (!sameRevision
        || status == Rollout.Status.FAILED
        // A rollout without tasks proved nothing, so the first tasks get one of their own.
        || (status == Rollout.Status.SUCCEEDED && spec.getCount() > 0)) {
      job.setRollout(
          Rollout.newBuilder()
              .setVersion(job.getVersion())
              .setStartSequence(spec.getType() == JobType.SYSTEM ? proposed.getSequence() : 0)
              .setPromoted(spec.getUpdate().getCanary() == 0 || newRun));
      if (!newRun) {
        Rollout.Builder rollout = job.getRolloutBuilder();
        rollout.setStableBlocked(
            previous != null && isStableBlocked(proposed.getState(), old, revision));
        if (old.findVersion(job.getStableVersion()) == null) {
          setFallback(proposed.getState(), old, job, revision);
        }
        if (!rollout.getPromoted()
            && !old.record().getQuarantineReason().isEmpty()
            && removesRegexp(old, rollout.getFallbackRevision(), spec)) {
          // A search with that regexp may be what quarantined the job.
          rollout.setFallbackDisabled(true);
        }
      }
    }
    if (sameRevision) {
      job.clearTagChanges().addAllTagChanges(TagChanges.mergeChanges(old, spec));
    }
    if (old.isVisible() && !sameRevision) {
      job.clearUnpromotedRevisions().addAllUnpromotedRevisions(listUnpromotedRevisions(old));
    }
    appendVersion(proposed, old, write.setJob(job), spec, revision);
    if (existing != null
        && existing.record().getPurged()
        && FeatureLevels.hasLevel5(proposed.getState())) {
      keepPurgedVersions(existing, write);
    }
    return write;
  }

  /** Renumbers below 0 the versions from which the live tasks of {@code purged} get inputs. */
  private static void keepPurgedVersions(JobState purged, JobWrite.Builder write) {
    LongSet newerRevisions = new LongArraySet();
    long number = 0;
    for (JobVersion version : purged.versions().reversed()) {
      if (newerRevisions.add(version.getRevision())
          && mayHaveInputs(version.getSpec().getTask())
          && isNeededByTask(purged, version)) {
        write.addPutVersions(version.toBuilder().setVersion(--number).clearDigestOffset());
      }
    }
  }

  /** The files and secrets of {@code packed} may be in its chunks. */
  private static boolean mayHaveInputs(TaskTemplate packed) {
    return packed.getHasIdentity()
        || JobSpecs.hasInputs(packed)
        || !packed.getContentIds().isEmpty();
  }

  /** Returns whether damage has deleted the spec for the slots outside the canaries. */
  public static boolean hasLostFallback(JobState job) {
    Job record = job.record();
    return !record.getRollout().getPromoted()
        && (record.getStableVersion() != 0 || record.getRollout().getFallbackRevision() != 0)
        && job.findStableOrFallbackVersion() == null;
  }

  /** Returns the write that ends {@link #hasLostFallback}. */
  public static JobWrite writeNewFallback(ClusterState state, JobState job) {
    Job.Builder record = job.record().toBuilder();
    setFallback(state, job, record, job.getCurrentVersion().getRevision());
    return JobWrite.newBuilder().setName(job.name()).setJob(record).build();
  }

  /** Prepares {@code record} for a rollout of {@code revision} without a stable version. */
  private static void setFallback(
      ClusterState state, JobState old, Job.Builder record, long revision) {
    Rollout.Builder rollout = record.clearStableVersion().getRolloutBuilder();
    if (!rollout.getPromoted()) {
      // Like the stable version, the fallback version needs no canaries.
      long fallbackRevision = findFallbackRevision(state, old);
      rollout.setPromoted(fallbackRevision == revision).setFallbackRevision(fallbackRevision);
      rollout.setFallbackDisabled(!isRestartable(old, fallbackRevision));
    }
  }

  /** Returns whether {@code spec} lacks a regexp of the stable version, or else the fallback's. */
  private static boolean removesRegexp(JobState job, long fallbackRevision, JobSpec spec) {
    JobVersion fallback =
        fallbackRevision == 0
            ? job.findVersion(job.record().getStableVersion())
            : job.findRevision(fallbackRevision);
    return fallback != null
        && fallback.getSpec().getPlacement().getConstraintsList().stream()
            .anyMatch(constraint ->
                constraint.getOperator() == Constraint.Operator.REGEXP
                    && !spec.getPlacement().getConstraintsList().contains(constraint));
  }

  /** See {@code Rollout.stable_blocked}. {@code revision} is that of the new rollout. */
  private static boolean isStableBlocked(ClusterState state, JobState job, long revision) {
    Job record = job.record();
    // The search for a worker may not have ended yet. Rollouts tests later whether the slot fits.
    boolean hasEmptySlot = job.getSummary().getLiveSlotCount() < job.getSpec().getCount();
    return (record.getWaitingSinceUs() != 0 || hasEmptySlot)
        && state.getClusterInfo().getHoldMs() == 0
        && (isStable(job, revision)
            || isStable(job, job.getCurrentVersion().getRevision())
            || record.getRollout().getStableBlocked());
  }

  /**
   * Returns the promoted revision of this run that has the most healthy tasks, and among those the
   * most slots. The revision that new slots get so far wins a tie. The result is 0 if the run has
   * no such revision. It visits every slot.
   */
  private static long findFallbackRevision(ClusterState state, JobState job) {
    Multiset<Long> healthyRevisions = HashMultiset.create();
    Multiset<Long> taskRevisions = LinkedHashMultiset.create();
    Multiset<Long> endRevisions = LinkedHashMultiset.create();
    for (Slot slot : job.slots().toList()) {
      Task task = slot.getTask();
      if (!slot.hasTask()) {
        endRevisions.add(slot.getLastEnd().getRevision());
      } else if (task.getJobVersion() >= job.record().getLastStopVersion()) {
        taskRevisions.add(task.getRevision());
        healthyRevisions.add(
            task.getRevision(), task.getHealthy() && !Slots.isStopping(task) ? 1 : 0);
      }
    }
    List<Long> unpromotedRevisions = listUnpromotedRevisions(job);
    Stream<Long> previousRevisions =
        Stream.of(findCurrentRevision(job), job.record().getRollout().getFallbackRevision());
    return Streams.concat(
            previousRevisions,
            taskRevisions.elementSet().stream(),
            endRevisions.elementSet().stream().filter(ended -> isOfCurrentRun(state, job, ended)))
        .filter(candidate ->
            job.findRevision(candidate) != null && !unpromotedRevisions.contains(candidate))
        .sorted(
            Comparator.<Long>comparingInt(healthyRevisions::count)
                .thenComparingInt(
                    candidate -> taskRevisions.count(candidate) + endRevisions.count(candidate))
                .reversed())
        .findFirst()
        .orElse(0L);
  }

  /**
   * A revision without a slot has nothing to keep available, and its first tasks could take
   * capacity, preempt other jobs and create volumes.
   */
  private static boolean isRestartable(JobState job, long revision) {
    return job.findRevision(revision) != null
        && job.slots().toList().stream()
            .anyMatch(slot ->
                slot.getTask().getRevision() == revision
                    || slot.getLastEnd().getRevision() == revision);
  }

  private static boolean isOfCurrentRun(ClusterState state, JobState job, long revision) {
    JobVersion version = job.findRevision(revision);
    return version != null
        && findRevision(state, job, version.getSpec(), job.record().getRunId()) == revision;
  }

  private static boolean hasSameLaunchTimes(JobSpec old, JobSpec spec) {
    return old.getSchedule().getCron().equals(spec.getSchedule().getCron())
        && old.getSchedule().getTimeZone().equals(spec.getSchedule().getTimeZone());
  }

  /**
   * Within its run, a spec keeps the revision that an earlier feature level gave it. Level 1 hashed
   * the unpacked form, and {@code depends_on} counts from level 3.
   */
  private static long findRevision(ClusterState state, JobState job, JobSpec spec, long runId) {
    long taskRevision = JobSpecs.computeRevision(spec, runId);
    long revision = taskRevision + JobSpecs.hashDependencies(spec);
    ByteString contentIds = spec.getTask().getContentIds();
    if ((contentIds.isEmpty() && spec.getType() != JobType.BATCH)
        || job.record().getRunId() != runId) {
      return revision;
    }
    for (JobVersion version : job.getHistory().reversed()) {
      if (version.getSpec().getTask().getContentIds().equals(contentIds)
          && version.getSpec().getDependsOnList().equals(spec.getDependsOnList())
          && JobSpecs.computeRevision(version.getSpec(), runId) == taskRevision
          && (version.getRevision() == revision
              || version.getRevision() == taskRevision
              || version.getVersion() == job.record().getVersion()
              || version.getRevision()
                  == JobSpecs.computeRevision(state.unpackSpec(spec), runId))) {
        return version.getRevision();
      }
    }
    return revision;
  }

  /** Returns whether the stable version of {@code job} has {@code revision}. */
  public static boolean isStable(JobState job, long revision) {
    JobVersion stable = job.findVersion(job.record().getStableVersion());
    return stable != null && stable.getRevision() == revision;
  }

  /** Returns the revisions in the job's history whose last rollout has not passed its canaries. */
  private static List<Long> listUnpromotedRevisions(JobState job) {
    long current = findCurrentRevision(job);
    List<Long> revisions = new ArrayList<>(job.record().getUnpromotedRevisionsList());
    revisions.removeIf(revision -> revision == current || job.findRevision(revision) == null);
    if (job.record().hasRollout()
        && !job.record().getRollout().getPromoted()
        && !isStable(job, current)) {
      revisions.add(current);
    }
    return revisions;
  }

  /** Returns 0 if damage has deleted the current spec. */
  private static long findCurrentRevision(JobState job) {
    JobVersion current = job.findVersion(job.record().getVersion());
    return current == null ? 0 : current.getRevision();
  }

  /** Returns the write that stops the job. Its version increases, for compare-and-set. */
  public static JobWrite.Builder writeStop(ProposedState proposed, JobState old) {
    Job.Builder job =
        old.record().toBuilder()
            .setVersion(old.record().getVersion() + 1)
            .setStopped(true)
            .clearFinishedAtMs()
            .clearQuarantineReason();
    JobWrite.Builder write = JobWrite.newBuilder().setName(old.name()).setJob(job);
    return appendVersion(
        proposed, old, write, old.getSpec(), old.getCurrentVersion().getRevision());
  }

  /** Returns the spec of {@code version} with the count that {@code job} has now. */
  public static JobSpec withCurrentCount(JobState job, JobVersion version) {
    return version.getSpec().getType() == job.getSpec().getType()
        ? version.getSpec().toBuilder().setCount(job.getSpec().getCount()).build()
        : version.getSpec();
  }

  /**
   * Returns {@code spec}, which is from the history of {@code job}, with a {@code restart_id} that
   * repeats no restart. A return to the stable version's tasks cancels an unfinished restart,
   * unless {@code spec} is part of that.
   */
  public static JobSpec withCurrentRestart(JobState job, JobSpec spec) {
    JobVersion stable = job.findVersion(job.record().getStableVersion());
    // A restart_id is the number of the version that began the restart.
    JobSpec source =
        stable != null
                && hasSameTasks(spec, stable.getSpec())
                && spec.getRestartId() <= stable.getVersion()
            ? stable.getSpec()
            : job.getSpec();
    return spec.toBuilder().setRestartId(source.getRestartId()).build();
  }

  /**
   * Returns the write that restores a version as {@code spec}. It has a canary phase only if {@code
   * restored} has not passed its own.
   */
  public static JobWrite.Builder writeRevert(
      ProposedState proposed, JobState old, JobSpec spec, JobVersion restored) {
    JobWrite.Builder write = writeSpec(proposed, old, spec);
    write
        .getPutVersionsBuilder(0)
        .setRevertedToVersion(restored.getVersion())
        .setCountOrigin(inheritCountOrigin(restored));
    // With another restart_id, spec may have the current revision in place of the restored one.
    long revision = write.getPutVersions(0).getRevision();
    List<Long> unpromoted = listUnpromotedRevisions(old);
    if (write.getJob().hasRollout()
        && !unpromoted.contains(restored.getRevision())
        && !(revision == old.getCurrentVersion().getRevision() && unpromoted.contains(revision))) {
      write.getJobBuilder().getRolloutBuilder().setPromoted(true);
    }
    return write;
  }

  private static JobWrite.Builder appendVersion(
      ProposedState proposed, JobState old, JobWrite.Builder write, JobSpec spec, long revision) {
    Job job = write.getJob();
    List<JobVersion> versions = old.getHistory();
    for (JobVersion version : old.versions()) {
      if (version.getVersion() < 0 && !isNeededByTask(old, version)) {
        write.addDeletedVersions(version.getVersion());
      }
    }
    write.addPutVersions(
        JobVersion.newBuilder()
            .setVersion(job.getVersion())
            .setRevision(revision)
            .setSpec(spec)
            .setCountOrigin(
                versions.isEmpty()
                    ? CountOrigin.DEFINITION
                    : inheritCountOrigin(versions.getLast()))
            .setTokenName(proposed.getTokenName())
            .setCreatedAtMs(proposed.getWallMillis()));
    boolean newRevision = versions.isEmpty() || versions.getLast().getRevision() != revision;
    LongSet newerRevisions = new LongArraySet(new long[] {revision});
    JobSpec newerSpec = spec;
    int releaseCount = 1;
    for (int index = versions.size() - 1; index >= 0; index--) {
      JobVersion version = versions.get(index);
      boolean newestOfRevision = newerRevisions.add(version.getRevision());
      boolean release = newestOfRevision && !isRestartOf(newerSpec, version.getSpec());
      releaseCount += release ? 1 : 0;
      newerSpec = version.getSpec();
      // A gateway reads the template of a task from the newest version of its revision. Only a new
      // revision pays for the search of the slots.
      boolean keptForRevision =
          (release && releaseCount <= HISTORY_LENGTH)
              || (newestOfRevision
                  && (!newRevision
                      || version.getRevision() == job.getRollout().getFallbackRevision()
                      || isNeededByTask(old, version)));
      if (!keptForRevision
          && index <= versions.size() - HISTORY_LENGTH
          && version.getVersion() != job.getStableVersion()) {
        write.addDeletedVersions(version.getVersion());
      }
    }
    return write;
  }

  private static CountOrigin inheritCountOrigin(JobVersion source) {
    return source.getCountOrigin() == CountOrigin.SCALING
        ? CountOrigin.INHERITED
        : source.getCountOrigin();
  }

  public static boolean isRestartOf(JobSpec newer, JobSpec older) {
    return newer.getRestartId() != older.getRestartId() && hasSameTasks(newer, older);
  }

  private static boolean hasSameTasks(JobSpec first, JobSpec second) {
    return first.getTask().equals(second.getTask())
        && first.getPlacement().equals(second.getPlacement())
        && first.getOverridesImageStopSignal() == second.getOverridesImageStopSignal();
  }

  /**
   * A predecessor without a recorded start will normally never run. It counts only if it has
   * inputs, which it needs if the report of its start is late.
   */
  private static boolean isNeededByTask(JobState job, JobVersion version) {
    for (Slot slot : job.slots().toList()) {
      if (slot.hasTask() && slot.getTask().getRevision() == version.getRevision()) {
        return true;
      }
      for (Task task : slot.getPredecessorsList()) {
        if (task.getRevision() == version.getRevision()
            && (Slots.isStarted(task) || mayHaveInputs(version.getSpec().getTask()))) {
          return true;
        }
      }
    }
    return false;
  }
}
