package dev.tiller.core.jobs.rollout;

import dev.tiller.core.jobs.JobAction;
import dev.tiller.core.jobs.JobDecision;
import dev.tiller.core.jobs.JobFacts;
import dev.tiller.core.jobs.JobTimers.Progress;
import dev.tiller.core.jobs.JobTimers.Timer;
import dev.tiller.core.jobs.SlotFlag;
import dev.tiller.core.jobs.SlotTable;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.UpdatePolicy;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import org.jspecify.annotations.Nullable;

/** Measures how long a running rollout has made no progress. */
final class ProgressDeadline {
  /** A leader change loses at most one of this many parts of a progress deadline. */
  private static final int CHECKPOINT_COUNT = 4;

  private final JobFacts facts;
  private final JobState job;
  private final SlotTable table;
  private final JobDecision.Builder decision;
  private Progress progress;
  private long checkpointMillis;

  ProgressDeadline(JobFacts facts, JobDecision.Builder decision) {
    this.facts = facts;
    this.job = facts.goal().job();
    this.table = facts.table();
    this.decision = decision;
    this.progress = decision.getTimers().getProgress();
  }

  /**
   * Returns whether the deadline has passed. While {@code isSuspended} is true, it does not run.
   */
  boolean checkDeadline(boolean isSuspended) {
    recordProgress();
    long remainingMillis = Long.MAX_VALUE;
    if (isSuspended || awaitsShutdownDelay(table)) {
      // The new task cannot start yet. The end of that condition causes another pass.
      decision.stopTimer(Timer.ROLLOUT);
    } else {
      long limitMillis = computeLimitMillis();
      long stalledMillis = decision.runTimer(Timer.ROLLOUT);
      long periodMillis = Math.max(1, Math.ceilDiv(limitMillis, CHECKPOINT_COUNT));
      remainingMillis = limitMillis - stalledMillis;
      checkpointMillis = stalledMillis - stalledMillis % periodMillis;
      decision.wakeAfter(
          Math.clamp(remainingMillis, 0, checkpointMillis + periodMillis - stalledMillis));
    }
    decision.setTimers(decision.getTimers().withProgress(progress));
    return remainingMillis <= 0;
  }

  /** Call it after {@link #checkDeadline}. Returns null if the stored progress is up to date. */
  JobAction.@Nullable RolloutAction createCheckpoint() {
    if (checkpointMillis == job.record().getRollout().getLastProgress().getStalledMs()
        || !FeatureLevels.hasLevel4(facts.state())) {
      return null;
    }
    Job.Builder record = job.record().toBuilder();
    Rollout.Builder rollout = record.getRolloutBuilder().clearLastProgress();
    if (checkpointMillis > 0) {
      rollout
          .getLastProgressBuilder()
          .setUpdatedCount(progress.updatedCount())
          .setTaskId(progress.taskId())
          .setStalledMs(checkpointMillis);
    }
    return new JobAction.WriteRecords(
        JobWrite.newBuilder().setName(job.name()).setJob(record).setRecordUnreported(true).build());
  }

  private void recordProgress() {
    Rollout rollout = job.record().getRollout();
    if (progress.version() != rollout.getVersion()) {
      Rollout.Progress stored = rollout.getLastProgress();
      progress =
          new Progress(rollout.getVersion(), stored.getUpdatedCount(), stored.getTaskId(), false);
      decision.startTimer(Timer.ROLLOUT, stored.getStalledMs());
      // The empty slots may fit with this version.
      decision.stopTimer(Timer.EXTRA_SLOTS);
    }
    int updatedCount = Rollouts.countUpdatedSlots(table);
    long taskId = table.getNewestUpdatedTaskId();
    if (progress.updatedCount() < updatedCount || progress.taskId() < taskId) {
      progress = new Progress(rollout.getVersion(), updatedCount, taskId, false);
      decision.startTimer(Timer.ROLLOUT, 0);
    }
  }

  /** Returns the time without progress after which the rollout fails. */
  private long computeLimitMillis() {
    UpdatePolicy policy = job.getSpec().getUpdate();
    boolean isOverdue = decision.runTimer(Timer.ROLLOUT) >= policy.getProgressDeadlineMs();
    long launchDeadlineMillis = isOverdue ? findLaunchDeadlineMillis(policy) : 0;
    if (progress.isExtended() && isOverdue && launchDeadlineMillis == 0) {
      // The task has ended, and its successor needs the current min_healthy.
      decision.startTimer(Timer.ROLLOUT, 0);
    }
    if (progress.isExtended() != (launchDeadlineMillis > 0)) {
      progress =
          new Progress(
              progress.version(),
              progress.updatedCount(),
              progress.taskId(),
              launchDeadlineMillis > 0);
    }
    return Math.max(policy.getProgressDeadlineMs(), launchDeadlineMillis);
  }

  /**
   * A task keeps the {@code min_healthy} of its launch. Returns the longest deadline of a starting
   * task with a longer one than {@code policy} has, or else 0.
   */
  private long findLaunchDeadlineMillis(UpdatePolicy policy) {
    long revision = job.getCurrentVersion().getRevision();
    facts.workMeter().accept(job.slots().size() / 4);
    return job.slots().toList().stream()
        .map(Slot::getTask)
        .filter(
            task -> task.getRevision() == revision && !task.getHealthy() && !Slots.isStopping(task))
        .map(task -> getLaunchPolicy(job, task))
        .filter(launchPolicy -> launchPolicy.getMinHealthyMs() > policy.getMinHealthyMs())
        .mapToLong(UpdatePolicy::getProgressDeadlineMs)
        .max()
        .orElse(0);
  }

  /** A task from below feature level 4 stores no policy, but its version may be in the history. */
  private static UpdatePolicy getLaunchPolicy(JobState job, Task task) {
    JobVersion version = task.getMinHealthyMs() > 0 ? null : job.findVersion(task.getJobVersion());
    return version != null
        ? version.getSpec().getUpdate()
        : UpdatePolicy.newBuilder()
            .setMinHealthyMs(task.getMinHealthyMs())
            .setProgressDeadlineMs(task.getProgressDeadlineMs())
            .build();
  }

  /** A task that the rollout did not stop counts only while such tasks alone use up the budget. */
  private static boolean awaitsShutdownDelay(SlotTable table) {
    return table.getCount(SlotFlag.UPDATE_DELAYED) > 0
        || (table.getCount(SlotFlag.UNAVAILABLE) > 0
            && table.getCount(SlotFlag.UNAVAILABLE) <= table.getCount(SlotFlag.STOP_DELAYED)
            && table
                .streamIndexes(SlotFlag.UNAVAILABLE)
                .allMatch(index -> table.hasFlag(index, SlotFlag.STOP_DELAYED)));
  }
}
