package dev.tiller.bench.report;

import static dev.tiller.bench.report.Figures.putNumber;

import dev.tiller.bench.check.BlockedSlots;
import dev.tiller.bench.check.Expectation;
import dev.tiller.bench.history.ExternalFault;
import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.trace.TraceJson;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Keeps the highest start latencies, with what may explain each. */
final class SlowestStarts {
  /** {@code task} ended the wait; it is null if none did. */
  record Sample(Expectation expectation, long endUs, @Nullable TaskRecord task) {
    long computeLatencyUs() {
      return endUs == History.NEVER ? endUs : endUs - expectation.scheduledUs;
    }
  }

  private static final int SAMPLE_COUNT = 10;
  private static final Comparator<Sample> FASTEST_FIRST =
      Comparator.comparingLong(Sample::computeLatencyUs);

  private final History history;
  private final PriorityQueue<Sample> samples = new PriorityQueue<>(FASTEST_FIRST);

  SlowestStarts(History history) {
    this.history = history;
  }

  void addSample(Sample sample) {
    samples.add(sample);
    if (samples.size() > SAMPLE_COUNT) {
      samples.remove();
    }
  }

  /** Returns the slowest first. */
  List<ObjectNode> describeSamples(BlockedSlots blockedSlots) {
    return samples.stream()
        .sorted(FASTEST_FIRST.reversed())
        .map(sample -> describeSample(sample, blockedSlots))
        .toList();
  }

  private ObjectNode describeSample(Sample sample, BlockedSlots blockedSlots) {
    Expectation expectation = sample.expectation();
    RequestRecord change = expectation.change;
    ObjectNode fields = TraceJson.MAPPER.createObjectNode();
    putNumber(fields, "start_ms", Latencies.convertToMillis(sample.computeLatencyUs()));
    putNumber(
        fields,
        "ack_ms",
        change.isAcknowledged() ? (change.ackUs - change.scheduledUs) / 1e3 : Double.NaN);
    putNumber(fields, "at_ms", (expectation.scheduledUs - history.measureStartUs) / 1e3);
    fields
        .put(
            "time",
            Instant.ofEpochMilli(history.convertToUnixMs(expectation.scheduledUs)).toString())
        .put("job", expectation.job.id())
        .put("slot", expectation.slot)
        .put("line", change.line)
        .put(
            "outcome",
            !expectation.tasks.isEmpty()
                ? "started"
                : expectation.isSuperseded() ? "superseded" : "never_started");
    TaskRecord task = sample.task();
    if (task != null) {
      fields.put("worker", task.worker.name()).put("gateway", task.gatewayId);
    }
    if (!expectation.replacement
        && blockedSlots.fitsNowhere(expectation, sample.endUs() - sample.computeLatencyUs() / 2)) {
      fields.put("no_capacity", true);
    }
    listFaults(expectation.scheduledUs, sample.endUs()).forEach(fields.putArray("faults")::add);
    return fields;
  }

  /** A fault is in force until its server has recovered. */
  private Stream<String> listFaults(long fromUs, long toUs) {
    return Stream.concat(
        history.faults.stream()
            .filter(fault -> fault.startUs <= toUs && fault.recoveredUs >= fromUs)
            .map(FaultRecord::describeFault),
        history.externalFaults.stream()
            .filter(fault ->
                fault.startUnixMs() <= history.convertToUnixMs(toUs)
                    && fault.endUnixMs() >= history.convertToUnixMs(fromUs))
            .map(ExternalFault::name));
  }
}
