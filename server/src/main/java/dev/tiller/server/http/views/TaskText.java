package dev.tiller.server.http.views;

import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import java.util.regex.Pattern;

/**
 * Text that a worker has reported about a task, which can quote the job's variables, files and
 * URLs. No other class of a server may read these fields of the records; ArchitectureTest enforces
 * that.
 */
public final class TaskText {
  private static final String COMMAND = "(?:init command|sidecar) [\\w.-]+";

  /** The messages that hold only numbers, and names that every reader sees in the job. */
  private static final Pattern PUBLIC_MESSAGE =
      Pattern.compile(
          String.join(
              "|",
              "running " + COMMAND,
              "pulling image [\\w.:/-]+(?:; retrying after [\\w ]+)?",
              "the lease ran out before the task started",
              "stopped before its start",
              "pasta exited",
              "exceeded its timeout of \\d+ ms",
              "exceeded its disk limit of \\d+ MiB, with \\d+ MiB",
              "(?:"
                  + COMMAND
                  + ": )?(?:exit code \\d+|killed by signal \\d+(?:, or exit code \\d+)?|exited before the task"
                  + "|exceeded its memory limit of \\d+ MiB|reached its limit of \\d+ processes)"));

  private static final String DOWNLOAD_PREFIX = "downloading artifact ";

  private final String text;

  private TaskText(String text) {
    this.text = text;
  }

  static TaskText ofDetail(TaskEnd end) {
    return new TaskText(end.getDetail());
  }

  static TaskText ofDetail(SlotDownload download) {
    return new TaskText(download.getDetail());
  }

  static TaskText ofActivity(Task task) {
    return new TaskText(task.getActivity());
  }

  boolean isEmpty() {
    return text.isEmpty();
  }

  /** A message that is not known to be public is redacted, whatever the task's stop reason. */
  String formatFor(Visibility visibility) {
    if (text.isEmpty() || visibility == Visibility.FULL || PUBLIC_MESSAGE.matcher(text).matches()) {
      return text;
    }
    return (text.startsWith(DOWNLOAD_PREFIX) ? DOWNLOAD_PREFIX : "") + Visibility.PLACEHOLDER;
  }

  /** Returns {@code summary}, followed by {@code separator} and this text unless that is empty. */
  String appendTo(String summary, String separator, Visibility visibility) {
    return isEmpty() ? summary : summary + separator + formatFor(visibility);
  }

  @Override
  public String toString() {
    return Visibility.PLACEHOLDER;
  }
}
