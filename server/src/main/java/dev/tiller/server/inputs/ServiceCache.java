package dev.tiller.server.inputs;

import dev.tiller.client.model.TaskAddress;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.views.Discovery;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The listings of the jobs that templates name: at most one for each job of the state. */
final class ServiceCache {
  /** A worker that goes down or changes its address leaves its tasks' jobs unchanged. */
  static final long MAX_AGE_NANOS = 1_000_000_000;

  /** A listing outlasts its last reader, whose successor needs the retained addresses. */
  private static final long UNUSED_TIMEOUT_NANOS = 60_000_000_000L;

  private static final class Entry {
    final ServiceListing listing;
    long updatedNanos;
    long usedNanos;

    Entry(JobState job, long nowNanos) {
      listing = new ServiceListing(job);
      usedNanos = nowNanos;
    }
  }

  private final Map<String, Entry> entriesByName = new HashMap<>();
  private Set<String> changedNames = new HashSet<>();
  private Discovery discovery = new Discovery(ClusterState.EMPTY);
  private ClusterState polledState = ClusterState.EMPTY;

  List<TaskAddress> getAddresses(
      ClusterState state, String jobName, boolean restarts, long nowNanos) {
    Entry entry = updateEntry(state, jobName, nowNanos);
    if (entry == null) {
      return List.of();
    }
    return restarts ? entry.listing.getRestartAddresses() : entry.listing.getAddresses();
  }

  /** Call it after {@link #getAddresses}. See {@link ServiceListing#lacksAddress}. */
  boolean lacksAddress(String jobName) {
    Entry entry = entriesByName.get(jobName);
    return entry != null && entry.listing.lacksAddress();
  }

  /** Call it after {@link #getAddresses}. */
  boolean mayHaveEarlierTaskIds(String jobName) {
    Entry entry = entriesByName.get(jobName);
    return entry != null && entry.listing.isInRestartCycle(discovery);
  }

  /**
   * Returns the jobs whose listings have changed since the last call, and if {@code
   * includesCreated}, those that were created.
   */
  Set<String> pollChangedNames(ClusterState state, boolean includesCreated, long nowNanos) {
    if (includesCreated) {
      state.forEachChangedJob(
          polledState,
          (old, job) -> {
            if (job != null && (old == null || !old.isVisible() || !isSameRun(old, job))) {
              changedNames.add(job.name());
            }
          });
    }
    polledState = state;
    discovery = new Discovery(state);
    List.copyOf(entriesByName.keySet()).forEach(name -> updateEntry(state, name, nowNanos));
    Set<String> result = changedNames;
    changedNames = new HashSet<>();
    return result;
  }

  void dropUnusedEntries(Predicate<String> isUsed, long nowNanos) {
    entriesByName.forEach(
        (name, entry) -> entry.usedNanos = isUsed.test(name) ? nowNanos : entry.usedNanos);
    entriesByName.values().removeIf(entry -> nowNanos - entry.usedNanos > UNUSED_TIMEOUT_NANOS);
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Entry updateEntry(ClusterState state, String jobName, long nowNanos) {
    JobState job = state.findVisibleJob(jobName);
    Entry entry = entriesByName.get(jobName);
    if (entry != null && (job == null || !isSameRun(job, entry.listing.getJob()))) {
      entriesByName.remove(jobName);
      changedNames.add(jobName);
      entry = null;
    }
    if (job == null
        || (entry != null
            && entry.listing.getJob() == job
            && nowNanos - entry.updatedNanos < MAX_AGE_NANOS)) {
      return entry;
    }
    if (entry == null) {
      entry = new Entry(job, nowNanos);
      entriesByName.put(jobName, entry);
    }
    if (discovery.getState() != state) {
      discovery = new Discovery(state);
    }
    entry.updatedNanos = nowNanos;
    if (entry.listing.updateAddresses(discovery, job, nowNanos)) {
      changedNames.add(jobName);
    }
    return entry;
  }

  private static boolean isSameRun(JobState first, JobState second) {
    return first.record().getRunId() == second.record().getRunId();
  }
}
