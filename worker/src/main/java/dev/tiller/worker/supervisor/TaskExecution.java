package dev.tiller.worker.supervisor;

import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.StopReason;
import dev.tiller.worker.driver.TaskRuntime.HealthListener;
import dev.tiller.worker.driver.TaskRuntime.ProcessListener;
import dev.tiller.worker.driver.TaskRuntime.TaskProcess;
import dev.tiller.worker.supervisor.TaskCommand.Role;
import dev.tiller.worker.supervisor.TaskProcesses.Prepared;
import dev.tiller.worker.supervisor.TaskProcesses.Step;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one task from its downloads to its end, on a virtual thread. The methods that the event
 * loop calls neither create a platform thread nor wait for the disk, so no task delays a lease
 * extension.
 */
final class TaskExecution implements TaskProcess {
  private record Exit(StopReason reason, int exitCode, String detail) {}

  private static final Logger logger = LoggerFactory.getLogger(TaskExecution.class);
  private static final int SIGNAL_EXIT_CODE_BASE = 128;

  private final TaskContext task;
  private final TaskServices services;
  private final ProcessListener listener;
  private final TaskCgroup cgroup;
  private final TaskLogs logs;
  private final TaskDownloads downloads;
  private final TaskProcesses processes;
  private final DiskLimit diskLimit;
  private final FileUpdates fileUpdates;
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();

  /** Completes with the first failure that is not the exit of an init command or the main one. */
  private final CompletableFuture<Exit> failure = new CompletableFuture<>();

  /** The running init command or main command. Guarded by this. */
  private @Nullable CommandProcess signalTarget;

  private volatile @Nullable HealthProbe healthProbe;

  /** What the task holds of the {@link ProcessBudget}. Confined to the task's thread. */
  private int reservedProcessCount;

  TaskExecution(TaskContext task, TaskServices services, ProcessListener listener) {
    this.task = task;
    this.services = services;
    this.listener = listener;
    this.cgroup = new TaskCgroup(task.settings().getCgroups(), task.getId());
    this.logs = new TaskLogs(task);
    this.downloads = new TaskDownloads(task, services.downloadCache());
    this.processes = new TaskProcesses(task, cgroup, logs, services.secrets());
    this.diskLimit = new DiskLimit(task, services.blockingExecutor());
    this.fileUpdates = new FileUpdates(services.fileWriteExecutor(), logs::appendError);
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
    processes.killProcesses();
  }

  @Override
  public void updateFiles(List<InlineFile> files, List<String> signals) {
    fileUpdates.addUpdate(files, signals);
  }

  @Override
  public void checkHealth(HealthListener healthListener) {
    HealthProbe probe = healthProbe;
    Thread.startVirtualThread(() -> {
      String error = probe == null ? "the task has not started" : probe.findFailure();
      runOnLoop(() -> healthListener.onHealthChecked(error == null, error == null ? "" : error));
    });
  }

  private void runTask() {
    services.collector().retainDirectory(task.getId());
    Exit exit;
    try {
      exit = runSteps(prepareSteps());
    } catch (CancellationException e) {
      exit = new Exit(StopReason.START_FAILED, 0, "stopped before its start");
    } catch (IOException | RuntimeException e) {
      exit = new Exit(StopReason.START_FAILED, 0, describeMaskedError(e));
    }
    services.execSessions().removeTask(task.getId());
    killProcess(exit.reason());
    processes.waitForExits();
    CompletableFuture.runAsync(this::releaseResources, services.blockingExecutor()).join();
    releaseProcesses(reservedProcessCount);
    Exit result = exit;
    runOnLoop(() -> listener.onExited(result.reason(), result.exitCode(), result.detail()));
    // A container may have written many files, and its successor need not wait for their deletion.
    services.blockingExecutor().execute(() -> services.collector().releaseDirectory(task.getId()));
  }

  private Prepared prepareSteps() throws IOException {
    List<TaskCommand> commands = TaskCommand.listCommands(task.getTemplate());
    int commandCount = commands.size() + (task.hasOwnNetwork() ? 1 : 0);
    // The pull of an image counts as the command that needs it.
    int downloadCount = task.getTemplate().getArtifactsCount();
    services.processBudget().reserveProcesses(getNamespace(), commandCount + downloadCount);
    reservedProcessCount = commandCount + downloadCount;
    downloads.waitForDownloads(
        commands, activity -> runOnLoop(() -> listener.onPreparing(activity)), cancellation);
    // Artifacts are unpacked by one further command.
    releaseProcesses(Math.max(0, downloadCount - 1));
    Prepared prepared =
        services
            .startQueue()
            .submitStart(() -> processes.createProcesses(commands, downloads), cancellation)
            .join();
    healthProbe = new HealthProbe(task, prepared.entrance(), services.secrets());
    diskLimit.startMeasuring();
    var _ =
        diskLimit
            .whenExceeded()
            .thenAccept(detail -> {
              recordFailure(0, detail);
              processes.killProcesses();
            });

    if (prepared.network() != null) {
      var _ = prepared.network().whenExited().thenRun(() -> recordFailure(0, "pasta exited"));
    }
    return prepared;
  }

  private void releaseProcesses(int count) {
    services.processBudget().releaseProcesses(getNamespace(), count);
    reservedProcessCount -= count;
  }

  private String getNamespace() {
    return Namespaces.getNamespace(task.launch().getJobName());
  }

  private Exit runSteps(Prepared prepared) throws IOException {
    List<CommandProcess> sidecars = new ArrayList<>();
    for (Step step : prepared.steps().subList(0, prepared.steps().size() - 1)) {
      if (step.command().role() == Role.INIT) {
        runOnLoop(() -> listener.onInitCommandStarted(step.command().name()));
      }
      allowStart(step);
      if (step.command().role() == Role.SIDECAR && waitForStart(step)) {
        sidecars.add(step.process());
        Thread.startVirtualThread(() -> watchSidecar(step));
      } else {
        Exit exit = waitForExit(step);
        if (exit.reason() != StopReason.COMPLETED) {
          return exit;
        }
      }
    }
    Step main = prepared.steps().getLast();
    fileUpdates.applyEarlyUpdates(prepared.files());
    allowStart(main);
    if (waitForStart(main)) {
      fileUpdates.recordStart(main.process());
      services.execSessions().addTask(task.getId(), prepared.entrance());
      runOnLoop(listener::onStarted);
    }
    Exit exit = waitForExit(main);
    stopProcesses(sidecars, "SIGTERM");
    return exit;
  }

  /** A stop that comes first wins, so no command starts after its lease has run out. */
  private synchronized void allowStart(Step step) {
    if (cancellation.isDone()) {
      throw new CancellationException();
    }
    signalTarget = step.command().role() == Role.SIDECAR ? null : step.process();
    step.process().allowStart();
  }

  private static boolean waitForStart(Step step) {
    return step.process().whenStarted().join();
  }

  /** Stops the command if another part of the task fails first. */
  private Exit waitForExit(Step step) throws IOException {
    CompletableFuture.anyOf(step.process().whenExited(), failure).join();
    if (step.process().whenExited().isDone() && !diskLimit.whenExceeded().isDone()) {
      Exit exit = classifyExit(step);
      diskLimit.checkUsage();
      if (!diskLimit.whenExceeded().isDone()) {
        return exit;
      }
    }
    stopProcesses(List.of(step.process()), task.getTemplate().getStopSignal());
    return failure.join();
  }

  private void watchSidecar(Step sidecar) {
    try {
      Exit exit = classifyExit(sidecar);
      if (exit.reason() == StopReason.COMPLETED) {
        recordFailure(0, sidecar.command().getMessagePrefix() + "exited before the task");
      } else {
        failure.complete(exit);
      }
    } catch (IOException e) {
      recordFailure(0, sidecar.command().getMessagePrefix() + describeMaskedError(e));
    }
  }

  private void recordFailure(int exitCode, String detail) {
    failure.complete(new Exit(StopReason.FAILED, exitCode, detail));
  }

  /** Waits for at most the stop timeout. */
  private void stopProcesses(List<CommandProcess> stopping, String signal) {
    stopping.forEach(process -> process.sendSignal(signal));
    CompletableFuture.allOf(
            stopping.stream().map(CommandProcess::whenExited).toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, task.getTemplate().getStopTimeoutMs(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** Waits for the exit. */
  private Exit classifyExit(Step step) throws IOException {
    int exitCode = step.process().whenExited().join();
    boolean started = waitForStart(step);
    if (started && exitCode == 0) {
      return new Exit(StopReason.COMPLETED, 0, "");
    }
    String prefix = step.command().getMessagePrefix();
    if (cgroup.hasOutOfMemoryKill()) {
      int limitMib = task.getTemplate().getResources().getMemoryMib();
      String detail = "exceeded its memory limit of " + limitMib + " MiB";
      return new Exit(StopReason.OUT_OF_MEMORY, exitCode, prefix + detail);
    }
    if (!started || step.command().role() == Role.ARTIFACT) {
      String error =
          started
              ? logs.readLastError(services.secrets().createMask(task.launch()))
              : step.process().waitForStartError();
      return new Exit(StopReason.START_FAILED, exitCode, prefix + error);
    }
    int signal = exitCode - SIGNAL_EXIT_CODE_BASE;
    String detail = prefix.isEmpty() ? "" : "exit code " + exitCode;
    if (cgroup.hasRefusedProcess()) {
      int limit = TaskCgroup.getProcessLimit(task.getTemplate().getResources());
      detail = "reached its limit of " + limit + " processes";
    } else if (signal > 0 && signal < 32) {
      detail = "killed by signal " + signal;
    }
    return new Exit(StopReason.FAILED, exitCode, prefix + detail);
  }

  private void releaseResources() {
    try {
      logs.close();
    } catch (IOException e) {
      logger.warn("cannot close the logs of task {}: {}", task.getId(), e.toString());
    }
    fileUpdates.close();
    RenderedFiles.deleteFiles(task.directory(), task.getId());
    diskLimit.close();
    downloads.close();
    cgroup.deleteDirectories();
  }

  private void runOnLoop(Runnable action) {
    services.loop().execute(action);
  }

  private String describeMaskedError(Throwable error) {
    return services.secrets().createMask(task.launch()).maskText(describeError(error));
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
