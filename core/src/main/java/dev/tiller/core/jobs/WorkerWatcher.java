package dev.tiller.core.jobs;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.controller.queue.Lane;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.JobStrategy.Departure;
import dev.tiller.core.model.Worker;
import dev.tiller.core.placement.PlacementQueue;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerState.SlotPage;
import dev.tiller.core.state.collections.IntTrie;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the slots that changes to workers concern. It compares states instead of listening for
 * events, so no wake-up can be lost, whatever caused the change. It must see every state that a
 * pass sees: otherwise a change that is undone before the next comparison stays in a table.
 */
public final class WorkerWatcher {
  private static final int WORK_PER_STEP = Work.MILLISECOND / 4;
  private static final int WORK_PER_SLOT = 3;

  private final ProposedState proposed;
  private final JobQueue queue;
  private final TrackedJobs trackedJobs;
  private final PlacementQueue placements;
  // For each changed worker, whether its tasks may have to leave. If not, only their availability
  // may have changed.
  private final SequencedMap<Integer, Boolean> changedWorkers = new LinkedHashMap<>();
  private final SequencedSet<String> deferredJobNames = new LinkedHashSet<>();
  private ClusterState seenState;
  // The change whose worker has further pages of slots, from slotCursor.
  private Map.@Nullable Entry<Integer, Boolean> unfinishedChange;
  private long slotCursor = SlotPage.FIRST_CURSOR;
  private long changeCount;

  /** Every job is reconciled once in a term, so only later changes are reported. */
  public WorkerWatcher(
      ProposedState proposed, JobQueue queue, TrackedJobs trackedJobs, PlacementQueue placements) {
    this.placements = placements;
    this.proposed = proposed;
    this.queue = queue;
    this.trackedJobs = trackedJobs;
    this.seenState = proposed.getState();
  }

  /** Handles a bounded number of changed workers' slots, and returns whether there was any. */
  public boolean handleChanges() {
    findChanges();
    boolean found = hasBacklog();
    long workLimit = proposed.getWork() + WORK_PER_STEP;
    while (hasChangedWorkers() && proposed.getWork() < workLimit) {
      Map.Entry<Integer, Boolean> change = unfinishedChange;
      if (change == null) {
        change = changedWorkers.pollFirstEntry();
        invalidateSystemSlots(change.getKey());
      }
      slotCursor = invalidateSlotPage(change.getKey(), change.getValue());
      unfinishedChange = slotCursor == SlotPage.FIRST_CURSOR ? null : change;
    }
    while (!deferredJobNames.isEmpty() && proposed.getWork() < workLimit) {
      proposed.addWork(WORK_PER_SLOT);
      queue.markDirty(deferredJobNames.removeFirst(), Lane.WORKERS);
    }
    return found;
  }

  /** Takes constant time. If it returns true, call {@link #handleNewChanges} before any pass. */
  public boolean hasUnseenChanges() {
    return !proposed.getState().hasSameWorkerRecords(seenState);
  }

  /**
   * Like {@link #handleChanges}, but only adds to a backlog that exists, which would otherwise use
   * up the round.
   */
  public boolean handleNewChanges() {
    if (!hasBacklog()) {
      return handleChanges();
    }
    findChanges();
    return false;
  }

  /** Returns how many changes of workers have been found in this term. */
  long getChangeCount() {
    return changeCount;
  }

  /** Returns whether the job's table may miss a change that waits in the backlog. */
  boolean hasPendingChanges(TrackedJob tracked) {
    return hasChangedWorkers() && tracked.workerChangeCount != changeCount;
  }

  /** Marks the job dirty once all changed workers have been handled. */
  void deferJob(String name) {
    deferredJobNames.add(name);
  }

  private boolean hasChangedWorkers() {
    return unfinishedChange != null || !changedWorkers.isEmpty();
  }

  private boolean hasBacklog() {
    return hasChangedWorkers() || !deferredJobNames.isEmpty();
  }

  private void findChanges() {
    ClusterState oldState = seenState;
    seenState = proposed.getState();
    if (seenState.hasSameWorkerRecords(oldState)) {
      return;
    }
    IntTrie<WorkerState> workers = seenState.getWorkers();
    IntTrie<WorkerState> oldWorkers = oldState.getWorkers();
    workers.forEachChangedKey(
        oldWorkers,
        workerId -> {
          WorkerState worker = workers.get(workerId);
          WorkerState old = oldWorkers.get(workerId);
          if (worker != null && hasBecomeUsable(old, worker)) {
            claimWorker(workerId);
          }
          if (worker == null || old == null || mayEvictTasks(old, worker)) {
            changedWorkers.put(workerId, true);
            changeCount++;
          } else if (mayChangeAvailability(old, worker)) {
            changedWorkers.putIfAbsent(workerId, false);
            changeCount++;
          }
        });
  }

  /** A worker that is not ready in both states may have renewed in between, ending its silence. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean mayChangeAvailability(WorkerState old, WorkerState worker) {
    return worker.status() != old.status()
        || worker.incarnation() != old.incarnation()
        || (worker.status() != Worker.Status.READY && worker.worker() != old.worker());
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean hasBecomeUsable(@Nullable WorkerState old, WorkerState worker) {
    return (old == null || old.worker() != worker.worker() || old.status() != worker.status())
        && Fit.isPlaceable(worker)
        && (old == null || !Fit.isPlaceable(old) || !worker.info().equals(old.info()));
  }

  /** Keeps room for the worker's system tasks until their jobs have had a pass. */
  private void claimWorker(int workerId) {
    proposed.addWork(trackedJobs.getSystemJobs().size());
    for (Map.Entry<String, TrackedJob> systemJob : trackedJobs.getSystemJobs()) {
      SlotTable table = systemJob.getValue().table;
      if (!table.hasFlag(workerId, SlotFlag.LIVE)) {
        table.invalidateSlot(workerId);
        queue.markDirty(systemJob.getKey(), Lane.WORKERS);
        placements.claimNewWorkers(systemJob.getKey());
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean mayEvictTasks(WorkerState old, WorkerState worker) {
    if (worker.worker() != old.worker()
        && (worker.worker().getDrainDeadlineAtMs() != old.worker().getDrainDeadlineAtMs()
            || worker.isCordoned() != old.isCordoned()
            || !worker.info().equals(old.info()))) {
      return true;
    }
    return worker.isDraining()
        && worker.getSlotCount() > 0
        && JobStrategy.PerWorker.INSTANCE.getDrainDeparture(proposed.getState(), worker)
            == Departure.NOW;
  }

  private void invalidateSystemSlots(int workerId) {
    proposed.addWork((long) WORK_PER_SLOT * (1 + trackedJobs.getSystemJobs().size()));
    for (Map.Entry<String, TrackedJob> systemJob : trackedJobs.getSystemJobs()) {
      systemJob.getValue().table.invalidateSlot(workerId);
      queue.markDirty(systemJob.getKey(), Lane.WORKERS);
    }
  }

  /** Returns the cursor of the next page. */
  private long invalidateSlotPage(int workerId, boolean mayEvictTasks) {
    WorkerState worker = proposed.getState().findWorker(workerId);
    if (worker == null) {
      return SlotPage.FIRST_CURSOR;
    }
    SlotPage page = worker.readSlotPage(slotCursor);
    proposed.addWork((long) WORK_PER_SLOT * page.slots().size());
    for (AssignedSlot assigned : page.slots()) {
      TrackedJob tracked = trackedJobs.findJob(assigned.jobName());
      if (tracked != null) {
        tracked.table.invalidateSlot(assigned.slot().getIndex());
      }
      if (mayEvictTasks || tracked != null) {
        queue.markDirty(assigned.jobName(), Lane.WORKERS);
      }
    }
    return page.nextCursor();
  }
}
