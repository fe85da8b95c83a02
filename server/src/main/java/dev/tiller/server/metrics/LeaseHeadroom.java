package dev.tiller.server.metrics;

import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.server.replica.ApplyTimeline;
import java.util.Map;
import java.util.NavigableMap;

/** Estimates how much of each task's lease remains, from when its renewal applied. Thread-safe. */
final class LeaseHeadroom {
  /**
   * One measurement.
   *
   * @param minMillis the least that remains of any lease; infinite without tasks
   * @param atRiskWorkerCount workers with a task of whose lease less than half remains
   */
  record Measurement(double minMillis, int atRiskWorkerCount) {}

  private final ApplyTimeline timeline = new ApplyTimeline(0);

  void recordSequence(long sequence, long nowMillis) {
    timeline.recordSequence(sequence, nowMillis * 1_000_000);
  }

  Measurement measureHeadroom(ClusterState state, long nowMillis) {
    NavigableMap<Long, Long> ages = getAgesBySequence(nowMillis);
    double minMillis = Double.POSITIVE_INFINITY;
    int atRiskWorkerCount = 0;
    for (WorkerState worker : state.getWorkers().toList()) {
      boolean isAtRisk = false;
      long workerAgeMillis = getAgeMillis(ages, state.getRenewalSequence(worker.id()));
      for (AssignedSlot assigned : worker.slots()) {
        for (Task task : Slots.getLiveTasks(assigned.slot())) {
          long ageMillis =
              task.getIncarnation() == worker.incarnation()
                  ? workerAgeMillis
                  : getAgeMillis(ages, state.getRenewalSequence(task));
          minMillis = Math.min(minMillis, Math.max(0.0, (double) task.getLeaseMs() - ageMillis));
          isAtRisk |= ageMillis * 2 > task.getLeaseMs();
        }
      }
      atRiskWorkerCount += isAtRisk ? 1 : 0;
    }
    return new Measurement(minMillis, atRiskWorkerCount);
  }

  private static long getAgeMillis(NavigableMap<Long, Long> ages, long sequence) {
    Map.Entry<Long, Long> sample = ages.ceilingEntry(sequence);
    return sample == null ? 0 : sample.getValue();
  }

  private NavigableMap<Long, Long> getAgesBySequence(long nowMillis) {
    return timeline.getAgesBySequence(nowMillis * 1_000_000);
  }
}
