package dev.tiller.core.placement.reservation;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * How many tasks of one claim fit on each worker. A count is exact from the worker's survey to its
 * next change, and a lower bound otherwise.
 */
public final class FitCounts {
  private final IntArrayList countsByWorker = new IntArrayList();
  private final BitSet exactWorkerIds = new BitSet();
  // The workers whose latest exact count was positive.
  private final BitSet usableWorkerIds = new BitSet();
  private int exactWorkerCount;
  private int nextWorkerId;
  private long totalCount;

  /** Returns a lower bound, which is exact if {@link #isComplete}. */
  long getTotalCount() {
    return totalCount;
  }

  /** Returns whether the count of every worker below {@code workerIdLimit} is exact. */
  boolean isComplete(int workerIdLimit) {
    return exactWorkerCount >= workerIdLimit;
  }

  /**
   * Returns a worker whose count is not exact. The ids are visited cyclically, so workers that were
   * never surveyed, which raise the total most, come before those that have changed.
   */
  int selectInexactWorker(int workerIdLimit) {
    int workerId = exactWorkerIds.nextClearBit(nextWorkerId);
    if (workerId >= workerIdLimit) {
      workerId = exactWorkerIds.nextClearBit(0);
    }
    nextWorkerId = workerId + 1;
    return workerId;
  }

  int getCount(int workerId) {
    return workerId < countsByWorker.size() ? countsByWorker.getInt(workerId) : 0;
  }

  void setExactCount(int workerId, int count) {
    if (workerId >= countsByWorker.size()) {
      countsByWorker.ensureCapacity(2 * Integer.highestOneBit(workerId + 1));
      countsByWorker.size(workerId + 1);
    }
    totalCount += count - countsByWorker.set(workerId, count);
    exactWorkerCount += exactWorkerIds.get(workerId) ? 0 : 1;
    exactWorkerIds.set(workerId);
    usableWorkerIds.set(workerId, count > 0);
  }

  /** Records a change of the worker that has cost at most {@code maxLostCount} fits. */
  void lowerCount(int workerId, int maxLostCount) {
    if (workerId >= countsByWorker.size()) {
      return;
    }
    int count = countsByWorker.getInt(workerId);
    int lostCount = Math.min(count, maxLostCount);
    countsByWorker.set(workerId, count - lostCount);
    totalCount -= lostCount;
    if (exactWorkerIds.get(workerId)) {
      exactWorkerIds.clear(workerId);
      exactWorkerCount--;
    }
  }

  /** Lowers every count to 0. */
  void restartSurvey() {
    countsByWorker.clear();
    exactWorkerIds.clear();
    exactWorkerCount = 0;
    totalCount = 0;
  }

  /** Adds to {@code workerIds} the workers on which a task fitted at their latest survey. */
  public void collectUsableWorkers(BitSet workerIds) {
    workerIds.or(usableWorkerIds);
  }
}
