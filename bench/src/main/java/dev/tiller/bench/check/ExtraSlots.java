package dev.tiller.bench.check;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.tiller.bench.history.JobHistory;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.trace.TraceJob;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Attributes the tasks that a job started in slots from its count up. */
final class ExtraSlots {
  /** An extra task that stops this soon after a scale-up may have been told to before it. */
  private static final long ADOPTION_MARGIN_US = 1_000_000;

  private final ListMultimap<Long, JobHistory.State> statesByVersion;
  private final List<TaskRecord> tasksByStart;

  ExtraSlots(List<JobHistory.State> allStates, List<TaskRecord> tasksByStart) {
    this.tasksByStart = tasksByStart;
    boolean allowed =
        allStates.stream()
            .map(JobHistory.State::job)
            .anyMatch(job -> job != null && job.allowsExtraSlots());
    statesByVersion =
        Multimaps.index(
            allowed ? allStates : List.<JobHistory.State>of(), state -> state.change().version);
  }

  /**
   * Returns null unless {@code task} started in an extra slot. Then it returns the expectation of a
   * scale-up that adopted it, which is among {@code ofSlot}, or else a new one.
   */
  @Nullable Expectation findCause(TaskRecord task, List<Expectation> ofSlot, long clockErrorUs) {
    // Versions start again after a purge, so only the revision identifies the state.
    JobHistory.State placing =
        statesByVersion.get(task.jobVersion).reversed().stream()
            .filter(state -> state.change().sendUs <= task.startUs + clockErrorUs)
            .filter(state -> {
              TraceJob active = state.findActiveJob();
              return active != null && active.revision() == task.revision;
            })
            .findFirst()
            .orElse(null);
    TraceJob job = placing == null ? null : placing.job();
    if (placing == null || job == null || !job.allowsExtraSlots() || task.slot < job.count()) {
      return null;
    }
    Expectation next =
        ofSlot.stream()
            .filter(candidate -> candidate.change.line > placing.change().line)
            .findFirst()
            .orElse(null);
    if (next != null
        && next.tasks.isEmpty()
        && next.job.keepsTasksOf(job)
        && findLatestOrderUs(task) - ADOPTION_MARGIN_US > next.change.ackUs) {
      next.inherited = true;
      next.addSurplusInterval(task.startUs, next.change.ackUs);
      return next;
    }
    var extra = new Expectation(job, task.slot, placing.change(), task.startUs, false);
    extra.extra = true;
    return extra;
  }

  /** The order to stop precedes both the stop and the placement of the slot's next task. */
  private long findLatestOrderUs(TaskRecord task) {
    return tasksByStart.stream()
        .filter(other -> other.slot == task.slot && other.id > task.id)
        .mapToLong(successor -> successor.placedUs)
        .reduce(task.stopUs, Math::min);
  }
}
