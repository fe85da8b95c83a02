package dev.tiller.bench.report;

import static dev.tiller.bench.report.Figures.putSummary;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tiller.bench.check.BlockedSlots;
import dev.tiller.bench.check.Expectation;
import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.history.History;
import dev.tiller.bench.scenario.Targets;
import dev.tiller.bench.trace.TraceEvent;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.node.ObjectNode;

/**
 * The start latencies around the first loss of workers. Unlike {@code start_ms}, they include the
 * tasks that were assigned to a lost worker.
 */
final class SiteLossFigures {
  private static final long DETECTION_US = 1_000_000;

  private SiteLossFigures() {}

  static void addFigures(
      ObjectNode result,
      History history,
      List<SlowestStarts.Sample> samples,
      BlockedSlots blockedSlots) {
    history.faults.stream()
        .filter(fault -> fault.event.phase() == TraceEvent.Phase.MEASURE)
        .filter(fault -> !fault.workers.isEmpty() && fault.event.kind().disablesNode())
        .findFirst()
        .ifPresent(loss ->
            addFigures(result.putObject("site_loss"), history, samples, loss, blockedSlots));
  }

  private static void addFigures(
      ObjectNode result,
      History history,
      List<SlowestStarts.Sample> samples,
      FaultRecord loss,
      BlockedSlots blockedSlots) {
    SetMultimap<String, Integer> lostSlots = HashMultimap.create();
    history.jobs.values().stream()
        .flatMap(job -> job.tasks.stream())
        .filter(task -> loss.workers.get(task.worker.index()) && !task.system)
        .filter(task -> task.startUs <= loss.effectiveUs && task.stopUs >= loss.startUs)
        .forEach(task -> lostSlots.put(task.jobId, task.slot));
    var earlier = new Latencies();
    var later = new Latencies();
    var leaseBound = new Latencies();
    var slowestLater = new SlowestStarts(history);
    for (SlowestStarts.Sample sample : samples) {
      Expectation expectation = sample.expectation();
      Latencies group = expectation.scheduledUs < loss.startUs + DETECTION_US ? earlier : later;
      if (sample.endUs() > loss.startUs
          && mayAwaitLease(expectation, loss, lostSlots.get(expectation.job.id()))) {
        group = leaseBound;
      } else if (group.equals(later)) {
        slowestLater.addSample(sample);
      }
      group.addSample(history.measureStartUs, expectation.scheduledUs, sample.endUs());
    }
    result.put("lost_tasks", lostSlots.size());
    putSummary(result, "earlier_start_ms", earlier.createSummary());
    putSummary(result, "later_start_ms", later.createSummary());
    putSummary(result, "lease_bound_start_ms", leaseBound.createSummary());
    result.putArray("slowest_later_starts").addAll(slowestLater.describeSamples(blockedSlots));
  }

  /**
   * A lost task keeps its slot until its lease has ended, and meanwhile uses the budget of its
   * job's rollouts.
   */
  private static boolean mayAwaitLease(
      Expectation expectation, FaultRecord loss, Set<Integer> lostSlots) {
    long recoveryMs = (long) expectation.job.resolveLeaseMs() + Targets.SITE_LOSS_MARGIN_MS;
    return expectation.scheduledUs <= loss.startUs + recoveryMs * 1_000
        && (expectation.replacement ? !lostSlots.isEmpty() : lostSlots.contains(expectation.slot));
  }
}
