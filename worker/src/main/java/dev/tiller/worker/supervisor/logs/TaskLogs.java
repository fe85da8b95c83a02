package dev.tiller.worker.supervisor.logs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.worker.supervisor.TaskContext;
import java.io.IOException;

/** A task's two output streams, which all of its commands share. */
public final class TaskLogs implements AutoCloseable {
  static final int MAX_ERROR_BYTES = 400;

  public final TaskLog.Writer stdout;
  public final TaskLog.Writer stderr;

  public TaskLogs(TaskContext task) {
    var directory = task.directory().getLogDirectory(task.launch());
    long segmentBytes = task.settings().getLogSegmentBytes();
    int segmentCount = task.settings().getLogSegmentCount();
    stdout = TaskLog.forStream(directory, false).createWriter(segmentBytes, segmentCount);
    stderr = TaskLog.forStream(directory, true).createWriter(segmentBytes, segmentCount);
  }

  /** Appends a line from the supervisor to standard error. */
  public void appendError(String message) {
    stderr.appendOrDropBytes(UTF_8.encode("tiller: " + message + "\n"));
  }

  @Override
  public void close() throws IOException {
    stdout.close();
    stderr.close();
  }
}
