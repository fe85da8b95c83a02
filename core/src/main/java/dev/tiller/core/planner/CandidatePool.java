package dev.tiller.core.planner;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The workers that one plan may still choose from. Free capacity only decreases during a plan, so a
 * worker that fails once is dropped, and a pool is empty only if the task fits on none of its
 * workers. A worker with a higher {@link Candidates#getPreferenceRank} than another is set aside
 * until that one's is as high.
 */
final class CandidatePool {
  static final int NO_WORKER = -1;

  /**
   * The share of the cluster's free capacity that is left spread over all workers, for system jobs,
   * distinct_hosts, narrow constraints and concurrent plans. The rest is consolidated for large
   * tasks. journal/placement.md has the measurements behind these constants.
   */
  private static final double HEADROOM_SHARE = 1.0 / 3;

  private static final int PREFERRED_SAMPLE_SIZE = 8;
  private static final int MAX_SAMPLE_SIZE = 64;

  /**
   * How many standard deviations of a random choice a worker's recent tasks may exceed the mean.
   */
  private static final double BURST_TOLERANCE = 1;

  private final Candidates candidates;
  private final WorkerCapacities capacities;

  // In order: the candidates, the workers that are set aside, and the dropped ones.
  private final int[] workerIds;
  private int candidateCount;
  private int remainingCount;
  private int maxRank;
  private int nextRank = Integer.MAX_VALUE;

  /** Reorders {@code workerIds} instead of copying it. */
  CandidatePool(Candidates candidates, IntArrayList workerIds) {
    this.candidates = candidates;
    this.capacities = candidates.capacities;
    this.workerIds = workerIds.elements();
    this.candidateCount = workerIds.size();
    this.remainingCount = candidateCount;
  }

  /**
   * Returns {@link #NO_WORKER}, or the tightest fit in a random sample of the eligible workers with
   * the lowest rank. It prefers those that keep their headroom, and skips those that have recently
   * got far more tasks than the others.
   */
  int findWorker() {
    double headroomFraction = HEADROOM_SHARE * capacities.getFreeFraction();
    int sampleSize = drawSample(headroomFraction);
    while (sampleSize == 0 && remainingCount > 0) {
      candidateCount = remainingCount;
      maxRank = nextRank;
      nextRank = Integer.MAX_VALUE;
      sampleSize = drawSample(headroomFraction);
    }
    double recentLimit = computeRecentTaskLimit(sampleSize);
    int bestWorkerId = NO_WORKER;
    double bestSlack = Double.POSITIVE_INFINITY;
    int bestPenalty = Integer.MAX_VALUE;
    for (int index = 0; index < sampleSize; index++) {
      int workerId = workerIds[index];
      // A temporary task of the job is no peer, but its worker is still the second choice.
      int penalty =
          (maxRank % Candidates.RANKS_PER_PENALTY == 0
                      && (capacities.getFlags(workerId) & WorkerCapacities.OCCUPIED) != 0
                  ? 4
                  : 0)
              + (capacities.keepsHeadroom(workerId, candidates.demand, headroomFraction) ? 0 : 2)
              + (capacities.getRecentTaskCount(workerId) > recentLimit ? 1 : 0);
      double slack = capacities.getSlack(workerId);
      if (penalty < bestPenalty || (penalty == bestPenalty && slack < bestSlack)) {
        bestPenalty = penalty;
        bestSlack = slack;
        bestWorkerId = workerId;
      }
    }
    return bestWorkerId;
  }

  private double computeRecentTaskLimit(int sampleSize) {
    double sum = 0;
    for (int index = 0; index < sampleSize; index++) {
      sum += capacities.getRecentTaskCount(workerIds[index]);
    }
    double mean = sum / Math.max(1, sampleSize);
    return mean + BURST_TOLERANCE * Math.sqrt(mean);
  }

  /** Moves a sample to the front by a partial Fisher-Yates shuffle, and returns its size. */
  private int drawSample(double headroomFraction) {
    int preferredCount = 0;
    int sampleSize = 0;
    while (preferredCount < PREFERRED_SAMPLE_SIZE
        && sampleSize < Math.min(MAX_SAMPLE_SIZE, candidateCount)) {
      int index = sampleSize + candidates.random.nextInt(candidateCount - sampleSize);
      int workerId = workerIds[index];
      if (!candidates.isEligible(workerId)) {
        swapWorkers(index, --candidateCount);
        swapWorkers(candidateCount, --remainingCount);
      } else if (candidates.getPreferenceRank(workerId) > maxRank) {
        nextRank = Math.min(nextRank, candidates.getPreferenceRank(workerId));
        swapWorkers(index, --candidateCount);
      } else {
        swapWorkers(index, sampleSize++);
        if (capacities.keepsHeadroom(workerId, candidates.demand, headroomFraction)) {
          preferredCount++;
        }
      }
    }
    return sampleSize;
  }

  private void swapWorkers(int leftIndex, int rightIndex) {
    int workerId = workerIds[leftIndex];
    workerIds[leftIndex] = workerIds[rightIndex];
    workerIds[rightIndex] = workerId;
  }
}
