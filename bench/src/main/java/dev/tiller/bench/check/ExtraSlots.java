package dev.tiller.bench.check;

import dev.tiller.bench.history.JobHistory;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.trace.TraceJob;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Attributes the tasks that a job started in slots from its count up. */
final class ExtraSlots {
  /** An extra task that stops this soon after a scale-up may have been told to before it. */
  private static final long ADOPTION_MARGIN_US = 1_000_000;

  private final List<JobHistory.State> states;

  ExtraSlots(List<JobHistory.State> allStates) {
    boolean allowed =
        allStates.stream()
            .map(JobHistory.State::job)
            .anyMatch(job -> job != null && job.allowsExtraSlots());
    states = allowed ? allStates : List.of();
  }

  /**
   * Returns null unless {@code task} started in an extra slot. Then it returns the expectation of a
   * scale-up that adopted it, which is among {@code ofSlot}, or else a new one.
   */
  @Nullable Expectation findCause(TaskRecord task, List<Expectation> ofSlot, long clockErrorUs) {
    JobHistory.State placing =
        states.reversed().stream()
            .filter(state ->
                state.change().version == task.jobVersion
                    && state.change().sendUs <= task.startUs + clockErrorUs
                    && state.findActiveJob() != null)
            .findFirst()
            .orElse(null);
    TraceJob job = placing == null ? null : placing.job();
    if (placing == null
        || job == null
        || !job.allowsExtraSlots()
        || task.slot < job.count()
        || task.revision != job.revision()) {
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
        && task.stopUs - ADOPTION_MARGIN_US > next.change.ackUs) {
      next.inherited = true;
      return next;
    }
    var extra = new Expectation(job, task.slot, placing.change(), task.startUs, false);
    extra.extra = true;
    return extra;
  }
}
