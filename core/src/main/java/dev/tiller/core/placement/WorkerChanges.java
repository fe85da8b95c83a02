package dev.tiller.core.placement;

import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import dev.tiller.core.state.collections.IntTrie;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The difference between the workers of two states. Any thread may compute it. */
public record WorkerChanges(
    IntTrie<WorkerState> oldWorkers, IntTrie<WorkerState> workers, List<Change> changes) {
  /**
   * One changed worker.
   *
   * @param old null if the worker has joined
   * @param worker null if it was removed
   * @param vacatedSlots the slots that have left the worker, as they were
   */
  public record Change(
      int workerId,
      @Nullable WorkerState old,
      @Nullable WorkerState worker,
      boolean hasFreed,
      List<AssignedSlot> vacatedSlots) {}

  static WorkerChanges compareWorkers(
      IntTrie<WorkerState> oldWorkers, IntTrie<WorkerState> workers) {
    List<Change> changes = new ArrayList<>();
    workers.forEachChangedKey(
        oldWorkers, id -> changes.add(compareWorker(id, oldWorkers.get(id), workers.get(id))));
    return new WorkerChanges(oldWorkers, workers, changes);
  }

  private static Change compareWorker(
      int workerId, @Nullable WorkerState old, @Nullable WorkerState worker) {
    boolean hasFreed = old != null && worker != null && hasFreedCapacity(old, worker);
    if (old == null || (worker != null && !hasFreed)) {
      return new Change(workerId, old, worker, false, List.of());
    }
    List<AssignedSlot> vacatedSlots = new ArrayList<>(1);
    WorkerState current = worker == null ? WorkerState.createIdle(old.worker(), 0) : worker;
    current.forEachChangedTask(
        old,
        (_, jobName, oldSlot, newSlot) -> {
          if (oldSlot != null && newSlot == null) {
            vacatedSlots.add(new AssignedSlot(jobName, oldSlot));
          }
        });
    return new Change(workerId, old, worker, hasFreed, vacatedSlots);
  }

  private static boolean hasFreedCapacity(WorkerState old, WorkerState worker) {
    WorkerUsage freed = old.usage().minus(worker.usage());
    return freed.cpuMillis() > 0
        || freed.memoryMib() > 0
        || freed.portCount() > 0
        || !worker.usage().devices().coversDemand(old.usage().devices())
        || old.getSlotCount() > worker.getSlotCount()
        || worker.hasFreedPort(old);
  }
}
