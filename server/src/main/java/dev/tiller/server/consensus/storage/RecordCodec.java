package dev.tiller.server.consensus.storage;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tiller.server.consensus.model.Membership;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The records of one segment. The checksum covers the segment's random salt, so that bytes inside a
 * payload never pass as a record.
 */
final class RecordCodec {
  private static final int LENGTH_OFFSET = 4;
  private static final int INDEX_OFFSET = 8;
  private static final int TERM_OFFSET = 16;
  private static final int BATCH_POSITION_OFFSET = 24;
  private static final int TYPE_OFFSET = 28;
  static final int HEADER_BYTES = 29;

  private static final byte DATA = 1;
  private static final byte CONFIGURATION = 2;

  private final byte[] salt;

  RecordCodec(byte[] salt) {
    this.salt = salt;
  }

  static ByteBuffer encodePayload(LogEntry entry) {
    return switch (entry.getType()) {
      case ENTRY_TYPE_DATA -> entry.sliceData();
      case ENTRY_TYPE_CONFIGURATION -> ByteBuffer.wrap(Memberships.fromEntry(entry).toByteArray());
      case ENTRY_TYPE_UNKNOWN, ENTRY_TYPE_NO_OP ->
          throw new IllegalArgumentException("unsupported entry type " + entry.getType());
    };
  }

  static long getIndex(ByteBuffer buffer, int offset) {
    return buffer.getLong(offset + INDEX_OFFSET);
  }

  /** Returns the index of the first record that was synced together with this one. */
  static long getBatchStartIndex(ByteBuffer buffer, int offset) {
    return getIndex(buffer, offset) - buffer.getInt(offset + BATCH_POSITION_OFFSET);
  }

  static boolean isConfiguration(ByteBuffer buffer, int offset) {
    return buffer.get(offset + TYPE_OFFSET) == CONFIGURATION;
  }

  /** Decodes a record that {@link #measureRecord} has accepted. */
  static LogEntry decodeRecord(ByteBuffer buffer, int offset) throws IOException {
    ByteBuffer payload = buffer.slice(offset + HEADER_BYTES, buffer.getInt(offset + LENGTH_OFFSET));
    var entry = new LogEntry();
    entry.setId(new LogId(getIndex(buffer, offset), buffer.getLong(offset + TERM_OFFSET)));
    if (isConfiguration(buffer, offset)) {
      entry.setType(EntryType.ENTRY_TYPE_CONFIGURATION);
      Memberships.copyToEntry(Membership.parseFrom(payload), entry);
    } else {
      entry.setType(EntryType.ENTRY_TYPE_DATA);
      entry.setData(payload);
    }
    return entry;
  }

  void encodeRecord(ByteBuffer buffer, LogEntry entry, ByteBuffer payload, int batchPosition) {
    int offset = buffer.position();
    buffer
        .putInt(0)
        .putInt(payload.remaining())
        .putLong(entry.getId().getIndex())
        .putLong(entry.getId().getTerm())
        .putInt(batchPosition)
        .put(entry.getType() == EntryType.ENTRY_TYPE_DATA ? DATA : CONFIGURATION)
        .put(payload);
    buffer.putInt(offset, computeChecksum(buffer, offset, buffer.position() - offset));
  }

  /** Returns the size of the record at {@code offset}, or 0 if there is no valid record. */
  int measureRecord(ByteBuffer buffer, int offset) {
    int maxPayloadBytes = buffer.limit() - offset - HEADER_BYTES;
    if (maxPayloadBytes < 0) {
      return 0;
    }
    byte type = buffer.get(offset + TYPE_OFFSET);
    if (type != DATA && type != CONFIGURATION) {
      return 0;
    }
    int payloadBytes = buffer.getInt(offset + LENGTH_OFFSET);
    if (payloadBytes < 0 || payloadBytes > maxPayloadBytes) {
      return 0;
    }
    int recordBytes = HEADER_BYTES + payloadBytes;
    return buffer.getInt(offset) == computeChecksum(buffer, offset, recordBytes) ? recordBytes : 0;
  }

  private int computeChecksum(ByteBuffer buffer, int offset, int recordBytes) {
    var checksum = new CRC32C();
    checksum.update(salt);
    checksum.update(buffer.slice(offset + LENGTH_OFFSET, recordBytes - LENGTH_OFFSET));
    return (int) checksum.getValue();
  }
}
