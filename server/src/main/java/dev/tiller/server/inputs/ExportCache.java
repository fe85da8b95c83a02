package dev.tiller.server.inputs;

import dev.tiller.client.model.ExportedService;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.views.Discovery;
import dev.tiller.server.http.views.ExportViews;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The jobs that are exported to each namespace in which a template lists them. */
final class ExportCache {
  private record Entry(JobState job, ExportedService service, long renderedNanos) {}

  private static final class Listing {
    Map<String, Entry> entriesByName = Map.of();
    List<ExportedService> services = List.of();
  }

  private final Map<String, Listing> listingsByNamespace = new HashMap<>();
  private Set<String> changedNamespaces = new HashSet<>();

  /** Returns the services in the order of their jobs' names. */
  List<ExportedService> getServices(ClusterState state, String namespace, long nowNanos) {
    Listing listing = listingsByNamespace.computeIfAbsent(namespace, _ -> new Listing());
    updateListing(new Discovery(state), namespace, listing, nowNanos);
    return listing.services;
  }

  /** Returns the namespaces whose services have changed since the last call. */
  Set<String> pollChangedNamespaces(ClusterState state, long nowNanos) {
    var discovery = new Discovery(state);
    listingsByNamespace.forEach(
        (namespace, listing) -> updateListing(discovery, namespace, listing, nowNanos));
    Set<String> result = changedNamespaces;
    changedNamespaces = new HashSet<>();
    return result;
  }

  void retainNamespaces(Predicate<String> isUsed) {
    listingsByNamespace.keySet().removeIf(isUsed.negate());
  }

  @SuppressWarnings("ReferenceEquality")
  private void updateListing(
      Discovery discovery, String namespace, Listing listing, long nowNanos) {
    Map<String, Entry> entries = new HashMap<>();
    List<ExportedService> services = new ArrayList<>();
    for (JobState job : ExportViews.listJobs(discovery.getState(), namespace)) {
      Entry entry = listing.entriesByName.get(job.name());
      if (entry == null
          || entry.job() != job
          || nowNanos - entry.renderedNanos() >= ServiceCache.MAX_AGE_NANOS) {
        entry = new Entry(job, ExportViews.renderService(discovery, job), nowNanos);
      }
      entries.put(job.name(), entry);
      services.add(entry.service());
    }
    if (!services.equals(listing.services)) {
      changedNamespaces.add(namespace);
    }
    listing.entriesByName = entries;
    listing.services = services;
  }
}
