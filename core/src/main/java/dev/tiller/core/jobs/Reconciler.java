package dev.tiller.core.jobs;

import static dev.tiller.core.jobs.SlotClassifier.UPDATE_FLAGS;
import static dev.tiller.core.jobs.SlotFlag.STABLE_VACANCY;

import dev.tiller.core.controller.queue.BulkWindow;
import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.decision.BatchOutcomes;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.counted.MoveDestinations;
import dev.tiller.core.jobs.perworker.SystemVolumes;
import dev.tiller.core.jobs.repair.JobRepair;
import dev.tiller.core.jobs.rollout.AvailabilityBudget;
import dev.tiller.core.jobs.schedule.Dependencies;
import dev.tiller.core.jobs.schedule.Templates;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.placement.PlacementRequests;
import dev.tiller.core.placement.Placer;
import dev.tiller.core.placement.WorkerRequest;
import dev.tiller.core.placement.search.Moves;
import dev.tiller.core.state.JobState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves one job towards its spec in bounded passes. A pass classifies the slots that changed, gets
 * a {@link JobDecision}, and executes its actions. Choosing workers for empty slots is left to the
 * {@link Placer}.
 */
public final class Reconciler {
  private static final int CLASSIFICATION_WORK_PER_PASS = Work.MILLISECOND / 3;

  /** A job at rest keeps its table if building that again would cost more than this. */
  private static final int MAX_REBUILD_WORK = 128;

  /** A job with more slots than this left to change is bulk work. */
  private static final int MAX_SMALL_CHANGE_COUNT = 512;

  /** A job with one of these waits for another slot, or for a worker's return. */
  private static final long WAITING_FLAGS =
      SlotFlag.createMask(
          SlotFlag.OUTDATED,
          SlotFlag.DRAINING,
          SlotFlag.MISPLACED,
          SlotFlag.UNBALANCED,
          SlotFlag.SURPLUS_AVAILABLE,
          SlotFlag.SURPLUS_EXTRA,
          SlotFlag.UPDATE_BLOCKED,
          SlotFlag.RESTART_DUE,
          SlotFlag.UNREPORTED,
          SlotFlag.UNREACHABLE);

  private static final List<SlotFlag> CHANGE_FLAGS =
      List.of(
          SlotFlag.SIGNAL_DUE,
          SlotFlag.SURPLUS,
          SlotFlag.SURPLUS_AVAILABLE,
          SlotFlag.SURPLUS_EXTRA,
          SlotFlag.EVICTED,
          SlotFlag.OBSOLETE,
          SlotFlag.OUTDATED_UNAVAILABLE,
          SlotFlag.OUTDATED,
          SlotFlag.DRAINING,
          SlotFlag.MISPLACED,
          SlotFlag.UNBALANCED,
          SlotFlag.REPLACEABLE,
          SlotFlag.BACKING_OFF);

  private final ProposedState proposed;
  private final JobQueue queue;
  private final PlacementRequests placements;
  private final TrackedJobs trackedJobs;
  private final WorkerWatcher workerWatcher;
  private final FinishedJobs finishedJobs;
  private final BulkWindow bulkWindow;
  private final HeldJobs heldJobs;
  private final ClusterResourceQueue resourceQueue;

  public Reconciler(
      ProposedState proposed,
      JobQueue queue,
      PlacementRequests placements,
      TrackedJobs trackedJobs,
      WorkerWatcher workerWatcher,
      FinishedJobs finishedJobs,
      BulkWindow bulkWindow,
      HeldJobs heldJobs,
      ClusterResourceQueue resourceQueue) {
    this.resourceQueue = resourceQueue;
    this.heldJobs = heldJobs;
    this.proposed = proposed;
    this.queue = queue;
    this.placements = placements;
    this.trackedJobs = trackedJobs;
    this.workerWatcher = workerWatcher;
    this.finishedJobs = finishedJobs;
    this.bulkWindow = bulkWindow;
  }

  /** Takes one pass over the job, and queues it again if that was not enough. */
  public void reconcileJob(String name) {
    JobState job = proposed.getState().findJob(name);
    if (job == null || job.record().getFinishedAtMs() == 0) {
      proposed.runShared(() -> finishedJobs.removeJob(name));
    }
    if (job == null) {
      forgetJob(name);
    } else if (!job.record().getQuarantineReason().isEmpty()) {
      forgetJob(name);
      JobRepair.advanceStops(proposed, queue, job);
    } else if (!job.record().getPurged() && !job.isVisible()) {
      JobRepair.repairJob(proposed, job);
      queue.markDirty(name);
    } else if (!job.record().getPurged() && job.record().getFinishedAtMs() != 0) {
      forgetJob(name);
      proposed.runShared(() -> finishedJobs.addJob(job));
    } else {
      JobGoal goal = createGoal(job);
      reconcileSlots(goal, trackJob(goal));
    }
  }

  /**
   * Claims capacity for a system job that a command has just started. Its first pass waits for its
   * flow's turn, and other flows could fill its workers meanwhile.
   */
  void announceSystemJob(JobState job) {
    String name = job.name();
    JobGoal goal = JobGoal.of(job);
    if (goal.active() && job.record().getQuarantineReason().isEmpty() && !heldJobs.isJobHeld(job)) {
      placements.setSystemJob(name, goal.getSpec());
      placements.announceRequest(name, goal.getSpec(), 0);
      // The rollback also takes the job out of the queue, so no pass would end the claim.
      proposed.addUndoAction(() -> {
        placements.setSystemJob(name, null);
        placements.setRequests(name, List.of());
      });
    }
  }

  /** All partitions share the counted resources, so only a serial step takes any. */
  private JobGoal createGoal(JobState job) {
    JobGoal goal = JobGoal.of(job);
    if (!goal.needsClusterResources()) {
      leaveResourceQueue(job.name());
      return goal;
    }
    proposed.requireSerial();
    return resourceQueue.addUsableUnits(goal);
  }

  private void leaveResourceQueue(String name) {
    if (resourceQueue.containsJob(name)) {
      proposed.requireSerial();
      resourceQueue.removeJob(name);
    }
  }

  /** Drops all that is remembered of the job, other than its place in the queue. */
  void forgetJob(String name) {
    leaveResourceQueue(name);
    untrackJob(name);
    queue.cancelTimers(name);
    placements.setSystemJob(name, null);
    placements.setRequests(name, List.of());
  }

  /** Implements {@link Placer.Client#fillSlots}. */
  public List<WorkerRequest> fillSlots(String name, long revision, List<Integer> workerIds) {
    JobState job = proposed.getState().findJob(name);
    JobGoal goal = job == null ? null : createGoal(job);
    if (goal == null
        || !goal.active()
        || !goal.job().record().getQuarantineReason().isEmpty()
        || holdJob(goal)) {
      return List.of();
    }
    if (SystemVolumes.moveVolumes(proposed, goal, () -> workerIds.stream().mapToInt(id -> id))) {
      queue.markDirty(name);
      return List.of();
    }
    TrackedJob tracked = trackJob(goal);
    SlotTable table = tracked.table;
    boolean current = refreshTable(goal, tracked);
    SlotClassifier classifier = createClassifier(goal, tracked);
    var edit = new JobEdit(proposed, goal, tracked, placements);
    var filler = new VacancyFiller(proposed, queue, goal, tracked, edit);
    Vacancies vacancies =
        revision == goal.stable().getRevision() && revision != goal.target().getRevision()
            ? Vacancies.ofStable(goal, table)
            : Vacancies.ofTarget(goal, table);
    if (goal.strategy().hasSlotPerWorker()) {
      filler.fillWorkerSlots(classifier, vacancies, workerIds);
    } else if (goal.getSpec().getGang()) {
      filler.fillGang(workerIds);
    } else {
      // Only a current table tells which extra slots are needed.
      int indexLimit = current ? Integer.MAX_VALUE : goal.getSpec().getCount();
      filler.fillVacancies(classifier, vacancies, workerIds, indexLimit);
    }
    proposed.addWork(classifier.getWork());
    JobGoal edited = commitEdit(goal, edit);
    if (!refreshTable(edited, tracked)) {
      continueLater(edited, table);
    } else {
      updateBlockedReason(edited, table);
      queue.setLarge(name, isLarge(edited, table));
      if (filler.hasChangedFacts()) {
        schedulePass(name, findNextDelayMillis(edited, tracked, /* mayStart= */ true));
      }
      untrackIfAtRest(edited, tracked);
    }
    return WorkerRequests.createRequests(proposed, edited, tracked);
  }

  private void reconcileSlots(JobGoal goal, TrackedJob tracked) {
    String name = goal.job().name();
    if (!refreshTable(goal, tracked)) {
      continueLater(goal, tracked.table);
      return;
    }
    boolean mayStart = goal.active() && !holdJob(goal);
    if (mayStart
        && SystemVolumes.moveVolumes(
            proposed,
            goal,
            () ->
                tracked
                    .table
                    .streamIndexes(SlotFlag.LOCAL_VACANCY)
                    .limit(JobEdit.MAX_SLOT_COUNT))) {
      queue.markDirty(name);
      return;
    }
    JobDecision decision =
        JobDecision.decide(collectFacts(goal, tracked, mayStart), tracked.timers);
    setTimers(tracked, decision.timers());
    JobGoal edited = goal;
    long delayMillis = decision.delayMillis();
    if (!decision.actions().isEmpty()) {
      var edit = new JobEdit(proposed, goal, tracked, placements);
      var filler = new VacancyFiller(proposed, queue, goal, tracked, edit);
      new ActionExecutor(proposed, goal, tracked, edit, filler, placements)
          .executeActions(decision.actions());
      if (decision.actions().getFirst() instanceof JobAction.RolloutAction) {
        // The next decision sets again the timers that the job still needs.
        queue.cancelTimers(name);
        reconcileJob(name);
        return;
      }
      delayMillis = edit.isFull() ? 0 : delayMillis;
      edited = commitEdit(goal, edit);
      if (filler.hasChangedFacts()) {
        if (!refreshTable(edited, tracked)) {
          continueLater(goal, tracked.table);
          return;
        }
        delayMillis = Math.min(delayMillis, findNextDelayMillis(edited, tracked, mayStart));
      }
    }
    queue.setLarge(name, isLarge(edited, tracked.table));
    schedulePass(name, delayMillis);
    finishPass(edited, tracked);
  }

  /**
   * No report need follow an edit or a refusal, although it changes the facts. So the job is
   * decided again, and needs another pass at once if that decision has actions.
   */
  private long findNextDelayMillis(JobGoal goal, TrackedJob tracked, boolean mayStart) {
    JobDecision decision =
        JobDecision.decide(collectFacts(goal, tracked, mayStart), tracked.timers);
    if (!decision.actions().isEmpty()) {
      return 0;
    }
    setTimers(tracked, decision.timers());
    return decision.delayMillis();
  }

  private void schedulePass(String name, long delayMillis) {
    if (delayMillis == 0) {
      queue.markDirty(name);
    } else if (delayMillis != JobDecision.NEVER) {
      queue.markDirtyAfter(name, delayMillis);
    }
  }

  private JobFacts collectFacts(JobGoal goal, TrackedJob tracked, boolean mayStart) {
    boolean mayStop = !(goal.active() && workerWatcher.hasPendingChanges(tracked));
    if (!mayStop) {
      proposed.runShared(() -> workerWatcher.deferJob(goal.job().name()));
    }
    return new JobFacts(
        goal,
        tracked.table,
        proposed.getState(),
        proposed.getNowNanos(),
        proposed.getWallMillis(),
        mayStart,
        mayStop,
        mayStart && mayStop ? findUpdateMoves(goal, tracked) : null,
        tracked.destinations,
        proposed::addWork);
  }

  @SuppressWarnings("ReferenceEquality")
  private void setTimers(TrackedJob tracked, JobTimers timers) {
    JobTimers previous = tracked.timers;
    if (timers != previous) {
      tracked.timers = timers;
      proposed.addUndoAction(() -> tracked.timers = previous);
    }
  }

  private void finishPass(JobGoal goal, TrackedJob tracked) {
    String name = goal.job().name();
    SlotTable table = tracked.table;
    long delayMillis = table.getDelayMillis(proposed.getNowNanos());
    if (delayMillis != Long.MAX_VALUE && table.getCount(SlotFlag.BACKING_OFF) > 0) {
      queue.markRestartAfter(name, delayMillis);
    } else if (delayMillis != Long.MAX_VALUE) {
      queue.markDirtyAfter(name, delayMillis);
    }
    if (tracked.hasMoves
        && !table.hasAny(UPDATE_FLAGS)
        && goal.job().record().getRebalanceSequence() == 0) {
      tracked.hasMoves = false;
      placements.forgetMoves(name);
    }
    untrackIfAtRest(goal, tracked);
    if (!goal.active()) {
      placements.setRequests(name, List.of());
      reconcileInactiveJob(goal.job(), table);
    } else if (isEmptyChild(goal, table)) {
      finishJob(goal.job(), true, "the count is 0, so no slot has completed");
    } else if (isBatchEnded(goal, table)) {
      finishJob(goal.job(), table.getCount(SlotFlag.ABANDONED) > 0, "");
    } else {
      updateBlockedReason(goal, table);

      requestWorkers(goal, tracked);
    }
  }

  private void untrackIfAtRest(JobGoal goal, TrackedJob tracked) {
    Job record = goal.job().record();
    SlotTable table = tracked.table;
    boolean waits =
        goal.active()
            && (table.hasAny(WAITING_FLAGS)
                || table.getExtraCount() > 0
                || record.getRebalanceSequence() != 0
                || (record.hasRollout()
                    && record.getRollout().getStatus() != Rollout.Status.SUCCEEDED));
    if (!waits
        && table.countVacancies() == 0
        && table.getDelayMillis(proposed.getNowNanos()) == Long.MAX_VALUE
        && !(goal.active() && goal.strategy().hasSlotPerWorker())
        && goal.job().slots().size() <= MAX_REBUILD_WORK / goal.estimateClassificationWork()) {
      untrackJob(goal.job().name());
    }
  }

  private void requestWorkers(JobGoal goal, TrackedJob tracked) {
    SlotTable table = tracked.table;
    boolean isHeld = holdJob(goal);
    if (!isHeld && table.getCount(SlotFlag.LOCAL_VACANCY) > 0 && Vacancies.hasAny(goal, table)) {
      announceRequest(goal, table);
    } else {
      placements.setRequests(
          goal.job().name(),
          isHeld ? List.of() : WorkerRequests.createRequests(proposed, goal, tracked));
    }
  }

  private void announceRequest(JobGoal goal, SlotTable table) {
    JobSpec spec = table.hasAny(STABLE_VACANCY.mask) ? goal.stable().getSpec() : goal.getSpec();
    placements.announceRequest(goal.job().name(), spec, Vacancies.countStartable(goal, table));
  }

  private void reconcileInactiveJob(JobState job, SlotTable table) {
    Job record = job.record();
    boolean idle = !table.hasAny(SlotFlag.LIVE.mask | SlotFlag.SURPLUS.mask);
    if (record.getPurged()) {
      if (idle) {
        // The remaining slots have volumes, which a new job of this name will use.
        BatchOutcomes.recordOutcome(proposed, job);
        if (job.slots().size() == 0) {
          proposed.commitTransaction(
              JobWrite.newBuilder()
                  .setName(job.name())
                  .setDeleteJob(true)
                  .setDeletionUnreported(proposed.getState().getNamespaces().isFormerJob(job)));
        }
        forgetJob(job.name());
        proposed.runShared(() -> finishedJobs.removeJob(job.name()));
        queue.notifyWatchers(job.name());
      }
    } else if (record.getStopped()) {
      if (idle) {
        finishJob(job, false, "");
      }
    } else if (JobSpecs.isTemplate(job.getSpec())) {
      if (job.getSpec().hasSchedule()) {
        Templates.launchDueChild(
            proposed, queue, job, (child, reason) -> finishJob(child, true, reason));
      }
    } else if (idle) {
      String failure = Dependencies.checkDependencies(proposed, queue, job);
      if (failure != null) {
        finishJob(job, true, failure);
      }
    }
  }

  /** Such a child would hold up its template's launches and its dependents for ever. */
  private static boolean isEmptyChild(JobGoal goal, SlotTable table) {
    return goal.getSpec().getCount() == 0
        && goal.strategy().runsToCompletion()
        && table.getCount(SlotFlag.LIVE) == 0
        && JobSpecs.findTemplateName(goal.job().name()) != null;
  }

  private static boolean isBatchEnded(JobGoal goal, SlotTable table) {
    return goal.strategy().runsToCompletion()
        && goal.getSpec().getCount() > 0
        && table.getCount(SlotFlag.LIVE) == 0
        && (table.getCount(SlotFlag.COMPLETED) + table.getCount(SlotFlag.ABANDONED)
                == goal.getSpec().getCount()
            || (goal.getSpec().getGang() && table.getCount(SlotFlag.ABANDONED) > 0));
  }

  private void finishJob(JobState job, boolean failed, String reason) {
    writeRecord(
        job.name(),
        job.record().toBuilder()
            .setFinishedAtMs(proposed.getWallMillis())
            .setFailed(failed)
            .setBlockedReason(reason));
    forgetJob(job.name());
    JobState finished = getJob(job.name());
    proposed.runShared(() -> finishedJobs.addJob(finished));
    queue.notifyWatchers(job.name());
  }

  /** Returns false if the table needs another pass to become current. */
  private boolean refreshTable(JobGoal goal, TrackedJob tracked) {
    SlotClassifier classifier = createClassifier(goal, tracked);
    boolean isCurrent =
        AvailabilityBudget.refreshTable(
            goal, tracked.table, classifier, CLASSIFICATION_WORK_PER_PASS);
    proposed.addWork(classifier.getWork());
    return isCurrent;
  }

  private SlotClassifier createClassifier(JobGoal goal, TrackedJob tracked) {
    Job record = goal.job().record();
    if (goal.isRebalancing() || tracked.hasStaleMoves) {
      // A rebalance reads the other tasks of its workers.
      proposed.requireSerial();
    }
    if (tracked.hasStaleMoves) {
      tracked.hasStaleMoves = false;
      placements.forgetMoves(goal.job().name());
    }
    Moves moves =
        goal.isRebalancing() ? findMoves(goal, tracked, -record.getRebalanceSequence()) : null;
    if (!Objects.equals(moves, tracked.rebalanceMoves)) {
      tracked.rebalanceMoves = moves;
      tracked.destinations =
          moves == null
              ? null
              : new MoveDestinations(moves, proposed.getState().getLastTaskId(), proposed::addWork);
    }
    return SlotClassifier.create(
            proposed.getState(),
            goal,
            tracked.rebalanceMoves,
            proposed.getNowNanos(),
            proposed.getWallMillis())
        .setSkipsDownloads(proposed.isPreview());
  }

  /** Returns the tasks that an update must not replace in place, or null until they are known. */
  private @Nullable Moves findUpdateMoves(JobGoal goal, TrackedJob tracked) {
    // A job has one search for moves, which a second would cancel.
    if (goal.isRebalancing()) {
      return tracked.rebalanceMoves;
    }
    return goal.getSpec().getPlacement().getSpread().isEmpty()
            || goal.getSpec().getGang()
            || !goal.strategy().movesTasks()
            || !tracked.table.hasAny(UPDATE_FLAGS)
            || new AvailabilityBudget(goal, tracked.table).getRolloutAllowance() == 0
        ? Moves.NONE
        : findMoves(goal, tracked, goal.job().record().getRollout().getVersion());
  }

  private @Nullable Moves findMoves(JobGoal goal, TrackedJob tracked, long key) {
    tracked.hasMoves = true;
    return placements.findMoves(goal.job(), key);
  }

  /** While the job has vacancies, the hold or else their placement gives the reason. */
  private void updateBlockedReason(JobGoal goal, SlotTable table) {
    Job record = goal.job().record();
    String reason = WaitReasons.explainEmptySlots(goal.job(), table);
    boolean hasVacancies = Vacancies.hasAny(goal, table);
    String shortage = goal.needsClusterResources() ? resourceQueue.updateJob(goal, table) : "";
    if (!hasVacancies && !shortage.isEmpty()) {
      writeBlockedReason(goal.job(), shortage);
    } else if (!hasVacancies && !record.getBlockedReason().equals(reason)) {
      writeRecord(
          goal.job().name(), record.toBuilder().setBlockedReason(reason).clearWaitingSinceUs());
    } else if (hasVacancies && heldJobs.isClusterHeld()) {
      writeBlockedReason(goal.job(), WaitReasons.START_HOLD);
    }
  }

  private void writeBlockedReason(JobState job, String reason) {
    if (!job.record().getBlockedReason().equals(reason)) {
      writeRecord(
          job.name(),
          job.record().toBuilder()
              .setBlockedReason(reason)
              .setWaitingSinceUs(placements.assignWaitingSinceMicros(job.name())));
    }
  }

  private static boolean isLarge(JobGoal goal, SlotTable table) {
    int changeCount = Vacancies.countStartable(goal, table);
    for (int index = 0; index < CHANGE_FLAGS.size(); index++) {
      changeCount += table.getCount(CHANGE_FLAGS.get(index));
    }
    return changeCount > MAX_SMALL_CHANGE_COUNT;
  }

  /** Returns whether the active job may start no task now. If so, it gets a pass once it may. */
  private boolean holdJob(JobGoal goal) {
    boolean isHeld = heldJobs.isJobHeld(goal.job());
    if (isHeld) {
      proposed.requireSerial();
      heldJobs.addJob(getJob(goal.job().name()));
    }
    return isHeld;
  }

  private void continueLater(JobGoal goal, SlotTable table) {
    String name = goal.job().name();
    queue.setLarge(name, true);
    queue.markDirty(name);
    if (goal.active() && !holdJob(goal)) {
      announceRequest(goal, table);
    } else {
      placements.setRequests(name, List.of());
    }
  }

  private TrackedJob trackJob(JobGoal goal) {
    boolean system = goal.active() && goal.strategy().hasSlotPerWorker();
    placements.setSystemJob(goal.job().name(), system ? goal.getSpec() : null);
    return trackedJobs.trackJob(goal.job().name(), system, workerWatcher.getChangeCount());
  }

  private void untrackJob(String name) {
    TrackedJob tracked = trackedJobs.removeJob(name);
    if (tracked != null && tracked.hasMoves) {
      placements.forgetMoves(name);
    }
    queue.setLarge(name, false);
  }

  private JobGoal commitEdit(JobGoal goal, JobEdit edit) {
    if (edit.commitWrite()) {
      edit.getWrittenSlots().forEach(slot -> bulkWindow.recordOrder(slot.getTask().getId()));
    }
    return goal.withJob(getJob(goal.job().name()));
  }

  private void writeRecord(String name, Job.Builder record) {
    proposed.commitTransaction(JobWrite.newBuilder().setName(name).setJob(record));
  }

  private JobState getJob(String name) {
    return Objects.requireNonNull(proposed.getState().findJob(name), name);
  }
}
