package dev.tiller.server.gateway;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the racks and datacenters in which several workers are unresponsive together. A large
 * datacenter often has a few such workers, and probing all of it makes more of them late. So a
 * sample goes first. See journal/bug-N890-probes-of-whole-datacenters.md.
 */
final class FailureDomains {
  private static final String RACK_ATTRIBUTE = "meta.rack";

  /** Of the workers of a rack, or of the racks of a datacenter. */
  private static final int MIN_UNRESPONSIVE_COUNT = 3;

  /** A domain is returned at most this often. */
  private static final long MIN_INTERVAL_NANOS = 2_000_000_000;

  /** A sample has from this many workers to twice as many, unless its datacenter is smaller. */
  private static final int SAMPLE_SIZE = 64;

  /**
   * The whole datacenter is suspect once one in this many workers of its sample is unresponsive.
   */
  private static final int SAMPLED_WORKERS_PER_UNRESPONSIVE = 8;

  /** One in {@code stride} workers, the same on every gateway. The stride is a power of two. */
  private record Sample(Domain domain, int stride) {
    boolean contains(int workerId) {
      return HashCommon.murmurHash3(workerId) % stride == 0;
    }
  }

  /** A rack or, without one, a whole datacenter. */
  private record Domain(String datacenter, @Nullable String rack) {}

  private final Int2ObjectMap<Domain> racksByUnresponsiveId = new Int2ObjectOpenHashMap<>();
  private final Map<Sample, Long> polledNanosBySample = new HashMap<>();
  private final Multiset<String> workerCountsByDatacenter = HashMultiset.create();
  private long countedNanos;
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
  @Nullable Predicate<WorkerState> pollSuspects(ClusterState state, long nowNanos) {
    if (!hasNewWorker) {
      return null;
    }
    hasNewWorker = false;
    polledNanosBySample.values().removeIf(nanos -> nowNanos - nanos >= MIN_INTERVAL_NANOS);
    Multiset<Domain> racks = HashMultiset.create(racksByUnresponsiveId.values());
    SetMultimap<String, Domain> racksByDatacenter = HashMultimap.create();
    racks.elementSet().forEach(rack -> racksByDatacenter.put(rack.datacenter(), rack));
    Set<Domain> domains = new HashSet<>();
    for (Domain rack : racks.elementSet()) {
      if (racks.count(rack) >= MIN_UNRESPONSIVE_COUNT) {
        domains.add(rack);
      }
      if (racksByDatacenter.get(rack.datacenter()).size() >= MIN_UNRESPONSIVE_COUNT) {
        domains.add(new Domain(rack.datacenter(), null));
      }
    }
    Map<Domain, Sample> suspects = new HashMap<>();
    for (Domain domain : domains) {
      Sample sample = selectSample(state, domain, nowNanos);
      if (polledNanosBySample.putIfAbsent(sample, nowNanos) == null) {
        suspects.put(domain, sample);
      }
    }
    return suspects.isEmpty()
        ? null
        : worker ->
            isInSample(worker, suspects.get(getRack(worker)))
                || isInSample(worker, suspects.get(new Domain(worker.datacenter(), null)));
  }

  /** Returns all of a rack, and all of a datacenter whose sample has shown a large loss. */
  private Sample selectSample(ClusterState state, Domain domain, long nowNanos) {
    if (domain.rack() != null) {
      return new Sample(domain, 1);
    }
    int workerCount = countWorkers(state, domain.datacenter(), nowNanos);
    var sample = new Sample(domain, Math.max(1, Integer.highestOneBit(workerCount / SAMPLE_SIZE)));
    long unresponsiveCount =
        racksByUnresponsiveId.int2ObjectEntrySet().stream()
            .filter(entry ->
                sample.contains(entry.getIntKey())
                    && entry.getValue().datacenter().equals(domain.datacenter()))
            .count();
    return unresponsiveCount * SAMPLED_WORKERS_PER_UNRESPONSIVE >= workerCount / sample.stride()
        ? new Sample(domain, 1)
        : sample;
  }

  /** Counts the ready workers, at most once in MIN_INTERVAL_NANOS. */
  private int countWorkers(ClusterState state, String datacenter, long nowNanos) {
    if (workerCountsByDatacenter.isEmpty() || nowNanos - countedNanos >= MIN_INTERVAL_NANOS) {
      countedNanos = nowNanos;
      workerCountsByDatacenter.clear();
      for (WorkerState worker : state.getWorkers().toList()) {
        if (worker.status() == Worker.Status.READY) {
          workerCountsByDatacenter.add(worker.datacenter());
        }
      }
    }
    return workerCountsByDatacenter.count(datacenter);
  }

  private static boolean isInSample(WorkerState worker, @Nullable Sample sample) {
    return sample != null && sample.contains(worker.id());
  }

  /** For a worker without a rack, this is its datacenter. */
  private static Domain getRack(WorkerState worker) {
    return new Domain(worker.datacenter(), worker.findAttribute(RACK_ATTRIBUTE));
  }
}
