package dev.tiller.worker.supervisor.sandbox;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows the links of a path one component at a time. As in runc, a missing one is kept. */
final class PathResolver {
  /** {@code visitedPaths} are all that were looked up on the way to {@code path}. */
  record Resolution(Path path, List<Path> visitedPaths) {}

  interface FileLocator {
    /** Returns the machine's file for {@code path}, whose ancestors are no links, or null. */
    @Nullable Path locateFile(Path path) throws IOException;
  }

  private static final Path ROOT = Path.of("/");
  private static final int MAX_LINK_COUNT = 40;

  private PathResolver() {}

  static Resolution resolvePath(Path path, FileLocator locator) throws IOException {
    Deque<Path> components = new ArrayDeque<>(Lists.newArrayList(path));
    List<Path> visitedPaths = new ArrayList<>();
    Path resolved = ROOT;
    int linkCount = 0;
    while (!components.isEmpty()) {
      Path next = resolved.resolve(components.removeFirst());
      if (next.endsWith("..")) {
        resolved = requireNonNullElse(resolved.getParent(), ROOT);
      } else if (!next.endsWith(".")) {
        visitedPaths.add(next);
        Path source = locator.locateFile(next);
        if (source == null || !Files.isSymbolicLink(source)) {
          resolved = next;
          continue;
        } else if (++linkCount > MAX_LINK_COUNT) {
          throw new IOException(
              "the path %s has too many levels of symbolic links".formatted(path));
        }
        // Unlike the link's own bytes, the parsed text has no trailing or repeated slashes.
        Path target = Path.of(Files.readSymbolicLink(source).toString());
        Lists.newArrayList(target).reversed().forEach(components::addFirst);
        resolved = target.isAbsolute() ? ROOT : resolved;
      }
    }
    return new Resolution(resolved, visitedPaths);
  }
}
