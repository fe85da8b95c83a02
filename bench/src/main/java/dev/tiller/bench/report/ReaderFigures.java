package dev.tiller.bench.report;

import static dev.tiller.bench.report.Figures.putNumber;
import static dev.tiller.bench.report.Figures.putSummary;
import static java.net.HttpURLConnection.HTTP_OK;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.bench.history.History;
import dev.tiller.bench.trace.TraceEvent;
import java.net.URI;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/** The figures of the reader loops; absent without any. */
final class ReaderFigures {
  private static final int HTTP_TOO_MANY_REQUESTS = 429;

  private ReaderFigures() {}

  static void addFigures(ObjectNode result, Collection<ReaderSample> samples, long originUs) {
    if (samples.isEmpty()) {
      return;
    }
    var firstBytes = new Latencies();
    var scrapes = new Latencies();
    Map<URI, Double> ratesByServer = new HashMap<>();
    Multiset<Integer> statuses = HashMultiset.create();
    for (ReaderSample sample : samples) {
      statuses.add(sample.status());
      TraceEvent.Readers loop = sample.loop();
      if (loop.kind() == TraceEvent.ReaderKind.METRICS) {
        scrapes.addSample(
            originUs, sample.sendUs(), sample.status() == HTTP_OK ? sample.endUs() : History.NEVER);
        continue;
      }
      firstBytes.addSample(originUs, sample.sendUs(), sample.firstByteUs());
      boolean counts =
          sample.status() == HTTP_OK
              && sample.endUs() - originUs <= 1_000 * (loop.atMs() + loop.durationMs());
      ratesByServer.merge(sample.server(), counts ? 1_000.0 / loop.durationMs() : 0, Double::sum);
    }
    ObjectNode readers = result.putObject("readers");
    putSummary(readers, "first_byte_ms", firstBytes.createSummary());
    putSummary(readers, "metrics_ms", scrapes.createSummary());
    putNumber(
        readers,
        "min_server_responses_per_s",
        ratesByServer.values().stream().min(Double::compare).orElse(Double.NaN));
    readers.put("responses", statuses.count(HTTP_OK));
    readers.put("overloaded", statuses.count(HTTP_TOO_MANY_REQUESTS));
    readers.put(
        "failed",
        statuses.size() - statuses.count(HTTP_OK) - statuses.count(HTTP_TOO_MANY_REQUESTS));
  }
}
