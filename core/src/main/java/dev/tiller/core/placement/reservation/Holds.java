package dev.tiller.core.placement.reservation;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.Hold;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.placement.WaitingJobs;
import dev.tiller.core.placement.WorkerClass;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.HoldQueues;
import dev.tiller.core.planner.LongStops;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.planner.ReservationSearch;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates and ends the holds on workers: for a preemption, while its victims exit, and for a
 * reservation, which keeps later jobs from overtaking a large one for ever. Holds are in the
 * workers' records and the memory here follows them, so they survive a failover and no rollback.
 */
public final class Holds {
  private static final long MIN_WAIT_FOR_RESERVATION_NANOS = 1_000_000_000;
  private static final long MIN_RESERVATION_NANOS = 10_000_000_000L;

  /** One in this many workers of a class, or one, may be reserved. */
  private static final int WORKERS_PER_RESERVATION = 50;

  private static final int MAX_RESERVATIONS_PER_PLAN = 8;

  /** The others get their turn at their periodic search. */
  private static final int MAX_EXAMINED_CONTENDER_COUNT = 32;

  /**
   * {@code progressNanos} is when the reservation began, or its worker last had fewer slots than
   * ever since. A task that restarts in place frees nothing for good, and so is no progress.
   */
  private record Reservation(long rank, long progressNanos, int minSlotCount) {}

  private static final class JobHolds {
    final IntLinkedOpenHashSet workerIds = new IntLinkedOpenHashSet();
    final IntLinkedOpenHashSet reservedWorkerIds = new IntLinkedOpenHashSet(0);
    int awaitedTaskCount;
  }

  private static final JobHolds NO_HOLDS = new JobHolds();

  private final ProposedState proposed;
  private final Consumer<String> onChanged;
  private final Map<String, JobHolds> holdsByJob = new HashMap<>();
  private final Int2ObjectMap<Reservation> reservations = new Int2ObjectLinkedOpenHashMap<>();
  // The jobs that could not reserve a worker because of the limit.
  private final NavigableSet<WaitingJob> contenders =
      new TreeSet<>(
          Comparator.<WaitingJob>comparingLong(job -> job.rank)
              .thenComparing(job -> job.name)
              .thenComparingLong(job -> job.id));
  // Until when each worker whose reservation has expired is left to the other jobs.
  private final Int2LongMap suspensionEndsByWorker = new Int2LongOpenHashMap();
  // When a service last left each worker that is or was reserved.
  private final Int2LongMap serviceExitNanosByWorker = new Int2LongOpenHashMap();
  // The reserved workers on which the holder fits only once a service has left.
  private final IntSet serviceBoundWorkerIds = new IntOpenHashSet();
  private final IntLinkedOpenHashSet uncheckedWorkerIds = new IntLinkedOpenHashSet();

  /**
   * {@code onChanged} gets a job that has lost a hold, whose reserved worker has freed capacity, or
   * that may now reserve one.
   */
  public Holds(ProposedState proposed, Consumer<String> onChanged) {
    this.proposed = proposed;
    this.onChanged = onChanged;
  }

  @SuppressWarnings("ReferenceEquality")
  public void recordChange(
      int workerId, @Nullable WorkerState old, @Nullable WorkerState worker, boolean hasFreed) {
    if (old != null && worker != null && old.getSlotCount() > worker.getSlotCount()) {
      recordServiceExit(old);
    }
    if (holdsByJob.isEmpty() && old != null && worker != null && old.worker() == worker.worker()) {
      return;
    }
    Hold oldHold = findHold(old);
    Hold hold = findHold(worker);
    boolean isSame = hold != null && hold.equals(oldHold);
    Reservation replaced = reservations.get(workerId);
    if (oldHold != null && !isSame) {
      updateIndexes(workerId, oldHold, false);
      onChanged.accept(oldHold.getJobName());
      if (oldHold.getAwaitedTaskCount() == 0) {
        notifyContender(workerId);
      }
    }
    if (old == null || worker == null || old.worker() != worker.worker()) {
      recordQueueChange(workerId, getQueuedHolds(old), getQueuedHolds(worker));
    }
    if (hold == null) {
      return;
    }
    uncheckedWorkerIds.add(workerId);
    if (!isSame) {
      updateIndexes(workerId, hold, true);
      // A change of the holder is no progress.
      if (replaced != null && hold.getAwaitedTaskCount() == 0) {
        reservations.put(
            workerId,
            new Reservation(hold.getRank(), replaced.progressNanos(), replaced.minSlotCount()));
      }
    } else if (hasFreed && hold.getAwaitedTaskCount() == 0) {
      if (worker != null && (replaced == null || worker.getSlotCount() < replaced.minSlotCount())) {
        reservations.put(
            workerId,
            new Reservation(hold.getRank(), proposed.getNowNanos(), worker.getSlotCount()));
      }
      onChanged.accept(hold.getJobName());
    }
  }

  /** Call it after the removal of the old active hold, and before the addition of the new one. */
  private void recordQueueChange(int workerId, List<Hold> oldHolds, List<Hold> newHolds) {
    for (Hold hold : oldHolds) {
      if (!newHolds.contains(hold)) {
        updateIndexes(workerId, hold, false);
        onChanged.accept(hold.getJobName());
      }
    }
    for (Hold hold : newHolds) {
      if (!oldHolds.contains(hold)) {
        updateIndexes(workerId, hold, true);
      }
    }
  }

  private static List<Hold> getQueuedHolds(@Nullable WorkerState worker) {
    return worker == null ? List.of() : worker.worker().getQueuedHoldsList();
  }

  /** {@code old} is a worker that has since lost a slot. A service that crashes comes back. */
  private void recordServiceExit(WorkerState old) {
    int workerId = old.id();
    if (!reservations.containsKey(workerId) && !suspensionEndsByWorker.containsKey(workerId)) {
      return;
    }
    proposed.addWork(old.getSlotCount());
    for (AssignedSlot assigned : old.slots()) {
      if (Slots.isStopping(assigned.slot().getTask())
          && !ReservationSearch.isBatchTask(proposed.getState(), assigned)) {
        serviceExitNanosByWorker.put(workerId, proposed.getNowNanos());
        suspensionEndsByWorker.remove(workerId);
        return;
      }
    }
  }

  private void notifyContender(int workerId) {
    contenders.stream()
        .limit(MAX_EXAMINED_CONTENDER_COUNT)
        .filter(job -> job.position != null && job.position.workerClass().containsWorker(workerId))
        .findFirst()
        .ifPresent(job -> {
          contenders.remove(job);
          onChanged.accept(job.name);
        });
  }

  /** Call it when the job stops waiting. */
  public void releaseJob(WaitingJob job) {
    contenders.remove(job);
    requestChecks(job.name);
  }

  private static @Nullable Hold findHold(@Nullable WorkerState worker) {
    return worker != null && worker.worker().hasHold() ? worker.worker().getHold() : null;
  }

  private void updateIndexes(int workerId, Hold hold, boolean isAdded) {
    JobHolds holds = holdsByJob.computeIfAbsent(hold.getJobName(), _ -> new JobHolds());
    holds.awaitedTaskCount += isAdded ? hold.getAwaitedTaskCount() : -hold.getAwaitedTaskCount();
    if (isAdded) {
      holds.workerIds.add(workerId);
      if (hold.getAwaitedTaskCount() == 0) {
        holds.reservedWorkerIds.add(workerId);
        reservations.put(
            workerId, new Reservation(hold.getRank(), proposed.getNowNanos(), Integer.MAX_VALUE));
      }
      return;
    }
    holds.workerIds.remove(workerId);
    holds.reservedWorkerIds.remove(workerId);
    reservations.remove(workerId);
    serviceBoundWorkerIds.remove(workerId);
    if (holds.workerIds.isEmpty()) {
      holdsByJob.remove(hold.getJobName());
    }
  }

  /** Returns for how many of the job's tasks victims are exiting. */
  public int getAwaitedTaskCount(String jobName) {
    return holdsByJob.getOrDefault(jobName, NO_HOLDS).awaitedTaskCount;
  }

  /**
   * Returns whether the worker is being freed for another job, and enough victims of {@code job}
   * are exiting elsewhere. If it took this capacity, the other would stop further tasks.
   */
  public boolean hasOwnVictims(WaitingJob job, WorkerState worker) {
    Hold hold = worker.worker().getHold();
    return hold.getAwaitedTaskCount() > 0
        && !hold.getJobName().equals(job.name)
        && getAwaitedTaskCount(job.name) >= Math.max(1, job.getTaskCount());
  }

  /** Queues the job's holds for {@link #checkHolds}. */
  public void requestChecks(String jobName) {
    if (!holdsByJob.isEmpty()) {
      uncheckedWorkerIds.addAll(holdsByJob.getOrDefault(jobName, NO_HOLDS).workerIds);
    }
  }

  public void requestCheck(@Nullable WorkerState worker) {
    if (worker != null && !holdsByJob.isEmpty() && worker.worker().hasHold()) {
      uncheckedWorkerIds.add(worker.id());
    }
  }

  /** Returns a held worker that has changed, or whose job has. */
  public @Nullable WorkerState pollUncheckedWorker() {
    while (!uncheckedWorkerIds.isEmpty()) {
      WorkerState worker = proposed.getState().findWorker(uncheckedWorkerIds.removeFirstInt());
      if (findHold(worker) != null) {
        return worker;
      }
    }
    return null;
  }

  /** Ends the worker's holds that have served their purpose. */
  public void checkHolds(WorkerState worker, WaitingJobs waitingJobs) {
    for (Hold queued : worker.worker().getQueuedHoldsList()) {
      if (findHolder(worker, queued, waitingJobs) == null) {
        removeHold(worker.id(), queued.getJobName());
      }
    }
    Hold hold = worker.worker().getHold();
    WaitingJob job = findHolder(worker, hold, waitingJobs);
    if (job == null) {
      removeHold(worker.id(), hold.getJobName());
      return;
    }
    proposed.addWork(worker.getSlotCount());
    int placedCount = HoldQueues.countPlacedTasks(worker, hold);
    boolean hasExitingTask = false;
    for (AssignedSlot assigned : worker.slots()) {
      if (assigned.slot().getTask().getId() <= hold.getLastTaskId()) {
        hasExitingTask |=
            !LongStops.getLastingUsage(
                    proposed.getState(), worker, assigned, Ranks.getPriority(job.rank))
                .equals(WorkerUsage.ofSlot(assigned.slot()));
      }
    }
    // Without the hold, only a job in the index of blocked jobs gets the capacity in its turn.
    boolean isSatisfied = placedCount >= Math.max(1, hold.getAwaitedTaskCount());
    boolean hasNoVictimLeft = hold.getAwaitedTaskCount() > 0 && !hasExitingTask && job.isBlocked();
    if (hasNoVictimLeft
        && !isSatisfied
        && job.countFits(worker) == 0
        && worker.worker().getQueuedHoldsCount() == 0) {
      // An earlier job took some of the capacity. The rest is kept for the job's next search.
      holdWorker(worker.id(), job, 0);
      job.heldVacatedWorkerIds.add(worker.id());
    } else if (isSatisfied || hasNoVictimLeft) {
      removeHold(worker.id(), job.name);
    } else if (hold.getAwaitedTaskCount() == 0 && needsServiceExit(job, worker)) {
      serviceBoundWorkerIds.add(worker.id());
    } else {
      serviceBoundWorkerIds.remove(worker.id());
    }
  }

  /** A hold serves any request of its job. Returns null if it serves none. */
  private @Nullable WaitingJob findHolder(WorkerState worker, Hold hold, WaitingJobs waitingJobs) {
    return waitingJobs.listJobs(hold.getJobName()).stream()
        .filter(job -> !isObsolete(worker, hold, job))
        .findFirst()
        .orElse(null);
  }

  private boolean isObsolete(WorkerState worker, Hold hold, WaitingJob job) {
    return job.getTaskCount() == 0
        || job.rank != hold.getRank()
        || !Fit.isPlaceable(worker)
        || (Fit.isFaulty(worker) && !job.usesFaultyWorkers)
        || isUnsuitable(job, worker);
  }

  /** A job keeps its rank when its resources or placement change. */
  private boolean isUnsuitable(WaitingJob job, WorkerState worker) {
    if (!Fit.coversDemand(worker.capacity(), job.demand)) {
      return true;
    }
    // The holds of a job without a class are checked again once it is blocked.
    if (job.position == null || job.position.workerClass().containsWorker(worker.id())) {
      return false;
    }
    Placement placement = job.position.workerClass().placement;
    proposed.addWork(Work.estimateMatch(placement));
    return !Work.mayMatchPlacement(proposed, worker, placement);
  }

  private boolean needsServiceExit(WaitingJob job, WorkerState worker) {
    proposed.addWork(worker.getSlotCount());
    return !Fit.coversDemand(
        ReservationSearch.computeAttainableCapacity(
            proposed.getState(), worker, Ranks.getPriority(job.rank), _ -> false),
        job.demand);
  }

  /** Replaces any other hold on the worker. */
  public void holdWorker(int workerId, WaitingJob job, int awaitedTaskCount) {
    enqueueHold(workerId, List.of(), job, awaitedTaskCount);
  }

  /** Replaces the worker's holds by {@code earlierHolds} and a new one for {@code job}. */
  public void enqueueHold(
      int workerId, List<Hold> earlierHolds, WaitingJob job, int awaitedTaskCount) {
    List<Hold> holds = new ArrayList<>(earlierHolds);
    holds.add(
        Hold.newBuilder()
            .setJobName(job.name)
            .setRank(job.rank)
            .setAwaitedTaskCount(awaitedTaskCount)
            .setLastTaskId(proposed.getState().getLastTaskId())
            .build());
    writeHolds(workerId, holds);
  }

  private void removeHold(int workerId, String jobName) {
    WorkerState worker = proposed.getState().findWorker(workerId);
    if (worker != null) {
      List<Hold> holds = HoldQueues.listHolds(worker);
      if (holds.removeIf(hold -> hold.getJobName().equals(jobName))) {
        writeHolds(workerId, holds);
      }
    }
  }

  /** Ends those of the job's holds on vacated workers that no preemption has replaced. */
  public void releaseVacatedWorkers(WaitingJob job) {
    for (int workerId : job.heldVacatedWorkerIds) {
      Hold hold = findHold(proposed.getState().findWorker(workerId));
      if (hold != null && hold.getAwaitedTaskCount() == 0 && hold.getJobName().equals(job.name)) {
        writeHolds(workerId, List.of());
      }
    }
    job.heldVacatedWorkerIds.clear();
  }

  private void writeHolds(int workerId, List<Hold> holds) {
    WorkerState worker = proposed.getState().findWorker(workerId);
    if (worker != null) {
      Worker.Builder record = worker.worker().toBuilder().clearHold().clearQueuedHolds();
      if (!holds.isEmpty()) {
        record.setHold(holds.getFirst()).addAllQueuedHolds(holds.subList(1, holds.size()));
      }
      proposed.commitTransaction(
          Transaction.newBuilder()
              .addPutWorkers(record)
              .setWorkerChange(Transaction.WorkerChange.HOLD)
              .build());
    }
  }

  /** Returns how many more workers the job may reserve now. */
  public int countAllowedReservations(WaitingJob job) {
    if (job.position == null
        || job.isUnsatisfiable
        || job.getWaitedNanos(proposed) < MIN_WAIT_FOR_RESERVATION_NANOS
        || proposed.getNowNanos() - job.reservationAllowedAtNanos < 0) {
      return 0;
    }
    WorkerClass workerClass = job.position.workerClass();
    IntList reservedIds = listReservedWorkers(workerClass);
    reservedIds.removeIf(workerId -> reservations.get(workerId).rank() > job.rank);
    JobHolds holds = holdsByJob.getOrDefault(job.name, NO_HOLDS);
    int uncoveredCount =
        job.getTaskCount() - holds.awaitedTaskCount - holds.reservedWorkerIds.size();
    int unusedCount = getLimit(workerClass) - reservedIds.size();
    if (uncoveredCount > 0 && unusedCount <= 0) {
      contenders.add(job);
    } else {
      contenders.remove(job);
    }
    return Math.clamp(Math.min(uncoveredCount, unusedCount), 0, MAX_RESERVATIONS_PER_PLAN);
  }

  private static int getLimit(WorkerClass workerClass) {
    return Math.max(1, workerClass.countWorkers() / WORKERS_PER_RESERVATION);
  }

  private IntList listReservedWorkers(WorkerClass workerClass) {
    IntCollection workerIds =
        workerClass.workerBits == null ? workerClass.listedWorkerIds : reservations.keySet();
    proposed.addWork(workerIds.size() / 4);
    IntList reservedIds = new IntArrayList();
    workerIds.forEach(workerId -> {
      if (reservations.containsKey(workerId) && workerClass.containsWorker(workerId)) {
        reservedIds.add(workerId);
      }
    });
    return reservedIds;
  }

  /** Reserves some of {@code workerIds}. At the class's limit, jobs that rank later lose theirs. */
  public void reserveWorkers(WaitingJob job, WorkerClass workerClass, List<Integer> workerIds) {
    if (workerIds.isEmpty()) {
      return;
    }
    int allowedCount = countAllowedReservations(job);
    IntList displaceableIds = listReservedWorkers(workerClass);
    displaceableIds.sort(Comparator.comparingLong(id -> reservations.get((int) id).rank()));
    int unusedCount = getLimit(workerClass) - displaceableIds.size();
    for (int workerId : workerIds) {
      WorkerState worker = proposed.getState().findWorker(workerId);
      if (allowedCount == 0
          || worker == null
          || suspensionEndsByWorker.getOrDefault(workerId, Long.MIN_VALUE) > proposed.getNowNanos()
          || !job.acceptsWorker(proposed, worker)
          || !job.request.mayUseWorker().test(workerId)
          || worker.worker().getHold().getAwaitedTaskCount() > 0
          || worker.worker().getHold().getJobName().equals(job.name)) {
        continue;
      }
      allowedCount--;
      if (!displaceableIds.rem(workerId) && unusedCount-- <= 0) {
        writeHolds(displaceableIds.removeInt(displaceableIds.size() - 1), List.of());
      }
      holdWorker(workerId, job, 0);
    }
  }

  /**
   * Ends the job's reservations on which no task has ended for as long as the job had waited
   * before, and lets other jobs use the capacity for the same time. The periods grow, so the job
   * outlasts tasks of any length, and tasks that never end do not keep the capacity idle for ever.
   * A service may never end, so a period that depends on one grows only while services leave.
   */
  public void expireReservations(WaitingJob job) {
    int expiredCount = 0;
    for (int workerId : holdsByJob.getOrDefault(job.name, NO_HOLDS).reservedWorkerIds) {
      long idleNanos = proposed.getNowNanos() - reservations.get(workerId).progressNanos();
      long waitedNanos = job.getWaitedNanos(proposed) - idleNanos;
      long periodNanos = waitedNanos;
      if (serviceBoundWorkerIds.contains(workerId)) {
        periodNanos =
            serviceExitNanosByWorker.containsKey(workerId)
                ? job.getWaitedNanos(proposed)
                    - (proposed.getNowNanos() - serviceExitNanosByWorker.get(workerId))
                : 0;
      }
      if (idleNanos >= Math.max(MIN_RESERVATION_NANOS, periodNanos)
          && expiredCount++ < MAX_RESERVATIONS_PER_PLAN) {
        job.reservationAllowedAtNanos = proposed.getNowNanos() + idleNanos;
        suspensionEndsByWorker.put(
            workerId, proposed.getNowNanos() + Math.max(idleNanos, waitedNanos));
        writeHolds(workerId, List.of());
      }
    }
  }
}
