package dev.tiller.core.planner;

import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Each worker's free resources, interleaved in one array so that a fit test reads adjacent memory.
 */
final class WorkerCapacities {
  // Flags that follow the snapshot.
  static final int UNPLACEABLE = 1;
  static final int DISCONNECTED = 1 << 1;
  static final int FAULTY = 1 << 2;
  static final int HELD = 1 << 3;
  static final int AT_SLOT_LIMIT = 1 << 4;
  static final int UNRESPONSIVE = 1 << 10;
  static final int HAS_DEVICES = 1 << 11;

  // Flags that one search sets and clears.
  static final int OCCUPIED = 1 << 5;
  static final int AVOIDED = 1 << 6;
  static final int FAILED = 1 << 7;
  static final int CONFLICTING = 1 << 8;

  /** Never stored: a search adds it where another task has one of the job's static ports. */
  static final int PORT_IN_USE = 1 << 9;

  private static final int SEARCH_FLAGS = OCCUPIED | AVOIDED | FAILED | CONFLICTING;

  private static final int CPU = 0;
  private static final int MEMORY = 1;
  private static final int PORTS = 2;
  private static final int FLAGS = 3;
  private static final int CPU_CAPACITY = 4;
  private static final int MEMORY_CAPACITY = 5;
  private static final int PEERS = 6;
  private static final int RECENT_TASKS = 7;
  private static final int STRIDE = 8;

  private int[] cells = new int[0];
  // Read only for the workers with HAS_DEVICES.
  private final Int2ObjectMap<NamedCounts> freeDevices = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<NamedCounts> deviceCapacities = new Int2ObjectOpenHashMap<>();
  private int unresponsiveCount;
  // Sums over the placeable workers.
  private long totalCpuMillis;
  private long totalMemoryMib;
  private long freeCpuMillis;
  private long freeMemoryMib;

  /** Applies the difference, so that amounts which {@link #allocateCapacity} holds stay held. */
  void updateWorker(int workerId, @Nullable WorkerState previous, @Nullable WorkerState current) {
    if (workerId * STRIDE >= cells.length) {
      cells = Arrays.copyOf(cells, (2 * workerId + 1) * STRIDE);
    }
    if (previous != null) {
      addWorker(workerId, previous, -1);
    }
    if (current != null) {
      addWorker(workerId, current, 1);
      cells[workerId * STRIDE + CPU_CAPACITY] = current.capacity().cpuMillis();
      cells[workerId * STRIDE + MEMORY_CAPACITY] = current.capacity().memoryMib();
    }
    if (previous != null && current != null) {
      cells[workerId * STRIDE + RECENT_TASKS] +=
          Math.max(0, current.getSlotCount() - previous.getSlotCount());
    }
    cells[workerId * STRIDE + FLAGS] = current == null ? UNPLACEABLE : computeFlags(current);
  }

  private static int computeFlags(WorkerState worker) {
    return (Fit.isPlaceable(worker) ? 0 : UNPLACEABLE)
        | (worker.status() == Worker.Status.DISCONNECTED
                && !worker.isDraining()
                && !worker.isCordoned()
            ? DISCONNECTED
            : 0)
        | (worker.isUnresponsive() ? UNRESPONSIVE : 0)
        | (worker.capacity().devices().isEmpty() ? 0 : HAS_DEVICES)
        | (Fit.isFaulty(worker) ? FAULTY : 0)
        | (worker.worker().hasHold() ? HELD : 0)
        | (worker.getSlotCount() >= Fit.MAX_SLOT_COUNT ? AT_SLOT_LIMIT : 0);
  }

  private void addWorker(int workerId, WorkerState worker, int sign) {
    WorkerUsage free = Fit.getFreeResources(worker);
    addToWorker(workerId, free, sign);
    addDevices(deviceCapacities, workerId, worker.capacity().devices(), sign);
    unresponsiveCount += worker.isUnresponsive() ? sign : 0;
    if (Fit.isPlaceable(worker)) {
      addToFreeTotals(free, sign);
      totalCpuMillis += (long) sign * worker.capacity().cpuMillis();
      totalMemoryMib += (long) sign * worker.capacity().memoryMib();
    }
  }

  void allocateCapacity(int workerId, WorkerUsage demand) {
    cells[workerId * STRIDE + RECENT_TASKS]++;
    addToWorker(workerId, demand, -1);
    addToFreeTotals(demand, -1);
  }

  void releaseCapacity(int workerId, WorkerUsage demand) {
    cells[workerId * STRIDE + RECENT_TASKS]--;
    addToWorker(workerId, demand, 1);
    addToFreeTotals(demand, 1);
  }

  private void addToFreeTotals(WorkerUsage amounts, int sign) {
    freeCpuMillis += (long) sign * amounts.cpuMillis();
    freeMemoryMib += (long) sign * amounts.memoryMib();
  }

  private void addToWorker(int workerId, WorkerUsage amounts, int sign) {
    int offset = workerId * STRIDE;
    cells[offset + CPU] += sign * amounts.cpuMillis();
    cells[offset + MEMORY] += sign * amounts.memoryMib();
    cells[offset + PORTS] += sign * amounts.portCount();
    addDevices(freeDevices, workerId, amounts.devices(), sign);
  }

  private static void addDevices(
      Int2ObjectMap<NamedCounts> countsByWorker, int workerId, NamedCounts devices, int sign) {
    if (!devices.isEmpty()) {
      countsByWorker.merge(workerId, devices.times(sign), NamedCounts::plus);
    }
  }

  private NamedCounts getDevices(Int2ObjectMap<NamedCounts> countsByWorker, int workerId) {
    return hasDevices(workerId)
        ? countsByWorker.getOrDefault(workerId, NamedCounts.NONE)
        : NamedCounts.NONE;
  }

  boolean hasDevices(int workerId) {
    return (getFlags(workerId) & HAS_DEVICES) != 0;
  }

  boolean hasUnresponsiveWorker() {
    return unresponsiveCount > 0;
  }

  int getFlags(int workerId) {
    return cells[workerId * STRIDE + FLAGS];
  }

  void setFlag(int workerId, int flag, boolean isSet) {
    int offset = workerId * STRIDE + FLAGS;
    cells[offset] = isSet ? cells[offset] | flag : cells[offset] & ~flag;
  }

  /** Returns how many lasting tasks the job of the current search has on the worker. */
  int getPeerCount(int workerId) {
    return cells[workerId * STRIDE + PEERS];
  }

  void addPeers(int workerId, int count) {
    cells[workerId * STRIDE + PEERS] += count;
  }

  void clearSearchMarks(int workerId) {
    setFlag(workerId, SEARCH_FLAGS, false);
    cells[workerId * STRIDE + PEERS] = 0;
  }

  int getRecentTaskCount(int workerId) {
    return cells[workerId * STRIDE + RECENT_TASKS];
  }

  /** No amount may be held by {@link #allocateCapacity}. */
  void decayRecentTaskCounts(long halvingCount) {
    for (int offset = RECENT_TASKS; offset < cells.length; offset += STRIDE) {
      cells[offset] >>= (int) Math.min(halvingCount, Integer.SIZE - 1);
    }
  }

  WorkerUsage getFreeResources(int workerId) {
    int offset = workerId * STRIDE;
    return new WorkerUsage(
        cells[offset + CPU],
        cells[offset + MEMORY],
        cells[offset + PORTS],
        getDevices(freeDevices, workerId));
  }

  /** Returns the unallocated fraction of the cluster's scarcer resource. */
  double getFreeFraction() {
    return Math.min(
        (double) freeCpuMillis / Math.max(1, totalCpuMillis),
        (double) freeMemoryMib / Math.max(1, totalMemoryMib));
  }

  /** Returns whether {@code fraction} of the worker's CPU and memory stays free after the task. */
  boolean keepsHeadroom(int workerId, WorkerUsage demand, double fraction) {
    int offset = workerId * STRIDE;
    return cells[offset + CPU] - demand.cpuMillis() >= fraction * cells[offset + CPU_CAPACITY]
        && cells[offset + MEMORY] - demand.memoryMib()
            >= fraction * cells[offset + MEMORY_CAPACITY];
  }

  /** Returns whether the worker's total CPU, memory and devices cover {@code demand}. */
  boolean isLargeEnough(int workerId, WorkerUsage demand) {
    int offset = workerId * STRIDE;
    return cells[offset + CPU_CAPACITY] >= demand.cpuMillis()
        && cells[offset + MEMORY_CAPACITY] >= demand.memoryMib()
        && getDevices(deviceCapacities, workerId).coversDemand(demand.devices());
  }

  /**
   * Free CPU plus free memory, each in proportion to the cluster's total. Lower is a tighter fit.
   */
  double getSlack(int workerId) {
    int offset = workerId * STRIDE;
    return cells[offset + CPU] * (double) totalMemoryMib
        + cells[offset + MEMORY] * (double) totalCpuMillis;
  }
}
