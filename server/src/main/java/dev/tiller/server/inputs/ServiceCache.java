package dev.tiller.server.inputs;

import dev.tiller.client.model.TaskAddress;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.views.Discovery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The healthy tasks of the jobs that templates name. A list is the same object until it changes.
 */
final class ServiceCache {
  /** A worker that goes down or changes its address leaves its tasks' jobs unchanged. */
  private static final long MAX_AGE_NANOS = 1_000_000_000;

  private record Entry(@Nullable JobState job, long listedNanos, List<Map<String, Object>> tasks) {}

  private final Map<String, Entry> entriesByName = new HashMap<>();

  @SuppressWarnings("ReferenceEquality")
  List<Map<String, Object>> getTasks(ClusterState state, String jobName, long nowNanos) {
    JobState job = state.findVisibleJob(jobName);
    Entry entry = entriesByName.get(jobName);
    if (entry != null && entry.job() == job && nowNanos - entry.listedNanos() < MAX_AGE_NANOS) {
      return entry.tasks();
    }
    List<Map<String, Object>> tasks = new ArrayList<>();
    if (job != null) {
      Discovery.forEachTask(
          state, job, task -> tasks.add(toValues(Discovery.renderAddress(state, task))));
    }
    entry =
        new Entry(
            job, nowNanos, entry != null && entry.tasks().equals(tasks) ? entry.tasks() : tasks);
    entriesByName.put(jobName, entry);
    return entry.tasks();
  }

  void dropUnusedEntries(long nowNanos) {
    entriesByName.values().removeIf(entry -> nowNanos - entry.listedNanos() > 10 * MAX_AGE_NANOS);
  }

  private static Map<String, Object> toValues(TaskAddress address) {
    return Map.of(
        "address", address.address(),
        "ports", address.ports(),
        "task_id", address.taskId(),
        "slot", address.slot(),
        "worker", address.worker(),
        "datacenter", address.datacenter());
  }
}
