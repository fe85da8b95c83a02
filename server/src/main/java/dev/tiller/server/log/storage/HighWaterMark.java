package dev.tiller.server.log.storage;

import dev.tiller.raft.model.Position;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Records in volatile storage what the disk has confirmed, before that is acknowledged. The mark
 * survives a crash of the process but not of the machine, and does not roll back with the disk.
 *
 * <p>Each update is one aligned store to mapped memory, so it needs no system call and a kill
 * cannot tear it. Updates have no effect until the mark exists.
 */
final class HighWaterMark {
  private static final long MAGIC_AND_VERSION = 0x544c484d_00000002L; // TLHM
  private static final long LEGACY_MAGIC_AND_VERSION = 0x544c484d_00000001L;
  private static final int TOKEN_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 16;
  private static final int POSITION_OFFSET = 24;
  private static final int FILE_BYTES = 32;

  /** Set in the sequence field while the metadata of the next sequence may be on the disk. */
  private static final long WRITE_PENDING_BIT = Long.MIN_VALUE;

  /** A position is its index in the high bits, and the low bits of its term. */
  private static final int TERM_BITS = 18;

  private static final long TERM_MASK = (1L << TERM_BITS) - 1;
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final Disk disk;
  private volatile @Nullable ByteBuffer mapping;

  HighWaterMark(Disk disk) throws IOException {
    this.disk = disk;
    ByteBuffer stored = disk.openMark();
    if (stored != null
        && stored.limit() >= FILE_BYTES
        && (stored.getLong(0) == MAGIC_AND_VERSION
            || stored.getLong(0) == LEGACY_MAGIC_AND_VERSION)) {
      mapping = stored;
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
    return readField(SEQUENCE_OFFSET) & ~WRITE_PENDING_BIT;
  }

  /** Returns the highest sequence that a server with this mark can have stored. */
  long getMaxMetadataSequence() {
    return getMetadataSequence() + (isMetadataWritePending() ? 1 : 0);
  }

  /**
   * Returns whether no entry after the mark can have been acknowledged. A legacy mark may be
   * another server's, and a pending write may conceal that the directory has run under another
   * mark.
   */
  boolean isExact() {
    return readField(0) == MAGIC_AND_VERSION && !isMetadataWritePending();
  }

  long getLogIndex() {
    return readField(POSITION_OFFSET) >>> TERM_BITS;
  }

  /**
   * Returns a negative number, 0 or a positive number as the marked term is before, at or after.
   */
  long compareLogTerm(long term) {
    return (readField(POSITION_OFFSET) - term) << (Long.SIZE - TERM_BITS);
  }

  void beginMetadataWrite(long sequence) {
    writeField(SEQUENCE_OFFSET, (sequence - 1) | WRITE_PENDING_BIT);
  }

  void setMetadataSequence(long sequence) {
    writeField(SEQUENCE_OFFSET, sequence);
  }

  void setLogPosition(Position position) {
    writeField(POSITION_OFFSET, packPosition(position));
  }

  /** Creates or replaces the mark atomically. */
  void create(long tokenHash, long metadataSequence, Position position) throws IOException {
    mapping =
        disk.createMark(
            ByteBuffer.allocate(FILE_BYTES)
                .putLong(MAGIC_AND_VERSION)
                .putLong(tokenHash)
                .putLong(metadataSequence)
                .putLong(packPosition(position))
                .array());
  }

  void delete() throws IOException {
    mapping = null;
    disk.deleteMark();
  }

  private boolean isMetadataWritePending() {
    return (readField(SEQUENCE_OFFSET) & WRITE_PENDING_BIT) != 0;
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

  private static long packPosition(Position position) {
    return position.getIndex() << TERM_BITS | (position.getTerm() & TERM_MASK);
  }
}
