package dev.tiller.core.decision;

import dev.tiller.core.model.NamedCount;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.NamespaceUsage;
import org.jspecify.annotations.Nullable;

/** Compares a change of a job with the quota of its namespace. See journal/namespaces.md. */
public final class Quotas {
  private Quotas() {}

  public static boolean hasQuota(Namespace namespace) {
    return namespace.hasQuotaCpuMillis()
        || namespace.hasQuotaMemoryMib()
        || namespace.getQuotaDevicesCount() > 0;
  }

  public static Namespace.Builder removeQuota(Namespace namespace) {
    return namespace.toBuilder().clearQuotaCpuMillis().clearQuotaMemoryMib().clearQuotaDevices();
  }

  /**
   * Returns why the change from {@code before} to {@code after} exceeds the quota of the namespace
   * of {@code jobName}, or null. A change that does not raise the usage passes also beyond it.
   */
  public static @Nullable String findExcess(
      ClusterState before, ClusterState after, String jobName) {
    String name = Namespaces.getNamespace(jobName);
    Namespace namespace = after.getNamespaces().findNamespace(name);
    if (namespace == null || !hasQuota(namespace)) {
      return null;
    }
    // A system job must not pass for free while the cluster has no worker.
    int workerCount = Math.max(1, after.getWorkers().size());
    NamespaceUsage old = before.getNamespaces().getUsage(name);
    NamespaceUsage usage = after.getNamespaces().getUsage(name);
    return compareUsages(namespace, old, usage, workerCount);
  }

  private static @Nullable String compareUsages(
      Namespace namespace, NamespaceUsage old, NamespaceUsage usage, int workerCount) {
    String name = namespace.getName();
    long oldCpu = old.getTotalCpuMillis(workerCount);
    long cpu = usage.getTotalCpuMillis(workerCount);
    if (namespace.hasQuotaCpuMillis() && cpu > Math.max(oldCpu, namespace.getQuotaCpuMillis())) {
      return describeExcess(name, "cpu", "m", oldCpu, cpu, namespace.getQuotaCpuMillis());
    }
    long oldMemory = old.getTotalMemoryMib(workerCount);
    long memory = usage.getTotalMemoryMib(workerCount);
    if (namespace.hasQuotaMemoryMib()
        && memory > Math.max(oldMemory, namespace.getQuotaMemoryMib())) {
      return describeExcess(
          name, "memory", "MiB", oldMemory, memory, namespace.getQuotaMemoryMib());
    }
    for (NamedCount quota : namespace.getQuotaDevicesList()) {
      long oldCount = old.getTotalDeviceCount(quota.getName(), workerCount);
      long count = usage.getTotalDeviceCount(quota.getName(), workerCount);
      if (count > Math.max(oldCount, quota.getCount())) {
        return describeExcess(name, quota.getName(), "", oldCount, count, quota.getCount());
      }
    }
    return null;
  }

  private static String describeExcess(
      String name, String resource, String unit, long oldUsage, long usage, long quota) {
    return ("the %s quota of namespace=%s is %d%s; this change would raise the usage from %d%s to"
            + " %d%s, which includes tasks that are still stopping")
        .formatted(resource, name, quota, unit, oldUsage, unit, usage, unit);
  }

  /**
   * Returns whether the namespace of {@code jobName} stays within its quota if {@code factor} forks
   * of {@code base} each raise its usage as much as {@code fork} has.
   */
  public static boolean hasRoom(ClusterState base, ClusterState fork, String jobName, int factor) {
    String name = Namespaces.getNamespace(jobName);
    Namespace namespace = base.getNamespaces().findNamespace(name);
    if (namespace == null || !hasQuota(namespace)) {
      return true;
    }
    int workerCount = Math.max(1, base.getWorkers().size());
    NamespaceUsage old = base.getNamespaces().getUsage(name);
    NamespaceUsage usage = fork.getNamespaces().getUsage(name);
    long oldCpu = old.getTotalCpuMillis(workerCount);
    long oldMemory = old.getTotalMemoryMib(workerCount);
    for (NamedCount quota : namespace.getQuotaDevicesList()) {
      long oldCount = old.getTotalDeviceCount(quota.getName(), workerCount);
      if (usage.getTotalDeviceCount(quota.getName(), workerCount) - oldCount
          > Math.max(0, quota.getCount() - oldCount) / factor) {
        return false;
      }
    }
    return (!namespace.hasQuotaCpuMillis()
            || usage.getTotalCpuMillis(workerCount) - oldCpu
                <= Math.max(0, namespace.getQuotaCpuMillis() - oldCpu) / factor)
        && (!namespace.hasQuotaMemoryMib()
            || usage.getTotalMemoryMib(workerCount) - oldMemory
                <= Math.max(0, namespace.getQuotaMemoryMib() - oldMemory) / factor);
  }
}
