package dev.tiller.worker.supervisor.sandbox;

import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.wire.HostPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Resolves the paths of the machine that the worker's options show to tasks, or hide. */
public final class HostPaths {
  private HostPaths() {}

  /** The agent has resolved the path's links. A later one may come from a task. */
  public static Path getSource(HostPath declared) throws IOException {
    Path path = Path.of(declared.getPath());
    if (!path.toRealPath().equals(path)) {
      throw new IOException(
          "the path %s has gained a symbolic link since the agent started".formatted(path));
    }
    return path;
  }

  /** Returns the real paths to hide below {@code source}, none of which contains another. */
  public static List<Path> listHiddenPaths(TaskContext task, Path source) throws IOException {
    List<Path> paths = new ArrayList<>(List.of(task.directory().root()));
    var resolver = new HiddenPathResolver();
    for (String hidden : task.settings().getHiddenPathsList()) {
      if (!task.settings().getOwnedPathsList().contains(hidden)) {
        paths.add(resolver.resolvePath(Path.of(hidden)).path());
      }
    }
    paths.removeIf(path -> !isBelow(path, source) || !Files.exists(path));
    return paths.stream()
        .distinct()
        .filter(path -> paths.stream().noneMatch(other -> isBelow(path, other)))
        .toList();
  }

  static Path resolveLinks(Path path) throws IOException {
    return Files.exists(path) ? path.toRealPath() : path;
  }

  static boolean isBelow(Path path, Path ancestor) {
    return path.startsWith(ancestor) && !path.equals(ancestor);
  }
}
