package dev.tiller.core.state;

import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;

/** Measures the text that a worker has reported about a task. It never returns that text. */
public final class TaskTextLengths {
  private TaskTextLengths() {}

  static int getDetailLength(TaskEnd end) {
    return end.getDetail().length();
  }

  static int getDetailLength(SlotDownload download) {
    return download.getDetail().length();
  }

  static int getActivityLength(Task task) {
    return task.getActivity().length();
  }
}
