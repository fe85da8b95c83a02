package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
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

/** Checks one step of a job against the rules of rollouts, without the reconciler's code. */
final class RolloutInvariants {
  private final String name;

  /** The count of the last scaling, and those that submissions have set since. */
  private final Set<Integer> userCounts = new HashSet<>();

  /**
   * The rollout that began beside healthy tasks, so its canaries count without a stable version.
   */
  private long protectingRolloutVersion;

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
      protectingRolloutVersion = 0;
      return;
    }
    assertThat(job.job().getQuarantineReason()).isEmpty();
    checkCount(job, command);
    checkPins(after, job);
    if (old != null && old.isVisible() && job.job().hasRollout() && !job.job().getStopped()) {
      checkCanaries(old, job, command);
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
    JobVersion failed = job.findVersion(job.job().getVersion() - 1);
    if (failed != null && failed.getSpec().getType() != job.getSpec().getType()) {
      // The count of one type says nothing about that of another.
      userCounts.add(job.getSpec().getCount());
    }
    assertThat(job.getSpec().getCount()).as("the count").isIn(userCounts);
  }

  private void checkCanaries(JobState old, JobState job, Command command) {
    JobVersion stable = old.findVersion(old.job().getStableVersion());
    long revision = job.getCurrentVersion().getRevision();
    Rollout rollout = job.job().getRollout();
    if (rollout.getVersion() != old.job().getRollout().getVersion()) {
      protectingRolloutVersion = runsPromotedVersion(old, job) ? rollout.getVersion() : 0;
    }
    if (old.job().getStopped()
        || (stable == null
            ? rollout.getPromoted() || rollout.getVersion() != protectingRolloutVersion
            : stable.getRevision() == revision)) {
      return;
    }
    UpdatePolicy policy = job.getSpec().getUpdate();
    if (!rollout.getPromoted()) {
      assertThat(countTasks(job, revision))
          .as("the tasks of the unpromoted version")
          .isLessThanOrEqualTo(Math.max(policy.getCanary(), countCanarySlots(old, revision)));
    } else if (rollout.getVersion() == old.job().getRollout().getVersion()
        && !old.job().getRollout().getPromoted()
        && !command.getPromoteJob().getName().equals(name)
        && !restoresEarlierRun(old, revision, command)
        && !policy.getAutoPromote()
        && policy.getCanary() > 0) {
      assertThat(old.job().getRollout().getStatus())
          .isNotEqualTo(Rollout.Status.AWAITING_PROMOTION);
      assertThat(
              Math.max(
                  job.getSpec().getCount(),
                  job.getSpec().getType() == JobType.SYSTEM ? listActiveSlots(job).size() : 0))
          .as("the slots of a version that needs no promotion")
          .isLessThanOrEqualTo(policy.getCanary());
    }
  }

  /**
   * Returns whether an earlier version that passed its canaries has a healthy task in {@code old}.
   */
  private static boolean runsPromotedVersion(JobState old, JobState job) {
    return listActiveSlots(old).stream()
        .filter(slot -> slot.getTask().getHealthy())
        .map(slot -> slot.getTask().getRevision())
        .anyMatch(revision ->
            revision != job.getCurrentVersion().getRevision()
                && job.findRevision(revision) != null
                && !job.job().getUnpromotedRevisionsList().contains(revision));
  }

  /** Such a version has another revision, and may have passed its canaries in its own run. */
  private static boolean restoresEarlierRun(JobState old, long revision, Command command) {
    JobVersion restored = old.findVersion(command.getRevertJob().getVersion());
    return restored != null
        && restored.getRevision() != revision
        && !old.job().getUnpromotedRevisionsList().contains(restored.getRevision());
  }

  private static void checkSuccess(ClusterState state, JobState old, JobState job) {
    if (job.job().getRollout().getStatus() != Rollout.Status.SUCCEEDED
        || job.job().getRollout().equals(old.job().getRollout())) {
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
    JobVersion stable = old.findVersion(old.job().getStableVersion());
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
