package dev.tiller.bench.report;

import static dev.tiller.bench.report.Figures.MIB;
import static dev.tiller.bench.report.Figures.putNumber;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/** The figures that describe CPU, memory and disk use. They are null for remote servers. */
final class CostFigures {
  private CostFigures() {}

  static void addFigures(
      ObjectNode result, Measurements measurements, long placementCount, Latencies latencies) {
    Map<String, ProcessSample> usage =
        computeUsage(measurements, 0, measurements.processSamples.size() - 1);
    ProcessSample servers =
        Maps.filterKeys(usage, name -> name.startsWith("server-")).values().stream()
            .reduce(ProcessSample.ZERO, ProcessSample::plus);
    double known = servers.peakRssBytes() == 0 ? Double.NaN : 1;
    double seconds = measurements.elapsedUs / 1e6;
    putNumber(
        result,
        "server_cpu_s_per_1000",
        placementCount == 0 ? Double.NaN : known * servers.cpuMillis() / placementCount);
    putNumber(result, "server_rss_mib", known * servers.peakRssBytes() / MIB);
    putNumber(result, "server_live_heap_mib", known * measurements.liveHeapBytes / MIB);
    putNumber(result, "server_cores", known * servers.cpuMillis() / 1_000 / seconds);
    putNumber(
        result, "server_disk_write_mib_per_s", known * servers.writtenBytes() / MIB / seconds);
    ObjectNode cores = result.putObject("cores_by_process");
    usage.forEach((name, sample) -> putNumber(cores, name, sample.cpuMillis() / 1e3 / seconds));
    if (measurements.halfwayLiveHeapBytes > 0) {
      addGrowth(result.putObject("growth_percent"), measurements, latencies);
    }
  }

  /** Returns each process's usage between two samples. */
  static Map<String, ProcessSample> computeUsage(Measurements measurements, int from, int to) {
    Map<String, ProcessSample> first = measurements.processSamples.get(from);
    Map<String, ProcessSample> usage = new TreeMap<>(measurements.processSamples.get(to));
    usage.replaceAll((name, last) -> last.minus(first.getOrDefault(name, ProcessSample.ZERO)));
    return usage;
  }

  /** Compares the last third of the run with the second; the first fills the bounded histories. */
  private static void addGrowth(ObjectNode growth, Measurements measurements, Latencies latencies) {
    putGrowth(
        growth,
        "live_heap",
        measurements.halfwayLiveHeapBytes / MIB,
        measurements.liveHeapBytes / MIB);
    List<Long> disk = measurements.diskBytes;
    putGrowth(growth, "disk", findMaxInThird(disk, 1), findMaxInThird(disk, 2));
    putGrowth(growth, "p99", findTypicalP99(latencies, 1), findTypicalP99(latencies, 2));
  }

  private static double findMaxInThird(List<Long> values, int third) {
    return values.subList(values.size() * third / 3, values.size() * (third + 1) / 3).stream()
        .mapToDouble(Long::doubleValue)
        .max()
        .orElse(Double.NaN);
  }

  /** Returns the median of the p99 of each second, which single faults do not move. */
  private static double findTypicalP99(Latencies latencies, int third) {
    int secondCount = latencies.getSecondCount() / 3;
    return IntStream.range(third * secondCount, (third + 1) * secondCount)
        .mapToDouble(second -> latencies.createSummary(second, second + 1).p99())
        .sorted()
        .skip(secondCount / 2)
        .findFirst()
        .orElse(Double.NaN);
  }

  private static void putGrowth(ObjectNode growth, String name, double before, double after) {
    putNumber(growth, name, 100 * (after / before - 1));
  }
}
