package dev.tiller.server.consensus.storage;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.raft.model.SnapshotInfo;
import dev.tiller.server.consensus.model.SnapshotDescriptor;
import dev.tiller.server.consensus.storage.DiskHook.Target;
import dev.tiller.server.consensus.storage.DurableFiles.TemporaryFile;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Keeps the latest snapshot. Its file is a header, an opaque body and the body's CRC-32C. One
 * thread writes and reads the files; any thread may call {@link #getLatest}.
 */
public final class SnapshotStore {
  private static final String SUFFIX = ".snapshot";
  private static final int BUFFER_BYTES = 64 << 10;

  private final DurableFiles directory;
  private final Disk disk;
  private volatile Snapshot latest = Snapshot.NONE;
  private boolean isClosed;

  /** A durable file whose body starts at {@code bodyOffset}. */
  public record Snapshot(SnapshotInfo info, int bodyOffset, long bodyBytes) {
    static final Snapshot NONE = new Snapshot(SnapshotInfo.getDefaultInstance(), 0, 0);

    /** Returns 0 if there is no snapshot. */
    public long getIndex() {
      return info.getPosition().getIndex();
    }

    public long getFileBytes() {
      return bodyOffset + bodyBytes + Integer.BYTES;
    }

    private String getName() {
      return "%016d%s".formatted(getIndex(), SUFFIX);
    }
  }

  /** A copy of another server's file. Closing it deletes the copy unless it was published. */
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
      Snapshot snapshot = verifyFile(file.getFile(), "the fetched snapshot");
      publishFile(file, snapshot);
      return snapshot.info();
    }

    @Override
    public void close() throws IOException {
      file.deleteIfUnpublished();
    }
  }

  SnapshotStore(DurableFiles directory) {
    this.directory = directory;
    disk = directory.getDisk();
  }

  public Snapshot getLatest() {
    return latest;
  }

  public void writeSnapshot(SnapshotInfo info, FileContent body) throws IOException {
    SnapshotDescriptor descriptor =
        SnapshotDescriptor.newBuilder()
            .setPosition(info.getPosition())
            .setMembership(info.getMembership())
            .build();
    byte[] header = FileHeader.SNAPSHOT.encodeHeader(descriptor.toByteArray()).array();
    TemporaryFile file = directory.createTemporaryFile(Target.SNAPSHOT);
    try {
      file.write(header);
      var checksum = new CRC32C();
      try (var output =
          new BufferedOutputStream(new CheckedOutputStream(file, checksum), BUFFER_BYTES)) {
        body.writeTo(output);
      }
      long bodyBytes = file.getFile().getSize() - header.length;
      file.write(Ints.toByteArray((int) checksum.getValue()));
      publishFile(file, new Snapshot(info, header.length, bodyBytes));
    } finally {
      file.deleteIfUnpublished();
    }
  }

  public Download beginDownload() throws IOException {
    return new Download(directory.createTemporaryFile(Target.SNAPSHOT));
  }

  /** A read of the result throws once {@code isCancelled} holds. */
  public InputStream openBody(Snapshot snapshot, BooleanSupplier isCancelled) throws IOException {
    return new BufferedInputStream(
        new BodyStream(disk.openFile(snapshot.getName()), snapshot, isCancelled), BUFFER_BYTES);
  }

  /**
   * Reads up to {@code maxBytes} of the file for another server. The read at offset 0 verifies the
   * whole file, because only its owner can replace a corrupt one.
   */
  public ByteString readChunk(Snapshot snapshot, long offset, int maxBytes) throws IOException {
    try (Disk.File file = disk.openFile(snapshot.getName())) {
      if (offset == 0) {
        verifyFile(file, snapshot.getName());
      }
      return UnsafeByteOperations.unsafeWrap(
          file.readBytes(offset, Math.clamp(snapshot.getFileBytes() - offset, 0, maxBytes)));
    }
  }

  /** Keeps a copy of the latest snapshot for inspection. */
  public void preserveLatest() throws IOException {
    disk.preserveFile(latest.getName());
  }

  /** Returns when the latest snapshot was written, or 0 if there is none. */
  long readWrittenWallMillis() throws IOException {
    return latest.getIndex() == 0 ? 0 : disk.getModifiedWallMillis(latest.getName());
  }

  /** Verifies the newest file and deletes older ones. */
  void loadLatestSnapshot() throws IOException {
    List<String> names = directory.listFiles(SUFFIX);
    if (!names.isEmpty()) {
      try (Disk.File file = disk.openFile(names.getLast())) {
        latest = verifyFile(file, names.getLast());
      }
      for (String name : names.subList(0, names.size() - 1)) {
        directory.deleteFile(name);
      }
    }
  }

  void discardFiles() throws IOException {
    for (String name : directory.listFiles(SUFFIX)) {
      directory.discardFile(name);
    }
  }

  /** A snapshot that is in progress must not appear in a directory that has been opened again. */
  synchronized void close() {
    isClosed = true;
  }

  private synchronized void publishFile(TemporaryFile file, Snapshot snapshot) throws IOException {
    Snapshot previous = latest;
    if (isClosed || snapshot.getIndex() < previous.getIndex()) {
      throw new IOException("the snapshot at index %d is obsolete".formatted(snapshot.getIndex()));
    }
    file.publishAs(snapshot.getName());
    latest = snapshot;
    if (previous.getIndex() != 0 && previous.getIndex() != snapshot.getIndex()) {
      directory.deleteFile(previous.getName());
    }
  }

  private static Snapshot verifyFile(Disk.File file, String name) throws IOException {
    byte[] payload = FileHeader.SNAPSHOT.readPayload(file, name);
    int bodyOffset = FileHeader.computeSize(payload.length);
    long checksumOffset = file.getSize() - Integer.BYTES;
    var checksum = new CRC32C();
    for (long offset = bodyOffset; offset < checksumOffset; offset += BUFFER_BYTES) {
      checksum.update(
          file.readBytes(offset, (int) Math.min(BUFFER_BYTES, checksumOffset - offset)));
    }
    if (checksumOffset < bodyOffset
        || file.readBytes(checksumOffset, Integer.BYTES).getInt() != (int) checksum.getValue()) {
      throw new CorruptionException("%s fails its checksum".formatted(name));
    }
    SnapshotDescriptor descriptor = SnapshotDescriptor.parseFrom(payload);
    SnapshotInfo info =
        SnapshotInfo.newBuilder()
            .setPosition(descriptor.getPosition())
            .setMembership(
                descriptor.hasLegacyMembership()
                    ? LegacyFormat.toMembership(
                        descriptor.getLegacyMembership(), descriptor.getPosition())
                    : descriptor.getMembership())
            .build();
    return new Snapshot(info, bodyOffset, checksumOffset - bodyOffset);
  }

  private static final class BodyStream extends InputStream {
    private final Disk.File file;
    private final BooleanSupplier isCancelled;
    private final long endOffset;
    private long offset;

    BodyStream(Disk.File file, Snapshot snapshot, BooleanSupplier isCancelled) {
      this.file = file;
      this.isCancelled = isCancelled;
      offset = snapshot.bodyOffset();
      endOffset = offset + snapshot.bodyBytes();
    }

    @Override
    public int read() throws IOException {
      return offset == endOffset ? -1 : Byte.toUnsignedInt(file.readBytes(offset++, 1).get());
    }

    @Override
    public int read(byte[] bytes, int start, int maxLength) throws IOException {
      if (isCancelled.getAsBoolean()) {
        throw new InterruptedIOException("the read was cancelled");
      }
      if (offset == endOffset) {
        return -1;
      }
      int length = (int) Math.min(maxLength, endOffset - offset);
      ByteBuffer content = file.readBytes(offset, length);
      content.get(bytes, start, length);
      offset += length;
      return length;
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
