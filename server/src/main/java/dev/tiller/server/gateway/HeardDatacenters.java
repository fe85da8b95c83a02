package dev.tiller.server.gateway;

import dev.tiller.server.config.Timeouts;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** When a renewal last arrived from each datacenter, on any shard. Thread-safe. */
final class HeardDatacenters {
  /** A leader is replaced after twice this silence, so such a renewal was sent after its loss. */
  private static final long RECENT_NANOS = Timeouts.SUSPICION_NANOS / 2;

  private final Map<String, Long> heardNanosByName = new ConcurrentHashMap<>();

  void recordRenewal(String datacenter, long nowNanos) {
    heardNanosByName.put(datacenter, nowNanos);
  }

  void removeOldNames(long nowNanos) {
    heardNanosByName.values().removeIf(heardNanos -> nowNanos - heardNanos > RECENT_NANOS);
  }

  Set<String> listRecentNames(long nowNanos) {
    removeOldNames(nowNanos);
    return Set.copyOf(heardNanosByName.keySet());
  }
}
