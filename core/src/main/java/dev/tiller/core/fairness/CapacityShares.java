package dev.tiller.core.fairness;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Counts what each flow holds of a capacity that cannot be taken back, and always leaves some of it
 * for a flow that comes later. A flow may hold twice what remains free, and a namespace eight
 * times, both multiplied by the namespace's weight. Not thread-safe. See journal/api-shares.md.
 */
public final class CapacityShares {
  private static final int FLOW_FACTOR = 2;
  private static final int NAMESPACE_FACTOR = 8;

  /** Whatever the weights, this fraction is only for flows that hold nothing. */
  private static final double RESERVED_FRACTION = 1 / 32.0;

  private final long capacity;
  private final ToIntFunction<String> weights;
  private final Map<Flow, Long> heldByFlow = new HashMap<>();
  private final Map<String, Long> heldByNamespace = new HashMap<>();
  private long heldTotal;

  public CapacityShares(long capacity, ToIntFunction<String> weights) {
    this.capacity = capacity;
    this.weights = weights;
  }

  public long getFree() {
    return capacity - heldTotal;
  }

  /** Returns whether {@code flow} may hold {@code units} more. */
  public boolean mayHold(Flow flow, long units) {
    long free = getFree() - units;
    long namespaceHeld = heldByNamespace.getOrDefault(flow.namespace(), 0L);
    if (free < 0 || namespaceHeld == 0) {
      return free >= 0;
    }
    long weightedFree = free * weights.applyAsInt(flow.namespace());
    long flowHeld = heldByFlow.getOrDefault(flow, 0L);
    return namespaceHeld + units <= NAMESPACE_FACTOR * weightedFree
        && (flowHeld == 0
            || (flowHeld + units <= FLOW_FACTOR * weightedFree
                && free >= capacity * RESERVED_FRACTION));
  }

  /**
   * Returns the flow that holds the most, of the namespace that holds the most for its weight. Some
   * flow must hold units.
   */
  public Flow findLargestFlow() {
    return Collections.max(
            heldByFlow.entrySet(),
            Map.Entry.<Flow, Long>comparingByKey(
                    Comparator.comparingDouble(this::getNamespaceUnitsPerWeight))
                .thenComparing(Map.Entry.comparingByValue()))
        .getKey();
  }

  private double getNamespaceUnitsPerWeight(Flow flow) {
    long units = heldByNamespace.getOrDefault(flow.namespace(), 0L);
    return (double) units / weights.applyAsInt(flow.namespace());
  }

  /** Negative {@code units} release what the flow holds. */
  public void addUnits(Flow flow, long units) {
    if (units != 0) {
      heldTotal += units;
      heldByFlow.merge(flow, units, (held, added) -> held + added == 0 ? null : held + added);
      heldByNamespace.merge(
          flow.namespace(), units, (held, added) -> held + added == 0 ? null : held + added);
    }
  }
}
