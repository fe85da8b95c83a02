package dev.tiller.core.fairness;

import com.google.common.collect.Maps;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** Counts each namespace's use of one server's shared resources, for the metrics. Thread-safe. */
public final class ShareMeters {
  /** Above the limit on namespaces. Further names count as {@link Flow#NO_NAMESPACE}. */
  static final int MAX_NAMESPACE_COUNT = 1_024;

  /** A resource that flows share. docs/monitoring.md lists them. */
  public enum Resource {
    /** The leader's decisions on users' commands. */
    COMMANDS,
    /** The leader's later work for a job: reconciliation, the check of plans, and task reports. */
    SCHEDULING,
    PLANNERS,
    CONNECTIONS,
    REQUESTS,
    EVENT_LOOPS,
    BODIES,
    PARSERS,
    WRITES,
    SCANS,
    LOOKUPS,
    MONITORING,
    RESPONSES,
    LONG_POLLS,
    WORKER_REQUESTS,
    LOG_READS,
    REGISTRY_LOOKUPS,
    INPUTS
  }

  /** The counters of one namespace on one resource. */
  public static final class Meter {
    public final LongAdder usedNanos = new LongAdder();
    public final LongAdder waitedNanos = new LongAdder();
    public final LongAdder servedCount = new LongAdder();
    public final LongAdder refusedCount = new LongAdder();

    /** Records that an item left the resource's queue, to be served, after {@code nanos}. */
    public void recordWait(long nanos) {
      servedCount.increment();
      waitedNanos.add(nanos);
    }
  }

  private final Map<Resource, Map<String, Meter>> metersByResource =
      Maps.immutableEnumMap(
          Maps.toMap(EnumSet.allOf(Resource.class), _ -> new ConcurrentHashMap<>()));

  public ShareMeters() {
    // So that every metric is exported from the start.
    metersByResource.values().forEach(meters -> meters.put(Flow.NO_NAMESPACE, new Meter()));
  }

  public Meter getMeter(Resource resource, Flow flow) {
    Map<String, Meter> meters = Objects.requireNonNull(metersByResource.get(resource));
    Meter meter = meters.get(flow.namespace());
    return meter != null
        ? meter
        : meters.computeIfAbsent(
            meters.size() < MAX_NAMESPACE_COUNT ? flow.namespace() : Flow.NO_NAMESPACE,
            _ -> new Meter());
  }

  /** Returns a live view, by namespace. */
  public Map<String, Meter> getMeters(Resource resource) {
    return Collections.unmodifiableMap(Objects.requireNonNull(metersByResource.get(resource)));
  }

  public void retainNamespaces(Predicate<String> exists) {
    for (Map<String, Meter> meters : metersByResource.values()) {
      meters.keySet().removeIf(name -> !name.equals(Flow.NO_NAMESPACE) && !exists.test(name));
    }
  }
}
