package dev.tiller.cli.job;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.ListOptions;
import dev.tiller.cli.support.Output;
import dev.tiller.client.Api;
import dev.tiller.client.model.LogData;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tiller task}. */
@Command(
    name = "task",
    description = "Inspect tasks and their output.",
    synopsisSubcommandLabel = "COMMAND",
    addMethodSubcommands = false)
public final class TaskCommands {
  private static final Duration FOLLOW_INTERVAL = Duration.ofMillis(250);

  /** One line of {@code task logs --json}. */
  record LogChunk(long taskId, String text) {}

  @Command(name = "list", description = "List live and recently stopped tasks.")
  void listTasks(
      @Option(names = "--job", paramLabel = "JOB", description = "Only this job's tasks.")
          @Nullable String job,
      @Option(names = "--worker", paramLabel = "WORKER", description = "Only this worker's tasks.")
          @Nullable String worker,
      @Option(
              names = "--state",
              paramLabel = "STATE",
              description = "starting, running, stopping or stopped.")
          @Nullable TaskState state,
      @Mixin ClientOptions client,
      @Mixin ListOptions list,
      @Mixin Output output) {
    list.printList(Api.listTasks(job, worker, state), TaskViews.createTaskTable(), client, output);
  }

  @Command(name = "status", description = "Show a task and why it stopped.")
  void printStatus(
      @Parameters(paramLabel = "TASK_ID") long id,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    TaskInfo task = client.execute(Api.getTask(id));
    output.printResult(task, () -> TaskViews.renderTask(task));
  }

  @Command(name = "logs", description = "Print a task's output.")
  void printLogs(
      @Parameters(
              paramLabel = "TASK",
              description = "A task id, or a job name for its newest started task.")
          String task,
      @Option(
              names = {"-f", "--follow"},
              description = "Keep printing until the task ends.")
          boolean follow,
      @Option(names = "--stderr", description = "Print standard error instead of standard output.")
          boolean stderr,
      @Option(
              names = "--tail-bytes",
              paramLabel = "N",
              description = "Start N bytes before the end.")
          @Nullable Long tailBytes,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    if (tailBytes != null && tailBytes <= 0) {
      throw new CommandException("--tail-bytes=%d must be positive".formatted(tailBytes));
    }
    long id = resolveTaskId(client, task);
    long offset = tailBytes == null ? 0 : -tailBytes;
    var decoder = new ChunkDecoder();
    while (true) {
      LogData log = client.execute(Api.readTaskLog(id, stderr, offset));
      offset = log.nextOffset();
      boolean last = log.complete() || (log.data().length == 0 && !follow);
      if (output.isJson()) {
        String text = decoder.decodeChunk(log.data(), last);
        if (!text.isEmpty()) {
          output.printResult(new LogChunk(id, text), () -> text);
        }
      } else {
        Output.writeBytes(log.data());
      }
      if (last) {
        return;
      }
      if (log.data().length == 0) {
        Thread.sleep(FOLLOW_INTERVAL);
      }
    }
  }

  private static long resolveTaskId(ClientOptions client, String task) {
    if (task.matches("[0-9]{1,18}")) {
      return Long.parseLong(task);
    }
    return NewestTasks.readUntil(client, task, 1, TaskCommands::isStarted).items().stream()
        .filter(TaskCommands::isStarted)
        .findFirst()
        .orElseThrow(() -> new CommandException("job %s has no started task".formatted(task)))
        .id();
  }

  private static boolean isStarted(TaskInfo task) {
    return task.state() != TaskState.STARTING;
  }
}
