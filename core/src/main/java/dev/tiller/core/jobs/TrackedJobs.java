package dev.tiller.core.jobs;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that are large, have a slot for each worker, or are changing. Any other job is small and
 * at rest: it needs no pass when a task's health changes, and its next pass classifies its few
 * slots again.
 */
public final class TrackedJobs {
  // Each partition reads and writes only its own jobs, and no system job.
  private final Map<String, TrackedJob> jobsByName = new ConcurrentHashMap<>();
  private final Map<String, TrackedJob> systemJobsByName = new LinkedHashMap<>();

  public @Nullable TrackedJob findJob(String name) {
    return jobsByName.get(name);
  }

  TrackedJob trackJob(String name, boolean hasSlotPerWorker, long workerChangeCount) {
    TrackedJob tracked = jobsByName.computeIfAbsent(name, _ -> new TrackedJob(workerChangeCount));
    if (hasSlotPerWorker) {
      systemJobsByName.put(name, tracked);
    } else if (!systemJobsByName.isEmpty()) {
      systemJobsByName.remove(name);
    }
    return tracked;
  }

  @Nullable TrackedJob removeJob(String name) {
    systemJobsByName.remove(name);
    return jobsByName.remove(name);
  }

  Collection<Map.Entry<String, TrackedJob>> getSystemJobs() {
    return systemJobsByName.entrySet();
  }
}
