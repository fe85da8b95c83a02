package dev.tiller.worker.supervisor.volumes;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tiller.core.model.TaskPaths;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.process.IsolatedCalls;
import dev.tiller.worker.supervisor.process.Linux.DirectoryHandle;
import dev.tiller.worker.supervisor.sandbox.ContainerUsers;
import dev.tiller.worker.supervisor.sandbox.UserIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * A file or directory inside a volume, whose content another task may be changing. Each component
 * is opened and checked by its descriptor, and {@link #verifyMount} detects a later swap.
 *
 * @param path has no symbolic links
 * @param fileKey identifies the inode that was checked
 */
public record VolumeSubPath(Path path, Object fileKey) {
  private static final int SEARCH_PERMISSION = 01;
  private static final int WRITE_PERMISSION = 02;
  private static final int GROUP_SHIFT = 3;
  private static final int PERMISSIONS_MASK = 07777;
  private static final int MAX_LINK_COUNT = 40;

  /** One message for both cases, so that a link cannot test what exists on the machine. */
  private static final String NOT_FOUND = "does not exist, or leads out of the volume";

  /**
   * Follows the links that stay inside {@code volume}. Unless {@code readOnly}, it creates missing
   * directories with the owner and mode of their parents, where the task could create them.
   */
  static VolumeSubPath resolve(
      TaskContext task, Path volume, String subPath, boolean readOnly, List<Path> hiddenPaths)
      throws IOException {
    if (!TaskPaths.isValidRelativePath(subPath)) {
      throw createError(subPath, "is invalid");
    }
    Path root = volume.toRealPath();
    Deque<Path> names = new ArrayDeque<>(Lists.newArrayList(Path.of(subPath)));
    // The target of a link is not created.
    Deque<Path> linkedNames = new ArrayDeque<>();
    Deque<DirectoryHandle> handles = new ArrayDeque<>(List.of(new DirectoryHandle(root)));
    try {
      for (int linkCount = 0; !names.isEmpty() || !linkedNames.isEmpty(); ) {
        boolean mayCreate = !readOnly && linkedNames.isEmpty();
        String name = (linkedNames.isEmpty() ? names : linkedNames).removeFirst().toString();
        DirectoryHandle parent = handles.getLast();
        Path child = parent.resolveFile(name);
        if (!Files.isDirectory(parent.getPath()) || (name.equals("..") && handles.size() == 1)) {
          throw createError(subPath, NOT_FOUND);
        } else if (!hasPermission(task, parent.getPath(), SEARCH_PERMISSION)) {
          throw createError(subPath, "lies in a directory that the task's user may not search");
        } else if (name.equals("..")) {
          handles.removeLast().close();
        } else if (Files.isSymbolicLink(child)) {
          Path target = Path.of(Files.readSymbolicLink(child).toString());
          if (++linkCount > MAX_LINK_COUNT || (target.isAbsolute() && !target.startsWith(root))) {
            throw createError(subPath, NOT_FOUND);
          }
          while (target.isAbsolute() && handles.size() > 1) {
            handles.removeLast().close();
          }
          Iterable<Path> components =
              Iterables.skip(target, target.isAbsolute() ? root.getNameCount() : 0);
          Lists.newArrayList(components).reversed().forEach(linkedNames::addFirst);
        } else if (!name.equals(".")) {
          if (mayCreate && !Files.exists(child, NOFOLLOW_LINKS)) {
            createDirectory(task, parent, name, subPath);
          } else if (!Files.exists(child, NOFOLLOW_LINKS)) {
            throw createError(subPath, NOT_FOUND);
          }
          handles.add(parent.openEntry(name));
          checkLocation(handles.getLast(), root, hiddenPaths, subPath);
        }
      }
      Path opened = handles.getLast().getPath();
      return new VolumeSubPath(
          checkLocation(handles.getLast(), root, hiddenPaths, subPath), readFileKey(opened));
    } finally {
      handles.forEach(DirectoryHandle::close);
    }
  }

  /** {@code mountPoint} is in the mount namespace of {@code pid}, where no command has run yet. */
  public void verifyMount(long pid, Path mountPoint) throws IOException {
    if (!fileKey.equals(readFileKey(Path.of("/proc", "" + pid, "root", "" + mountPoint)))) {
      throw new IOException("a volume's sub_path was replaced while it was being mounted");
    }
  }

  /** Returns the present path of {@code handle}, which a task may have moved or swapped. */
  private static Path checkLocation(
      DirectoryHandle handle, Path root, List<Path> hiddenPaths, String subPath)
      throws IOException {
    Path location = Files.readSymbolicLink(handle.getPath());
    if (!location.startsWith(root)
        || hiddenPaths.stream().anyMatch(location::startsWith)
        || Files.readAttributes(handle.getPath(), BasicFileAttributes.class).isSymbolicLink()) {
      throw createError(subPath, NOT_FOUND);
    }
    return location;
  }

  private static void createDirectory(
      TaskContext task, DirectoryHandle parent, String name, String subPath) throws IOException {
    Path path = parent.getPath();
    if (!hasPermission(task, path, WRITE_PERMISSION)) {
      throw createError(subPath, "does not exist, and the task's user may not create it");
    }
    int mode = readAttribute(path, "mode") & PERMISSIONS_MASK;
    if (!IsolatedCalls.tryCreateDirectory(
            parent, name, readAttribute(path, "uid"), readAttribute(path, "gid"), mode)
        && !Files.exists(parent.resolveFile(name), NOFOLLOW_LINKS)) {
      throw createError(subPath, "cannot be created; check the volume's permissions and space");
    }
  }

  /** The supervisor is root, and must do nothing in the volume that the task could not. */
  private static boolean hasPermission(TaskContext task, Path directory, int permission)
      throws IOException {
    int mode = readAttribute(directory, "mode");
    if (task.settings().getRootless() || (mode & permission) != 0) {
      return true;
    }
    long ownerId = Integer.toUnsignedLong(readAttribute(directory, "uid"));
    long groupId = Integer.toUnsignedLong(readAttribute(directory, "gid"));
    boolean permitsGroup = ((mode >> GROUP_SHIFT) & permission) != 0;
    ContainerUsers users = ContainerUsers.forWorker(task.settings());
    if (users.hasHostUser(ownerId) || (permitsGroup && users.hasHostGroup(groupId))) {
      return true;
    } else if (!task.getTemplate().getImage().isEmpty() || task.getTemplate().getUser().isEmpty()) {
      return false;
    }
    UserIds ids = UserIds.lookUpUser(task.getTemplate().getUser());
    return ids.userId() == ownerId || (permitsGroup && ids.groupId() == groupId);
  }

  private static int readAttribute(Path path, String name) throws IOException {
    return (int) Files.getAttribute(path, "unix:" + name);
  }

  private static Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  private static IOException createError(String subPath, String problem) {
    return new IOException("sub_path \"%s\" %s".formatted(subPath, problem));
  }
}
