package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.UpdatePolicy;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks one step of a job against the rules of rollouts, without the reconciler's code. */
final class RolloutInvariants {
  private final String name;

  /** The count of the last scaling, and those that submissions have set since. */
  private final Set<Integer> userCounts = new HashSet<>();

  /** The revisions whose last rollout had a promotion that {@link #checkPromotion} accepted. */
  private final Set<Long> promotedRevisions = new HashSet<>();

  /** The number of healthy tasks of each revision when the current rollout began. */
  private Multiset<Long> initialHealthyCounts = ImmutableMultiset.of();

  private final Set<Long> healthyTaskIds = new HashSet<>();

  RolloutInvariants(String name) {
    this.name = name;
  }

  /** {@code command} is the step's acknowledged command, or the default instance. */
  void checkStep(ClusterState before, ClusterState after, Command command) {
    JobState old = before.findJob(name);
    JobState job = after.findVisibleJob(name);
    if (old != null) {
      checkVolumes(old, after.findJob(name), command);
    }
    if (job == null) {
      return;
    }
    assertThat(job.record().getQuarantineReason()).isEmpty();
    job.slots().toList().stream()
        .filter(slot -> slot.getTask().getHealthy())
        .forEach(slot -> healthyTaskIds.add(slot.getTask().getId()));
    checkCount(job, command);
    checkPins(after, job);
    if (old == null
        || !old.isVisible()
        || (old.record().getStopped() && !job.record().getStopped())) {
      // The first version of a run has no predecessor that its other slots could start.
      promotedRevisions.add(job.getCurrentVersion().getRevision());
    } else if (!job.record().getStopped()) {
      checkCanaries(old, job, command);
    }
    if (old != null && old.isVisible() && job.record().hasRollout() && !job.record().getStopped()) {
      checkSuccess(after, old, job);
    }
  }

  private void checkVolumes(JobState old, JobState job, Command command) {
    for (Slot slot : old.slots().toList()) {
      boolean isDeleted =
          command.getDeleteVolume().getJobName().equals(name)
              && command.getDeleteVolume().getSlotIndex() == slot.getIndex();
      if (slot.hasVolume() && !isDeleted) {
        boolean mayMove = job.isVisible() && job.getSpec().getType() == JobType.SYSTEM;
        assertThat(job.slots().toList())
            .as("the slot of volume=%d", slot.getVolume().getId())
            .anyMatch(other ->
                other.getVolume().getId() == slot.getVolume().getId()
                    && (mayMove || other.getIndex() == slot.getIndex()));
      }
    }
  }

  private static void checkPins(ClusterState state, JobState job) {
    for (Slot slot : listActiveSlots(job)) {
      JobVersion version = job.findRevision(slot.getTask().getRevision());
      if (version != null && Volumes.hasSlotVolume(version.getSpec())) {
        assertThat(slot.getVolume().getWorkerName())
            .isEqualTo(state.findWorker(slot.getTask().getWorkerId()).info().getName());
      }
    }
  }

  private void checkCount(JobState job, Command command) {
    if (command.getScaleJob().getName().equals(name)) {
      userCounts.clear();
      userCounts.add(command.getScaleJob().getCount());
    } else if (command.getPutJob().getSpec().getName().equals(name)
        || command.getRevertJob().getName().equals(name)) {
      userCounts.add(job.getSpec().getCount());
    }
    JobVersion failed = job.findVersion(job.record().getVersion() - 1);
    if (failed != null && failed.getSpec().getType() != job.getSpec().getType()) {
      // The count of one type says nothing about that of another.
      userCounts.add(job.getSpec().getCount());
    }
    assertThat(job.getSpec().getCount()).as("the count").isIn(userCounts);
  }

  private void checkCanaries(JobState old, JobState job, Command command) {
    JobVersion stable = old.findVersion(old.record().getStableVersion());
    long revision = job.getCurrentVersion().getRevision();
    Rollout rollout = job.record().getRollout();
    boolean isNewRollout = rollout.getVersion() != old.record().getRollout().getVersion();
    if (isNewRollout) {
      initialHealthyCounts =
          listActiveSlots(old).stream()
              .filter(slot -> slot.getTask().getHealthy())
              .map(slot -> slot.getTask().getRevision())
              .collect(ImmutableMultiset.toImmutableMultiset());
    }
    if (stable != null && stable.getRevision() == revision) {
      return;
    }
    if (!rollout.getPromoted()) {
      promotedRevisions.remove(revision);
      assertThat(countTasks(job, revision))
          .as("the tasks of the unpromoted version")
          .isLessThanOrEqualTo(
              Math.max(job.getSpec().getUpdate().getCanary(), countCanarySlots(old, revision)));
      checkFallback(old, job, stable);
    } else if (isNewRollout || !old.record().getRollout().getPromoted()) {
      checkPromotion(old, job, command, isNewRollout);
      promotedRevisions.add(revision);
    }
  }

  /** Checks the version of each task that the step has started outside the canaries. */
  private void checkFallback(JobState old, JobState job, @Nullable JobVersion stable) {
    for (Slot slot : listActiveSlots(job)) {
      long revision = slot.getTask().getRevision();
      if (revision == job.getCurrentVersion().getRevision()
          || Slots.findTask(old.slots().get(slot.getIndex()), slot.getTask().getId()) != null) {
        continue;
      }
      if (stable != null) {
        assertThat(revision).as("the revision of a new task").isEqualTo(stable.getRevision());
      } else {
        assertThat(revision).as("the revision of a new task").isIn(promotedRevisions);
        assertThat(promotedRevisions)
            .as("the revisions that had no more healthy tasks than revision=%d", revision)
            .filteredOn(other -> job.findRevision(other) != null)
            .allMatch(
                other -> initialHealthyCounts.count(other) <= initialHealthyCounts.count(revision));
      }
    }
  }

  /** Fails unless the manual gives a reason for the promotion in this step. */
  private void checkPromotion(JobState old, JobState job, Command command, boolean isNewRollout) {
    UpdatePolicy policy = job.getSpec().getUpdate();
    long revision = job.getCurrentVersion().getRevision();
    JobVersion source =
        command.getRestartJob().getName().equals(name)
            ? old.getCurrentVersion()
            : old.findVersion(command.getRevertJob().getVersion());
    boolean replacesStableVersion =
        isNewRollout
            && old.record().getStableVersion() == 0
            && promotedRevisions.contains(revision);
    JobVersion stable = old.findVersion(old.record().getStableVersion());
    // An automatic revert keeps an unfinished restart, so its revision may be new.
    boolean isAutomaticRevert =
        isNewRollout
            && stable != null
            && job.getCurrentVersion().getRevertedToVersion() >= stable.getVersion()
            && job.record().getVersion()
                > old.record().getVersion() + (command.hasRevertJob() ? 1 : 0)
            && stable.getSpec().getTask().equals(job.getSpec().getTask())
            && stable.getSpec().getPlacement().equals(job.getSpec().getPlacement());
    if (policy.getCanary() == 0
        || isAutomaticRevert
        || replacesStableVersion
        || (source != null && promotedRevisions.contains(source.getRevision()))) {
      return;
    }
    if (policy.getAutoPromote() || command.getPromoteJob().getName().equals(name)) {
      assertThat(Iterables.concat(old.slots().toList(), job.slots().toList()))
          .as("the slots of a promoted version")
          .anyMatch(slot -> isHealthyCanary(job, slot));
      return;
    }
    assertThat(isNewRollout ? null : old.record().getRollout().getStatus())
        .isNotEqualTo(Rollout.Status.AWAITING_PROMOTION);
    assertThat(
            Math.max(
                job.getSpec().getCount(),
                job.getSpec().getType() == JobType.SYSTEM ? listActiveSlots(job).size() : 0))
        .as("the slots of a version that needs no promotion")
        .isLessThanOrEqualTo(policy.getCanary());
  }

  /** A system job's canary still counts after it has lost its worker while it was healthy. */
  private boolean isHealthyCanary(JobState job, Slot slot) {
    long revision = job.getCurrentVersion().getRevision();
    if (slot.hasTask()) {
      return slot.getTask().getRevision() == revision && slot.getTask().getHealthy();
    }
    return job.getSpec().getType() == JobType.SYSTEM
        && slot.getLastEnd().getRevision() == revision
        && slot.getFailureCount() == 0
        && healthyTaskIds.contains(slot.getLastEnd().getTaskId());
  }

  private static void checkSuccess(ClusterState state, JobState old, JobState job) {
    if (job.record().getRollout().getStatus() != Rollout.Status.SUCCEEDED
        || job.record().getRollout().equals(old.record().getRollout())) {
      return;
    }
    long revision = job.getCurrentVersion().getRevision();
    assertThat(listActiveSlots(job))
        .filteredOn(slot ->
            job.getSpec().getType() == JobType.SYSTEM
                ? state.findWorker(slot.getTask().getWorkerId()).status() == Worker.Status.READY
                : slot.getIndex() < job.getSpec().getCount())
        .as("the slots of a rollout that has succeeded")
        .allMatch(slot -> slot.getTask().getRevision() == revision)
        .allMatch(slot ->
            job.getSpec().getType() != JobType.SYSTEM
                || slot.getTask().getWorkerId() == slot.getIndex());
    JobVersion stable = old.findVersion(old.record().getStableVersion());
    if ((stable == null || stable.getRevision() != revision) && hasSlots(state, job)) {
      // The healthy task may have been stopped later in the step.
      assertThat(Iterables.concat(old.slots().toList(), job.slots().toList()))
          .as("the slots of a new version whose rollout has succeeded")
          .anyMatch(
              slot -> slot.getTask().getRevision() == revision && slot.getTask().getHealthy());
    }
  }

  /** A system job has a slot for each worker of its datacenters, whatever the worker's status. */
  private static boolean hasSlots(ClusterState state, JobState job) {
    List<String> datacenters = job.getSpec().getPlacement().getDatacentersList();
    return job.getSpec().getType() == JobType.SYSTEM
        ? state.getWorkers().toList().stream()
            .anyMatch(worker ->
                datacenters.isEmpty() || datacenters.contains(worker.info().getDatacenter()))
        : job.getSpec().getCount() > 0;
  }

  private static long countTasks(JobState job, long revision) {
    return listActiveSlots(job).stream()
        .filter(slot -> slot.getTask().getRevision() == revision)
        .count();
  }

  /** A slot keeps its version across a restart, also if {@code canary} was lowered since. */
  private static long countCanarySlots(JobState job, long revision) {
    return job.slots().toList().stream()
        .filter(slot ->
            (slot.hasTask() ? slot.getTask().getRevision() : slot.getLastEnd().getRevision())
                == revision)
        .count();
  }

  private static List<Slot> listActiveSlots(JobState job) {
    return job.slots().toList().stream()
        .filter(slot -> slot.hasTask() && !Slots.isStopping(slot.getTask()))
        .toList();
  }
}
