package dev.tiller.worker.supervisor.usage;

import com.google.common.primitives.Longs;
import dev.tiller.protocol.wire.UsageReport;
import dev.tiller.protocol.wire.UsageSample;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The recent samples of one task. Not thread-safe. */
final class UsageHistory {
  static final long INTERVAL_MILLIS = 5000;
  static final int MAX_SAMPLE_COUNT = 61;

  /** A rate over a shorter time would depend on where it cuts the periods of the CPU limit. */
  private static final long MIN_RATE_MILLIS = 2000;

  private final UsageReport header;
  private final Deque<UsageSample> samples = new ArrayDeque<>();
  private UsageSample latest;

  UsageHistory(UsageReport header, long startMillis) {
    this.header = header;
    this.latest = UsageSample.newBuilder().setTimeMs(startMillis).build();
    samples.add(latest);
  }

  boolean isEmpty() {
    return latest.getPeakMemoryBytes() == 0;
  }

  long getLatestMillis() {
    return latest.getTimeMs();
  }

  /** The time of {@code sample} must not decrease. */
  void setLatest(UsageSample.Builder sample) {
    // A sum over processes loses those that end without being reaped by another of them.
    latest =
        sample
            .setCpuMicros(Math.max(sample.getCpuMicros(), latest.getCpuMicros()))
            .setPeakMemoryBytes(
                Longs.max(
                    sample.getPeakMemoryBytes(),
                    sample.getMemoryBytes(),
                    latest.getPeakMemoryBytes()))
            .build();
  }

  void retainLatest() {
    samples.add(latest);
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  /** Without {@code hasHistory}, the report has only the two samples of the current rates. */
  UsageReport createReport(boolean hasHistory, long clockOffsetMillis) {
    List<UsageSample> selected = new ArrayList<>(samples);
    while (selected.size() > 1
        && latest.getTimeMs() - selected.getLast().getTimeMs() < MIN_RATE_MILLIS) {
      selected.removeLast();
    }
    selected.add(latest);
    UsageReport.Builder report = header.toBuilder();
    for (UsageSample sample :
        selected.subList(hasHistory ? 0 : selected.size() - 2, selected.size())) {
      report.addSamples(sample.toBuilder().setTimeMs(sample.getTimeMs() + clockOffsetMillis));
    }
    return report.build();
  }
}
