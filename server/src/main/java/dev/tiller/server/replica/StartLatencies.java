package dev.tiller.server.replica;

import dev.tiller.core.state.apply.EntrySummary;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Collects the latency of each start in the log, so every server has the same. Thread-safe. */
public final class StartLatencies {
  private static final int MAX_COUNT = 1 << 18;

  private final LongList latencyMillis = new LongArrayList();

  // Starts are logged in order of time. A slot that is rewritten later must not count again.
  private long newestStartMillis;
  private final LongSet newestTaskIds = new LongOpenHashSet();

  /** Ignores the starts before {@code wallMillis}, which a restarted server replays. */
  public StartLatencies(long wallMillis) {
    newestStartMillis = wallMillis;
  }

  /** Returns the latencies since the previous call. */
  public synchronized long[] drainMillis() {
    long[] latencies = latencyMillis.toLongArray();
    latencyMillis.clear();
    return latencies;
  }

  synchronized void recordEntry(EntrySummary entry) {
    LongList starts = entry.starts();
    for (int offset = 0; offset < starts.size(); offset += EntrySummary.VALUES_PER_START) {
      recordStart(starts.getLong(offset), starts.getLong(offset + 1), starts.getLong(offset + 2));
    }
  }

  private void recordStart(long taskId, long startedAtMillis, long requestedAtMillis) {
    if (startedAtMillis > newestStartMillis) {
      newestStartMillis = startedAtMillis;
      newestTaskIds.clear();
    }
    if (startedAtMillis == newestStartMillis
        && newestTaskIds.add(taskId)
        && latencyMillis.size() < MAX_COUNT) {
      latencyMillis.add(Math.max(0, startedAtMillis - requestedAtMillis));
    }
  }
}
