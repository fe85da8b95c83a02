package dev.tiller.worker.supervisor.sandbox;

import dev.tiller.worker.supervisor.sandbox.PathResolver.Resolution;
import dev.tiller.worker.supervisor.volumes.TaskVolumes.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the file system that runc assembles from an image and a list of mounts. A mount covers
 * the earlier ones below it, and the image and each source can have links that lead anywhere.
 */
final class ContainerLayout {
  /** {@code target} has no links. {@code source} is null for a new file system. */
  private record Mount(@Nullable Path source, Path target) {}

  private final List<Mount> mounts = new ArrayList<>();

  ContainerLayout(Path rootfs) {
    mounts.add(new Mount(rootfs, Path.of("/")));
  }

  void addMount(@Nullable Path source, Path path) throws IOException {
    mounts.add(new Mount(source, resolvePath(path).path()));
  }

  /** Returns where the machine has the file that the container sees at {@code path}. */
  @Nullable Path findSource(Path path) throws IOException {
    return findResolvedSource(resolvePath(path).path());
  }

  /**
   * Adds {@code volumes}, whose paths are absolute, and returns them in the order of their mounts:
   * each follows those through which its path leads.
   *
   * @throws IOException if the path of one of {@code requiredVolumes} does not lead to it then
   */
  List<Volume> addVolumes(List<Volume> volumes, List<Volume> requiredVolumes) throws IOException {
    List<Volume> pending = new ArrayList<>(volumes);
    pending.sort(
        Comparator.comparing((Volume volume) -> !Files.isDirectory(volume.source()))
            .thenComparingInt(volume -> volume.path().getNameCount()));
    List<Volume> ordered = new ArrayList<>();
    int firstIndex = mounts.size();
    while (!pending.isEmpty()) {
      ordered.add(pending.remove(selectNextIndex(pending)));
      addMount(ordered.getLast().source(), ordered.getLast().path());
    }
    for (Volume volume : requiredVolumes) {
      Path target = resolvePath(volume.path()).path();
      int index = findMountIndex(target);
      if (index != firstIndex + ordered.indexOf(volume)
          || !mounts.get(index).target().equals(target)) {
        throw new IOException(
            "another mount covers the volume at %s, because of a symbolic link in the container"
                .formatted(volume.path()));
      }
    }
    return ordered;
  }

  /** Returns the first volume whose path leads through no other pending directory, or else 0. */
  private int selectNextIndex(List<Volume> pending) throws IOException {
    List<Resolution> resolutions = new ArrayList<>();
    for (Volume volume : pending) {
      // The files come last, and no path leads through one.
      if (!Files.isDirectory(volume.source())) {
        break;
      }
      resolutions.add(resolvePath(volume.path()));
    }
    Map<Path, Long> countsByTarget =
        resolutions.stream()
            .collect(Collectors.groupingBy(Resolution::path, Collectors.counting()));
    for (int index = 0; index < resolutions.size(); index++) {
      Path target = resolutions.get(index).path();
      if (resolutions.get(index).visitedPaths().stream()
          .allMatch(
              path -> countsByTarget.getOrDefault(path, 0L) == (path.equals(target) ? 1 : 0))) {
        return index;
      }
    }
    return 0;
  }

  private Resolution resolvePath(Path path) throws IOException {
    return PathResolver.resolvePath(path, this::findResolvedSource);
  }

  private @Nullable Path findResolvedSource(Path path) {
    Mount mount = mounts.get(findMountIndex(path));
    return mount.source() == null ? null : mount.source().resolve(mount.target().relativize(path));
  }

  private int findMountIndex(Path path) {
    int index = mounts.size() - 1;
    while (!path.startsWith(mounts.get(index).target())) {
      index--;
    }
    return index;
  }
}
