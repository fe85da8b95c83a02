package dev.tiller.worker.exec;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.supervisor.TaskSecrets;
import dev.tiller.worker.wire.SecretValues;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Masks secrets in the reports of a supervisor of version 0.2.0, which does not, and which outlasts
 * an upgrade while it has tasks. Confined to the agent's loop.
 */
final class ReportMask {
  private final TaskSecrets secrets = new TaskSecrets();
  private final Map<Long, TaskLaunch> launchesByTask = new HashMap<>();

  void addTask(TaskLaunch launch) {
    launchesByTask.put(launch.getTaskId(), launch);
  }

  /** The secrets in the rendered files of a running task are unknown, so all their text counts. */
  void addRetainedTask(TaskLaunch launch) {
    addTask(launch);
    addValues(
        launch.getTaskId(),
        launch.getTemplate().getFilesList().stream()
            .filter(InlineFile::getTemplate)
            .map(InlineFile::getContent)
            .toList());
  }

  void addValues(long taskId, List<String> values) {
    secrets.addValues(SecretValues.newBuilder().setTaskId(taskId).addAllValues(values).build());
  }

  void removeTask(long taskId) {
    launchesByTask.remove(taskId);
    secrets.removeTask(taskId);
  }

  TaskReport maskReport(TaskReport report) {
    TaskLaunch launch = launchesByTask.get(report.getTaskId());
    return launch == null || report.getDetail().isEmpty()
        ? report
        : report.toBuilder().setDetail(secrets.maskText(launch, report.getDetail())).build();
  }
}
