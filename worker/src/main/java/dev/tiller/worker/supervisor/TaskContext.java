package dev.tiller.worker.supervisor;

import com.google.common.base.Ascii;
import dev.tiller.core.model.PortMapping;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.supervisor.process.ProcessLimits;
import dev.tiller.worker.supervisor.process.TaskCgroup;
import dev.tiller.worker.supervisor.process.TaskCommand;
import dev.tiller.worker.supervisor.sandbox.ContainerSandbox;
import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A task, the worker's settings at its start, and the layout of its directory. */
public record TaskContext(TaskLaunch launch, ExecSettings settings, WorkerDirectory directory) {
  /** Each task has its own instance of these, which its commands share. */
  public static final List<Path> TEMPORARY_DIRECTORIES =
      List.of(Path.of("/tmp"), Path.of("/var/tmp"), Path.of("/run/lock"));

  public long getId() {
    return launch.getTaskId();
  }

  public TaskTemplate getTemplate() {
    return launch.getTemplate();
  }

  public Path getTaskDirectory() {
    return directory.getTaskDirectory(getId());
  }

  public Path getWorkDirectory() {
    return directory.getWorkDirectory(getId());
  }

  public Path getSandboxesDirectory() {
    return directory.getSandboxesDirectory(getId());
  }

  public Path getSandboxDirectory(TaskCommand command) {
    return getSandboxesDirectory()
        .resolve(Ascii.toLowerCase(command.role().name()) + "-" + command.name());
  }

  public boolean hasOwnNetwork() {
    return getTemplate().getResources().getPortMappingsCount() > 0;
  }

  /** Returns the port on which the task listens, for the name at {@code index} of its resources. */
  public int getListeningPort(int index) {
    String name = getTemplate().getResources().getPortNames(index);
    return getTemplate().getResources().getPortMappingsList().stream()
        .filter(mapping -> mapping.getName().equals(name))
        .mapToInt(PortMapping::getTaskPort)
        .findAny()
        .orElse(launch.getPorts(index));
  }

  int countContainers() {
    return (int)
        TaskCommand.listCommands(getTemplate()).stream()
            .filter(command -> !command.image().isEmpty())
            .count();
  }

  /** Returns the threads in the task's cgroup that do not count against its process limit. */
  public int countRuntimeThreads() {
    return countContainers() * ContainerSandbox.RUNTIME_THREAD_COUNT;
  }

  /** Returns the task's instance of one of {@link #TEMPORARY_DIRECTORIES}. */
  public Path createTemporaryDirectory(Path path) throws IOException {
    return Directories.createTemporary(getTemporaryDirectory(path));
  }

  /** Returns the subdirectories of the task's directory that its commands can write. */
  List<Path> listWritableDirectories() {
    return Stream.concat(
            Stream.of(getWorkDirectory()),
            TEMPORARY_DIRECTORIES.stream().map(this::getTemporaryDirectory))
        .toList();
  }

  private Path getTemporaryDirectory(Path path) {
    return getTaskDirectory().resolve(path.toString().substring(1).replace('/', '-'));
  }

  /** RLIMIT_NPROC counts per user namespace, so it can replace a missing pids cgroup. */
  public boolean needsProcessRlimit() {
    return settings.getCgroups().getPidsPrefix().isEmpty();
  }

  /** Returns resources.processes, or less on a worker that has few processes itself. */
  public int getProcessRlimit() {
    return (int)
        Math.min(
            TaskCgroup.getProcessLimit(getTemplate().getResources()),
            ProcessLimits.getMaxTaskLimit(settings));
  }
}
