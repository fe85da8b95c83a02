package dev.tiller.worker.supervisor.sandbox;

import dev.tiller.worker.supervisor.Directories;
import dev.tiller.worker.supervisor.volumes.TaskVolumes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Assembles the root directory of a sandbox from parts of the worker's. Every path is absolute. A
 * deeper path takes precedence, and for equal paths the later call.
 */
final class RootFileSystem {
  private sealed interface Mount {}

  /** A file or directory of the worker's machine, in which no mount point may be created. */
  private record HostPath(Path source, boolean readOnly) implements Mount {}

  /** A directory that belongs to the task. */
  private record PrivateDirectory(Path source, boolean readOnly) implements Mount {}

  /** A directory that a job chose, and whose content it may control. */
  private record Volume(TaskVolumes.Volume definition) implements Mount {}

  private record FileSystem(String type, String options) implements Mount {}

  private record Hidden() implements Mount {}

  private record DeniedDirectory() implements Mount {}

  private record Device(DeviceNodes.Source source) implements Mount {}

  private record DeniedDevice() implements Mount {}

  private static final Path ROOT = Path.of("/");

  private final Path sandboxDirectory;
  private final Path rootDirectory;
  private final NavigableMap<Path, Mount> mounts = new TreeMap<>();
  private final MountTable table = new MountTable();
  private int emptyDirectoryCount;

  /** The root directory starts empty and read-only. */
  RootFileSystem(Path sandboxDirectory) throws IOException {
    this.sandboxDirectory = sandboxDirectory;
    this.rootDirectory = Directories.createPublic(sandboxDirectory.resolve("root"));
    mounts.put(ROOT, new PrivateDirectory(rootDirectory, true));
  }

  /** Shows one entry of the worker's root directory. */
  void addTopLevelEntry(Path entry, boolean readOnly) throws IOException {
    if (Files.isSymbolicLink(entry)) {
      Files.createSymbolicLink(resolveTarget(entry), Files.readSymbolicLink(entry));
    } else if (Files.isDirectory(entry)) {
      addHostPath(entry, entry, readOnly);
    }
  }

  void addHostPath(Path source, Path target, boolean readOnly) {
    mounts.put(target, new HostPath(source, readOnly));
  }

  void addVolume(TaskVolumes.Volume volume, Path target) {
    mounts.put(target, new Volume(volume));
  }

  void addPrivateDirectory(Path source, Path target) {
    mounts.put(target, new PrivateDirectory(source, false));
  }

  void addFileSystem(String type, Path target, String options) {
    mounts.put(target, new FileSystem(type, options));
  }

  /** Replaces the worker's file or directory {@code path} with an empty one, if it is visible. */
  void hidePath(Path path) {
    mounts.put(path, new Hidden());
  }

  /** Makes every access to the directory {@code path} fail. Does not access it either. */
  void denyDirectory(Path path) {
    mounts.put(path, new DeniedDirectory());
  }

  void addDevice(DeviceNodes.Source source, Path target) {
    mounts.put(target, new Device(source));
  }

  /** Makes every attempt to open the worker's device node {@code path} fail, if it is visible. */
  void denyDevice(Path path) {
    mounts.put(path, new DeniedDevice());
  }

  /** Creates the mount points, and writes the mount table. */
  void writeMountTable() throws IOException {
    NavigableMap<Path, Mount> added = new TreeMap<>();
    for (Map.Entry<Path, Mount> entry : mounts.entrySet()) {
      Path path = entry.getKey();
      Map.Entry<Path, Mount> parent = findEnclosingMount(added, path);
      Mount mount = entry.getValue();
      if (mount instanceof DeniedDirectory) {
        if (parent == null || !(parent.getValue() instanceof HostPath)) {
          continue;
        }
        mount =
            new PrivateDirectory(Files.setAttribute(createEmptyDirectory(), "unix:mode", 0), true);
      } else if (mount instanceof Hidden || mount instanceof DeniedDevice) {
        if (parent == null || !(parent.getValue() instanceof HostPath) || !Files.exists(path)) {
          continue;
        }
        if (mount instanceof DeniedDevice) {
          // A read-only bind also has the option "nodev".
          mount = new HostPath(path, true);
        } else {
          mount =
              Files.isDirectory(path)
                  ? new PrivateDirectory(createEmptyDirectory(), true)
                  : new HostPath(Path.of("/dev/null"), false);
        }
      }
      if (parent != null
          && (parent.getValue() instanceof Volume
              || (mount instanceof Volume && !(parent.getValue() instanceof PrivateDirectory)))) {
        throw new IOException(
            "a volume conflicts with another mount: %s is inside %s"
                .formatted(path, parent.getKey()));
      }
      if (parent != null && parent.getValue() instanceof PrivateDirectory(Path source, _)) {
        boolean isFile =
            mount instanceof Device
                || (mount instanceof HostPath host && !Files.isDirectory(host.source()))
                || (mount instanceof Volume volume
                    && !Files.isDirectory(volume.definition().source()));
        Directories.createMountPoint(
            source, source.resolve(parent.getKey().relativize(path)), isFile);
      } else if (parent != null && parent.getValue() instanceof FileSystem) {
        table.addFileSystem("tmpfs", resolveTarget(path), "X-mount.mkdir");
      }
      switch (mount) {
        case HostPath(Path source, boolean readOnly) ->
            table.addBind(source, resolveTarget(path), readOnly);
        case PrivateDirectory(Path source, boolean readOnly) ->
            table.addBind(source, resolveTarget(path), readOnly);
        case Volume(TaskVolumes.Volume volume) -> table.addVolume(volume, resolveTarget(path));
        case FileSystem(String type, String options) ->
            table.addFileSystem(type, resolveTarget(path), options);
        case Device(DeviceNodes.Source source) -> table.addDevice(source, resolveTarget(path));
        case Hidden _, DeniedDirectory _, DeniedDevice _ -> throw new AssertionError(path);
      }
      added.put(path, mount);
    }
    table.writeFile(sandboxDirectory);
  }

  void verifySubPaths(long pid) throws IOException {
    table.verifySubPaths(pid, rootDirectory, ROOT);
  }

  private Path resolveTarget(Path path) {
    return rootDirectory.resolve(ROOT.relativize(path));
  }

  private Path createEmptyDirectory() throws IOException {
    return Directories.createPublic(sandboxDirectory.resolve("empty-" + emptyDirectoryCount++));
  }

  private static Map.@Nullable Entry<Path, Mount> findEnclosingMount(
      Map<Path, Mount> mounts, Path path) {
    for (Path parent = path.getParent(); parent != null; parent = parent.getParent()) {
      Mount mount = mounts.get(parent);
      if (mount != null) {
        return Map.entry(parent, mount);
      }
    }
    return null;
  }
}
