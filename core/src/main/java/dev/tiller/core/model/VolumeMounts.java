package dev.tiller.core.model;

import com.google.common.base.Splitter;
import java.util.Set;
import java.util.stream.Stream;

/** Rules for a {@link VolumeMount} that servers and workers share. */
public final class VolumeMounts {
  /** The directories from which a worker runs programs with privileges, in a task's namespaces. */
  private static final Set<String> SYSTEM_DIRECTORIES =
      Set.of("bin", "sbin", "usr", "etc", "proc", "sys", "dev", "nix", "gnu", "snap");

  private VolumeMounts() {}

  /** Returns whether only a container may have {@code volume}. */
  public static boolean isInSystemDirectory(VolumeMount volume) {
    if (!volume.getPath().startsWith("/")) {
      return false;
    }
    String topLevelName = Splitter.on('/').splitToList(volume.getPath()).get(1);
    return SYSTEM_DIRECTORIES.contains(topLevelName) || topLevelName.startsWith("lib");
  }

  public static boolean hasValidPath(VolumeMount volume) {
    String path = volume.getPath();
    return TaskPaths.isValidRelativePath(path.startsWith("/") ? path.substring(1) : path);
  }

  /**
   * Returns the path of {@code volume}, which is relative if any command of {@code task} sees it in
   * the task's directory.
   */
  public static String normalizePath(TaskTemplateOrBuilder task, VolumeMount volume) {
    String path = volume.getPath();
    String taskDirectory = TaskPaths.CONTAINER_TASK_DIRECTORY;
    return TaskPaths.containsPath(taskDirectory, path) && hasContainer(task)
        ? path.substring(Math.min(path.length(), taskDirectory.length() + 1))
        : path;
  }

  private static boolean hasContainer(TaskTemplateOrBuilder task) {
    return !task.getImage().isEmpty()
        || Stream.concat(task.getInitCommandsList().stream(), task.getSidecarsList().stream())
            .anyMatch(command -> !command.getImage().isEmpty());
  }
}
