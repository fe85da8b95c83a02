package dev.tiller.bench.loop;

import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks a state against the workload. It reads the jobs' slots, and no derived record. */
final class LoopCheck {
  private LoopCheck() {}

  /** Lists the workers with more CPU or memory allocated than they have, or a port used twice. */
  static List<String> listOvercommitments(ClusterState state) {
    List<String> violations = new ArrayList<>();
    var cpuMillis = new long[state.getWorkers().size()];
    var memoryMib = new long[cpuMillis.length];
    Set<List<Integer>> usedPorts = new HashSet<>();
    for (JobState job : state.getJobs()) {
      for (Slot slot : job.slots().toList()) {
        // A successor on its predecessor's worker starts only after that one has exited.
        if (!slot.hasTask()) {
          continue;
        }
        Task task = slot.getTask();
        cpuMillis[task.getWorkerId()] += task.getCpuMillis();
        memoryMib[task.getWorkerId()] += task.getMemoryMib();
        for (int port : task.getPortsList()) {
          if (!usedPorts.add(List.of(task.getWorkerId(), port))) {
            violations.add("workerId=%d has port=%d twice".formatted(task.getWorkerId(), port));
          }
        }
      }
    }
    for (WorkerState worker : state.getWorkers().toList()) {
      if (cpuMillis[worker.id()] > worker.info().getCpuMillis()
          || memoryMib[worker.id()] > worker.info().getMemoryMib()) {
        violations.add(
            "workerId=%d is overcommitted: cpuMillis=%d memoryMib=%d"
                .formatted(worker.id(), cpuMillis[worker.id()], memoryMib[worker.id()]));
      }
    }
    return violations;
  }

  /** Lists the jobs that do not have exactly their count of healthy tasks of the last revision. */
  static List<String> listUnconvergedJobs(ClusterState state, Map<String, Integer> taskCounts) {
    List<String> descriptions = new ArrayList<>();
    taskCounts.forEach((name, expectedCount) -> {
      JobState job = state.findJob(name);
      int liveCount = 0;
      int currentCount = 0;
      if (job != null) {
        for (Slot slot : job.slots().toList()) {
          for (Task task : Slots.getLiveTasks(slot)) {
            liveCount++;
            if (task.getHealthy() && task.getRevision() == job.getCurrentVersion().getRevision()) {
              currentCount++;
            }
          }
        }
      }
      if (liveCount != expectedCount || currentCount != expectedCount) {
        descriptions.add(
            "job=%s has liveCount=%d currentCount=%d, expected %d"
                .formatted(name, liveCount, currentCount, expectedCount));
      }
    });
    return descriptions;
  }
}
