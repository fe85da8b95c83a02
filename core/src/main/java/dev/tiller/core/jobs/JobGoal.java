package dev.tiller.core.jobs;

import dev.tiller.core.decision.ClusterResources;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.counted.GangDecider;
import dev.tiller.core.jobs.perworker.SystemVolumes;
import dev.tiller.core.jobs.rollout.DesiredRevisions;
import dev.tiller.core.jobs.versions.JobVersions;
import dev.tiller.core.model.Downloads;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.model.SlotOrBuilder;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import org.jspecify.annotations.Nullable;

/**
 * What a job's slots are to run.
 *
 * @param active false if the job is to have no task
 * @param target the current version
 * @param fallback the version for a slot that the rollout has not reached
 * @param stable the stable version while a slot may start it, otherwise {@code target}. A system
 *     job's slot may do so until the rollout has succeeded.
 * @param usableClusterResources what the job may take beyond what it holds
 */
public record JobGoal(
    JobState job,
    boolean active,
    JobStrategy strategy,
    JobVersion target,
    JobVersion fallback,
    JobVersion stable,
    NamedCounts usableClusterResources) {

  static JobGoal of(JobState job) {
    Job record = job.record();
    JobVersion target = job.isVisible() ? job.getCurrentVersion() : JobVersion.getDefaultInstance();
    JobSpec spec = target.getSpec();
    boolean active =
        job.isVisible()
            && !record.getStopped()
            && record.getFinishedAtMs() == 0
            && !JobSpecs.isTemplate(spec)
            && (spec.getDependsOnCount() == 0 || record.getDependenciesMet());
    // Until a revision is promoted, and after it has failed, it gets no further slots. A gang
    // has one revision, which only a revert changes.
    Rollout rollout = record.getRollout();
    boolean held = !rollout.getPromoted() || rollout.getStatus() == Rollout.Status.FAILED;
    JobVersion stored =
        (held && !spec.getGang())
                || (spec.getType() == JobType.SYSTEM
                    && rollout.getStatus() != Rollout.Status.SUCCEEDED)
            ? job.findStableOrFallbackVersion()
            : null;
    JobVersion stable =
        stored != null && (stored.getSpec().getType() == spec.getType() || !rollout.getPromoted())
            ? withPriority(stored, spec.getPriority())
            : target;
    return new JobGoal(
        job,
        active,
        JobStrategy.forType(spec.getType()),
        target,
        held ? stable : target,
        stable,
        NamedCounts.NONE);
  }

  /** A job has one priority, the current one. With another it could preempt its own tasks. */
  private static JobVersion withPriority(JobVersion version, int priority) {
    return version.getSpec().getPriority() == priority
        ? version
        : version.toBuilder().setSpec(version.getSpec().toBuilder().setPriority(priority)).build();
  }

  /** {@code edited} must differ from this goal's job only in its slots and its rebalance. */
  JobGoal withJob(JobState edited) {
    NamedCounts usable =
        needsClusterResources()
            ? usableClusterResources
                .plus(job.getSummary().heldClusterResources())
                .minus(edited.getSummary().heldClusterResources())
            : usableClusterResources;
    return new JobGoal(edited, active, strategy, target, fallback, stable, usable);
  }

  JobGoal withUsableClusterResources(NamedCounts usable) {
    return new JobGoal(job, active, strategy, target, fallback, stable, usable);
  }

  boolean needsClusterResources() {
    return active
        && !(ClusterResources.getDemand(getSpec()).isEmpty()
            && ClusterResources.getDemand(stable.getSpec()).isEmpty());
  }

  /** Returns the counted resources without which no further task of {@code version} starts. */
  NamedCounts getMinClusterDemand(JobVersion version) {
    return ClusterResources.getDemand(version.getSpec())
        .times(getSpec().getGang() ? getSpec().getCount() : 1);
  }

  /** Like {@link #countAllowedStarts(SlotTable)}, and within the cluster's counted resources. */
  int countAllowedStarts(SlotTable table, JobVersion version) {
    long fitCount = usableClusterResources.countFits(ClusterResources.getDemand(version.getSpec()));
    return getSpec().getGang() && fitCount < getSpec().getCount()
        ? 0
        : (int) Math.min(countAllowedStarts(table), fitCount);
  }

  /** Returns the {@link Work} of classifying one slot. */
  int estimateClassificationWork() {
    return Work.SLOT_CLASSIFICATION + Work.estimateMatch(getSpec().getPlacement());
  }

  public JobSpec getSpec() {
    return target.getSpec();
  }

  /**
   * Returns how many more slots the job's {@code parallelism} lets start. It is negative if too
   * many have a task. Only a current table tells, so with another no slot may start.
   */
  int countAllowedStarts(SlotTable table) {
    if (getSpec().getGang()) {
      return GangDecider.mayStart(this, table) ? Integer.MAX_VALUE : 0;
    }
    int parallelism = getSpec().getParallelism();
    if (parallelism == 0) {
      return Integer.MAX_VALUE;
    }
    return table.isCurrent() ? parallelism - table.getCount(SlotFlag.LIVE) : -1;
  }

  public boolean isBlocked() {
    return !job.record().getBlockedReason().isEmpty();
  }

  /** A rebalance waits for a running rollout, which restores the spread by itself. */
  public boolean isRebalancing() {
    return job.record().getRebalanceSequence() != 0
        && active
        && job.record().getRollout().getStatus() != Rollout.Status.RUNNING;
  }

  /** Returns whether new slots get another revision than the target's. */
  public boolean isHeld() {
    return fallback.getRevision() != target.getRevision();
  }

  /** Returns whether only the canaries are to get the target version. */
  public boolean isLimitedToCanaries() {
    return !job.record().getRollout().getPromoted() && isHeld();
  }

  /**
   * Returns whether the empty slots outside the canaries stay empty until the promotion. Only a
   * rollout that version 0.3.0 began can have versions of two types.
   */
  public boolean isFallbackDisabled() {
    return isHeld()
        && (job.record().getRollout().getFallbackDisabled()
            || fallback.getSpec().getType() != getSpec().getType());
  }

  /** Returns whether the extra slots may be canaries, because no other version can start there. */
  public boolean allowsExtraCanaries() {
    return isLimitedToCanaries()
        && isFallbackDisabled()
        && job.record().getRollout().getStatus() != Rollout.Status.FAILED;
  }

  /** Returns whether the empty slot {@code index} may start {@link #stable}. */
  public boolean mayStartStableVersion(ClusterState state, int index, @Nullable Slot slot) {
    return !isFallbackDisabled()
        && (!strategy.hasSlotPerWorker()
            || strategy.isRegular(state, stable.getSpec(), index, slot));
  }

  /** Returns whether the rollout has not succeeded, and its revision is not the stable one. */
  public boolean isTargetUnproven() {
    return job.record().getRollout().getStatus() != Rollout.Status.SUCCEEDED
        && !JobVersions.isStable(job, target.getRevision());
  }

  /** See {@link SlotFlag#RESTORED}. */
  public boolean isRestored(Slot slot) {
    return wasRestored(slot)
        && stable.getRevision() != target.getRevision()
        && !desiresTarget(slot);
  }

  /** Also returns true if the rollout has updated {@code slot} again since. */
  public boolean wasRestored(Slot slot) {
    return slot.getRestoredRolloutVersion() == job.record().getRollout().getVersion();
  }

  /** Returns whether {@code slot} continues with the target version even if the rollout is held. */
  boolean desiresTarget(Slot slot) {
    return DesiredRevisions.desiresCurrentRevision(job, slot, target.getRevision())
        && (!isExtra(slot.getIndex()) || !isHeld() || allowsExtraCanaries());
  }

  /**
   * Returns whether a stop of the job has yet to end {@code task}, although a new run has begun.
   */
  boolean precedesLastStop(Task task) {
    return task.getJobVersion() < job.record().getLastStopVersion() && !Slots.isStopping(task);
  }

  public boolean isExtra(int index) {
    return strategy.movesTasks() && index >= getSpec().getCount();
  }

  /** An extra slot runs {@link #fallback}, and would serve from a new, empty volume. */
  public boolean allowsExtraSlots() {
    return !Volumes.hasSlotVolume(fallback.getSpec());
  }

  /** Returns whether a version that an empty slot may get has a volume. */
  public boolean usesVolumes() {
    return Volumes.hasSlotVolume(getSpec()) || Volumes.hasSlotVolume(stable.getSpec());
  }

  /** Returns the worker on which an empty slot stays if its task fits there, or -1. */
  public int findOwnWorkerId(ClusterState state, int index, @Nullable Slot slot) {
    if (strategy.hasSlotPerWorker()) {
      return index;
    }
    if (slot != null && isPinned(slot)) {
      WorkerState worker = state.findWorker(slot.getVolume().getWorkerName());
      return worker == null ? -1 : worker.id();
    }
    if (slot != null
        && Downloads.isOnOtherWorker(slot, slot.getLastEnd().getWorkerId())
        && slot.getDownload().getStatus() == SlotDownload.Status.FINISHED) {
      return slot.getDownload().getWorkerId();
    }
    if (slot == null || !slot.hasLastEnd() || isAvoidingWorker(slot)) {
      return -1;
    }
    TaskEnd end = slot.getLastEnd();
    boolean stays =
        end.getReason() == StopReason.LEASE_EXPIRED
            || end.getReason() == StopReason.LOST
            || TaskEnds.isFailure(end.getReason(), getSpec().getType());
    return stays ? end.getWorkerId() : -1;
  }

  /** Returns how many vacancies one pass examines. Pinned ones cannot stand in for each other. */
  int getVacancyWindow() {
    return usesVolumes() ? 16 * JobEdit.MAX_SLOT_COUNT : JobEdit.MAX_SLOT_COUNT;
  }

  /** Returns whether the slot's volume keeps it on one worker. */
  public boolean isPinned(@Nullable Slot slot) {
    return slot != null
        && (isPinned(slot, getSpec())
            || (isPinned(slot, fallback.getSpec()) && !desiresTarget(slot)));
  }

  /** Returns whether a task of {@code spec} cannot start, because its worker lacks the volume. */
  public boolean isVolumeMissing(ClusterState state, SlotOrBuilder slot, JobSpec spec) {
    if (!slot.getVolume().getMissing() || !Volumes.hasSlotVolume(spec)) {
      return false;
    }
    WorkerState worker = strategy.hasSlotPerWorker() ? state.findWorker(slot.getIndex()) : null;
    return worker == null || Volumes.isOnWorker(slot, worker.info());
  }

  /** A system job's slot has one worker anyway; see {@link SystemVolumes}. */
  public boolean isPinned(SlotOrBuilder slot, JobSpec spec) {
    return slot.hasVolume() && Volumes.hasSlotVolume(spec) && !strategy.hasSlotPerWorker();
  }

  /** Returns whether an empty slot prefers any worker to that of its last task. */
  boolean isAvoidingWorker(Slot slot) {
    return slot.getLastEnd().getReason() == StopReason.WORKER_STOPPED
        || slot.getWorkerFailureCount()
            >= Math.max(1, getSpec().getRestart().getAttemptsPerWorker())
        || isOnLastAttempt(slot);
  }

  /** One faulty worker must not use up all attempts, unless the job asks for all on one worker. */
  boolean isOnLastAttempt(Slot slot) {
    int maxAttempts = TaskEnds.getMaxAttempts(job, slot);
    return !strategy.hasSlotPerWorker()
        && slot.getWorkerFailureCount() > 0
        && (slot.getLastEnd().getRevision() == target.getRevision()
            || slot.getLastEnd().getRevision() == fallback.getRevision())
        && slot.getFailureCount() == maxAttempts - 1
        && getSpec().getRestart().getAttemptsPerWorker() <= maxAttempts;
  }
}
