package dev.tiller.server.http.views;

import dev.tiller.client.model.ResourceUsage;
import dev.tiller.client.model.ResourceUsage.UsagePoint;
import dev.tiller.client.model.TaskUsage;
import dev.tiller.core.model.ResourceLimits;
import dev.tiller.core.model.Resources;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.UsageReport;
import dev.tiller.protocol.wire.UsageSample;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns the counters that a worker reports into the API's rates. */
public final class UsageViews {
  private static final String NOT_MEASURED =
      "the worker has no measurement: the task has not started, or stopped too long ago";
  private static final double MICROS_PER_SECOND = 1e6;

  private UsageViews() {}

  /** Returns {@code tasks}, each with its usage from {@code reply}, or else an error. */
  public static List<TaskUsage> addUsage(
      List<TaskUsage> tasks, LogChunk reply, boolean hasSamples) {
    Map<Long, UsageReport> reportsById = new HashMap<>();
    reply.getUsageList().forEach(report -> reportsById.put(report.getTaskId(), report));
    String error = reply.getError().isEmpty() ? NOT_MEASURED : reply.getError();
    List<TaskUsage> result = new ArrayList<>();
    for (TaskUsage task : tasks) {
      UsageReport report = reportsById.getOrDefault(task.id(), UsageReport.getDefaultInstance());
      ResourceUsage usage = report.getSamplesCount() < 2 ? null : renderUsage(report, hasSamples);
      result.add(
          new TaskUsage(
              task.id(),
              task.namespace(),
              task.job(),
              task.slot(),
              task.worker(),
              usage,
              usage == null ? error : null));
    }
    return result;
  }

  private static ResourceUsage renderUsage(UsageReport report, boolean hasSamples) {
    List<UsagePoint> points = new ArrayList<>();
    for (int index = 1; index < report.getSamplesCount(); index++) {
      points.add(renderPoint(report.getSamples(index - 1), report.getSamples(index)));
    }
    UsageSample latest = report.getSamplesList().getLast();
    Resources resources = report.getResources();
    long cpuLimitMillis = ResourceLimits.getCpuMillis(resources);
    return new ResourceUsage(
        points.getLast().time(),
        points.getLast().cpuMillis(),
        resources.getCpuMillis(),
        report.getIsUnlimited() || cpuLimitMillis == ResourceLimits.UNLIMITED_CPU
            ? null
            : cpuLimitMillis,
        latest.getCpuMicros() / MICROS_PER_SECOND,
        points.getLast().throttledFraction(),
        latest.getPeriodCount(),
        latest.getThrottledPeriodCount(),
        latest.getThrottledMicros() / MICROS_PER_SECOND,
        latest.getMemoryBytes(),
        latest.getPeakMemoryBytes(),
        (long) resources.getMemoryMib() << 20,
        report.getIsUnlimited() ? null : (long) ResourceLimits.getMemoryMib(resources) << 20,
        latest.getOutOfMemoryKillCount(),
        hasSamples ? points : null);
  }

  private static UsagePoint renderPoint(UsageSample previous, UsageSample sample) {
    long periodCount = sample.getPeriodCount() - previous.getPeriodCount();
    long throttledCount = sample.getThrottledPeriodCount() - previous.getThrottledPeriodCount();
    return new UsagePoint(
        Instant.ofEpochMilli(sample.getTimeMs()),
        (sample.getCpuMicros() - previous.getCpuMicros())
            / Math.max(1, sample.getTimeMs() - previous.getTimeMs()),
        Math.clamp((double) throttledCount / Math.max(1, periodCount), 0, 1),
        sample.getMemoryBytes());
  }
}
