package dev.tiller.core.jobs;

import dev.tiller.core.jobs.counted.MoveDestinations;
import dev.tiller.core.placement.search.Moves;
import org.jspecify.annotations.Nullable;

/**
 * What the leader remembers of a job between passes: facts that it can compute again, and timers.
 */
public final class TrackedJob {
  public final SlotTable table = new SlotTable();

  JobTimers timers = JobTimers.NONE;

  /** Whether the placer may hold moves for the job. */
  boolean hasMoves;

  /** Whether the remaining moves fit nowhere, so that the rebalance needs a new search. */
  boolean hasStaleMoves;

  /** The moves of the job's rebalance, once they are known. */
  @Nullable Moves rebalanceMoves;

  /** Set together with {@link #rebalanceMoves}. */
  public @Nullable MoveDestinations destinations;

  /** The latest search for the workers of downloads, until its answer is used. */
  DownloadStarter.@Nullable Search destinationSearch;

  /** The result of {@link WorkerWatcher#getChangeCount} when the table was created. */
  final long workerChangeCount;

  TrackedJob(long workerChangeCount) {
    this.workerChangeCount = workerChangeCount;
  }
}
