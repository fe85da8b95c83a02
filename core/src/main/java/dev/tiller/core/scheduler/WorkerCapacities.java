package dev.tiller.core.scheduler;

import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Each worker's free resources, interleaved in one array so that a fit test reads adjacent memory.
 */
final class WorkerCapacities {
  private static final int CPU = 0;
  private static final int MEMORY = 1;
  private static final int PORTS = 2;
  private static final int FLAGS = 3;
  private static final int CPU_CAPACITY = 4;
  private static final int MEMORY_CAPACITY = 5;
  private static final int STRIDE = 6;
  private static final int PLACEABLE = 1;
  private static final int EXCLUDED = 2;

  private int[] cells = new int[0];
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
    cells[workerId * STRIDE + FLAGS] = current != null && Fit.isPlaceable(current) ? PLACEABLE : 0;
  }

  private void addWorker(int workerId, WorkerState worker, int sign) {
    WorkerUsage free = Fit.getFreeResources(worker);
    addToWorker(workerId, free, sign);
    if (Fit.isPlaceable(worker)) {
      addToFreeTotals(free, sign);
      totalCpuMillis += (long) sign * worker.capacity().cpuMillis();
      totalMemoryMib += (long) sign * worker.capacity().memoryMib();
    }
  }

  void allocateCapacity(int workerId, WorkerUsage demand) {
    addToWorker(workerId, demand, -1);
    addToFreeTotals(demand, -1);
  }

  void releaseCapacity(int workerId, WorkerUsage demand) {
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
  }

  /** An excluded worker accepts no task. */
  void setExcluded(int workerId, boolean excluded) {
    int offset = workerId * STRIDE + FLAGS;
    cells[offset] = excluded ? cells[offset] | EXCLUDED : cells[offset] & ~EXCLUDED;
  }

  boolean isExcluded(int workerId) {
    return (cells[workerId * STRIDE + FLAGS] & EXCLUDED) != 0;
  }

  boolean isPlaceable(int workerId) {
    return (cells[workerId * STRIDE + FLAGS] & PLACEABLE) != 0;
  }

  WorkerUsage getFreeResources(int workerId) {
    int offset = workerId * STRIDE;
    return new WorkerUsage(cells[offset + CPU], cells[offset + MEMORY], cells[offset + PORTS]);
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

  boolean acceptsDemand(int workerId, WorkerUsage demand) {
    return cells[workerId * STRIDE + FLAGS] == PLACEABLE
        && Fit.coversDemand(getFreeResources(workerId), demand);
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
