package dev.tiller.core.jobs;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Downloads;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.model.Slots;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rules for the download that precedes the stop of an available task, in an update or a drain.
 * See journal/download-before-stop.md.
 */
public final class SlotDownloads {
  /** No change of another worker than its task's wakes a slot. */
  static final int POLL_INTERVAL_MILLIS = 1_000;

  /** A failed download moves to another worker this often, in case its worker was the cause. */
  private static final int MAX_FAILED_WORKER_COUNT = 2;

  private SlotDownloads() {}

  /** Returns the flags of the slot's download. {@code flags} are its other ones. */
  static long classifyDownload(ClusterState state, JobGoal goal, Slot slot, long flags) {
    boolean isDraining = SlotFlag.DRAINING.isIn(flags);
    boolean isLeaving = isDraining || SlotFlag.OUTDATED.isIn(flags);
    if (!isLeaving
        || !SlotFlag.REGULAR.isIn(flags)
        || !needsDownload(state, goal, slot, isDraining)) {
      return SlotFlag.DOWNLOADED.maskIf(isLeaving)
          | SlotFlag.DOWNLOAD_OBSOLETE.maskIf(
              slot.hasDownload() && slot.hasTask() && !Slots.isStopping(slot.getTask()));
    }
    SlotDownload download = slot.getDownload();
    if (!isCurrent(slot, getNextVersion(goal, slot, isDraining))
        || (download.hasWorkerId() && !isWorkerUsable(state, slot, isDraining))) {
      return SlotFlag.DOWNLOAD_DUE.mask;
    } else if (download.getStatus() == SlotDownload.Status.FINISHED) {
      return SlotFlag.DOWNLOADED.mask;
    } else if (download.getStatus() != SlotDownload.Status.FAILED) {
      return SlotFlag.DOWNLOADING.mask;
    }
    boolean triesOtherWorker =
        mayChangeWorker(goal, slot)
            && download.getFailedWorkerIdsCount() < MAX_FAILED_WORKER_COUNT
            && !download.getFailedWorkerIdsList().contains(download.getWorkerId());
    return triesOtherWorker
        ? SlotFlag.DOWNLOAD_DUE.mask
        : SlotFlag.DOWNLOADING.mask | SlotFlag.DOWNLOAD_FAILED.mask;
  }

  private static boolean needsDownload(
      ClusterState state, JobGoal goal, Slot slot, boolean isDraining) {
    JobSpec next = getNextVersion(goal, slot, isDraining).getSpec();
    if (!Downloads.hasDownloads(next.getTask()) || !FeatureLevels.hasLevel4(state)) {
      return false;
    } else if (isDraining) {
      return mayChangeWorker(goal, slot);
    }
    WorkerState worker = Objects.requireNonNull(state.findWorker(slot.getTask().getWorkerId()));
    JobSpec running =
        Objects.requireNonNull(goal.job().findRevision(slot.getTask().getRevision())).getSpec();
    return goal.job().record().getRollout().getStatus() != Rollout.Status.FAILED
        && canPrefetch(worker)
        && !(Downloads.containsDownloads(running.getTask(), next.getTask())
            && Fit.matchesPlacement(worker, JobSpecs.getEffectivePlacement(next)));
  }

  private static boolean isWorkerUsable(ClusterState state, Slot slot, boolean isDraining) {
    WorkerState worker = state.findWorker(slot.getDownload().getWorkerId());
    if (worker == null || !canPrefetch(worker)) {
      return false;
    }
    return worker.id() == slot.getTask().getWorkerId() ? !isDraining : Fit.isPlaceable(worker);
  }

  /** Returns the version that {@code slot} starts once its task has stopped. */
  static JobVersion getNextVersion(JobGoal goal, Slot slot, boolean isDraining) {
    return isDraining && goal.isHeld() && !goal.desiresTarget(slot) ? goal.stable() : goal.target();
  }

  static boolean isCurrent(Slot slot, JobVersion nextVersion) {
    return slot.hasDownload() && slot.getDownload().getRevision() == nextVersion.getRevision();
  }

  static boolean mayChangeWorker(JobGoal goal, Slot slot) {
    return !goal.strategy().hasSlotPerWorker() && !goal.isPinned(slot);
  }

  static boolean canPrefetch(WorkerState worker) {
    return worker.findAttribute(Capabilities.ATTRIBUTE_PREFIX + Capabilities.PREFETCH) != null;
  }

  /** Returns the first slot whose download has a detail, or null. */
  public static @Nullable Slot findFailure(JobState job, SlotTable table) {
    return IntStream.concat(
            table.streamIndexes(SlotFlag.DOWNLOAD_FAILED),
            table.streamIndexes(SlotFlag.DOWNLOADING))
        .mapToObj(job.slots()::get)
        .filter(slot -> slot != null && !slot.getDownload().getDetail().isEmpty())
        .findFirst()
        .orElse(null);
  }

  /** Returns null if no task's stop waits for a download. */
  public static @Nullable String describeWait(SlotTable table) {
    int count = table.getCount(SlotFlag.DOWNLOADING);
    return count == 0
        ? null
        : "downloading for the next task of %d %s".formatted(count, count == 1 ? "slot" : "slots");
  }
}
