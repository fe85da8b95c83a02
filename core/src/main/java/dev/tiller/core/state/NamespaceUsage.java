package dev.tiller.core.state;

import com.google.common.collect.Sets;
import java.util.Set;

/**
 * Derived: the sum of {@link JobUsage} over the jobs of a namespace. See journal/namespaces.md.
 *
 * @param cpuMillisPerWorker of system jobs, which count for every worker
 */
public record NamespaceUsage(
    int jobCount,
    long cpuMillis,
    long memoryMib,
    long cpuMillisPerWorker,
    long memoryMibPerWorker,
    CountTotals devices,
    CountTotals devicesPerWorker) {
  public static final NamespaceUsage EMPTY = new NamespaceUsage(0, 0, 0, 0, 0);

  public NamespaceUsage(
      int jobCount,
      long cpuMillis,
      long memoryMib,
      long cpuMillisPerWorker,
      long memoryMibPerWorker) {
    this(
        jobCount,
        cpuMillis,
        memoryMib,
        cpuMillisPerWorker,
        memoryMibPerWorker,
        CountTotals.NONE,
        CountTotals.NONE);
  }

  public long getTotalCpuMillis(int workerCount) {
    return cpuMillis + cpuMillisPerWorker * workerCount;
  }

  public long getTotalMemoryMib(int workerCount) {
    return memoryMib + memoryMibPerWorker * workerCount;
  }

  public long getTotalDeviceCount(String kind, int workerCount) {
    return devices.getCount(kind) + devicesPerWorker.getCount(kind) * workerCount;
  }

  public Set<String> getDeviceKinds() {
    return Sets.union(devices.getNames(), devicesPerWorker.getNames());
  }

  NamespaceUsage replaceJob(JobUsage removed, JobUsage added) {
    return new NamespaceUsage(
        jobCount - removed.jobCount() + added.jobCount(),
        cpuMillis - removed.cpuMillis() + added.cpuMillis(),
        memoryMib - removed.memoryMib() + added.memoryMib(),
        cpuMillisPerWorker - removed.cpuMillisPerWorker() + added.cpuMillisPerWorker(),
        memoryMibPerWorker - removed.memoryMibPerWorker() + added.memoryMibPerWorker(),
        devices.replaceCounts(removed.devices(), added.devices()),
        devicesPerWorker.replaceCounts(removed.devicesPerWorker(), added.devicesPerWorker()));
  }

  NamespaceUsage addChanges(NamespaceUsage before, NamespaceUsage after) {
    return new NamespaceUsage(
        jobCount - before.jobCount + after.jobCount,
        cpuMillis - before.cpuMillis + after.cpuMillis,
        memoryMib - before.memoryMib + after.memoryMib,
        cpuMillisPerWorker - before.cpuMillisPerWorker + after.cpuMillisPerWorker,
        memoryMibPerWorker - before.memoryMibPerWorker + after.memoryMibPerWorker,
        devices.addChanges(before.devices, after.devices),
        devicesPerWorker.addChanges(before.devicesPerWorker, after.devicesPerWorker));
  }
}
