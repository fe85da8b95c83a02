package dev.tiller.worker.supervisor.volumes;

import dev.tiller.core.model.TaskPaths;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.sandbox.ContainerUsers;
import dev.tiller.worker.supervisor.sandbox.UserIds;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;

/**
 * A file or directory inside a volume, whose content another task may be changing. Each component
 * is opened before its location is checked, and {@link #verifyMount} detects a later swap.
 *
 * @param path has no symbolic links
 * @param fileKey identifies the inode that was checked
 */
public record VolumeSubPath(Path path, Object fileKey) {
  private static final int OTHERS_SEARCH_MODE = 0001;

  /** One message for both cases, so that a link cannot test what exists on the machine. */
  private static final String NOT_FOUND = "does not exist, or leads out of the volume";

  /**
   * Follows the links that stay inside {@code volume}. Unless {@code readOnly}, it creates missing
   * directories with the owner and mode of their parents.
   */
  static VolumeSubPath resolve(
      TaskContext task, Path volume, String subPath, boolean readOnly, List<Path> hiddenPaths)
      throws IOException {
    if (!TaskPaths.isValidRelativePath(subPath)) {
      throw createError(subPath, "is invalid");
    }
    Path root = volume.toRealPath();
    var current = new VolumeSubPath(root, root);
    for (Path name : Path.of(subPath)) {
      try (Linux.DirectoryHandle parent = openInside(root, current.path(), subPath, hiddenPaths)) {
        Path child = parent.resolveFile(name.toString());
        boolean isCreated = !readOnly && createIfMissing(child);
        try (Linux.DirectoryHandle opened = openInside(root, child, subPath, hiddenPaths)) {
          if (isCreated && Files.isDirectory(opened.getPath())) {
            copyPermissions(task, parent.getPath(), opened.getPath());
          }
          current =
              new VolumeSubPath(
                  Files.readSymbolicLink(opened.getPath()), readFileKey(opened.getPath()));
        }
      }
    }
    Path path = current.path();
    if (!path.equals(root.resolve(subPath))
        && hiddenPaths.stream().anyMatch(hidden -> hidden.startsWith(path))) {
      // HiddenPathMonitor knows only the path as it is written.
      throw createError(subPath, "is a link to a directory that contains a hidden path");
    }
    for (int count = root.getNameCount(); count < path.getNameCount(); count++) {
      Path ancestor = count == 0 ? root : path.getRoot().resolve(path.subpath(0, count));
      if (!isSearchable(task, ancestor)) {
        throw createError(subPath, "lies in a directory that the task's user may not search");
      }
    }
    return current;
  }

  /** {@code mountPoint} is in the mount namespace of {@code pid}, where no command has run yet. */
  public void verifyMount(long pid, Path mountPoint) throws IOException {
    if (!fileKey.equals(readFileKey(Path.of("/proc", "" + pid, "root", "" + mountPoint)))) {
      throw new IOException("a volume's sub_path was replaced while it was being mounted");
    }
  }

  private static Linux.DirectoryHandle openInside(
      Path root, Path path, String subPath, List<Path> hiddenPaths) throws IOException {
    Linux.DirectoryHandle handle;
    try {
      handle = new Linux.DirectoryHandle(path);
    } catch (IOException _) {
      throw createError(subPath, NOT_FOUND);
    }
    try {
      Path location = Files.readSymbolicLink(handle.getPath());
      if (!location.startsWith(root) || hiddenPaths.stream().anyMatch(location::startsWith)) {
        throw createError(subPath, NOT_FOUND);
      }
      return handle;
    } catch (IOException e) {
      handle.close();
      throw e;
    }
  }

  private static boolean createIfMissing(Path directory) throws IOException {
    if (Files.exists(directory, LinkOption.NOFOLLOW_LINKS)
        || !Files.isDirectory(directory.resolveSibling("."))) {
      return false;
    }
    try {
      Files.createDirectory(directory);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    }
  }

  private static void copyPermissions(TaskContext task, Path source, Path target)
      throws IOException {
    for (String name :
        task.settings().getRootless() ? List.of("mode") : List.of("uid", "gid", "mode")) {
      Files.setAttribute(target, "unix:" + name, Files.getAttribute(source, "unix:" + name));
    }
  }

  /** The supervisor is root, and must not show what the task could not reach in the volume. */
  private static boolean isSearchable(TaskContext task, Path directory) throws IOException {
    if (task.settings().getRootless()
        || ((int) Files.getAttribute(directory, "unix:mode") & OTHERS_SEARCH_MODE) != 0) {
      return true;
    }
    long ownerId = Integer.toUnsignedLong((int) Files.getAttribute(directory, "unix:uid"));
    String user = task.getTemplate().getUser();
    return ContainerUsers.forWorker(task.settings()).hasHostUser(ownerId)
        || (task.getTemplate().getImage().isEmpty()
            && !user.isEmpty()
            && UserIds.lookUpUser(user).userId() == ownerId);
  }

  private static Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  private static IOException createError(String subPath, String problem) {
    return new IOException("sub_path \"%s\" %s".formatted(subPath, problem));
  }
}
