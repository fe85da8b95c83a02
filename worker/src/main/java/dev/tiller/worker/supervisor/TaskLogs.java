package dev.tiller.worker.supervisor;

import java.io.IOException;

/** The writers of a task's two output streams, which all of its commands share. */
record TaskLogs(TaskLog.Writer stdout, TaskLog.Writer stderr) implements AutoCloseable {
  TaskLogs(TaskContext task) {
    this(createWriter(task, false), createWriter(task, true));
  }

  @Override
  public void close() throws IOException {
    stdout.close();
    stderr.close();
  }

  private static TaskLog.Writer createWriter(TaskContext task, boolean stderr) {
    return task.directory()
        .getTaskLog(task.getId(), stderr)
        .createWriter(task.settings().getLogSegmentBytes(), task.settings().getLogSegmentCount());
  }
}
