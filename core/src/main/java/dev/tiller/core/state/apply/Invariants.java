package dev.tiller.core.state.apply;

import dev.tiller.core.model.EndedTask;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.RetiredIncarnation;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.InvariantViolationException;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The checks that apply makes on each write. They read primary records only. */
final class Invariants {
  /** Bounds the flat per-worker arrays of planners and gateways. */
  static final int MAX_WORKER_ID = 1 << 20;

  private Invariants() {}

  static Long2ObjectMap<StopReason> indexEndReasons(JobWrite write) {
    if (write.getEndedTasksCount() == 0) {
      return Long2ObjectMaps.emptyMap();
    }
    Long2ObjectMap<StopReason> reasons = new Long2ObjectOpenHashMap<>(write.getEndedTasksCount());
    for (EndedTask ended : write.getEndedTasksList()) {
      reasons.put(ended.getEnd().getTaskId(), ended.getEnd().getReason());
    }
    return reasons;
  }

  /**
   * Checks that a slot never has two tasks that may run at once.
   *
   * @param lastTaskId the highest task id before the transaction
   */
  static void checkSlotWrite(
      ClusterState state,
      Transaction transaction,
      Long2ObjectMap<StopReason> endReasons,
      long lastTaskId,
      @Nullable Slot oldSlot,
      @Nullable Slot newSlot) {
    for (int position = 0; position < Slots.countLiveTasks(oldSlot); position++) {
      Task oldTask = Slots.getLiveTask(oldSlot, position);
      Task newTask = Slots.findTask(newSlot, oldTask.getId());
      if (newTask == null) {
        checkTaskEnd(state, transaction, oldTask, endReasons.get(oldTask.getId()));
      } else if (newTask.getWorkerId() != oldTask.getWorkerId()
          || newTask.getIncarnation() != oldTask.getIncarnation()
          || newTask.getLeaseMs() != oldTask.getLeaseMs()
          || (newTask.getLeaseAfterSequence() != 0
              && newTask.getLeaseAfterSequence() != oldTask.getLeaseAfterSequence())
          || (Slots.isStopping(oldTask) && !Slots.isStopping(newTask))) {
        throw new InvariantViolationException(
            "taskId=%d changes its worker or lease, or its stop is revoked", oldTask.getId());
      }
    }
    for (int position = 0; position < Slots.countLiveTasks(newSlot); position++) {
      Task task = Slots.getLiveTask(newSlot, position);
      if (Slots.findTask(oldSlot, task.getId()) == null) {
        checkNewTask(state, lastTaskId, task, newSlot);
      }
    }
  }

  private static void checkTaskEnd(
      ClusterState state, Transaction transaction, Task task, @Nullable StopReason reason) {
    if (reason == null) {
      throw new InvariantViolationException(
          "taskId=%d is removed, but neither reported stopped nor recorded lost", task.getId());
    }
    if (reason == StopReason.LOST && !state.isAwaitingLease(task)) {
      checkExpiry(
          state,
          transaction,
          task.getWorkerId(),
          state.getRenewalSequence(task),
          task.getLeaseMs());
      checkClearance(state, transaction, task);
    }
  }

  private static void checkClearance(ClusterState state, Transaction transaction, Task task) {
    WorkerState worker = state.findWorker(task.getWorkerId());
    long termsSequence =
        worker == null
            ? 0
            : Promises.getTermsSequence(state.getClusterInfo(), worker.worker(), task);
    if (!Promises.isCleared(
        Promises.removeFormerTerms(state.getClusterInfo(), termsSequence),
        transaction.getAttestationsList(),
        transaction.getClearanceRound())) {
      throw new InvariantViolationException(
          "taskId=%d may run on promises: no majority has cleared its loss", task.getId());
    }
  }

  private static void checkNewTask(
      ClusterState state, long lastTaskId, Task task, @Nullable Slot slot) {
    if (task.getId() <= lastTaskId) {
      throw new InvariantViolationException(
          "taskId=%d is not above lastTaskId=%d", task.getId(), lastTaskId);
    }
    WorkerState worker = state.findWorker(task.getWorkerId());
    if (worker == null || worker.incarnation() != task.getIncarnation()) {
      throw new InvariantViolationException(
          "taskId=%d is not on the current incarnation of workerId=%d",
          task.getId(), task.getWorkerId());
    }
    for (int position = 0; position < Slots.countLiveTasks(slot); position++) {
      Task other = Slots.getLiveTask(slot, position);
      if (other.getId() != task.getId()
          && (other.getId() > task.getId()
              || !Slots.isStopping(other)
              || other.getWorkerId() != task.getWorkerId()
              || other.getIncarnation() != task.getIncarnation())) {
        throw new InvariantViolationException(
            "taskId=%d could run beside taskId=%d of the same slot", task.getId(), other.getId());
      }
    }
  }

  static void checkWorkerWrite(
      ClusterState state, Transaction transaction, @Nullable WorkerState old, Worker worker) {
    WorkerState nameHolder = state.findWorker(worker.getInfo().getName());
    if ((nameHolder == null ? -1 : nameHolder.id()) != (old == null ? -1 : old.id())) {
      throw new InvariantViolationException(
          "workerId=%d does not belong to name=%s", worker.getId(), worker.getInfo().getName());
    }
    if (old == null) {
      return;
    }
    if (worker.getStatus() == Worker.Status.DOWN && old.status() != Worker.Status.DOWN) {
      long renewalSequence = state.getRenewalSequence(worker.getId());
      checkExpiry(state, transaction, worker.getId(), renewalSequence, Leases.DEFAULT_LEASE_MILLIS);
    }
    if (worker.getIncarnation() == old.incarnation()
        && worker.getRetiredIncarnationsList().equals(old.worker().getRetiredIncarnationsList())) {
      return;
    }
    for (AssignedSlot assigned : old.slots()) {
      for (Task task : Slots.getLiveTasks(assigned.slot())) {
        if (task.getWorkerId() == worker.getId()
            && task.getIncarnation() != worker.getIncarnation()) {
          checkRetirement(worker, task, state.getRenewalSequence(task));
        }
      }
    }
  }

  private static void checkRetirement(Worker worker, Task task, long renewalSequence) {
    for (RetiredIncarnation retired : worker.getRetiredIncarnationsList()) {
      if (retired.getIncarnation() == task.getIncarnation()
          && retired.getRenewalSequence() < renewalSequence) {
        throw new InvariantViolationException(
            "workerId=%d moves the last renewal of taskId=%d back from sequence=%d",
            worker.getId(), task.getId(), renewalSequence);
      }
    }
  }

  private static void checkExpiry(
      ClusterState state,
      Transaction transaction,
      int workerId,
      long renewalSequence,
      int leaseMillis) {
    if (!Leases.isExpiryAttested(
        state.clusterInfo, transaction.getAttestationsList(), renewalSequence, leaseMillis)) {
      throw new InvariantViolationException(
          "no majority attests that leaseMillis=%d of workerId=%d has passed since its renewal at"
              + " sequence=%d",
          leaseMillis, workerId, renewalSequence);
    }
  }
}
