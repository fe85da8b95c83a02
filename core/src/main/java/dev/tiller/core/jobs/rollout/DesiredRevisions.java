package dev.tiller.core.jobs.rollout;

import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.state.JobState;

/**
 * The only reader of {@code Slot.desired_revision}, and of what versions up to 0.3.0 stored
 * instead.
 */
public final class DesiredRevisions {
  private DesiredRevisions() {}

  /**
   * Returns whether {@code slot} runs {@code currentRevision}, which is the job's, or is to start
   * it.
   */
  public static boolean desiresCurrentRevision(JobState job, Slot slot, long currentRevision) {
    if (slot.hasTask() && !Slots.isStopping(slot.getTask())) {
      return slot.getTask().getRevision() == currentRevision;
    }
    return slot.getDesiredRevision() != 0
        ? slot.getDesiredRevision() == currentRevision
        : inferFromLastTask(job, slot, currentRevision);
  }

  /**
   * A slot keeps the revision of its newest task, unless a scale-down has removed it. Up to version
   * 0.3.0, an update left only its stop reason, and a return to the stable version only cleared the
   * failure count.
   */
  private static boolean inferFromLastTask(JobState job, Slot slot, long currentRevision) {
    if (slot.hasTask()) {
      StopReason reason = slot.getTask().getStopReason();
      return reason == StopReason.UPDATED
          || (slot.getTask().getRevision() == currentRevision && reason != StopReason.SCALED_DOWN);
    }
    TaskEnd end = slot.getLastEnd();
    boolean isRestored =
        slot.getRestoredRolloutVersion() != 0
            && slot.getRestoredRolloutVersion() == job.record().getRollout().getVersion()
            && slot.getFailureCount() == 0;
    return end.getReason() == StopReason.UPDATED
        || (end.getRevision() == currentRevision
            && !isRestored
            && end.getReason() != StopReason.SCALED_DOWN);
  }
}
