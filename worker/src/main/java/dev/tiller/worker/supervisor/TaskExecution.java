package dev.tiller.worker.supervisor;

import dev.tiller.core.model.StopReason;
import dev.tiller.worker.driver.TaskRuntime.HealthListener;
import dev.tiller.worker.driver.TaskRuntime.ProcessListener;
import dev.tiller.worker.driver.TaskRuntime.TaskProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one task from its start to its end, on a virtual thread. The methods that the event loop
 * calls neither create a platform thread nor wait for the disk, so no task delays a lease
 * extension.
 */
final class TaskExecution implements TaskProcess {
  private record Exit(StopReason reason, int exitCode, String detail) {}

  private static final Logger logger = LoggerFactory.getLogger(TaskExecution.class);
  private static final int MAX_DETAIL_BYTES = 300;
  private static final int SIGNAL_EXIT_CODE_BASE = 128;

  private final TaskContext task;
  private final TaskServices services;
  private final ProcessListener listener;
  private final TaskCgroup cgroup;
  private final TaskLogs logs;
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();

  // Guarded by this.
  private final List<CommandProcess> processes = new ArrayList<>();
  private @Nullable CommandProcess signalTarget;

  private volatile @Nullable HealthProbe healthProbe;

  TaskExecution(TaskContext task, TaskServices services, ProcessListener listener) {
    this.task = task;
    this.services = services;
    this.listener = listener;
    this.cgroup = new TaskCgroup(task.settings().getCgroups(), task.getId());
    this.logs = new TaskLogs(task);
  }

  @Override
  public void start() {
    Thread.startVirtualThread(this::runTask);
  }

  @Override
  public synchronized void sendStopSignal(StopReason reason) {
    cancellation.complete(true);
    if (signalTarget != null) {
      signalTarget.sendSignal(task.getTemplate().getStopSignal());
    }
  }

  @Override
  public synchronized void killProcess(StopReason reason) {
    cancellation.complete(true);
    processes.forEach(CommandProcess::killProcesses);
  }

  @Override
  public void checkHealth(HealthListener healthListener) {
    HealthProbe probe = healthProbe;
    Thread.startVirtualThread(() -> {
      String failure = probe == null ? "the task has not started" : probe.findFailure();
      services
          .loop()
          .execute(() ->
              healthListener.onHealthChecked(failure == null, failure == null ? "" : failure));
    });
  }

  private void runTask() {
    services.collector().retainDirectory(task.getId());
    Exit exit;
    try {
      exit = runCommands();
    } catch (CancellationException e) {
      exit = new Exit(StopReason.START_FAILED, 0, "stopped before its start");
    } catch (IOException | RuntimeException e) {
      exit = new Exit(StopReason.START_FAILED, 0, describeError(e));
    }
    killProcess(exit.reason());
    copyProcesses().forEach(process -> process.whenExited().join());
    CompletableFuture.runAsync(this::releaseResources, services.blockingExecutor()).join();
    Exit result = exit;
    services
        .loop()
        .execute(() -> listener.onExited(result.reason(), result.exitCode(), result.detail()));
  }

  private Exit runCommands() throws IOException {
    CommandProcess main =
        services.startQueue().submitStart(this::createProcesses, cancellation).join();
    allowStart(main);
    if (main.whenStarted().join()) {
      services.loop().execute(listener::onStarted);
    }
    return classifyExit(main);
  }

  private CommandProcess createProcesses() throws IOException {
    new TaskFiles(task).createWorkDirectory();
    cgroup.create(task.getTemplate().getResources());
    TaskCommand command = TaskCommand.forMainCommand(task.getTemplate());
    Sandbox sandbox = new HostSandbox(task, command);
    CommandProcess process = CommandProcess.createProcess(sandbox.prepareLaunch(), logs);
    synchronized (this) {
      processes.add(process);
    }
    CommandProcess.shareOutputPipes(process.getMainPid());
    // PID 1 stays outside: the task ends when it acts on SIGKILL, which throttling would delay.
    cgroup.addProcess(process.getMainPid());
    healthProbe = new HealthProbe(task, command, sandbox, process.getInitPid(), cgroup);
    return process;
  }

  /** A stop that comes first wins, so no command starts after its lease has run out. */
  private synchronized void allowStart(CommandProcess process) {
    if (cancellation.isDone()) {
      throw new CancellationException();
    }
    signalTarget = process;
    process.allowStart();
  }

  private synchronized List<CommandProcess> copyProcesses() {
    return List.copyOf(processes);
  }

  /** Waits for the exit. */
  private Exit classifyExit(CommandProcess process) throws IOException {
    int exitCode = process.whenExited().join();
    boolean started = process.whenStarted().join();
    if (started && exitCode == 0) {
      return new Exit(StopReason.COMPLETED, 0, "");
    }
    if (cgroup.hasOutOfMemoryKill()) {
      int memoryMib = task.getTemplate().getResources().getMemoryMib();
      return new Exit(
          StopReason.OUT_OF_MEMORY, exitCode, "exceeded its memory limit of " + memoryMib + " MiB");
    }
    if (!started) {
      TaskLog stderr = task.directory().getTaskLog(task.getId(), true);
      String message =
          stderr.readChunk(-MAX_DETAIL_BYTES, MAX_DETAIL_BYTES).data().toStringUtf8().strip();
      return new Exit(StopReason.START_FAILED, exitCode, message);
    }
    if (cgroup.hasRefusedProcess()) {
      int limit = TaskCgroup.getProcessLimit(task.getTemplate().getResources());
      return new Exit(StopReason.FAILED, exitCode, "reached its limit of " + limit + " processes");
    }
    int signal = exitCode - SIGNAL_EXIT_CODE_BASE;
    return new Exit(
        StopReason.FAILED, exitCode, signal > 0 && signal < 32 ? "killed by signal " + signal : "");
  }

  private void releaseResources() {
    try {
      logs.close();
    } catch (IOException e) {
      logger.warn("cannot close the logs of task {}: {}", task.getId(), e.toString());
    }
    cgroup.deleteDirectories();
    services.collector().releaseDirectory(task.getId());
  }

  /** The message of a subclass, such as NoSuchFileException, is often a bare path. */
  static String describeError(Throwable error) {
    if (error instanceof CompletionException && error.getCause() != null) {
      return describeError(error.getCause());
    }
    return error.getClass() == IOException.class
        ? String.valueOf(error.getMessage())
        : error.getClass().getSimpleName() + ": " + error.getMessage();
  }
}
