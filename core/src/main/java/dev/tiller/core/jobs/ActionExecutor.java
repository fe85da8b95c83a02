package dev.tiller.core.jobs;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.jobs.versions.AutomaticReverts;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.placement.PlacementRequests;
import dev.tiller.core.placement.search.Moves;
import java.util.List;

/** Turns the actions of one {@link JobDecision} into writes to the proposed state. */
final class ActionExecutor {
  private final ProposedState proposed;
  private final JobGoal goal;
  private final TrackedJob tracked;
  private final JobEdit edit;
  private final VacancyFiller filler;
  private final PlacementRequests placements;

  ActionExecutor(
      ProposedState proposed,
      JobGoal goal,
      TrackedJob tracked,
      JobEdit edit,
      VacancyFiller filler,
      PlacementRequests placements) {
    this.placements = placements;
    this.proposed = proposed;
    this.goal = goal;
    this.tracked = tracked;
    this.edit = edit;
    this.filler = filler;
  }

  /** Executes {@code actions} in order, until the edit is full. The caller commits the edit. */
  void executeActions(List<JobAction> actions) {
    for (int position = 0; position < actions.size() && !edit.isFull(); position++) {
      executeAction(actions.get(position));
    }
  }

  private void executeAction(JobAction action) {
    switch (action) {
      case JobAction.WriteRecords(JobWrite write) -> proposed.commitTransaction(write.toBuilder());
      case JobAction.FailRollout(Rollout cause) -> failRollout(cause.toBuilder());
      case JobAction.FinishRevert() -> AutomaticReverts.finishRevert(proposed, goal.job());
      case JobAction.EndShutdownDelays(Slot slot) -> edit.endShutdownDelays(slot);
      case JobAction.StopTask(Slot slot, StopReason reason) -> {
        if (!edit.hasEdited(slot.getIndex())) {
          edit.stopTask(slot, reason);
        }
      }
      case JobAction.DeleteSlot(Slot slot) -> edit.deleteSlot(slot);
      case JobAction.MarkExtraTask(Slot slot) -> {
        if (!edit.hasEdited(slot.getIndex())) {
          edit.markExtraTask(slot);
        }
      }
      case JobAction.UpdateTask(Slot slot, boolean mayStay) -> {
        if (!mayStay || !edit.replaceTask(slot, goal.target())) {
          edit.vacateSlot(slot);
        }
      }
      case JobAction.UpdateTasksInPlace(List<Slot> slots, int maxCount) ->
          updateInPlace(slots, maxCount);
      case JobAction.StartDownloads(List<Slot> slots, Moves updateMoves) ->
          new DownloadStarter(proposed, goal, tracked, edit, placements)
              .startDownloads(
                  slots.stream().filter(slot -> !edit.hasEdited(slot.getIndex())).toList(),
                  updateMoves);
      case JobAction.CancelDownload(Slot slot) -> {
        if (!edit.hasEdited(slot.getIndex())) {
          edit.setDownload(slot, null);
        }
      }
      case JobAction.AddSuccessor(Slot slot) -> filler.addSuccessor(slot);
      case JobAction.StartOnOwnWorker(int index) -> filler.startOnOwnWorker(index);
      case JobAction.DiscardMoves() -> tracked.hasStaleMoves = true;
      case JobAction.EndRebalance() ->
          writeRecord(goal.job().record().toBuilder().clearRebalanceSequence());
    }
  }

  private void updateInPlace(List<Slot> slots, int maxCount) {
    int count = 0;
    for (int position = 0;
        position < slots.size() && count < maxCount && !edit.isFull();
        position++) {
      count += edit.replaceTask(slots.get(position), goal.target()) ? 1 : 0;
    }
  }

  private void failRollout(Rollout.Builder cause) {
    if (!AutomaticReverts.revertJob(proposed, goal.job(), cause)) {
      Job.Builder record = goal.job().record().toBuilder();
      record
          .getRolloutBuilder()
          .clearFailedTask()
          .clearFailedSlotIndex()
          .clearLastProgress()
          .mergeFrom(cause.build())
          .setStatus(Rollout.Status.FAILED);
      writeRecord(record);
    }
  }

  private void writeRecord(Job.Builder record) {
    proposed.commitTransaction(JobWrite.newBuilder().setName(goal.job().name()).setJob(record));
  }
}
