package dev.tiller.client.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a task uses, as its worker measures it. Totals count from the task's start.
 *
 * @param time that of the measurement; for a stopped task, its end
 * @param cpuMillis millicores, averaged over the last 2 to 7 seconds
 * @param cpuLimitMillis absent if nothing limits the task's CPU
 * @param throttledFraction of the recent periods, those in which the task reached its CPU limit
 * @param periodCount the periods of 100 ms in which the task ran under a CPU limit
 * @param memoryBytes without the file cache that the kernel reclaims first
 * @param peakMemoryBytes with that cache
 * @param memoryLimitBytes absent if the worker has no cgroups
 * @param samples those of the last five minutes, oldest first; absent in a list
 */
public record ResourceUsage(
    Instant time,
    long cpuMillis,
    long cpuReservedMillis,
    @Nullable Long cpuLimitMillis,
    double cpuSeconds,
    double throttledFraction,
    long periodCount,
    long throttledPeriodCount,
    double throttledSeconds,
    long memoryBytes,
    long peakMemoryBytes,
    long memoryReservedBytes,
    @Nullable Long memoryLimitBytes,
    long outOfMemoryKillCount,
    @Nullable List<UsagePoint> samples) {
  /** The memory at {@code time}, and the rates since the previous point. */
  public record UsagePoint(
      Instant time, long cpuMillis, double throttledFraction, long memoryBytes) {}
}
