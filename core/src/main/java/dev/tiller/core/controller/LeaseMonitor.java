package dev.tiller.core.controller;

import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.IntTrie;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Records tasks as lost and workers as down, once a majority attests that their lease ran out. */
final class LeaseMonitor {
  private static final long SCAN_INTERVAL_NANOS = 250_000_000;
  private static final int SCANNED_WORKERS_PER_STEP = 1024;

  /** Checking a worker's tasks takes as long as scanning this many workers. */
  private static final int EXPIRY_COST = 64;

  /** Keeps a transaction within an entry. The next scan finds the worker's other slots. */
  private static final int MAX_LOST_SLOTS_PER_TRANSACTION = 2_000;

  private final Tip tip;
  private final JobQueue queue;
  private final ControllerCounters counters;
  private final SortedSet<Long> neededElapsedMillis = new TreeSet<>();
  private List<Long> requestedElapsedMillis = List.of();
  private List<Attestation> attestations = List.of();
  // Tasks start only on the current incarnation, so a worker stays here until its record changes.
  private final Int2ObjectMap<Worker> recordsWithoutRetiredTask = new Int2ObjectOpenHashMap<>();
  private long lastScanNanos;
  private long overdueSequence;
  private IntTrie<WorkerState> scannedWorkers = IntTrie.empty();
  private int unscannedCount;
  private int nextWorkerId;

  LeaseMonitor(Tip tip, JobQueue queue, ControllerCounters counters) {
    this.tip = tip;
    this.queue = queue;
    this.counters = counters;
  }

  /** Returns the elapsed times for which servers should send attestations. */
  List<Long> getRequestedElapsedMillis() {
    return requestedElapsedMillis;
  }

  boolean isScanDue() {
    return unscannedCount == 0
        && (lastScanNanos == 0 || tip.getNowNanos() - lastScanNanos >= SCAN_INTERVAL_NANOS);
  }

  /** Starts a search for workers whose shortest lease some server attests to have run out. */
  void scanWorkers(List<Attestation> newAttestations) {
    lastScanNanos = tip.getNowNanos();
    attestations = newAttestations;
    releaseRestoreHold();
    requestAttestation(Leases.MIN_LEASE_MILLIS);
    requestAttestation(Leases.DEFAULT_LEASE_MILLIS);
    requestedElapsedMillis = List.copyOf(neededElapsedMillis);
    neededElapsedMillis.clear();
    overdueSequence = attestations.stream().mapToLong(Attestation::getSequence).max().orElse(-1);
    scannedWorkers = tip.getState().getWorkers();
    unscannedCount = scannedWorkers.size();
    nextWorkerId = 0;
  }

  /** Does a bounded amount of work, and returns whether more is ready. */
  @SuppressWarnings("ReferenceEquality")
  boolean expireLeases() {
    int budget = SCANNED_WORKERS_PER_STEP;
    for (; budget > 0 && unscannedCount > 0 && !tip.isEntryFull(); budget--) {
      int workerId = nextWorkerId++;
      unscannedCount -= scannedWorkers.get(workerId) == null ? 0 : 1;
      WorkerState worker = tip.getState().findWorker(workerId);
      if (worker == null) {
        continue;
      }
      if (isOverdue(worker)) {
        budget -= EXPIRY_COST;
        expireWorker(worker);
      } else if (recordsWithoutRetiredTask.get(workerId) != worker.worker()) {
        budget -= worker.worker().getRetiredIncarnationsCount() == 0 ? 0 : worker.getSlotCount();
        if (hasRetiredTask(worker)) {
          expireWorker(worker);
        } else {
          recordsWithoutRetiredTask.put(workerId, worker.worker());
        }
      }
    }
    return unscannedCount > 0;
  }

  /** Call it when decisions were discarded, which can bring back tasks that had ended. */
  void forgetCheckedWorkers() {
    recordsWithoutRetiredTask.clear();
  }

  private boolean isOverdue(WorkerState worker) {
    return tip.getState().getRenewalSequence(worker.id()) <= overdueSequence
        && (worker.status() != Worker.Status.DOWN || worker.getSlotCount() > 0);
  }

  private static boolean hasRetiredTask(WorkerState worker) {
    return worker.worker().getRetiredIncarnationsCount() > 0
        && worker.slots().stream()
            .flatMap(assigned -> Slots.getLiveTasks(assigned.slot()).stream())
            .anyMatch(task -> task.getIncarnation() != worker.incarnation());
  }

  private void expireWorker(WorkerState worker) {
    Transaction.Builder transaction = Transaction.newBuilder();
    if (worker.status() != Worker.Status.DOWN
        && isExpired(tip.getState().getRenewalSequence(worker.id()), Leases.DEFAULT_LEASE_MILLIS)) {
      transaction.addPutWorkers(worker.worker().toBuilder().setStatus(Worker.Status.DOWN));
      counters.expiredWorkers.increment();
    }
    for (AssignedSlot assigned : worker.slots()) {
      JobState job = tip.getState().findJob(assigned.jobName());
      if (job != null && transaction.getJobWritesCount() < MAX_LOST_SLOTS_PER_TRANSACTION) {
        expireTasks(worker, job, assigned.slot(), transaction);
      }
    }
    if (transaction.getPutWorkersCount() + transaction.getJobWritesCount() == 0) {
      return;
    }
    // A task with a short lease must not be placed on the silent worker again.
    if (transaction.getPutWorkersCount() == 0
        && worker.status() == Worker.Status.READY
        && isExpired(tip.getState().getRenewalSequence(worker.id()), Leases.MIN_LEASE_MILLIS)) {
      transaction.addPutWorkers(worker.worker().toBuilder().setStatus(Worker.Status.DISCONNECTED));
    }
    tip.commitTransaction(transaction.addAllAttestations(attestations).build());
  }

  private void expireTasks(
      WorkerState worker, JobState job, Slot oldSlot, Transaction.Builder transaction) {
    JobWrite.Builder write = JobWrite.newBuilder().setName(job.name());
    Slot slot = oldSlot;
    for (Task task : Slots.getLiveTasks(oldSlot)) {
      if (task.getWorkerId() == worker.id()
          && isExpired(tip.getState().getRenewalSequence(task), task.getLeaseMs())) {
        TaskEnd end = TaskEnds.createEnd(task, StopReason.LOST, tip.getWallMillis()).build();
        slot = TaskEnds.endTask(job, slot, end, write);
        counters.lostTasks.increment();
      }
    }
    if (write.getEndedTasksCount() > 0) {
      transaction.addJobWrites(write.addPutSlots(slot));
      queue.markDirty(job.name());
    }
  }

  private void releaseRestoreHold() {
    ClusterInfo info = tip.getState().getClusterInfo();
    if (info.getHoldMs() > 0 && isExpired(info.getHoldSequence(), info.getHoldMs())) {
      tip.commitTransaction(
          Transaction.newBuilder()
              .setClusterInfo(info.toBuilder().clearHoldMs().clearHoldSequence())
              .build());
    }
  }

  private boolean isExpired(long renewalSequence, int leaseMillis) {
    requestAttestation(leaseMillis);
    return Leases.isExpiryAttested(
        tip.getState().getClusterInfo(), attestations, renewalSequence, leaseMillis);
  }

  /** Rounds up to whole seconds of lease, which bounds the number of requests. */
  private void requestAttestation(int leaseMillis) {
    neededElapsedMillis.add(Leases.getExpiryMillis(Math.ceilDiv(leaseMillis, 1000) * 1000));
  }
}
