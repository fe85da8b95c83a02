package dev.tiller.worker.supervisor;

import dev.tiller.core.model.TaskTemplate;
import java.util.List;

/**
 * One command of a task.
 *
 * @param name unique in the task
 * @param checkArguments the health check's command, or empty
 */
record TaskCommand(String name, List<String> arguments, List<String> checkArguments) {
  static TaskCommand forMainCommand(TaskTemplate template) {
    return new TaskCommand(
        "main", template.getCommandList(), template.getHealthCheck().getCommandList());
  }
}
