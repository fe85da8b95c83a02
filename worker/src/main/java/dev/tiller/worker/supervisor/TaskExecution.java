package dev.tiller.worker.supervisor;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.core.model.Downloads;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.worker.driver.TaskRuntime.HealthListener;
import dev.tiller.worker.driver.TaskRuntime.ProcessListener;
import dev.tiller.worker.driver.TaskRuntime.TaskProcess;
import dev.tiller.worker.supervisor.artifacts.ImageConfiguration;
import dev.tiller.worker.supervisor.artifacts.TaskDownloads;
import dev.tiller.worker.supervisor.exec.ExecLauncher;
import dev.tiller.worker.supervisor.exec.HealthProbe;
import dev.tiller.worker.supervisor.logs.TaskLogs;
import dev.tiller.worker.supervisor.process.CommandProcess;
import dev.tiller.worker.supervisor.process.OutOfMemoryMonitor;
import dev.tiller.worker.supervisor.process.ProcessBudget;
import dev.tiller.worker.supervisor.process.TaskCgroup;
import dev.tiller.worker.supervisor.process.TaskCommand;
import dev.tiller.worker.supervisor.process.TaskCommand.Role;
import dev.tiller.worker.supervisor.process.TaskExit;
import dev.tiller.worker.supervisor.process.TaskProcesses;
import dev.tiller.worker.supervisor.process.TaskProcesses.Prepared;
import dev.tiller.worker.supervisor.process.TaskProcesses.Step;
import dev.tiller.worker.supervisor.process.TaskSidecars;
import dev.tiller.worker.supervisor.usage.UsageReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one task from its downloads to its end, on a virtual thread. The methods that the event
 * loop calls neither create a platform thread nor wait for the disk, so no task delays a lease
 * extension.
 */
public final class TaskExecution implements TaskProcess {
  private static final Logger logger = LoggerFactory.getLogger(TaskExecution.class);
  private static final int SETUP_TIMEOUT_SECONDS = 60;

  /** After this time the end is reported, and the cleanup continues. */
  private static final int CLEANUP_TIMEOUT_SECONDS = 10;

  private final TaskContext task;
  private final TaskServices services;
  private final ProcessListener listener;
  private final TaskCgroup cgroup;
  private final TaskLogs logs;
  private final TaskDownloads downloads;
  private final TaskProcesses processes;
  private final DiskLimit diskLimit;
  private final FileUpdates fileUpdates;
  private final OutOfMemoryMonitor memoryMonitor;
  private final TaskExit.Classifier classifier;
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();

  /** Completes with the first failure that is not the exit of an init command or the main one. */
  private final CompletableFuture<TaskExit> failure = new CompletableFuture<>();

  /** The running init command or main command. Guarded by this. */
  private @Nullable Step signalTarget;

  private volatile @Nullable HealthProbe healthProbe;

  /** Replaces the job's stop signal for the main command. */
  private volatile @Nullable String imageStopSignal;

  /** Whether a stop signal preceded the exit of {@link #signalTarget}. */
  private volatile boolean interrupted;

  /** Creates the latest stage. It may still block after the task's end has been reported. */
  private volatile CompletableFuture<?> setup = CompletableFuture.completedFuture(true);

  private volatile @Nullable ExecLauncher launcher;

  /** What the task holds of the {@link ProcessBudget}. Used by one thread at a time. */
  private int reservedProcessCount;

  TaskExecution(TaskContext task, TaskServices services, ProcessListener listener) {
    this.task = task;
    this.services = services;
    this.listener = listener;
    this.cgroup = new TaskCgroup(task.settings().getCgroups(), task.getId());
    this.logs = new TaskLogs(task);
    this.downloads = new TaskDownloads(task, services.downloadCache());
    this.processes = new TaskProcesses(task, cgroup, logs, services.secrets());
    this.diskLimit = new DiskLimit(task, processes::listInitPids, services.blockingExecutor());
    this.memoryMonitor = new OutOfMemoryMonitor(task, cgroup, logs);
    this.classifier = new TaskExit.Classifier(task, cgroup);
    this.fileUpdates = new FileUpdates(services.fileWriteExecutor(), logs::appendError);
  }

  @Override
  public void start() {
    Thread.startVirtualThread(this::runTask);
  }

  @Override
  public synchronized boolean hasResult() {
    return failure.isDone()
        || (signalTarget != null
            && signalTarget.command().role() == Role.MAIN
            && signalTarget.process().hasProgramExited());
  }

  @Override
  public synchronized void sendStopSignal(StopReason reason) {
    cancellation.complete(true);
    if (signalTarget != null && !signalTarget.process().hasProgramExited()) {
      interrupted = true;
      signalStep(signalTarget);
    }
  }

  private void signalStep(Step step) {
    fileUpdates.stopSignals();
    String imageSignal = imageStopSignal;
    if (imageSignal != null
        && step.command().role() == Role.MAIN
        && step.process().whenStarted().isDone()) {
      step.process().signalProgram(imageSignal);
    } else {
      step.process().sendSignal(task.getTemplate().getStopSignal());
    }
  }

  @Override
  public synchronized void killProcess(StopReason reason) {
    processes.killProcesses();
    cancellation.complete(true);
  }

  @Override
  public void updateFiles(List<InlineFile> files, List<String> signals) {
    fileUpdates.addUpdate(files, signals);
  }

  @Override
  public void checkHealth(HealthListener healthListener) {
    HealthProbe probe = requireNonNull(healthProbe, "the task has not started");
    Thread.startVirtualThread(() -> runCheck(probe, healthListener));
  }

  /** Repeats a check that the worker cannot start. */
  private void runCheck(HealthProbe probe, HealthListener healthListener) {
    for (int attempt = 0; !cancellation.isDone() && !hasResult(); attempt++) {
      try {
        String error = probe.findFailure();
        runOnLoop(() -> healthListener.onHealthChecked(error == null, error == null ? "" : error));
        return;
      } catch (HealthProbe.NotStartedException e) {
        if (attempt == 0 && !hasResult()) {
          services
              .blockingExecutor()
              .execute(() ->
                  logger.warn(
                      "cannot start the health check of task {}: {}",
                      task.getId(),
                      e.getMessage()));
        }
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofMillis(task.getTemplate().getHealthCheck().getIntervalMs()));
      }
    }
  }

  private void runTask() {
    services.collector().retainDirectory(task.getId());
    TaskExit exit = runCommands();
    services.execSessions().removeTask(task.getId());
    processes.killProcesses();
    cancellation.complete(true);
    processes.waitForStartedCommands();
    var released = new CompletableFuture<Boolean>();
    services
        .blockingExecutor()
        .execute(() -> {
          releaseResources(exit);
          released.complete(true);
          if (task.launch().getJobType() == JobType.BATCH && Slots.isFailure(exit.reason())) {
            services.collector().markFailed(task.getId(), task.launch().getJobName());
          }
          // A container may have written many files, and its successor need not wait for their
          // deletion.
          services.collector().releaseDirectory(task.getId());
        });
    released.completeOnTimeout(false, CLEANUP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    runOnLoop(() -> listener.onExited(exit.reason(), exit.exitCode(), exit.detail()));
  }

  private TaskExit runCommands() {
    try {
      return runStages(prepareSteps());
    } catch (CancellationException e) {
      return failure.getNow(new TaskExit(StopReason.NONE, 0, ""));
    } catch (IOException | RuntimeException e) {
      return failure.getNow(new TaskExit(StopReason.START_FAILED, 0, describeMaskedError(e)));
    }
  }

  private Prepared prepareSteps() throws IOException {
    List<TaskCommand> commands = TaskCommand.listCommands(task.getTemplate());
    int commandCount = commands.size() + (task.hasOwnNetwork() ? 1 : 0);
    // The pull of an image counts as the command that needs it.
    int downloadCount = task.getTemplate().getArtifactsCount();
    services.processBudget().reserveProcesses(getNamespace(), commandCount + downloadCount);
    reservedProcessCount = commandCount + downloadCount;
    Consumer<String> progress = activity -> runOnLoop(() -> listener.onPreparing(activity));
    downloads.waitForDownloads(Downloads.listImages(task.getTemplate()), progress, cancellation);
    // Artifacts are unpacked by one further command.
    releaseProcesses(Math.max(0, downloadCount - 1));
    services.hostVolumeProbes().waitForVolumes(task, progress, cancellation);
    Prepared prepared = waitForSetup(() -> createFirstStage(commands));
    services.usageMonitor().addTask(task, new UsageReader(cgroup, processes::listInitPids));
    memoryMonitor.startPolling(services.blockingExecutor());
    fileUpdates.startUpdating(prepared.files());
    diskLimit.startMeasuring();
    var _ =
        diskLimit
            .whenExceeded()
            .thenAccept(detail -> {
              recordFailure(0, detail);
              processes.killProcesses();
            });

    if (prepared.network() != null) {
      var _ =
          prepared
              .network()
              .whenExited()
              .thenRun(() -> {
                if (!hasResult()) {
                  recordFailure(0, "pasta exited");
                }
              });
    }
    return prepared;
  }

  private Prepared createFirstStage(List<TaskCommand> commands) throws IOException {
    if (task.launch().getUsesImageStopSignal()) {
      imageStopSignal =
          new ImageConfiguration(downloads.getImageDirectory(task.getTemplate().getImage()))
              .findStopSignal();
    }
    return processes.createProcesses(
        commands, downloads, services.downloadCache(), services.unpackerRuntime());
  }

  /** Gives up on a setup that blocks, which cannot start a command by itself. */
  private <T> T waitForSetup(Callable<T> stageCreator) throws IOException {
    var finished = new CompletableFuture<Boolean>();
    Callable<T> start =
        () -> {
          var _ = finished.completeOnTimeout(false, SETUP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
          return stageCreator.call();
        };
    CompletableFuture<T> result = services.startQueue().submitStart(start, cancellation);
    setup = result;
    var _ = CompletableFuture.anyOf(result, cancellation).handle((_, _) -> finished.complete(true));
    if (!finished.join()) {
      throw new IOException(
          "the worker's disk or a volume did not respond: the task's setup took more than %d s"
              .formatted(SETUP_TIMEOUT_SECONDS));
    } else if (cancellation.isDone()) {
      throw new CancellationException();
    }
    return result.join();
  }

  private void releaseProcesses(int count) {
    services.processBudget().releaseProcesses(getNamespace(), count);
    reservedProcessCount -= count;
  }

  private String getNamespace() {
    return Namespaces.getNamespace(task.launch().getJobName());
  }

  private TaskExit runStages(Prepared prepared) throws IOException {
    List<Step> stage = prepared.firstStage();
    while (stage.getLast().command().role() != Role.MAIN) {
      Step step = stage.getLast();
      if (step.command().role() == Role.INIT) {
        runOnLoop(() -> listener.onInitCommandStarted(step.command().name()));
      }
      allowStart(step);
      TaskExit exit = waitForExit(step, UnaryOperator.identity());
      if (exit.reason() != StopReason.COMPLETED) {
        stopStep(step);
        return exit;
      }
      stage = waitForSetup(() -> processes.createNextStage(prepared.network(), prepared.files()));
    }
    return runLastStage(prepared, stage);
  }

  private TaskExit runLastStage(Prepared prepared, List<Step> stage) throws IOException {
    Step main = stage.getLast();
    var mainLauncher = new ExecLauncher(task, main, prepared.main(), cgroup);
    launcher = mainLauncher;
    healthProbe = new HealthProbe(task, mainLauncher, services);
    var sidecars = new TaskSidecars(main.process(), classifier, failure::complete);
    for (Step sidecar : stage.subList(0, stage.size() - 1)) {
      if (!startProgram(sidecar)) {
        TaskExit exit = waitForExit(sidecar, UnaryOperator.identity());
        stopStep(sidecar);
        return exit;
      }
      sidecars.addSidecar(sidecar);
    }
    fileUpdates.applyEarlyUpdates(prepared.files());
    if (startProgram(main)) {
      fileUpdates.recordStart(main.process());
      services.execSessions().addTask(task.getId(), mainLauncher);
      runOnLoop(listener::onStarted);
    }
    TaskExit exit = waitForExit(main, own -> interrupted ? own : sidecars.decideResult(own));
    runOnLoop(() -> listener.onResult(exit.reason(), exit.exitCode(), exit.detail()));
    stopStep(main);
    sidecars.listProcesses().forEach(process -> process.sendSignal("SIGTERM"));
    waitForStops(sidecars.listProcesses());
    return exit;
  }

  /** Returns false if the command ends before its program starts. */
  private boolean startProgram(Step step) {
    allowStart(step);
    return step.process().whenStarted().join();
  }

  /** A stop that comes first wins, so no command starts after its lease has run out. */
  private synchronized void allowStart(Step step) {
    if (cancellation.isDone()) {
      throw new CancellationException();
    }
    signalTarget = step.command().role() == Role.SIDECAR ? null : step;
    step.process().allowStart();
    services.hiddenPaths().addCommand(task, step);
  }

  /** Returns early if another part of the task fails first. */
  private TaskExit waitForExit(Step step, UnaryOperator<TaskExit> resultDecider) {
    CompletableFuture.anyOf(step.process().whenExited(), failure).join();
    if (!failure.isDone() && !diskLimit.whenExceeded().isDone()) {
      TaskExit exit = classifier.classifyExit(step);
      if (step.process().isEndedByKill(exit.exitCode())) {
        return new TaskExit(StopReason.NONE, exit.exitCode(), "");
      }
      exit = resultDecider.apply(exit);
      diskLimit.checkUsage();
      if (!diskLimit.whenExceeded().isDone()) {
        return exit;
      }
    }
    return failure.join();
  }

  private void recordFailure(int exitCode, String detail) {
    failure.complete(new TaskExit(StopReason.FAILED, exitCode, detail));
  }

  private void stopStep(Step step) {
    signalStep(step);
    waitForStops(List.of(step.process()));
  }

  /** Waits for at most the stop timeout. */
  private void waitForStops(List<CommandProcess> stopping) {
    CommandProcess.waitForExits(stopping, Duration.ofMillis(task.getTemplate().getStopTimeoutMs()));
  }

  /** Blocks on the disk. */
  private void releaseResources(TaskExit exit) {
    setup.handle((_, _) -> true).join();
    processes.waitForExits();
    Optional.ofNullable(launcher).ifPresent(ExecLauncher::waitForExits);
    memoryMonitor.stopPolling(/* isReported= */ exit.reason() == StopReason.OUT_OF_MEMORY);
    try {
      logs.close();
    } catch (IOException e) {
      logger.warn("cannot close the logs of task {}: {}", task.getId(), e.toString());
    }
    fileUpdates.close();
    RenderedFiles.deleteFiles(task.directory(), task.getId());
    diskLimit.close();
    downloads.close();
    services.usageMonitor().endTask(task.getId());
    cgroup.deleteDirectories();
    releaseProcesses(reservedProcessCount);
  }

  private void runOnLoop(Runnable action) {
    services.loop().execute(action);
  }

  private String describeMaskedError(Throwable error) {
    return services.secrets().createMask(task.launch()).maskText(describeError(error));
  }

  /** The message of a subclass, such as NoSuchFileException, is often a bare path. */
  public static String describeError(Throwable error) {
    if (error instanceof CompletionException && error.getCause() != null) {
      return describeError(error.getCause());
    }
    return error.getClass() == IOException.class
        ? String.valueOf(error.getMessage())
        : error.getClass().getSimpleName() + ": " + error.getMessage();
  }
}
