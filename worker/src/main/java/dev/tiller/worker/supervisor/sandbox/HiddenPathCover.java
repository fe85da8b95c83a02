package dev.tiller.worker.supervisor.sandbox;

import dev.tiller.worker.supervisor.process.IsolatedCalls;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.process.ProcessTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Covers a path of the machine wherever a running command sees it. The kernel's mount tables say
 * where that is, since a command can move its mounts and create further mount namespaces.
 */
final class HiddenPathCover {
  private HiddenPathCover() {}

  /**
   * Returns whether {@code rootPid} or a descendant could see the real path {@code hidden}. Blocks
   * if a mount of theirs does.
   */
  static boolean coverPath(long rootPid, Path hidden) throws IOException {
    List<MountEntry> ownMounts = MountEntry.readTable("self");
    Set<List<Path>> views = new HashSet<>();
    boolean wasVisible = false;
    for (long pid : ProcessTable.listTree(rootPid)) {
      Path root = Path.of("/proc/" + pid + "/root");
      try {
        // A process that has changed its root directory lists only the mounts below that.
        Path namespace = Files.readSymbolicLink(root.resolveSibling("ns/mnt"));
        if (views.add(List.of(namespace, Files.readSymbolicLink(root)))) {
          for (Path path : listCandidates(hidden, ownMounts, MountEntry.readTable("" + pid))) {
            wasVisible |= coverIfSame(pid, Path.of(root + path.toString()), hidden);
          }
        }
      } catch (NoSuchFileException _) {
        // The process has exited.
      }
    }
    return wasVisible;
  }

  /** Omits a mount whose root is {@code hidden} itself, which the worker has offered. */
  private static Set<Path> listCandidates(
      Path hidden, List<MountEntry> ownMounts, List<MountEntry> commandMounts) {
    Set<Path> paths = new LinkedHashSet<>();
    for (MountEntry own : ownMounts) {
      if (HostPaths.isBelow(hidden, own.mountPoint())) {
        Path pathInFileSystem = own.root().resolve(own.mountPoint().relativize(hidden));
        for (MountEntry mount : commandMounts) {
          if (mount.device().equals(own.device())
              && HostPaths.isBelow(pathInFileSystem, mount.root())) {
            paths.add(mount.mountPoint().resolve(mount.root().relativize(pathInFileSystem)));
          }
        }
      }
    }
    return paths;
  }

  private static boolean coverIfSame(long pid, Path view, Path hidden) throws IOException {
    if (!Files.exists(view)) {
      return false;
    }
    try (var target = new Linux.DirectoryHandle(view)) {
      if (!Files.isSameFile(target.getPath(), hidden)) {
        return false;
      }
      IsolatedCalls.coverFile(pid, target, Files.isDirectory(target.getPath()));
      return true;
    }
  }
}
