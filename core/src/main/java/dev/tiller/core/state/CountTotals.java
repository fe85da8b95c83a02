package dev.tiller.core.state;

import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.state.collections.StringMap;
import java.util.Objects;
import java.util.Set;

/**
 * A sum of the {@link NamedCounts} of many jobs, which may all have different names. Unlike there,
 * the cost of a change does not depend on the number of names. Immutable.
 */
public record CountTotals(StringMap<Long> counts) {
  public static final CountTotals NONE = new CountTotals(StringMap.createEmpty());

  public long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  /** Returns the names whose count is not 0, in no particular order. */
  public Set<String> getNames() {
    return counts.getKeys();
  }

  CountTotals replaceCounts(NamedCounts removed, NamedCounts added) {
    if (removed.equals(added)) {
      return this;
    }
    NamedCounts change = added.minus(removed);
    CountTotals totals = this;
    for (String name : change.getNames()) {
      totals = totals.addCount(name, change.getCount(name));
    }
    return totals;
  }

  /** Takes time in proportion to the difference between {@code before} and {@code after}. */
  CountTotals addChanges(CountTotals before, CountTotals after) {
    CountTotals[] totals = {this};
    after.counts.forEachChange(
        before.counts,
        (name, old, updated) ->
            totals[0] =
                totals[0].addCount(
                    name,
                    Objects.requireNonNullElse(updated, 0L) - Objects.requireNonNullElse(old, 0L)));
    return totals[0];
  }

  private CountTotals addCount(String name, long addedCount) {
    long count = getCount(name) + addedCount;
    return new CountTotals(counts.with(name, count == 0 ? null : count));
  }
}
