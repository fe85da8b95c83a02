package dev.tiller.server.http.writes;

import dev.tiller.core.controller.commands.KeyRetention;
import dev.tiller.core.model.Leases;
import dev.tiller.core.state.ClusterState;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Tells how far back the cluster still has the record of every idempotency key. Thread-safe. */
public final class IdempotencyRetention {
  /** Longer than any uptime, and far from an overflow. */
  private static final long MAX_AGE_MILLIS = TimeUnit.DAYS.toMillis(100 * 365);

  private final LongSupplier clock;

  /** When this server first saw each retained generation, by the generation's first sequence. */
  private final NavigableMap<Long, Long> seenNanosBySequence = new TreeMap<>();

  public IdempotencyRetention(LongSupplier clock) {
    this.clock = clock;
  }

  public synchronized void recordState(ClusterState state) {
    seenNanosBySequence.putIfAbsent(
        state.getCurrentGeneration().firstSequence(), clock.getAsLong());
    seenNanosBySequence.headMap(state.getPreviousGeneration().firstSequence()).clear();
  }

  /**
   * Returns whether {@code state} may have dropped a key that was first sent {@code ageMillis} ago.
   */
  public boolean mayHaveExpired(ClusterState state, long ageMillis) {
    // NTP can slow the client's clock, and speed up this server's.
    long maxAgeMillis = Leases.addMaxSlew(Math.min(ageMillis, MAX_AGE_MILLIS));
    return maxAgeMillis >= KeyRetention.getMinRetentionMillis(state)
        && maxAgeMillis >= Leases.subtractMaxSlew(getObservedMillis(state));
  }

  private synchronized long getObservedMillis(ClusterState state) {
    var oldest = seenNanosBySequence.ceilingEntry(state.getPreviousGeneration().firstSequence());
    return oldest == null
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(clock.getAsLong() - oldest.getValue());
  }
}
