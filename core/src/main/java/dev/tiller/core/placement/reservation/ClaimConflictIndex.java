package dev.tiller.core.placement.reservation;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.placement.FitTree;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.state.WorkerUsage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that one large job's claim has refused, indexed by the spare fits that they wait for. A
 * refusal is <em>due</em> while the claim has that many. It ends when its job has stopped waiting,
 * or has been searched for since it became due.
 */
final class ClaimConflictIndex {
  enum State {
    WAITING,
    SEARCH_REQUESTED,
    SEARCH_STARTED
  }

  static final class Refusal {
    final WaitingJob job;
    final int workerId;
    State state = State.WAITING;

    private final int minSpareCount;
    private final long neededFitCount;

    /**
     * @param minSpareCount from which the refusal is due; at least 1
     * @param neededFitCount the fits that the job's waiting tasks would cost the claim
     */
    Refusal(WaitingJob job, int workerId, int minSpareCount, long neededFitCount) {
      this.job = job;
      this.workerId = workerId;
      this.minSpareCount = minSpareCount;
      this.neededFitCount = neededFitCount;
    }

    boolean isDue(int spareCount) {
      return spareCount >= minSpareCount;
    }
  }

  private record Position(Refusal refusal, FitTree.Node<Refusal> node) {}

  private final ProposedState proposed;
  private final Map<WaitingJob, Position> positionsByJob = new HashMap<>();
  private final FitTree<Refusal> tree = new FitTree<>();
  private long neededFitCount;
  // The last result of findFirstDue, and its argument. No refusal is due at 0.
  private @Nullable Refusal cachedFirstDue;
  private int cachedSpareCount;

  ClaimConflictIndex(ProposedState proposed) {
    this.proposed = proposed;
  }

  boolean isEmpty() {
    return positionsByJob.isEmpty();
  }

  boolean hasJobBefore(long rank) {
    FitTree.Node<Refusal> root = tree.findRoot();
    return root != null && root.getLeastRank() < rank;
  }

  /** Returns the fits that all refused jobs together would cost the claim. */
  long getNeededFitCount() {
    return neededFitCount;
  }

  @Nullable Refusal findRefusal(WaitingJob job) {
    Position position = positionsByJob.get(job);
    return position == null ? null : position.refusal();
  }

  /** Replaces the job's previous refusal. */
  void putRefusal(Refusal refusal) {
    removeRefusal(refusal.job);
    FitTree.Node<Refusal> node =
        tree.addValue(refusal, toDemand(refusal.minSpareCount), refusal.job.rank);
    positionsByJob.put(refusal.job, new Position(refusal, node));
    neededFitCount += refusal.neededFitCount;
    clearCache();
  }

  void removeRefusal(WaitingJob job) {
    Position position = positionsByJob.remove(job);
    if (position != null) {
      tree.removeNode(position.node());
      neededFitCount -= position.refusal().neededFitCount;
      clearCache();
    }
  }

  private void clearCache() {
    cachedFirstDue = null;
    cachedSpareCount = 0;
  }

  /**
   * Returns the due refusal of the lowest rank. The placer calls it between all steps, so it
   * searches only if the result may have changed.
   */
  @Nullable Refusal findFirstDue(int spareCount) {
    if (spareCount > cachedSpareCount
        || (cachedFirstDue != null && !cachedFirstDue.isDue(spareCount))) {
      cachedFirstDue = searchTree(spareCount, Long.MAX_VALUE, _ -> true);
      cachedSpareCount = Math.max(0, spareCount);
    }
    return cachedFirstDue;
  }

  /** Returns whether a job before {@code rank} has a due refusal and passes {@code filter}. */
  boolean hasDueJob(int spareCount, long rank, Predicate<WaitingJob> filter) {
    return searchTree(spareCount, rank, filter) != null;
  }

  private @Nullable Refusal searchTree(
      int spareCount, long rankBound, Predicate<WaitingJob> filter) {
    var query = new FitTree.Query(toDemand(spareCount), rankBound);
    Refusal first = tree.findFirstFit(query, refusal -> filter.test(refusal.job));
    proposed.addWork(query.visitCount);
    return first;
  }

  /** The tree is ordered by the first resource, which here is the count of spare fits. */
  private static WorkerUsage toDemand(int spareCount) {
    return new WorkerUsage(spareCount, 0, 0);
  }
}
