package dev.tiller.core.state;

import java.util.zip.CRC32C;

/**
 * The bytes of one chunk. They never change, but they move between the heap and snapshot files, for
 * all states at once. Thread-safe. See journal/mapped-content.md.
 */
public final class ChunkData {
  private final int length;
  private final int checksum;
  // A byte[], or the RandomAccessBytes that has the bytes at offset.
  private Object source;
  private long offset;

  /** Keeps {@code bytes}, which must not change. */
  public ChunkData(byte[] bytes) {
    length = bytes.length;
    checksum = computeChecksum(bytes, 0, length);
    source = bytes;
  }

  /** {@code checksum} is that of {@link #computeChecksum}. */
  public ChunkData(RandomAccessBytes file, long offset, int length, int checksum) {
    this.length = length;
    this.checksum = checksum;
    this.source = file;
    this.offset = offset;
  }

  public int getLength() {
    return length;
  }

  public synchronized boolean isInHeap() {
    return source instanceof byte[];
  }

  /** The caller must not change the result, which is unverified. */
  public synchronized byte[] readBytes() {
    return source instanceof byte[] bytes ? bytes : readBytes(new byte[length]);
  }

  private synchronized byte[] readBytes(byte[] buffer) {
    if (source instanceof RandomAccessBytes file) {
      byte[] target = buffer.length < length ? new byte[length] : buffer;
      file.copyTo(offset, target, length);
      return target;
    }
    return (byte[]) source;
  }

  /** {@code bytes} is a result of {@link #readBytes()}. */
  public boolean matchesChecksum(byte[] bytes) {
    return checksum == computeChecksum(bytes, 0, length);
  }

  /** Overwrites {@code buffer}, and allocates nothing if that is large enough. */
  boolean isIntact(byte[] buffer) {
    return matchesChecksum(readBytes(buffer));
  }

  /** {@code file} must have the same bytes at {@code newOffset}. */
  public synchronized void moveToFile(RandomAccessBytes file, long newOffset) {
    source = file;
    offset = newOffset;
  }

  /** Moves the bytes to the heap if they are in {@code file}. */
  @SuppressWarnings("ReferenceEquality")
  public synchronized void detachFrom(RandomAccessBytes file) {
    if (source == file) {
      source = readBytes();
      offset = 0;
    }
  }

  public static int computeChecksum(byte[] bytes, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, length);
    return (int) checksum.getValue();
  }
}
