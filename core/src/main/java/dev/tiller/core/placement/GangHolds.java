package dev.tiller.core.placement;

import com.google.common.collect.LinkedHashMultiset;
import dev.tiller.core.model.Shortage;
import dev.tiller.core.placement.preemption.Preemptions;
import dev.tiller.core.placement.reservation.ReservationLedger;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives a blocked gang holds for all its tasks, or for none. Each plan replaces them as a whole,
 * and an earlier job ignores them, so two gangs never wait for each other. A step writes one
 * worker.
 */
final class GangHolds {
  record Step(WaitingJob gang, Runnable action) {}

  private final ReservationLedger ledger;
  private final Preemptions preemptions;

  /** A new leader lacks these. It finds the holds incomplete, and replaces them. */
  private final SequencedMap<WaitingJob, ArrayDeque<Runnable>> actionsByGang =
      new LinkedHashMap<>();

  GangHolds(ReservationLedger ledger, Preemptions preemptions) {
    this.ledger = ledger;
    this.preemptions = preemptions;
  }

  /** Returns whether the gang has holds, or is about to. */
  boolean hasHolds(WaitingJob gang) {
    return actionsByGang.containsKey(gang) || !ledger.holds.getWorkerIds(gang.name).isEmpty();
  }

  /** Returns false if the plan's victims or workers are outdated, so that it must be repeated. */
  boolean updateHolds(WaitingJob gang, WorkerClass workerClass, Shortage shortage) {
    int taskCount = gang.getTaskCount();
    if (actionsByGang.containsKey(gang)) {
      return false;
    } else if (ledger.countAwaitedTasks(gang) > 0) {
      return true;
    }
    Int2ObjectMap<Runnable> actionsByWorker = new Int2ObjectLinkedOpenHashMap<>();
    if (shortage.getPreemptionsCount() > 0) {
      List<Preemptions.Target> targets =
          preemptions.checkVictims(gang, shortage.getPreemptionsList(), taskCount);
      if (targets.stream().mapToInt(target -> target.taskCount).sum() < taskCount) {
        return false;
      }
      for (Preemptions.Target target : targets) {
        actionsByWorker.put(target.worker.id(), () -> preemptions.preemptForGang(target));
      }
    } else if (ledger.starvation.renewGangReservations(gang, workerClass)) {
      if (ledger.holds.getReservedTaskCount(gang.name) == taskCount) {
        return true;
      }
      if (ledger.starvation.countAllowedReservations(gang) > 0) {
        LinkedHashMultiset.create(shortage.getReservableWorkerIdsList())
            .forEachEntry((workerId, count) ->
                actionsByWorker.put((int) workerId, () -> reserveWorker(gang, workerId, count)));
      }
    }
    for (int workerId : ledger.holds.getWorkerIds(gang.name)) {
      actionsByWorker.putIfAbsent(workerId, () -> ledger.holds.removeHold(workerId, gang.name));
    }
    if (!actionsByWorker.isEmpty()) {
      actionsByGang.put(gang, new ArrayDeque<>(actionsByWorker.values()));
    }
    return true;
  }

  private void reserveWorker(WaitingJob gang, int workerId, int taskCount) {
    if (ledger.starvation.mayReserve(gang, workerId)) {
      ledger.holds.addHold(workerId, gang, 0, taskCount);
    }
  }

  /** Returns the next write. Its gang may have stopped waiting. */
  @Nullable Step pollStep() {
    Map.Entry<WaitingJob, ArrayDeque<Runnable>> first = actionsByGang.firstEntry();
    if (first == null) {
      return null;
    }
    var step = new Step(first.getKey(), first.getValue().remove());
    if (first.getValue().isEmpty() || !step.gang().isBlocked()) {
      actionsByGang.remove(step.gang());
    }
    return step;
  }
}
