package dev.tiller.worker.supervisor;

import com.google.common.base.Ascii;
import dev.tiller.core.model.PortMapping;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A task, the worker's settings at its start, and the layout of its directory. */
record TaskContext(TaskLaunch launch, ExecSettings settings, WorkerDirectory directory) {
  /** Each task has its own instance of these, which its commands share. */
  static final List<Path> TEMPORARY_DIRECTORIES =
      List.of(Path.of("/tmp"), Path.of("/var/tmp"), Path.of("/run/lock"));

  long getId() {
    return launch.getTaskId();
  }

  TaskTemplate getTemplate() {
    return launch.getTemplate();
  }

  Path getTaskDirectory() {
    return directory.getTaskDirectory(getId());
  }

  Path getWorkDirectory() {
    return directory.getWorkDirectory(getId());
  }

  Path getSandboxesDirectory() {
    return directory.getSandboxesDirectory(getId());
  }

  Path getSandboxDirectory(TaskCommand command) {
    return getSandboxesDirectory()
        .resolve(Ascii.toLowerCase(command.role().name()) + "-" + command.name());
  }

  boolean hasOwnNetwork() {
    return getTemplate().getResources().getPortMappingsCount() > 0;
  }

  /** Returns the port on which the task listens, for the name at {@code index} of its resources. */
  int getListeningPort(int index) {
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
  int countRuntimeThreads() {
    return countContainers() * ContainerSandbox.RUNTIME_THREAD_COUNT;
  }

  /** Returns the task's instance of one of {@link #TEMPORARY_DIRECTORIES}. */
  Path createTemporaryDirectory(Path path) throws IOException {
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
  boolean needsProcessRlimit() {
    return settings.getCgroups().getPidsPrefix().isEmpty();
  }

  /** Returns resources.processes, or less on a worker that has few processes itself. */
  int getProcessRlimit() {
    return (int)
        Math.min(
            TaskCgroup.getProcessLimit(getTemplate().getResources()),
            ProcessLimits.getMaxTaskLimit(settings));
  }
}
