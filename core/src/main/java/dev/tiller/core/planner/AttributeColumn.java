package dev.tiller.core.planner;

import dev.tiller.core.model.WorkerInfo;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attribute of every worker, dictionary-encoded, with the workers of each value. A value keeps
 * its id for the life of the column, so results cached by value id are never invalidated. The
 * absence of the attribute is the value null.
 */
final class AttributeColumn {
  static final int NO_VALUE_ID = -1;

  private final String attribute;
  private final Object2IntOpenHashMap<@Nullable String> idsByValue = new Object2IntOpenHashMap<>();
  private final List<@Nullable String> values = new ArrayList<>();
  private final List<IntArrayList> workerIdsByValueId = new ArrayList<>();
  private final IntArrayList valueIds = new IntArrayList();
  // All values in one string, and the offset of each in it.
  private final StringBuilder joinedValues = new StringBuilder();
  private final IntArrayList offsets = new IntArrayList();
  private int[] valueIdsByWorkerId = new int[0];

  AttributeColumn(String attribute) {
    this.attribute = attribute;
    idsByValue.defaultReturnValue(NO_VALUE_ID);
  }

  /** Records a change of one worker's info; null means that the worker does not exist. */
  void updateWorker(int workerId, @Nullable WorkerInfo previous, @Nullable WorkerInfo current) {
    int previousId = previous == null ? NO_VALUE_ID : valueIdsByWorkerId[workerId];
    int currentId =
        current == null ? NO_VALUE_ID : internValue(Fit.getAttribute(current, attribute));
    if (previousId == currentId) {
      return;
    }
    if (previousId != NO_VALUE_ID) {
      getWorkerIds(previousId).rem(workerId);
    }
    if (currentId != NO_VALUE_ID) {
      if (workerId >= valueIdsByWorkerId.length) {
        valueIdsByWorkerId = Arrays.copyOf(valueIdsByWorkerId, 2 * workerId + 1);
      }
      valueIdsByWorkerId[workerId] = currentId;
      getWorkerIds(currentId).add(workerId);
    }
  }

  private int internValue(@Nullable String value) {
    int valueId = findValueId(value);
    if (valueId == NO_VALUE_ID) {
      valueId = values.size();
      idsByValue.put(value, valueId);
      values.add(value);
      offsets.add(joinedValues.length());
      joinedValues.append(value == null ? "" : value).append('\n');
      valueIds.add(valueId);
      workerIdsByValueId.add(new IntArrayList(1));
    }
    return valueId;
  }

  /** The worker must exist. */
  int getValueId(int workerId) {
    return valueIdsByWorkerId[workerId];
  }

  int findValueId(@Nullable String value) {
    return idsByValue.getInt(value);
  }

  @Nullable String getValue(int valueId) {
    return values.get(valueId);
  }

  /**
   * Returns the first value from {@code firstValueId} on that may contain {@code literal}, or
   * {@link #NO_VALUE_ID}. One search of all values is many times faster than a search of each.
   */
  int findValueContaining(String literal, int firstValueId) {
    int offset =
        firstValueId < offsets.size()
            ? joinedValues.indexOf(literal, offsets.getInt(firstValueId))
            : -1;
    if (offset < 0) {
      return NO_VALUE_ID;
    }
    int index = Arrays.binarySearch(offsets.elements(), 0, offsets.size(), offset);
    return index >= 0 ? index : -index - 2;
  }

  /** Includes values that no worker has any more. */
  int getValueCount() {
    return values.size();
  }

  /** The caller may reorder the list. */
  IntArrayList getValueIds() {
    return valueIds;
  }

  /** The caller may reorder the list. */
  IntArrayList getWorkerIds(int valueId) {
    return workerIdsByValueId.get(valueId);
  }
}
