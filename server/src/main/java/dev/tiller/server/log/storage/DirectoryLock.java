package dev.tiller.server.log.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tiller.protocol.tls.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Excludes other users of a data directory, in this process and in others. */
public final class DirectoryLock implements Closeable {
  static final String FILE_NAME = "lock";

  /** Closing any descriptor of a file drops the process's POSIX lock, so none is opened twice. */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final FileChannel channel;

  private DirectoryLock(Path directory, FileChannel channel) {
    this.directory = directory;
    this.channel = channel;
  }

  /** Creates {@code directory} durably if it is missing. */
  public static DirectoryLock acquireLock(Path directory) throws IOException {
    PrivateFiles.createDirectories(directory);
    Path realDirectory = directory.toRealPath();
    if (LOCKED_DIRECTORIES.add(realDirectory)) {
      boolean isLocked = false;
      try {
        FileChannel channel = FileChannel.open(realDirectory.resolve(FILE_NAME), CREATE, WRITE);
        isLocked = channel.tryLock() != null;
        if (isLocked) {
          return new DirectoryLock(realDirectory, channel);
        }
        channel.close();
      } finally {
        if (!isLocked) {
          LOCKED_DIRECTORIES.remove(realDirectory);
        }
      }
    }
    throw new IOException("a running server uses %s; stop it first".formatted(directory));
  }

  @Override
  public void close() {
    if (channel.isOpen()) {
      try {
        channel.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      LOCKED_DIRECTORIES.remove(directory);
    }
  }
}
