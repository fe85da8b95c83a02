package dev.tiller.bench.check;

import com.google.common.collect.Range;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.StopReason;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change's requirement that one slot runs a new task, until a later change supersedes it. */
public final class Expectation {
  public final TraceJob job;
  public final int slot;
  public final RequestRecord change;

  /** When the change was due or, if later, the first eligible worker or the dependencies were. */
  public final long scheduledUs;

  /** Whether the slot had a task of another revision. */
  public boolean replacement;

  /** The slot's last task before this expectation's own. */
  @Nullable Run predecessor;

  /** How often the job had been deleted before. Its versions start again after each deletion. */
  int deletionCount;

  /** The tasks that fulfilled it, in order of start. All but the first are restarts. */
  public final List<TaskRecord> tasks = new ArrayList<>(1);

  /** When the superseding change was first sent. */
  public long supersededUs = History.NEVER;

  /** The superseding change, and what it expects of the slot unless it removed the slot. */
  public @Nullable RequestRecord supersedingChange;

  public @Nullable Expectation successor;

  /** When the last of the job's dependencies completed. */
  public long dependenciesMetUs = Long.MIN_VALUE;

  /**
   * No worker is eligible or, once the history is checked, had capacity even by preemption: at the
   * end or, if it was superseded, during its wait.
   */
  public boolean blocked;

  /** No change asked for it: it stands for one task in an extra slot. */
  public boolean extra;

  /** An empty slot of the job holds back the stop of its task, or of the task that it replaces. */
  public boolean deferred;

  /** Its task ended with its worker, and the lease had not run out when the run ended. */
  public boolean leased;

  /** The slot already ran an identical task, so it did not wait for a start. */
  public boolean inherited;

  /** The times at which the job's count may have excluded the slot, although it had a task. */
  List<Range<Long>> surplusIntervalsUs = List.of();

  /** The rollout had failed, so the slot got a task of the stable revision instead. */
  public boolean substituted;

  Expectation(TraceJob job, int slot, RequestRecord change, long scheduledUs, boolean replacement) {
    this.job = job;
    this.slot = slot;
    this.change = change;
    this.scheduledUs = scheduledUs;
    this.replacement = replacement;
  }

  public boolean isSuperseded() {
    return supersededUs != History.NEVER;
  }

  public long getFirstStartUs() {
    return tasks.isEmpty() ? History.NEVER : tasks.getFirst().startUs;
  }

  /** Whether the slot must have a task but has none. A task that exits may stay ended. */
  public boolean lacksTask() {
    return !isSuperseded()
        && !awaitsDependency()
        && !extra
        && !deferred
        && !leased
        && (tasks.isEmpty() || !(tasks.getLast().isRunning() || tasks.getLast().hasExited()));
  }

  public boolean awaitsDependency() {
    return dependenciesMetUs == History.NEVER;
  }

  /** Whether a task is running although a later change has removed or replaced it. */
  public boolean hasObsoleteTask() {
    return isSuperseded() && !deferred && hasRunningTask();
  }

  public boolean hasExtraTask() {
    return extra && hasRunningTask();
  }

  boolean hasRunningTask() {
    return !tasks.isEmpty() && tasks.getLast().isRunning();
  }

  /** Whether the slot needed a task and had none at some time in the interval. */
  boolean wasWaiting(long fromUs, long toUs) {
    if (extra) {
      return false;
    }
    long sinceUs = Math.max(change.sendUs, dependenciesMetUs);
    for (TaskRecord task : tasks) {
      if (sinceUs <= toUs && task.startUs >= fromUs) {
        return true;
      }
      sinceUs = isBatch() && task.reason == StopReason.COMPLETED ? History.NEVER : task.stopUs;
    }
    return sinceUs <= Math.min(toUs, supersededUs) && supersededUs >= fromUs;
  }

  boolean isBatch() {
    return job.type() == JobType.BATCH;
  }

  @Override
  public String toString() {
    return "job=%s slot=%d revision=%d line=%d"
        .formatted(job.id(), slot, job.revision(), change.line);
  }

  void addSurplusInterval(long fromUs, long toUs) {
    if (surplusIntervalsUs.isEmpty()) {
      surplusIntervalsUs = new ArrayList<>(1);
    }
    surplusIntervalsUs.add(Range.closed(fromUs, Math.max(fromUs, toUs)));
  }
}
