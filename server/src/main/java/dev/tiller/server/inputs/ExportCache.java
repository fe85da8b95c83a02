package dev.tiller.server.inputs;

import dev.tiller.client.model.ExportedService;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.RouteClaims;
import dev.tiller.server.http.views.Discovery;
import dev.tiller.server.http.views.ExportViews;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that are exported to each namespace in which a template lists them. It renders a job
 * again when that has changed, and all jobs at most once a second while workers change.
 */
final class ExportCache {
  private static final class Listing {
    final SortedMap<String, ExportedService> servicesByName = new TreeMap<>();

    /** Null after a change. */
    @Nullable List<ExportedService> services;
  }

  private final Map<String, Listing> listingsByNamespace = new HashMap<>();
  private Set<String> changedNamespaces = new HashSet<>();
  private Discovery discovery = new Discovery(ClusterState.EMPTY);
  private boolean hasChangedWorkers;
  private long refreshedNanos;

  /** Returns the services in the order of their jobs' names. */
  List<ExportedService> getServices(ClusterState state, String namespace, long nowNanos) {
    updateListings(state, nowNanos);
    Listing listing = listingsByNamespace.get(namespace);
    if (listing == null) {
      listing = new Listing();
      listingsByNamespace.put(namespace, listing);
      renderJobs(namespace);
    }
    if (listing.services == null) {
      listing.services = List.copyOf(listing.servicesByName.values());
    }
    return listing.services;
  }

  /** Returns the namespaces whose services have changed since the last call. */
  Set<String> pollChangedNamespaces(ClusterState state, long nowNanos) {
    updateListings(state, nowNanos);
    Set<String> result = changedNamespaces;
    changedNamespaces = new HashSet<>();
    return result;
  }

  void retainNamespaces(Predicate<String> isUsed) {
    listingsByNamespace.keySet().removeIf(isUsed.negate());
  }

  @SuppressWarnings("ReferenceEquality")
  private void updateListings(ClusterState state, long nowNanos) {
    ClusterState old = discovery.getState();
    if (state != old) {
      discovery = new Discovery(state);
      if (!listingsByNamespace.isEmpty()) {
        state.forEachChangedJob(old, this::replaceJob);
        hasChangedWorkers |= state.getWorkers() != old.getWorkers();
      }
    }
    if (hasChangedWorkers && nowNanos - refreshedNanos >= ServiceCache.MAX_AGE_NANOS) {
      hasChangedWorkers = false;
      refreshedNanos = nowNanos;
      listingsByNamespace.keySet().forEach(this::renderJobs);
    }
  }

  private void renderJobs(String namespace) {
    for (JobState job : discovery.getState().getExportedJobs(namespace)) {
      putService(namespace, job.name(), job);
    }
  }

  private void replaceJob(@Nullable JobState old, @Nullable JobState updated) {
    String jobName = Objects.requireNonNull(updated == null ? old : updated).name();
    List<String> importers = listImporters(updated);
    importers.forEach(namespace -> putService(namespace, jobName, updated));
    listImporters(old).stream()
        .filter(namespace -> !importers.contains(namespace))
        .forEach(namespace -> putService(namespace, jobName, null));
  }

  private static List<String> listImporters(@Nullable JobState job) {
    return job != null && job.isVisible() && job.getSpec().hasExport()
        ? RouteClaims.listImporters(job.getSpec())
        : List.of();
  }

  /** A null {@code job} removes the service. */
  private void putService(String namespace, String jobName, @Nullable JobState job) {
    Listing listing = listingsByNamespace.get(namespace);
    if (listing == null) {
      return;
    }
    ExportedService service = job == null ? null : ExportViews.renderService(discovery, job);
    if (!Objects.equals(service, listing.servicesByName.get(jobName))) {
      listing.servicesByName.compute(jobName, (_, _) -> service);
      listing.services = null;
      changedNamespaces.add(namespace);
    }
  }
}
