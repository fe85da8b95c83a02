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
  private final LongList seeds = new LongArrayList();
  // The old and the new record of each seed.
  private final List<@Nullable MessageLite> records = new ArrayList<>();

  void addReplacement(long seed, @Nullable MessageLite oldRecord, @Nullable MessageLite newRecord) {
    seeds.add(seed);
    records.add(oldRecord);
    records.add(newRecord);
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
    long sum = 0;
    for (int index = 0; index < seeds.size(); index++) {
      long seed = seeds.getLong(index);
      sum +=
          Digests.hashRecord(seed, records.get(2 * index + 1))
              - Digests.hashRecord(seed, records.get(2 * index));
    }
    return sum;
  }
}
