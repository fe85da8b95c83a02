package dev.tiller.bench.check;

import static java.util.Objects.requireNonNull;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.JobHistory;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.StopReason;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** When each batch job that another depends on first completed, by the workers' records. */
final class Completions {
  private final Map<String, Long> completedUsByJob = new HashMap<>();

  Completions(History history) {
    for (RequestRecord request : history.requests) {
      if (request.event instanceof TraceEvent.Submit submit) {
        submit
            .job()
            .dependsOn()
            .forEach(id ->
                completedUsByJob.computeIfAbsent(id, _ -> findCompletionUs(history.jobs.get(id))));
      }
    }
  }

  long findDependenciesMetUs(TraceJob job) {
    long metUs = Long.MIN_VALUE;
    for (String id : job.dependsOn()) {
      metUs = Math.max(metUs, requireNonNull(completedUsByJob.get(id)));
    }
    return metUs;
  }

  private static long findCompletionUs(@Nullable JobHistory job) {
    if (job == null) {
      return History.NEVER;
    }
    Map<Integer, Long> completedUsBySlot = new HashMap<>();
    job.tasks.stream()
        .filter(task -> task.reason == StopReason.COMPLETED)
        .forEach(task -> completedUsBySlot.merge(task.slot, task.stopUs, Math::min));
    long completedUs = History.NEVER;
    for (JobHistory.State state : job.listStates()) {
      TraceJob active = state.findActiveJob();
      if (active != null && active.type() == JobType.BATCH) {
        long lastUs =
            IntStream.range(0, active.count())
                .mapToLong(slot -> completedUsBySlot.getOrDefault(slot, History.NEVER))
                .max()
                .orElse(state.change().sendUs);
        completedUs = Math.min(completedUs, lastUs);
      }
    }
    return completedUs;
  }
}
