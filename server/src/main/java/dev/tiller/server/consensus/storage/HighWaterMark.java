package dev.tiller.server.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import dev.tiller.server.consensus.model.LogPosition;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Records in volatile storage what the disk has confirmed, before that is acknowledged. The mark
 * survives a crash of the process but not of the machine, and does not roll back with the disk.
 *
 * <p>Each update is one aligned store to a mapped file, so it needs no system call and a kill
 * cannot tear it. Updates have no effect until the mark exists.
 */
final class HighWaterMark {
  private static final long MAGIC_AND_VERSION = 0x544c484d_00000001L; // TLHM
  private static final int TOKEN_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 16;
  private static final int POSITION_OFFSET = 24;
  private static final int FILE_BYTES = 32;
  private static final int ROOT_USER_ID = 0;

  /** A position is its index in the high bits, and the low bits of its term. */
  private static final int TERM_BITS = 18;

  private static final long TERM_MASK = (1L << TERM_BITS) - 1;
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final Path markDirectory;
  private final String namePrefix;
  private Path file;
  private volatile @Nullable ByteBuffer mapping;

  HighWaterMark(Path markDirectory, Path dataDirectory) throws IOException {
    this.markDirectory = Files.createDirectories(markDirectory);
    String pathHash =
        Hashing.sha256().hashString(dataDirectory.toRealPath().toString(), UTF_8).toString();
    namePrefix = "tiller-" + pathHash.substring(0, 32);
    file = markDirectory.resolve(namePrefix + ".mark");
    List<Path> trustedFiles = new ArrayList<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(markDirectory, namePrefix + "*.mark")) {
      for (Path candidate : files) {
        if (isTrusted(candidate, dataDirectory)) {
          trustedFiles.add(candidate);
        }
      }
    }
    if (trustedFiles.size() == 1) {
      file = trustedFiles.getFirst();
      ByteBuffer stored = mapFile();
      mapping = stored.getLong(0) == MAGIC_AND_VERSION ? stored : null;
    } else {
      // Servers of different users have run on the directory, and any of their marks may be stale.
      for (Path ambiguousFile : trustedFiles) {
        Files.deleteIfExists(ambiguousFile);
      }
    }
  }

  boolean isPresent() {
    return mapping != null;
  }

  /** Returns the hash of the bootstrap token that this server consumed, or 0. */
  long getTokenHash() {
    return readField(TOKEN_OFFSET);
  }

  long getMetadataSequence() {
    return readField(SEQUENCE_OFFSET);
  }

  long getLogIndex() {
    return readField(POSITION_OFFSET) >>> TERM_BITS;
  }

  boolean matchesLogTerm(long term) {
    return (readField(POSITION_OFFSET) & TERM_MASK) == (term & TERM_MASK);
  }

  void setMetadataSequence(long sequence) {
    writeField(SEQUENCE_OFFSET, sequence);
  }

  void setLogPosition(long term, long index) {
    writeField(POSITION_OFFSET, packPosition(term, index));
  }

  /** Creates or replaces the mark atomically. */
  void create(long tokenHash, long metadataSequence, LogPosition position) throws IOException {
    ByteBuffer content =
        ByteBuffer.allocate(FILE_BYTES)
            .putLong(MAGIC_AND_VERSION)
            .putLong(tokenHash)
            .putLong(metadataSequence)
            .putLong(packPosition(position.getTerm(), position.getIndex()));
    Path temporaryFile = Files.createTempFile(markDirectory, "tiller-", ".tmp");
    try {
      Files.write(temporaryFile, content.array());
      try {
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      } catch (FileSystemException _) {
        // Another user holds the name, and cannot predict a random one.
        file = markDirectory.resolve("%s-%s.mark".formatted(namePrefix, UUID.randomUUID()));
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      }
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    mapping = mapFile();
  }

  void deleteFile() throws IOException {
    if (mapping != null) {
      mapping = null;
      Files.deleteIfExists(file);
    }
  }

  /** Any user may create files in the mark directory, so only two owners are trusted. */
  private static boolean isTrusted(Path file, Path dataDirectory) throws IOException {
    Map<String, Object> attributes;
    try {
      attributes = Files.readAttributes(file, "unix:isRegularFile,size,uid", NOFOLLOW_LINKS);
    } catch (NoSuchFileException _) {
      return false;
    }
    Object ownerId = attributes.get("uid");
    return Boolean.TRUE.equals(attributes.get("isRegularFile"))
        && Long.valueOf(FILE_BYTES).equals(attributes.get("size"))
        && Files.isWritable(file)
        && (Integer.valueOf(ROOT_USER_ID).equals(ownerId)
            || Files.getAttribute(dataDirectory, "unix:uid").equals(ownerId));
  }

  private ByteBuffer mapFile() throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
    }
  }

  private long readField(int offset) {
    ByteBuffer fields = mapping;
    return fields == null ? 0 : (long) LONGS.getVolatile(fields, offset);
  }

  private void writeField(int offset, long value) {
    ByteBuffer fields = mapping;
    if (fields != null) {
      LONGS.setVolatile(fields, offset, value);
    }
  }

  private static long packPosition(long term, long index) {
    return index << TERM_BITS | (term & TERM_MASK);
  }
}
