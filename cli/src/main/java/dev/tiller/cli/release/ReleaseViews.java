package dev.tiller.cli.release;

import dev.tiller.cli.job.Diffs;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Formats;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.Table;
import dev.tiller.client.model.FieldChange;
import dev.tiller.client.model.ReleaseChangeInfo;
import dev.tiller.client.model.ReleaseChangeStatus;
import dev.tiller.client.model.ReleaseCounts;
import dev.tiller.client.model.ReleasePlan;
import dev.tiller.client.model.ReleaseSummary;
import dev.tiller.core.model.Namespaces;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The text form of releases and their plans. */
final class ReleaseViews {

  private ReleaseViews() {}

  static Table<ReleaseSummary> createReleaseTable(boolean withNamespace) {
    return new Table<ReleaseSummary>()
        .addColumnIf(withNamespace, "Namespace", ReleaseSummary::namespace)
        .addColumn("Name", ReleaseSummary::name)
        .addColumn("Status", ReleaseSummary::status)
        .addColumn("Latest", ReleaseViews::formatNumber)
        .addColumn(
            "Jobs",
            release ->
                release.jobs().create() + release.jobs().update() + release.jobs().unchanged())
        .addColumn(
            "Done", release -> release.changes().succeeded() + "/" + release.changes().total())
        .addColumn("Started", ReleaseSummary::startedAt)
        .addColumn("Token", ReleaseSummary::token);
  }

  static Table<ReleaseChangeInfo> createChangeTable() {
    return new Table<ReleaseChangeInfo>()
        .addColumn("Job", ReleaseViews::formatJobName)
        .addColumn("Action", ReleaseChangeInfo::action)
        .addColumn("Status", ReleaseChangeInfo::status)
        .addColumn("Version", ReleaseChangeInfo::version)
        .addColumn("Detail", ReleaseChangeInfo::detail);
  }

  static String renderRelease(ReleaseSummary summary) {
    return new Table<ReleaseSummary>()
        .addColumn("Name", ReleaseSummary::name)
        .addColumn("Namespace", ReleaseSummary::namespace)
        .addColumn("Status", ReleaseSummary::status)
        .addColumn("Reason", ReleaseSummary::detail)
        .addColumn("Latest", release -> formatNumber(release) + ", by " + release.token())
        .addColumn("Jobs", release -> formatCounts(release.jobs()))
        .addColumn("Progress", release -> describeProgress(release.changes()))
        .addColumn("Max parallel jobs", ReleaseSummary::maxParallelJobs)
        .addColumn("Started", ReleaseSummary::startedAt)
        .addColumn("Finished", ReleaseSummary::finishedAt)
        .addColumn(
            "Revert restores",
            release ->
                release.undoNumber() == null
                    ? null
                    : "the jobs before apply " + release.undoNumber())
        .renderFields(summary);
  }

  static String formatNumber(ReleaseSummary release) {
    return (release.revert() ? "revert " : "apply ") + release.number();
  }

  static String formatCommand(String subcommand, ReleaseSummary release) {
    return "tiller release %s %s%s"
        .formatted(
            subcommand,
            release.namespace().equals(Namespaces.DEFAULT) ? "" : "-n " + release.namespace() + " ",
            release.name());
  }

  static String describeCounts(String name, ReleaseCounts jobs) {
    return jobs.hasChanges()
        ? "release %s: %s".formatted(name, formatCounts(jobs))
        : "release %s: no changes; %d unchanged".formatted(name, jobs.unchanged());
  }

  private static String formatCounts(ReleaseCounts jobs) {
    return "%d to create, %d to update, %d to prune, %d unchanged"
        .formatted(jobs.create(), jobs.update(), jobs.prune(), jobs.unchanged());
  }

  static String describeProgress(ReleaseSummary.ChangeCounts changes) {
    return "%d/%d done".formatted(changes.succeeded(), changes.total())
        + (changes.active() == 0 ? "" : ", %d in progress".formatted(changes.active()))
        + (changes.pending() == 0 ? "" : ", %d pending".formatted(changes.pending()))
        + (changes.failed() == 0 ? "" : ", %d failed".formatted(changes.failed()));
  }

  /** Says how the apply or revert has ended, and what a user can do next. */
  static String describeOutcome(ReleaseSummary release) {
    String outcome =
        switch (release.status()) {
          case SUCCEEDED -> "succeeded";
          case HALTED -> "halted";
          case BLOCKED -> "is blocked";
          case AWAITING_PROMOTION -> "awaits promotion";
          case RUNNING, DELETING, UNRECOGNIZED -> "is " + Formats.formatValue(release.status());
        };
    String revert = formatCommand("revert", release);
    String advice =
        switch (release.status()) {
          case HALTED ->
              (release.changes().failed() == 0 && release.detail() != null
                      ? Formats.escapeControlCharacters(release.detail()) + ". "
                      : "")
                  + (release.revert()
                      ? "Continue with the remaining jobs with `%s`\n".formatted(revert)
                      : "Apply again to continue, or undo the changes with `%s`\n"
                          .formatted(revert));
          case BLOCKED ->
              (release.detail() == null
                      ? "It continues once the tasks fit"
                      : "%s. It continues once another job is done, which may need `%s`"
                          .formatted(
                              Formats.escapeControlCharacters(release.detail()),
                              formatCommand("promote", release)))
                  + ". To undo it, use `%s`\n".formatted(revert)
                  + (release.jobs().prune() == 0
                      ? ""
                      : "Prunes go last. If a pruned job has the capacity that is needed, stop it with `tiller job stop`\n");
          case AWAITING_PROMOTION ->
              "The canaries are healthy. Continue with `%s`, or undo it with `%s`\n"
                  .formatted(formatCommand("promote", release), revert);
          case SUCCEEDED, RUNNING, DELETING, UNRECOGNIZED -> "";
        };
    return "release %s: %s %s (%s)\n%s"
        .formatted(
            release.name(),
            formatNumber(release),
            outcome,
            describeProgress(release.changes()),
            advice);
  }

  /** Returns the exit status of a dry run. */
  static int printPlan(Output output, String name, ReleasePlan plan) {
    long blockedCount =
        plan.changes().stream()
            .filter(change -> change.status() == ReleaseChangeStatus.BLOCKED)
            .count();
    output.printResult(
        plan,
        () ->
            plan.changes().stream()
                    .map(change -> renderPlannedChange(change, plan.diffs()))
                    .collect(Collectors.joining())
                + describeCounts(name, plan.jobs())
                + (blockedCount == 0
                    ? "\n"
                    : "; the tasks of %d would not fit\n".formatted(blockedCount)));
    Problems.printWarnings(plan.warnings());
    Problems.requireNone(
        plan.problems().stream().<Supplier<String>>map(text -> () -> text).toList());
    if (blockedCount > 0) {
      return ExitCodes.BLOCKED;
    }
    return plan.jobs().hasChanges() ? ExitCodes.CHANGES : ExitCodes.SUCCESS;
  }

  private static String renderPlannedChange(
      ReleaseChangeInfo change, Map<String, List<FieldChange>> diffs) {
    String name = formatJobName(change);
    return "%s %s\n".formatted(Formats.formatValue(change.action()), name)
        + Diffs.renderDiff(diffs.getOrDefault(name, List.of()))
        + (change.detail() == null
            ? ""
            : "  would not fit: " + Formats.formatValue(change.detail()) + "\n");
  }

  private static String formatJobName(ReleaseChangeInfo change) {
    return Namespaces.qualifyName(change.namespace(), change.name());
  }
}
