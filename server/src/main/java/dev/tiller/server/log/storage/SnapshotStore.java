package dev.tiller.server.log.storage;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.raft.model.SnapshotInfo;
import dev.tiller.server.log.model.SnapshotPart;
import dev.tiller.server.log.storage.DiskHook.Target;
import dev.tiller.server.log.storage.DurableFiles.TemporaryFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the latest snapshot, whose body is opaque. One thread writes and reads the files; any
 * thread may call {@link #getLatest}.
 */
public final class SnapshotStore {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotStore.class);
  private static final int READ_BYTES = 256 << 10;

  private final DurableFiles directory;
  private final Disk disk;
  private final DetachedSegments detachedSegments;
  private volatile StoredSnapshot latest = StoredSnapshot.NONE;
  private boolean isClosed;

  // The snapshot that was last verified for a peer, and the checksum of its whole body.
  private StoredSnapshot verified = StoredSnapshot.NONE;
  private int verifiedChecksum;

  private interface Publication {
    void publishFiles() throws IOException;
  }

  /** A copy of another server's snapshot. Closing it deletes the copy unless it was published. */
  public final class Download implements Closeable {
    private final TemporaryFile file;

    private Download(TemporaryFile file) {
      this.file = file;
    }

    public void appendChunk(ByteString chunk) throws IOException {
      chunk.writeTo(file);
    }

    /** Verifies the copy, and makes it the latest snapshot. */
    public SnapshotInfo publishSnapshot() throws IOException {
      StoredSnapshot snapshot =
          StoredSnapshot.verifyFiles(disk, file.getFile(), "the fetched snapshot", null);
      replaceLatest(snapshot, () -> file.publishAs(snapshot.getName()));
      return snapshot.info();
    }

    @Override
    public void close() throws IOException {
      file.deleteIfUnpublished();
    }
  }

  SnapshotStore(DurableFiles directory, DetachedSegments detachedSegments) {
    this.detachedSegments = detachedSegments;
    this.directory = directory;
    disk = directory.getDisk();
  }

  public StoredSnapshot getLatest() {
    return latest;
  }

  public void writeSnapshot(SnapshotInfo info, SnapshotContent body) throws IOException {
    var output = new SnapshotOutput(directory, info, latest.getIndex(), listReusableParts());
    try {
      body.writeTo(output);
      StoredSnapshot snapshot = output.finishBody();
      replaceLatest(snapshot, () -> output.publishFiles(snapshot));
    } finally {
      output.deleteUnpublishedFiles();
    }
    try {
      output.getAfterPublication().run();
    } catch (IOException e) {
      logger.warn("cannot map the snapshot, so its chunks stay where they are: {}", e.toString());
    }
  }

  public Download beginDownload() throws IOException {
    return new Download(directory.createTemporaryFile(Target.SNAPSHOT));
  }

  /**
   * Returns the newest snapshot of a directory that is not open yet, or null unless it has parts,
   * whose random ids identify it. Changes nothing.
   */
  public static @Nullable MappedSnapshot mapUnverifiedSnapshot(Disk disk) throws IOException {
    List<String> names =
        disk.listFiles().stream().filter(name -> name.endsWith(StoredSnapshot.SUFFIX)).toList();
    if (names.isEmpty()) {
      return null;
    }
    try (Disk.File file = disk.openFile(names.getLast())) {
      StoredSnapshot snapshot = StoredSnapshot.readHeader(file, names.getLast());
      return snapshot.parts().isEmpty() ? null : snapshot.mapBody(disk);
    }
  }

  public MappedSnapshot mapBody(StoredSnapshot snapshot) throws IOException {
    return snapshot.mapBody(disk);
  }

  /** Reads the next bytes of the body, or none at its end. */
  public ByteString readBody(StoredSnapshot snapshot, long bodyOffset) throws IOException {
    return bodyOffset == snapshot.getBodyBytes()
        ? ByteString.EMPTY
        : UnsafeByteOperations.unsafeWrap(snapshot.readBody(disk, bodyOffset, READ_BYTES));
  }

  /**
   * Reads up to {@code maxBytes} of the snapshot, as a single file, for another server. The read at
   * offset 0 verifies all files, because only their owner can replace a corrupt one.
   */
  public ByteString readChunk(StoredSnapshot snapshot, long offset, int maxBytes)
      throws IOException {
    if (offset == 0 || !snapshot.equals(verified)) {
      var checksum = new CRC32C();
      verifyFiles(snapshot.getName(), checksum);
      verified = snapshot;
      verifiedChecksum = (int) checksum.getValue();
    }
    byte[] header = StoredSnapshot.encodeHeader(snapshot.info(), List.of());
    long bodyBytes = snapshot.getBodyBytes();
    ByteBuffer chunk =
        ByteBuffer.allocate(Math.clamp(snapshot.getTransferBytes() - offset, 0, maxBytes));
    while (chunk.hasRemaining()) {
      long bodyOffset = offset + chunk.position() - header.length;
      if (bodyOffset < 0) {
        chunk.put(header[(int) bodyOffset + header.length]);
      } else if (bodyOffset < bodyBytes) {
        chunk.put(snapshot.readBody(disk, bodyOffset, chunk.remaining()));
      } else {
        chunk.put(Ints.toByteArray(verifiedChecksum)[(int) (bodyOffset - bodyBytes)]);
      }
    }
    return UnsafeByteOperations.unsafeWrap(chunk.array());
  }

  /** Keeps a copy of the latest snapshot for inspection. */
  public void preserveLatest() throws IOException {
    disk.preserveFile(latest.getName());
    for (String name : latest.listPartNames()) {
      disk.preserveFile(name);
    }
  }

  /** Returns when the latest snapshot was written, or 0 if there is none. */
  long readWrittenWallMillis() throws IOException {
    return latest.getIndex() == 0 ? 0 : disk.getModifiedWallMillis(latest.getName());
  }

  /** Verifies the newest snapshot and deletes the files of all others. */
  void loadLatestSnapshot() throws IOException {
    List<String> names = directory.listFiles(StoredSnapshot.SUFFIX);
    if (!names.isEmpty()) {
      latest = verifyFiles(names.getLast(), null);
      deleteObsoleteFiles();
    }
  }

  /** Parts stay until there is a valid snapshot, so that an operator can restore a lost file. */
  void discardFiles() throws IOException {
    for (String name : directory.listFiles(StoredSnapshot.SUFFIX)) {
      directory.discardFile(name);
    }
  }

  /** A snapshot that is in progress must not appear in a directory that has been opened again. */
  synchronized void close() {
    isClosed = true;
  }

  /** A snapshot that reused a deleted or damaged part would be damaged from the start. */
  private List<SnapshotPart> listReusableParts() {
    try {
      for (SnapshotPart part : latest.parts()) {
        StoredSnapshot.verifyPart(disk, part, latest.getName(), null);
      }
      return latest.parts();
    } catch (IOException e) {
      logger.warn("the next snapshot reuses no part: {}", e.toString());
      return List.of();
    }
  }

  private synchronized void replaceLatest(StoredSnapshot snapshot, Publication publication)
      throws IOException {
    if (isClosed || snapshot.getIndex() < latest.getIndex()) {
      throw new IOException("the snapshot at index %d is obsolete".formatted(snapshot.getIndex()));
    }
    detachedSegments.discardFiles();
    publication.publishFiles();
    latest = snapshot;
    verified = StoredSnapshot.NONE;
    deleteObsoleteFiles();
  }

  /** A failed publication may have left a later snapshot, which must not outlast its parts. */
  private void deleteObsoleteFiles() throws IOException {
    for (String name : directory.listFiles(StoredSnapshot.SUFFIX)) {
      if (!name.equals(latest.getName())) {
        directory.deleteFile(name);
      }
    }
    List<String> partNames = latest.listPartNames();
    for (String name : directory.listFiles(StoredSnapshot.PART_SUFFIX)) {
      if (!partNames.contains(name)) {
        disk.deleteFile(name);
      }
    }
  }

  private StoredSnapshot verifyFiles(String name, @Nullable CRC32C bodyChecksum)
      throws IOException {
    try (Disk.File file = disk.openFile(name)) {
      return StoredSnapshot.verifyFiles(disk, file, name, bodyChecksum);
    }
  }
}
