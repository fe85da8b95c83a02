package dev.tiller.worker.supervisor.logs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.worker.supervisor.TaskContext;
import java.io.IOException;

/** A task's two output streams, which all of its commands share. */
public final class TaskLogs implements AutoCloseable {
  static final int MAX_ERROR_BYTES = 400;

  private final TaskLog errorLog;
  public final TaskLog.Writer stdout;
  public final TaskLog.Writer stderr;

  public TaskLogs(TaskContext task) {
    var directory = task.directory().getLogDirectory(task.launch());
    long segmentBytes = task.settings().getLogSegmentBytes();
    int segmentCount = task.settings().getLogSegmentCount();
    errorLog = TaskLog.forStream(directory, true);
    stdout = TaskLog.forStream(directory, false).createWriter(segmentBytes, segmentCount);
    stderr = errorLog.createWriter(segmentBytes, segmentCount);
  }

  /** Appends a line from the supervisor to standard error. */
  public void appendError(String message) {
    stderr.appendOrDropBytes(UTF_8.encode("tiller: " + message + "\n"));
  }

  /** Returns the end of standard error. */
  public String readLastError(TextMask mask) throws IOException {
    int length = MAX_ERROR_BYTES + TextMask.MARGIN_BYTES;
    return mask.maskTail(errorLog.readChunk(-length, length).data().toByteArray(), MAX_ERROR_BYTES);
  }

  @Override
  public void close() throws IOException {
    stdout.close();
    stderr.close();
  }
}
