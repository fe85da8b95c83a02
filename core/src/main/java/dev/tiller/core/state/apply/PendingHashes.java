package dev.tiller.core.state.apply;

import com.google.protobuf.MessageLite;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.JobChecksum;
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

  private static final int RECENT_READ_COUNT = 16;

  private final LongList seeds = new LongArrayList();
  // The old and the new record of each seed.
  private final List<@Nullable MessageLite> records = new ArrayList<>();

  private final List<ChecksumUpdate> checksumUpdates = new ArrayList<>();

  private record ChecksumUpdate(
      JobChecksum base,
      JobChecksum result,
      long versionOffset,
      int definitionIndex,
      int slotIndex,
      int endIndex) {}

  /**
   * Returns the checksum of a job after a write, which is valid after {@link #computeSum}.
   *
   * @param versionOffset the change of the versions' digest offsets
   * @param definitionIndex the {@link #size} before the write replaced the record and versions
   * @param slotIndex the {@link #size} before it replaced slots, which it did last
   */
  JobChecksum addChecksumUpdate(
      JobChecksum base, long versionOffset, int definitionIndex, int slotIndex) {
    if (definitionIndex == size()) {
      return base;
    }
    var result = new JobChecksum(0, 0);
    checksumUpdates.add(
        new ChecksumUpdate(base, result, versionOffset, definitionIndex, slotIndex, size()));
    return result;
  }

  void addReplacement(long seed, @Nullable MessageLite oldRecord, @Nullable MessageLite newRecord) {
    seeds.add(seed);
    records.add(oldRecord);
    records.add(newRecord);
  }

  /** Adds a record that a write relies on, and does not replace. */
  void addRead(@Nullable MessageLite record) {
    if (record != null) {
      addReplacement(READ_SEED, null, record);
    }
  }

  /** Appends the replacements of {@code other}, which must not be used afterwards. */
  void addAll(PendingHashes other) {
    int offset = size();
    seeds.addAll(other.seeds);
    records.addAll(other.records);
    for (ChecksumUpdate update : other.checksumUpdates) {
      checksumUpdates.add(
          new ChecksumUpdate(
              update.base(),
              update.result(),
              update.versionOffset(),
              offset + update.definitionIndex(),
              offset + update.slotIndex(),
              offset + update.endIndex()));
    }
  }

  public int size() {
    return seeds.size();
  }

  /** Keeps the first {@code size} replacements. */
  public void truncate(int size) {
    seeds.size(size);
    while (!checksumUpdates.isEmpty() && checksumUpdates.getLast().endIndex() > size) {
      checksumUpdates.removeLast();
    }
    records.subList(2 * size, records.size()).clear();
  }

  /** Returns what the replacements add to the digest, and completes the written jobs' checksums. */
  public long computeSum() {
    long sum = 0;
    int index = 0;
    for (ChecksumUpdate update : checksumUpdates) {
      long definitionSum = sumReplacements(update.definitionIndex(), update.slotIndex());
      long slotSum = sumReplacements(update.slotIndex(), update.endIndex());
      update.result().definitionSum =
          update.base().definitionSum + update.versionOffset() + definitionSum;
      update.result().slotSum = update.base().slotSum + slotSum;
      sum += sumReplacements(index, update.definitionIndex()) + definitionSum + slotSum;
      index = update.endIndex();
    }
    return sum + sumReplacements(index, size());
  }

  private long sumReplacements(int startIndex, int endIndex) {
    long sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      long seed = seeds.getLong(index);
      if (seed != READ_SEED) {
        sum +=
            Digests.hashRecord(seed, records.get(2 * index + 1))
                - Digests.hashRecord(seed, records.get(2 * index));
      }
    }
    return sum;
  }

  /** Returns the value for {@code Entry.read_digest}. */
  @SuppressWarnings("ReferenceEquality")
  public long computeReadDigest() {
    // A job's consecutive writes read the same few records.
    @Nullable MessageLite[] recentRecords = new MessageLite[RECENT_READ_COUNT];
    long[] recentHashes = new long[RECENT_READ_COUNT];
    int hashCount = 0;
    long sum = 0;
    for (int index = 0; index < size(); index++) {
      if (seeds.getLong(index) == READ_SEED) {
        MessageLite record = records.get(2 * index + 1);
        int position = 0;
        while (position < RECENT_READ_COUNT && recentRecords[position] != record) {
          position++;
        }
        if (position == RECENT_READ_COUNT) {
          position = hashCount++ % RECENT_READ_COUNT;
          recentRecords[position] = record;
          recentHashes[position] = Digests.hashRecord(READ_SEED, record);
        }
        sum += recentHashes[position];
      }
    }
    return sum;
  }
}
