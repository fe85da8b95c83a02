package dev.tiller.cli.job;

import dev.tiller.cli.support.Formats;
import dev.tiller.cli.support.Table;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskState;
import dev.tiller.client.model.TaskUsage;
import org.jspecify.annotations.Nullable;

/** The text form of tasks. */
public final class TaskViews {
  private TaskViews() {}

  public static Table<TaskInfo> createTaskTable() {
    return new Table<TaskInfo>()
        .addColumn("Id", TaskInfo::id)
        .addColumn("Job", TaskInfo::job)
        .addColumn("Slot", TaskInfo::slot)
        .addColumn("Version", TaskInfo::jobVersion)
        .addColumn("Worker", TaskInfo::worker)
        .addColumn("State", TaskViews::describeState)
        .addColumn(
            "Healthy",
            task -> (task.state() == TaskState.RUNNING && !isUnknown(task)) ? task.healthy() : null)
        .addColumn("Ports", TaskInfo::ports)
        .addColumn("Started", TaskInfo::startedAt)
        .addColumn("Stop reason", TaskViews::describeEnd);
  }

  private static boolean isUnknown(TaskInfo task) {
    return Boolean.TRUE.equals(task.stateUnknown());
  }

  private static String describeState(TaskInfo task) {
    String state = isUnknown(task) ? "unknown" : Formats.formatValue(task.state());
    if (task.leaseEndsAt() != null) {
      return state + ": lease ends " + Formats.formatValue(task.leaseEndsAt());
    }
    return (task.state() == TaskState.STARTING && task.detail() != null)
        ? state + ": " + task.detail()
        : state;
  }

  static String renderTask(TaskInfo task, TaskUsage usage) {
    Table<TaskInfo> table =
        createTaskTable()
            .addColumn("Ended", TaskInfo::endedAt)
            .addColumn("Slot failures", row -> row.failureCount() == 0 ? null : row.failureCount());
    TaskUsages.describeUsage(usage, task.state() == TaskState.STOPPED)
        .forEach((label, text) -> table.addColumn(label, _ -> text));
    return table.renderFields(task);
  }

  static @Nullable String describeEnd(TaskInfo task) {
    if (task.stopReason() == null) {
      return null;
    }
    return task.stopReason()
        + (task.exitCode() == null ? "" : ", exit code " + task.exitCode())
        + (task.detail() == null ? "" : ": " + task.detail());
  }
}
