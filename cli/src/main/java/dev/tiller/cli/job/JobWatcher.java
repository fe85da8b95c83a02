package dev.tiller.cli.job;

import dev.tiller.cli.job.JobProgress.Goal;
import dev.tiller.cli.job.JobProgress.Phase;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.PollTimer;
import dev.tiller.client.Api;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.JobChange;
import dev.tiller.client.model.JobSummary;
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

  JobWatcher(ClientOptions client, Goal goal) {
    this.client = client;
    this.goal = goal;
  }

  private static final class Watch {
    final JobChange change;
    final Set<Long> reportedTaskIds = new HashSet<>();
    JobProgress progress = new JobProgress(Phase.IN_PROGRESS, "");
    long progressNanos;

    Watch(JobChange change) {
      this.change = change;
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
      pollJobs(active);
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
        throw new CommandException(
            "the change is saved, but its progress cannot be read: " + failure.getMessage());
      }
      recordState(watches.get(index), failure == null ? results.get(index).join().summary() : null);
    }
  }

  private void recordState(Watch watch, @Nullable JobSummary job) {
    JobProgress progress = JobProgress.evaluateJob(job, watch.change.version(), goal);
    if (progress.equals(watch.progress)) {
      return;
    }
    watch.progress = progress;
    watch.progressNanos = System.nanoTime();
    if (job != null
        && goal != Goal.STOPPED
        && (job.tasks().failed() > 0 || progress.phase() == Phase.FAILED)) {
      reportTaskFailures(watch);
    }
    String suffix = progress.phase() == Phase.SUCCEEDED ? " [done]" : "";
    Output.printProgress(
        "%s: %s%s".formatted(JobViews.formatName(watch.change), progress.description(), suffix));
  }

  private void reportTaskFailures(Watch watch) {
    if (watch.reportedTaskIds.size() == MAX_REPORTED_TASK_FAILURES) {
      return;
    }
    for (TaskInfo task :
        client.listAll(
            Api.listJobTasks(watch.change.name(), TaskState.STOPPED)
                .withNamespace(watch.change.namespace()))) {
      if (task.jobVersion() == watch.change.version()
          && task.failureCount() > 0
          && watch.reportedTaskIds.size() < MAX_REPORTED_TASK_FAILURES
          && watch.reportedTaskIds.add(task.id())) {
        Output.printProgress(
            "%s: task %d on %s: %s; see `tiller task logs --stderr %d`"
                .formatted(
                    task.job(), task.id(), task.worker(), TaskViews.describeEnd(task), task.id()));
      }
    }
  }
}
