package dev.tiller.core.state.scrub;

import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A broken invariant among the primary records of one job. */
public record JobDamage(Kind kind, String detail) {
  /** Which invariant is broken. */
  public enum Kind {
    MISSING_JOB,
    MISSING_SPEC,
    MISSING_WORKER,
    DUPLICATE_TASK
  }

  /** Returns the first damage of {@code job}, or null if it has none or is quarantined. */
  public static @Nullable JobDamage findDamage(ClusterState state, JobState job) {
    return findDamage(state, job, job.slots().toList());
  }

  /** Checks only the job's own records and {@code slots}. */
  static @Nullable JobDamage findDamage(ClusterState state, JobState job, List<Slot> slots) {
    if (!job.record().getQuarantineReason().isEmpty()) {
      return null;
    }
    if (job.record().getVersion() == 0 && !job.record().getPurged()) {
      return new JobDamage(
          Kind.MISSING_JOB, "slotCount=%d slots have no job record".formatted(job.slots().size()));
    }
    if (!job.record().getPurged() && !job.isVisible()) {
      return new JobDamage(
          Kind.MISSING_SPEC,
          "the spec of version=%d is missing".formatted(job.record().getVersion()));
    }
    for (Slot slot : slots) {
      for (Task task : Slots.getLiveTasks(slot)) {
        if (!hasWorker(state, task)) {
          return new JobDamage(
              Kind.MISSING_WORKER,
              "taskId=%d is on workerId=%d, whose record or incarnation is missing"
                  .formatted(task.getId(), task.getWorkerId()));
        }
        if (!Slots.isStopping(task) && task.getId() != slot.getTask().getId()) {
          return new JobDamage(
              Kind.DUPLICATE_TASK,
              "slot=%d has taskId=%d beside taskId=%d"
                  .formatted(slot.getIndex(), task.getId(), slot.getTask().getId()));
        }
      }
    }
    return null;
  }

  /** Returns whether the incarnation that holds {@code task} is on record. */
  public static boolean hasWorker(ClusterState state, Task task) {
    WorkerState worker = state.findWorker(task.getWorkerId());
    return worker != null
        && (worker.incarnation() == task.getIncarnation()
            || worker.worker().getRetiredIncarnationsList().stream()
                .anyMatch(retired -> retired.getIncarnation() == task.getIncarnation()));
  }
}
