package dev.tiller.worker.supervisor.sandbox;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.process.CommandProcess;
import dev.tiller.worker.supervisor.process.TaskCommand;
import dev.tiller.worker.supervisor.process.TaskProcesses.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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
 * Covers a hidden path again in each running command, after the machine has replaced or created it.
 * The kernel detaches the mounts on a path that is deleted in another namespace. Thread-safe.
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
      List<String> paths,
      Map<String, Object> versionsByPath,
      Set<String> updatingPaths) {
    boolean hasVersion(String path, Object version) {
      return version.equals(versionsByPath.get(path));
    }

    boolean isObsolete() {
      return step.process().whenExited().isDone();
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
    List<String> hiddenPaths = task.settings().getHiddenPathsList();
    // The owned paths come last. They are many, and the agent lists them only at its start.
    int count = hiddenPaths.size() - task.settings().getOwnedPathsCount();
    List<String> paths = new ArrayList<>(hiddenPaths.subList(0, count));
    if (step.command().image().isEmpty() && step.command().role() != TaskCommand.Role.ARTIFACT) {
      paths.addAll(ForeignVolumes.listMonitoredPaths(task));
    }
    commands.add(
        new Command(task, step, paths, new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet()));
  }

  private void pollPaths() {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      commands.removeIf(Command::isObsolete);
      ListMultimap<String, Command> commandsByPath = ArrayListMultimap.create();
      for (Command command : commands) {
        if (command.step().process().whenStarted().getNow(false)) {
          command.paths().forEach(path -> commandsByPath.put(path, command));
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
      Path realPath = HostPaths.resolveLinks(Path.of(path));
      // A task with an enclosing volume can replace a host volume with a link to any directory.
      boolean isHidden =
          realPath.equals(Path.of(path))
              || command.task().settings().getHiddenPathsList().contains(path);
      // The command may have copied its mounts meanwhile, so a cover is checked by the next poll.
      if (!isHidden || !coverPath(command.step(), realPath)) {
        command.versionsByPath().put(path, version);
      }
    } catch (IOException | RuntimeException e) {
      // Another value makes the next poll retry, and marks the failure as logged.
      if (!Boolean.FALSE.equals(command.versionsByPath().put(path, false))) {
        logger.warn("cannot hide {} from task {}: {}", path, command.task().getId(), e.toString());
      }
    }
  }

  /** A file system may reuse the number of a deleted inode. A directory's ctime often changes. */
  private static Object readVersion(String path) {
    try {
      String time = Files.isDirectory(Path.of(path)) ? "creationTime" : "ctime";
      return Files.readAttributes(Path.of(path), "unix:dev,ino," + time);
    } catch (IOException _) {
      return Map.of();
    }
  }

  /** A container's runc sees the whole machine, and runs nothing of the task. */
  private static boolean coverPath(Step step, Path hidden) throws IOException {
    CommandProcess process = step.process();
    long pid = step.command().image().isEmpty() ? process.getInitPid() : process.getProgramPid();
    return Files.exists(hidden)
        && !process.hasProgramExited()
        && HiddenPathCover.coverPath(pid, hidden);
  }
}
