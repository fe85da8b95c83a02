package dev.tiller.server.consensus.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.common.io.MoreFiles;
import dev.tiller.server.consensus.storage.DiskHook.Target;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** File operations in one data directory. */
final class Disk {
  private static final String TEMPORARY_SUFFIX = ".tmp";
  private static final String DISCARDED_DIRECTORY = "discarded";

  /**
   * A large file is synced at this interval. On ext4, a log write that needs a journal commit waits
   * for all ordered data, and any log write queues behind a large writeback.
   */
  private static final int SYNC_INTERVAL_BYTES = 1 << 20;

  /** Smaller writes share one call of the hook for each sync. */
  private static final int LARGE_WRITE_BYTES = 64 << 10;

  private final Path directory;
  private final DiskHook hook;
  private boolean hasDiscarded;

  Disk(Path directory, DiskHook hook) {
    this.directory = directory;
    this.hook = hook;
  }

  static ByteBuffer readBytes(FileChannel channel, long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("the file ends before offset " + (offset + length));
      }
    }
    return buffer.flip();
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  Path resolveFile(String fileName) {
    return directory.resolve(fileName);
  }

  /** Returns the files that end in {@code suffix}, sorted by name. */
  List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }

  void beginWrite(Target target) throws IOException {
    hook.beforeWrite(target);
  }

  /** Writes a durable file that {@link #publishFile} can name. Leaves no file if it fails. */
  Path writeTemporaryFile(Target target, FileContent content) throws IOException {
    Path file = Files.createTempFile(directory, "", TEMPORARY_SUFFIX);
    boolean isComplete = false;
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      content.writeTo(new SyncingStream(channel, target));
      channel.force(false);
      isComplete = true;
      return file;
    } finally {
      if (!isComplete) {
        Files.deleteIfExists(file);
      }
    }
  }

  /** Renames {@code temporaryFile} atomically and durably. */
  Path publishFile(Path temporaryFile, String fileName) throws IOException {
    Path file = Files.move(temporaryFile, resolveFile(fileName), ATOMIC_MOVE);
    syncDirectory(directory);
    return file;
  }

  void deleteDurably(Path file) throws IOException {
    Files.delete(file);
    syncDirectory(directory);
  }

  void deleteTemporaryFiles() throws IOException {
    for (Path file : listFiles(TEMPORARY_SUFFIX)) {
      Files.delete(file);
    }
  }

  /** Moves a damaged file to a subdirectory, which keeps the files of the latest incident. */
  void discardFile(Path file) throws IOException {
    Files.move(file, prepareDiscardedFile(file), REPLACE_EXISTING);
    syncDirectory(directory);
  }

  /** Like {@link #discardFile}, for a file whose undamaged part stays in use. */
  void discardCopy(Path file) throws IOException {
    Files.copy(file, prepareDiscardedFile(file), REPLACE_EXISTING);
  }

  private Path prepareDiscardedFile(Path file) throws IOException {
    Path discardedDirectory = Files.createDirectories(resolveFile(DISCARDED_DIRECTORY));
    if (!hasDiscarded) {
      MoreFiles.deleteDirectoryContents(discardedDirectory);
      hasDiscarded = true;
    }
    return discardedDirectory.resolve(directory.relativize(file));
  }

  private final class SyncingStream extends OutputStream {
    private final FileChannel channel;
    private final Target target;
    private long unsyncedBytes;

    SyncingStream(FileChannel channel, Target target) {
      this.channel = channel;
      this.target = target;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (unsyncedBytes == 0 || length >= LARGE_WRITE_BYTES) {
        beginWrite(target);
      }
      ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, length);
      while (buffer.hasRemaining()) {
        unsyncedBytes += channel.write(buffer);
      }
      if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
        channel.force(false);
        unsyncedBytes = 0;
      }
    }
  }
}
