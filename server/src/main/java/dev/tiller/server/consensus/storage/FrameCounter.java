package dev.tiller.server.consensus.storage;

import com.google.common.hash.Hashing;
import dev.tiller.server.consensus.model.FrameCount;
import java.nio.ByteBuffer;
import java.security.SecureRandom;

/**
 * Counts the frames that this server has received from its peers, in memory that outlives the
 * process. The count decreases only if the machine is restored from a snapshot with its memory,
 * which also restores the {@link HighWaterMark}. A peer that returns a higher count therefore
 * proves such a restore. Counts are signed, so a peer cannot report one that this counter never
 * had.
 */
public final class FrameCounter {
  static final int SIZE_BYTES = 2 * Long.BYTES;

  private static final int KEY_OFFSET = 0;
  private static final int COUNT_OFFSET = Long.BYTES;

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

  public synchronized void countFrame() {
    fields.putLong(COUNT_OFFSET, fields.getLong(COUNT_OFFSET) + 1);
  }

  public synchronized FrameCount signCount() {
    long count = fields.getLong(COUNT_OFFSET);
    return FrameCount.newBuilder().setCount(count).setSignature(computeSignature(count)).build();
  }

  /** Returns whether this counter has signed {@code reported}, and is now lower. */
  public synchronized boolean isRolledBack(FrameCount reported) {
    return reported.getCount() > fields.getLong(COUNT_OFFSET)
        && reported.getSignature() == computeSignature(reported.getCount());
  }

  /** Invalidates all counts that were signed so far. */
  public synchronized void replaceKey() {
    fields.putLong(KEY_OFFSET, new SecureRandom().nextLong() | 1);
  }

  private long computeSignature(long count) {
    return Hashing.sipHash24(fields.getLong(KEY_OFFSET), 0).hashLong(count).asLong();
  }
}
