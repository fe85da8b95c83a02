package dev.tiller.core.placement;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.state.WorkerState;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The jobs and ports on one worker, listed at most once however many blocked jobs ask. */
public final class WorkerTenants {
  public final WorkerState worker;
  private final ProposedState proposed;
  private @Nullable Set<String> jobNames;

  public WorkerTenants(ProposedState proposed, WorkerState worker) {
    this.proposed = proposed;
    this.worker = worker;
  }

  boolean containsJob(String jobName) {
    if (jobNames == null) {
      proposed.addWork(worker.getSlotCount());
      Set<String> names = HashSet.newHashSet(worker.getSlotCount());
      worker.forEachChangedTask(null, (_, name, _, _) -> names.add(name));
      jobNames = names;
    }
    return jobNames.contains(jobName);
  }

  boolean containsPort(int port) {
    return worker.usesPort(port);
  }
}
