package dev.tiller.core.releases;

import dev.tiller.core.controller.releases.Releases;
import dev.tiller.core.decision.Quotas;
import dev.tiller.core.model.NamedCount;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.NamespaceTable;
import dev.tiller.core.state.NamespaceUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** What a change set would do to the usage of one namespace, once its rollouts have ended. */
final class QuotaTotals {
  private final Namespace namespace;
  private final long oldCpuMillis;
  private final long oldMemoryMib;
  private final NamedCounts oldDevices;
  private long addedCpuMillis;
  private long addedMemoryMib;
  private long prunedCpuMillis;
  private long prunedMemoryMib;
  private NamedCounts addedDevices = NamedCounts.NONE;
  private NamedCounts prunedDevices = NamedCounts.NONE;

  private QuotaTotals(ClusterState state, Namespace namespace) {
    this.namespace = namespace;
    NamespaceUsage usage = state.getNamespaces().getUsage(namespace.getName());
    oldCpuMillis = usage.getTotalCpuMillis(countWorkers(state));
    oldMemoryMib = usage.getTotalMemoryMib(countWorkers(state));
    oldDevices = countLimitedDevices(state, usage);
  }

  /** Returns the totals of the namespaces that have a quota, by name. */
  static Map<String, QuotaTotals> sumChanges(
      ClusterState state, String releaseName, List<ReleaseChange> changes) {
    Map<String, QuotaTotals> totals = new TreeMap<>();
    for (ReleaseChange change : changes) {
      String name = Namespaces.getNamespace(change.getJobName());
      Namespace namespace = state.getNamespaces().findNamespace(name);
      if (namespace != null && Quotas.hasQuota(namespace)) {
        totals
            .computeIfAbsent(name, _ -> new QuotaTotals(state, namespace))
            .addChange(state, releaseName, change);
      }
    }
    return totals;
  }

  private void addChange(ClusterState state, String releaseName, ReleaseChange change) {
    JobState job = state.findJob(change.getJobName());
    NamespaceUsage old =
        NamespaceTable.EMPTY
            .replaceJob(change.getJobName(), null, job)
            .getUsage(namespace.getName());
    long cpuMillis = old.getTotalCpuMillis(countWorkers(state));
    long memoryMib = old.getTotalMemoryMib(countWorkers(state));
    NamedCounts devices = countLimitedDevices(state, old);
    if (change.hasInput() && change.getAction() != ReleaseChange.Action.KEEP) {
      addedCpuMillis += change.getInput().getCpuMillis() - cpuMillis;
      addedMemoryMib += change.getInput().getMemoryMib() - memoryMib;
      NamedCounts requested = NamedCounts.of(change.getInput().getDevicesList());
      addedDevices = addedDevices.plus(selectLimitedKinds(requested::getCount)).minus(devices);
    } else if (Releases.isPrune(change)
        && state.getReleases().getOwnerName(job).equals(releaseName)) {
      prunedCpuMillis += cpuMillis;
      prunedMemoryMib += memoryMib;
      prunedDevices = prunedDevices.plus(devices);
    }
  }

  private NamedCounts countLimitedDevices(ClusterState state, NamespaceUsage usage) {
    return selectLimitedKinds(kind -> usage.getTotalDeviceCount(kind, countWorkers(state)));
  }

  /** Only the kinds with a quota are summed, because the jobs can name any number of others. */
  private NamedCounts selectLimitedKinds(ToLongFunction<String> getCount) {
    return NamedCounts.of(
        namespace.getQuotaDevicesList().stream()
            .map(quota ->
                NamedCounts.createEntry(quota.getName(), getCount.applyAsLong(quota.getName())))
            .toList());
  }

  /** As for one job, changes that do not raise the usage pass also beyond the quota. */
  List<String> listExcesses(boolean withPrunes) {
    List<String> excesses = new ArrayList<>();
    long cpuMillis = oldCpuMillis + addedCpuMillis - (withPrunes ? prunedCpuMillis : 0);
    if (namespace.hasQuotaCpuMillis()
        && cpuMillis > Math.max(oldCpuMillis, namespace.getQuotaCpuMillis())) {
      excesses.add(
          describeExcess("cpu", "m", namespace.getQuotaCpuMillis(), oldCpuMillis, cpuMillis));
    }
    long memoryMib = oldMemoryMib + addedMemoryMib - (withPrunes ? prunedMemoryMib : 0);
    if (namespace.hasQuotaMemoryMib()
        && memoryMib > Math.max(oldMemoryMib, namespace.getQuotaMemoryMib())) {
      excesses.add(
          describeExcess("memory", "MiB", namespace.getQuotaMemoryMib(), oldMemoryMib, memoryMib));
    }
    NamedCounts devices =
        oldDevices.plus(addedDevices).minus(withPrunes ? prunedDevices : NamedCounts.NONE);
    for (NamedCount quota : namespace.getQuotaDevicesList()) {
      long oldCount = oldDevices.getCount(quota.getName());
      long count = devices.getCount(quota.getName());
      if (count > Math.max(oldCount, quota.getCount())) {
        excesses.add(describeExcess(quota.getName(), "", quota.getCount(), oldCount, count));
      }
    }
    return excesses;
  }

  private String describeExcess(String resource, String unit, long quota, long old, long usage) {
    return "the %s quota of namespace=%s is %d%s; together, the changes would raise the usage from %d%s to %d%s"
        .formatted(resource, namespace.getName(), quota, unit, old, unit, usage, unit);
  }

  private static int countWorkers(ClusterState state) {
    return Math.max(1, state.getWorkers().size());
  }
}
