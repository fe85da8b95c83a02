package dev.tiller.server.metrics;

import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.state.NamespaceTable;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Exports the {@link ShareMeters} of the namespaces that exist. Not thread-safe. */
public final class ShareMetrics {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final Pattern NAMESPACE_SERIES =
      Pattern.compile("^tiller_share_\\w+\\{namespace=\"([^\"]+)\".*\n", Pattern.MULTILINE);

  private record Key(Resource resource, String namespace, ShareMeters.Meter source) {}

  private final MeterRegistry registry;
  private final ShareMeters sources;
  private final Map<Key, List<Meter>> registered = new HashMap<>();

  ShareMetrics(MeterRegistry registry, ShareMeters sources) {
    this.registry = registry;
    this.sources = sources;
  }

  /** Removes from {@code scrape} the series of the namespaces that its reader may not see. */
  public static String filterSeries(String scrape, Predicate<String> isVisible) {
    return NAMESPACE_SERIES
        .matcher(scrape)
        .replaceAll(series -> isVisible.test(series.group(1)) ? "$0" : "");
  }

  /** Call it before each scrape. */
  void updateSeries(NamespaceTable namespaces) {
    sources.retainNamespaces(name -> namespaces.findNamespace(name) != null);
    for (Key key : List.copyOf(registered.keySet())) {
      if (!key.source().equals(sources.getMeters(key.resource()).get(key.namespace()))) {
        Objects.requireNonNull(registered.remove(key)).forEach(registry::remove);
      }
    }
    for (Resource resource : Resource.values()) {
      for (var entry : sources.getMeters(resource).entrySet()) {
        registered.computeIfAbsent(
            new Key(resource, entry.getKey(), entry.getValue()), this::registerSeries);
      }
    }
  }

  private List<Meter> registerSeries(Key key) {
    ShareMeters.Meter source = key.source();
    Tags tags =
        Tags.of(
            "resource",
            key.resource().name().toLowerCase(Locale.ROOT),
            "namespace",
            key.namespace());
    return List.of(
        registerCounter(
            "used.seconds", "Use of a shared resource", tags, source.usedNanos, NANOS_PER_SECOND),
        registerCounter(
            "waited.seconds",
            "Time that the served items waited for a shared resource",
            tags,
            source.waitedNanos,
            NANOS_PER_SECOND),
        registerCounter(
            "served", "Items that a shared resource served", tags, source.servedCount, 1),
        registerCounter(
            "refusals",
            "Items refused because their flow exceeded its share",
            tags,
            source.refusedCount,
            1));
  }

  private Meter registerCounter(
      String name, String description, Tags tags, LongAdder counter, double divisor) {
    return FunctionCounter.builder("tiller.share." + name, counter, value -> value.sum() / divisor)
        .description(description)
        .tags(tags)
        .register(registry);
  }
}
