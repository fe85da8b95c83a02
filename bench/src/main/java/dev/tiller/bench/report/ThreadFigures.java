package dev.tiller.bench.report;

import static dev.tiller.bench.report.Figures.putNumber;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The CPU time of threads until the last response, which shows what limits the rate. */
final class ThreadFigures {
  private static final int BUSIEST_THREAD_COUNT = 8;

  /** The numbers by which the names of a pool's threads differ. */
  private static final Pattern THREAD_NUMBERS = Pattern.compile("[-# ]\\d+|-$");

  private ThreadFigures() {}

  static void addFigures(ObjectNode result, Measurements measurements, long changeCount) {
    if (measurements.loadUs == 0) {
      return;
    }
    putNumber(result, "steal_cores", measurements.stealMillis * 1e3 / measurements.loadUs);
    result.put("leader", measurements.leaderId);
    ArrayNode busiest = result.putArray("busiest_threads");
    measurements.threadUsages.stream()
        .sorted(Comparator.comparingLong(ThreadUsage::cpuMillis).reversed())
        .limit(BUSIEST_THREAD_COUNT)
        .forEach(usage ->
            busiest
                .addObject()
                .put("process", usage.process())
                .put("thread", usage.thread())
                .put("percent", Math.round(usage.cpuMillis() * 1e5 / measurements.loadUs)));
    if (changeCount == 0) {
      return;
    }
    ObjectNode costs = result.putObject("cpu_us_per_change");
    measurements.threadUsages.stream()
        .collect(
            groupingBy(
                ThreadUsage::process,
                TreeMap::new,
                groupingBy(
                    usage -> THREAD_NUMBERS.matcher(usage.thread()).replaceAll(""),
                    summingLong(ThreadUsage::cpuMillis))))
        .forEach((process, pools) -> addPools(costs.putObject(process), pools, changeCount));
  }

  private static void addPools(ObjectNode costs, Map<String, Long> millisByPool, long changeCount) {
    long totalMillis = millisByPool.values().stream().mapToLong(Long::longValue).sum();
    costs.put("total", Math.round(totalMillis * 1e3 / changeCount));
    millisByPool.entrySet().stream()
        .filter(pool -> pool.getValue() * 1_000 >= changeCount)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEach(pool -> costs.put(pool.getKey(), Math.round(pool.getValue() * 1e3 / changeCount)));
  }
}
