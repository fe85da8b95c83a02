package dev.tiller.cli.job;

import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.JobType;
import dev.tiller.client.model.RolloutProgress;
import dev.tiller.client.model.RolloutStatus;
import dev.tiller.core.model.Namespaces;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a job's state means for a user who waits for one change. */
record JobProgress(Phase phase, String description) {
  private static final JobProgress UNRECOGNIZED_STATUS =
      new JobProgress(Phase.IN_PROGRESS, "its status needs a newer CLI; waiting until it changes");

  enum Phase {
    IN_PROGRESS,
    BLOCKED,
    SUCCEEDED,
    FAILED
  }

  /** The state at which waiting ends. */
  enum Goal {
    /** A rollout has finished, or a batch job has started. */
    DEPLOYED,
    /** As {@link #DEPLOYED}, but a batch job has finished. */
    FINISHED,
    /** No task is left. */
    STOPPED
  }

  /**
   * Evaluates {@code job}, which is null if it no longer exists, for a change to {@code version}.
   */
  static JobProgress evaluateJob(@Nullable JobSummary job, long version, Goal goal) {
    if (job == null) {
      return goal == Goal.STOPPED
          ? new JobProgress(Phase.SUCCEEDED, "no tasks")
          : new JobProgress(Phase.FAILED, "deleted");
    }
    RolloutProgress rollout = job.rollout();
    if (rollout != null && Objects.equals(rollout.failedVersion(), version)) {
      return new JobProgress(
          Phase.FAILED,
          "rollout of version %d failed and is reverted: %s".formatted(version, rollout.detail()));
    }
    if (job.version() != version) {
      return new JobProgress(
          Phase.FAILED,
          "version %d was superseded by version %d".formatted(version, job.version()));
    }
    Phase stoppedPhase = goal == Goal.STOPPED ? Phase.SUCCEEDED : Phase.FAILED;
    Phase startedPhase = goal == Goal.DEPLOYED ? Phase.SUCCEEDED : Phase.IN_PROGRESS;
    return switch (job.status()) {
      case UNRECOGNIZED -> UNRECOGNIZED_STATUS;
      case QUARANTINED -> new JobProgress(Phase.FAILED, "quarantined: " + job.quarantineReason());
      case STOPPED -> new JobProgress(stoppedPhase, "stopped");
      case STOPPING -> new JobProgress(Phase.IN_PROGRESS, describeTasks(job));
      case COMPLETED -> new JobProgress(Phase.SUCCEEDED, "completed: " + describeTasks(job));
      case FAILED -> new JobProgress(Phase.FAILED, describeFailure(job));
      case TEMPLATE -> new JobProgress(Phase.SUCCEEDED, "registered; it runs as child jobs");
      case WAITING ->
          new JobProgress(
              startedPhase,
              Objects.requireNonNullElse(
                  job.blockedReason(), "waiting for the jobs in depends_on"));
      case BLOCKED, CRASH_LOOPING, PENDING, RUNNING ->
          evaluateActiveJob(job, job.type() == JobType.BATCH ? startedPhase : Phase.SUCCEEDED);
    };
  }

  private static JobProgress evaluateActiveJob(JobSummary job, Phase startedPhase) {
    RolloutProgress rollout = job.rollout();
    if (rollout != null && rollout.status() == RolloutStatus.FAILED) {
      return new JobProgress(Phase.FAILED, describeFailure(job));
    }
    if (rollout != null && rollout.status() == RolloutStatus.UNRECOGNIZED) {
      return UNRECOGNIZED_STATUS;
    }
    if (job.status() == JobStatus.BLOCKED) {
      return new JobProgress(
          Phase.BLOCKED, "%s; blocked: %s".formatted(describeTasks(job), job.blockedReason()));
    }
    boolean awaitsPromotion =
        rollout != null && rollout.status() == RolloutStatus.AWAITING_PROMOTION;
    if (rollout != null && rollout.status() == RolloutStatus.RUNNING) {
      return new JobProgress(
          Phase.IN_PROGRESS,
          "%s (%s)%s"
              .formatted(
                  describeRollout(rollout),
                  describeTasks(job),
                  describeWait(rollout.waitReason())));
    }
    // A rollout awaits promotion only while its canaries are healthy, so another revision fails.
    if (job.status() == JobStatus.CRASH_LOOPING && !awaitsPromotion) {
      return new JobProgress(Phase.FAILED, "crash-looping: " + job.crashLoopReason());
    }
    if (job.rebalance() != null) {
      return new JobProgress(
          Phase.IN_PROGRESS,
          "rebalancing (%s)%s"
              .formatted(describeTasks(job), describeWait(job.rebalance().waitReason())));
    }
    if (awaitsPromotion && (job.status() == JobStatus.RUNNING || job.tasks().unknown() == 0)) {
      String prefix =
          job.crashLoopReason() == null
              ? ""
              : "outside the canaries, %s; ".formatted(job.crashLoopReason());
      return new JobProgress(Phase.SUCCEEDED, prefix + describePromotion(job));
    }
    boolean settled = job.status() == JobStatus.RUNNING && job.tasks().stopping() == 0;
    if (settled && startedPhase == Phase.IN_PROGRESS && job.count() == 0) {
      return new JobProgress(Phase.FAILED, "count is 0, so the job cannot complete");
    }
    return new JobProgress(settled ? startedPhase : Phase.IN_PROGRESS, describeTasks(job));
  }

  private static String describePromotion(JobSummary job) {
    return "the canaries are healthy; continue with `tiller job promote %s%s`"
        .formatted(formatNamespaceOption(job), job.name());
  }

  /** Returns the option that a suggested command needs to find {@code job}, and a space. */
  static String formatNamespaceOption(JobSummary job) {
    return job.namespace().equals(Namespaces.DEFAULT) ? "" : "-n " + job.namespace() + " ";
  }

  private static String describeFailure(JobSummary job) {
    RolloutProgress rollout = job.rollout();
    return rollout == null
        ? "the job failed: " + Objects.requireNonNullElse(job.blockedReason(), describeTasks(job))
        : "rollout of version %d failed: %s".formatted(rollout.version(), rollout.detail());
  }

  static String describeWait(@Nullable String reason) {
    return reason == null ? "" : "; waiting: " + reason;
  }

  static String describeRollout(RolloutProgress rollout) {
    return "%d of %d updated, %d healthy"
        .formatted(rollout.updatedCount(), rollout.desiredCount(), rollout.healthyCount());
  }

  static String describeTasks(JobSummary job) {
    JobSummary.TaskCounts tasks = job.tasks();
    String counts =
        Stream.of(
                Map.entry("running", tasks.running()),
                Map.entry("in an unknown state", tasks.unknown()),
                Map.entry("starting", tasks.starting()),
                Map.entry("stopping", tasks.stopping()),
                Map.entry("completed", tasks.completed()),
                Map.entry("failed", tasks.failed()))
            .filter(count -> count.getValue() > 0)
            .map(count -> count.getValue() + " " + count.getKey())
            .collect(Collectors.joining(", "));
    return counts.isEmpty() ? "no tasks" : counts;
  }
}
