package dev.tiller.cli.job;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Table;
import dev.tiller.client.Api;
import dev.tiller.client.TillerException;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.ResourceUsage;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskUsage;
import dev.tiller.client.model.TaskUsagePage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Fetches and renders what tasks use. */
final class TaskUsages {
  private static final double BYTES_PER_MIB = 1 << 20;

  private TaskUsages() {}

  /** A failure becomes the result's error, since a task's status matters most when things fail. */
  static TaskUsage fetchUsage(ClientOptions client, TaskInfo task) {
    String error = "the worker does not renew its leases";
    if (task.leaseEndsAt() == null) {
      try {
        return client.execute(Api.getTaskUsage(task.id()));
      } catch (TillerException failure) {
        error = failure.getMessage();
      }
    }
    return new TaskUsage(
        task.id(), task.namespace(), task.job(), task.slot(), task.worker(), null, error);
  }

  static List<TaskUsage> fetchAll(
      ClientOptions client,
      @Nullable String job,
      @Nullable String worker,
      @Nullable String selector) {
    List<TaskUsage> rows = new ArrayList<>();
    String pageToken = null;
    do {
      TaskUsagePage page =
          client.execute(Api.listTaskUsage(job, worker, pageToken).withSelector(selector));
      rows.addAll(page.items());
      pageToken = page.nextPageToken();
    } while (pageToken != null);
    return rows;
  }

  static Comparator<TaskUsage> parseOrder(String key) {
    ToDoubleFunction<ResourceUsage> getValue =
        switch (key) {
          case "cpu" -> ResourceUsage::cpuMillis;
          case "memory" -> ResourceUsage::memoryBytes;
          case "throttled" -> ResourceUsage::throttledFraction;
          default ->
              throw new CommandException(
                  "--sort=%s is not cpu, memory or throttled".formatted(key));
        };
    return Comparator.<TaskUsage>comparingDouble(
            row -> row.usage() == null ? 1 : -getValue.applyAsDouble(row.usage()))
        .thenComparingLong(TaskUsage::id);
  }

  /** Returns the fields that {@code task status --json} adds to the task. */
  static ObjectNode convertToJson(TaskUsage row) {
    ObjectNode fields = ApiJson.MAPPER.createObjectNode();
    return row.usage() == null
        ? fields.put("usage_error", row.error())
        : fields.set("usage", ApiJson.MAPPER.valueToTree(row.usage()));
  }

  static Table<TaskUsage> createTable(List<TaskUsage> rows, boolean hasNamespaces) {
    return new Table<TaskUsage>()
        .addColumn("Id", TaskUsage::id)
        .addColumn("Job", TaskUsage::job)
        .addColumn("Slot", TaskUsage::slot)
        .addColumn("Worker", TaskUsage::worker)
        .addColumn("CPU", createCell(usage -> usage.cpuMillis() + "m"))
        .addColumn("CPU limit", createCell(TaskUsages::formatCpuLimit))
        .addColumn("Throttled", createCell(usage -> formatPercent(usage.throttledFraction())))
        .addColumn("Memory", createCell(usage -> formatBytes(usage.memoryBytes())))
        .addColumn("Peak", createCell(usage -> formatBytes(usage.peakMemoryBytes())))
        .addColumn("Memory limit", createCell(usage -> formatBytes(usage.memoryLimitBytes())))
        .addColumnIf(hasNamespaces, "Namespace", TaskUsage::namespace)
        .addColumnIf(rows.stream().anyMatch(row -> row.error() != null), "Error", TaskUsage::error);
  }

  /** Returns the lines of {@code task status} by their labels. */
  static Map<String, String> describeUsage(TaskUsage row, boolean isStopped) {
    ResourceUsage usage = row.usage();
    if (usage == null) {
      return Map.of("Usage", "unknown: " + row.error());
    }
    Map<String, String> lines = new LinkedHashMap<>();
    lines.put(
        "CPU",
        String.format(
            Locale.ROOT,
            "%s%.1f s in total (reserved %dm, limit %s)",
            isStopped ? "" : usage.cpuMillis() + "m now, ",
            usage.cpuSeconds(),
            usage.cpuReservedMillis(),
            formatCpuLimit(usage)));
    if (usage.cpuLimitMillis() != null) {
      lines.put(
          "Throttled",
          "%sin %d of %d periods%s"
              .formatted(
                  isStopped ? "" : formatPercent(usage.throttledFraction()) + " now, ",
                  usage.throttledPeriodCount(),
                  usage.periodCount(),
                  usage.throttledPeriodCount() * 4 > usage.periodCount()
                      ? "; a higher resources.cpu_limit would let it run faster"
                      : ""));
    }
    lines.put(
        "Memory",
        "%speak %s (reserved %s, limit %s)"
            .formatted(
                isStopped ? "" : formatBytes(usage.memoryBytes()) + " now, ",
                formatBytes(usage.peakMemoryBytes()),
                formatBytes(usage.memoryReservedBytes()),
                formatBytes(usage.memoryLimitBytes())));
    if (usage.outOfMemoryKillCount() > 0) {
      lines.put("Killed for memory", usage.outOfMemoryKillCount() + " of its processes");
    }
    return lines;
  }

  private static Function<TaskUsage, @Nullable Object> createCell(
      Function<ResourceUsage, String> format) {
    return row -> row.usage() == null ? null : format.apply(row.usage());
  }

  private static String formatCpuLimit(ResourceUsage usage) {
    return usage.cpuLimitMillis() == null ? "none" : usage.cpuLimitMillis() + "m";
  }

  private static String formatPercent(double fraction) {
    return Math.round(100 * fraction) + "%";
  }

  private static String formatBytes(@Nullable Long bytes) {
    return bytes == null ? "none" : (long) Math.ceil(bytes / BYTES_PER_MIB) + "MiB";
  }
}
