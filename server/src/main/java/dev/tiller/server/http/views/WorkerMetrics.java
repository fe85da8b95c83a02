package dev.tiller.server.http.views;

import dev.tiller.client.model.ResourceUsage;
import dev.tiller.client.model.TaskUsage;
import dev.tiller.core.state.WorkerState;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Renders the Prometheus metrics of one worker. The names of namespaces and jobs have no character
 * that a label must escape.
 */
public final class WorkerMetrics {
  private record Family(
      String name, String help, Function<ResourceUsage, @Nullable Number> getValue) {}

  private static final double MILLIS_PER_CORE = 1000;

  private static final List<Family> TASK_FAMILIES =
      List.of(
          new Family("cpu_seconds_total", "CPU time used", ResourceUsage::cpuSeconds),
          new Family(
              "cpu_periods_total",
              "Periods in which the task ran under a CPU limit",
              ResourceUsage::periodCount),
          new Family(
              "cpu_throttled_periods_total",
              "Periods in which it reached that limit",
              ResourceUsage::throttledPeriodCount),
          new Family(
              "cpu_throttled_seconds_total",
              "Time for which it was throttled",
              ResourceUsage::throttledSeconds),
          new Family(
              "cpu_reserved_cores",
              "resources.cpu",
              usage -> usage.cpuReservedMillis() / MILLIS_PER_CORE),
          new Family(
              "cpu_limit_cores",
              "The enforced CPU limit",
              usage ->
                  usage.cpuLimitMillis() == null ? null : usage.cpuLimitMillis() / MILLIS_PER_CORE),
          new Family(
              "memory_bytes", "Memory without the inactive file cache", ResourceUsage::memoryBytes),
          new Family(
              "memory_peak_bytes",
              "The most memory so far, with the file cache",
              ResourceUsage::peakMemoryBytes),
          new Family(
              "memory_reserved_bytes", "resources.memory", ResourceUsage::memoryReservedBytes),
          new Family(
              "memory_limit_bytes", "The enforced memory limit", ResourceUsage::memoryLimitBytes),
          new Family(
              "out_of_memory_kills_total",
              "Processes killed for memory",
              ResourceUsage::outOfMemoryKillCount));

  private final StringBuilder text = new StringBuilder();

  private WorkerMetrics() {}

  public static String renderMetrics(WorkerState worker, List<TaskUsage> tasks) {
    var metrics = new WorkerMetrics();
    metrics.addGauge(
        "cpu_capacity_cores",
        "CPU offered to tasks",
        worker.capacity().cpuMillis() / MILLIS_PER_CORE);
    metrics.addGauge(
        "cpu_reserved_cores",
        "CPU that tasks reserve",
        worker.usage().cpuMillis() / MILLIS_PER_CORE);
    metrics.addGauge(
        "memory_capacity_bytes",
        "Memory offered to tasks",
        (long) worker.capacity().memoryMib() << 20);
    metrics.addGauge(
        "memory_reserved_bytes",
        "Memory that tasks reserve",
        (long) worker.usage().memoryMib() << 20);
    TASK_FAMILIES.forEach(family -> metrics.addTaskFamily(family, tasks));
    return metrics.text.toString();
  }

  private void addGauge(String suffix, String help, Number value) {
    String name = "tiller_worker_" + suffix;
    addHeader(name, help);
    text.append(name).append(' ').append(value).append('\n');
  }

  /** Each task has series of its own, since its counters start at 0. */
  private void addTaskFamily(Family family, List<TaskUsage> tasks) {
    String name = "tiller_task_" + family.name();
    addHeader(name, family.help());
    for (TaskUsage task : tasks) {
      Number value = task.usage() == null ? null : family.getValue().apply(task.usage());
      if (value != null) {
        text.append(name).append("{namespace=\"").append(task.namespace());
        text.append("\",job_name=\"").append(task.job()).append("\",slot=\"").append(task.slot());
        text.append("\",task_id=\"").append(task.id()).append("\"} ").append(value).append('\n');
      }
    }
  }

  private void addHeader(String name, String help) {
    text.append("# HELP ").append(name).append(' ').append(help).append('\n');
    text.append("# TYPE ").append(name).append(name.endsWith("_total") ? " counter\n" : " gauge\n");
  }
}
