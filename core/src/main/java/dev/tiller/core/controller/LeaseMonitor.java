package dev.tiller.core.controller;

import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.RemoveWorker;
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
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Records tasks as lost and workers as down, once a majority attests that their lease ran out, and
 * removes the workers that an operator declares to be off.
 */
final class LeaseMonitor {
  private static final long SCAN_INTERVAL_NANOS = 250_000_000;
  private static final int SCANNED_WORKERS_PER_STEP = 1024;

  /** Checking a worker's tasks takes as long as scanning this many workers. */
  private static final int EXPIRY_COST = 64;

  /** Bounds a step. The next step continues with the worker's other slots. */
  private static final int MAX_LOST_SLOTS_PER_TRANSACTION = 64;

  private static final int WRITE_WORK_PER_STEP = Work.MILLISECOND / 2;

  private final Tip tip;
  private final JobQueue queue;
  private final ControllerCounters counters;
  private List<Long> requestedElapsedMillis = List.of();
  private LeaseAttestations attestations =
      new LeaseAttestations(ClusterInfo.getDefaultInstance(), List.of());
  // Tasks start only on the current incarnation, so a worker stays here until its record changes.
  private final Int2ObjectMap<Worker> recordsWithoutRetiredTask = new Int2ObjectOpenHashMap<>();
  private long lastScanNanos;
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

  boolean isScanning() {
    return unscannedCount > 0;
  }

  boolean isScanDue() {
    return unscannedCount == 0
        && (lastScanNanos == 0 || tip.getNowNanos() - lastScanNanos >= SCAN_INTERVAL_NANOS);
  }

  /** Starts a search for workers whose shortest lease some server attests to have run out. */
  void scanWorkers(List<Attestation> newAttestations) {
    lastScanNanos = tip.getNowNanos();
    requestedElapsedMillis = attestations.getNeededElapsedMillis();
    ClusterInfo info = tip.getState().getClusterInfo();
    attestations = new LeaseAttestations(info, newAttestations);
    if (info.getHoldMs() > 0 && attestations.isExpired(info.getHoldSequence(), info.getHoldMs())) {
      Epochs.releaseHold(tip);
    }
    scannedWorkers = tip.getState().getWorkers();
    unscannedCount = scannedWorkers.size();
    nextWorkerId = 0;
  }

  /** Does a bounded amount of work, and returns whether more is ready. */
  @SuppressWarnings("ReferenceEquality")
  boolean expireLeases() {
    int budget = SCANNED_WORKERS_PER_STEP;
    long workLimit = tip.getWork() + WRITE_WORK_PER_STEP;
    for (;
        budget > 0 && tip.getWork() < workLimit && unscannedCount > 0 && !tip.isEntryFull();
        budget--) {
      WorkerState worker = tip.getState().findWorker(nextWorkerId);
      if (worker != null && isOverdue(worker)) {
        budget -= EXPIRY_COST + worker.getSlotCount();
        if (expireWorker(worker)) {
          return true;
        }
      } else if (worker != null && recordsWithoutRetiredTask.get(worker.id()) != worker.worker()) {
        budget -= worker.worker().getRetiredIncarnationsCount() == 0 ? 0 : worker.getSlotCount();
        if (!hasRetiredTask(worker)) {
          recordsWithoutRetiredTask.put(worker.id(), worker.worker());
        } else if (expireWorker(worker)) {
          return true;
        }
      }
      unscannedCount -= scannedWorkers.get(nextWorkerId++) == null ? 0 : 1;
    }
    return unscannedCount > 0;
  }

  CommandResult removeWorker(RemoveWorker command) {
    WorkerState worker = tip.getState().findWorker(command.getName());
    if (worker == null) {
      return Results.UNCHANGED;
    }
    if (command.getForce() && worker.status() == Worker.Status.READY) {
      return Results.createError(
          Code.CONFLICT, "worker=%s still renews its lease, so it is not off", command.getName());
    }
    if (!command.getForce()
        && (worker.status() != Worker.Status.DOWN || worker.getSlotCount() > 0)) {
      return Results.createError(
          Code.CONFLICT,
          "worker=%s has status=%s and taskCount=%d; stop it and let its leases run out first, or"
              + " use force if its machine is off",
          command.getName(),
          worker.status(),
          worker.getSlotCount());
    }
    tip.commitTransaction(
        Transaction.newBuilder()
            .addPutWorkers(worker.worker().toBuilder().setDeclaredOff(true))
            .build());
    expireWorker(Objects.requireNonNull(tip.getState().findWorker(worker.id())));
    return Results.APPLIED;
  }

  /** Call it when decisions were discarded, which can bring back tasks that had ended. */
  void forgetCheckedWorkers() {
    recordsWithoutRetiredTask.clear();
  }

  private boolean isOverdue(WorkerState worker) {
    return worker.worker().getDeclaredOff()
        || (tip.getState().getRenewalSequence(worker.id()) <= attestations.getNewestSequence()
            && (worker.status() != Worker.Status.DOWN || worker.getSlotCount() > 0));
  }

  private static boolean hasRetiredTask(WorkerState worker) {
    return worker.worker().getRetiredIncarnationsCount() > 0
        && worker.hasTask((_, slot) -> slot.getTask().getIncarnation() != worker.incarnation());
  }

  /** Returns whether the worker may have further tasks to end. */
  private boolean expireWorker(WorkerState worker) {
    Transaction.Builder transaction = Transaction.newBuilder();
    Set<Attestation> proof = new LinkedHashSet<>();
    long renewalSequence = tip.getState().getRenewalSequence(worker.id());
    if (worker.status() != Worker.Status.DOWN
        && attestations.isExpired(renewalSequence, Leases.DEFAULT_LEASE_MILLIS)) {
      transaction.addPutWorkers(WorkerCommands.changeStatus(tip, worker, Worker.Status.DOWN));
      proof.addAll(attestations.getProof(Leases.DEFAULT_LEASE_MILLIS));
      counters.expiredWorkers.increment();
    }
    boolean full = false;
    List<AssignedSlot> slots = worker.slots();
    for (int index = 0; index < slots.size() && !full; index++) {
      expireTasks(worker, slots.get(index), transaction, proof);
      full = transaction.getJobWritesCount() == MAX_LOST_SLOTS_PER_TRANSACTION;
    }
    if (worker.worker().getDeclaredOff() && !full) {
      transaction.addDeletedWorkerIds(worker.id());
    } else if (transaction.getPutWorkersCount() + transaction.getJobWritesCount() == 0) {
      return false;
    }
    // Neither a task with a short lease nor an extra slot may be placed on the silent worker.
    if (transaction.getPutWorkersCount() == 0
        && worker.status() == Worker.Status.READY
        && attestations.isSilent(renewalSequence, Leases.MIN_LEASE_MILLIS)) {
      transaction.addPutWorkers(worker.worker().toBuilder().setStatus(Worker.Status.DISCONNECTED));
    }
    tip.commitTransaction(transaction.addAllAttestations(proof).build());
    return full;
  }

  /** Marks the slot's task once its job's {@code surge_after} has passed without a renewal. */
  private void recordSilence(JobState job, Slot slot, Transaction.Builder transaction) {
    long surgeAfterMillis = job.isVisible() ? job.getSpec().getSurgeAfterMs() : 0;
    if (surgeAfterMillis == 0) {
      return;
    }
    long renewalSequence = tip.getState().getRenewalSequence(slot.getTask());
    if (slot.getTask().getSilentRenewalSequence() != renewalSequence
        && attestations.isSilent(renewalSequence, surgeAfterMillis)) {
      Slot.Builder marked = slot.toBuilder();
      marked.getTaskBuilder().setSilentRenewalSequence(renewalSequence);
      transaction.addJobWrites(
          JobWrite.newBuilder()
              .setName(job.name())
              .addPutSlots(marked)
              .addUnreportedSlotIndexes(slot.getIndex()));
      queue.markDirty(job.name(), Lane.WORKERS);
    }
  }

  private void expireTasks(
      WorkerState worker,
      AssignedSlot assigned,
      Transaction.Builder transaction,
      Set<Attestation> proof) {
    List<TaskEnd> ends = new ArrayList<>(0);
    for (Task task : Slots.getLiveTasks(assigned.slot())) {
      if (task.getWorkerId() != worker.id()) {
        continue;
      }
      if (worker.worker().getDeclaredOff()) {
        ends.add(TaskEnds.createEnd(task, StopReason.WORKER_REMOVED, tip.getWallMillis()).build());
      } else if (attestations.isExpired(
          tip.getState().getRenewalSequence(task), task.getLeaseMs())) {
        ends.add(TaskEnds.createEnd(task, StopReason.LOST, tip.getWallMillis()).build());
        proof.addAll(attestations.getProof(task.getLeaseMs()));
      }
    }
    JobState job = tip.getState().findJob(assigned.jobName());
    if (job == null) {
      return;
    }
    if (ends.isEmpty()) {
      recordSilence(job, assigned.slot(), transaction);
      return;
    }
    JobWrite.Builder write = JobWrite.newBuilder().setName(job.name());
    Slot slot = assigned.slot();
    for (TaskEnd end : ends) {
      slot = TaskEnds.endTask(job, slot, end, write);
      counters.lostTasks.increment();
    }
    transaction.addJobWrites(write.addPutSlots(slot));
    queue.markDirty(job.name(), Lane.WORKERS);
  }
}
