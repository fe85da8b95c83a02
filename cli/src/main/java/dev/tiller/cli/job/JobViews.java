package dev.tiller.cli.job;

import dev.tiller.cli.support.Formats;
import dev.tiller.cli.support.Table;
import dev.tiller.client.model.JobChange;
import dev.tiller.client.model.JobDetail;
import dev.tiller.client.model.JobPlan;
import dev.tiller.client.model.JobRevision;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.RolloutProgress;
import dev.tiller.core.model.Namespaces;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The text form of jobs, their versions and plans. */
final class JobViews {
  private static final int MAX_LISTED_PLACEMENTS = 10;

  private JobViews() {}

  static Table<JobSummary> createJobTable(boolean withNamespace) {
    return new Table<JobSummary>()
        .addColumnIf(withNamespace, "Namespace", JobSummary::namespace)
        .addColumn("Name", JobSummary::name)
        .addColumn("Type", JobSummary::type)
        .addColumn("Status", JobSummary::status)
        .addColumn(
            "Running",
            job ->
                job.status() == JobStatus.TEMPLATE
                    ? null
                    : job.tasks().running() + "/" + job.count())
        .addColumn("Version", JobSummary::version)
        .addColumn("Priority", JobSummary::priority)
        .addColumn("Rollout", job -> job.rollout() == null ? null : job.rollout().status())
        .addColumn(
            "Reason",
            job -> job.quarantineReason() != null ? job.quarantineReason() : findReason(job));
  }

  private static @Nullable String findReason(JobSummary job) {
    return job.blockedReason() != null ? job.blockedReason() : job.crashLoopReason();
  }

  static String renderJob(JobDetail detail) {
    return new Table<JobSummary>()
        .addColumn("Name", JobSummary::name)
        .addColumn("Namespace", JobSummary::namespace)
        .addColumn("Type", JobSummary::type)
        .addColumn("Status", JobSummary::status)
        .addColumn("Reason", JobViews::findReason)
        .addColumn("Quarantined", JobSummary::quarantineReason)
        .addColumn("Version", JobSummary::version)
        .addColumn("Stable version", _ -> detail.stableVersion())
        .addColumn("Priority", JobSummary::priority)
        .addColumn("Labels", JobSummary::labels)
        .addColumn("Count", JobSummary::count)
        .addColumn("Parallelism", _ -> detail.definition().parallelism())
        .addColumn("Tasks", JobProgress::describeTasks)
        .addColumn("Rollout", job -> describeRollout(job.rollout()))
        .addColumn(
            "Rollout waits", job -> job.rollout() == null ? null : job.rollout().waitReason())
        .addColumn(
            "Rebalance",
            job ->
                job.rebalance() == null
                    ? null
                    : "running" + JobProgress.describeWait(job.rebalance().waitReason()))
        .addColumn("Updated", JobSummary::updatedAt)
        .addColumn("Next launch", _ -> detail.nextLaunchAt())
        .addColumn("Last child", _ -> detail.lastChild())
        .addColumn("Finished", _ -> detail.finishedAt())
        .renderFields(detail.summary());
  }

  static String formatName(JobChange change) {
    return Namespaces.qualifyName(change.namespace(), change.name());
  }

  static String renderChanges(List<JobChange> changes) {
    return changes.stream()
        .map(change ->
            "%s: %s, version %d\n"
                .formatted(
                    formatName(change), Formats.formatValue(change.outcome()), change.version()))
        .collect(Collectors.joining());
  }

  static String renderHistory(List<JobRevision> revisions) {
    var text = new StringBuilder();
    for (JobRevision revision : revisions) {
      text.append(
          "Version %d, %s"
              .formatted(revision.version(), Formats.formatValue(revision.createdAt())));
      if (revision.token() != null) {
        text.append(", by ").append(revision.token());
      }
      if (revision.restart()) {
        text.append(", restart");
      }
      if (revision.stable()) {
        text.append(", stable");
      }
      if (revision.revertedToVersion() != null) {
        text.append(", restores version ").append(revision.revertedToVersion());
      }
      if (revision.deletedVersionCount() > 0) {
        text.append(
            "\n  %d earlier versions are no longer kept; these changes include theirs, by any token:"
                .formatted(revision.deletedVersionCount()));
      }
      text.append('\n').append(Diffs.renderDiff(revision.changes()));
    }
    return text.toString();
  }

  static String renderPlan(JobPlan plan) {
    var text = new StringBuilder(Namespaces.qualifyName(plan.namespace(), plan.name()));
    text.append(
        plan.currentVersion() == 0 ? ": new job" : ": current version " + plan.currentVersion());
    text.append('\n').append(Diffs.renderDiff(plan.changes()));
    text.append(
        "  Tasks: %d to place, %d to replace, %d to stop, %d to keep\n"
            .formatted(plan.placeCount(), plan.replaceCount(), plan.stopCount(), plan.keepCount()));
    List<JobPlan.Placement> placements = plan.placements();
    if (!placements.isEmpty()) {
      text.append(
          placements.stream()
              .limit(MAX_LISTED_PLACEMENTS)
              .map(placement -> "%s (%d)".formatted(placement.worker(), placement.taskCount()))
              .collect(Collectors.joining(", ", "  Workers: ", "")));
      int omittedCount = placements.size() - MAX_LISTED_PLACEMENTS;
      text.append(omittedCount > 0 ? " and %d more\n".formatted(omittedCount) : "\n");
    }
    if (plan.preemptCount() > 0) {
      text.append("  Preempts: %d tasks of lower priority\n".formatted(plan.preemptCount()));
    }
    if (plan.blockedCount() > 0) {
      text.append(
          "  Blocked: %d tasks: %s\n"
              .formatted(plan.blockedCount(), Formats.formatValue(plan.blockedReason())));
    }
    return text.toString();
  }

  private static @Nullable String describeRollout(@Nullable RolloutProgress rollout) {
    if (rollout == null) {
      return null;
    }
    return "version %d %s: %s%s%s"
        .formatted(
            rollout.version(),
            Formats.formatValue(rollout.status()),
            JobProgress.describeRollout(rollout),
            rollout.failedVersion() == null ? "" : "; reverts version " + rollout.failedVersion(),
            rollout.detail() == null ? "" : "; " + rollout.detail());
  }
}
