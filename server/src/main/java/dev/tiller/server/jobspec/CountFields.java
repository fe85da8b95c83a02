package dev.tiller.server.jobspec;

import dev.tiller.core.model.DeviceLimits;
import dev.tiller.core.model.NamedCount;
import dev.tiller.core.model.NamedCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Parses and formats a mapping from names to counts, such as {@code resources.devices}. */
public final class CountFields {
  public static final int MAX_NAME_COUNT = 16;

  private CountFields() {}

  public static String parseName(String field, String name) {
    return Fields.requireMatch(
        field, name, DeviceLimits.KIND, "a name of up to 32 lower-case letters, digits and '_'");
  }

  /** Leaves out the names with the count 0. */
  static List<NamedCount> parseCounts(
      String field, @Nullable Map<String, Integer> counts, int maxCount) {
    List<NamedCount> entries = new ArrayList<>();
    if (counts != null) {
      Fields.requireSize(field, counts.size(), MAX_NAME_COUNT);
      new TreeMap<>(counts)
          .forEach((name, count) -> {
            String countField = field + "." + parseName(field, name);
            if (Fields.requireRange(
                    countField, Fields.requirePresent(countField, count), 0, maxCount)
                > 0) {
              entries.add(NamedCounts.createEntry(name, count));
            }
          });
    }
    return entries;
  }

  static @Nullable Map<String, Integer> formatCounts(List<NamedCount> entries) {
    Map<String, Integer> counts = new TreeMap<>();
    entries.forEach(entry -> counts.put(entry.getName(), (int) entry.getCount()));
    return counts.isEmpty() ? null : counts;
  }
}
