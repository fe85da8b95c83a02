package dev.tiller.core.state;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Device;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.apply.ReportPrefetcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A worker's record, the slots that have a live task on it, and their derived usage. Immutable. */
public final class WorkerState {
  /** Gets a task that was added, removed, or whose slot is another object. */
  public interface TaskChangeVisitor {
    void visitChange(long taskId, String jobName, @Nullable Slot oldSlot, @Nullable Slot newSlot);
  }

  /**
   * Some of a worker's slots, each once.
   *
   * @param nextCursor {@link #FIRST_CURSOR} after the last page
   */
  public record SlotPage(List<AssignedSlot> slots, long nextCursor) {
    public static final long FIRST_CURSOR = 0;

    public boolean isLast() {
      return nextCursor == FIRST_CURSOR;
    }
  }

  private static final long NO_TASK = Long.MIN_VALUE;
  private static final int MIN_PAGE_SIZE = 32;

  private final Worker worker;
  private final long recordHash;
  // Copies of what every placement and report reads of the record, which saves two cache misses.
  private final int id;
  private final long incarnation;
  private final Worker.Status status;
  private final boolean draining;
  private final boolean cordoned;
  private final boolean revoked;
  private final boolean diskPressure;
  private final boolean exiting;
  private final boolean supportsDeferredLeases;
  private final boolean hasFault;
  private final boolean hasHold;
  private final boolean unresponsive;
  private final boolean declaredOff;
  // Interned, so that they stay in the cache. Each attribute's name is followed by its value.
  private final String datacenter;
  private final String[] attributes;
  private final WorkerInfo info;
  private final int cpuCapacity;
  private final int memoryCapacity;
  private final int portCapacity;
  private final NamedCounts deviceCapacity;
  private final TaskIndex tasks;
  private final char[] ports;
  private final int slotCount;
  private final long assignmentVersion;
  private final int usedCpuMillis;
  private final int usedMemoryMib;
  private final int usedPortCount;
  private final NamedCounts usedDevices;

  private WorkerState(
      Worker worker,
      @Nullable WorkerState sameRecord,
      TaskIndex tasks,
      char[] ports,
      int slotCount,
      long assignmentVersion,
      WorkerUsage usage) {
    this.worker = worker;
    if (sameRecord == null) {
      this.recordHash = Digests.hashRecord(Digests.WORKER_SEED, worker);
      this.id = worker.getId();
      this.incarnation = worker.getIncarnation();
      this.status = worker.getStatus();
      this.draining = worker.getDrainDeadlineAtMs() != 0;
      this.cordoned = worker.getCordoned();
      this.revoked = worker.getKeyRevoked();
      this.hasFault = worker.hasFault();
      this.hasHold = worker.hasHold();
      this.unresponsive = worker.getUnresponsive();
      this.declaredOff = worker.getDeclaredOff();
      this.info = worker.getInfo();
      this.datacenter = info.getDatacenter().intern();
      this.attributes = new String[2 * info.getAttributesCount()];
      for (int index = 0; index < info.getAttributesCount(); index++) {
        attributes[2 * index] = info.getAttributes(index).getName().intern();
        attributes[2 * index + 1] = info.getAttributes(index).getValue().intern();
      }
      this.exiting = findAttribute(Capabilities.EXITING_ATTRIBUTE) != null;
      this.supportsDeferredLeases =
          findAttribute(Capabilities.ATTRIBUTE_PREFIX + Capabilities.PROMISES) != null;
      this.diskPressure = findAttribute(Capabilities.DISK_PRESSURE_ATTRIBUTE) != null;
      this.cpuCapacity = info.getCpuMillis();
      this.memoryCapacity = info.getMemoryMib();
      this.portCapacity = info.getPortCount();

    } else {
      this.recordHash = sameRecord.recordHash;
      this.id = sameRecord.id;
      this.incarnation = sameRecord.incarnation;
      this.status = sameRecord.status;
      this.draining = sameRecord.draining;
      this.cordoned = sameRecord.cordoned;
      this.revoked = sameRecord.revoked;
      this.hasFault = sameRecord.hasFault;
      this.hasHold = sameRecord.hasHold;
      this.unresponsive = sameRecord.unresponsive;
      this.declaredOff = sameRecord.declaredOff;
      this.info = sameRecord.info;
      this.datacenter = sameRecord.datacenter;
      this.attributes = sameRecord.attributes;
      this.exiting = sameRecord.exiting;
      this.supportsDeferredLeases = sameRecord.supportsDeferredLeases;
      this.diskPressure = sameRecord.diskPressure;
      this.cpuCapacity = sameRecord.cpuCapacity;
      this.memoryCapacity = sameRecord.memoryCapacity;
      this.portCapacity = sameRecord.portCapacity;
    }
    this.tasks = tasks;
    this.ports = ports;
    this.slotCount = slotCount;
    this.assignmentVersion = assignmentVersion;
    this.usedCpuMillis = usage.cpuMillis();
    this.usedMemoryMib = usage.memoryMib();
    this.usedPortCount = usage.portCount();
    this.usedDevices = usage.devices();
    this.deviceCapacity =
        sameRecord != null && sameRecord.usedDevices.equals(usedDevices)
            ? sameRecord.deviceCapacity
            : countUsableDevices(info, tasks);
  }

  /** Leaves out each device that a task has under another kind, from an earlier registration. */
  private static NamedCounts countUsableDevices(WorkerInfo info, TaskIndex tasks) {
    List<Device> usable = new ArrayList<>(info.getDevicesList());
    if (!usable.isEmpty()) {
      TaskIndex.visitChanges(
          TaskIndex.EMPTY,
          tasks,
          0,
          (taskId, _, _, slot) -> {
            for (Device held :
                Objects.requireNonNull(Slots.findTask(slot, taskId)).getDevicesList()) {
              usable.removeIf(
                  device -> device.getPath().equals(held.getPath()) && !device.equals(held));
            }
          });
    }
    return NamedCounts.countDevices(usable);
  }

  public static WorkerState createIdle(Worker worker, long sequence) {
    return new WorkerState(
        worker, null, TaskIndex.EMPTY, UsedPorts.NONE, 0, sequence, WorkerUsage.NONE);
  }

  public static WorkerState create(Worker worker, List<AssignedSlot> assignedSlots, long sequence) {
    WorkerState idle = createIdle(worker, sequence);
    List<TaskIndex.Entry> entries = new ArrayList<>(assignedSlots.size());
    NamedCounts devices = NamedCounts.NONE;
    for (AssignedSlot assigned : assignedSlots) {
      Slot slot = assigned.slot();
      for (Task task : Slots.getLiveTasks(slot)) {
        if (task.getWorkerId() == idle.id) {
          boolean newest = task.getId() == idle.getNewestTaskId(slot);
          WorkerUsage usage = newest ? WorkerUsage.ofSlot(slot) : WorkerUsage.NONE;
          entries.add(new TaskIndex.Entry(task.getId(), assigned.jobName(), slot, usage));
          devices = devices.plus(usage.devices());
        }
      }
    }
    entries.sort(Comparator.comparingLong(TaskIndex.Entry::taskId));
    TaskIndex tasks = TaskIndex.create(entries, 0);
    WorkerUsage usage = tasks.sumUsage().withDevices(devices);
    char[] ports =
        usage.portCount() == 0 ? UsedPorts.NONE : UsedPorts.collectPorts(assignedSlots, idle.id);
    return new WorkerState(worker, idle, tasks, ports, assignedSlots.size(), sequence, usage);
  }

  public Worker worker() {
    return worker;
  }

  /** Returns whether the record is as written. */
  public boolean hasIntactRecord() {
    return Digests.hashRecord(Digests.WORKER_SEED, worker) == recordHash;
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
    return new WorkerUsage(cpuCapacity, memoryCapacity, portCapacity, deviceCapacity);
  }

  public WorkerInfo info() {
    return info;
  }

  /** A sequence since which the worker's record and slots have not changed. */
  public long assignmentVersion() {
    return assignmentVersion;
  }

  public WorkerUsage usage() {
    return new WorkerUsage(usedCpuMillis, usedMemoryMib, usedPortCount, usedDevices);
  }

  /** Takes time in proportion to the worker's tasks. */
  public List<AssignedSlot> slots() {
    List<AssignedSlot> slots = new ArrayList<>(slotCount);
    forEachChangedTask(
        null,
        (taskId, jobName, _, slot) -> {
          if (slot != null && taskId == getNewestTaskId(slot)) {
            slots.add(new AssignedSlot(jobName, slot));
          }
        });
    return slots;
  }

  /**
   * Returns fewer than 100 slots. Successive pages may be read from different versions of the
   * worker: they include the slot of every task that was live in all of those. A slot with several
   * tasks may be in several pages.
   */
  @SuppressWarnings("ReferenceEquality")
  public SlotPage readSlotPage(long cursor) {
    List<AssignedSlot> slots = new ArrayList<>();
    long nextCursor = cursor;
    do {
      TaskIndex.Leaf leaf = tasks.findLeafAt(nextCursor, 0);
      for (int index = 0; index < leaf.slots.length; index++) {
        Slot slot = leaf.slots[index];
        if (slot.getPredecessorsCount() == 0
            || slots.stream().noneMatch(listed -> listed.slot() == slot)) {
          slots.add(new AssignedSlot(leaf.jobNames[index], slot));
        }
      }
      nextCursor = tasks.advanceCursor(nextCursor, 0);
    } while (nextCursor != SlotPage.FIRST_CURSOR && slots.size() < MIN_PAGE_SIZE);
    return new SlotPage(slots, nextCursor);
  }

  /** Tests the job's name and the slot of each live task, until one passes. */
  public boolean hasTask(BiPredicate<String, Slot> test) {
    return tasks.hasEntry(test);
  }

  /** Returns true only if that slot has a task. It may miss one, but needs no search of the job. */
  public boolean isSlotListed(String jobName, int slotIndex) {
    return tasks.isSlotListed(jobName, slotIndex);
  }

  public int getSlotCount() {
    return slotCount;
  }

  /** Exceeds {@link #getSlotCount} while a slot has a stopping task beside its successor. */
  public int countLiveTasks() {
    return tasks.countEntries();
  }

  /**
   * Visits the live tasks that differ from those of {@code before}, or all if that is null. Takes
   * time in proportion to the difference.
   */
  public void forEachChangedTask(@Nullable WorkerState before, TaskChangeVisitor visitor) {
    TaskIndex.visitChanges(before == null ? TaskIndex.EMPTY : before.tasks, tasks, 0, visitor);
  }

  public boolean usesPort(int port) {
    return UsedPorts.containsPort(ports, port);
  }

  /** Returns whether a port is free that is in use in {@code old}. */
  public boolean hasFreedPort(WorkerState old) {
    return !Arrays.equals(ports, old.ports) && !UsedPorts.containsAllPorts(ports, old.ports);
  }

  public String datacenter() {
    return datacenter;
  }

  /** Returns the value of the attribute {@code name} of {@link #info}, or null. */
  public @Nullable String findAttribute(String name) {
    for (int index = 0; index < attributes.length; index += 2) {
      if (attributes[index].equals(name)) {
        return attributes[index + 1];
      }
    }
    return null;
  }

  public boolean hasFault() {
    return hasFault;
  }

  public boolean hasHold() {
    return hasHold;
  }

  public boolean isUnresponsive() {
    return unresponsive;
  }

  /** Returns whether the record is from a backup, and no machine has enrolled under its name. */
  public boolean isUnenrolled() {
    return incarnation() == 0 && worker().getKeyHash().isEmpty();
  }

  public boolean isDeclaredOff() {
    return declaredOff;
  }

  /** For {@link ReportPrefetcher}, like {@link #loadArrayElements}. The result has no meaning. */
  public int loadArrayHeaders() {
    return ports.length + (tasks instanceof TaskIndex.Leaf leaf ? leaf.loadArrayHeaders() : 0);
  }

  public long loadArrayElements() {
    return tasks instanceof TaskIndex.Leaf leaf ? leaf.loadArrayElements() : 0;
  }

  public boolean isRevoked() {
    return revoked;
  }

  public boolean supportsDeferredLeases() {
    return supportsDeferredLeases;
  }

  public boolean isExiting() {
    return exiting;
  }

  public boolean hasDiskPressure() {
    return diskPressure;
  }

  public boolean isCordoned() {
    return cordoned;
  }

  public boolean isDraining() {
    return draining;
  }

  /** Computes the usage from the primary records. */
  public WorkerUsage computeUsage() {
    WorkerUsage total = WorkerUsage.NONE;
    for (AssignedSlot assigned : slots()) {
      total = total.plus(WorkerUsage.ofSlot(assigned.slot()));
    }
    return total;
  }

  /**
   * Returns whether the derived totals match the slots.
   *
   * @param checked an earlier state of this worker that passed, or null to read every slot
   */
  public boolean isUsageCurrent(@Nullable WorkerState checked) {
    WorkerUsage[] expected = {checked == null ? WorkerUsage.NONE : checked.usage()};
    int[] expectedCount = {checked == null ? 0 : checked.slotCount};
    forEachChangedTask(
        checked,
        (taskId, _, oldSlot, newSlot) -> {
          if (taskId == getNewestTaskId(oldSlot)) {
            expected[0] = expected[0].minus(WorkerUsage.ofSlot(oldSlot));
            expectedCount[0]--;
          }
          if (taskId == getNewestTaskId(newSlot)) {
            expected[0] = expected[0].plus(WorkerUsage.ofSlot(newSlot));
            expectedCount[0]++;
          }
        });
    return usage().equals(expected[0])
        && usage().equals(sumUsage())
        && slotCount == expectedCount[0]
        && (checked != null || Arrays.equals(ports, UsedPorts.collectPorts(slots(), id)));
  }

  public WorkerState rebuildUsage() {
    return create(worker, slots(), assignmentVersion);
  }

  /**
   * Sums the usage in the index of tasks, without relying on the derived total. The index has no
   * devices, whose assignment reads the tasks themselves.
   */
  public WorkerUsage sumUsage() {
    return tasks.sumUsage().withDevices(usedDevices);
  }

  public WorkerState withUsage(WorkerUsage newUsage) {
    return new WorkerState(worker, this, tasks, ports, slotCount, assignmentVersion, newUsage);
  }

  public WorkerState withWorker(Worker newWorker, long sequence) {
    return new WorkerState(newWorker, null, tasks, ports, slotCount, sequence, usage());
  }

  public WorkerState withAssignmentVersion(long sequence) {
    return new WorkerState(worker, this, tasks, ports, slotCount, sequence, usage());
  }

  /** Returns whether {@link #slots} has the very object {@code slot}. */
  public boolean hasSlot(@Nullable Slot slot) {
    long taskId = getNewestTaskId(slot);
    return taskId != NO_TASK && tasks.findLeaf(taskId).findEntry(taskId, slot) >= 0;
  }

  public @Nullable AssignedSlot findSlotOfTask(long taskId) {
    TaskIndex.Leaf leaf = tasks.findLeaf(taskId);
    int position = Arrays.binarySearch(leaf.taskIds, taskId);
    return position < 0 ? null : new AssignedSlot(leaf.jobNames[position], leaf.slots[position]);
  }

  /** Removes this worker's tasks of {@code oldSlot}, and adds those of {@code newSlot}. */
  public WorkerState replaceSlot(
      String jobName, @Nullable Slot oldSlot, @Nullable Slot newSlot, long sequence) {
    Slot removed = hasSlot(oldSlot) ? oldSlot : null;
    long newestTaskId = getNewestTaskId(newSlot);
    Slot added = newestTaskId == NO_TASK ? null : newSlot;
    if (removed == null && added == null) {
      return this;
    }
    WorkerUsage addedUsage = WorkerUsage.ofSlot(added);
    TaskIndex updated = tasks;
    for (int position = 0; position < Slots.countLiveTasks(removed); position++) {
      Task task = Slots.getLiveTask(removed, position);
      Task retained = Slots.findTask(added, task.getId());
      if (retained == null || retained.getWorkerId() != id) {
        updated =
            updated.replaceEntry(task.getId(), jobName, removed, null, WorkerUsage.NONE, 0, tasks);
      }
    }
    // Newest first: an insertion copies every array, and the other writes then edit those copies.
    for (int position = Slots.countLiveTasks(added) - 1; position >= 0; position--) {
      Task task = Slots.getLiveTask(added, position);
      if (task.getWorkerId() == id) {
        WorkerUsage usage = task.getId() == newestTaskId ? addedUsage : WorkerUsage.NONE;
        updated = updated.replaceEntry(task.getId(), jobName, removed, added, usage, 0, tasks);
      }
    }
    int newCount = slotCount + (added == null ? 0 : 1) - (removed == null ? 0 : 1);
    WorkerUsage removedUsage = WorkerUsage.ofSlot(removed);
    WorkerUsage newUsage = usage().minus(removedUsage).plus(addedUsage);
    if (newCount == 0) {
      return new WorkerState(worker, this, TaskIndex.EMPTY, UsedPorts.NONE, 0, sequence, newUsage);
    }
    char[] newPorts =
        removedUsage.portCount() + addedUsage.portCount() == 0
            ? ports
            : UsedPorts.replaceSlot(ports, id, removed, added);
    return new WorkerState(worker, this, updated, newPorts, newCount, sequence, newUsage);
  }

  /** The entry of a slot's newest task on this worker stands for the slot, and has its usage. */
  private long getNewestTaskId(@Nullable Slot slot) {
    for (int position = Slots.countLiveTasks(slot) - 1; position >= 0; position--) {
      Task task = Slots.getLiveTask(slot, position);
      if (task.getWorkerId() == id) {
        return task.getId();
      }
    }
    return NO_TASK;
  }
}
