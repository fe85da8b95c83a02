package dev.tiller.core.decision;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.JobState;

/** Tells the ended slots of a batch job's current run from those of earlier runs. */
public final class BatchRuns {
  /** Bounds the write of {@link #resumeOrFinish}. The reconciler deletes any larger number. */
  private static final int MAX_DELETED_SLOT_COUNT = 1024;

  /**
   * The slots without a live task, by the end of their last one.
   *
   * @param abandonedCount the part of {@code failedCount} that has no attempt left
   */
  public record EndCounts(int completedCount, int failedCount, int abandonedCount) {}

  private BatchRuns() {}

  /**
   * Counts the slots of the visible {@code job}. For a batch job, it visits them and counts only
   * the ends of the current revision below {@code count}. Other types have no abandonedCount.
   */
  public static EndCounts countEnds(JobState job) {
    JobSpec spec = job.getSpec();
    var summary = job.getSummary();
    if (spec.getType() != JobType.BATCH
        || (summary.completedCount() == 0 && !mayHaveFailedSlot(job))) {
      return new EndCounts(summary.completedCount(), summary.failedCount(), 0);
    }
    int indexLimit = JobSpecs.isTemplate(spec) ? 0 : spec.getCount();
    long revision = job.getCurrentVersion().getRevision();
    int completedCount = 0;
    int failedCount = 0;
    int abandonedCount = 0;
    for (Slot slot : job.slots().toList()) {
      if (slot.hasTask() || slot.getIndex() >= indexLimit) {
        continue;
      }
      if (EquivalentRevisions.isCompletion(job, slot.getLastEnd())) {
        completedCount++;
      } else if (slot.getLastEnd().getRevision() == revision
          && slot.getAttemptGeneration() == job.record().getAttemptGeneration()) {
        boolean isAbandoned = TaskEnds.hasExhaustedAttempts(job, slot);
        failedCount += isAbandoned || Slots.isFailure(slot.getLastEnd().getReason()) ? 1 : 0;
        abandonedCount += isAbandoned ? 1 : 0;
      }
    }
    return new EndCounts(completedCount, failedCount, abandonedCount);
  }

  /** Returns false only if {@link #countEnds} would count no failure. It visits no slot. */
  public static boolean mayHaveFailedSlot(JobState job) {
    return job.getSummary().failedCount() > 0 || TaskEnds.isAtMostOnce(job);
  }

  /**
   * Follows a change from {@code old} to {@code job}, if that was finished or waits for its
   * dependencies. If no slot is left to run, the job finishes at once, so that it needs neither
   * quota nor its dependencies. Otherwise it waits for its dependencies again.
   */
  public static void resumeOrFinish(ProposedState proposed, JobState old, JobState job) {
    JobSpec spec = job.getSpec();
    boolean isWaiting = spec.getDependsOnCount() > 0 && !job.record().getDependenciesMet();
    if (spec.getType() != JobType.BATCH
        || job.record().getStopped()
        || (old.record().getFinishedAtMs() == 0 && !isWaiting)) {
      return;
    }
    EndCounts ends = countEnds(job);
    Job.Builder record = job.record().toBuilder();
    JobWrite.Builder write = JobWrite.newBuilder().setName(job.name());
    // A job without slots never finishes.
    if (spec.getCount() == 0 || ends.completedCount() + ends.abandonedCount() < spec.getCount()) {
      if (record.getDependenciesMet()) {
        proposed.commitTransaction(write.setJob(record.clearDependenciesMet()));
      }
    } else if (job.getSummary().getLiveSlotCount() == 0 && deleteSurplusSlots(job, write)) {
      record
          .setDependenciesMet(spec.getDependsOnCount() > 0)
          .clearAwaitedChildren()
          .setFinishedAtMs(proposed.getWallMillis())
          .setFailed(ends.abandonedCount() > 0)
          .clearBlockedReason();
      proposed.commitTransaction(write.setJob(record));
    }
  }

  /** Returns false if the slots from {@code count} up are too many for {@code write}. */
  private static boolean deleteSurplusSlots(JobState job, JobWrite.Builder write) {
    int count = job.getSpec().getCount();
    for (Slot slot : job.slots().toList()) {
      if (slot.getIndex() < count
          || Volumes.hasOnlyVolume(slot)
          || EquivalentRevisions.isCompletion(job, slot.getLastEnd())) {
        continue;
      }
      if (write.getPutSlotsCount() + write.getDeletedSlotIndexesCount() == MAX_DELETED_SLOT_COUNT) {
        return false;
      } else if (slot.hasVolume()) {
        write.addPutSlots(Slot.newBuilder().setIndex(slot.getIndex()).setVolume(slot.getVolume()));
      } else {
        write.addDeletedSlotIndexes(slot.getIndex());
      }
    }
    return true;
  }
}
