package dev.tiller.core.planner;

import dev.tiller.core.model.Slots;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Caches how much each worker could free for each priority, which costs a job lookup for each of
 * its slots. A job's priority can change while its workers do not, so entries also expire.
 */
public final class PreemptibleCapacities {
  /** The priority of a task that no job may preempt. */
  public static final int NOT_PREEMPTIBLE = Integer.MAX_VALUE;

  static final int UNITS_PER_SLOT = 12;

  /** An entry lasts this long for each worker of the cluster, which bounds the rate of lookups. */
  private static final long LIFETIME_NANOS_PER_WORKER = 250_000;

  /** {@code attainable[i]} is free once the tasks of {@code priorities[i]} and below have ended. */
  private static final class Entry {
    final long createdAtNanos;
    final int[] priorities;
    final WorkerUsage[] attainable;

    Entry(long createdAtNanos, int levelCount) {
      this.createdAtNanos = createdAtNanos;
      this.priorities = new int[levelCount];
      this.attainable = new WorkerUsage[levelCount];
    }
  }

  private final WorkMeter meter;
  private final Int2ObjectMap<Entry> entriesByWorkerId = new Int2ObjectOpenHashMap<>();
  private long nowNanos;

  PreemptibleCapacities(WorkMeter meter) {
    this.meter = meter;
  }

  /** Returns the priority of the job's tasks as victims. */
  public static int getVictimPriority(ClusterState state, String jobName) {
    JobState job = state.findVisibleJob(jobName);
    return job == null || !job.job().getQuarantineReason().isEmpty()
        ? NOT_PREEMPTIBLE
        : job.getSpec().getPriority();
  }

  void setTime(long newNowNanos) {
    nowNanos = newNowNanos;
  }

  void invalidateWorker(int workerId) {
    if (!entriesByWorkerId.isEmpty()) {
      entriesByWorkerId.remove(workerId);
    }
  }

  /**
   * Returns whether {@code demand} fits once stopping tasks and those below {@code priority} end.
   */
  boolean canFree(ClusterState state, int workerId, int priority, WorkerUsage demand) {
    meter.addUnits(4);
    Entry entry = entriesByWorkerId.get(workerId);
    if (entry == null
        || nowNanos - entry.createdAtNanos
            >= LIFETIME_NANOS_PER_WORKER * state.getWorkers().size()) {
      WorkerState worker = state.findWorker(workerId);
      if (worker == null) {
        return false;
      }
      entry = createEntry(state, worker);
      entriesByWorkerId.put(workerId, entry);
    }
    int level = entry.priorities.length - 1;
    while (level > 0 && entry.priorities[level] >= priority) {
      level--;
    }
    return Fit.coversDemand(entry.attainable[level], demand);
  }

  private Entry createEntry(ClusterState state, WorkerState worker) {
    meter.addUnits((long) UNITS_PER_SLOT * worker.getSlotCount());
    var usagesByPriority = new TreeMap<>(Map.of(Integer.MIN_VALUE, WorkerUsage.NONE));
    WorkerUsage free = worker.capacity();
    for (AssignedSlot assigned : worker.slots()) {
      if (!Slots.isStopping(assigned.slot().getTask())) {
        WorkerUsage usage = WorkerUsage.ofSlot(assigned.slot());
        free = free.minus(usage);
        usagesByPriority.merge(
            getVictimPriority(state, assigned.jobName()), usage, WorkerUsage::plus);
      }
    }
    Entry entry = new Entry(nowNanos, usagesByPriority.size());
    int level = 0;
    for (Map.Entry<Integer, WorkerUsage> usage : usagesByPriority.entrySet()) {
      free = free.plus(usage.getValue());
      entry.priorities[level] = usage.getKey();
      entry.attainable[level++] = free;
    }
    return entry;
  }
}
