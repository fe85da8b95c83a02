package dev.tiller.server.consensus.storage;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import dev.tiller.server.consensus.model.SnapshotDescriptor;
import dev.tiller.server.consensus.storage.DiskHook.Target;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/** Keeps the latest snapshot. Its file is a header, an opaque body and the body's CRC-32C. */
public final class SnapshotStore {
  private static final String SUFFIX = ".snapshot";
  private static final int BUFFER_BYTES = 64 << 10;

  private final Disk disk;
  private volatile @Nullable Snapshot latest;

  /** A durable file whose body starts at {@code bodyOffset}. */
  public record Snapshot(
      SnapshotDescriptor descriptor,
      Path file,
      int bodyOffset,
      long bodyBytes,
      long writtenWallMillis) {
    public long getIndex() {
      return descriptor.getPosition().getIndex();
    }
  }

  SnapshotStore(Disk disk) {
    this.disk = disk;
  }

  public @Nullable Snapshot getLatest() {
    return latest;
  }

  /** Returns the descriptor of the latest snapshot; its index is 0 if there is none. */
  public SnapshotDescriptor getDescriptor() {
    Snapshot snapshot = latest;
    return snapshot == null ? SnapshotDescriptor.getDefaultInstance() : snapshot.descriptor();
  }

  /** Writes a temporary file, which the caller must publish or abandon. */
  public Snapshot writeSnapshot(SnapshotDescriptor descriptor, FileContent body)
      throws IOException {
    byte[] header = FileHeader.SNAPSHOT.encodeHeader(descriptor.toByteArray()).array();
    Path file =
        disk.writeTemporaryFile(
            Target.SNAPSHOT,
            output -> {
              output.write(header);
              var checksum = new CRC32C();
              try (var bodyOutput =
                  new BufferedOutputStream(
                      new CheckedOutputStream(output, checksum), BUFFER_BYTES)) {
                body.writeTo(bodyOutput);
              }
              output.write(Ints.toByteArray((int) checksum.getValue()));
            });
    return new Snapshot(
        descriptor,
        file,
        header.length,
        Files.size(file) - header.length - Integer.BYTES,
        System.currentTimeMillis());
  }

  /** Like {@link #writeSnapshot}, from the bytes of another server's file, which it verifies. */
  public Snapshot downloadSnapshot(FileContent fileContent) throws IOException {
    Path file = disk.writeTemporaryFile(Target.SNAPSHOT, fileContent);
    try {
      return verifyFile(file);
    } catch (IOException e) {
      Files.delete(file);
      throw e;
    }
  }

  public synchronized void publishSnapshot(Snapshot pending) throws IOException {
    Path file = disk.publishFile(pending.file(), "%016d%s".formatted(pending.getIndex(), SUFFIX));
    Snapshot previous = latest;
    latest =
        new Snapshot(
            pending.descriptor(),
            file,
            pending.bodyOffset(),
            pending.bodyBytes(),
            pending.writtenWallMillis());
    if (previous != null && !previous.file().equals(file)) {
      disk.deleteDurably(previous.file());
    }
  }

  public void abandonSnapshot(Snapshot pending) throws IOException {
    Files.deleteIfExists(pending.file());
  }

  public InputStream openBody(Snapshot snapshot) throws IOException {
    FileChannel channel = FileChannel.open(snapshot.file()).position(snapshot.bodyOffset());
    return new BufferedInputStream(
        ByteStreams.limit(Channels.newInputStream(channel), snapshot.bodyBytes()), BUFFER_BYTES);
  }

  /**
   * Reads up to {@code maxBytes} of the file for another server. The read at offset 0 verifies the
   * whole file, because only its owner can replace a corrupt one.
   */
  public ByteBuffer readChunk(long index, long offset, int maxBytes) throws IOException {
    Snapshot snapshot = latest;
    if (snapshot == null || snapshot.getIndex() != index || offset < 0) {
      throw new IOException("no snapshot has index=%d and offset=%d".formatted(index, offset));
    }
    if (offset == 0) {
      verifyFile(snapshot.file());
    }
    try (FileChannel channel = FileChannel.open(snapshot.file())) {
      return Disk.readBytes(channel, offset, Math.clamp(channel.size() - offset, 0, maxBytes));
    }
  }

  /** Verifies the newest file and deletes older ones. */
  void loadLatestSnapshot() throws IOException {
    List<Path> files = disk.listFiles(SUFFIX);
    if (!files.isEmpty()) {
      latest = verifyFile(files.getLast());
      for (Path file : files.subList(0, files.size() - 1)) {
        disk.deleteDurably(file);
      }
    }
  }

  void discardFiles() throws IOException {
    latest = null;
    for (Path file : disk.listFiles(SUFFIX)) {
      disk.discardFile(file);
    }
  }

  private static Snapshot verifyFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      byte[] payload = FileHeader.SNAPSHOT.readPayload(channel, file);
      int bodyOffset = FileHeader.computeSize(payload.length);
      long checksumOffset = channel.size() - Integer.BYTES;
      var checksum = new CRC32C();
      for (long offset = bodyOffset; offset < checksumOffset; offset += BUFFER_BYTES) {
        checksum.update(
            Disk.readBytes(channel, offset, (int) Math.min(BUFFER_BYTES, checksumOffset - offset)));
      }
      if (checksumOffset < bodyOffset
          || Disk.readBytes(channel, checksumOffset, Integer.BYTES).getInt()
              != (int) checksum.getValue()) {
        throw new CorruptionException("%s fails its checksum".formatted(file));
      }
      return new Snapshot(
          SnapshotDescriptor.parseFrom(payload),
          file,
          bodyOffset,
          checksumOffset - bodyOffset,
          Files.getLastModifiedTime(file).toMillis());
    }
  }
}
