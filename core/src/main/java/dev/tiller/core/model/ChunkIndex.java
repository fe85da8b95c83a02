package dev.tiller.core.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHash;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenCustomHashSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;

/**
 * The ids of the chunks that a worker holds from one connection. The gateway and the agent each
 * keep one, and record the same launches in the same order, so the gateway knows which chunks it
 * need not send. The capacity and the eviction order are part of the worker protocol.
 *
 * <p>Each id has an entry, which is a small number. A server holds millions, so they are in
 * primitive arrays, which the collector need not trace.
 */
public final class ChunkIndex {
  static final int MAX_CHUNK_COUNT = 1024;

  /** Holds the id of the current lookup. The set reserves 0 for its empty buckets. */
  private static final int LOOKUP_ENTRY = 1;

  /** The two halves of each entry's id. */
  private long[] ids = new long[2 * (LOOKUP_ENTRY + 1)];

  /** In the order of their last use. */
  private final IntLinkedOpenCustomHashSet entries =
      new IntLinkedOpenCustomHashSet(0, new IdEquivalence());

  private final IntArrayList freeEntries = new IntArrayList(0);
  private int matchedEntry;

  /** Returns -1 if {@code id} is absent. */
  public int findEntry(ContentId id) {
    writeId(LOOKUP_ENTRY, id);
    return entries.contains(LOOKUP_ENTRY) ? matchedEntry : -1;
  }

  /** Marks {@code usedIds} as the most recently used, and reports each new one with its entry. */
  public void useChunks(List<ContentId> usedIds, ObjIntConsumer<ContentId> onAdded) {
    for (ContentId id : usedIds) {
      int entry = findEntry(id);
      if (entry < 0) {
        entry = freeEntries.isEmpty() ? LOOKUP_ENTRY + 1 + entries.size() : freeEntries.topInt();
        onAdded.accept(id, entry);
        freeEntries.size(Math.max(0, freeEntries.size() - 1));
        writeId(entry, id);
      }
      entries.addAndMoveToLast(entry);
    }
  }

  /** Drops the least recently used entries beyond the capacity. Called after each launch. */
  public void evictChunks(IntConsumer onEvicted) {
    while (entries.size() > MAX_CHUNK_COUNT) {
      int entry = entries.removeFirstInt();
      freeEntries.push(entry);
      onEvicted.accept(entry);
    }
  }

  private void writeId(int entry, ContentId id) {
    ids = LongArrays.grow(ids, 2 * entry + 2);
    ids[2 * entry] = id.high();
    ids[2 * entry + 1] = id.low();
  }

  /** Compares entries by their ids, and records the entry that a lookup matches. */
  private final class IdEquivalence implements IntHash.Strategy {
    @Override
    public int hashCode(int entry) {
      return (int) ids[2 * entry + 1];
    }

    @Override
    public boolean equals(int first, int second) {
      if (first == 0 || second == 0) {
        return first == second;
      }
      matchedEntry = Math.max(first, second);
      return ids[2 * first] == ids[2 * second] && ids[2 * first + 1] == ids[2 * second + 1];
    }
  }
}
