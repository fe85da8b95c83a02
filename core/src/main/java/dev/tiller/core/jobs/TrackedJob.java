package dev.tiller.core.jobs;

import dev.tiller.core.jobs.counted.MoveDestinations;
import dev.tiller.core.placement.search.Moves;
import org.jspecify.annotations.Nullable;

/**
 * What the leader remembers of a job between passes. A new leader recomputes the table from the
 * state, and starts the deadlines again.
 */
public final class TrackedJob {
  /** Measures how long a condition has held, on the leader's monotonic clock. */
  public static final class Deadline {
    private boolean running;
    private long startNanos;

    public void start(long startNanos) {
      this.running = true;
      this.startNanos = startNanos;
    }

    public void reset() {
      running = false;
    }

    /** Starts the deadline unless it runs, and returns how much of {@code limitMillis} remains. */
    public long getRemainingMillis(long nowNanos, long limitMillis) {
      if (!running) {
        running = true;
        startNanos = nowNanos;
      }
      return limitMillis - (nowNanos - startNanos) / 1_000_000;
    }
  }

  public final SlotTable table = new SlotTable();

  /**
   * Since the rollout of {@link #progressVersion} reached {@link #progressCount} healthy tasks, or
   * the task {@link #progressTaskId} became healthy.
   */
  public final Deadline progress = new Deadline();

  public long progressVersion;
  public int progressCount;
  public long progressTaskId;

  /** Whether {@link #progress} has passed the job's deadline, but not that of a starting task. */
  public boolean isProgressExtended;

  /** Since a scale-down has kept available tasks. */
  final Deadline scaleDown = new Deadline();

  /** Since extra slots have been kept for a slot that has no worker. */
  public final Deadline extraSlots = new Deadline();

  /** Since a task last left a worker that violates its constraints, while others wait to. */
  final Deadline misplacement = new Deadline();

  /** Whether the placer may hold moves for the job. */
  boolean hasMoves;

  /** Whether the remaining moves fit nowhere, so that the rebalance needs a new search. */
  boolean hasStaleMoves;

  /** How often the rebalance has searched again after its last move. */
  int finalSearchCount;

  /** The moves of the job's rebalance, once they are known. */
  @Nullable Moves rebalanceMoves;

  /** Set together with {@link #rebalanceMoves}. */
  public @Nullable MoveDestinations destinations;

  /** The result of {@link WorkerWatcher#getChangeCount} when the table was created. */
  final long workerChangeCount;

  TrackedJob(long workerChangeCount) {
    this.workerChangeCount = workerChangeCount;
  }
}
