package dev.tiller.core.state;

import dev.tiller.core.model.Slot;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The live tasks of one worker by id, each with its job's name, its slot and its usage. Immutable.
 * A typical worker's tasks fit one leaf. More form a hash trie, so that a write, a search and the
 * comparison of two versions cost about the same on any worker.
 */
sealed interface TaskIndex {
  int BITS = 5;
  int MAX_LEAF_SIZE = 64;
  int RESOURCE_COUNT = 3;
  Leaf EMPTY = new Leaf(new long[0], new String[0], new Slot[0], new int[0]);

  record Entry(long taskId, String jobName, Slot slot, WorkerUsage usage) {}

  /** {@code entries} are in the order of their ids. */
  static TaskIndex create(List<Entry> entries, int shift) {
    int count = entries.size();
    if (count > MAX_LEAF_SIZE && shift < Long.SIZE) {
      return createBranch(entries, shift);
    }
    Leaf leaf =
        new Leaf(
            new long[count], new String[count], new Slot[count], new int[count * RESOURCE_COUNT]);
    for (int position = 0; position < count; position++) {
      leaf.writeEntry(position, entries.get(position));
    }
    return leaf;
  }

  private static Branch createBranch(List<Entry> entries, int shift) {
    Map<Integer, List<Entry>> entriesByChild =
        entries.stream()
            .collect(Collectors.groupingBy(entry -> getChildIndex(entry.taskId, shift)));
    Branch branch = new Branch(new TaskIndex[1 << BITS], new int[RESOURCE_COUNT << BITS]);
    for (int index = 0; index < branch.children.length; index++) {
      List<Entry> childEntries = entriesByChild.get(index);
      branch.children[index] = childEntries == null ? EMPTY : create(childEntries, shift + BITS);
      writeUsage(branch.usages, index, branch.children[index].sumUsage());
    }
    return branch;
  }

  /** Returns the resources of each task or child, {@link #RESOURCE_COUNT} values each. */
  int[] getUsages();

  default Leaf findLeaf(long taskId) {
    return findLeafAt(HashCommon.mix(taskId), 0);
  }

  Leaf findLeafAt(long cursor, int shift);

  /**
   * Replaces the entry of {@code taskId} whose slot is the very object {@code oldSlot}, or adds one
   * if there is none. A null {@code newSlot} removes it.
   *
   * @param original the index before the caller's first write. If it is a leaf, arrays that earlier
   *     writes have copied from it are edited in place, which invalidates this version
   */
  TaskIndex replaceEntry(
      long taskId,
      String jobName,
      @Nullable Slot oldSlot,
      @Nullable Slot newSlot,
      WorkerUsage usage,
      int shift,
      TaskIndex original);

  Branch toBranch(int shift);

  boolean hasEntry(BiPredicate<String, Slot> test);

  int countEntries();

  /**
   * Returns the cursor of the leaf after that of {@code cursor}, or 0 after the last. A cursor is
   * the path of child indexes to a leaf, so it stays valid when leaves split. The first is 0.
   */
  long advanceCursor(long cursor, int shift);

  /** Compares names by reference, so that it loads no other job's. A miss proves nothing. */
  @SuppressWarnings("ReferenceEquality")
  default boolean isSlotListed(String jobName, int slotIndex) {
    if (this instanceof Leaf leaf) {
      for (int position = 0; position < leaf.jobNames.length; position++) {
        if (leaf.jobNames[position] == jobName && leaf.slots[position].getIndex() == slotIndex) {
          return leaf.slots[position].hasTask();
        }
      }
    }
    return false;
  }

  default WorkerUsage sumUsage() {
    int[] usages = getUsages();
    int cpuMillis = 0;
    int memoryMib = 0;
    int portCount = 0;
    for (int offset = 0; offset < usages.length; offset += RESOURCE_COUNT) {
      cpuMillis += usages[offset];
      memoryMib += usages[offset + 1];
      portCount += usages[offset + 2];
    }
    return new WorkerUsage(cpuMillis, memoryMib, portCount);
  }

  @SuppressWarnings("ReferenceEquality")
  static void visitChanges(
      TaskIndex before, TaskIndex after, int shift, WorkerState.TaskChangeVisitor visitor) {
    if (before == after) {
      return;
    }
    if (before instanceof Leaf oldLeaf && after instanceof Leaf newLeaf) {
      newLeaf.visitChanges(oldLeaf, visitor);
      return;
    }
    TaskIndex[] oldChildren = before.toBranch(shift).children;
    TaskIndex[] newChildren = after.toBranch(shift).children;
    for (int index = 0; index < newChildren.length; index++) {
      visitChanges(oldChildren[index], newChildren[index], shift + BITS, visitor);
    }
  }

  private static int getChildIndex(long taskId, int shift) {
    return extractChildIndex(HashCommon.mix(taskId), shift);
  }

  private static int extractChildIndex(long cursor, int shift) {
    return (int) (cursor >>> shift) & ((1 << BITS) - 1);
  }

  private static void writeUsage(int[] usages, int position, WorkerUsage usage) {
    usages[position * RESOURCE_COUNT] = usage.cpuMillis();
    usages[position * RESOURCE_COUNT + 1] = usage.memoryMib();
    usages[position * RESOURCE_COUNT + 2] = usage.portCount();
  }

  /** Parallel arrays in the order of the ids, so that a search loads no slot. */
  final class Leaf implements TaskIndex {
    final long[] taskIds;
    final String[] jobNames;
    final Slot[] slots;
    private final int[] usages;

    private Leaf(long[] taskIds, String[] jobNames, Slot[] slots, int[] usages) {
      this.taskIds = taskIds;
      this.jobNames = jobNames;
      this.slots = slots;
      this.usages = usages;
    }

    @Override
    public int[] getUsages() {
      return usages;
    }

    @Override
    public Leaf findLeafAt(long cursor, int shift) {
      return this;
    }

    @Override
    public long advanceCursor(long cursor, int shift) {
      return 0;
    }

    @Override
    public boolean hasEntry(BiPredicate<String, Slot> test) {
      for (int index = 0; index < slots.length; index++) {
        if (test.test(jobNames[index], slots[index])) {
          return true;
        }
      }
      return false;
    }

    @Override
    public int countEntries() {
      return taskIds.length;
    }

    int loadArrayHeaders() {
      return taskIds.length + jobNames.length + slots.length + usages.length;
    }

    /** Reads one element of most cache lines. */
    long loadArrayElements() {
      int last = taskIds.length - 1;
      return last < 0
          ? 0
          : taskIds[last / 3]
              + taskIds[last * 2 / 3]
              + taskIds[last]
              + usages[last]
              + usages[2 * last]
              + usages[3 * last]
              + (jobNames[last] == null ? 1 : 0)
              + (slots[last] == null ? 1 : 0);
    }

    /** Returns the position of {@code slot}, or -1. New tasks change most, and are last. */
    @SuppressWarnings("ReferenceEquality")
    int findEntry(long taskId, @Nullable Slot slot) {
      for (int index = taskIds.length - 1; index >= 0 && taskIds[index] >= taskId; index--) {
        if (taskIds[index] == taskId && slots[index] == slot) {
          return index;
        }
      }
      return -1;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public TaskIndex replaceEntry(
        long taskId,
        String jobName,
        @Nullable Slot oldSlot,
        @Nullable Slot newSlot,
        WorkerUsage usage,
        int shift,
        TaskIndex original) {
      int position = findEntry(taskId, oldSlot);
      if (newSlot == null) {
        return position < 0 ? this : copyAround(position, -1);
      }
      if (position >= 0) {
        Leaf shared = original instanceof Leaf leaf ? leaf : this;
        Slot[] newSlots = slots == shared.slots ? slots.clone() : slots;
        newSlots[position] = newSlot;
        int[] newUsages = usages;
        if (!usage.equals(getUsage(position))) {
          newUsages = usages == shared.usages ? usages.clone() : usages;
          writeUsage(newUsages, position, usage);
        }
        return new Leaf(taskIds, jobNames, newSlots, newUsages);
      }
      Leaf grown = insertEntry(new Entry(taskId, jobName, newSlot, usage));
      return grown.slots.length > MAX_LEAF_SIZE && shift < Long.SIZE
          ? grown.toBranch(shift)
          : grown;
    }

    private Leaf insertEntry(Entry entry) {
      int position = taskIds.length;
      while (position > 0 && taskIds[position - 1] > entry.taskId) {
        position--;
      }
      Leaf grown = copyAround(position, 1);
      grown.writeEntry(position, entry);
      return grown;
    }

    private void writeEntry(int position, Entry entry) {
      taskIds[position] = entry.taskId;
      jobNames[position] = entry.jobName;
      slots[position] = entry.slot;
      writeUsage(usages, position, entry.usage);
    }

    private WorkerUsage getUsage(int position) {
      int offset = position * RESOURCE_COUNT;
      return new WorkerUsage(usages[offset], usages[offset + 1], usages[offset + 2]);
    }

    /** Copies the entries with a gap at {@code position}, or without that entry. */
    private Leaf copyAround(int position, int growth) {
      int length = slots.length + growth;
      Leaf copy =
          new Leaf(
              Arrays.copyOf(taskIds, length),
              Arrays.copyOf(jobNames, length),
              Arrays.copyOf(slots, length),
              Arrays.copyOf(usages, length * RESOURCE_COUNT));
      int source = growth > 0 ? position : position + 1;
      int target = source + growth;
      int count = slots.length - source;
      if (count == 0) {
        return copy;
      }
      System.arraycopy(taskIds, source, copy.taskIds, target, count);
      System.arraycopy(jobNames, source, copy.jobNames, target, count);
      System.arraycopy(slots, source, copy.slots, target, count);
      System.arraycopy(
          usages,
          source * RESOURCE_COUNT,
          copy.usages,
          target * RESOURCE_COUNT,
          count * RESOURCE_COUNT);
      return copy;
    }

    @Override
    public Branch toBranch(int shift) {
      List<Entry> entries = new ArrayList<>(slots.length);
      for (int index = 0; index < slots.length; index++) {
        entries.add(new Entry(taskIds[index], jobNames[index], slots[index], getUsage(index)));
      }
      return createBranch(entries, shift);
    }

    @SuppressWarnings("ReferenceEquality")
    private void visitChanges(Leaf old, WorkerState.TaskChangeVisitor visitor) {
      int oldIndex = 0;
      for (int index = 0; index < slots.length || oldIndex < old.slots.length; ) {
        int order =
            index == slots.length
                ? 1
                : oldIndex == old.slots.length
                    ? -1
                    : Long.compare(taskIds[index], old.taskIds[oldIndex]);
        if (order > 0) {
          visitor.visitChange(
              old.taskIds[oldIndex], old.jobNames[oldIndex], old.slots[oldIndex], null);
        } else if (order < 0 || slots[index] != old.slots[oldIndex]) {
          visitor.visitChange(
              taskIds[index],
              jobNames[index],
              order < 0 ? null : old.slots[oldIndex],
              slots[index]);
        }
        index += order <= 0 ? 1 : 0;
        oldIndex += order >= 0 ? 1 : 0;
      }
    }
  }

  /** Children by five bits of the hash of the id. */
  final class Branch implements TaskIndex {
    private final TaskIndex[] children;
    private final int[] usages;

    private Branch(TaskIndex[] children, int[] usages) {
      this.children = children;
      this.usages = usages;
    }

    @Override
    public int[] getUsages() {
      return usages;
    }

    @Override
    public Leaf findLeafAt(long cursor, int shift) {
      return children[extractChildIndex(cursor, shift)].findLeafAt(cursor, shift + BITS);
    }

    @Override
    public long advanceCursor(long cursor, int shift) {
      int index = extractChildIndex(cursor, shift);
      long cursorInChild = children[index].advanceCursor(cursor, shift + BITS);
      if (cursorInChild != 0) {
        return cursorInChild;
      }
      // This overflows to 0 after the last child, also at the deepest level, which has fewer bits.
      long nextChildBits = (long) ((index + 1) % children.length) << shift;
      return nextChildBits == 0 ? 0 : nextChildBits | (cursor & ((1L << shift) - 1));
    }

    @Override
    public TaskIndex replaceEntry(
        long taskId,
        String jobName,
        @Nullable Slot oldSlot,
        @Nullable Slot newSlot,
        WorkerUsage usage,
        int shift,
        TaskIndex original) {
      int index = getChildIndex(taskId, shift);
      Branch copy = new Branch(children.clone(), usages.clone());
      copy.children[index] =
          children[index].replaceEntry(
              taskId, jobName, oldSlot, newSlot, usage, shift + BITS, this);
      writeUsage(copy.usages, index, copy.children[index].sumUsage());
      return copy;
    }

    @Override
    public Branch toBranch(int shift) {
      return this;
    }

    @Override
    public boolean hasEntry(BiPredicate<String, Slot> test) {
      return Arrays.stream(children).anyMatch(child -> child.hasEntry(test));
    }

    @Override
    public int countEntries() {
      return Arrays.stream(children).mapToInt(TaskIndex::countEntries).sum();
    }
  }
}
