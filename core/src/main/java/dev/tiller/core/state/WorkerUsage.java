package dev.tiller.core.state;

import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Task;
import org.jspecify.annotations.Nullable;

/**
 * Derived: the resources that slots hold on a worker.
 *
 * @param devices by kind
 */
public record WorkerUsage(int cpuMillis, int memoryMib, int portCount, NamedCounts devices) {
  public static final WorkerUsage NONE = new WorkerUsage(0, 0, 0);

  public WorkerUsage(int cpuMillis, int memoryMib, int portCount) {
    this(cpuMillis, memoryMib, portCount, NamedCounts.NONE);
  }

  /** A slot runs one task at a time, so it holds the largest request among its live tasks. */
  public static WorkerUsage ofSlot(@Nullable Slot slot) {
    if (slot == null) {
      return NONE;
    }
    int cpuMillis = slot.getTask().getCpuMillis();
    int memoryMib = slot.getTask().getMemoryMib();
    int portCount = slot.getTask().getPortsCount();
    NamedCounts devices = NamedCounts.countDevices(slot.getTask().getDevicesList());
    for (int index = 0; index < slot.getPredecessorsCount(); index++) {
      Task task = slot.getPredecessors(index);
      cpuMillis = Math.max(cpuMillis, task.getCpuMillis());
      memoryMib = Math.max(memoryMib, task.getMemoryMib());
      portCount = Math.max(portCount, task.getPortsCount());
      devices = devices.max(NamedCounts.countDevices(task.getDevicesList()));
    }
    return new WorkerUsage(cpuMillis, memoryMib, portCount, devices);
  }

  public static WorkerUsage ofTask(Task task) {
    return new WorkerUsage(
        task.getCpuMillis(),
        task.getMemoryMib(),
        task.getPortsCount(),
        NamedCounts.countDevices(task.getDevicesList()));
  }

  public WorkerUsage plus(WorkerUsage other) {
    return new WorkerUsage(
        cpuMillis + other.cpuMillis,
        memoryMib + other.memoryMib,
        portCount + other.portCount,
        devices.plus(other.devices));
  }

  public WorkerUsage times(int count) {
    return new WorkerUsage(
        cpuMillis * count, memoryMib * count, portCount * count, devices.times(count));
  }

  /** Returns the greater amount of each resource. */
  public WorkerUsage max(WorkerUsage other) {
    return new WorkerUsage(
        Math.max(cpuMillis, other.cpuMillis),
        Math.max(memoryMib, other.memoryMib),
        Math.max(portCount, other.portCount),
        devices.max(other.devices));
  }

  public WorkerUsage minus(WorkerUsage other) {
    return new WorkerUsage(
        cpuMillis - other.cpuMillis,
        memoryMib - other.memoryMib,
        portCount - other.portCount,
        devices.minus(other.devices));
  }

  public WorkerUsage withDevices(NamedCounts newDevices) {
    return new WorkerUsage(cpuMillis, memoryMib, portCount, newDevices);
  }

  public boolean hasNegativeAmount() {
    return cpuMillis < 0 || memoryMib < 0 || portCount < 0 || devices.hasNegativeCount();
  }
}
