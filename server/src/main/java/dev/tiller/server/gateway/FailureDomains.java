package dev.tiller.server.gateway;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the racks and datacenters in which several workers are unresponsive together. */
final class FailureDomains {
  private static final String RACK_ATTRIBUTE = "meta.rack";

  /** Of the workers of a rack, or of the racks of a datacenter. */
  private static final int MIN_UNRESPONSIVE_COUNT = 3;

  /** A domain is returned at most this often. */
  private static final long MIN_INTERVAL_NANOS = 2_000_000_000;

  /** A rack or, without one, a whole datacenter. */
  private record Domain(String datacenter, @Nullable String rack) {}

  private final Int2ObjectMap<Domain> racksByUnresponsiveId = new Int2ObjectOpenHashMap<>();
  private final Map<Domain, Long> polledNanosByDomain = new HashMap<>();
  private boolean hasNewWorker;

  /** {@code worker} is null unless the worker is unresponsive. */
  void setUnresponsiveWorker(int workerId, @Nullable WorkerState worker) {
    if (worker == null) {
      racksByUnresponsiveId.remove(workerId);
    } else {
      racksByUnresponsiveId.put(workerId, getRack(worker));
      hasNewWorker = true;
    }
  }

  /** Returns the test for the workers of the domains that should be probed now, or null. */
  @Nullable Predicate<WorkerState> pollSuspects(long nowNanos) {
    if (!hasNewWorker) {
      return null;
    }
    hasNewWorker = false;
    polledNanosByDomain.values().removeIf(nanos -> nowNanos - nanos >= MIN_INTERVAL_NANOS);
    Multiset<Domain> racks = HashMultiset.create(racksByUnresponsiveId.values());
    SetMultimap<String, Domain> racksByDatacenter = HashMultimap.create();
    racks.elementSet().forEach(rack -> racksByDatacenter.put(rack.datacenter(), rack));
    Set<Domain> suspects = new HashSet<>();
    for (Domain rack : racks.elementSet()) {
      if (racks.count(rack) >= MIN_UNRESPONSIVE_COUNT) {
        suspects.add(rack);
      }
      if (racksByDatacenter.get(rack.datacenter()).size() >= MIN_UNRESPONSIVE_COUNT) {
        suspects.add(new Domain(rack.datacenter(), null));
      }
    }
    suspects.removeIf(domain -> polledNanosByDomain.putIfAbsent(domain, nowNanos) != null);
    return suspects.isEmpty()
        ? null
        : worker ->
            suspects.contains(getRack(worker))
                || suspects.contains(new Domain(worker.datacenter(), null));
  }

  /** For a worker without a rack, this is its datacenter. */
  private static Domain getRack(WorkerState worker) {
    return new Domain(worker.datacenter(), worker.findAttribute(RACK_ATTRIBUTE));
  }
}
