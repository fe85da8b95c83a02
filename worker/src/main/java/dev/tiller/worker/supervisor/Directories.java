package dev.tiller.worker.supervisor;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.tiller.protocol.tls.PrivateFiles;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Creates and deletes directories whose content a task or a job's author may control. */
public final class Directories {
  interface PathAction {
    void accessPath(Path path) throws IOException;
  }

  private static final int PRIVATE_MODE = 0700;
  private static final int PUBLIC_MODE = 0755;
  private static final int TEMPORARY_MODE = 01777;

  private Directories() {}

  /** Creates a directory that every user can read, whatever the umask. */
  public static Path createPublic(Path directory) throws IOException {
    return Files.setAttribute(Files.createDirectories(directory), "unix:mode", PUBLIC_MODE);
  }

  /** Creates a directory that only its owner can use, or restricts an existing one. */
  static void createPrivate(Path directory) throws IOException {
    PrivateFiles.createDirectories(directory);
    if (((int) Files.getAttribute(directory, "unix:mode") & 0777) != PRIVATE_MODE) {
      try {
        Files.setAttribute(directory, "unix:mode", PRIVATE_MODE);
      } catch (IOException e) {
        throw new IOException(
            "cannot set mode 0700 on %s, which the worker's user must own".formatted(directory), e);
      }
    }
  }

  /** Creates a directory that every user can write, like /tmp. */
  static Path createTemporary(Path directory) throws IOException {
    return Files.setAttribute(Files.createDirectories(directory), "unix:mode", TEMPORARY_MODE);
  }

  /** Creates {@code directory} and its ancestors below {@code base}, and follows no link. */
  public static Path createBelow(Path base, Path directory) throws IOException {
    if (!directory.startsWith(base) || !directory.equals(directory.normalize())) {
      throw new IOException("%s is not a normalized path below %s".formatted(directory, base));
    }
    Path current = base;
    for (int index = base.getNameCount(); index < directory.getNameCount(); index++) {
      current = current.resolve(directory.getName(index));
      if (!Files.exists(current, NOFOLLOW_LINKS)) {
        createPublic(current);
      } else if (!Files.isDirectory(current, NOFOLLOW_LINKS)) {
        throw new IOException(base.relativize(current) + " exists and is not a directory");
      }
    }
    return directory;
  }

  /**
   * Creates the file or directory {@code mountPoint} below {@code base}, and follows no link. It
   * replaces an empty one of the other type, which an earlier stage of the task may have needed.
   */
  public static void createMountPoint(Path base, Path mountPoint, boolean isFile)
      throws IOException {
    createBelow(base, Objects.requireNonNull(mountPoint.getParent()));
    if (isFile
        ? Files.isDirectory(mountPoint, NOFOLLOW_LINKS)
        : Files.isRegularFile(mountPoint, NOFOLLOW_LINKS) && Files.size(mountPoint) == 0) {
      Files.delete(mountPoint);
    }
    if (!isFile) {
      createBelow(base, mountPoint);
    } else if (!Files.isRegularFile(mountPoint, NOFOLLOW_LINKS)) {
      Files.createFile(mountPoint);
    }
  }

  /**
   * Gives {@code action} a path to {@code relativePath} whose directory a running task cannot
   * redirect. It follows no link, and opens no file, which could be a FIFO.
   */
  static void accessBelow(Linux.DirectoryHandle base, Path relativePath, PathAction action)
      throws IOException {
    String name = relativePath.getName(0).toString();
    if (relativePath.getNameCount() == 1) {
      action.accessPath(base.resolveFile(name));
      return;
    } else if (!Files.isDirectory(base.resolveFile(name), NOFOLLOW_LINKS)) {
      throw new NotDirectoryException(name);
    }
    try (Linux.DirectoryHandle child = base.openEntry(name)) {
      accessBelow(child, relativePath.subpath(1, relativePath.getNameCount()), action);
    }
  }

  /** Unlike a recursive walk, rm handles any depth and paths of any length. */
  public static void deleteTree(Path path) throws IOException {
    if (Files.exists(path, NOFOLLOW_LINKS)) {
      deleteTrees(List.of(path));
    }
  }

  /** Uses one process, which continues after an error. */
  static void deleteTrees(List<Path> paths) throws IOException {
    if (!paths.isEmpty()) {
      List<String> command = new ArrayList<>(List.of("rm", "-rf", "--one-file-system", "--"));
      paths.forEach(path -> command.add(path.toString()));
      Programs.runProgram(command);
    }
  }
}
