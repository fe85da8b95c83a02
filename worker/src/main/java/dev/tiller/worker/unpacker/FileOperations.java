package dev.tiller.worker.unpacker;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Operations on files that take several system calls. */
final class FileOperations {
  private static final String TEMPORARY_NAME = ".tiller-temporary";

  private FileOperations() {}

  static Path getParent(Path path) {
    return requireNonNull(path.getParent());
  }

  static void writeDurably(Path file, byte[] content) throws IOException {
    Path temporary = file.resolveSibling(TEMPORARY_NAME);
    Files.deleteIfExists(temporary);
    syncFile(Files.write(temporary, content));
    Files.move(temporary, file, ATOMIC_MOVE);
    syncFile(getParent(file));
  }

  /** Also accepts a directory. */
  static void syncFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static void syncFileSystem(Path path) throws IOException {
    Subprocesses.runCommand("sync", "--file-system", "--", path.toString());
  }

  /** {@code target} never has partial content, even if it is on another mount. */
  static void moveAtomically(Path source, Path target) throws IOException {
    try {
      Files.move(source, target, ATOMIC_MOVE);
    } catch (AtomicMoveNotSupportedException _) {
      Path temporary = target.resolveSibling(TEMPORARY_NAME);
      Files.copy(source, temporary, COPY_ATTRIBUTES, REPLACE_EXISTING, NOFOLLOW_LINKS);
      if (Files.isRegularFile(temporary, NOFOLLOW_LINKS)) {
        syncFile(temporary);
      }
      Files.move(temporary, target, ATOMIC_MOVE);
    }
  }

  /** A hard link cannot lead to another mount. */
  static void linkOrCopy(Path source, Path target) throws IOException {
    try {
      Files.createLink(target, source);
    } catch (FileSystemException _) {
      Files.copy(source, target, COPY_ATTRIBUTES, NOFOLLOW_LINKS);
    }
  }

  /** Returns {@code root} and its descendants, each before its parent, and follows no link. */
  static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return new ArrayList<>(paths.toList()).reversed();
    }
  }

  static void deleteTree(Path root) throws IOException {
    if (Files.exists(root, NOFOLLOW_LINKS)) {
      for (Path path : listTree(root)) {
        Files.delete(path);
      }
    }
  }
}
