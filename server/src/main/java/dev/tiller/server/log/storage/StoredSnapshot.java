package dev.tiller.server.log.storage;

import dev.tiller.core.state.RandomAccessBytes;
import dev.tiller.raft.model.SnapshotInfo;
import dev.tiller.server.log.model.SnapshotDescriptor;
import dev.tiller.server.log.model.SnapshotPart;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The durable files of a snapshot. Its body is the content of {@code parts}, and then the {@code
 * ownBytes} at {@code ownOffset} of its own file, which their CRC-32C follows.
 */
public record StoredSnapshot(
    SnapshotInfo info, List<SnapshotPart> parts, int ownOffset, long ownBytes) {
  static final String SUFFIX = ".snapshot";
  static final String PART_SUFFIX = ".part";
  static final int BUFFER_BYTES = 64 << 10;
  static final StoredSnapshot NONE =
      new StoredSnapshot(SnapshotInfo.getDefaultInstance(), List.of(), 0, 0);

  private static final int READ_BYTES = 256 << 10;

  /** Returns 0 if there is no snapshot. */
  public long getIndex() {
    return info.getPosition().getIndex();
  }

  /** Returns the size of the single file, without parts, that a peer receives. */
  public long getTransferBytes() {
    return encodeHeader(info, List.of()).length + getBodyBytes() + Integer.BYTES;
  }

  long getBodyBytes() {
    return parts.stream().mapToLong(SnapshotPart::getByteCount).sum() + ownBytes;
  }

  String getName() {
    return "%016d%s".formatted(getIndex(), SUFFIX);
  }

  List<String> listPartNames() {
    return parts.stream().map(StoredSnapshot::getPartName).toList();
  }

  static String getPartName(SnapshotPart part) {
    return "%016x%s".formatted(part.getId(), PART_SUFFIX);
  }

  static byte[] encodeHeader(SnapshotInfo info, List<SnapshotPart> parts) {
    SnapshotDescriptor descriptor =
        SnapshotDescriptor.newBuilder()
            .setPosition(info.getPosition())
            .setMembership(info.getMembership())
            .addAllParts(parts)
            .build();
    FileHeader header = parts.isEmpty() ? FileHeader.SNAPSHOT : FileHeader.SNAPSHOT_WITH_PARTS;
    return header.encodeHeader(descriptor.toByteArray()).array();
  }

  /** Reads between 1 and {@code maxBytes} bytes at {@code bodyOffset}, from one of the files. */
  ByteBuffer readBody(Disk disk, long bodyOffset, int maxBytes) throws IOException {
    long offset = bodyOffset;
    for (SnapshotPart part : parts) {
      if (offset < part.getByteCount()) {
        try (Disk.File file = disk.openFile(getPartName(part))) {
          return file.readBytes(offset, (int) Math.min(maxBytes, part.getByteCount() - offset));
        }
      }
      offset -= part.getByteCount();
    }
    try (Disk.File file = disk.openFile(getName())) {
      return file.readBytes(ownOffset + offset, (int) Math.min(maxBytes, ownBytes - offset));
    }
  }

  MappedSnapshot mapBody(Disk disk) throws IOException {
    List<RandomAccessBytes> files = new ArrayList<>();
    for (SnapshotPart part : parts) {
      files.add(mapPart(disk, part));
    }
    files.add(mapRange(disk, getName(), ownOffset, ownBytes));
    return new MappedSnapshot(this, files);
  }

  static RandomAccessBytes mapPart(Disk disk, SnapshotPart part) throws IOException {
    return mapRange(disk, getPartName(part), 0, part.getByteCount());
  }

  private static RandomAccessBytes mapRange(Disk disk, String name, long offset, long length)
      throws IOException {
    try (Disk.File file = disk.openFile(name)) {
      // A mapping beyond the end would extend the file with zeros.
      if (file.getSize() < offset + length) {
        throw new EOFException("%s ends before offset %d".formatted(name, offset + length));
      }
      return file.mapBytes(offset, length);
    }
  }

  /**
   * Checks {@code file} and the parts that it names, and passes the body to {@code bodyChecksum}.
   *
   * @throws CorruptionException if one of them is damaged, or a part is missing
   */
  static StoredSnapshot verifyFiles(
      Disk disk, Disk.File file, String name, @Nullable CRC32C bodyChecksum) throws IOException {
    StoredSnapshot snapshot = readHeader(file, name);
    for (SnapshotPart part : snapshot.parts) {
      verifyPart(disk, part, name, bodyChecksum);
    }
    long checksumOffset = snapshot.ownOffset + snapshot.ownBytes;
    if (snapshot.ownBytes < 0
        || file.readBytes(checksumOffset, Integer.BYTES).getInt()
            != computeChecksum(file, snapshot.ownOffset, checksumOffset, bodyChecksum)) {
      throw new CorruptionException("%s fails its checksum".formatted(name));
    }
    return snapshot;
  }

  static StoredSnapshot readHeader(Disk.File file, String name) throws IOException {
    byte[] payload = FileHeader.SNAPSHOT_WITH_PARTS.readPayload(file, name);
    SnapshotDescriptor descriptor = SnapshotDescriptor.parseFrom(payload);
    int ownOffset = FileHeader.computeSize(payload.length);
    long checksumOffset = file.getSize() - Integer.BYTES;
    SnapshotInfo info =
        SnapshotInfo.newBuilder()
            .setPosition(descriptor.getPosition())
            .setMembership(
                descriptor.hasLegacyMembership()
                    ? LegacyFormat.toMembership(
                        descriptor.getLegacyMembership(), descriptor.getPosition())
                    : descriptor.getMembership())
            .build();
    return new StoredSnapshot(
        info, descriptor.getPartsList(), ownOffset, checksumOffset - ownOffset);
  }

  static void verifyPart(
      Disk disk, SnapshotPart part, String snapshotName, @Nullable CRC32C bodyChecksum)
      throws IOException {
    String name = getPartName(part);
    try (Disk.File file = disk.openFile(name)) {
      if (file.getSize() != part.getByteCount()
          || computeChecksum(file, 0, part.getByteCount(), bodyChecksum) != part.getChecksum()) {
        throw new CorruptionException("%s of %s fails its checksum".formatted(name, snapshotName));
      }
    } catch (NoSuchFileException _) {
      throw new CorruptionException("%s of %s is missing".formatted(name, snapshotName));
    }
  }

  private static int computeChecksum(
      Disk.File file, long startOffset, long endOffset, @Nullable CRC32C bodyChecksum)
      throws IOException {
    var checksum = new CRC32C();
    ByteBuffer buffer = DirectBuffers.borrowBuffer(READ_BYTES);
    for (long offset = startOffset; offset < endOffset; offset += buffer.capacity()) {
      file.fillBuffer(
          offset, buffer.clear().limit((int) Math.min(buffer.capacity(), endOffset - offset)));
      checksum.update(buffer.flip());
      if (bodyChecksum != null) {
        bodyChecksum.update(buffer.flip());
      }
    }
    return (int) checksum.getValue();
  }
}
