package dev.tiller.worker.supervisor;

import java.io.IOException;

/** A task's two output streams, which all of its commands share. */
final class TaskLogs implements AutoCloseable {
  private static final int MAX_ERROR_BYTES = 400;

  private final TaskLog errorLog;
  final TaskLog.Writer stdout;
  final TaskLog.Writer stderr;

  TaskLogs(TaskContext task) {
    var directory = task.directory().getLogDirectory(task.launch());
    long segmentBytes = task.settings().getLogSegmentBytes();
    int segmentCount = task.settings().getLogSegmentCount();
    errorLog = TaskLog.forStream(directory, true);
    stdout = TaskLog.forStream(directory, false).createWriter(segmentBytes, segmentCount);
    stderr = errorLog.createWriter(segmentBytes, segmentCount);
  }

  /** Returns the end of standard error. */
  String readLastError() throws IOException {
    return errorLog.readChunk(-MAX_ERROR_BYTES, MAX_ERROR_BYTES).data().toStringUtf8().strip();
  }

  @Override
  public void close() throws IOException {
    stdout.close();
    stderr.close();
  }
}
