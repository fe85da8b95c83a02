package dev.tiller.core.leases;

import dev.tiller.core.controller.commands.VolumeCommands;
import dev.tiller.core.controller.commands.WorkerCommands;
import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.controller.queue.Lane;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.LostTask;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.RemoveWorker;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.SlewedClocks;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerState.SlotPage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Records tasks as lost and workers as down, once a majority attests that their lease ran out, and
 * removes the workers that an operator declares to be off.
 */
public final class LeaseMonitor {
  private static final long SCAN_INTERVAL_NANOS = 250_000_000;
  private static final int SCANNED_WORKERS_PER_STEP = 1024;

  /** Checking a worker's tasks takes as long as scanning this many workers. */
  private static final int EXPIRY_COST = 64;

  private static final int WRITE_WORK_PER_STEP = Work.MILLISECOND / 2;

  private static final int WORK_PER_SLOT = 4;

  /** In one worker's record. */
  private static final int MAX_LOST_TASK_COUNT = 100;

  /**
   * A change of a job's {@code surge_after} leaves its workers unchanged, so all deadlines are
   * collected again, at most this often.
   */
  private static final long MIN_DEADLINE_RETENTION_NANOS = 2_000_000_000;

  /** Bounds the writes while thousands of workers are slow to reconnect. */
  private static final int MAX_DISCONNECTIONS_PER_SCAN = 64;

  private final ProposedState proposed;
  private final JobQueue queue;
  private final ControllerCounters counters;
  // No worker could renew during an outage before this entry.
  private final long firstSequence;
  private int disconnectionCount;
  private List<Long> requestedElapsedMillis = List.of();
  private final SortedSet<Long> neededElapsedMillis = new TreeSet<>();
  private List<Attestation> latestAttestations = List.of();
  private List<ClearedAttestations> clearedAttestations = List.of();
  private LeaseAttestations attestations =
      new LeaseAttestations(ClusterInfo.getDefaultInstance(), List.of(), neededElapsedMillis);
  private LossEvidence losses;
  private final RenewalQueue renewalQueue = new RenewalQueue();
  // A worker stays here until its record changes, or a check of its leases is requested.
  private final Int2ObjectMap<Worker> recordsWithoutStrandedTask = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<PendingDeadlines> deadlinesByWorker = new Int2ObjectOpenHashMap<>();
  // Those of the visited worker, from its first page on.
  private @Nullable PendingDeadlines collectedDeadlines;
  private long deadlinesClearedNanos;
  private long seenSurgeAfterChangeCount;
  private long lastScanNanos;
  private IntList dueIds = IntList.of();
  private int visitedCount;
  private long slotCursor = SlotPage.FIRST_CURSOR;
  // The visited worker's record at its first page, or null once a page may have had a stranded
  // task.
  private @Nullable Worker recordWithoutStrandedTask;

  public LeaseMonitor(ProposedState proposed, JobQueue queue, ControllerCounters counters) {
    this.proposed = proposed;
    this.queue = queue;
    this.counters = counters;
    this.firstSequence = proposed.getSequence();
    this.losses = createLossEvidence();
  }

  /** The next scan records each loss by the first of {@code cleared} that suffices for it. */
  public void setClearedAttestations(List<ClearedAttestations> cleared) {
    clearedAttestations = cleared;
  }

  private LossEvidence createLossEvidence() {
    return new LossEvidence(
        proposed.getState().getClusterInfo(),
        latestAttestations,
        clearedAttestations,
        neededElapsedMillis);
  }

  /** The terms may have changed since the scan began. */
  private LossEvidence getLosses() {
    if (!losses.isFor(proposed.getState().getClusterInfo())) {
      losses = createLossEvidence();
    }
    return losses;
  }

  /** Returns the elapsed times for which servers should send attestations. */
  public List<Long> getRequestedElapsedMillis() {
    return requestedElapsedMillis;
  }

  public boolean isScanning() {
    return visitedCount < dueIds.size();
  }

  public boolean isScanDue() {
    return !isScanning()
        && (lastScanNanos == 0 || proposed.getNowNanos() - lastScanNanos >= SCAN_INTERVAL_NANOS);
  }

  /** Starts a search for workers whose shortest lease some server attests to have run out. */
  public void scanWorkers(List<Attestation> newAttestations) {
    lastScanNanos = proposed.getNowNanos();
    if (seenSurgeAfterChangeCount != proposed.getSurgeAfterChangeCount()
        && lastScanNanos - deadlinesClearedNanos >= MIN_DEADLINE_RETENTION_NANOS) {
      seenSurgeAfterChangeCount = proposed.getSurgeAfterChangeCount();
      deadlinesClearedNanos = lastScanNanos;
      deadlinesByWorker.clear();
    }
    requestedElapsedMillis = List.copyOf(neededElapsedMillis);
    neededElapsedMillis.clear();
    Epochs.recordEpochVoters(proposed);
    ClusterInfo info = proposed.getState().getClusterInfo();
    latestAttestations = newAttestations;
    attestations = new LeaseAttestations(info, newAttestations, neededElapsedMillis);
    losses = createLossEvidence();
    // The lost history may have workers of any version.
    int holdMillis = SlewedClocks.getSlewedLeaseMillis(info.getHoldMs());
    if (holdMillis > 0 && attestations.isExpiredForEpoch(info.getHoldSequence(), holdMillis)) {
      Epochs.releaseHold(proposed);
    }
    PromiseTermChanges.retireFormerTerms(proposed, attestations);
    proposed.drainLeaseChecks(workerId -> {
      recordsWithoutStrandedTask.remove(workerId);
      renewalQueue.expediteId(workerId);
    });
    dueIds = renewalQueue.pollDueIds(proposed.getState(), attestations.getNewestSequence());
    visitedCount = 0;
    disconnectionCount = 0;
  }

  /** Does a bounded amount of work, and returns whether more is ready. */
  public boolean expireLeases() {
    int budget = SCANNED_WORKERS_PER_STEP;
    long workLimit = proposed.getWork() + WRITE_WORK_PER_STEP;
    while (budget > 0
        && proposed.getWork() < workLimit
        && isScanning()
        && !proposed.isEntryFull()) {
      int workerId = dueIds.getInt(visitedCount);
      WorkerState worker = proposed.getState().findWorker(workerId);
      budget--;
      boolean isOverdue = worker != null && isOverdue(worker);
      if (worker != null && isOverdue) {
        worker = disconnectIfSilent(worker);
      }
      if (!isOverdue && !deadlinesByWorker.isEmpty()) {
        // The deadlines would retain an old version of the worker's slots.
        deadlinesByWorker.remove(workerId);
      }
      if (worker != null
          && (isOverdue ? !checkChangedSlots(worker) : mayHaveStrandedTask(worker))) {
        SlotPage page = worker.readSlotPage(slotCursor);
        budget -= (isOverdue ? EXPIRY_COST : 0) + page.slots().size();
        checkPage(worker, page);
        slotCursor = page.nextCursor();
      } else {
        slotCursor = SlotPage.FIRST_CURSOR;
      }
      if (slotCursor == SlotPage.FIRST_CURSOR) {
        visitedCount++;
        renewalQueue.addId(workerId, getNextVisitSequence(workerId));
      }
    }
    return isScanning();
  }

  /**
   * Returns the sequence whose attestation makes the worker due again. An incarnation that retires
   * later has no earlier last renewal, and neither has a worker that later takes a free id.
   */
  private long getNextVisitSequence(int workerId) {
    WorkerState worker = proposed.getState().findWorker(workerId);
    if (worker == null) {
      return proposed.getSequence();
    } else if (isOverdue(worker) || mayHaveStrandedTask(worker)) {
      return RenewalQueue.DUE;
    }
    return hasLease(worker)
        ? proposed.getState().getRenewalSequence(workerId)
        : proposed.getSequence();
  }

  /**
   * Returns the current {@code worker}. Its gateway, which would report the silence, may have
   * failed too.
   */
  private WorkerState disconnectIfSilent(WorkerState worker) {
    long sequence = Math.max(proposed.getState().getRenewalSequence(worker.id()), firstSequence);
    if (worker.status() != Worker.Status.READY
        || !attestations.isExpired(sequence, Leases.MIN_LEASE_MILLIS)
        || attestations.isExpired(sequence, Leases.DEFAULT_LEASE_MILLIS)
        || disconnectionCount++ >= MAX_DISCONNECTIONS_PER_SCAN) {
      return worker;
    }
    proposed.commitTransaction(
        Transaction.newBuilder()
            .addPutWorkers(
                WorkerCommands.changeStatus(proposed, worker, Worker.Status.DISCONNECTED))
            .build());
    return Objects.requireNonNull(proposed.getState().findWorker(worker.id()));
  }

  /** Returns false, and checks nothing, if all slots of the overdue worker need a check. */
  private boolean checkChangedSlots(WorkerState worker) {
    PendingDeadlines deadlines = deadlinesByWorker.get(worker.id());
    if (deadlines == null || worker.isDeclaredOff() || hasGoneDown(worker)) {
      return false;
    }
    proposed.addWork(WORK_PER_SLOT);
    List<AssignedSlot> slots =
        deadlines.pollChangedSlots(
            attestations, getLosses(), worker, proposed.getState().getRenewalSequence(worker.id()));
    if (slots != null && !slots.isEmpty()) {
      proposed.addWork((long) WORK_PER_SLOT * slots.size());
      expireWorker(worker, slots, deadlines);
    }
    return slots != null;
  }

  private PendingDeadlines createDeadlines(WorkerState worker) {
    return new PendingDeadlines(worker, proposed.getState().getRenewalSequence(worker.id()));
  }

  private void checkPage(WorkerState worker, SlotPage page) {
    proposed.addWork((long) WORK_PER_SLOT * page.slots().size());
    if (slotCursor == SlotPage.FIRST_CURSOR) {
      recordWithoutStrandedTask = worker.worker();
      deadlinesByWorker.remove(worker.id());
      // A worker that is overdue at its first page stays so until it renews or changes.
      collectedDeadlines = isOverdue(worker) ? createDeadlines(worker) : null;
    }
    if (isOverdue(worker) || hasStrandedTask(worker, page)) {
      recordWithoutStrandedTask = null;
      expireWorker(
          worker,
          page.slots(),
          collectedDeadlines == null ? createDeadlines(worker) : collectedDeadlines);
      if (page.isLast() && collectedDeadlines != null) {
        deadlinesByWorker.put(worker.id(), collectedDeadlines);
      }
    } else if (page.isLast() && recordWithoutStrandedTask != null) {
      recordsWithoutStrandedTask.put(worker.id(), recordWithoutStrandedTask);
    }
  }

  public CommandResult removeWorker(RemoveWorker command) {
    WorkerState worker = proposed.getState().findWorker(command.getName());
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
    proposed.commitTransaction(
        Transaction.newBuilder()
            .addPutWorkers(worker.worker().toBuilder().setDeclaredOff(true))
            .build());
    // The next scan ends the tasks of further pages.
    renewalQueue.expediteId(worker.id());
    expireWorker(
        Objects.requireNonNull(proposed.getState().findWorker(worker.id())),
        worker.readSlotPage(SlotPage.FIRST_CURSOR).slots(),
        createDeadlines(worker));
    return Results.APPLIED;
  }

  /** Call it when decisions were discarded, which can bring back tasks that had ended. */
  public void forgetCheckedWorkers() {
    renewalQueue.clear();
    dueIds = IntList.of();
    slotCursor = SlotPage.FIRST_CURSOR;
    recordsWithoutStrandedTask.clear();
    deadlinesByWorker.clear();
    collectedDeadlines = null;
    recordWithoutStrandedTask = null;
  }

  private boolean isOverdue(WorkerState worker) {
    return worker.isDeclaredOff()
        || (proposed.getState().getRenewalSequence(worker.id()) <= attestations.getNewestSequence()
            && hasLease(worker));
  }

  private static boolean hasLease(WorkerState worker) {
    return worker.status() != Worker.Status.DOWN || worker.getSlotCount() > 0;
  }

  private boolean hasGoneDown(WorkerState worker) {
    return worker.status() != Worker.Status.DOWN
        && attestations.isExpired(
            proposed.getState().getRenewalSequence(worker.id()), Leases.DEFAULT_LEASE_MILLIS);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean mayHaveStrandedTask(WorkerState worker) {
    if (recordsWithoutStrandedTask.get(worker.id()) == worker.worker()) {
      return false;
    } else if (worker.worker().getRetiredIncarnationsCount() == 0 && !isSuspected(worker)) {
      // Later scans then compare the reference, and do not load the record.
      recordsWithoutStrandedTask.put(worker.id(), worker.worker());
      return false;
    }
    return true;
  }

  /** A stranded task needs a check although its worker is not overdue. */
  private boolean hasStrandedTask(WorkerState worker, SlotPage page) {
    return page.slots().stream()
        .map(assigned -> assigned.slot().getTask())
        .anyMatch(
            task -> task.getIncarnation() != worker.incarnation() || isRevocable(worker, task));
  }

  private static boolean isSuspected(WorkerState worker) {
    return worker.status() != Worker.Status.READY || worker.isUnresponsive();
  }

  /** Returns whether the task has not started, and is unlikely to. */
  private boolean isRevocable(WorkerState worker, Task task) {
    return proposed.getState().isAwaitingLease(task)
        && (isSuspected(worker) || task.getIncarnation() != worker.incarnation());
  }

  /** Updates the worker's status, and ends the tasks of {@code slots} whose lease has run out. */
  private void expireWorker(
      WorkerState worker, List<AssignedSlot> slots, PendingDeadlines deadlines) {
    Transaction.Builder transaction = Transaction.newBuilder();
    Set<Attestation> proof = new LinkedHashSet<>();
    long renewalSequence = proposed.getState().getRenewalSequence(worker.id());
    if (hasGoneDown(worker)) {
      transaction.addPutWorkers(WorkerCommands.changeStatus(proposed, worker, Worker.Status.DOWN));
      proof.addAll(attestations.getProof(Leases.DEFAULT_LEASE_MILLIS));
      counters.expiredWorkers.increment();
    }
    slots.forEach(assigned -> expireTasks(worker, assigned, transaction, proof, deadlines));
    if (worker.isDeclaredOff() && transaction.getJobWritesCount() == worker.getSlotCount()) {
      VolumeCommands.deferDeletions(proposed, queue, worker);
      transaction.addDeletedWorkerIds(worker.id());
    } else if (transaction.getPutWorkersCount() + transaction.getJobWritesCount() == 0) {
      return;
    }
    // Neither a task with a short lease nor an extra slot may be placed on the silent worker.
    if (transaction.getPutWorkersCount() == 0
        && worker.status() == Worker.Status.READY
        && attestations.isSilent(renewalSequence, Leases.MIN_LEASE_MILLIS)) {
      transaction.addPutWorkers(
          WorkerCommands.changeStatus(proposed, worker, Worker.Status.DISCONNECTED));
    }
    recordLostTasks(worker, transaction);
    proposed.commitTransaction(transaction.addAllAttestations(proof).build());
  }

  /** A slot forgets its lost task once it has a successor, so the silent worker's record has it. */
  private void recordLostTasks(WorkerState worker, Transaction.Builder transaction) {
    boolean hasPut = transaction.getPutWorkersCount() > 0;
    if (worker.isDeclaredOff() || (!hasPut && worker.status() == Worker.Status.READY)) {
      return;
    }
    List<LostTask> lostTasks =
        transaction.getJobWritesList().stream()
            .flatMap(write ->
                write.getEndedTasksList().stream()
                    .map(ended ->
                        LostTask.newBuilder()
                            .setJobName(write.getName())
                            .setSlotIndex(ended.getSlotIndex())
                            .setEnd(ended.getEnd())
                            .build()))
            .limit(MAX_LOST_TASK_COUNT - worker.worker().getLostTasksCount())
            .limit(StateBudget.getLostTaskAllowance(proposed.getState()))
            .toList();
    if (lostTasks.isEmpty()) {
      return;
    }
    if (!hasPut) {
      transaction
          .setWorkerChange(Transaction.WorkerChange.LOST_TASKS)
          .addPutWorkers(worker.worker());
    }
    transaction.setPutWorkers(
        0, transaction.getPutWorkers(0).toBuilder().addAllLostTasks(lostTasks));
  }

  /** Marks the slot's task once its job's {@code surge_after} has passed without a renewal. */
  private void recordSilence(
      JobState job, Slot slot, Transaction.Builder transaction, PendingDeadlines deadlines) {
    long surgeAfterMillis = job.isVisible() ? job.getSpec().getSurgeAfterMs() : 0;
    if (surgeAfterMillis == 0) {
      return;
    }
    long renewalSequence = proposed.getState().getRenewalSequence(slot.getTask());
    if (slot.getTask().getSilentRenewalSequence() != renewalSequence
        && deadlines.checkSilence(attestations, renewalSequence, surgeAfterMillis)) {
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
      Set<Attestation> proof,
      PendingDeadlines deadlines) {
    List<TaskEnd> ends = new ArrayList<>(0);
    for (Task task : Slots.getLiveTasks(assigned.slot())) {
      if (task.getWorkerId() != worker.id()) {
        continue;
      }
      var lease =
          new TaskLease(
              proposed.getState().getRenewalSequence(task),
              SlewedClocks.getMaxLeaseMillis(worker, task),
              Promises.getTermsSequence(
                  proposed.getState().getClusterInfo(), worker.worker(), task),
              worker.info().getName());
      if (worker.worker().getDeclaredOff()) {
        ends.add(TaskEnds.createEnd(proposed, task, StopReason.WORKER_REMOVED).build());
      } else if (isRevocable(worker, task)) {
        ends.add(
            TaskEnds.createEnd(proposed, task, StopReason.LOST)
                .setDetail("the worker fell silent before the task could start")
                .build());
      } else if (deadlines.checkLease(getLosses(), lease)) {
        ends.add(TaskEnds.createEnd(proposed, task, StopReason.LOST).build());
        getLosses().addProof(lease, proof, transaction);
      }
    }
    JobState job = proposed.getState().findJob(assigned.jobName());
    if (job == null) {
      return;
    }
    if (ends.isEmpty()) {
      recordSilence(job, assigned.slot(), transaction, deadlines);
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
