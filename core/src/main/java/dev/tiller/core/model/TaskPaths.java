package dev.tiller.core.model;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Set;

/**
 * Rules for the paths of a task's files, artifacts and volumes, which servers and workers share.
 */
public final class TaskPaths {
  /** Where a container sees the task's directory. */
  public static final String CONTAINER_TASK_DIRECTORY = "/task";

  private static final int MAX_COMPONENT_COUNT = 16;
  private static final Set<String> SPECIAL_COMPONENTS = Set.of("", ".", "..");
  private static final CharMatcher CONTROL_CHARACTER =
      CharMatcher.ascii().and(CharMatcher.javaIsoControl());

  private static final Set<String> RESERVED_DIRECTORIES =
      Set.of("/dev", "/proc", "/sys", CONTAINER_TASK_DIRECTORY);

  private TaskPaths() {}

  public static boolean isAbsolute(String path) {
    return path.startsWith("/");
  }

  /** Returns whether a container may get a file or an artifact at the absolute {@code path}. */
  public static boolean isValidContainerPath(String path) {
    return isAbsolute(path)
        && isValidRelativePath(path.substring(1))
        && RESERVED_DIRECTORIES.stream().noneMatch(directory -> containsPath(directory, path));
  }

  /**
   * Returns whether two mounts cannot both exist. Only a container's mounts can be nested, and
   * nothing can lie inside a file.
   */
  public static boolean conflictsWithMount(
      String path, boolean isFile, String otherPath, boolean isOtherFile, boolean hasImage) {
    if (!hasImage || !isAbsolute(path) || path.equals(otherPath)) {
      return arePathsNested(path, otherPath);
    }
    return (isFile && containsPath(path, otherPath))
        || (isOtherFile && containsPath(otherPath, path));
  }

  /** Returns whether {@code path} is normalized, and names something below its base directory. */
  public static boolean isValidRelativePath(String path) {
    List<String> components = Splitter.on('/').splitToList(path);
    return components.size() <= MAX_COMPONENT_COUNT
        && components.stream().noneMatch(SPECIAL_COMPONENTS::contains)
        && CONTROL_CHARACTER.matchesNoneOf(path);
  }

  /**
   * Returns whether two normalized paths are equal, or one lies below the other. The empty path is
   * the task's directory.
   */
  public static boolean arePathsNested(String first, String second) {
    return containsPath(first, second) || containsPath(second, first);
  }

  static boolean containsPath(String ancestor, String path) {
    return ancestor.isEmpty() ? !path.startsWith("/") : (path + "/").startsWith(ancestor + "/");
  }
}
