package dev.tiller.core.jobs;

import dev.tiller.core.controller.queue.TimerSet;
import dev.tiller.core.model.Slot;
import dev.tiller.core.planner.WorkLimit;
import dev.tiller.core.state.collections.IntTrie;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One job's slots, indexed by their {@link SlotFlag}s. It holds only facts, so discarding it loses
 * nothing. It finds the slots that changed by comparing states, so it also follows decisions that
 * were rolled back or dropped. Only a change of a worker must be announced, with {@link
 * #invalidateSlot}.
 */
public final class SlotTable {
  /** Up to this length, a scan of the flags costs less than a bit set for each flag. */
  private static final int MAX_SCANNED_LENGTH = 64;

  private static final long[] NO_FLAGS = {};

  private final int[] counts = new int[SlotFlag.COUNT];
  private @Nullable BitSet @Nullable [] indexesByFlag;
  private final BitSet staleIndexes = new BitSet();
  private long[] flagsByIndex = NO_FLAGS;
  // The flags that at least one slot has.
  private long presentFlags;
  private @Nullable TimerSet<Integer> timers;
  private IntTrie<Slot> seenSlots = IntTrie.empty();
  private SlotClassifier.@Nullable Inputs seenInputs;
  private int regularCount;
  private int extraCount;
  private long newestUpdatedTaskId;

  public int getCount(SlotFlag flag) {
    return counts[flag.bitIndex];
  }

  public boolean hasAny(long flags) {
    return (presentFlags & flags) != 0;
  }

  public boolean hasFlag(int index, SlotFlag flag) {
    return index >= 0 && index < flagsByIndex.length && flag.isIn(flagsByIndex[index]);
  }

  /** Returns the lowest index from {@code fromIndex} up that has {@code flag}, or -1. */
  public int findNext(SlotFlag flag, int fromIndex) {
    if (!flag.isIn(presentFlags)) {
      return -1;
    }
    BitSet indexes = findIndexes(flag);
    if (indexes != null) {
      return indexes.nextSetBit(fromIndex);
    }
    for (int index = fromIndex; index < flagsByIndex.length; index++) {
      if (flag.isIn(flagsByIndex[index])) {
        return index;
      }
    }
    return -1;
  }

  public IntStream streamIndexes(SlotFlag flag) {
    return IntStream.iterate(
        findNext(flag, 0), index -> index >= 0, index -> findNext(flag, index + 1));
  }

  /** Returns the highest index up to {@code fromIndex} that has {@code flag}, or -1. */
  public int findPrevious(SlotFlag flag, int fromIndex) {
    if (!flag.isIn(presentFlags)) {
      return -1;
    }
    BitSet indexes = findIndexes(flag);
    if (indexes != null) {
      return indexes.previousSetBit(fromIndex);
    }
    int index = Math.min(fromIndex, flagsByIndex.length - 1);
    while (index >= 0 && !flag.isIn(flagsByIndex[index])) {
      index--;
    }
    return index;
  }

  private @Nullable BitSet findIndexes(SlotFlag flag) {
    return indexesByFlag == null ? null : indexesByFlag[flag.bitIndex];
  }

  public int countVacancies() {
    return getCount(SlotFlag.TARGET_VACANCY) + getCount(SlotFlag.STABLE_VACANCY);
  }

  /**
   * Returns the highest id of a task that has made its slot {@link SlotFlag#UPDATED}, other than
   * after a failure.
   */
  public long getNewestUpdatedTaskId() {
    return newestUpdatedTaskId;
  }

  /**
   * Records that the slot's own worker has refused the start that {@code flag} stands for. Once the
   * slot is classified again, the start is attempted again.
   */
  void recordRefusal(int index, SlotFlag flag) {
    setFlags(index, flagsByIndex[index] & ~flag.mask);
  }

  public int getExtraCount() {
    return extraCount;
  }

  public void setExtraCount(int newCount) {
    invalidateRange(regularCount + extraCount, regularCount + newCount);
    extraCount = newCount;
  }

  public boolean isCurrent() {
    return staleIndexes.isEmpty();
  }

  boolean isStale(int index) {
    return staleIndexes.get(index);
  }

  void invalidateSlot(int index) {
    staleIndexes.set(index);
  }

  /** Returns the time until a slot's flags change by themselves, or Long.MAX_VALUE. */
  long getDelayMillis(long nowNanos) {
    return timers == null || timers.isEmpty()
        ? Long.MAX_VALUE
        : Math.ceilDiv(timers.getFirstDueNanos() - nowNanos, 1_000_000);
  }

  /**
   * Classifies the slots that may have changed, until the classifier's work reaches {@code
   * workLimit}.
   *
   * @return whether every flag is current
   */
  public boolean refreshSlots(SlotClassifier classifier, long workLimit) {
    findChanges(classifier);
    long endWork = WorkLimit.getChargedWork() + Math.min(workLimit, Long.MAX_VALUE / 2);
    for (int index = staleIndexes.nextSetBit(0);
        index >= 0;
        index = staleIndexes.nextSetBit(index + 1)) {
      if (classifier.getWork() + WorkLimit.getChargedWork() >= endWork) {
        return false;
      }
      refreshSlot(classifier, index);
    }
    while (timers != null && timers.isAnyDue(classifier.getNowNanos())) {
      if (classifier.getWork() + WorkLimit.getChargedWork() >= endWork) {
        return false;
      }
      refreshSlot(classifier, timers.getFirstKey());
    }
    return true;
  }

  /** Classifies one slot. {@link #refreshSlots} must have seen {@code classifier}. */
  void refreshSlot(SlotClassifier classifier, int index) {

    staleIndexes.clear(index);
    setFlags(index, classifier.classifySlot(index, extraCount));
    Slot updated = hasFlag(index, SlotFlag.UPDATED) ? classifier.getSlots().get(index) : null;
    if (updated != null && updated.getFailureCount() == 0) {
      newestUpdatedTaskId = Math.max(newestUpdatedTaskId, updated.getTask().getId());
    }
    long delayMillis = classifier.getDelayMillis();
    if (delayMillis != Long.MAX_VALUE) {
      timers = timers == null ? new TimerSet<>() : timers;
      timers.setTimer(index, TimerSet.getDueNanos(classifier.getNowNanos(), delayMillis));
    } else if (timers != null && !timers.isEmpty()) {
      timers.setTimer(index, null);
    }
  }

  private void findChanges(SlotClassifier classifier) {
    if (!classifier.getInputs().equals(seenInputs)) {
      seenInputs = classifier.getInputs();
      clearTable();
      classifier.forEachWorkerSlot(staleIndexes::set);
    }
    int newCount = classifier.getRegularCount();
    if (newCount != regularCount) {
      invalidateRange(
          Math.min(newCount, regularCount), Math.max(newCount, regularCount) + extraCount);
      regularCount = newCount;
    }
    classifier.getSlots().forEachChangedKey(seenSlots, staleIndexes::set);
    seenSlots = classifier.getSlots();
  }

  private void clearTable() {
    Arrays.fill(counts, 0);
    indexesByFlag = null;
    flagsByIndex = NO_FLAGS;
    presentFlags = 0;
    timers = null;
    seenSlots = IntTrie.empty();
    regularCount = 0;
    invalidateRange(0, extraCount);
  }

  private void invalidateRange(int oneEnd, int otherEnd) {
    staleIndexes.set(Math.min(oneEnd, otherEnd), Math.max(oneEnd, otherEnd));
  }

  private void setFlags(int index, long flags) {
    if (index >= flagsByIndex.length) {
      if (flags == 0) {
        return;
      }
      flagsByIndex = Arrays.copyOf(flagsByIndex, Math.max(index + 8, 2 * flagsByIndex.length));
      if (indexesByFlag == null && flagsByIndex.length > MAX_SCANNED_LENGTH) {
        indexesByFlag = new BitSet[SlotFlag.COUNT];
        for (int earlier = 0; earlier < Math.min(index, MAX_SCANNED_LENGTH); earlier++) {
          flipIndexBits(indexesByFlag, earlier, flagsByIndex[earlier]);
        }
      }
    }
    if (indexesByFlag != null) {
      flipIndexBits(indexesByFlag, index, flags ^ flagsByIndex[index]);
    }
    for (long changed = flags ^ flagsByIndex[index]; changed != 0; changed &= changed - 1) {
      int bitIndex = Long.numberOfTrailingZeros(changed);
      long mask = 1L << bitIndex;
      counts[bitIndex] += (flags & mask) != 0 ? 1 : -1;
      presentFlags = counts[bitIndex] > 0 ? presentFlags | mask : presentFlags & ~mask;
    }
    flagsByIndex[index] = flags;
  }

  private static void flipIndexBits(@Nullable BitSet[] bitSets, int index, long flags) {
    for (long remaining = flags; remaining != 0; remaining &= remaining - 1) {
      int bitIndex = Long.numberOfTrailingZeros(remaining);
      BitSet indexes = bitSets[bitIndex];
      if (indexes == null) {
        indexes = new BitSet();
        bitSets[bitIndex] = indexes;
      }
      indexes.flip(index);
    }
  }
}
