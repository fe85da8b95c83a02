package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.model.Worker;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What must hold once the leader has settled, checked without the reconciler's code. The job's
 * {@code max_parallel} and {@code max_unavailable} are 1, and its {@code max_surge} is at most 1.
 */
final class DecisionInvariants {
  private final ClusterState state;
  private final JobState old;
  private final JobState job;
  private final JobSpec spec;
  private final Rollout rollout;
  private final long revision;
  private final List<Slot> slots;
  private final long nowMillis;
  private final boolean isDeadline;

  /**
   * @param isDeadline whether the step was the passing of the job's progress deadline
   */
  DecisionInvariants(ClusterState before, ClusterState after, long nowMillis, boolean isDeadline) {
    this.state = after;
    this.old = before.findJob(NAME);
    this.job = after.findJob(NAME);
    this.spec = job.getSpec();
    this.rollout = job.record().getRollout();
    this.revision = job.getCurrentVersion().getRevision();
    this.slots = job.slots().toList();
    this.nowMillis = nowMillis;
    this.isDeadline = isDeadline;
  }

  static void checkNoChange(ClusterState before, ClusterState after) {
    JobState old = before.findJob(NAME);
    JobState job = after.findJob(NAME);
    assertThat(job.slots().toList())
        .as("the slots under a new leader")
        .isEqualTo(old.slots().toList());
    assertThat(omitSearchResults(job.record()))
        .as("the record under a new leader")
        .isEqualTo(omitSearchResults(old.record()));
  }

  /** A new leader searches again, which may reword a blocked reason, and find no move left. */
  private static Job omitSearchResults(Job record) {
    return record.toBuilder()
        .setBlockedReason(record.getBlockedReason().isEmpty() ? "" : "blocked")
        .clearRebalanceSequence()
        .build();
  }

  void checkAll() {
    require(job.record().getQuarantineReason().isEmpty(), job.record().getQuarantineReason());
    slots.forEach(this::checkTasks);
    checkBudget();
    checkCanaries();
    checkExtraSlots();
    checkWaits();
  }

  private void checkTasks(Slot slot) {
    require(
        slot.getPredecessorsList().stream().allMatch(Slots::isStopping),
        "a slot has two active tasks");
    for (Task task : Slots.getLiveTasks(slot)) {
      require(
          task.getWorkerId() == slot.getTask().getWorkerId(), "a slot has tasks on two workers");
      require(
          !isSystemJob() || task.getWorkerId() == slot.getIndex(),
          "a system task is on another slot's worker");
      require(
          !Volumes.hasSlotVolume(spec) || Volumes.isOnWorker(slot, getWorker(task).info()),
          "a task is not on the worker of its slot's volume");
    }
  }

  private void checkBudget() {
    if (old.slots().toList().stream().noneMatch(this::isStoppedByChoice)) {
      return;
    }
    if (isSystemJob()) {
      // A slot that was unavailable before the rollout, or that it has passed, is exempt.
      long count =
          slots.stream()
              .filter(slot ->
                  !isAvailable(slot) && slot.getInterruptedVersion() >= rollout.getVersion())
              .filter(slot -> Fit.isPlaceable(state.findWorker(slot.getIndex())))
              .filter(slot -> slot.getRestoredRolloutVersion() != rollout.getVersion())
              .count();
      require(count <= 1, "a stop exceeds max_parallel");
    } else {
      int minCount = spec.getCount() - 1 + spec.getUpdate().getMaxSurge();
      require(
          slots.stream().filter(this::isAvailable).count() >= minCount,
          "a stop exceeds the availability budget");
    }
  }

  /**
   * A drain's deadline, a system task's drain, and the deadline of a surplus task are no choice.
   */
  private boolean isStoppedByChoice(Slot oldSlot) {
    Task task = Slots.findTask(job.slots().get(oldSlot.getIndex()), oldSlot.getTask().getId());
    if (task == null || !isAvailable(oldSlot)) {
      return false;
    }
    return switch (task.getStopReason()) {
      case NONE -> false;
      case DRAINED -> !isSystemJob() && getWorker(task).worker().getDrainDeadlineAtMs() > nowMillis;
      case SCALED_DOWN -> task.getExtra() && !isDeadline;
      default -> true;
    };
  }

  private void checkCanaries() {
    require(
        rollout.getPromoted()
            || slots.stream().filter(this::desiresCurrentRevision).count()
                <= spec.getUpdate().getCanary(),
        "more than canary slots desire an unpromoted revision");
  }

  private boolean desiresCurrentRevision(Slot slot) {
    if (slot.hasTask() && !Slots.isStopping(slot.getTask())) {
      return slot.getTask().getRevision() == revision;
    }
    // A slot that a scale-down or a drain has removed starts no further task.
    if (isSystemJob()
        ? !Fit.isPlaceable(state.findWorker(slot.getIndex()))
        : slot.getIndex() >= spec.getCount()) {
      return false;
    } else if (slot.getDesiredRevision() != 0) {
      return slot.getDesiredRevision() == revision;
    }
    return slot.hasTask()
        ? slot.getTask().getRevision() == revision
            && slot.getTask().getStopReason() != StopReason.SCALED_DOWN
        : slot.getLastEnd().getRevision() == revision
            && slot.getLastEnd().getReason() != StopReason.SCALED_DOWN;
  }

  private void checkExtraSlots() {
    long extraCount =
        slots.stream()
            .filter(slot -> slot.getTask().getExtra() && !Slots.isStopping(slot.getTask()))
            .count();
    long coveredCount =
        IntStream.range(0, spec.getCount())
            .mapToObj(job.slots()::get)
            .filter(this::needsCover)
            .count();
    require(extraCount <= coveredCount, "an extra slot covers no slot");
    // After a scale-down, a former extra slot may cover one slot while a new one starts.
    require(
        extraCount <= (3L - spec.getCount() + 1) * spec.getUpdate().getMaxSurge(),
        "the extra slots exceed max_surge");
  }

  private boolean needsCover(@Nullable Slot slot) {
    return slot == null
        || !isAvailable(slot)
        || getWorker(slot.getTask()).isDraining()
        || job.record().getRebalanceSequence() != 0
        || (slot.getTask().getRevision() != revision
            && rollout.getStatus() != Rollout.Status.FAILED
            && rollout.getStatus() != Rollout.Status.AWAITING_PROMOTION);
  }

  private void checkWaits() {
    boolean isBlocked = !job.record().getBlockedReason().isEmpty();
    IntStream indexes =
        isSystemJob()
            ? IntStream.range(0, 3).filter(id -> Fit.isPlaceable(state.findWorker(id)))
            : IntStream.range(0, spec.getCount());
    for (int index : indexes.toArray()) {
      Slot slot = job.slots().get(index);
      if (slot == null || !slot.hasTask()) {
        require(isBlocked, "a slot is empty without a blocked reason");
        require(
            slot == null
                || slot.getDesiredRevision() != revision
                || rollout.getStatus() == Rollout.Status.RUNNING
                || rollout.getStatus() == Rollout.Status.SUCCEEDED,
            "a vacated slot waits for an unproven revision without a deadline");
      }
    }
    if (rollout.getStatus() == Rollout.Status.AWAITING_PROMOTION) {
      require(
          slots.stream()
              .anyMatch(slot ->
                  slot.getTask().getRevision() == revision
                      ? slot.getTask().getHealthy()
                      : slot.getLastEnd().getRevision() == revision && isSystemJob()),
          "a rollout awaits promotion without a healthy canary");
    }
    boolean outlastsDeadline =
        isDeadline
            && rollout.getStatus() == Rollout.Status.RUNNING
            && old.record().getRollout().equals(rollout)
            && old.slots().toList().equals(slots);
    require(
        !outlastsDeadline || (isSystemJob() && isBlocked),
        "a rollout outlasts its deadline without naming a condition");
  }

  private boolean isSystemJob() {
    return spec.getType() == JobType.SYSTEM;
  }

  private boolean isAvailable(Slot slot) {
    return slot.getTask().getHealthy()
        && !Slots.isStopping(slot.getTask())
        && getWorker(slot.getTask()).status() == Worker.Status.READY;
  }

  private WorkerState getWorker(Task task) {
    return state.findWorker(task.getWorkerId());
  }

  private static void require(boolean condition, String violation) {
    if (!condition) {
      throw new AssertionError(violation);
    }
  }
}
