package dev.tiller.raft;

import dev.tiller.raft.model.Entry;
import java.util.List;

/** Gives one consumer consecutive entries, from the cache or through one disk read at a time. */
final class EntryReader {
  private final Node node;
  private List<Entry> readEntries = List.of();
  private boolean isReading;

  EntryReader(Node node) {
    this.node = node;
  }

  /** Returns about {@code maxBytes} of entries from {@code index}, or none until they are read. */
  List<Entry> takeEntries(long index, long lastIndex, int maxBytes) {
    EntryLog log = node.getLog();
    List<Entry> entries = readEntries;
    readEntries = List.of();
    long firstCachedIndex = log.getCache().getFirstIndex();
    if (index >= firstCachedIndex) {
      return log.getCache().listEntries(index, lastIndex, maxBytes);
    }
    // The log may have been truncated during the read.
    if (!entries.isEmpty()
        && entries.getFirst().getIndex() == index
        && entries.stream().allMatch(entry -> log.getTerm(entry.getIndex()) == entry.getTerm())) {
      return entries;
    }
    if (!isReading) {
      isReading = true;
      node.startRead(this, index, Math.min(lastIndex, firstCachedIndex - 1), maxBytes);
    }
    return List.of();
  }

  void completeRead(List<Entry> entries) {
    isReading = false;
    readEntries = entries;
  }
}
