package dev.tiller.server.log.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The block that starts every stored file: magic number, format version, payload length, payload
 * and CRC-32C. Its layout is the same in all versions, so that a newer version is distinguishable
 * from a damaged version field.
 */
enum FileHeader {
  METADATA(0x544c4d44, 2), // TLMD
  SEGMENT(0x544c5347, 2), // TLSG
  SNAPSHOT(0x544c534e, 2), // TLSN
  /** Also reads a snapshot without parts. */
  SNAPSHOT_WITH_PARTS(0x544c534e, 3);

  private static final int PREFIX_BYTES = 3 * Integer.BYTES;
  private static final int MAX_PAYLOAD_BYTES = 1 << 20;

  private final int magic;
  private final int formatVersion;

  FileHeader(int magic, int formatVersion) {
    this.magic = magic;
    this.formatVersion = formatVersion;
  }

  static int computeSize(int payloadBytes) {
    return PREFIX_BYTES + payloadBytes + Integer.BYTES;
  }

  ByteBuffer encodeHeader(byte[] payload) {
    ByteBuffer header = ByteBuffer.allocate(computeSize(payload.length));
    header.putInt(magic).putInt(formatVersion).putInt(payload.length).put(payload);
    return header.putInt(computeChecksum(header, header.position())).flip();
  }

  byte[] readPayload(Disk.File content, String file) throws IOException {
    long fileBytes = content.getSize();
    if (fileBytes < computeSize(0)) {
      throw new CorruptionException("%s has only %d bytes".formatted(file, fileBytes));
    }
    int payloadBytes = content.readBytes(2 * Integer.BYTES, Integer.BYTES).getInt();
    if (payloadBytes < 0
        || payloadBytes > MAX_PAYLOAD_BYTES
        || computeSize(payloadBytes) > fileBytes) {
      throw new CorruptionException("%s has header length %d".formatted(file, payloadBytes));
    }
    ByteBuffer header = content.readBytes(0, computeSize(payloadBytes));
    int checksumOffset = PREFIX_BYTES + payloadBytes;
    if (header.getInt(checksumOffset) != computeChecksum(header, checksumOffset)
        || header.getInt(0) != magic) {
      throw new CorruptionException("the header of %s fails its checksum".formatted(file));
    }
    int version = header.getInt(Integer.BYTES);
    if (version < 1 || version > formatVersion) {
      throw new IncompatibleDataException(
          "%s has format version %d, but this Tiller reads up to version %d; upgrade this server"
              .formatted(file, version, formatVersion));
    }
    byte[] payload = new byte[payloadBytes];
    header.get(PREFIX_BYTES, payload);
    return payload;
  }

  private static int computeChecksum(ByteBuffer header, int length) {
    var checksum = new CRC32C();
    checksum.update(header.slice(0, length));
    return (int) checksum.getValue();
  }
}
