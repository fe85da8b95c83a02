package dev.tiller.server.replica;

import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Transaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest applied entries that users can see, as the source of events. Every server has the same
 * entry under the same sequence, so a reader can resume on any of them. Thread-safe.
 */
public final class ChangeLog {
  private static final long MAX_BYTES = 16 << 20;

  /**
   * Entries in order.
   *
   * @param complete false if some that follow the requested sequence are no longer kept
   * @param lastSequence the sequence from which to continue
   */
  public record Page(List<EncodedEntry> entries, boolean complete, long lastSequence) {}

  // Parsed entries would multiply what each young collection has to copy.
  private final ArrayDeque<EncodedEntry> items = new ArrayDeque<>();
  private long byteCount;
  private long droppedSequence;
  private long lastSequence;

  /** Returns the entries that follow {@code afterSequence}. */
  public synchronized Page readEntries(long afterSequence) {
    List<EncodedEntry> newestFirst = new ArrayList<>();
    for (EncodedEntry item : items.reversed()) {
      if (item.getSequence() <= afterSequence) {
        break;
      }
      newestFirst.add(item);
    }
    return new Page(
        newestFirst.reversed(),
        afterSequence >= droppedSequence,
        Math.max(afterSequence, lastSequence));
  }

  /** Returns the size of the entries that follow {@code afterSequence}. */
  public synchronized long countBytesAfter(long afterSequence) {
    if (afterSequence <= droppedSequence) {
      return byteCount;
    }
    long count = 0;
    for (EncodedEntry item : items.reversed()) {
      if (item.getSequence() <= afterSequence) {
        break;
      }
      count += item.getByteCount();
    }
    return count;
  }

  public synchronized long getLastSequence() {
    return lastSequence;
  }

  synchronized void appendEntry(Entry entry, byte[] bytes) {
    lastSequence = entry.getSequence();
    if (!isVisible(entry)) {
      return;
    }
    items.add(new EncodedEntry(entry.getSequence(), bytes));
    byteCount += bytes.length;
    while (byteCount > MAX_BYTES) {
      EncodedEntry dropped = items.remove();
      byteCount -= dropped.getByteCount();
      droppedSequence = dropped.getSequence();
    }
  }

  /** Forgets every entry, because the state was replaced by one at {@code sequence}. */
  synchronized void restartAt(long sequence) {
    items.clear();
    byteCount = 0;
    droppedSequence = sequence;
    lastSequence = sequence;
  }

  private static boolean isVisible(Entry entry) {
    for (Transaction transaction : entry.getTransactionsList()) {
      if (transaction.getJobWritesCount() > 0
          || transaction.getPutWorkersCount() > 0
          || transaction.getDeletedWorkerIdsCount() > 0
          || transaction.getIncidentsCount() > 0
          || transaction.hasClusterInfo()) {
        return true;
      }
    }
    return false;
  }
}
