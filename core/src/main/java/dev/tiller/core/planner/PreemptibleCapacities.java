package dev.tiller.core.planner;

import com.google.common.primitives.Ints;
import dev.tiller.core.model.Slots;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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

  /** Lower bounds for the victims that free a demand on one worker. */
  record Estimate(int highestPriority, int victimCount) {}

  /**
   * {@code attainable[i]} is free once the tasks of {@code priorities[i]} and below have ended.
   * None of those tasks holds more of a resource than {@code largest[i]}.
   */
  private static final class Entry {
    final long createdAtNanos;
    final int[] priorities;
    final WorkerUsage[] attainable;
    final WorkerUsage[] largest;

    Entry(long createdAtNanos, int levelCount) {
      this.createdAtNanos = createdAtNanos;
      this.priorities = new int[levelCount];
      this.attainable = new WorkerUsage[levelCount];
      this.largest = new WorkerUsage[levelCount];
    }
  }

  private final WorkMeter meter;
  private final Int2ObjectMap<Entry> entriesByWorkerId = new Int2ObjectOpenHashMap<>();

  /** Lasts for one search, in which it saves the lookup for each further task of a job. */
  private Object2IntMap<String> prioritiesByJobName = new Object2IntOpenHashMap<>();

  private long nowNanos;

  PreemptibleCapacities(WorkMeter meter) {
    this.meter = meter;
  }

  /** Returns the priority of the job's tasks as victims. */
  public static int getVictimPriority(ClusterState state, String jobName) {
    JobState job = state.findVisibleJob(jobName);
    return job == null || !job.record().getQuarantineReason().isEmpty()
        ? NOT_PREEMPTIBLE
        : job.getSpec().getPriority();
  }

  void setTime(long newNowNanos) {
    nowNanos = newNowNanos;
    if (!prioritiesByJobName.isEmpty()) {
      prioritiesByJobName = new Object2IntOpenHashMap<>();
    }
  }

  void invalidateWorker(int workerId) {
    if (!entriesByWorkerId.isEmpty()) {
      entriesByWorkerId.remove(workerId);
    }
  }

  /**
   * Returns null unless {@code demand} fits once stopping tasks and those below {@code priority}
   * end.
   */
  @Nullable Estimate estimateVictims(
      ClusterState state, int workerId, int priority, WorkerUsage demand) {
    meter.addUnits(4);
    Entry entry = entriesByWorkerId.get(workerId);
    if (entry == null
        || nowNanos - entry.createdAtNanos
            >= LIFETIME_NANOS_PER_WORKER * state.getWorkers().size()) {
      WorkerState worker = state.findWorker(workerId);
      if (worker == null) {
        return null;
      }
      entry = createEntry(state, worker);
      entriesByWorkerId.put(workerId, entry);
    }
    for (int level = 0;
        level < entry.priorities.length && entry.priorities[level] < priority;
        level++) {
      if (Fit.coversDemand(entry.attainable[level], demand)) {
        return new Estimate(
            entry.priorities[level],
            countVictims(demand.minus(entry.attainable[0]), entry.largest[level]));
      }
    }
    return null;
  }

  private static int countVictims(WorkerUsage shortfall, WorkerUsage largest) {
    return Ints.max(
        0,
        Math.ceilDiv(shortfall.cpuMillis(), Math.max(1, largest.cpuMillis())),
        Math.ceilDiv(shortfall.memoryMib(), Math.max(1, largest.memoryMib())),
        Math.ceilDiv(shortfall.portCount(), Math.max(1, largest.portCount())),
        (int) Math.ceil(shortfall.devices().computeMaxRatio(largest.devices())));
  }

  private Entry createEntry(ClusterState state, WorkerState worker) {
    meter.addUnits((long) UNITS_PER_SLOT * worker.getSlotCount());
    var usagesByPriority = new TreeMap<>(Map.of(Integer.MIN_VALUE, WorkerUsage.NONE));
    var largestByPriority = new TreeMap<>(usagesByPriority);
    WorkerUsage free = worker.capacity();
    for (AssignedSlot assigned : worker.slots()) {
      if (!Slots.isStopping(assigned.slot().getTask())) {
        WorkerUsage usage = WorkerUsage.ofTask(assigned.slot().getTask());
        free = free.minus(usage);
        int priority =
            prioritiesByJobName.computeIfAbsent(
                assigned.jobName(), (String name) -> getVictimPriority(state, name));
        usagesByPriority.merge(priority, usage, WorkerUsage::plus);
        largestByPriority.merge(priority, usage, WorkerUsage::max);
      }
    }
    Entry entry = new Entry(nowNanos, usagesByPriority.size());
    WorkerUsage largest = WorkerUsage.NONE;
    int level = 0;
    for (Map.Entry<Integer, WorkerUsage> usage : usagesByPriority.entrySet()) {
      free = free.plus(usage.getValue());
      largest = largest.max(largestByPriority.getOrDefault(usage.getKey(), WorkerUsage.NONE));
      entry.priorities[level] = usage.getKey();
      entry.largest[level] = largest;
      entry.attainable[level++] = free;
    }
    return entry;
  }
}
