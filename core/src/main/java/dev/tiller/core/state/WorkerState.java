package dev.tiller.core.state;

import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A worker's record, the slots that have a live task on it, and their derived usage. Immutable. */
public final class WorkerState {
  private static final int CPU = 0;
  private static final int MEMORY = 1;
  private static final int PORTS = 2;
  private static final int RESOURCE_COUNT = 3;

  /** In place of the low bits of the task id, for a slot that has several tasks. */
  private static final int SEVERAL_TASKS = -1;

  private final Worker worker;
  // Copies of what every placement and report reads of the record, which saves two cache misses.
  private final int id;
  private final long incarnation;
  private final Worker.Status status;
  private final boolean draining;
  private final WorkerInfo info;
  private final int cpuCapacity;
  private final int memoryCapacity;
  private final int portCapacity;
  // Parallel arrays, so that a slot is found by identity without a cache miss for each element.
  private final String[] jobNames;
  private final Slot[] slots;
  // What reports and placements need of each slot, so that each reads one array. An update in place
  // changes only the id.
  private final int[] taskIds;
  private final int[] slotUsages;
  private final long assignmentVersion;
  private final int usedCpuMillis;
  private final int usedMemoryMib;
  private final int usedPortCount;

  private WorkerState(
      Worker worker,
      @Nullable WorkerState sameRecord,
      String[] jobNames,
      Slot[] slots,
      int[] taskIds,
      int[] slotUsages,
      long assignmentVersion,
      WorkerUsage usage) {
    this.worker = worker;
    if (sameRecord == null) {
      this.id = worker.getId();
      this.incarnation = worker.getIncarnation();
      this.status = worker.getStatus();
      this.draining = worker.getDrainDeadlineAtMs() != 0;
      this.info = worker.getInfo();
      this.cpuCapacity = info.getCpuMillis();
      this.memoryCapacity = info.getMemoryMib();
      this.portCapacity = info.getPortCount();
    } else {
      this.id = sameRecord.id;
      this.incarnation = sameRecord.incarnation;
      this.status = sameRecord.status;
      this.draining = sameRecord.draining;
      this.info = sameRecord.info;
      this.cpuCapacity = sameRecord.cpuCapacity;
      this.memoryCapacity = sameRecord.memoryCapacity;
      this.portCapacity = sameRecord.portCapacity;
    }
    this.jobNames = jobNames;
    this.slots = slots;
    this.taskIds = taskIds;
    this.slotUsages = slotUsages;
    this.assignmentVersion = assignmentVersion;
    this.usedCpuMillis = usage.cpuMillis();
    this.usedMemoryMib = usage.memoryMib();
    this.usedPortCount = usage.portCount();
  }

  public static WorkerState createIdle(Worker worker, long sequence) {
    return create(worker, List.of(), sequence);
  }

  static WorkerState create(Worker worker, List<AssignedSlot> assignedSlots, long sequence) {
    String[] jobNames = new String[assignedSlots.size()];
    Slot[] slots = new Slot[jobNames.length];
    int[] taskIds = new int[slots.length];
    int[] slotUsages = new int[slots.length * RESOURCE_COUNT];
    WorkerUsage total = WorkerUsage.NONE;
    for (int index = 0; index < slots.length; index++) {
      AssignedSlot assigned = assignedSlots.get(index);
      jobNames[index] = assigned.jobName();
      slots[index] = assigned.slot();
      WorkerUsage usage = WorkerUsage.ofSlot(slots[index]);
      taskIds[index] = getShortTaskId(slots[index]);
      writeUsage(slotUsages, index, usage);
      total = total.plus(usage);
    }
    return new WorkerState(worker, null, jobNames, slots, taskIds, slotUsages, sequence, total);
  }

  private static int getShortTaskId(Slot slot) {
    return slot.getPredecessorsCount() > 0 ? SEVERAL_TASKS : (int) slot.getTask().getId();
  }

  private static void writeUsage(int[] slotUsages, int position, WorkerUsage usage) {
    slotUsages[position * RESOURCE_COUNT + CPU] = usage.cpuMillis();
    slotUsages[position * RESOURCE_COUNT + MEMORY] = usage.memoryMib();
    slotUsages[position * RESOURCE_COUNT + PORTS] = usage.portCount();
  }

  public Worker worker() {
    return worker;
  }

  public int id() {
    return id;
  }

  public long incarnation() {
    return incarnation;
  }

  public Worker.Status status() {
    return status;
  }

  public WorkerUsage capacity() {
    return new WorkerUsage(cpuCapacity, memoryCapacity, portCapacity);
  }

  public WorkerInfo info() {
    return info;
  }

  /** A sequence since which the worker's record and slots have not changed. */
  public long assignmentVersion() {
    return assignmentVersion;
  }

  public WorkerUsage usage() {
    return new WorkerUsage(usedCpuMillis, usedMemoryMib, usedPortCount);
  }

  public List<AssignedSlot> slots() {
    return new AbstractList<>() {
      @Override
      public AssignedSlot get(int index) {
        return new AssignedSlot(jobNames[index], slots[index]);
      }

      @Override
      public int size() {
        return slots.length;
      }
    };
  }

  public int getSlotCount() {
    return slots.length;
  }

  public Slot getSlot(int position) {
    return slots[position];
  }

  /** Returns whether {@code other} has the very same slot object at {@code position}. */
  @SuppressWarnings("ReferenceEquality")
  public boolean hasSameSlot(WorkerState other, int position) {
    return position < other.slots.length && other.slots[position] == slots[position];
  }

  public boolean isDraining() {
    return draining;
  }

  /** Computes the usage from the primary records. */
  public WorkerUsage computeUsage() {
    WorkerUsage total = WorkerUsage.NONE;
    for (Slot slot : slots) {
      total = total.plus(WorkerUsage.ofSlot(slot));
    }
    return total;
  }

  /** Returns whether the usage, in total and by slot, matches the primary records. */
  boolean isUsageCurrent() {
    return usage().equals(computeUsage()) && usage().equals(sumUsage());
  }

  WorkerState rebuildUsage() {
    return create(worker, slots(), assignmentVersion);
  }

  /** Sums the usage of each slot in the list, without relying on the derived total. */
  public WorkerUsage sumUsage() {
    int cpuMillis = 0;
    int memoryMib = 0;
    int portCount = 0;
    for (int offset = 0; offset < slotUsages.length; offset += RESOURCE_COUNT) {
      cpuMillis += slotUsages[offset + CPU];
      memoryMib += slotUsages[offset + MEMORY];
      portCount += slotUsages[offset + PORTS];
    }
    return new WorkerUsage(cpuMillis, memoryMib, portCount);
  }

  public WorkerState withUsage(WorkerUsage newUsage) {
    return new WorkerState(
        worker, this, jobNames, slots, taskIds, slotUsages, assignmentVersion, newUsage);
  }

  WorkerState withWorker(Worker newWorker, long sequence) {
    return new WorkerState(
        newWorker, null, jobNames, slots, taskIds, slotUsages, sequence, usage());
  }

  /** Returns the position of the very object {@code slot} in {@link #slots}, or -1. */
  @SuppressWarnings("ReferenceEquality")
  public int findSlot(@Nullable Slot slot) {
    for (int index = 0; slot != null && index < slots.length; index++) {
      if (slots[index] == slot) {
        return index;
      }
    }
    return -1;
  }

  public @Nullable AssignedSlot findSlotOfTask(long taskId) {
    for (int index = 0; index < slots.length; index++) {
      if ((taskIds[index] == (int) taskId || taskIds[index] == SEVERAL_TASKS)
          && Slots.findTask(slots[index], taskId) != null) {
        return new AssignedSlot(jobNames[index], slots[index]);
      }
    }
    return null;
  }

  /** Removes {@code oldSlot} and adds {@code newSlot}; either may be null. */
  public WorkerState replaceSlot(
      String jobName, @Nullable Slot oldSlot, @Nullable Slot newSlot, long sequence) {
    int index = findSlot(oldSlot);
    if (index < 0 && newSlot == null) {
      return this;
    }
    int length = slots.length + (newSlot == null ? 0 : 1) - (index < 0 ? 0 : 1);
    Slot[] newSlots = Arrays.copyOf(slots, length);
    String[] newJobNames = length == slots.length ? jobNames : Arrays.copyOf(jobNames, length);
    WorkerUsage added = WorkerUsage.ofSlot(newSlot);
    WorkerUsage removed = WorkerUsage.ofSlot(index < 0 ? null : oldSlot);
    int[] newTaskIds = taskIds;
    int[] newUsages = slotUsages;
    if (newSlot == null) {
      newTaskIds = Arrays.copyOf(taskIds, length);
      newUsages = Arrays.copyOf(slotUsages, length * RESOURCE_COUNT);
      if (index < length) {
        newSlots[index] = slots[length];
        newJobNames[index] = jobNames[length];
        newTaskIds[index] = taskIds[length];
        System.arraycopy(
            slotUsages, length * RESOURCE_COUNT, newUsages, index * RESOURCE_COUNT, RESOURCE_COUNT);
      }
    } else {
      int position = index < 0 ? length - 1 : index;
      newSlots[position] = newSlot;
      if (index < 0) {
        newJobNames[position] = jobName;
      }
      if (index < 0 || taskIds[position] != getShortTaskId(newSlot)) {
        newTaskIds = Arrays.copyOf(taskIds, length);
        newTaskIds[position] = getShortTaskId(newSlot);
      }
      if (index < 0 || !added.equals(removed)) {
        newUsages = Arrays.copyOf(slotUsages, length * RESOURCE_COUNT);
        writeUsage(newUsages, position, added);
      }
    }
    WorkerUsage newUsage = usage().minus(removed).plus(added);
    return new WorkerState(
        worker, this, newJobNames, newSlots, newTaskIds, newUsages, sequence, newUsage);
  }
}
