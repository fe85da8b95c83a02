package dev.tiller.core.jobs;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.placement.PlacementRequests;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.placement.search.Moves;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Chooses the workers of downloads, which are those of the slots' next tasks. */
final class DownloadStarter {
  /** A planner's search for the next workers of some slots. */
  static final class Search {
    private final List<Slot> slots;
    private final long revision;
    private @Nullable List<Integer> workerIds;

    private Search(List<Slot> slots, long revision) {
      this.slots = slots;
      this.revision = revision;
    }
  }

  private final ProposedState proposed;
  private final JobGoal goal;
  private final TrackedJob tracked;
  private final JobEdit edit;
  private final PlacementRequests placements;

  DownloadStarter(
      ProposedState proposed,
      JobGoal goal,
      TrackedJob tracked,
      JobEdit edit,
      PlacementRequests placements) {
    this.proposed = proposed;
    this.goal = goal;
    this.tracked = tracked;
    this.edit = edit;
    this.placements = placements;
  }

  /** A slot that changes its worker gets its download in the pass after a planner's answer. */
  void startDownloads(List<Slot> slots, Moves updateMoves) {
    List<Slot> leavingSlots = new ArrayList<>();
    for (Slot slot : slots) {
      if (staysOnWorker(slot, updateMoves)) {
        edit.setDownload(slot, createDownload(slot).setWorkerId(slot.getTask().getWorkerId()));
      } else if (leavingSlots.isEmpty()
          || getVersion(slot).getRevision() == getVersion(leavingSlots.getFirst()).getRevision()) {
        leavingSlots.add(slot);
      }
    }
    if (!leavingSlots.isEmpty()) {
      startOnOtherWorkers(leavingSlots);
    }
  }

  private boolean staysOnWorker(Slot slot, Moves updateMoves) {
    WorkerState worker =
        Objects.requireNonNull(proposed.getState().findWorker(slot.getTask().getWorkerId()));
    JobSpec spec = getVersion(slot).getSpec();
    return !SlotDownloads.mayChangeWorker(goal, slot)
        || (listFailedWorkers(slot).isEmpty()
            && Fit.isPlaceable(worker)
            && !Fit.isFaulty(worker)
            && !updateMoves.contains(slot.getTask().getId())
            && Fit.matchesPlacement(worker, JobSpecs.getEffectivePlacement(spec))
            && Fit.hasCapacity(worker, spec.getTask().getResources(), slot));
  }

  private void startOnOtherWorkers(List<Slot> slots) {
    proposed.requireSerial();
    Search search = tracked.destinationSearch;
    JobVersion version = getVersion(slots.getFirst());
    if (search != null && search.workerIds == null) {
      return;
    }
    tracked.destinationSearch = null;
    boolean isAnswered = false;
    for (Slot slot : slots) {
      if (search != null
          && search.revision == version.getRevision()
          && search.slots.contains(slot)) {
        List<Integer> workerIds = Objects.requireNonNull(search.workerIds);
        int position = search.slots.indexOf(slot);
        startOnWorker(slot, position < workerIds.size() ? workerIds.get(position) : -1);
        isAnswered = true;
      }
    }
    if (!isAnswered) {
      startSearch(slots, version);
    }
  }

  private void startSearch(List<Slot> slots, JobVersion version) {
    JobSpec spec = version.getSpec();
    long rank = Ranks.createRank(spec.getPriority(), false, Ranks.NOT_WAITING);
    Evaluation.Builder evaluation =
        WaitingJob.createEvaluation(proposed, goal.job().name(), spec, rank)
            .setKind(Evaluation.Kind.DESTINATIONS)
            .setTaskCount(slots.size());
    for (Slot slot : slots) {
      evaluation
          .addLeavingWorkerIds(slot.getTask().getWorkerId())
          .addAllFailedWorkerIds(listFailedWorkers(slot));
    }
    var search = new Search(slots, version.getRevision());
    placements.requestPlan(evaluation, plan -> search.workerIds = plan.getWorkerIdsList());
    tracked.destinationSearch = search;
  }

  /**
   * Without a worker to ask, a failed download stays where it is. Any other slot's task stops
   * without one, because the capacity that its successor needs may only be freed by that stop.
   */
  private void startOnWorker(Slot slot, int workerId) {
    WorkerState worker = workerId < 0 ? null : proposed.getState().findWorker(workerId);
    SlotDownload.Builder download = createDownload(slot);
    if (worker != null && SlotDownloads.canPrefetch(worker)) {
      download.setWorkerId(workerId);
    } else if (hasNewFailure(slot)) {
      download
          .setWorkerId(slot.getDownload().getWorkerId())
          .setStatus(SlotDownload.Status.FAILED)
          .setDetail(slot.getDownload().getDetail());
    } else if (download.getFailedWorkerIdsCount() > 0 && mayReturnToOwnWorker(slot)) {
      download.setWorkerId(slot.getTask().getWorkerId());
    } else {
      download.setStatus(SlotDownload.Status.FINISHED);
    }
    edit.setDownload(slot, download);
  }

  private boolean mayReturnToOwnWorker(Slot slot) {
    return !tracked.table.hasFlag(slot.getIndex(), SlotFlag.DRAINING);
  }

  private SlotDownload.Builder createDownload(Slot slot) {
    return SlotDownload.newBuilder()
        .setRevision(getVersion(slot).getRevision())
        .addAllFailedWorkerIds(listFailedWorkers(slot));
  }

  private List<Integer> listFailedWorkers(Slot slot) {
    List<Integer> workerIds = new ArrayList<>();
    if (SlotDownloads.isCurrent(slot, getVersion(slot))) {
      workerIds.addAll(slot.getDownload().getFailedWorkerIdsList());
    }
    if (hasNewFailure(slot)) {
      workerIds.add(slot.getDownload().getWorkerId());
    }
    return workerIds;
  }

  private boolean hasNewFailure(Slot slot) {
    SlotDownload download = slot.getDownload();
    return SlotDownloads.isCurrent(slot, getVersion(slot))
        && download.getStatus() == SlotDownload.Status.FAILED
        && !download.getFailedWorkerIdsList().contains(download.getWorkerId());
  }

  private JobVersion getVersion(Slot slot) {
    return SlotDownloads.getNextVersion(
        goal, slot, tracked.table.hasFlag(slot.getIndex(), SlotFlag.DRAINING));
  }
}
