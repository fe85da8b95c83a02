package dev.tiller.core.jobs;

import dev.tiller.core.controller.queue.SharedJobQueue;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.placement.PlacementQueue;
import dev.tiller.core.state.JobState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that may start no task because of an epoch's hold. After the hold they are released one
 * at a time in the order of their ranks, each once the previous one is placed or blocked. Meanwhile
 * any other job of a later rank joins them.
 */
public final class HeldJobs {
  /** A job whose placement takes longer delays the others no further. */
  private static final long RELEASE_TIMEOUT_NANOS = 10_000_000_000L;

  private record Entry(long rank, long arrivalIndex, String name) {}

  private final ProposedState proposed;
  private final SharedJobQueue queue;
  private final PlacementQueue placements;
  private final NavigableSet<Entry> entries =
      new TreeSet<>(Comparator.comparingLong(Entry::rank).thenComparingLong(Entry::arrivalIndex));
  private final Map<String, Entry> entriesByName = new HashMap<>();
  private long arrivalCount;

  // The job that was released last, until it is placed or blocked.
  private @Nullable Entry released;
  private long releaseNanos;

  public HeldJobs(ProposedState proposed, SharedJobQueue queue, PlacementQueue placements) {
    this.proposed = proposed;
    this.queue = queue;
    this.placements = placements;
  }

  /** At the start of an epoch, tasks of the earlier one may still run unknown to the cluster. */
  boolean isClusterHeld() {
    return proposed.getState().getClusterInfo().getHoldMs() > 0;
  }

  /** Returns whether {@code job}, which must be visible, may start no task now. */
  boolean isJobHeld(JobState job) {
    if (isClusterHeld()) {
      return true;
    } else if (released == null ? entries.isEmpty() : released.name.equals(job.name())) {
      return false;
    }
    long rank = placements.computeRank(job);
    return entriesByName.containsKey(job.name())
        || (released != null && released.rank < rank)
        || (!entries.isEmpty() && entries.first().rank < rank);
  }

  /** Adds {@code job}, which must be visible, or updates its rank. It gets a pass in its turn. */
  void addJob(JobState job) {
    long rank = placements.computeRank(job);
    Entry old = entriesByName.get(job.name());
    if (old != null) {
      entries.remove(old);
    }
    var entry = new Entry(rank, old == null ? arrivalCount++ : old.arrivalIndex, job.name());
    entries.add(entry);
    entriesByName.put(job.name(), entry);
  }

  /** Adds {@code job} if its record says that a hold has blocked it. */
  public void recoverJob(JobState job) {
    if (job.record().getBlockedReason().equals(WaitReasons.START_HOLD)
        && job.isVisible()
        && (released == null || !released.name.equals(job.name()))) {
      addJob(job);
    }
  }

  /** Releases the first job, unless the hold lasts or the previous one is still being placed. */
  public void releaseNextJob() {
    if (released == null
        ? entries.isEmpty()
        : (queue.isDirty(released.name) || placements.isPlanning(released.name))
            && proposed.getNowNanos() - releaseNanos < RELEASE_TIMEOUT_NANOS) {
      return;
    }
    released = isClusterHeld() ? null : entries.pollFirst();
    placements.setUrgentJob(released == null ? null : released.name);
    if (released != null) {
      entriesByName.remove(released.name);
      releaseNanos = proposed.getNowNanos();
      queue.markDirty(released.name);
    }
  }
}
