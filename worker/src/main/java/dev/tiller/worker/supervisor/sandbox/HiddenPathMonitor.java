package dev.tiller.worker.supervisor.sandbox;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.core.model.TaskPaths;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.process.CommandProcess;
import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.supervisor.process.TaskProcesses.Step;
import dev.tiller.worker.supervisor.volumes.TaskVolumes;
import dev.tiller.worker.supervisor.volumes.TaskVolumes.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Covers a hidden path again in each waiting or running command, after the machine has replaced or
 * created it. The kernel detaches the mounts on a path that is deleted in another namespace.
 * Thread-safe.
 */
public final class HiddenPathMonitor {
  private static final Logger logger = LoggerFactory.getLogger(HiddenPathMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_THREADS_PER_CHECK = 8;

  /**
   * @param versionsByPath the hidden paths' attributes at their last check
   * @param updatingPaths the hidden paths that a thread is covering in this command
   */
  private record Command(
      TaskContext task,
      Step step,
      boolean isWaiting,
      Map<String, Object> versionsByPath,
      Set<String> updatingPaths) {
    Command(TaskContext task, Step step, boolean isWaiting) {
      this(task, step, isWaiting, new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet());
    }

    boolean hasVersion(String path, Object version) {
      return version.equals(versionsByPath.get(path));
    }

    boolean isObsolete() {
      return step.process().whenExited().isDone() || (isWaiting && step.process().isStartAllowed());
    }
  }

  private final Queue<Command> commands = new ConcurrentLinkedQueue<>();

  private final Executor blockingExecutor;

  /** The checks that have not finished. Confined to the polling thread. */
  private final Map<String, CompletableFuture<?>> checksByPath = new HashMap<>();

  public HiddenPathMonitor(Executor blockingExecutor) {
    this.blockingExecutor = blockingExecutor;
  }

  public void startPolling() {
    Thread.ofPlatform().daemon().name("hidden-paths").start(this::pollPaths);
  }

  /** The command is forgotten once it has exited. */
  public void addCommand(TaskContext task, Step step) {
    commands.add(new Command(task, step, /* isWaiting= */ false));
  }

  /** Monitors the sandbox of {@code step} until its start is allowed. */
  public void addWaitingCommand(TaskContext task, Step step) {
    commands.add(new Command(task, step, /* isWaiting= */ true));
  }

  private void pollPaths() {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      commands.removeIf(Command::isObsolete);
      ListMultimap<String, Command> commandsByPath = ArrayListMultimap.create();
      for (Command command : commands) {
        if (command.isWaiting() || command.step().process().whenStarted().getNow(false)) {
          List<String> paths = command.task().settings().getHiddenPathsList();
          // The owned paths come last. They are many, and the agent lists them only at its start.
          int count = paths.size() - command.task().settings().getOwnedPathsCount();
          paths.subList(0, count).forEach(path -> commandsByPath.put(path, command));
        }
      }
      checksByPath.values().removeIf(CompletableFuture::isDone);
      Multimaps.asMap(commandsByPath)
          .forEach((path, pathCommands) ->
              checksByPath.computeIfAbsent(path, _ -> startCheck(path, pathCommands)));
    }
  }

  /**
   * Completes once {@code path} has been read. A command's own mounts can block its update, so the
   * next check does not wait for updates, and takes over those that have not begun.
   */
  private CompletableFuture<?> startCheck(String path, List<Command> pathCommands) {
    return CompletableFuture.runAsync(
        () -> {
          Object version = readVersion(path);
          Queue<Command> outdated = new ConcurrentLinkedQueue<>(pathCommands);
          outdated.removeIf(command ->
              command.hasVersion(path, version) || command.updatingPaths().contains(path));
          for (int count = Math.min(outdated.size(), MAX_THREADS_PER_CHECK); count > 0; count--) {
            var _ =
                CompletableFuture.runAsync(
                    () -> updateCommands(outdated, path, version), blockingExecutor);
          }
        },
        blockingExecutor);
  }

  private static void updateCommands(Queue<Command> outdated, String path, Object version) {
    for (Command command = outdated.poll(); command != null; command = outdated.poll()) {
      if (!command.hasVersion(path, version) && command.updatingPaths().add(path)) {
        try {
          updateCommand(command, path, version);
        } finally {
          command.updatingPaths().remove(path);
        }
      }
    }
  }

  private static void updateCommand(Command command, String path, Object version) {
    try {
      coverPath(command, HostPaths.resolveLinks(Path.of(path)));
      command.versionsByPath().put(path, version);
    } catch (IOException | RuntimeException e) {
      // Another value makes the next poll retry, and marks the failure as logged.
      if (!Boolean.FALSE.equals(command.versionsByPath().put(path, false))) {
        logger.warn("cannot hide {} from task {}: {}", path, command.task().getId(), e.toString());
      }
    }
  }

  /** A file system may reuse the number of a deleted inode. */
  private static Object readVersion(String path) {
    try {
      return Files.readAttributes(Path.of(path), "unix:dev,ino,ctime");
    } catch (IOException _) {
      return Map.of();
    }
  }

  private static void coverPath(Command command, Path hidden) throws IOException {
    CommandProcess process = command.step().process();
    boolean isContainer = !command.step().command().image().isEmpty();
    String pid =
        Long.toString(
            isContainer && !command.isWaiting() ? process.getProgramPid() : process.getInitPid());
    for (Path target : listTargets(command, hidden, isContainer)) {
      Path view = Path.of("/proc", pid, "root", target.toString());
      if (process.hasProgramExited()
          || !Files.exists(hidden)
          || !Files.exists(view)
          || !Files.isSameFile(view, hidden)) {
        continue;
      }
      // Without --internal-only, mount would run a helper from the command's file system.
      List<String> mount = new ArrayList<>(List.of("mount", "--namespace", pid, "--internal-only"));
      Collections.addAll(mount, "--no-mtab", "--no-canonicalize");
      mount.addAll(
          Files.isDirectory(hidden)
              ? List.of("--types=tmpfs", "--options=ro,mode=755", "tiller")
              : List.of("--bind", "/dev/null"));
      mount.add(target.toString());
      Programs.runProgram(mount);
    }
  }

  /** Returns the paths at which the command may see {@code hidden}. */
  private static List<Path> listTargets(Command command, Path hidden, boolean isContainer)
      throws IOException {
    Path workDirectory =
        isContainer
            ? Path.of(TaskPaths.CONTAINER_TASK_DIRECTORY)
            : command.task().getWorkDirectory();
    List<Path> targets = new ArrayList<>();
    boolean seesMachinePath = !isContainer;
    for (Volume volume :
        TaskVolumes.listVolumes(
            command.task(), command.step().command(), /* findsHiddenPaths= */ false)) {
      Path mountPoint = workDirectory.resolve(volume.path());
      seesMachinePath &= !hidden.startsWith(mountPoint);
      if (hidden.startsWith(volume.source()) && !hidden.equals(volume.source())) {
        // Which staged mount holds the volume is decided by coverPath, which compares the files.
        List<Path> mountPoints =
            isContainer && command.isWaiting()
                ? ContainerSandbox.listStagedMounts(command.task(), command.step().command())
                : List.of(mountPoint);
        mountPoints.forEach(path -> targets.add(path.resolve(volume.source().relativize(hidden))));
      }
    }
    if (seesMachinePath) {
      targets.add(hidden);
    }
    return targets;
  }
}
