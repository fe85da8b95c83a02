package dev.tiller.worker.supervisor.sandbox;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Resolves the paths that a task must not see, without entering a remote file system that does not
 * respond. Such a file system blocks one thread, and is hidden as a whole.
 */
final class HiddenPathResolver {
  /** {@code path} has no links. With {@code isUnresponsive}, it is a mount point. */
  record HiddenPath(Path path, boolean isUnresponsive) {}

  /** {@code isTimely} completes with {@code response}, or with false after the timeout. */
  private record Probe(CompletableFuture<?> response, CompletableFuture<Boolean> isTimely) {}

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Pattern REMOTE_TYPE =
      Pattern.compile("fuse.*|nfs4?|cifs|smb3|ceph|9p|virtiofs|afs|lustre|gpfs|beegfs");
  private static final Map<Path, Probe> PROBES_BY_MOUNT_POINT = new ConcurrentHashMap<>();

  private final Set<Path> remoteMountPoints;

  HiddenPathResolver() throws IOException {
    remoteMountPoints =
        MountEntry.readTable("self").stream()
            .filter(mount -> REMOTE_TYPE.matcher(mount.type()).matches())
            .map(MountEntry::mountPoint)
            .collect(Collectors.toSet());
  }

  HiddenPath resolvePath(Path path) {
    List<Path> unresponsive = new ArrayList<>();
    try {
      PathResolver.Resolution resolution =
          PathResolver.resolvePath(
              path,
              visited -> {
                if (unresponsive.isEmpty() && !isResponsive(visited)) {
                  unresponsive.add(visited);
                }
                return unresponsive.isEmpty() ? visited : null;
              });
      return unresponsive.isEmpty()
          ? new HiddenPath(resolution.path(), false)
          : new HiddenPath(unresponsive.getFirst(), true);
    } catch (IOException _) {
      // A cycle of links leads to no file.
      return new HiddenPath(path, false);
    }
  }

  private boolean isResponsive(Path path) {
    return !remoteMountPoints.contains(path)
        || PROBES_BY_MOUNT_POINT
            .compute(
                path,
                (_, probe) -> probe == null || probe.response().isDone() ? startProbe(path) : probe)
            .isTimely()
            .join();
  }

  private static Probe startProbe(Path mountPoint) {
    // A network file system answers statvfs from its server, and stat often from a cache.
    CompletableFuture<Long> response =
        CompletableFuture.supplyAsync(
            mountPoint.toFile()::getTotalSpace,
            Thread.ofPlatform().daemon().name("mount-probe")::start);
    return new Probe(
        response,
        response
            .thenApply(_ -> true)
            .completeOnTimeout(false, PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
  }
}
