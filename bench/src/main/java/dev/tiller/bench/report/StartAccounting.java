package dev.tiller.bench.report;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.tiller.bench.check.Expectation;
import dev.tiller.bench.check.MatchedJob;
import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.history.History;
import dev.tiller.bench.trace.TraceEvent.Phase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Assigns each task that a change asked for a start latency, or a reason for leaving it out. */
final class StartAccounting {
  final Latencies latencies = new Latencies();

  /** Of the tasks whose slot was assigned to a faulted worker, which {@link #latencies} omits. */
  final Latencies workerFaultedLatencies = new Latencies();

  /**
   * The samples of both kinds that no rollout held back. Empty in a run without faulted workers.
   */
  final List<SlowestStarts.Sample> samplesWithFaulted = new ArrayList<>();

  final SlowestStarts slowest;
  long placementCount;
  long neverStartedCount;
  long blockedCount;
  long blockedSupersededCount;
  long supersededCount;
  long heldBackCount;
  long workerFaultedCount;

  /** The longest that a task had waited when the change that superseded it was sent. */
  long maxSupersededWaitUs;

  long lastStartUs;

  private final History history;
  private final boolean hasWorkerFaults;

  StartAccounting(History history, List<MatchedJob> jobs) {
    this.history = history;
    hasWorkerFaults = history.faults.stream().anyMatch(fault -> !fault.workers.isEmpty());
    slowest = new SlowestStarts(history);
    lastStartUs = history.measureStartUs;
    for (MatchedJob job : jobs) {
      Set<Expectation> heldBack = findHeldBack(job);
      Map<Expectation, SlowestStarts.Sample> samples = new HashMap<>();
      Map<Expectation, SlowestStarts.Sample> faultedSamples = new HashMap<>();
      job.expectations()
          .reversed()
          .forEach(
              expectation -> accountExpectation(expectation, heldBack, samples, faultedSamples));
    }
  }

  /** {@code samples} and {@code faultedSamples} have the samples of the later expectations. */
  private void accountExpectation(
      Expectation expectation,
      Set<Expectation> heldBack,
      Map<Expectation, SlowestStarts.Sample> samples,
      Map<Expectation, SlowestStarts.Sample> faultedSamples) {
    boolean measured =
        expectation.change.event.phase() == Phase.MEASURE
            || expectation.scheduledUs >= history.measureStartUs;
    boolean unstarted = expectation.tasks.isEmpty();
    if (expectation.extra) {
      return;
    }
    if (expectation.substituted ? !expectation.lacksTask() : unstarted && expectation.deferred) {
      heldBackCount++;
      return;
    }
    if (unstarted && (expectation.awaitsDependency() || expectation.blocked)) {
      if (expectation.blocked && expectation.isSuperseded()) {
        blockedSupersededCount++;
      } else if (!expectation.awaitsDependency()) {
        blockedCount++;
      }
      return;
    }
    if (unstarted && !expectation.isSuperseded()) {
      neverStartedCount++;
      if (measured) {
        addSample(new SlowestStarts.Sample(expectation, History.NEVER, null));
      }
      return;
    }
    if (!measured || expectation.inherited) {
      return;
    }
    if (!unstarted) {
      placementCount++;
      lastStartUs = Math.max(lastStartUs, expectation.getFirstStartUs());
    }
    if (hasWorkerFaults
        && history.faults.stream().anyMatch(fault -> wasDelayedBy(expectation, fault))) {
      workerFaultedCount++;
      SlowestStarts.Sample sample =
          createSample(
              expectation,
              faultedSamples.getOrDefault(
                  expectation.successor, samples.get(expectation.successor)));
      if (sample != null) {
        faultedSamples.put(expectation, sample);
        workerFaultedLatencies.addSample(
            history.measureStartUs, expectation.scheduledUs, sample.endUs());
        if (!heldBack.contains(expectation)) {
          samplesWithFaulted.add(sample);
        }
      }
    } else if (heldBack.contains(expectation)) {
      heldBackCount++;
    } else {
      if (unstarted) {
        supersededCount++;
        maxSupersededWaitUs =
            Math.max(maxSupersededWaitUs, expectation.supersededUs - expectation.scheduledUs);
      }
      SlowestStarts.Sample sample = createSample(expectation, samples.get(expectation.successor));
      if (sample != null) {
        samples.put(expectation, sample);
        addSample(sample);
      }
    }
  }

  /**
   * Returns null if the expectation was superseded before it was due. {@code next} is the sample of
   * its successor: a slot stays empty until a task starts, however often it is superseded.
   */
  private static SlowestStarts.@Nullable Sample createSample(
      Expectation expectation, SlowestStarts.@Nullable Sample next) {
    if (!expectation.tasks.isEmpty()) {
      return new SlowestStarts.Sample(
          expectation, expectation.getFirstStartUs(), expectation.tasks.getFirst());
    }
    long endUs = next == null ? requireNonNull(expectation.supersedingChange).ackUs : next.endUs();
    return endUs < expectation.scheduledUs
        ? null
        : new SlowestStarts.Sample(expectation, endUs, next == null ? null : next.task());
  }

  private void addSample(SlowestStarts.Sample sample) {
    latencies.addSample(history.measureStartUs, sample.expectation().scheduledUs, sample.endUs());
    slowest.addSample(sample);
    if (hasWorkerFaults) {
      samplesWithFaulted.add(sample);
    }
  }

  /** Of each update's replacements, all but the first {@code maxParallel} to start. */
  private static Set<Expectation> findHeldBack(MatchedJob job) {
    Set<Expectation> heldBack = new HashSet<>();
    job.expectations().stream()
        .filter(expectation -> expectation.replacement && expectation.job.maxParallel() > 0)
        .collect(groupingBy(expectation -> expectation.change))
        .values()
        .forEach(update ->
            update.stream()
                .sorted(Comparator.comparingLong(Expectation::getFirstStartUs))
                .skip(update.getFirst().job.maxParallel())
                .forEach(heldBack::add));
    return heldBack;
  }

  /** Whether the slot was on a dead, paused or cut-off worker while it waited for its task. */
  private static boolean wasDelayedBy(Expectation expectation, FaultRecord fault) {
    if (fault.workers.isEmpty()
        || !fault.event.kind().disablesNode()
        || expectation.getFirstStartUs() < fault.startUs) {
      return false;
    }
    if (!expectation.tasks.isEmpty()
        && fault.workers.get(expectation.tasks.getFirst().worker.index())
        && expectation.scheduledUs <= fault.endUs) {
      return true;
    }
    Long assignedUntilUs =
        fault.assignedUntilUs.get(new FaultRecord.SlotId(expectation.job.id(), expectation.slot));
    return assignedUntilUs != null && expectation.scheduledUs <= assignedUntilUs;
  }
}
