package dev.tiller.core.placement.reservation;

import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.fairness.FairQueue;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The workers that a blocked job may be able to use. Each is <em>unassigned</em> until the first
 * job that fits is known, and then waits in the fair queue for that job's flow.
 */
public final class PendingOffers {
  private static final long NO_RANK = -1;

  /** The offer of one worker to a job of the flow for which it is queued. */
  public record QueuedOffer(int workerId, boolean isBulk) implements PlacementStep {
    private enum Kind {
      SMALL,
      BULK
    }

    @Override
    public Enum<?> getKind() {
      return isBulk ? Kind.BULK : Kind.SMALL;
    }
  }

  private static final class Pending {
    long serialNumber;
    // The capacity that was free at the first offer after a cutoff, less what was placed since.
    @Nullable WorkerUsage undecidedCapacity;
    // The rank of the last job that has declined the worker.
    long declinedRank = NO_RANK;
    // The latest entry, which may have left the queue.
    FairQueue.@Nullable Entry<WorkQueue.Queued> entry;
    boolean isQueued;

    Pending(long serialNumber) {
      this.serialNumber = serialNumber;
    }
  }

  private final WorkQueue work;
  // In the order of their serial numbers.
  private final Int2ObjectLinkedOpenHashMap<Pending> pendingByWorker =
      new Int2ObjectLinkedOpenHashMap<>();
  private final IntLinkedOpenHashSet unassignedIds = new IntLinkedOpenHashSet();
  private long lastSerialNumber;
  private long cutoffSerialNumber;

  public PendingOffers(WorkQueue work) {
    this.work = work;
  }

  public int size() {
    return pendingByWorker.size();
  }

  public boolean containsWorker(int workerId) {
    return pendingByWorker.containsKey(workerId);
  }

  /** Has the worker offered to every blocked job, including those that have declined it. */
  public void addWorker(int workerId) {
    pendingByWorker.computeIfAbsent(workerId, _ -> new Pending(++lastSerialNumber)).declinedRank =
        NO_RANK;
    unassignedIds.add(workerId);
  }

  public void removeWorker(int workerId) {
    dequeueOffer(getPending(workerId));
    pendingByWorker.remove(workerId);
    unassignedIds.remove(workerId);
  }

  public long getDeclinedRank(int workerId) {
    return getPending(workerId).declinedRank;
  }

  public void setDeclinedRank(int workerId, long rank) {
    getPending(workerId).declinedRank = rank;
  }

  public boolean hasUnassignedWorker() {
    return !unassignedIds.isEmpty();
  }

  /** The worker stays pending until it is removed. */
  public int pollUnassignedWorker() {
    return unassignedIds.removeFirstInt();
  }

  /** Queues the worker for the job's flow. If it waits there already, it keeps its position. */
  public void assignWorker(int workerId, WaitingJob job) {
    Pending pending = getPending(workerId);
    if (!pending.isQueued || !wasAssignedFor(workerId, job)) {
      dequeueOffer(pending);
      pending.entry = work.addItem(job.name, new QueuedOffer(workerId, isBulkOffer(job)));
      pending.isQueued = true;
    }
  }

  /** Call it for an offer that has left the fair queue. Its worker is unassigned again. */
  public void recordDequeued(QueuedOffer offer) {
    getPending(offer.workerId()).isQueued = false;
    unassignedIds.add(offer.workerId());
  }

  /** Returns whether the worker's latest assignment has the flow and the kind of {@code job}. */
  public boolean wasAssignedFor(int workerId, WaitingJob job) {
    FairQueue.Entry<WorkQueue.Queued> entry = Objects.requireNonNull(getPending(workerId).entry);
    return entry.getItem().item().isBulk() == isBulkOffer(job)
        && entry.getFlow().equals(work.findFlow(job.name));
  }

  private static boolean isBulkOffer(WaitingJob job) {
    return job.isBulk() && !job.isSystemJob;
  }

  /** Returns a number for {@link #areDecided} that stands for the workers that are pending now. */
  public long getLastSerialNumber() {
    return lastSerialNumber;
  }

  /**
   * Like {@link #getLastSerialNumber}, but a worker that never becomes full also counts as decided,
   * once as much has been placed on it as is free at its next offer.
   */
  public long createCutoff() {
    cutoffSerialNumber = lastSerialNumber;
    return cutoffSerialNumber;
  }

  /** {@code worker} is the state before the offer that placed {@code taskCount} tasks on it. */
  public void recordPlacements(WorkerState worker, WorkerUsage demand, int taskCount) {
    Pending pending = getPending(worker.id());
    if (pending.serialNumber > cutoffSerialNumber) {
      return;
    }
    WorkerUsage remaining =
        Objects.requireNonNullElse(pending.undecidedCapacity, Fit.getFreeResources(worker));
    for (int index = 0; index < taskCount; index++) {
      remaining = remaining.minus(demand);
    }
    pending.undecidedCapacity = remaining;
    // A negative amount means that the tasks also took capacity that was freed later.
    if (remaining.hasNegativeAmount()) {
      pending.undecidedCapacity = null;
      pending.serialNumber = ++lastSerialNumber;
      pendingByWorker.putAndMoveToLast(worker.id(), pending);
    }
  }

  /** Returns whether each worker up to {@code serialNumber} has since had no job that fits. */
  public boolean areDecided(long serialNumber) {
    return pendingByWorker.isEmpty()
        || getPending(pendingByWorker.firstIntKey()).serialNumber > serialNumber;
  }

  private void dequeueOffer(Pending pending) {
    if (pending.isQueued) {
      work.removeEntry(Objects.requireNonNull(pending.entry));
      pending.isQueued = false;
    }
  }

  private Pending getPending(int workerId) {
    return Objects.requireNonNull(pendingByWorker.get(workerId));
  }
}
