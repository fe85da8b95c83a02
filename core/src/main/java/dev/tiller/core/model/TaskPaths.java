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

  private TaskPaths() {}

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
