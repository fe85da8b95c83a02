package dev.tiller.bench.report;

import static dev.tiller.bench.report.Figures.putNumber;
import static dev.tiller.bench.report.Figures.putSummary;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;

import dev.tiller.bench.check.HistoryChecker;
import dev.tiller.bench.check.MatchedJob;
import dev.tiller.bench.check.Violation;
import dev.tiller.bench.history.ExternalFault;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.JobHistory;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.scenario.Target;
import dev.tiller.bench.scenario.Targets;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJson;
import dev.tiller.core.model.StopReason;
import java.io.PrintWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** Checks a run's history, and computes its figures. */
public final class Report {
  private final History history;
  private final Measurements measurements;
  private final List<MatchedJob> jobs;
  private final HistoryChecker.Result checks;

  /** Of the jobs that belong to no condition. */
  private final StartAccounting starts;

  private final Map<String, ConditionFigures> conditions = new TreeMap<>();
  private final Latencies changeLatencies = new Latencies();
  private final Latencies readLatencies = new Latencies();
  private final Latencies sendDelays = new Latencies();
  private long changeCount;
  private long refusedCount;
  private long lastAckUs;

  public Report(History history, Measurements measurements) {
    this.history = history;
    this.measurements = measurements;
    jobs = MatchedJob.matchAll(history);
    checks = HistoryChecker.checkHistory(history, jobs);
    Map<String, List<MatchedJob>> jobsByCondition =
        jobs.stream()
            .collect(groupingBy(job -> job.job().condition, HashMap::new, Collectors.toList()));
    starts =
        new StartAccounting(
            history,
            requireNonNullElse(jobsByCondition.remove(JobHistory.NO_CONDITION), List.of()));
    jobsByCondition.forEach(
        (name, ownJobs) -> conditions.put(name, new ConditionFigures(history, ownJobs)));
    lastAckUs = history.measureStartUs;
    history.requests.forEach(this::accountRequest);
  }

  public List<Violation> listViolationExamples() {
    return checks.examples();
  }

  public ObjectNode buildResult(TraceEvent.Configure configuration) {

    long placementCount = listCounts(group -> group.placementCount).sum();
    ObjectNode result =
        TraceJson.MAPPER.createObjectNode().put("scenario", configuration.scenario());
    putNumber(result, "changes_per_s", computeRate(changeCount, lastAckUs));
    putNumber(
        result,
        "placements_per_s",
        computeRate(placementCount, listCounts(group -> group.lastStartUs).max().orElseThrow()));
    putSummary(result, "start_ms", starts.latencies.createSummary());
    putNumber(result, "worst_window_p99_ms", starts.latencies.findWorstWindowP99());
    result.put("violations", checks.counts().size());
    result.put("never_started", listCounts(group -> group.neverStartedCount).sum());
    result.put("blocked", listCounts(group -> group.blockedCount).sum());
    result.put("healthy_tasks_stopped", checks.counts().count(Violation.Kind.HEALTHY_TASK_STOPPED));
    addPlans(result);
    CostFigures.addFigures(result, measurements, placementCount, starts.latencies);
    ThreadFigures.addFigures(result, measurements, changeCount);
    addTaskCounts(result);
    addRequestFigures(result);
    new FaultFigures(history, jobs, checks.blockedSlots()).addFigures(result, starts.latencies);
    SiteLossFigures.addFigures(result, history, starts.samplesWithFaulted, checks.blockedSlots());
    addExternalFaults(result);
    result.put("elections", measurements.electionCount);
    long transferCount =
        history.faults.stream()
            .filter(fault -> fault.event.kind() == FaultKind.TRANSFER_LEADER)
            .count();
    result.put("unrequested_elections", Math.max(0, measurements.electionCount - transferCount));
    result.put("excluded_servers", measurements.excludedServerIds.size());
    FailoverFigures.addFigures(result, measurements.failovers, history);
    result.put("skipped_faults", measurements.skippedFaultCount);
    measurements.floodCounts.forEach(counts -> counts.addFigures(result));
    conditions.forEach((name, condition) ->
        condition.addFigures(
            result.withObjectProperty("conditions").putObject(name),
            measurements.reasonSamples,
            checks.blockedSlots()));
    if (measurements.hopTimes != null) {
      new HopFigures(history, measurements.hopTimes).addFigures(result, jobs);
    }
    ReaderFigures.addFigures(result, measurements.readerSamples, history.measureStartUs);
    result.put("snapshotted_servers", measurements.snapshottedServerCount);
    result.put("snapshot_ms", measurements.snapshotMillis);
    putNumber(result, "round_trip_ms", measurements.roundTripMs);
    putNumber(result, "setup_s", measurements.setupUs / 1e6);
    putNumber(result, "clock_error_ms", history.clockErrorUs / 1e3);
    result.putArray("slowest_starts").addAll(starts.slowest.describeSamples(checks.blockedSlots()));
    ObjectNode violations = result.putObject("violations_by_kind");
    checks
        .counts()
        .forEachEntry((kind, count) -> violations.put(kind.name().toLowerCase(Locale.ROOT), count));
    ObjectNode targets = TraceJson.MAPPER.createObjectNode();
    for (Target target : Targets.listTargets(configuration)) {
      targets.put(target.toString(), target.isMetBy(result));
    }
    return result.set("targets_met", targets);
  }

  /** Prints one row for each second: latencies by scheduled time, and each process's cores. */
  public void printTimeline(PrintWriter output) {
    output.printf(
        "%6s %7s %9s %9s %9s %9s %9s %9s %s%n",
        "second",
        "starts",
        "p50_ms",
        "p99_ms",
        "max_ms",
        "ack_p99",
        "read_p99",
        "send_p99",
        String.join(" ", measurements.processSamples.getLast().keySet()));
    for (int second = 0; second + 1 < measurements.processSamples.size(); second++) {
      Latencies.Summary summary = starts.latencies.createSummary(second, second + 1);
      output.printf(
          Locale.ROOT,
          "%6d %7d %9.1f %9.1f %9.1f %9.1f %9.1f %9.1f %s%n",
          second,
          starts.latencies.countSamples(second),
          summary.p50(),
          summary.p99(),
          summary.max(),
          changeLatencies.createSummary(second, second + 1).p99(),
          readLatencies.createSummary(second, second + 1).p99(),
          sendDelays.createSummary(second, second + 1).p99(),
          CostFigures.computeUsage(measurements, second, second + 1).entrySet().stream()
              .map(entry ->
                  String.format(
                      Locale.ROOT,
                      "%" + entry.getKey().length() + ".2f",
                      entry.getValue().cpuMillis() / 1e3))
              .collect(Collectors.joining(" ")));
    }
  }

  private void accountRequest(RequestRecord request) {
    if (request.isRefused()) {
      refusedCount++;
    }
    if (request.event.phase() != TraceEvent.Phase.MEASURE) {
      return;
    }
    boolean read = request.event instanceof TraceEvent.Read;
    if (history.getJob(request.event.jobId()).condition.equals(JobHistory.NO_CONDITION)) {
      (read ? readLatencies : changeLatencies)
          .addSample(history.measureStartUs, request.scheduledUs, request.ackUs);
    }
    if (read) {
      // A read waits for no other request, so its delay is the replayer's own.
      sendDelays.addSample(history.measureStartUs, request.scheduledUs, request.sendUs);
    } else if (request.isSuccessful()) {
      changeCount++;
      lastAckUs = Math.max(lastAckUs, request.ackUs);
    }
  }

  /** Returns the starts of the jobs without a condition, and those of each condition. */
  private Stream<StartAccounting> listGroups() {
    return Stream.concat(
        Stream.of(starts), conditions.values().stream().map(condition -> condition.starts));
  }

  private LongStream listCounts(ToLongFunction<StartAccounting> getCount) {
    return listGroups().mapToLong(getCount);
  }

  /** Divides by the trace's duration, or by the time until {@code lastUs} if that is longer. */
  private double computeRate(long count, long lastUs) {
    return count == 0
        ? 0
        : count * 1e6 / Math.max(measurements.traceUs, lastUs - history.measureStartUs);
  }

  /** A fault's figures cover the changes scheduled in the whole seconds that it overlaps. */
  private void addExternalFaults(ObjectNode result) {
    long originMs = history.measureStartTime.toEpochMilli();
    for (ExternalFault fault : history.externalFaults) {
      int fromSecond =
          Math.clamp(Math.floorDiv(fault.startUnixMs() - originMs, 1_000), 0, Integer.MAX_VALUE);
      int toSecond =
          Math.clamp(Math.floorDiv(fault.endUnixMs() - originMs, 1_000) + 1, 0, Integer.MAX_VALUE);
      ObjectNode fields =
          result.withArrayProperty("external_faults").addObject().put("name", fault.name());
      putSummary(fields, "start_ms", starts.latencies.createSummary(fromSecond, toSecond));
      putSummary(fields, "ack_ms", changeLatencies.createSummary(fromSecond, toSecond));
    }
  }

  private void addPlans(ObjectNode result) {
    Collection<Long> counts = measurements.plansByServer.values();
    var array = result.putArray("plans_by_server");
    counts.forEach(array::add);
    var statistics = counts.stream().mapToLong(Long::longValue).summaryStatistics();
    putNumber(
        result,
        "min_plan_percent",
        statistics.getSum() == 0 ? Double.NaN : 100.0 * statistics.getMin() / statistics.getSum());
  }

  private void addTaskCounts(ObjectNode result) {
    result.put("changes", changeCount);
    result.put("placements", listCounts(group -> group.placementCount).sum());
    result.put("superseded", listCounts(group -> group.supersededCount).sum());
    putNumber(result, "superseded_max_wait_ms", starts.maxSupersededWaitUs / 1e3);
    result.put("blocked_superseded", listCounts(group -> group.blockedSupersededCount).sum());
    result.put("held_back", listCounts(group -> group.heldBackCount).sum());
    result.put("worker_faulted", listCounts(group -> group.workerFaultedCount).sum());
    var workerFaultedLatencies = new Latencies();
    listGroups().forEach(group -> workerFaultedLatencies.addSamples(group.workerFaultedLatencies));
    putSummary(result, "worker_faulted_start_ms", workerFaultedLatencies.createSummary());
    result.put("preempted", checks.preemptedCount());
    result.put(
        "lease_expired_tasks",
        jobs.stream()
            .flatMap(job -> job.job().tasks.stream())
            .filter(
                task -> task.reason == StopReason.LEASE_EXPIRED || task.reason == StopReason.LOST)
            .count());
  }

  private void addRequestFigures(ObjectNode result) {
    putSummary(result, "ack_ms", changeLatencies.createSummary());
    putSummary(result, "read_ms", readLatencies.createSummary());
    putSummary(result, "send_delay_ms", sendDelays.createSummary());
    ClientCounts counts = measurements.clientCounts;
    result.put("failed_requests", counts.failedCount());
    result.put("refused_requests", refusedCount);
    result.put("retries", counts.retryCount());
    result.put("hedges", counts.hedgeCount());
    result.put("overloaded_responses", counts.overloadedCount());
    result.put("unavailable_responses", counts.unavailableCount());
    result.put("acks_without_quorum", checks.counts().count(Violation.Kind.ACK_WITHOUT_QUORUM));
  }
}
