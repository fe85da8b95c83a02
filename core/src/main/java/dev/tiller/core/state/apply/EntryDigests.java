package dev.tiller.core.state.apply;

import dev.tiller.core.model.Entry;
import dev.tiller.core.state.ClusterState;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Sums what several threads add to the digests of consecutive entries, so that each entry is
 * checked although no state exists between them.
 */
final class EntryDigests {
  /** Attributes the writes to one private state to their entries. For one thread. */
  final class Writer {
    ClusterState state;
    private PendingHashes hashes = new PendingHashes();
    private int entryIndex;
    private long digestBeforeEntry;

    private Writer(ClusterState base) {
      state = new ClusterState(base);
      digestBeforeEntry = base.digest;
    }

    /** Returns the hashes for the next write. {@code sequence} must not decrease. */
    PendingHashes beginEntry(long sequence) {
      if (sequences[entryIndex] != sequence) {
        addSums();
        entryIndex = Arrays.binarySearch(sequences, sequence);
      }
      return hashes;
    }

    /** Returns the state with its complete digest. */
    ClusterState finishWrites() {
      addSums();
      return state;
    }

    private void addSums() {
      state.digest += hashes.computeSum();
      addedDigests.addAndGet(entryIndex, state.digest - digestBeforeEntry);
      readDigests.addAndGet(entryIndex, hashes.computeReadDigest());
      digestBeforeEntry = state.digest;
      hashes.truncate(0);
    }
  }

  private final List<PartitionedEntry> entries;
  private final long[] sequences;
  private final AtomicLongArray addedDigests;
  private final AtomicLongArray readDigests;

  /** The sequences of {@code entries} must increase. */
  EntryDigests(List<PartitionedEntry> entries) {
    this.entries = entries;
    this.sequences = entries.stream().mapToLong(entry -> entry.getEntry().getSequence()).toArray();
    this.addedDigests = new AtomicLongArray(entries.size());
    this.readDigests = new AtomicLongArray(entries.size());
  }

  Writer createWriter(ClusterState base) {
    return new Writer(base);
  }

  /** Call it after all writers have finished. */
  boolean matchPredictions(long baseDigest) {
    long digest = baseDigest;
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index).getEntry();
      digest += addedDigests.get(index);
      if (digest != entry.getDigest()) {
        return false;
      }
      if (entry.hasReadDigest() && entry.getReadDigest() != readDigests.get(index)) {
        return false;
      }
    }
    return true;
  }
}
