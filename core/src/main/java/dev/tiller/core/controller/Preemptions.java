package dev.tiller.core.controller;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.scheduler.Preemption;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stops tasks of lower priority for a blocked job, and holds their workers until all have exited,
 * so that smaller tasks do not take the capacity piece by piece.
 */
final class Preemptions {
  private record Hold(String jobName, int priority) {}

  private record Deferred(int priority, String jobName) {}

  /** A search for victims takes milliseconds, so only a burst of this many runs without delay. */
  private static final int MAX_SEARCH_CREDIT = 20;

  private final TreeSet<Deferred> deferredJobs =
      new TreeSet<>(Comparator.comparingInt(Deferred::priority).thenComparing(Deferred::jobName));
  private int searchCredit = MAX_SEARCH_CREDIT;
  private final Tip tip;
  private final Int2ObjectMap<Hold> holdsByWorker = new Int2ObjectLinkedOpenHashMap<>();

  private int lowestPriority = Integer.MAX_VALUE;

  Preemptions(Tip tip) {
    this.tip = tip;
  }

  /** Keeps a lower bound, which spares the search for victims when no job could be one. */
  void recordPriority(int priority) {
    lowestPriority = Math.min(lowestPriority, priority);
  }

  boolean isHeldAgainst(int workerId, int priority) {
    Hold hold = holdsByWorker.get(workerId);
    return hold != null && hold.priority() > priority;
  }

  IntSet getHeldWorkerIds() {
    return holdsByWorker.keySet();
  }

  boolean hasExitingVictims(String jobName) {
    return holdsByWorker.values().stream().anyMatch(hold -> hold.jobName().equals(jobName));
  }

  /** Frees capacity for {@code demand}, unless the job's earlier victims are still exiting. */
  void preemptTasks(WorkerRequest demand) {
    String jobName = demand.jobName();
    JobSpec spec = demand.spec();
    if (spec.getPriority() <= lowestPriority || hasExitingVictims(jobName)) {
      return;
    }
    Deferred deferred = new Deferred(spec.getPriority(), jobName);
    if (searchCredit == 0) {
      deferredJobs.add(deferred);
      return;
    }
    searchCredit--;
    deferredJobs.remove(deferred);
    for (Preemption.Choice choice :
        Preemption.selectVictims(
            tip.getState(),
            spec,
            demand.taskCount(),
            demand.mayUseWorker().and(workerId -> !holdsByWorker.containsKey(workerId)))) {
      for (AssignedSlot victim : choice.victims()) {
        if (!Slots.isStopping(victim.slot().getTask())) {
          tip.commitTransaction(
              JobWrite.newBuilder()
                  .setName(victim.jobName())
                  .addPutSlots(TaskEnds.orderStop(victim.slot(), StopReason.PREEMPTED)));
        }
      }
      if (hasStoppingTask(choice.workerId())) {
        holdsByWorker.put(choice.workerId(), new Hold(jobName, spec.getPriority()));
      }
    }
  }

  /** Call it once a tick. It allows one more search, and returns the job that should have it. */
  @Nullable String pollDeferredJob() {
    searchCredit = Math.min(searchCredit + 1, MAX_SEARCH_CREDIT);
    Deferred deferred = deferredJobs.pollLast();
    return deferred == null ? null : deferred.jobName();
  }

  /** Ends the holds whose victims have exited, and returns their workers. */
  IntList releaseHolds(Consumer<String> onJobReleased) {
    IntList releasedIds = new IntArrayList();
    for (Int2ObjectMap.Entry<Hold> entry : holdsByWorker.int2ObjectEntrySet()) {
      if (!hasStoppingTask(entry.getIntKey())) {
        releasedIds.add(entry.getIntKey());
        onJobReleased.accept(entry.getValue().jobName());
      }
    }
    releasedIds.forEach(holdsByWorker::remove);
    return releasedIds;
  }

  private boolean hasStoppingTask(int workerId) {
    WorkerState worker = tip.getState().findWorker(workerId);
    return worker != null
        && worker.slots().stream()
            .anyMatch(assigned -> Slots.isStopping(assigned.slot().getTask()));
  }
}
