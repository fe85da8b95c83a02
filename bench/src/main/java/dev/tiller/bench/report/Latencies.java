package dev.tiller.bench.report;

import dev.tiller.bench.history.History;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Exact latency samples, grouped by the second in which their request was scheduled. */
final class Latencies {
  /** Nearest-rank percentiles in milliseconds; all 0 if there is no sample. */
  record Summary(double p50, double p99, double max) {}

  private static final int WINDOW_SECONDS = 5;

  private final List<LongArrayList> samplesBySecond = new ArrayList<>();

  static double convertToMillis(long durationUs) {
    return durationUs == History.NEVER ? Double.POSITIVE_INFINITY : durationUs / 1_000.0;
  }

  /** An {@code endUs} of {@link History#NEVER} is an infinite latency. */
  void addSample(long originUs, long scheduledUs, long endUs) {
    int second = (int) ((scheduledUs - originUs) / 1_000_000);
    getSamples(second).add(endUs == History.NEVER ? endUs : endUs - scheduledUs);
  }

  void addSamples(Latencies other) {
    for (int second = 0; second < other.getSecondCount(); second++) {
      getSamples(second).addAll(other.samplesBySecond.get(second));
    }
  }

  private LongArrayList getSamples(int second) {
    while (samplesBySecond.size() <= second) {
      samplesBySecond.add(new LongArrayList());
    }
    return samplesBySecond.get(second);
  }

  int getSecondCount() {
    return samplesBySecond.size();
  }

  int countSamples(int second) {
    return second < getSecondCount() ? samplesBySecond.get(second).size() : 0;
  }

  Summary createSummary() {
    return createSummary(0, getSecondCount());
  }

  Summary createSummary(int fromSecond, int toSecond) {
    var selected = new LongArrayList();
    for (int second = fromSecond; second < Math.min(toSecond, getSecondCount()); second++) {
      selected.addAll(samplesBySecond.get(second));
    }
    long[] sorted = selected.toLongArray();
    Arrays.sort(sorted);
    return new Summary(
        selectPercentile(sorted, 50), selectPercentile(sorted, 99), selectPercentile(sorted, 100));
  }

  double computeMean() {
    return samplesBySecond.stream()
        .flatMapToLong(LongArrayList::longStream)
        .mapToDouble(Latencies::convertToMillis)
        .average()
        .orElse(0);
  }

  /** Returns the highest p99 of any 5 s window, sliding in steps of 1 s. */
  double findWorstWindowP99() {
    double worst = 0;
    for (int first = 0; first <= Math.max(0, getSecondCount() - WINDOW_SECONDS); first++) {
      worst = Math.max(worst, createSummary(first, first + WINDOW_SECONDS).p99());
    }
    return worst;
  }

  private static double selectPercentile(long[] sorted, long percent) {
    return sorted.length == 0
        ? 0
        : convertToMillis(sorted[(int) Math.ceilDiv(sorted.length * percent, 100) - 1]);
  }
}
