package dev.tiller.core.controller;

import dev.tiller.core.controller.JobStrategy.Departure;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.IntTrie;
import dev.tiller.core.state.WorkerState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Finds the slots that changes to workers concern. It compares states instead of listening for
 * events, so no wake-up can be lost, whatever caused the change.
 */
final class WorkerWatcher {
  private static final int WORK_PER_STEP = Work.MILLISECOND / 4;
  private static final int WORK_PER_SLOT = 3;

  private final Tip tip;
  private final JobQueue queue;
  private final TrackedJobs trackedJobs;
  // For each changed worker, whether its tasks may have to leave. If not, only their availability
  // may have changed.
  private final SequencedMap<Integer, Boolean> changedWorkers = new LinkedHashMap<>();
  private IntTrie<WorkerState> seenWorkers;

  /** Every job is reconciled once in a term, so only later changes are reported. */
  WorkerWatcher(Tip tip, JobQueue queue, TrackedJobs trackedJobs) {
    this.tip = tip;
    this.queue = queue;
    this.trackedJobs = trackedJobs;
    this.seenWorkers = tip.getState().getWorkers();
  }

  /** Handles a bounded number of changed workers, and returns whether there was one. */
  boolean handleChanges() {
    findChanges();
    boolean found = !changedWorkers.isEmpty();
    long workLimit = tip.getWork() + WORK_PER_STEP;
    while (!changedWorkers.isEmpty() && tip.getWork() < workLimit) {
      Map.Entry<Integer, Boolean> change = changedWorkers.pollFirstEntry();
      invalidateSlots(change.getKey(), change.getValue());
    }
    return found;
  }

  @SuppressWarnings("ReferenceEquality")
  private void findChanges() {
    IntTrie<WorkerState> workers = tip.getState().getWorkers();
    IntTrie<WorkerState> oldWorkers = seenWorkers;
    if (workers == oldWorkers) {
      return;
    }
    seenWorkers = workers;
    workers.forEachChangedKey(
        oldWorkers,
        workerId -> {
          WorkerState worker = workers.get(workerId);
          WorkerState old = oldWorkers.get(workerId);
          if (worker == null || old == null || mayEvictTasks(old, worker)) {
            changedWorkers.put(workerId, true);
          } else if (worker.status() != old.status() || worker.incarnation() != old.incarnation()) {
            changedWorkers.putIfAbsent(workerId, false);
          }
        });
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean mayEvictTasks(WorkerState old, WorkerState worker) {
    if (worker.worker() != old.worker()
        && (worker.worker().getDrainDeadlineAtMs() != old.worker().getDrainDeadlineAtMs()
            || !worker.info().equals(old.info()))) {
      return true;
    }
    return worker.isDraining()
        && worker.getSlotCount() > 0
        && JobStrategy.PerWorker.INSTANCE.getDrainDeparture(tip.getState(), worker)
            == Departure.NOW;
  }

  private void invalidateSlots(int workerId, boolean mayEvictTasks) {
    WorkerState worker = tip.getState().findWorker(workerId);
    int slotCount = worker == null ? 0 : worker.getSlotCount();
    tip.addWork((long) WORK_PER_SLOT * (1 + slotCount + trackedJobs.getSystemJobs().size()));
    for (Map.Entry<String, TrackedJob> systemJob : trackedJobs.getSystemJobs()) {
      systemJob.getValue().table.invalidateSlot(workerId);
      queue.markDirty(systemJob.getKey(), Lane.WORKERS);
    }
    if (worker == null) {
      return;
    }
    for (AssignedSlot assigned : worker.slots()) {
      TrackedJob tracked = trackedJobs.findJob(assigned.jobName());
      if (tracked != null) {
        tracked.table.invalidateSlot(assigned.slot().getIndex());
      }
      if (mayEvictTasks || tracked != null) {
        queue.markDirty(assigned.jobName(), Lane.WORKERS);
      }
    }
  }
}
