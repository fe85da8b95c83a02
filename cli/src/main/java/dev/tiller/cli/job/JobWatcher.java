package dev.tiller.cli.job;

import com.google.common.collect.Range;
import dev.tiller.cli.job.JobProgress.Goal;
import dev.tiller.cli.job.JobProgress.Phase;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.PollTimer;
import dev.tiller.cli.support.ProgressReader;
import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.JobChange;
import dev.tiller.client.model.JobDetail;
import dev.tiller.client.model.JobRevision;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.JobType;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.RolloutProgress;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows acknowledged job changes to their end, and reports each step on standard error. */
final class JobWatcher {
  /** Preemption and exiting tasks free capacity within moments, so a short block is not final. */
  private static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_REPORTED_TASK_FAILURES = 3;

  private final ClientOptions client;
  private final Goal goal;
  private final ProgressReader reader = new ProgressReader();

  JobWatcher(ClientOptions client, Goal goal) {
    this.client = client;
    this.goal = goal;
  }

  private static final class Watch {
    final JobChange change;
    final Set<Long> reportedTaskIds = new HashSet<>();
    JobProgress progress = new JobProgress(Phase.IN_PROGRESS, "");
    long progressNanos;
    int maxPlacedCount;

    /** The newest version that has the definition of {@link #change}, apart from its count. */
    long followedVersion;

    /** Whether the job has had slots or been scaled since {@link #change}. */
    boolean expectsSlots;

    Watch(JobChange change) {
      this.change = change;
      this.followedVersion = change.version();
    }
  }

  /** Waits for every change, prints {@code summary}, and returns the command's exit status. */
  int waitForChanges(List<JobChange> changes, DeploySummary summary) throws InterruptedException {
    List<Watch> watches = changes.stream().map(Watch::new).toList();
    var timer = new PollTimer();
    for (List<Watch> active = watches;
        !active.isEmpty();
        active = active.stream().filter(this::isActive).toList()) {
      timer.sleepUntilNextPoll();
      try {
        pollJobs(active);
        reader.recordSuccess();
      } catch (TillerException failure) {
        reader.handleFailure(failure);
      }
    }
    if (watches.stream().anyMatch(watch -> watch.progress.phase() == Phase.BLOCKED)) {
      Output.printProgress("A blocked job stays saved, and its tasks start as soon as they fit.");
    }
    for (Watch watch : watches) {
      if (watch.progress.phase() != Phase.SUCCEEDED) {
        summary.addFailure(
            JobViews.formatName(watch.change) + ": " + watch.progress.description(),
            watch.progress.phase() == Phase.BLOCKED ? ExitCodes.BLOCKED : ExitCodes.FAILURE);
      }
    }
    return summary.printSummary();
  }

  private boolean isActive(Watch watch) {
    return switch (watch.progress.phase()) {
      case IN_PROGRESS -> true;
      case BLOCKED ->
          goal == Goal.FINISHED
              || System.nanoTime() - watch.progressNanos < BLOCKED_TIMEOUT.toNanos();
      case SUCCEEDED, FAILED -> false;
    };
  }

  private void pollJobs(List<Watch> watches) {
    var results =
        client.executeAll(
            watches.stream()
                .map(watch ->
                    Api.getJob(watch.change.name()).withNamespace(watch.change.namespace()))
                .toList());
    for (int index = 0; index < watches.size(); index++) {
      TillerException failure = ClientOptions.getFailure(results.get(index));
      if (failure != null && failure.getStatus() != 404) {
        throw failure;
      }
      recordState(watches.get(index), failure == null ? results.get(index).join() : null);
    }
  }

  private JobProgress evaluateChange(Watch watch, @Nullable JobDetail detail) {
    if (detail == null) {
      return goal == Goal.STOPPED && hasLiveTask(watch)
          ? new JobProgress(Phase.IN_PROGRESS, "deleted; its tasks are stopping")
          : JobProgress.evaluateJob(null, watch.followedVersion, goal);
    }
    Long runId = watch.change.runId();
    if (runId != null && detail.runId() != null && !runId.equals(detail.runId())) {
      return new JobProgress(
          Phase.FAILED,
          "version %d was superseded by a new run of the job".formatted(watch.change.version()));
    }
    JobSummary job = detail.summary();
    if (goal == Goal.STOPPED) {
      return JobProgress.evaluateJob(job, watch.followedVersion, goal);
    }
    if (job.version() > watch.followedVersion) {
      followScalesAndRestarts(watch, job.version());
    }
    Range<Long> versions = Range.closed(watch.change.version(), watch.followedVersion);
    RolloutProgress rollout = job.rollout();
    // The failed rollout covers each version from its first up to the revert.
    Long failedVersion =
        rollout == null || rollout.version() <= watch.change.version()
            ? null
            : rollout.failedVersion();
    if (failedVersion != null && failedVersion <= watch.followedVersion) {
      return JobProgress.evaluateJob(job, failedVersion, goal);
    }
    Long stableVersion = detail.stableVersion();
    boolean isStable = stableVersion != null && versions.contains(stableVersion);
    if (job.version() > watch.followedVersion && isStable) {
      return new JobProgress(
          Phase.SUCCEEDED,
          "version %d was rolled out before version %d".formatted(stableVersion, job.version()));
    }
    watch.expectsSlots |= job.count() > 0;
    JobProgress progress = JobProgress.evaluateJob(job, watch.followedVersion, goal);
    boolean hasLostSlots =
        watch.expectsSlots && job.count() == 0 && job.status() == JobStatus.RUNNING;
    return progress.phase() == Phase.SUCCEEDED && hasLostSlots && !isStable
        ? new JobProgress(
            Phase.FAILED,
            "the job has no slots left, so version %d was not rolled out"
                .formatted(watch.change.version()))
        : progress;
  }

  private void followScalesAndRestarts(Watch watch, long maxVersion) {
    List<JobRevision> history = listIfPresent(watch, Api.listJobVersions(watch.change.name()));
    for (int index = history.size() - 2; index >= 0; index--) {
      JobRevision revision = history.get(index);
      if (history.get(index + 1).version() == watch.followedVersion
          && revision.version() <= maxVersion
          && revision.revertedToVersion() == null
          && revision.changes().stream().allMatch(change -> change.field().equals("count"))) {
        watch.followedVersion = revision.version();
        watch.expectsSlots |= !revision.changes().isEmpty();
      }
    }
  }

  private boolean hasLiveTask(Watch watch) {
    return listIfPresent(watch, Api.listTasks(watch.change.name(), null, null)).stream()
        .anyMatch(task -> task.state() != TaskState.STOPPED);
  }

  /** Returns an empty list if the job of {@code watch} does not exist. */
  private <T> List<T> listIfPresent(Watch watch, ApiRequest<Page<T>> request) {
    try {
      return client.listAll(request.withNamespace(watch.change.namespace()));
    } catch (TillerException failure) {
      if (failure.getStatus() != 404) {
        throw failure;
      }
      return List.of();
    }
  }

  private void recordState(Watch watch, @Nullable JobDetail detail) {
    JobProgress progress = evaluateChange(watch, detail);
    JobSummary job = detail == null ? null : detail.summary();
    int placedCount =
        job == null
            ? 0
            : job.tasks().starting()
                + job.tasks().running()
                + job.tasks().unknown()
                + job.tasks().completed();
    if (progress.phase() != watch.progress.phase() || placedCount > watch.maxPlacedCount) {
      watch.progressNanos = System.nanoTime();
      watch.maxPlacedCount = placedCount;
    }
    if (progress.equals(watch.progress)) {
      return;
    }
    if (job != null
        && goal != Goal.STOPPED
        && (job.tasks().failed() > 0 || progress.phase() == Phase.FAILED)) {
      reportTaskFailures(watch, job.type());
    }
    watch.progress = progress;
    String suffix = progress.phase() == Phase.SUCCEEDED ? " [done]" : "";
    Output.printProgress(
        "%s: %s%s".formatted(JobViews.formatName(watch.change), progress.description(), suffix));
  }

  private void reportTaskFailures(Watch watch, JobType type) {
    if (watch.reportedTaskIds.size() == MAX_REPORTED_TASK_FAILURES) {
      return;
    }
    for (TaskInfo task :
        listIfPresent(watch, Api.listJobTasks(watch.change.name(), TaskState.STOPPED))) {
      if (task.jobVersion() == watch.change.version()
          && isFailure(task, type)
          && watch.reportedTaskIds.size() < MAX_REPORTED_TASK_FAILURES
          && watch.reportedTaskIds.add(task.id())) {
        Output.printProgress(
            "%s: task %d on %s: %s; see `tiller task logs --stderr %d`"
                .formatted(
                    task.job(), task.id(), task.worker(), TaskViews.describeEnd(task), task.id()));
      }
    }
  }

  /** A slot keeps its count of failures when it completes, and a gang's slots share one count. */
  private static boolean isFailure(TaskInfo task, JobType type) {
    return task.failureCount() > 0
        && !"peer_stopped".equals(task.stopReason())
        && !(type == JobType.BATCH && "completed".equals(task.stopReason()));
  }
}
