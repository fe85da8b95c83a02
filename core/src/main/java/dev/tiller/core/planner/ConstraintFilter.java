package dev.tiller.core.planner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates one rule lazily, at most once for each distinct value of its attribute. */
final class ConstraintFilter {
  private static final byte UNKNOWN = 0;
  private static final byte ACCEPTED = 1;
  private static final byte REJECTED = 2;
  private static final int VALUES_PER_UNIT = 4;
  private static final int STRING_BYTES = 48;
  private static final int MAX_LITERAL_HIT_COUNT = 256;

  private final AttributeRule rule;
  private final @Nullable Regexp regexp;
  private final WorkMeter meter;
  private final AttributeColumn column;
  private byte[] resultsByValueId = new byte[0];
  private long rejectionCount;
  private boolean hasCommonLiteral;

  /** The accepted value ids below {@code enumeratedValueCount}. */
  private final IntArrayList acceptedValueIds = new IntArrayList();

  private int enumeratedValueCount;

  ConstraintFilter(AttributeRule rule, AttributeColumn column, WorkMeter meter) {
    this.rule = rule;
    this.regexp = rule.findRegexp();
    this.meter = meter;
    this.column = column;
  }

  AttributeRule getRule() {
    return rule;
  }

  /** Returns the heap that the rule takes, without the results. */
  long estimateRuleBytes() {
    return rule.values().stream().mapToLong(value -> STRING_BYTES + 2L * value.length()).sum()
        + (regexp == null ? 0 : regexp.estimateBytes());
  }

  boolean acceptsWorker(int workerId) {
    if (acceptsValue(column.getValueId(workerId))) {
      return true;
    }
    rejectionCount++;
    return false;
  }

  private boolean acceptsValue(int valueId) {
    if (valueId >= resultsByValueId.length) {
      resultsByValueId =
          Arrays.copyOf(
              resultsByValueId, Math.max(column.getValueCount(), 2 * resultsByValueId.length));
    }
    if (resultsByValueId[valueId] == UNKNOWN) {
      resultsByValueId[valueId] = evaluateRule(column.getValue(valueId)) ? ACCEPTED : REJECTED;
    }
    return resultsByValueId[valueId] == ACCEPTED;
  }

  private boolean evaluateRule(@Nullable String value) {
    meter.addUnits(1 + rule.values().size());
    if (regexp == null || value == null) {
      return rule.acceptsValue(value);
    }
    if (!regexp.passesPrefilter(value)) {
      return false;
    }
    meter.addRegexpMatches(1);
    return regexp.matchPattern(value, meter::addRegexpMatches);
  }

  /**
   * Returns the accepted workers in a list that the caller may reorder, or null if listing them is
   * not cheap: they exceed {@code maxCopyCount}, or the accepted values are not known yet.
   */
  @Nullable IntArrayList findAcceptedWorkerIds(int maxCopyCount) {
    if (!enumerateAcceptedValues() || acceptedValueIds.size() > Math.max(1, maxCopyCount)) {
      return null;
    }
    if (acceptedValueIds.size() == 1) {
      return column.getWorkerIds(acceptedValueIds.getInt(0));
    }
    int workerCount = 0;
    for (int i = 0; i < acceptedValueIds.size(); i++) {
      workerCount += column.getWorkerIds(acceptedValueIds.getInt(i)).size();
      if (workerCount > maxCopyCount) {
        return null;
      }
    }
    var workerIds = new IntArrayList(workerCount);
    for (int i = 0; i < acceptedValueIds.size(); i++) {
      IntArrayList group = column.getWorkerIds(acceptedValueIds.getInt(i));
      workerIds.addElements(workerIds.size(), group.elements(), 0, group.size());
    }
    return workerIds;
  }

  /** Returns whether {@code acceptedValueIds} is complete. */
  private boolean enumerateAcceptedValues() {
    int valueCount = column.getValueCount();
    if (enumeratedValueCount == valueCount) {
      return true;
    }
    if (rule.isEnumerated()) {
      rule.values().stream()
          .mapToInt(column::findValueId)
          .filter(valueId -> valueId >= enumeratedValueCount)
          .distinct()
          .forEach(acceptedValueIds::add);
    } else if (enumerateByLiterals()) {
      return true;
    } else if (rejectionCount >= valueCount - enumeratedValueCount) {
      // Sampling has by now wasted as many steps as the enumeration takes.
      for (; enumeratedValueCount < valueCount; enumeratedValueCount++) {
        if (acceptsValue(enumeratedValueCount)) {
          acceptedValueIds.add(enumeratedValueCount);
        }
      }
    } else {
      return false;
    }
    enumeratedValueCount = valueCount;
    return true;
  }

  /** Returns false unless the rule is a regexp whose literals only a few new values contain. */
  private boolean enumerateByLiterals() {
    List<String> literals = regexp == null || hasCommonLiteral ? null : regexp.findKeyLiterals();
    if (literals == null) {
      return false;
    }
    IntSet valueIds = new IntLinkedOpenHashSet();
    for (String literal : literals) {
      meter.addUnits((column.getValueCount() - enumeratedValueCount) / VALUES_PER_UNIT);
      for (int valueId = column.findValueContaining(literal, enumeratedValueCount);
          valueId != AttributeColumn.NO_VALUE_ID;
          valueId = column.findValueContaining(literal, valueId + 1)) {
        if (valueIds.add(valueId) && valueIds.size() > MAX_LITERAL_HIT_COUNT) {
          hasCommonLiteral = true;
          return false;
        }
      }
    }
    acceptedValueIds.addAll(IntArrayList.toList(valueIds.intStream().filter(this::acceptsValue)));
    enumeratedValueCount = column.getValueCount();
    return true;
  }
}
