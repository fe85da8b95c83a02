package dev.tiller.server.replica;

import com.google.common.math.IntMath;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The entries that precede the {@link ChangeLog}'s latest. Each namespace keeps its own in an equal
 * part of the memory, so that a busy one cannot evict a quiet one's events. Not thread-safe.
 */
final class NamespaceHistories {
  /** Above the limit on namespaces, so only deleted ones can cause a reset. */
  private static final int MAX_HISTORY_COUNT = 1024;

  private static final class History {
    final ArrayDeque<EncodedEntry> entries = new ArrayDeque<>();
    long byteCount;
    long droppedSequence;
  }

  private final Map<String, History> historiesByNamespace = new HashMap<>();
  private final long maxBytes;
  private long startSequence;
  private long byteCount;

  NamespaceHistories(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** An entry of several namespaces counts once for each. */
  long getByteCount() {
    return byteCount;
  }

  void addEntry(EncodedEntry entry, Iterable<String> namespaces) {
    long oldShareBytes = getShareBytes();
    for (String namespace : namespaces) {
      History history = historiesByNamespace.computeIfAbsent(namespace, _ -> new History());
      history.entries.add(entry);
      history.byteCount += entry.getByteCount();
      byteCount += entry.getByteCount();
      trimHistory(history);
    }
    if (historiesByNamespace.size() > MAX_HISTORY_COUNT) {
      restartAt(entry.getSequence());
    } else if (getShareBytes() < oldShareBytes) {
      historiesByNamespace.values().forEach(this::trimHistory);
    }
  }

  /** Returns the sequence after which no entry of the selected namespaces is missing. */
  long getDroppedSequence(Predicate<String> isSelected) {
    return streamHistories(isSelected)
        .mapToLong(history -> history.droppedSequence)
        .reduce(startSequence, Math::max);
  }

  /** Returns the selected namespaces' entries that follow {@code afterSequence}, in order. */
  List<EncodedEntry> listEntries(long afterSequence, Predicate<String> isSelected) {
    return streamHistories(isSelected)
        .flatMap(history -> history.entries.stream())
        .filter(entry -> entry.getSequence() > afterSequence)
        .distinct()
        .sorted(Comparator.comparingLong(EncodedEntry::getSequence))
        .toList();
  }

  void restartAt(long sequence) {
    historiesByNamespace.clear();
    byteCount = 0;
    startSequence = sequence;
  }

  private Stream<History> streamHistories(Predicate<String> isSelected) {
    return historiesByNamespace.entrySet().stream()
        .filter(entry -> isSelected.test(entry.getKey()))
        .map(Map.Entry::getValue);
  }

  /** It changes only when the number of namespaces doubles, so all are trimmed rarely. */
  private long getShareBytes() {
    return maxBytes / IntMath.ceilingPowerOfTwo(Math.max(1, historiesByNamespace.size()));
  }

  private void trimHistory(History history) {
    while (history.byteCount > getShareBytes()) {
      EncodedEntry dropped = history.entries.remove();
      history.byteCount -= dropped.getByteCount();
      byteCount -= dropped.getByteCount();
      history.droppedSequence = dropped.getSequence();
    }
  }
}
