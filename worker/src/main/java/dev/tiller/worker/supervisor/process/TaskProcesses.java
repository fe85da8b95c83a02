package dev.tiller.worker.supervisor.process;

import static java.util.Objects.requireNonNull;

import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.TaskFiles;
import dev.tiller.worker.supervisor.artifacts.ArtifactHistory;
import dev.tiller.worker.supervisor.artifacts.DownloadCache;
import dev.tiller.worker.supervisor.artifacts.TaskArtifacts;
import dev.tiller.worker.supervisor.artifacts.TaskDownloads;
import dev.tiller.worker.supervisor.artifacts.UnpackerRuntime;
import dev.tiller.worker.supervisor.logs.TaskLogs;
import dev.tiller.worker.supervisor.logs.TaskSecrets;
import dev.tiller.worker.supervisor.logs.TextMask;
import dev.tiller.worker.supervisor.process.TaskCommand.Role;
import dev.tiller.worker.supervisor.sandbox.ContainerSandbox;
import dev.tiller.worker.supervisor.sandbox.HostSandbox;
import dev.tiller.worker.supervisor.sandbox.Sandbox;
import dev.tiller.worker.supervisor.sandbox.TaskNetwork;
import dev.tiller.worker.supervisor.sandbox.UserIds;
import dev.tiller.worker.supervisor.volumes.TaskVolumes;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Creates the sandboxes of a task's commands in stages, each while none of its commands runs. So no
 * command can change a path between its check and its mount, and each gets the files that the
 * earlier stages have left. The unpacker and each init command are a stage of their own.
 */
public final class TaskProcesses {
  /** A command that waits for its start. */
  public record Step(TaskCommand command, CommandProcess process) {}

  /** {@code network} holds the task's namespace. */
  public record Prepared(
      List<Step> firstStage, @Nullable CommandProcess network, TaskFiles files, Sandbox main) {}

  private final TaskContext task;
  private final TaskCgroup cgroup;
  private final TaskLogs logs;
  private final TaskSecrets secrets;
  private final List<CommandProcess> processes = new CopyOnWriteArrayList<>();

  /** The commands without a process, in the order of their starts. Used by one setup at a time. */
  private final SequencedMap<TaskCommand, Sandbox> pendingSandboxes = new LinkedHashMap<>();

  private volatile boolean killed;

  public TaskProcesses(TaskContext task, TaskCgroup cgroup, TaskLogs logs, TaskSecrets secrets) {
    this.secrets = secrets;
    this.task = task;
    this.cgroup = cgroup;
    this.logs = logs;
  }

  /** Blocks on the disk and on the task's volumes. */
  public Prepared createProcesses(
      List<TaskCommand> commands,
      TaskDownloads downloads,
      DownloadCache cache,
      UnpackerRuntime unpacker)
      throws IOException {
    for (TaskCommand command : commands) {
      pendingSandboxes.put(command, createSandbox(command, downloads));
    }
    Sandbox mainSandbox = pendingSandboxes.sequencedValues().getLast();
    var files = new TaskFiles(task, mainSandbox.getHostIds());
    createDirectories(files, mainSandbox);
    cgroup.create(
        task.getTemplate().getResources().toBuilder()
            .setProcessCount(task.getProcessRlimit())
            .build(),
        task.countRuntimeThreads());
    CommandProcess network = task.hasOwnNetwork() ? startNetwork() : null;

    // Once the step exists, its mounts keep the pinned files.
    try (DownloadCache.Pin pin = cache.createPin()) {
      var unpacking = TaskArtifacts.prepareUnpacking(task, downloads, pin, unpacker);
      if (unpacking != null) {
        var sandbox =
            new HostSandbox(task, unpacking.command(), files.owner(), unpacking.inputFiles());
        Step step = createStep(unpacking.command(), sandbox, null);
        return new Prepared(List.of(step), network, files, mainSandbox);
      }
    }
    return new Prepared(createNextStage(network, files), network, files, mainSandbox);
  }

  /**
   * Returns one init command, or the sidecars followed by the main command. The previous stage must
   * have exited. Blocks on the disk and on the task's volumes.
   */
  public List<Step> createNextStage(@Nullable CommandProcess network, TaskFiles files)
      throws IOException {
    ArtifactHistory.recordIds(task);
    // An init command may have moved them.
    TaskVolumes.createMountParents(task, files.owner());
    List<Step> steps = new ArrayList<>();
    do {
      Map.Entry<TaskCommand, Sandbox> next = requireNonNull(pendingSandboxes.pollFirstEntry());
      steps.add(createStep(next.getKey(), next.getValue(), network));
    } while (steps.getLast().command().role() == Role.SIDECAR);
    return steps;
  }

  /** Also kills those that are created later. */
  public void killProcesses() {
    killed = true;
    processes.forEach(CommandProcess::killProcesses);
  }

  public List<Long> listInitPids() {
    return processes.stream()
        .filter(process -> !process.hasProgramExited())
        .map(CommandProcess::getInitPid)
        .toList();
  }

  public void waitForExits() {
    processes.forEach(process -> process.whenExited().join());
  }

  /** The other commands have run nothing, and their exit may wait for a stalled mount. */
  public void waitForStartedCommands() {
    processes.stream()
        .filter(CommandProcess::isStartAllowed)
        .forEach(process -> process.whenExited().join());
  }

  private void addProcess(CommandProcess process) {
    processes.add(process);
    if (killed) {
      process.killProcesses();
      throw new CancellationException();
    }
  }

  private Sandbox createSandbox(TaskCommand command, TaskDownloads downloads) throws IOException {
    return command.image().isEmpty()
        ? new HostSandbox(
            task, command, UserIds.forHostCommand(task.settings(), command), List.of())
        : new ContainerSandbox(task, command, downloads);
  }

  private void createDirectories(TaskFiles files, Sandbox mainSandbox) throws IOException {
    int restartCount = task.launch().getRestartCount();
    if (restartCount > 0 && Files.exists(task.getTaskDirectory())) {
      // The earlier run may have left links where the supervisor writes.
      task.directory().deleteTaskFiles(task.getId());
      logs.appendError("restart %d in place, as the servers do not answer".formatted(restartCount));
    } else {
      // Only another cluster's task can have had this id.
      task.directory().deleteTaskDirectory(task.getId());
      Files.createDirectory(task.getTaskDirectory());
      task.directory().createLogDirectory(task.launch());
    }
    files.createWorkDirectory();
    TaskVolumes.createMountParents(task, files.owner());
    TaskVolumes.createSlotVolumes(task, mainSandbox);
  }

  private CommandProcess startNetwork() throws IOException {
    CommandProcess network =
        CommandProcess.createProcess(
            TaskNetwork.prepareLaunch(task),
            logs,
            null,
            () -> secrets.createMask(task.launch()),
            /* isInternal= */ false);
    addProcess(network);
    network.allowStart();
    if (!network.whenStarted().join()) {
      throw new IOException("cannot create the task's network: " + network.waitForStartError());
    }
    return network;
  }

  /** A read token sees the task's log, but neither the values of its variables nor its URLs. */
  private TextMask createStartErrorMask(TaskCommand command) {
    TextMask mask = secrets.createMask(task.launch()).withValues(TaskArtifacts.listUrlNames(task));
    return command.role() == Role.ARTIFACT
        ? mask
        : mask.withValues(TaskEnvironment.listProgramValues(task, command));
  }

  private Step createStep(TaskCommand command, Sandbox sandbox, @Nullable CommandProcess network)
      throws IOException {
    Sandbox.Launch launch = sandbox.prepareLaunch();
    CommandProcess process =
        CommandProcess.createProcess(
            new Sandbox.Launch(
                launch.directory(),
                ProcessLimits.limitCommand(task.settings(), launch.command()),
                launch.containerStart()),
            logs,
            network,
            () -> createStartErrorMask(command),
            /* isInternal= */ command.role() == Role.ARTIFACT);
    addProcess(process);
    sandbox.verifyMounts(process.getMainPid());
    CommandProcess.shareOutputPipes(process.getMainPid());
    // PID 1 stays outside: the task ends when it acts on SIGKILL, which throttling would delay.
    // So does the unpacking of an artifact, which a small CPU limit would draw out for minutes.
    if (command.role() != Role.ARTIFACT) {
      cgroup.addProcess(process.getMainPid());
      TaskCgroup.adjustOutOfMemoryScore(task.getTemplate().getResources(), process.getMainPid());
    }
    return new Step(command, process);
  }
}
