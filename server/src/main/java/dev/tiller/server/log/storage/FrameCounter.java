package dev.tiller.server.log.storage;

import com.google.common.hash.Hashing;
import dev.tiller.server.log.model.FrameCount;
import java.nio.ByteBuffer;
import java.security.SecureRandom;

/**
 * Counts the frames that this server has received from each peer, in memory that outlives the
 * process. The count decreases only if the machine is restored from a snapshot with its memory,
 * which also restores the {@link HighWaterMark}. A peer that returns a higher count therefore
 * proves such a restore. Counts are signed, so a peer cannot report one that this counter never
 * had. The same memory holds the peers' signed counts, so a restarted server remains a witness.
 */
public final class FrameCounter {
  /**
   * Peers whose ids are equal modulo this share a count, so one's frames can hide a restore from
   * the other.
   */
  private static final int SLOT_COUNT = 256;

  private static final int KEY_OFFSET = 0;

  // Within a slot, which starts with this server's own count.
  private static final int PEER_COUNT_OFFSET = Long.BYTES;
  private static final int PEER_SIGNATURE_OFFSET = 2 * Long.BYTES;
  private static final int SLOT_BYTES = 3 * Long.BYTES;

  static final int SIZE_BYTES = Long.BYTES + SLOT_COUNT * SLOT_BYTES;

  private final ByteBuffer fields;

  /** {@code fields} holds an earlier counter, or zeros. */
  FrameCounter(ByteBuffer fields) {
    this.fields = fields;
    if (fields.getLong(KEY_OFFSET) == 0) {
      replaceKey();
    }
  }

  /** Returns a counter that ends with the process. */
  public static FrameCounter createInHeap() {
    return new FrameCounter(ByteBuffer.allocate(SIZE_BYTES));
  }

  public synchronized void countFrame(int peerId) {
    fields.putLong(computeOffset(peerId), readCount(peerId) + 1);
  }

  public synchronized FrameCount signCount(int peerId) {
    long count = readCount(peerId);
    return FrameCount.newBuilder()
        .setCount(count)
        .setSignature(computeSignature(peerId, count))
        .build();
  }

  /** Stores the count that {@code peerId} has signed for this server. */
  public synchronized void recordPeerCount(int peerId, FrameCount count) {
    fields.putLong(computeOffset(peerId) + PEER_COUNT_OFFSET, count.getCount());
    fields.putLong(computeOffset(peerId) + PEER_SIGNATURE_OFFSET, count.getSignature());
  }

  /** Returns the last recorded count of {@code peerId}, or a count of 0. */
  public synchronized FrameCount readPeerCount(int peerId) {
    return FrameCount.newBuilder()
        .setCount(fields.getLong(computeOffset(peerId) + PEER_COUNT_OFFSET))
        .setSignature(fields.getLong(computeOffset(peerId) + PEER_SIGNATURE_OFFSET))
        .build();
  }

  /** Returns whether this counter has signed {@code reported}, and is now lower. */
  public synchronized boolean isRolledBack(int peerId, FrameCount reported) {
    return reported.getCount() > readCount(peerId)
        && reported.getSignature() == computeSignature(peerId, reported.getCount());
  }

  /** Invalidates all counts that were signed so far. */
  public synchronized void replaceKey() {
    fields.putLong(KEY_OFFSET, new SecureRandom().nextLong() | 1);
  }

  private long readCount(int peerId) {
    return fields.getLong(computeOffset(peerId));
  }

  private static int computeOffset(int peerId) {
    return Long.BYTES + Math.floorMod(peerId, SLOT_COUNT) * SLOT_BYTES;
  }

  private long computeSignature(int peerId, long count) {
    return Hashing.sipHash24(fields.getLong(KEY_OFFSET), peerId).hashLong(count).asLong();
  }
}
