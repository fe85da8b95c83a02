package dev.tiller.core.state;

import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replacements of records that a state's digest does not include yet. The digest is a sum, so they
 * can be hashed later, and on another thread.
 */
public final class PendingHashes {
  /** Marks a record that was only read. */
  private static final long READ_SEED = 0;

  private final LongList seeds = new LongArrayList();
  // The old and the new record of each seed.
  private final List<@Nullable MessageLite> records = new ArrayList<>();

  void addReplacement(long seed, @Nullable MessageLite oldRecord, @Nullable MessageLite newRecord) {
    seeds.add(seed);
    records.add(oldRecord);
    records.add(newRecord);
  }

  /** Adds a record that a write relies on, and does not replace. */
  void addRead(@Nullable MessageLite record) {
    addReplacement(READ_SEED, null, record);
  }

  public int size() {
    return seeds.size();
  }

  /** Keeps the first {@code size} replacements. */
  public void truncate(int size) {
    seeds.size(size);
    records.subList(2 * size, records.size()).clear();
  }

  /** Returns what the replacements add to the digest. */
  public long computeSum() {
    return sumHashes(/* ofReads= */ false);
  }

  /** Returns the value for {@code Entry.read_digest}. */
  public long computeReadDigest() {
    return sumHashes(/* ofReads= */ true);
  }

  private long sumHashes(boolean ofReads) {
    long sum = 0;
    for (int index = 0; index < seeds.size(); index++) {
      long seed = seeds.getLong(index);
      if ((seed == READ_SEED) == ofReads) {
        sum +=
            Digests.hashRecord(seed, records.get(2 * index + 1))
                - Digests.hashRecord(seed, records.get(2 * index));
      }
    }
    return sum;
  }
}
