package dev.tiller.server.replica;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.state.apply.EntrySummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The latest applied entries that users can see, as the source of events. Every server has the same
 * entry under the same sequence, so a reader can resume on any of them. Thread-safe.
 */
public final class ChangeLog {
  /**
   * Entries in order.
   *
   * @param complete false if some that follow the requested sequence are no longer kept
   * @param lastSequence the sequence from which to continue
   */
  public record Page(List<EncodedEntry> entries, boolean complete, long lastSequence) {}

  private record Item(EncodedEntry entry, List<String> namespaces) {}

  private final long maxBytes;
  private final NamespaceHistories histories;
  // Parsed entries would multiply what each young collection has to copy.
  private final ArrayDeque<Item> items = new ArrayDeque<>();
  private final RemovedWorkers removedWorkers = new RemovedWorkers();
  // The sequences that a new epoch has skipped. Its lost entries had some of them.
  private final RangeSet<Long> skippedSequences = TreeRangeSet.create();
  private long byteCount;
  private long droppedSequence;
  private long lastSequence;

  /** The namespaces divide a further quarter of {@code maxBytes} for their older entries. */
  public ChangeLog(long maxBytes) {
    this.maxBytes = maxBytes;
    histories = new NamespaceHistories(maxBytes / 4);
  }

  /**
   * Returns the entries that follow {@code afterSequence}, without a gap in those of the selected
   * namespaces or of the cluster. It may include those of other namespaces.
   */
  public Page readEntries(long afterSequence, Predicate<String> isSelected) {
    return readNamespaceEntries(
        afterSequence, Predicate.<String>isEqual(Flow.NO_NAMESPACE).or(isSelected));
  }

  /** Like {@link #readEntries}, but the entries of the cluster may have a gap. */
  public synchronized Page readNamespaceEntries(long afterSequence, Predicate<String> isRead) {
    List<EncodedEntry> entries = new ArrayList<>();
    long startSequence = afterSequence;
    if (afterSequence < droppedSequence) {
      startSequence = Math.max(afterSequence, histories.getDroppedSequence(isRead));
      entries.addAll(histories.listEntries(startSequence, isRead));
    }
    entries.addAll(listLatestEntries(afterSequence));
    return new Page(entries, startSequence == afterSequence, Math.max(afterSequence, lastSequence));
  }

  /** Returns every retained entry, in order. The older ones have gaps. */
  public synchronized List<EncodedEntry> listEntries() {
    List<EncodedEntry> entries = new ArrayList<>(histories.listEntries(0, _ -> true));
    entries.addAll(listLatestEntries(0));
    return entries;
  }

  private List<EncodedEntry> listLatestEntries(long afterSequence) {
    List<EncodedEntry> newestFirst = new ArrayList<>();
    for (Item item : items.reversed()) {
      if (item.entry().getSequence() <= afterSequence) {
        break;
      }
      newestFirst.add(item.entry());
    }
    return newestFirst.reversed();
  }

  /** Returns the size of the entries that follow {@code afterSequence}. */
  public synchronized long countBytesAfter(long afterSequence) {
    if (afterSequence <= droppedSequence) {
      return byteCount + histories.getByteCount();
    }
    return listLatestEntries(afterSequence).stream().mapToLong(EncodedEntry::getByteCount).sum();
  }

  public RemovedWorkers getRemovedWorkers() {
    return removedWorkers;
  }

  public synchronized long getLastSequence() {
    return lastSequence;
  }

  public synchronized boolean isSkipped(long sequence) {
    return skippedSequences.contains(sequence);
  }

  synchronized void appendEntry(EntrySummary entry, byte[] bytes) {
    if (entry.sequence() > lastSequence + 1) {
      skippedSequences.add(Range.open(lastSequence, entry.sequence()));
    }
    lastSequence = entry.sequence();
    if (entry.namespaces().isEmpty()) {
      return;
    }
    items.add(new Item(new EncodedEntry(entry.sequence(), bytes), entry.namespaces()));
    byteCount += bytes.length;
    while (byteCount > maxBytes) {
      Item dropped = items.remove();
      byteCount -= dropped.entry().getByteCount();
      droppedSequence = dropped.entry().getSequence();
      histories.addEntry(dropped.entry(), dropped.namespaces());
    }
  }

  /** Forgets every entry, because the state was replaced by one at {@code sequence}. */
  synchronized void restartAt(long sequence) {
    items.clear();
    histories.restartAt(sequence);
    byteCount = 0;
    droppedSequence = sequence;
    lastSequence = sequence;
  }
}
