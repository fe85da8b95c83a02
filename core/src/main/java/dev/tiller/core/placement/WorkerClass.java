package dev.tiller.core.placement;

import dev.tiller.core.model.Placement;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The workers that pass one set of constraints, and the blocked jobs that wait for them. A worker
 * that has since changed or left stays a member until an offer of it fails.
 */
public final class WorkerClass {
  final long id;
  public final Placement placement;
  final FitTree<WaitingJob> jobs = new FitTree<>();

  /** The members of a narrow class; empty for a broad one. */
  public final IntOpenHashSet listedWorkerIds = new IntOpenHashSet(0);

  /** The members of a broad class. */
  public @Nullable BitSet workerBits;

  /** Until then no gang reserves these workers, because the last one made no progress. */
  public long gangPauseEndNanos = Long.MIN_VALUE;

  /** A broad class's position among the others. */
  FitTree.@Nullable Node<WorkerClass> node;

  WorkerClass(long id, Placement placement) {
    this.id = id;
    this.placement = placement;
  }

  public boolean containsWorker(int workerId) {
    return workerBits == null ? listedWorkerIds.contains(workerId) : workerBits.get(workerId);
  }

  public int countWorkers() {
    return workerBits == null ? listedWorkerIds.size() : workerBits.cardinality();
  }
}
