package dev.tiller.bench.check;

import dev.tiller.bench.history.JobHistory;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.StopReason;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When each revision of a job may have failed its rollout. From then on it replaces no more tasks,
 * and new slots get the stable revision.
 */
final class FailedRollouts {
  private static final int MAX_FAILURE_COUNT = 3;

  private record SlotRevision(int slot, long revision) {}

  private final List<JobHistory.State> states;
  private final Map<Long, Long> failedUsByRevision = new HashMap<>(0);

  /** {@code tasks} are in order of start. */
  FailedRollouts(List<JobHistory.State> states, List<TaskRecord> tasks) {
    this.states = states;
    Map<SlotRevision, Integer> failureCounts = new HashMap<>(0);
    for (TaskRecord task : tasks) {
      if (task.reason == StopReason.FAILED
          && failureCounts.merge(new SlotRevision(task.slot, task.revision), 1, Integer::sum)
              == MAX_FAILURE_COUNT) {
        failedUsByRevision.merge(task.revision, task.stopUs, Math::min);
      }
    }
  }

  boolean hasFailed(TraceJob job, long timeUs) {
    Long failedUs = failedUsByRevision.get(job.revision());
    return job.type() != JobType.BATCH && failedUs != null && failedUs <= timeUs;
  }

  /**
   * Returns null unless {@code task} has an earlier revision, in a slot that was added to a failed
   * rollout. Then it returns an expectation of that revision, and inserts it into {@code ofSlot} if
   * it is new.
   *
   * @param sentCount how many of {@code ofSlot} were sent before the task started
   */
  @Nullable Expectation findSubstitute(
      TaskRecord task, List<Expectation> ofSlot, int sentCount, long clockErrorUs) {
    if (sentCount == 0) {
      return null;
    }
    Expectation current = ofSlot.get(sentCount - 1);
    if (current.substituted && ofSlot.get(sentCount - 2).job.revision() == task.revision) {
      return ofSlot.get(sentCount - 2);
    }
    if (current.replacement
        || !current.tasks.isEmpty()
        || task.revision == current.job.revision()
        || !hasFailed(current.job, task.startUs + 2 * clockErrorUs)) {
      return null;
    }
    for (JobHistory.State state : states.reversed()) {
      TraceJob stable = state.job();
      if (state.change().line < current.change.line
          && stable != null
          && stable.revision() == task.revision) {
        var substitute =
            new Expectation(stable, current.slot, current.change, current.scheduledUs, false);
        substitute.supersededUs = current.change.sendUs;
        substitute.supersedingChange = current.change;
        substitute.successor = current;
        current.replacement = true;
        current.substituted = true;
        ofSlot.add(sentCount - 1, substitute);
        return substitute;
      }
    }
    return null;
  }
}
