package dev.tiller.server.health;

import com.google.common.collect.Iterables;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Slots;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Finds out whether a task's lease is too short to outlast two leaders' usual stall timeouts. */
public final class ShortLeaseTracker {
  private static final int MIN_LONG_LEASE_MILLIS = 2 * Leases.MIN_LEASE_MILLIS;

  /** The jobs that have a version with a short lease. */
  private final Set<String> jobNames = new HashSet<>();

  private ClusterState state = ClusterState.EMPTY;

  /** Its cost follows the number of changed jobs. */
  @SuppressWarnings("ReferenceEquality")
  public void updateState(ClusterState newState) {
    newState.forEachChangedJob(
        state,
        (oldJob, job) -> {
          if (oldJob != null && job != null && oldJob.versions() == job.versions()) {
            return;
          }
          if (job != null && hasShortLeaseVersion(job)) {
            jobNames.add(job.name());
          } else if (oldJob != null) {
            jobNames.remove(oldJob.name());
          }
        });
    state = newState;
  }

  private static boolean hasShortLeaseVersion(JobState job) {
    return Iterables.any(
        job.versions(),
        version -> version.getSpec().getTask().getLeaseMs() < MIN_LONG_LEASE_MILLIS);
  }

  /** Visits the slots of the jobs that have or had a short lease. */
  public boolean hasShortLeaseTask() {
    return jobNames.stream()
        .map(state::findJob)
        .flatMap(job -> job == null ? Stream.empty() : job.slots().toList().stream())
        .flatMap(slot -> Slots.getLiveTasks(slot).stream())
        .anyMatch(task -> task.getLeaseMs() < MIN_LONG_LEASE_MILLIS);
  }
}
