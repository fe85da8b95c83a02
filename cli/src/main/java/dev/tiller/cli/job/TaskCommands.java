package dev.tiller.cli.job;

import com.google.common.collect.ImmutableSet;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.ListOptions;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.ProgressReader;
import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.TillerException;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.LogData;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskState;
import dev.tiller.client.model.TaskUsage;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** {@code tiller task}. */
@Command(
    name = "task",
    description = "Inspect and stop tasks, and run commands in them.",
    synopsisSubcommandLabel = "COMMAND",
    addMethodSubcommands = false)
public final class TaskCommands {
  private static final Duration FOLLOW_INTERVAL = Duration.ofMillis(250);
  private static final ImmutableSet<String> SELF_TERMINATION_REASONS =
      ImmutableSet.of(
          "completed", "failed", "start_failed", "timed_out", "unhealthy", "out_of_memory");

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
      @Option(
              names = "--failed",
              description = "Only failed tasks whose slot has had no task since.")
          boolean onlyFailed,
      @Mixin SelectorOption selector,
      @Mixin ClientOptions client,
      @Mixin ListOptions list,
      @Mixin Output output) {
    list.printList(
        (onlyFailed ? Api.listFailedTasks(job, worker, state) : Api.listTasks(job, worker, state))
            .withSelector(selector.value),
        TaskViews.createTaskTable()
            .addColumnIf(client.hasAllNamespaces(), "Namespace", TaskInfo::namespace),
        client,
        output);
  }

  @Command(name = "status", description = "Show a task, what it uses, and why it stopped.")
  void printStatus(
      @Parameters(paramLabel = "TASK_ID") long id,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    TaskInfo task = client.execute(Api.getTask(id));
    TaskUsage usage = TaskUsages.fetchUsage(client, task);
    output.printResult(
        ApiJson.MAPPER.<ObjectNode>valueToTree(task).setAll(TaskUsages.convertToJson(usage)),
        () -> TaskViews.renderTask(task, usage));
  }

  @Command(name = "top", description = "List live tasks by their use of CPU or memory.")
  void listUsage(
      @Parameters(
              arity = "0..1",
              paramLabel = "TASK",
              description = "A task id, or a job name for all of its tasks.")
          @Nullable String task,
      @Option(names = "--job", paramLabel = "JOB", description = "Only this job's tasks.")
          @Nullable String job,
      @Option(names = "--worker", paramLabel = "WORKER", description = "Only this worker's tasks.")
          @Nullable String worker,
      @Option(
              names = "--sort",
              paramLabel = "KEY",
              defaultValue = "cpu",
              description = "cpu (default), memory or throttled; the highest comes first.")
          String sortKey,
      @Mixin SelectorOption selector,
      @Mixin ClientOptions client,
      @Mixin Output output) {
    Comparator<TaskUsage> order = TaskUsages.parseOrder(sortKey);
    if (task != null && job != null) {
      throw new CommandException("give either TASK or --job");
    }
    List<TaskUsage> rows =
        task != null && task.matches("[0-9]{1,18}") && isTaskId(client, task)
            ? List.of(client.execute(Api.getTaskUsage(Long.parseLong(task))))
            : TaskUsages.fetchAll(client, task != null ? task : job, worker, selector.value);
    output.printRows(
        rows.stream().sorted(order).toList(),
        TaskUsages.createTable(rows, client.hasAllNamespaces()));
  }

  @Command(
      name = "stop",
      description = "Stop a task and wait until it has exited. Its job replaces it.")
  void stopTask(
      @Parameters(paramLabel = "TASK_ID") long id,
      @Option(
              names = "--force",
              description =
                  "Limit shutdown_delay to 10s and stop_timeout to 30s, even if already stopping.")
          boolean force,
      @Option(
              names = {"-d", "--detach"},
              description = "Return as soon as the change is saved.")
          boolean detach,
      @Mixin ClientOptions client,
      @Mixin Output output)
      throws InterruptedException {
    Acknowledgement result = client.execute(force ? Api.forceStopTask(id) : Api.stopTask(id));
    output.printMessage(
        result,
        "task "
            + id
            + (result.outcome() == ChangeOutcome.UNCHANGED
                ? ": already stopping or stopped" + (force ? "" : "; --force shortens a stop")
                : ": stopping"));
    if (!detach) {
      ProgressReader.waitUntil(() -> hasEnded(client, id));
    }
  }

  @Command(
      name = "exec",
      description = "Run a command in a running task, and exit with its status.")
  int execCommand(
      @Parameters(
              index = "0",
              paramLabel = "TASK",
              description = "A task id, or a job name for its newest running task.")
          String task,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "COMMAND",
              description = "Put -- before a command with options.")
          List<String> command,
      @Option(
              names = {"-i", "--stdin"},
              description = "Pass standard input to the command.")
          boolean forwardInput,
      @Option(
              names = {"-t", "--tty"},
              description = "Give the command a terminal. Implies --stdin.")
          boolean hasTerminal,
      @Mixin ClientOptions client) {
    long id = resolveTaskId(client, task, "running", info -> info.state() == TaskState.RUNNING);
    var exec = new ExecClient(client, id);
    return hasTerminal ? exec.runInTerminal(command) : exec.runCommand(command, forwardInput);
  }

  private static boolean hasEnded(ClientOptions client, long id) {
    try {
      return client.execute(Api.getTask(id)).state() == TaskState.STOPPED;
    } catch (TillerException failure) {
      if (failure.getStatus() != 404) {
        throw failure;
      }
      return true;
    }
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
    long id = resolveTaskId(client, task, "started", TaskCommands::mayHaveOutput);
    long offset = tailBytes == null ? 0 : -tailBytes;
    var decoder = new ChunkDecoder();
    long endOffset =
        follow ? Long.MAX_VALUE : client.startStream(Api.readTaskLog(id, stderr, -1)).nextOffset();
    LogData log = client.startStream(Api.readTaskLog(id, stderr, offset));
    while (true) {
      boolean last =
          log.complete() || log.nextOffset() >= endOffset || (log.data().length == 0 && !follow);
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
      log = client.continueStream(Api.readTaskLog(id, stderr, log.nextOffset()));
    }
  }

  /**
   * A task that ended by itself can lack a start time: if its setup or an init command failed, or
   * if it exited at once and version 0.2.0 recorded it.
   */
  private static boolean mayHaveOutput(TaskInfo task) {
    return task.startedAt() != null || SELF_TERMINATION_REASONS.contains(task.stopReason());
  }

  private static long resolveTaskId(
      ClientOptions client, String task, String adjective, Predicate<TaskInfo> condition) {
    if (task.matches("[0-9]{1,18}") && isTaskId(client, task)) {
      return Long.parseLong(task);
    }
    return NewestTasks.readUntil(client, task, 1, condition).items().stream()
        .filter(condition)
        .findFirst()
        .orElseThrow(() -> new CommandException("job %s has no %s task".formatted(task, adjective)))
        .id();
  }

  /** A job's name can consist of digits too. Throws if {@code digits} could select either. */
  private static boolean isTaskId(ClientOptions client, String digits) {
    if (findResource(client, Api.getJob(digits)) == null) {
      return true;
    }
    TaskInfo task = findResource(client, Api.getTask(Long.parseLong(digits)));
    if (task != null) {
      throw new CommandException(
          """
          TASK=%s is ambiguous: it is a job's name, and the id of a task of job=%s in namespace=%s; \
          use 0%1$s for that task, or another id from `tiller task list --job %1$s`\
          """
              .formatted(digits, task.job(), task.namespace()));
    }
    return false;
  }

  /** Returns null also if the request selects no single namespace that the token may read. */
  private static <T> @Nullable T findResource(ClientOptions client, ApiRequest<T> request) {
    try {
      return client.execute(request);
    } catch (TillerException failure) {
      if (!Set.of(400, 403, 404).contains(failure.getStatus())) {
        throw failure;
      }
      return null;
    }
  }
}
