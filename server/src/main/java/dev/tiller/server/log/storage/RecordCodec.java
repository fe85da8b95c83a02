package dev.tiller.server.log.storage;

import com.google.protobuf.ByteString;
import dev.tiller.raft.Positions;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Membership;
import dev.tiller.server.log.model.LegacyMembership;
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
  private static final int HEADER_BYTES = 29;

  private static final byte DATA = 1;
  private static final byte LEGACY_MEMBERSHIP = 2;
  private static final byte MEMBERSHIP = 3;
  private static final byte NO_OP = 4;

  private final byte[] salt;

  RecordCodec(byte[] salt) {
    this.salt = salt;
  }

  static int computeSize(Entry entry) {
    return HEADER_BYTES + getPayload(entry).size();
  }

  static long getTerm(ByteBuffer buffer, int offset) {
    return buffer.getLong(offset + TERM_OFFSET);
  }

  static long getIndex(ByteBuffer buffer, int offset) {
    return buffer.getLong(offset + INDEX_OFFSET);
  }

  /** Returns the index of the first record that was synced together with this one. */
  static long getBatchStartIndex(ByteBuffer buffer, int offset) {
    return getIndex(buffer, offset) - buffer.getInt(offset + BATCH_POSITION_OFFSET);
  }

  static boolean isData(ByteBuffer buffer, int offset) {
    return buffer.get(offset + TYPE_OFFSET) == DATA;
  }

  /** Decodes a record that {@link #measureRecord} has accepted. */
  static Entry decodeRecord(ByteBuffer buffer, int offset) throws IOException {
    ByteBuffer payload = buffer.slice(offset + HEADER_BYTES, buffer.getInt(offset + LENGTH_OFFSET));
    Entry.Builder entry =
        Entry.newBuilder().setTerm(getTerm(buffer, offset)).setIndex(getIndex(buffer, offset));
    switch (buffer.get(offset + TYPE_OFFSET)) {
      case DATA -> entry.setData(ByteString.copyFrom(payload));
      case MEMBERSHIP -> entry.setMembership(Membership.parseFrom(payload));
      case LEGACY_MEMBERSHIP ->
          entry.setMembership(
              LegacyFormat.toMembership(
                  LegacyMembership.parseFrom(payload),
                  Positions.of(entry.getTerm(), entry.getIndex())));
      default -> {}
    }
    return entry.build();
  }

  void encodeRecord(ByteBuffer buffer, Entry entry, int batchPosition) {
    int offset = buffer.position();
    ByteString payload = getPayload(entry);
    buffer
        .putInt(0)
        .putInt(payload.size())
        .putLong(entry.getIndex())
        .putLong(entry.getTerm())
        .putInt(batchPosition)
        .put(entry.hasData() ? DATA : entry.hasMembership() ? MEMBERSHIP : NO_OP);
    payload.copyTo(buffer);
    buffer.putInt(offset, computeChecksum(buffer, offset, buffer.position() - offset));
  }

  /** Returns the size of the record at {@code offset}, or 0 if there is no valid record. */
  int measureRecord(ByteBuffer buffer, int offset) {
    int maxPayloadBytes = buffer.limit() - offset - HEADER_BYTES;
    if (maxPayloadBytes < 0) {
      return 0;
    }
    byte type = buffer.get(offset + TYPE_OFFSET);
    if (type < DATA || type > NO_OP) {
      return 0;
    }
    int payloadBytes = buffer.getInt(offset + LENGTH_OFFSET);
    if (payloadBytes < 0 || payloadBytes > maxPayloadBytes) {
      return 0;
    }
    int recordBytes = HEADER_BYTES + payloadBytes;
    return buffer.getInt(offset) == computeChecksum(buffer, offset, recordBytes) ? recordBytes : 0;
  }

  private static ByteString getPayload(Entry entry) {
    return entry.hasMembership() ? entry.getMembership().toByteString() : entry.getData();
  }

  private int computeChecksum(ByteBuffer buffer, int offset, int recordBytes) {
    var checksum = new CRC32C();
    checksum.update(salt);
    checksum.update(buffer.slice(offset + LENGTH_OFFSET, recordBytes - LENGTH_OFFSET));
    return (int) checksum.getValue();
  }
}
