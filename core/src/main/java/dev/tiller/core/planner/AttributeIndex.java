package dev.tiller.core.planner;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.WorkerInfo;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The workers' attributes by column, and a bounded cache of constraint results over them. */
final class AttributeIndex {
  private static final int MAX_COLUMN_COUNT = 64;
  private static final int MAX_FILTER_COUNT = 512;
  private static final int MAX_FILTER_BYTES = 4 << 20;

  private static final int UNITS_PER_COLUMN_CELL = 10;

  /** Stands for every attribute that no worker has. */
  private static final String ABSENT_ATTRIBUTE = "";

  private final WorkMeter meter;
  private final Multiset<String> attributeNames = HashMultiset.create();
  private final Int2ObjectOpenHashMap<WorkerInfo> infosByWorkerId = new Int2ObjectOpenHashMap<>();
  private final IntArrayList workerIds = new IntArrayList();
  private final Map<String, AttributeColumn> columns = new HashMap<>();
  private final LinkedHashMap<AttributeRule, ConstraintFilter> filters =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private long filterBytes;

  AttributeIndex(WorkMeter meter) {
    this.meter = meter;
  }

  /** A null {@code info} removes the worker. */
  void updateWorker(int workerId, @Nullable WorkerInfo info) {
    WorkerInfo previous =
        info == null ? infosByWorkerId.remove(workerId) : infosByWorkerId.put(workerId, info);
    if (info == null) {
      workerIds.rem(workerId);
    } else if (previous == null) {
      workerIds.add(workerId);
    }
    if (previous != null) {
      AttributeRule.listAttributeNames(previous).forEach(attributeNames::remove);
    }
    if (info != null) {
      for (String attribute : AttributeRule.listAttributeNames(info)) {
        if (attributeNames.add(attribute, 1) == 0 && columns.containsKey(ABSENT_ATTRIBUTE)) {
          filters.keySet().removeIf(rule -> rule.attribute().equals(attribute));
          filterBytes =
              filters.values().stream().mapToLong(ConstraintFilter::estimateRuleBytes).sum();
        }
      }
    }
    boolean hasManyUnusedValues = false;
    for (AttributeColumn column : columns.values()) {
      column.updateWorker(workerId, previous, info);
      hasManyUnusedValues |= column.getValueCount() > 2 * workerIds.size() + 1024;
    }
    if (hasManyUnusedValues) {
      clearColumns();
    }
  }

  private void clearColumns() {
    columns.clear();
    filters.clear();
    filterBytes = 0;
  }

  boolean containsWorker(int workerId) {
    return infosByWorkerId.containsKey(workerId);
  }

  /** The caller may reorder the list. */
  IntArrayList getWorkerIds() {
    return workerIds;
  }

  /** The result is valid until the next call of {@link #updateWorker}. */
  AttributeColumn getColumn(String name) {
    String attribute = attributeNames.contains(name) ? name : ABSENT_ATTRIBUTE;
    AttributeColumn column = columns.get(attribute);
    if (column == null) {
      if (columns.size() == MAX_COLUMN_COUNT) {
        // The first columns are built once, whatever the effort. Replacing them can recur.
        meter.addUnits((long) UNITS_PER_COLUMN_CELL * workerIds.size());
        clearColumns();
      }
      column = new AttributeColumn(attribute);
      for (int i = 0; i < workerIds.size(); i++) {
        column.updateWorker(workerIds.getInt(i), null, infosByWorkerId.get(workerIds.getInt(i)));
      }
      columns.put(attribute, column);
    }
    return column;
  }

  /** The result is valid until the next call of {@link #updateWorker}. */
  ConstraintFilter[] getFilters(Placement placement) {
    List<AttributeRule> rules = AttributeRule.listRules(placement);
    var result = new ConstraintFilter[rules.size()];
    for (int i = 0; i < result.length; i++) {
      result[i] = getFilter(rules.get(i));
    }
    return result;
  }

  private ConstraintFilter getFilter(AttributeRule rule) {
    ConstraintFilter filter = filters.get(rule);
    if (filter == null) {
      filter = new ConstraintFilter(rule, getColumn(rule.attribute()), meter);
      filters.put(rule, filter);
      filterBytes += filter.estimateRuleBytes();
      while (filters.size() > MAX_FILTER_COUNT || filterBytes > MAX_FILTER_BYTES) {
        filterBytes -= filters.sequencedValues().removeFirst().estimateRuleBytes();
      }
    }
    return filter;
  }
}
