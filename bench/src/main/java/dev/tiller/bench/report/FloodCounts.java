package dev.tiller.bench.report;

import static dev.tiller.bench.report.Figures.putNumber;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.bench.trace.TraceEvent;
import java.util.Locale;
import tools.jackson.databind.node.ObjectNode;

/** The responses to one flood that arrived during it. Thread-safe. */
public final class FloodCounts {
  private static final int HTTP_TOO_MANY_REQUESTS = 429;

  private final TraceEvent.Flood flood;
  private final Multiset<Integer> statuses = ConcurrentHashMultiset.create();

  public FloodCounts(TraceEvent.Flood flood) {
    this.flood = flood;
  }

  /** {@code status} is 0 if no response arrived. */
  public void addResponse(int status) {
    statuses.add(status);
  }

  /** Adds to the figures of other floods of its kind. */
  void addFigures(ObjectNode result) {
    ObjectNode figures =
        result
            .withObjectProperty("flood")
            .withObjectProperty(flood.kind().name().toLowerCase(Locale.ROOT));
    int writeCount =
        statuses.elementSet().stream()
            .filter(status -> status / 100 == 2)
            .mapToInt(statuses::count)
            .sum();
    int overloadedCount = statuses.count(HTTP_TOO_MANY_REQUESTS);
    putNumber(
        figures,
        "writes_per_s",
        figures.path("writes_per_s").asDouble(0) + writeCount * 1e3 / flood.durationMs());
    figures.put("overloaded", figures.path("overloaded").asLong(0) + overloadedCount);
    figures.put(
        "failed",
        figures.path("failed").asLong(0) + statuses.size() - writeCount - overloadedCount);
    ObjectNode byStatus = figures.withObjectProperty("responses_by_status");
    statuses.forEachEntry((status, count) ->
        byStatus.put(status.toString(), byStatus.path(status.toString()).asLong(0) + count));
  }
}
