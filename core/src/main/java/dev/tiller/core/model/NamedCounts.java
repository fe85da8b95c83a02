package dev.tiller.core.model;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A count for each name, such as for each kind of device. An absent name has the count 0, and a
 * count may be negative. Immutable. Operations on {@link #NONE} allocate nothing.
 */
public final class NamedCounts {
  /** The only instance without a count. */
  public static final NamedCounts NONE = new NamedCounts(ImmutableSortedMap.of());

  private final ImmutableSortedMap<String, Long> counts;

  private NamedCounts(ImmutableSortedMap<String, Long> counts) {
    this.counts = counts;
  }

  public static NamedCounts of(List<NamedCount> entries) {
    if (entries.isEmpty()) {
      return NONE;
    }
    SortedMap<String, Long> counts = new TreeMap<>();
    entries.forEach(entry -> counts.merge(entry.getName(), entry.getCount(), Long::sum));
    return create(counts);
  }

  /** Counts {@code devices} by kind. */
  public static NamedCounts countDevices(List<Device> devices) {
    if (devices.isEmpty()) {
      return NONE;
    }
    SortedMap<String, Long> counts = new TreeMap<>();
    devices.forEach(device -> counts.merge(device.getKind(), 1L, Long::sum));
    return create(counts);
  }

  private static NamedCounts create(SortedMap<String, Long> counts) {
    counts.values().removeIf(count -> count == 0);
    return counts.isEmpty() ? NONE : new NamedCounts(ImmutableSortedMap.copyOfSorted(counts));
  }

  public static NamedCount createEntry(String name, long count) {
    return NamedCount.newBuilder().setName(name).setCount(count).build();
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean isEmpty() {
    return this == NONE;
  }

  public long getCount(String name) {
    Long count = counts.get(name);
    return count == null ? 0 : count;
  }

  /** Returns the names whose count is not 0, in ascending order. */
  public Set<String> getNames() {
    return counts.keySet();
  }

  public Map<String, Long> toMap() {
    return counts;
  }

  public List<NamedCount> toEntries() {
    return getNames().stream().map(name -> createEntry(name, getCount(name))).toList();
  }

  public NamedCounts plus(NamedCounts other) {
    return other.isEmpty() ? this : isEmpty() ? other : combineCounts(other, Long::sum);
  }

  public NamedCounts minus(NamedCounts other) {
    return other.isEmpty() ? this : combineCounts(other, (left, right) -> left - right);
  }

  public NamedCounts times(long factor) {
    return isEmpty() ? this : combineCounts(NONE, (count, _) -> count * factor);
  }

  public NamedCounts dividedBy(long divisor) {
    return isEmpty() ? this : combineCounts(NONE, (count, _) -> count / divisor);
  }

  public NamedCounts max(NamedCounts other) {
    return isEmpty() && other.isEmpty() ? this : combineCounts(other, Math::max);
  }

  public NamedCounts min(NamedCounts other) {
    return isEmpty() && other.isEmpty() ? this : combineCounts(other, Math::min);
  }

  private NamedCounts combineCounts(NamedCounts other, LongBinaryOperator operator) {
    SortedMap<String, Long> combined = new TreeMap<>();
    for (String name : Sets.union(getNames(), other.getNames())) {
      combined.put(name, operator.applyAsLong(getCount(name), other.getCount(name)));
    }
    return create(combined);
  }

  /** Tests only the names that {@code demand} has. */
  public boolean coversDemand(NamedCounts demand) {
    return demand.isEmpty() || countFits(demand) > 0;
  }

  /** Returns how often these counts hold {@code demand}, whose negative counts it ignores. */
  public long countFits(NamedCounts demand) {
    long fitCount = Long.MAX_VALUE;
    if (!demand.isEmpty()) {
      for (String name : demand.getNames()) {
        long demandedCount = demand.getCount(name);
        if (demandedCount > 0) {
          fitCount = Math.min(fitCount, Math.max(0, getCount(name)) / demandedCount);
        }
      }
    }
    return fitCount;
  }

  public boolean hasNegativeCount() {
    return !isEmpty() && counts.values().stream().anyMatch(count -> count < 0);
  }

  /** Returns the greatest quotient of a count and its positive divisor, and at least 0. */
  public double computeMaxRatio(NamedCounts divisors) {
    double maxRatio = 0;
    if (!isEmpty()) {
      for (String name : getNames()) {
        long divisor = divisors.getCount(name);
        maxRatio = Math.max(maxRatio, divisor > 0 ? (double) getCount(name) / divisor : 0);
      }
    }
    return maxRatio;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof NamedCounts named && counts.equals(named.counts));
  }

  @Override
  public int hashCode() {
    return counts.hashCode();
  }

  @Override
  public String toString() {
    return counts.toString();
  }
}
