package dev.tiller.bench.report;

/** A named process's totals across its restarts, and its highest resident set size. */
public record ProcessSample(long cpuMillis, long writtenBytes, long peakRssBytes) {
  public static final ProcessSample ZERO = new ProcessSample(0, 0, 0);

  public ProcessSample plus(ProcessSample other) {
    return new ProcessSample(
        cpuMillis + other.cpuMillis,
        writtenBytes + other.writtenBytes,
        Math.max(peakRssBytes, other.peakRssBytes));
  }

  public ProcessSample minus(ProcessSample earlier) {
    return new ProcessSample(
        cpuMillis - earlier.cpuMillis, writtenBytes - earlier.writtenBytes, peakRssBytes);
  }
}
