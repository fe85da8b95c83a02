package dev.tiller.server.log.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.tiller.core.state.RandomAccessBytes;
import dev.tiller.protocol.tls.FileSync;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of the local file system, with its mark in a mapped file on a tmpfs. */
public final class LocalDisk implements Disk {
  public static final Path DEFAULT_MARK_DIRECTORY = Path.of("/dev/shm");

  private static final Logger logger = LoggerFactory.getLogger(LocalDisk.class);

  private static final String DISCARDED_DIRECTORY = "discarded";

  private final Path directory;
  private final MarkFile markFile;
  private final MarkFile counterFile;
  private final Path tokenFile;
  private boolean hasPreservedFiles;
  private volatile boolean allowsMarkInProcess;
  private volatile @Nullable ByteBuffer markInProcess;

  /**
   * {@code directory} must exist. {@code markDirectory} may be shared by servers, whose marks
   * differ in {@code incarnation}.
   */
  public LocalDisk(Path directory, Path markDirectory, long incarnation) throws IOException {
    this.directory = directory;
    tokenFile = getTokenFile(directory);
    markFile = new MarkFile(markDirectory, directory, incarnation, ".mark");
    counterFile = new MarkFile(markDirectory, directory, incarnation, ".counter");
  }

  /** Returns the file whose random content lets the server of {@code directory} found a cluster. */
  public static Path getTokenFile(Path directory) {
    return directory.resolveSibling("bootstrap-token");
  }

  /** Lets a running server keep its mark in its own memory if the mark's directory is full. */
  public void allowMarkInProcess() {
    allowsMarkInProcess = true;
  }

  /** Opens or creates the counter, which is kept beside the mark. */
  public FrameCounter openFrameCounter() {
    try {
      ByteBuffer stored = counterFile.open();
      return new FrameCounter(
          stored == null || stored.limit() < FrameCounter.SIZE_BYTES
              ? counterFile.create(new byte[FrameCounter.SIZE_BYTES])
              : stored);
    } catch (IOException e) {
      logger.warn("cannot store the frame counter, so it ends with this process: {}", e.toString());
      return FrameCounter.createInHeap();
    }
  }

  /** Deletes the mark and the frame counter, as a reboot does. */
  public void deleteVolatileFiles() throws IOException {
    markFile.delete();
    counterFile.delete();
  }

  @Override
  public void syncDirectory() throws IOException {
    FileSync.syncPath(directory);
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> directory.relativize(file).toString())
          .filter(
              name -> !name.equals(DirectoryLock.FILE_NAME) && !name.equals(DISCARDED_DIRECTORY))
          .sorted()
          .toList();
    }
  }

  @Override
  public File openFile(String name) throws IOException {
    return new LocalFile(name, FileChannel.open(directory.resolve(name), READ, WRITE));
  }

  @Override
  public File createFile(String name) throws IOException {
    return new LocalFile(
        name,
        FileChannel.open(
            directory.resolve(name),
            Set.of(CREATE, TRUNCATE_EXISTING, READ, WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))));
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    Files.move(directory.resolve(name), directory.resolve(newName), ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.delete(directory.resolve(name));
  }

  @Override
  public synchronized void preserveFile(String name) throws IOException {
    FileSync.syncWithAncestors(
        Files.copy(
            directory.resolve(name), prepareDiscardedDirectory().resolve(name), REPLACE_EXISTING));
  }

  /** A rename needs no space, and no read of the file. */
  @Override
  public synchronized void discardFile(String name) throws IOException {
    Path discardedDirectory = prepareDiscardedDirectory();
    Files.move(directory.resolve(name), discardedDirectory.resolve(name), ATOMIC_MOVE);
    FileSync.syncPath(discardedDirectory);
  }

  /** The first call deletes the files that an earlier process has preserved. */
  private Path prepareDiscardedDirectory() throws IOException {
    Path discardedDirectory = Files.createDirectories(directory.resolve(DISCARDED_DIRECTORY));
    if (!hasPreservedFiles) {
      MoreFiles.deleteDirectoryContents(discardedDirectory);
      hasPreservedFiles = true;
    }
    return discardedDirectory;
  }

  @Override
  public long getModifiedWallMillis(String name) throws IOException {
    return Files.getLastModifiedTime(directory.resolve(name)).toMillis();
  }

  @Override
  public @Nullable ByteBuffer openMark() throws IOException {
    return markInProcess == null ? markFile.open() : markInProcess;
  }

  @Override
  public ByteBuffer createMark(byte[] content) throws IOException {
    markInProcess = null;
    try {
      return markFile.create(content);
    } catch (IOException e) {
      if (!allowsMarkInProcess) {
        throw e;
      }
      // The next process would take an earlier mark for the end of the acknowledged entries.
      markFile.delete();
      logger.warn(
          "cannot store the high-water mark, so a restart counts as a reboot: {}", e.toString());
      ByteBuffer mark = ByteBuffer.allocateDirect(content.length).put(0, content);
      markInProcess = mark;
      return mark;
    }
  }

  @Override
  public void deleteMark() throws IOException {
    markInProcess = null;
    markFile.delete();
  }

  @Override
  public long readTokenHash() throws IOException {
    return Files.exists(tokenFile)
        ? Hashing.sha256().hashBytes(Files.readAllBytes(tokenFile)).asLong()
        : 0;
  }

  @Override
  public void deleteToken() throws IOException {
    if (Files.deleteIfExists(tokenFile)) {
      FileSync.syncPath(tokenFile.resolveSibling("."));
    }
  }

  private record LocalFile(String name, FileChannel channel) implements File {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void fillBuffer(long offset, ByteBuffer buffer) throws IOException {
      long endOffset = offset + buffer.remaining();
      try {
        while (buffer.hasRemaining()) {
          if (channel.read(buffer, endOffset - buffer.remaining()) < 0) {
            throw new EOFException("the file ends before offset " + endOffset);
          }
        }
      } catch (EOFException | ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        throw new UnreadableFileException(name, e);
      }
    }

    @Override
    public RandomAccessBytes mapBytes(long offset, long length) throws IOException {
      return new MappedFile(channel, offset, length);
    }

    @Override
    public void writeBytes(long offset, ByteBuffer bytes) throws IOException {
      long nextOffset = offset;
      while (bytes.hasRemaining()) {
        nextOffset += channel.write(bytes, nextOffset);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    /** Uses fdatasync, which also stores a change of the file's size. */
    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
