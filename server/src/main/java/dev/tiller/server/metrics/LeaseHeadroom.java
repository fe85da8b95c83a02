package dev.tiller.server.metrics;

import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Estimates how much of each task's lease remains, from when its renewal applied. Thread-safe. */
final class LeaseHeadroom {
  /**
   * One measurement.
   *
   * @param minMillis the least that remains of any lease; infinite without tasks
   * @param atRiskWorkerCount workers with a task of whose lease less than half remains
   */
  record Measurement(double minMillis, int atRiskWorkerCount) {}

  /** The time at which each sampled sequence was first seen. */
  private final TreeMap<Long, Long> millisBySequence = new TreeMap<>();

  synchronized void recordSequence(long sequence, long nowMillis) {
    millisBySequence.putIfAbsent(sequence, nowMillis);
    // The oldest remaining sample still makes every earlier renewal count as expired.
    Map.Entry<Long, Long> second;
    while ((second = millisBySequence.higherEntry(millisBySequence.firstKey())) != null
        && nowMillis - second.getValue() > Leases.MAX_LEASE_MILLIS) {
      millisBySequence.pollFirstEntry();
    }
  }

  Measurement measureHeadroom(ClusterState state, long nowMillis) {
    NavigableMap<Long, Long> samples = copySamples();
    double minMillis = Double.POSITIVE_INFINITY;
    int atRiskWorkerCount = 0;
    for (WorkerState worker : state.getWorkers().toList()) {
      boolean isAtRisk = false;
      long workerAgeMillis =
          getAgeMillis(samples, state.getRenewalSequence(worker.id()), nowMillis);
      for (AssignedSlot assigned : worker.slots()) {
        for (Task task : Slots.getLiveTasks(assigned.slot())) {
          long ageMillis =
              task.getIncarnation() == worker.incarnation()
                  ? workerAgeMillis
                  : getAgeMillis(samples, state.getRenewalSequence(task), nowMillis);
          minMillis = Math.min(minMillis, Math.max(0.0, (double) task.getLeaseMs() - ageMillis));
          isAtRisk |= ageMillis * 2 > task.getLeaseMs();
        }
      }
      atRiskWorkerCount += isAtRisk ? 1 : 0;
    }
    return new Measurement(minMillis, atRiskWorkerCount);
  }

  private static long getAgeMillis(
      NavigableMap<Long, Long> samples, long sequence, long nowMillis) {
    Map.Entry<Long, Long> sample = samples.ceilingEntry(sequence);
    return sample == null ? 0 : nowMillis - sample.getValue();
  }

  private synchronized NavigableMap<Long, Long> copySamples() {
    return new TreeMap<>(millisBySequence);
  }
}
