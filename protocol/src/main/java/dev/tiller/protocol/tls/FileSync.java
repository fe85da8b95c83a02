package dev.tiller.protocol.tls;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;

/** Makes existing files durable. Programs such as cp and scp leave them in the page cache. */
public final class FileSync {
  private FileSync() {}

  /** Syncs one file or directory, but not its name. */
  public static void syncPath(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /**
   * Syncs {@code path}, the entries directly in it if it is a directory, and every directory that
   * leads to them. Has no effect if {@code path} does not exist.
   */
  public static void syncWithAncestors(Path path) throws IOException {
    Set<Path> paths = new LinkedHashSet<>();
    if (Files.isDirectory(path) && Files.isReadable(path)) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
        for (Path entry : entries) {
          addWithAncestors(entry, paths);
        }
      }
    }
    addWithAncestors(path, paths);
    for (Path existing : paths) {
      try {
        syncPath(existing);
      } catch (IOException e) {
        // Unreadable directories and read-only file systems, such as squashfs, cannot be synced.
        if (Files.isReadable(existing) && Files.isWritable(existing)) {
          throw new IOException("cannot sync %s: %s".formatted(existing, e.getMessage()), e);
        }
      }
    }
  }

  /** Adds the ancestors of both a symbolic link and its target. Opening a pipe would block. */
  private static void addWithAncestors(Path path, Set<Path> paths) throws IOException {
    if (!Files.isRegularFile(path) && !Files.isDirectory(path)) {
      return;
    }
    try {
      for (Path start : new Path[] {path.toRealPath(), path.toAbsolutePath()}) {
        for (Path current = start; current != null; current = current.getParent()) {
          paths.add(current);
        }
      }
    } catch (NoSuchFileException _) {
      // A temporary file of another process has been renamed meanwhile.
    }
  }
}
