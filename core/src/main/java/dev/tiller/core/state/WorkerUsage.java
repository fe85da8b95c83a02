package dev.tiller.core.state;

import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Task;
import org.jspecify.annotations.Nullable;

/** Derived: the resources that slots hold on a worker. */
public record WorkerUsage(int cpuMillis, int memoryMib, int portCount) {
  public static final WorkerUsage NONE = new WorkerUsage(0, 0, 0);

  /** A slot runs one task at a time, so it holds the largest request among its live tasks. */
  public static WorkerUsage ofSlot(@Nullable Slot slot) {
    if (slot == null) {
      return NONE;
    }
    int cpuMillis = slot.getTask().getCpuMillis();
    int memoryMib = slot.getTask().getMemoryMib();
    int portCount = slot.getTask().getPortsCount();
    for (int index = 0; index < slot.getPredecessorsCount(); index++) {
      Task task = slot.getPredecessors(index);
      cpuMillis = Math.max(cpuMillis, task.getCpuMillis());
      memoryMib = Math.max(memoryMib, task.getMemoryMib());
      portCount = Math.max(portCount, task.getPortsCount());
    }
    return new WorkerUsage(cpuMillis, memoryMib, portCount);
  }

  public static WorkerUsage ofTask(Task task) {
    return new WorkerUsage(task.getCpuMillis(), task.getMemoryMib(), task.getPortsCount());
  }

  public WorkerUsage plus(WorkerUsage other) {
    return new WorkerUsage(
        cpuMillis + other.cpuMillis, memoryMib + other.memoryMib, portCount + other.portCount);
  }

  public WorkerUsage times(int count) {
    return new WorkerUsage(cpuMillis * count, memoryMib * count, portCount * count);
  }

  /** Returns the greater amount of each resource. */
  public WorkerUsage max(WorkerUsage other) {
    return new WorkerUsage(
        Math.max(cpuMillis, other.cpuMillis),
        Math.max(memoryMib, other.memoryMib),
        Math.max(portCount, other.portCount));
  }

  public WorkerUsage minus(WorkerUsage other) {
    return new WorkerUsage(
        cpuMillis - other.cpuMillis, memoryMib - other.memoryMib, portCount - other.portCount);
  }
}
