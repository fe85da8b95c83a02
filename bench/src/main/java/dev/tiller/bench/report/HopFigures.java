package dev.tiller.bench.report;

import static dev.tiller.bench.report.Figures.putNumber;
import static dev.tiller.bench.report.Figures.putSummary;
import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;

import dev.tiller.bench.check.Expectation;
import dev.tiller.bench.check.MatchedJob;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.report.HopTimes.Passage;
import dev.tiller.server.tracing.Hop;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import tools.jackson.databind.node.ObjectNode;

/** Divides the start latency of each submission's first task among the hops on its path. */
final class HopFigures {
  /** A job's passages carry only its name, so its other changes must be this far away. */
  private static final long MIN_DISTANCE_US = 200_000;

  private final History history;
  private final HopTimes times;
  private final Map<String, Map<String, Latencies>> durationsByKind = new TreeMap<>();

  HopFigures(History history, HopTimes times) {
    this.history = history;
    this.times = times;
  }

  void addFigures(ObjectNode result, List<MatchedJob> jobs) {
    jobs.forEach(this::addJob);
    ObjectNode hops = result.putObject("hops_ms");
    durationsByKind.forEach((kind, durations) -> {
      ObjectNode figures = hops.putObject(kind);
      durations.forEach((name, latencies) -> {
        putSummary(figures, name, latencies.createSummary());
        putNumber(figures.withObjectProperty(name), "mean", latencies.computeMean());
      });
    });
  }

  private void addJob(MatchedJob job) {
    Map<RequestRecord, Expectation> firstByChange = new HashMap<>();
    job.expectations().stream()
        .filter(expectation ->
            !expectation.tasks.isEmpty() && !expectation.inherited && !expectation.extra)
        .forEach(expectation ->
            firstByChange.merge(
                expectation.change,
                expectation,
                BinaryOperator.minBy(Comparator.comparingLong(Expectation::getFirstStartUs))));
    List<RequestRecord> changes = job.job().changes;
    for (int index = 0; index < changes.size(); index++) {
      RequestRecord change = changes.get(index);
      Expectation first = firstByChange.get(change);
      if (first != null
          && change.event.phase() == MEASURE
          && times.countServersRecordingAt(change.sendUs) >= history.voterCount
          && (index == 0 || change.sendUs - changes.get(index - 1).ackUs > MIN_DISTANCE_US)) {
        listPath(change, first.tasks.getFirst())
            .ifPresent(path ->
                addPath(first.replacement ? "update" : "new_job", change.scheduledUs, path));
      }
    }
  }

  private void addPath(String kind, long scheduledUs, Map<String, Long> timesUs) {
    Map<String, Latencies> durations =
        durationsByKind.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
    long previousUs = scheduledUs;
    for (Map.Entry<String, Long> point : timesUs.entrySet()) {
      long timeUs = Math.max(previousUs, point.getValue());
      durations
          .computeIfAbsent(point.getKey(), _ -> new Latencies())
          .addSample(previousUs, previousUs, timeUs);
      previousUs = timeUs;
    }
    durations
        .computeIfAbsent("total", _ -> new Latencies())
        .addSample(scheduledUs, scheduledUs, previousUs);
  }

  /**
   * Returns the time of each point, in order. A point that the task bypassed has the lowest time.
   */
  private Optional<Map<String, Long>> listPath(RequestRecord change, TaskRecord task) {
    Passage decided =
        times.findByJob(Hop.DECIDED, task.jobId, change.sendUs, task.startUs).orElse(null);
    Passage assigned = times.findAssignment(task.id).orElse(null);
    Passage proposed =
        decided == null
            ? null
            : times.findByNumber(Hop.PROPOSED, decided.serverId(), task.id).orElse(null);
    Passage applied =
        proposed == null || assigned == null
            ? null
            : times
                .findByNumber(Hop.APPLIED, assigned.serverId(), proposed.secondNumber())
                .orElse(null);
    if (assigned == null || proposed == null || applied == null) {
      return Optional.empty();
    }
    long logIndex = applied.secondNumber();
    List<Passage> writes = times.listByNumber(Hop.WRITTEN, logIndex);
    if (writes.size() <= history.voterCount / 2) {
      return Optional.empty();
    }
    int quorumServerId = writes.get(history.voterCount / 2).serverId();
    Map<String, Long> path = new LinkedHashMap<>();
    path.put("sent", change.sendUs);
    for (Hop hop : EnumSet.range(Hop.ACCEPTED, Hop.PLANNED)) {
      path.put(
          hop.name().toLowerCase(Locale.ROOT),
          getTimeUs(times.findByJob(hop, task.jobId, change.sendUs, proposed.timeUs())));
    }
    path.put("proposed", proposed.timeUs());
    path.put(
        "leader_appended",
        getTimeUs(times.findByNumber(Hop.APPENDED, proposed.serverId(), logIndex)));
    path.put(
        "quorum_appended", getTimeUs(times.findByNumber(Hop.APPENDED, quorumServerId, logIndex)));
    path.put(
        "quorum_writing", getTimeUs(times.findByNumber(Hop.WRITING, quorumServerId, logIndex)));
    path.put(
        "quorum_written", getTimeUs(times.findByNumber(Hop.WRITTEN, quorumServerId, logIndex)));
    long gatewayCommitUs =
        getTimeUs(times.findByNumber(Hop.COMMITTED, assigned.serverId(), logIndex));
    path.put(
        "leader_committed",
        Math.min(
            gatewayCommitUs,
            getTimeUs(times.findByNumber(Hop.COMMITTED, proposed.serverId(), logIndex))));
    path.put("gateway_committed", gatewayCommitUs);
    path.put("gateway_applied", applied.timeUs());
    path.put(
        "gateway_published",
        getTimeUs(times.findByNumber(Hop.PUBLISHED, assigned.serverId(), proposed.secondNumber())));
    path.put("assigned", assigned.timeUs());
    path.put("started", task.startUs);
    return Optional.of(path);
  }

  private static long getTimeUs(Optional<Passage> passage) {
    return passage.map(Passage::timeUs).orElse(Long.MIN_VALUE);
  }
}
