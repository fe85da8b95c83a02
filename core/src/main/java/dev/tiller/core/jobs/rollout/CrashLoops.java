package dev.tiller.core.jobs.rollout;

import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.jobs.JobStrategy;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.state.JobState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Finds the slots of a service or system job whose tasks keep failing. */
public final class CrashLoops {
  private static final int MIN_FAILURE_COUNT = 3;

  /** {@code summary} quotes no text from the task that ended as {@code lastEnd}. */
  public record Reason(String summary, TaskEnd lastEnd) {}

  private CrashLoops() {}

  /** Visits the job's slots, unless all are healthy. */
  public static boolean isCrashLooping(JobState job) {
    return !findSlots(job).isEmpty();
  }

  /** Returns null if no slot keeps failing. */
  public static @Nullable Reason findReason(JobState job) {
    List<Slot> slots = findSlots(job);
    if (slots.isEmpty()) {
      return null;
    }
    Slot slot = slots.getFirst();
    TaskEnd end = slot.getLastEnd();
    return new Reason(
        "%s%s: slot %d has failed %d times in a row%s, last task %d as %s%s"
            .formatted(
                slots.size(),
                slots.size() == 1 ? " slot keeps failing" : " slots keep failing",
                slot.getIndex(),
                slot.getFailureCount(),
                isAbandoned(job, slot) ? " and is given up" : "",
                end.getTaskId(),
                end.getReason().name().toLowerCase(Locale.ROOT),
                Slots.formatExitCode(end)),
        end);
  }

  private static List<Slot> findSlots(JobState job) {
    if (job.getSummary().healthyCount() == job.slots().size()
        || !job.isVisible()
        || job.record().getStopped()
        || JobStrategy.forType(job.getSpec().getType()).runsToCompletion()) {
      return List.of();
    }
    List<Slot> slots = new ArrayList<>();
    job.slots()
        .forEach(slot -> {
          if (!slot.getTask().getHealthy()
              && isInUse(job, slot.getLastEnd().getRevision())
              && (slot.getFailureCount() >= MIN_FAILURE_COUNT || isAbandoned(job, slot))) {
            slots.add(slot);
          }
        });
    return slots;
  }

  /** Once a rollout has succeeded, no task of an earlier revision starts again. */
  private static boolean isInUse(JobState job, long revision) {
    return revision == job.getCurrentVersion().getRevision()
        || job.record().getRollout().getStatus() != Rollout.Status.SUCCEEDED;
  }

  private static boolean isAbandoned(JobState job, Slot slot) {
    return !slot.hasTask() && TaskEnds.hasExhaustedAttempts(job, slot);
  }
}
