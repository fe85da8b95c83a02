package dev.tiller.core.state;

import dev.tiller.core.model.Slot;
import dev.tiller.core.state.collections.IntTrie;
import io.lacuna.bifurcan.IntSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Derived: the slots of one job that have a volume, by the volume's worker. Immutable. */
public final class VolumeIndex {
  private static final VolumeIndex EMPTY = new VolumeIndex(new IntSet());
  private static final long NO_KEY = -1;

  /** Each has a hash of the worker's name in its upper half, and the slot's index in its lower. */
  private final IntSet keys;

  private VolumeIndex(IntSet keys) {
    this.keys = keys;
  }

  public static VolumeIndex indexSlots(IntTrie<Slot> slots) {
    VolumeIndex index = EMPTY;
    for (Slot slot : slots.toList()) {
      index = index.replaceSlot(null, slot);
    }
    return index;
  }

  public VolumeIndex replaceSlot(@Nullable Slot oldSlot, @Nullable Slot newSlot) {
    long oldKey = createKey(oldSlot);
    long newKey = createKey(newSlot);
    if (oldKey == newKey) {
      return this;
    }
    IntSet remaining = oldKey == NO_KEY ? keys : keys.remove(oldKey);
    return new VolumeIndex(newKey == NO_KEY ? remaining : remaining.add(newKey));
  }

  public int size() {
    return (int) keys.size();
  }

  public IntStream streamSlotIndexes() {
    return keys.stream().mapToInt(Long::intValue).sorted();
  }

  /** In ascending order. It includes the slots of other workers whose names have the same hash. */
  public IntStream streamSlotIndexes(String workerName) {
    long firstKey = createKey(workerName, 0);
    return LongStream.range(keys.ceilIndex(firstKey).orElse(keys.size()), keys.size())
        .map(position -> keys.nth(position) - firstKey)
        .takeWhile(slotIndex -> slotIndex <= Integer.MAX_VALUE)
        .mapToInt(Math::toIntExact);
  }

  private static long createKey(@Nullable Slot slot) {
    return slot == null || !slot.hasVolume()
        ? NO_KEY
        : createKey(slot.getVolume().getWorkerName(), slot.getIndex());
  }

  private static long createKey(String workerName, int slotIndex) {
    return ((long) (workerName.hashCode() & Integer.MAX_VALUE) << Integer.SIZE) | slotIndex;
  }
}
