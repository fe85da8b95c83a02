package dev.tiller.bench.report;

import static dev.tiller.bench.report.Figures.putNumber;
import static dev.tiller.bench.report.Figures.putSummary;
import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;
import static java.util.stream.Collectors.toSet;

import dev.tiller.bench.check.BlockedSlots;
import dev.tiller.bench.check.Expectation;
import dev.tiller.bench.check.MatchedJob;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.core.model.StopReason;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/** The figures of the jobs of one condition. */
final class ConditionFigures {
  final StartAccounting starts;

  private final History history;
  private final List<MatchedJob> jobs;

  ConditionFigures(History history, List<MatchedJob> jobs) {
    this.history = history;
    this.jobs = jobs;
    starts = new StartAccounting(history, jobs);
  }

  void addFigures(
      ObjectNode figures, Collection<ReasonSample> reasonSamples, BlockedSlots blockedSlots) {
    List<RequestRecord> changes =
        jobs.stream()
            .flatMap(job -> job.job().changes.stream())
            .filter(change -> change.event.phase() == MEASURE)
            .toList();
    long firstUs =
        changes.stream()
            .mapToLong(change -> change.scheduledUs)
            .min()
            .orElse(history.measureStartUs);
    figures.put("placements", starts.placementCount);
    putNumber(
        figures,
        "placements_per_s",
        computeRate(starts.placementCount, firstUs, starts.lastStartUs));
    putSamples(figures, "start_ms", starts.latencies);
    starts.slowest.describeSamples(blockedSlots).stream()
        .findFirst()
        .ifPresent(slowest -> figures.set("slowest_start", slowest));
    figures.put("worker_faulted", starts.workerFaultedCount);
    putSummary(figures, "worker_faulted_start_ms", starts.workerFaultedLatencies.createSummary());
    putSamples(figures, "file_age_ms", FileAges.measureAges(history, jobs));
    putSamples(figures, "gang_start_ms", measureGangStarts());
    figures.put("blocked", starts.blockedCount);
    figures.put("never_started", starts.neverStartedCount);
    figures.put("refused_requests", changes.stream().filter(RequestRecord::isRefused).count());

    var submissions = new Latencies();
    changes.stream()
        .filter(change -> change.event instanceof TraceEvent.Submit)
        .forEach(change ->
            submissions.addSample(history.measureStartUs, change.scheduledUs, change.ackUs));
    putSamples(figures, "submit_ms", submissions);

    Set<String> jobIds = jobs.stream().map(job -> job.job().id).collect(toSet());
    var reasons = new Latencies();
    reasonSamples.stream()
        .filter(sample -> jobIds.contains(sample.jobId()))
        .forEach(sample ->
            reasons.addSample(history.measureStartUs, sample.scheduledUs(), sample.seenUs()));
    putSamples(figures, "reason_ms", reasons);

    long firstStopUs =
        changes.stream()
            .filter(change -> change.event instanceof TraceEvent.Stop)
            .mapToLong(change -> change.scheduledUs)
            .min()
            .orElse(History.NEVER);
    addRestartRate(figures, firstUs, firstStopUs);
  }

  /**
   * Times each gang's last start from its submission, or from the last stop of another gang's task
   * before its first start, if that is later.
   */
  private Latencies measureGangStarts() {
    List<MatchedJob> gangs =
        jobs.stream()
            .filter(job -> job.expectations().stream().anyMatch(slot -> slot.job.gang()))
            .filter(job -> !job.job().tasks.isEmpty())
            .toList();
    var latencies = new Latencies();
    for (MatchedJob gang : gangs) {
      long scheduledUs = gang.expectations().getFirst().scheduledUs;
      LongSummaryStatistics startsUs =
          gang.expectations().stream().mapToLong(Expectation::getFirstStartUs).summaryStatistics();
      long fittingUs =
          gangs.stream()
              .flatMap(other -> other.job().tasks.stream())
              .mapToLong(task -> task.stopUs)
              .filter(stopUs -> stopUs <= startsUs.getMin())
              .reduce(scheduledUs, Math::max);
      if (scheduledUs >= history.measureStartUs) {
        latencies.addSample(history.measureStartUs, fittingUs, startsUs.getMax());
      }
    }
    return latencies;
  }

  /** Counts the starts after a failure, from the condition's first change until its first stop. */
  private void addRestartRate(ObjectNode figures, long firstUs, long firstStopUs) {
    LongSummaryStatistics restartsUs =
        jobs.stream()
            .flatMap(job -> job.expectations().stream())
            .flatMapToLong(expectation ->
                IntStream.range(1, expectation.tasks.size())
                    .filter(index -> expectation.tasks.get(index - 1).reason == StopReason.FAILED)
                    .mapToLong(index -> expectation.tasks.get(index).startUs))
            .filter(startUs -> startUs >= firstUs && startUs < firstStopUs)
            .summaryStatistics();
    if (restartsUs.getCount() > 0) {
      putNumber(
          figures,
          "restarts_per_s",
          computeRate(
              restartsUs.getCount(),
              firstUs,
              firstStopUs == History.NEVER ? restartsUs.getMax() : firstStopUs));
    }
  }

  private static double computeRate(long count, long fromUs, long toUs) {
    return toUs > fromUs ? count * 1e6 / (toUs - fromUs) : 0;
  }

  /** Omits a figure without samples, so that it misses its target. */
  private static void putSamples(ObjectNode figures, String name, Latencies latencies) {
    if (latencies.getSecondCount() > 0) {
      putSummary(figures, name, latencies.createSummary());
    }
  }
}
