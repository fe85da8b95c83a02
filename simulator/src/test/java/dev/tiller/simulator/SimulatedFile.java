package dev.tiller.simulator;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** The content of a file, in the page cache and on the medium. */
final class SimulatedFile {
  private static final int SECTOR_BYTES = 512;

  final long createdWallMillis;
  private final BitSet dirtySectors = new BitSet();
  private byte[] cached = {};
  private byte[] durable = {};
  private int size;
  private int durableSize;

  SimulatedFile(long createdWallMillis) {
    this.createdWallMillis = createdWallMillis;
  }

  int getSize() {
    return size;
  }

  ByteBuffer readBytes(int offset, int length) {
    return ByteBuffer.wrap(Arrays.copyOfRange(cached, offset, offset + length));
  }

  void writeBytes(int offset, ByteBuffer bytes) {
    int length = bytes.remaining();
    resize(Math.max(size, offset + length));
    bytes.get(cached, offset, length);
    markDirty(offset, offset + length);
  }

  void resize(int newSize) {
    if (newSize > cached.length) {
      int sectorCount = Math.max(newSize, 2 * size) / SECTOR_BYTES + 1;
      cached = Arrays.copyOf(cached, sectorCount * SECTOR_BYTES);
      durable = Arrays.copyOf(durable, cached.length);
    }
    if (newSize > size) {
      Arrays.fill(cached, size, newSize, (byte) 0);
      markDirty(size, newSize);
    }
    size = newSize;
  }

  void sync() {
    dirtySectors.stream().forEach(this::persistSector);
    dirtySectors.clear();
    durableSize = size;
  }

  /** Linux marks the pages clean after a failed sync, so a later sync does not write them. */
  void failSync() {
    dirtySectors.clear();
  }

  /** Returns what a power loss leaves: any subset of the unsynced sectors, and either size. */
  SimulatedFile copyAfterPowerLoss(RandomGenerator random) {
    var copy = new SimulatedFile(createdWallMillis);
    copy.cached = cached;
    copy.durable = durable.clone();
    dirtySectors.stream().filter(_ -> random.nextBoolean()).forEach(copy::persistSector);
    copy.cached = copy.durable.clone();
    copy.size = random.nextBoolean() ? size : durableSize;
    copy.durableSize = copy.size;
    return copy;
  }

  /** Returns a copy that is only in the page cache. */
  SimulatedFile copyWithoutSync() {
    var copy = new SimulatedFile(createdWallMillis);
    copy.writeBytes(0, readBytes(0, size));
    return copy;
  }

  void flipBit(int offset, int bit) {
    cached[offset] ^= (byte) (1 << bit);
    durable[offset] ^= (byte) (1 << bit);
  }

  private void markDirty(int start, int end) {
    dirtySectors.set(start / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES));
  }

  private void persistSector(int sector) {
    System.arraycopy(cached, sector * SECTOR_BYTES, durable, sector * SECTOR_BYTES, SECTOR_BYTES);
  }
}
