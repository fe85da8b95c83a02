package dev.tiller.core.controller;

import dev.tiller.core.scheduler.Fit;
import dev.tiller.core.state.WorkerState;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The jobs and ports on one worker, listed at most once however many blocked jobs ask. */
final class WorkerTenants {
  final WorkerState worker;
  private final Tip tip;
  private @Nullable Set<String> jobNames;
  private @Nullable BitSet ports;

  WorkerTenants(Tip tip, WorkerState worker) {
    this.tip = tip;
    this.worker = worker;
  }

  boolean containsJob(String jobName) {
    if (jobNames == null) {
      tip.addWork(worker.getSlotCount());
      Set<String> names = HashSet.newHashSet(worker.getSlotCount());
      worker.forEachChangedTask(null, (_, name, _, _) -> names.add(name));
      jobNames = names;
    }
    return jobNames.contains(jobName);
  }

  boolean containsPort(int port) {
    if (ports == null) {
      tip.addWork(worker.getSlotCount());
      ports = Fit.listUsedPorts(worker);
    }
    return ports.get(port);
  }
}
