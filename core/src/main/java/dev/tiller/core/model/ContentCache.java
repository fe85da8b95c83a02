package dev.tiller.core.model;

import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that a worker holds from one connection. The gateway and the agent each keep one, and
 * record the same launches in the same order, so the gateway knows which chunks it need not send.
 * The capacity and the eviction order are part of the worker protocol.
 */
public final class ContentCache<V> {
  private static final int MAX_CHUNK_COUNT = 1024;

  private final Object2ObjectLinkedOpenHashMap<ContentId, V> chunks =
      new Object2ObjectLinkedOpenHashMap<>(0);

  public @Nullable V findChunk(ContentId id) {
    return chunks.get(id);
  }

  /** Marks {@code ids} as the most recently used, and loads those that are missing. */
  public void useChunks(List<ContentId> ids, Function<ContentId, V> loadChunk) {
    for (ContentId id : ids) {
      if (chunks.getAndMoveToLast(id) == null) {
        chunks.put(id, loadChunk.apply(id));
      }
    }
  }

  /** Drops the least recently used chunks beyond the capacity. Called after each launch. */
  public void evictChunks() {
    while (chunks.size() > MAX_CHUNK_COUNT) {
      chunks.removeFirst();
    }
  }
}
