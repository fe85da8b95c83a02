package dev.tiller.bench.check;

import dev.tiller.bench.history.History;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Decides whether a task fitted on no worker, even by preemption. Thread-safe. */
public final class BlockedSlots {
  private static final long SECOND_US = 1_000_000;

  /** Times are rounded down to this, so that many slots share one {@link FreeCapacity}. */
  private static final long RESOLUTION_US = 100_000;

  private record CapacityKey(long timeUs, int priority) {}

  private final History history;
  private final List<List<Run>> runsByWorker;
  private final Map<CapacityKey, FreeCapacity> capacities = new ConcurrentHashMap<>();

  BlockedSlots(History history, List<List<Run>> runsByWorker) {
    this.history = history;
    this.runsByWorker = runsByWorker;
  }

  boolean isBlockedAtEnd(Expectation expectation) {
    return fitsNowhere(expectation, History.NEVER);
  }

  /** Whether it fitted nowhere when it was superseded, nor at any full second of its wait. */
  boolean wasAlwaysBlocked(Expectation superseded) {
    if (fitsOwnSlot(superseded)) {
      return false;
    }
    long timeUs = Math.floorDiv(superseded.supersededUs, RESOLUTION_US) * RESOLUTION_US;
    do {
      FreeCapacity capacity = findCapacity(superseded, timeUs);
      if (capacity.findHost(superseded).isPresent() || capacity.fitsAsReplacement(superseded)) {
        return false;
      }
      timeUs = Math.floorDiv(timeUs - 1, SECOND_US) * SECOND_US;
    } while (timeUs >= superseded.scheduledUs);
    return true;
  }

  /** A replacement may take the capacity of the task that it replaces. */
  private boolean fitsOwnSlot(Expectation expectation) {
    Run old = expectation.predecessor;
    return old != null
        && old.task().stopUs >= expectation.scheduledUs
        && old.cause().job.cpu() >= expectation.job.cpu()
        && old.cause().job.memoryMb() >= expectation.job.memoryMb()
        && history.findEligibleWorkers(expectation.job).get(old.task().worker.index());
  }

  public boolean fitsNowhere(Expectation expectation, long timeUs) {
    return findCapacity(expectation, timeUs).findHost(expectation).isEmpty();
  }

  private FreeCapacity findCapacity(Expectation expectation, long timeUs) {
    return capacities.computeIfAbsent(
        new CapacityKey(timeUs, expectation.job.priority()),
        key -> new FreeCapacity(history, runsByWorker, timeUs, timeUs, key.priority()));
  }
}
