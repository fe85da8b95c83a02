package dev.tiller.core.placement.reservation;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Hold;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.placement.WorkerChanges;
import dev.tiller.core.placement.WorkerClass;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.HoldQueues;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.planner.ReservationSearch;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Decides which overtaken jobs may hold workers until tasks end by themselves, and for how long.
 * journal/reservation-ledger.md has the reasons.
 */
public final class StarvationGuard {
  private static final long MIN_WAIT_NANOS = 1_000_000_000;
  private static final long MIN_PERIOD_NANOS = 10_000_000_000L;

  /** One in this many workers of a class, or one, may be reserved. */
  private static final int WORKERS_PER_RESERVATION = 50;

  private static final int MAX_RESERVATIONS_PER_PLAN = 8;

  /** The others get their turn at their periodic search. */
  private static final int MAX_EXAMINED_CONTENDER_COUNT = 32;

  /** Of a worker that is or was reserved. */
  private static final class History {
    /** When the reservation began, or the worker last had fewer slots than ever since. */
    long progressNanos;

    int minSlotCount;

    /** When a service last left. */
    long turnoverNanos = Long.MIN_VALUE;

    /** Until when the worker is left to the other jobs. */
    long pauseEndNanos = Long.MIN_VALUE;
  }

  private final ProposedState proposed;
  private final Holds holds;
  private final Consumer<String> requestSearch;
  private final Int2ObjectMap<Hold> reservationsByWorker = new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectMap<History> historiesByWorker = new Int2ObjectOpenHashMap<>();
  // The jobs that could not reserve a worker because of the limit.
  private final NavigableSet<WaitingJob> contenders =
      new TreeSet<>(
          Comparator.<WaitingJob>comparingLong(job -> job.rank).thenComparingLong(job -> job.id));

  StarvationGuard(ProposedState proposed, Holds holds, Consumer<String> requestSearch) {
    this.proposed = proposed;
    this.holds = holds;
    this.requestSearch = requestSearch;
  }

  void recordChange(WorkerChanges.Change change) {
    int workerId = change.workerId();
    WorkerState worker = change.worker();
    History history = historiesByWorker.get(workerId);
    if (history != null && change.vacatedSlots().stream().anyMatch(this::isTurnover)) {
      history.turnoverNanos = proposed.getNowNanos();
      history.pauseEndNanos = Long.MIN_VALUE;
    }
    if (worker != null
        && worker.hasHold()
        && worker.worker().getHold().getReservedTaskCount() > 0) {
      history = historiesByWorker.computeIfAbsent(workerId, _ -> new History());
      // Neither a change of the holder nor a restart in place is progress.
      if (reservationsByWorker.put(workerId, worker.worker().getHold()) == null
          || worker.getSlotCount() < history.minSlotCount) {
        history.progressNanos = proposed.getNowNanos();
        history.minSlotCount = worker.getSlotCount();
      }
    } else if (history != null) {
      Hold ended = reservationsByWorker.remove(workerId);
      // Only the last of a gang's many holds makes room within the limit.
      if (ended != null
          && (!holds.isGang(ended) || holds.getReservedTaskCount(ended.getJobName()) == 0)) {
        notifyContender(workerId);
      }
    }
  }

  /** A service's task that has crashed, failed its health check or was preempted comes back. */
  private boolean isTurnover(AssignedSlot vacated) {
    Task task = vacated.slot().getTask();
    return Slots.isStopping(task)
        && !Slots.isFailure(task.getStopReason())
        && task.getStopReason() != StopReason.PREEMPTED
        && !ReservationSearch.isBatchTask(proposed.getState(), vacated);
  }

  private void notifyContender(int workerId) {
    contenders.stream()
        .limit(MAX_EXAMINED_CONTENDER_COUNT)
        .filter(job -> job.position != null && job.position.workerClass().containsWorker(workerId))
        .findFirst()
        .ifPresent(job -> {
          contenders.remove(job);
          requestSearch.accept(job.name);
        });
  }

  void removeJob(WaitingJob job) {
    contenders.remove(job);
  }

  /** Returns how many more workers the job may reserve now. Any number allows a whole gang. */
  public int countAllowedReservations(WaitingJob job) {
    if (job.position == null
        || job.isUnsatisfiable
        || job.getWaitedNanos(proposed) < MIN_WAIT_NANOS
        || proposed.getNowNanos() - job.reservationAllowedAtNanos < 0) {
      return 0;
    }
    WorkerClass workerClass = job.position.workerClass();
    IntList reservedIds = listReservedWorkers(workerClass);
    if (job.isGang && proposed.getNowNanos() < workerClass.gangPauseEndNanos) {
      return 0;
    }
    // A gang's plan replaces its own holds.
    long lastRank = job.isGang ? job.rank - 1 : job.rank;
    reservedIds.removeIf(workerId -> reservationsByWorker.get(workerId).getRank() > lastRank);
    int uncoveredCount =
        job.getTaskCount()
            - holds.getAwaitedTaskCount(job.name)
            - holds.getReservedTaskCount(job.name);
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
    return filterReservedWorkers(
        workerClass.workerBits == null
            ? workerClass.listedWorkerIds
            : reservationsByWorker.keySet(),
        workerClass::containsWorker);
  }

  private IntList listOwnWorkers(WaitingJob job) {
    return filterReservedWorkers(
        holds.getWorkerIds(job.name),
        workerId -> reservationsByWorker.get(workerId).getJobName().equals(job.name));
  }

  private IntList filterReservedWorkers(IntCollection workerIds, IntPredicate filter) {
    proposed.addWork(workerIds.size() / 4);
    return IntArrayList.toList(
        workerIds.intStream().filter(reservationsByWorker::containsKey).filter(filter));
  }

  /** Reserves some of {@code workerIds}. At the class's limit, jobs that rank later lose theirs. */
  public void reserveWorkers(WaitingJob job, WorkerClass workerClass, List<Integer> workerIds) {
    if (workerIds.isEmpty()) {
      return;
    }
    int allowedCount = countAllowedReservations(job);
    IntList displaceableIds = listReservedWorkers(workerClass);
    displaceableIds.removeIf(id -> holds.isGang(reservationsByWorker.get(id)));
    displaceableIds.sort(
        Comparator.comparingLong(id -> reservationsByWorker.get((int) id).getRank()));
    int unusedCount = getLimit(workerClass) - displaceableIds.size();
    for (int workerId : workerIds) {
      if (allowedCount > 0
          && mayReserve(job, workerId)
          && !holds.getWorkerIds(job.name).contains(workerId)) {
        allowedCount--;
        if (!displaceableIds.rem(workerId) && unusedCount-- <= 0) {
          holds.writeHolds(displaceableIds.removeInt(displaceableIds.size() - 1), List.of());
        }
        holds.addHold(workerId, job, 0, 1);
      }
    }
  }

  public boolean mayReserve(WaitingJob job, int workerId) {
    WorkerState worker = proposed.getState().findWorker(workerId);
    return worker != null
        && (job.isGang || !isPaused(workerId))
        && job.acceptsWorker(proposed, worker)
        && job.request.mayUseWorker().test(workerId)
        && worker.worker().getHold().getAwaitedTaskCount() == 0
        && HoldQueues.listEarlierHolds(worker, job.name, job.rank).isEmpty();
  }

  /** A check of the holds of such a worker ends its reservation. */
  boolean isPaused(int workerId) {
    History history = historiesByWorker.get(workerId);
    return history != null && history.pauseEndNanos > proposed.getNowNanos();
  }

  /**
   * Ends the job's reservations that have made no progress for as long as the job had waited
   * before, and pauses their workers for the same time. The periods grow, so the job outlasts tasks
   * of any length, and tasks that never end do not keep the capacity idle for ever. A service may
   * never end, so a period that depends on one grows only while services leave.
   */
  public void expireReservations(WaitingJob job) {
    long nowNanos = proposed.getNowNanos();
    long waitingSinceNanos = nowNanos - job.getWaitedNanos(proposed);
    for (int workerId : listOwnWorkers(job)) {
      History history = historiesByWorker.get(workerId);
      long idleNanos = nowNanos - history.progressNanos;
      long waitedNanos = history.progressNanos - waitingSinceNanos;
      if (idleNanos >= MIN_PERIOD_NANOS
          && (needsServiceExit(job, workerId)
              ? waitingSinceNanos + idleNanos >= history.turnoverNanos
              : idleNanos >= waitedNanos)) {
        job.reservationAllowedAtNanos = nowNanos + idleNanos;
        history.pauseEndNanos = nowNanos + Math.max(idleNanos, waitedNanos);
        holds.requestCheck(proposed.getState().findWorker(workerId));
      }
    }
  }

  /**
   * Returns whether the gang may keep its reservations, by the same periods. Progress on any of its
   * workers counts. If it may not, its whole class is paused, and the gang itself for its whole
   * wait longer, so that the next gang gets its turn.
   */
  public boolean renewGangReservations(WaitingJob gang, WorkerClass workerClass) {
    IntList workerIds = listOwnWorkers(gang);
    long nowNanos = proposed.getNowNanos();
    long progressNanos =
        workerIds
            .intStream()
            .mapToLong(workerId -> historiesByWorker.get(workerId).progressNanos)
            .max()
            .orElse(nowNanos);
    long idleNanos = nowNanos - progressNanos;
    long waitedNanos = gang.getWaitedNanos(proposed) - idleNanos;
    if (idleNanos >= MIN_PERIOD_NANOS
        && (idleNanos >= waitedNanos
            || workerIds
                .intStream()
                .anyMatch(workerId ->
                    progressNanos - waitedNanos + idleNanos
                            >= historiesByWorker.get(workerId).turnoverNanos
                        && needsServiceExit(gang, workerId)))) {
      workerClass.gangPauseEndNanos = nowNanos + idleNanos;
      gang.reservationAllowedAtNanos = nowNanos + idleNanos + gang.getWaitedNanos(proposed);
      return false;
    }
    long earlierCount =
        listReservedWorkers(workerClass)
            .intStream()
            .filter(workerId -> reservationsByWorker.get(workerId).getRank() < gang.rank)
            .count();
    return earlierCount < getLimit(workerClass);
  }

  private boolean needsServiceExit(WaitingJob job, int workerId) {
    WorkerState worker = Objects.requireNonNull(proposed.getState().findWorker(workerId));
    proposed.addWork(worker.getSlotCount());
    return !Fit.coversDemand(
        ReservationSearch.computeAttainableCapacity(
            proposed.getState(), worker, Ranks.getPriority(job.rank), _ -> false),
        job.demand.times(reservationsByWorker.get(workerId).getReservedTaskCount()));
  }
}
