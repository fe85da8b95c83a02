package dev.tiller.core.jobs;

import dev.tiller.core.jobs.versions.AutomaticReverts;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.placement.search.Moves;
import java.util.List;

/** One change that a {@link JobDecision} asks for. {@link ActionExecutor} makes it. */
public sealed interface JobAction {
  /** The job has changed once it is made, so it is the only action of its decision. */
  sealed interface RolloutAction extends JobAction {}

  record WriteRecords(JobWrite write) implements RolloutAction {}

  /**
   * Reverts the job, or else marks its rollout. {@code cause} has the detail and the failed task.
   */
  record FailRollout(Rollout cause) implements RolloutAction {}

  /** See {@link AutomaticReverts#finishRevert}. */
  record FinishRevert() implements RolloutAction {}

  record EndShutdownDelays(Slot slot) implements JobAction {}

  record StopTask(Slot slot, StopReason reason) implements JobAction {}

  record DeleteSlot(Slot slot) implements JobAction {}

  record MarkExtraTask(Slot slot) implements JobAction {}

  /**
   * Stops the slot's task for the target revision, which starts on the same worker if {@code
   * mayStay} and it fits.
   */
  record UpdateTask(Slot slot, boolean mayStay) implements JobAction {}

  /**
   * Replaces the tasks of the first {@code maxCount} of {@code slots} whose successor fits their
   * worker.
   */
  record UpdateTasksInPlace(List<Slot> slots, int maxCount) implements JobAction {}

  /** Lets the worker of each slot's next task download for it. See {@link DownloadStarter}. */
  record StartDownloads(List<Slot> slots, Moves updateMoves) implements JobAction {}

  record CancelDownload(Slot slot) implements JobAction {}

  /** Gives a stopping task a successor on its worker, if that fits. */
  record AddSuccessor(Slot slot) implements JobAction {}

  /** Starts the vacancy {@code index} on its own worker, if it fits. */
  record StartOnOwnWorker(int index) implements JobAction {}

  /** Discards the moves of the job's rebalance, so that a planner searches again. */
  record DiscardMoves() implements JobAction {}

  record EndRebalance() implements JobAction {}
}
