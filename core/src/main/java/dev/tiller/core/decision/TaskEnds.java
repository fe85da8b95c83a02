package dev.tiller.core.decision;

import dev.tiller.core.model.EndedTask;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** Records in a slot that one of its tasks must stop, or has ended. */
public final class TaskEnds {
  /** A task that ran this long starts its slot's count of failures again. */
  private static final long FAILURE_RESET_MILLIS = 600_000;

  private TaskEnds() {}

  /** A task that is meant to keep running has failed even if it exits with 0. */
  public static boolean isFailure(StopReason reason, JobType type) {
    return Slots.isFailure(reason) || (reason == StopReason.COMPLETED && type != JobType.BATCH);
  }

  /** Returns whether an interruption, such as a lost worker, uses up an attempt of {@code job}. */
  public static boolean isAtMostOnce(JobState job) {
    return job.isVisible() && job.getSpec().getRestart().getAtMostOnce();
  }

  private static boolean usesAttempt(JobState job, StopReason reason, JobType type) {
    return switch (reason) {
      case UPDATED, SCALED_DOWN, JOB_STOPPED, DUPLICATE, COMPLETED -> isFailure(reason, type);
      default -> isFailure(reason, type) || isAtMostOnce(job);
    };
  }

  /** Returns the failure count at which {@code slot} is abandoned; 0 is unlimited. */
  public static int getMaxAttempts(JobState job, Slot slot) {
    return hasExtraAttempt(job, slot) ? 2 : job.getSpec().getRestart().getMaxAttempts();
  }

  public static boolean hasExhaustedAttempts(JobState job, Slot slot) {
    int maxAttempts = getMaxAttempts(job, slot);
    return maxAttempts > 0 && FailedAttempts.countFailures(job, slot) >= maxAttempts;
  }

  /**
   * With {@code maxAttempts} 1, a slot that can move gets a second attempt if its task ran no
   * command. Init commands, sidecars and the peers in a gang may have run before a START_FAILED.
   */
  private static boolean hasExtraAttempt(JobState job, Slot slot) {
    TaskEnd end = slot.getLastEnd();
    if (end.getReason() != StopReason.START_FAILED
        || end.getStartedAtMs() != 0
        || !job.isVisible()
        || job.getSpec().getRestart().getMaxAttempts() != 1
        || job.getSpec().getGang()
        || job.getSpec().getType() == JobType.SYSTEM) {
      return false;
    }
    JobVersion version = job.findRevision(end.getRevision());
    return version != null
        && !Volumes.hasSlotVolume(version.getSpec())
        && version.getSpec().getTask().getInitCommandsCount() == 0
        && version.getSpec().getTask().getSidecarsCount() == 0;
  }

  /** The job must be reconciled afterwards, which ends the task's {@code shutdown_delay}. */
  public static Slot orderStop(JobState job, Slot slot, StopReason reason, long wallMillis) {
    return recordInterruption(job, slot.getTask(), slot.toBuilder())
        .setTask(orderStop(job, slot.getTask(), reason, wallMillis))
        .build();
  }

  public static Task orderStop(JobState job, Task liveTask, StopReason reason, long wallMillis) {
    Task.Builder task = liveTask.toBuilder().setStopReason(reason);
    JobVersion version = task.getHealthy() ? job.findVersion(job.record().getVersion()) : null;
    if (version != null && version.getSpec().getShutdownDelayMs() > 0) {
      task.setShutdownDelayMs(version.getSpec().getShutdownDelayMs()).setWithdrawnAtMs(wallMillis);
    }
    return task.build();
  }

  /** Clears each {@code shutdown_delay} that is over, and returns whether there was one. */
  public static boolean endShutdownDelays(List<Task> tasks, long wallMillis) {
    boolean changed = false;
    for (int index = 0; index < tasks.size(); index++) {
      Task task = tasks.get(index);
      if (task.getShutdownDelayMs() > 0 && getRemainingDelayMillis(task, wallMillis) <= 0) {
        tasks.set(index, task.toBuilder().clearShutdownDelayMs().clearWithdrawnAtMs().build());
        changed = true;
      }
    }
    return changed;
  }

  /** A step back of the wall clock prolongs a {@code shutdown_delay} by at most its own length. */
  public static long getRemainingDelayMillis(Task task, long wallMillis) {
    long elapsedMillis = wallMillis - task.getWithdrawnAtMs();
    return elapsedMillis < -task.getShutdownDelayMs()
        ? 0
        : task.getShutdownDelayMs() - elapsedMillis;
  }

  /** Records in {@code slot} that {@code task}, which is its newest, no longer serves. */
  private static Slot.Builder recordInterruption(JobState job, Task task, Slot.Builder slot) {
    if (Slots.isStopping(task) || !job.isVisible() || job.getSpec().getType() != JobType.SYSTEM) {
      return slot;
    }
    // Only a rollout from feature level 3 has a start_sequence.
    slot.setInterruptedUnhealthy(
        !task.getHealthy() && job.record().getRollout().getStartSequence() != 0);
    return task.getHealthy() ? slot.setInterruptedVersion(job.record().getVersion()) : slot;
  }

  /**
   * Records in {@code slot} a report that {@code task} is not healthy. An exiting worker reports
   * that of each task that it stops, so the task's health before the report counts then.
   */
  public static void recordUnhealthyReport(
      JobState job, Task task, Slot.Builder slot, boolean isWorkerExiting) {
    recordInterruption(job, task, slot);
    if (!isWorkerExiting && task.getHealthy()) {
      recordInterruption(job, task.toBuilder().setHealthy(false).build(), slot);
    }
  }

  public static TaskEnd.Builder createEnd(ProposedState proposed, Task task, StopReason reason) {
    TaskEnd.Builder end = createEnd(task, reason, proposed.getWallMillis());
    return task.getPortsCount() > 0 && FeatureLevels.hasLevel4(proposed.getState())
        ? end.addAllPorts(task.getPortsList())
        : end;
  }

  public static TaskEnd.Builder createEnd(Task task, StopReason reason, long wallMillis) {
    return TaskEnd.newBuilder()
        .setTaskId(task.getId())
        .setWorkerId(task.getWorkerId())
        .setRevision(task.getRevision())
        .setJobVersion(task.getJobVersion())
        .setReason(reason)
        .setStartedAtMs(task.getStartedAtMs())
        .setEndedAtMs(wallMillis);
  }

  /** Returns a write that ends each live task of {@code job} that {@code filter} accepts. */
  public static JobWrite.Builder endTasks(
      JobState job, Predicate<Task> filter, Function<Task, StopReason> getReason, long wallMillis) {
    JobWrite.Builder write = JobWrite.newBuilder().setName(job.name());
    for (Slot oldSlot : job.slots().toList()) {
      Slot slot = oldSlot;
      for (Task task : Slots.getLiveTasks(oldSlot)) {
        if (filter.test(task)) {
          slot =
              endTask(job, slot, createEnd(task, getReason.apply(task), wallMillis).build(), write);
        }
      }
      write.addPutSlots(slot);
    }
    return write;
  }

  /** Adds {@code end} to {@code write}, and returns the slot without that task. */
  public static Slot endTask(JobState job, Slot slot, TaskEnd end, JobWrite.Builder write) {
    // The write keeps the reason LOST, for which apply verifies the expiry of the lease.
    write.addEndedTasks(EndedTask.newBuilder().setSlotIndex(slot.getIndex()).setEnd(end));
    Task task = Slots.findTask(slot, end.getTaskId());
    boolean isCompleted = task != null && task.getCompleted() && acceptsCompletion(job, task);
    return recordEnd(
        job, slot, isCompleted ? end.toBuilder().setReason(StopReason.COMPLETED).build() : end);
  }

  /** Returns whether the exit code 0 of {@code task} takes precedence over its stop or its loss. */
  public static boolean acceptsCompletion(JobState job, Task task) {
    return (task.getStopReason() != StopReason.UPDATED
            || EquivalentRevisions.isListed(job, task.getRevision()))
        && !(job.isVisible() && isFailure(StopReason.COMPLETED, job.getSpec().getType()));
  }

  private static Slot recordEnd(JobState job, Slot slot, TaskEnd end) {
    List<Task> tasks = new ArrayList<>(slot.getPredecessorsCount());
    for (int position = 0; position < Slots.countLiveTasks(slot); position++) {
      Task task = Slots.getLiveTask(slot, position);
      if (task.getId() != end.getTaskId()) {
        tasks.add(task);
      }
    }
    Slot.Builder builder = Slots.replaceLiveTasks(slot, tasks);
    boolean isInterruptionRecorded =
        end.getReason() == StopReason.WORKER_STOPPED
            && Slots.isStarted(slot.getTask())
            && !slot.getTask().getHealthy();
    if (end.getTaskId() == slot.getTask().getId() && !isInterruptionRecorded) {
      recordInterruption(job, slot.getTask(), builder);
    }
    TaskEnd previous = slot.getLastEnd();
    JobType type = job.isVisible() ? job.getSpec().getType() : JobType.BATCH;
    // A gang's next attempt also runs its completed slots again.
    boolean isGangTask = slot.getTask().getGangSize() > 0;
    // Whichever of a batch slot's tasks completes its work, no other repeats or forgets that.
    if (type == JobType.BATCH && isCompletion(job, end, end)) {
      if (builder.hasTask() && !Slots.isStopping(builder.getTask())) {
        builder.getTaskBuilder().setStopReason(StopReason.DUPLICATE);
      }
    } else if (end.getTaskId() != slot.getTask().getId()
        || end.getTaskId() < previous.getTaskId()
        || (type == JobType.BATCH && !isGangTask && isCompletion(job, previous, end))) {
      return builder.build();
    }
    boolean ranLong =
        end.getStartedAtMs() != 0
            && end.getEndedAtMs() - end.getStartedAtMs() >= FAILURE_RESET_MILLIS;
    // The extra attempt depends on lastEnd, so an end that is no failure would otherwise revoke it.
    boolean restoresAttempt =
        !usesAttempt(job, end.getReason(), type) && hasExtraAttempt(job, slot);
    if (previous.getRevision() != end.getRevision()
        || FailedAttempts.countFailures(job, slot) == 0
        || (ranLong && type != JobType.BATCH)
        || restoresAttempt) {
      builder.clearFailureCount().clearWorkerFailureCount();
    } else if (previous.getWorkerId() != end.getWorkerId()) {
      builder.clearWorkerFailureCount();
    }
    if (usesAttempt(job, end.getReason(), type)) {
      builder.setFailureCount(builder.getFailureCount() + 1);
      builder.setWorkerFailureCount(builder.getWorkerFailureCount() + 1);
    }
    return builder
        .setLastEnd(end)
        .setAttemptGeneration(job.record().getAttemptGeneration())
        .build();
  }

  /** A purged job has no current revision, so that of {@code latestEnd} stands for it. */
  private static boolean isCompletion(JobState job, TaskEnd end, TaskEnd latestEnd) {
    return job.isVisible()
        ? EquivalentRevisions.isCompletion(job, end)
        : end.getReason() == StopReason.COMPLETED && end.getRevision() == latestEnd.getRevision();
  }
}
