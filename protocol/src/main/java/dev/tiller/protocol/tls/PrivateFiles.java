package dev.tiller.protocol.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Writes files that only their owner can read. */
public final class PrivateFiles {
  /** Fills an existing, empty file. */
  public interface ContentWriter {
    void writeContent(Path temporaryFile) throws IOException;
  }

  private PrivateFiles() {}

  /** Durably creates {@code directory} and its missing parents with mode 0700. */
  public static void createDirectories(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      return;
    }
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    FileSync.syncWithAncestors(directory);
  }

  public static void writeString(Path file, String content) throws IOException {
    writeBytes(file, content.getBytes(UTF_8));
  }

  public static void writeBytes(Path file, byte[] content) throws IOException {
    writeFile(file, temporaryFile -> Files.write(temporaryFile, content));
  }

  /**
   * Replaces {@code file} atomically and durably with a file of mode 0600, unless {@code writer}
   * throws.
   */
  public static void writeFile(Path file, ContentWriter writer) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    createDirectories(directory);
    Path temporaryFile =
        Files.createTempFile(
            directory,
            "." + file.getFileName(),
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      writer.writeContent(temporaryFile);
      FileSync.syncPath(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    FileSync.syncPath(directory);
  }
}
