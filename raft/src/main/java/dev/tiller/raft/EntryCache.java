package dev.tiller.raft;

import dev.tiller.raft.model.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The last entries of the log, with their payloads. */
final class EntryCache {
  /** The entries before {@link #offset} are evicted, and are removed in bulk. */
  private final List<@Nullable Entry> entries = new ArrayList<>();

  private int offset;
  private long firstIndex;
  private long sizeBytes;

  EntryCache(long firstIndex) {
    this.firstIndex = firstIndex;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return firstIndex + entries.size() - offset - 1;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  Entry getEntry(long index) {
    return Objects.requireNonNull(entries.get(offset + (int) (index - firstIndex)));
  }

  /** Returns the entries from {@code index}, and stops once they reach {@code maxBytes}. */
  List<Entry> listEntries(long index, long lastIndex, long maxBytes) {
    List<Entry> selected = new ArrayList<>();
    for (long bytes = 0; index <= lastIndex && bytes < maxBytes; index++) {
      Entry entry = getEntry(index);
      selected.add(entry);
      bytes += entry.getSerializedSize();
    }
    return selected;
  }

  void addEntry(Entry entry) {
    entries.add(entry);
    sizeBytes += entry.getSerializedSize();
  }

  /** Removes the entries from {@code index}, which becomes the next index. */
  void truncateFrom(long index) {
    while (entries.size() > offset && getLastIndex() >= index) {
      sizeBytes -= Objects.requireNonNull(entries.removeLast()).getSerializedSize();
    }
    firstIndex = Math.min(firstIndex, index);
  }

  /** Removes all entries. {@code index} becomes the next index. */
  void restartAt(long index) {
    truncateFrom(firstIndex);
    firstIndex = index;
  }

  /** Evicts the oldest entries, up to {@code lastIndex}, while they exceed {@code maxBytes}. */
  void evictEntries(long lastIndex, long maxBytes) {
    while (firstIndex <= lastIndex && sizeBytes > maxBytes) {
      sizeBytes -= getEntry(firstIndex).getSerializedSize();
      entries.set(offset++, null);
      firstIndex++;
    }
    if (offset > entries.size() / 2) {
      entries.subList(0, offset).clear();
      offset = 0;
    }
  }
}
