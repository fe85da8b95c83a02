package dev.tiller.core.jobs;

import static dev.tiller.core.jobs.SlotFlag.ABANDONED;
import static dev.tiller.core.jobs.SlotFlag.AWAITED;
import static dev.tiller.core.jobs.SlotFlag.BACKING_OFF;
import static dev.tiller.core.jobs.SlotFlag.CANARY_CANDIDATE;
import static dev.tiller.core.jobs.SlotFlag.COMPLETED;
import static dev.tiller.core.jobs.SlotFlag.DRAINING;
import static dev.tiller.core.jobs.SlotFlag.EVICTED;
import static dev.tiller.core.jobs.SlotFlag.FAILING;
import static dev.tiller.core.jobs.SlotFlag.HEALTHY_CANARY;
import static dev.tiller.core.jobs.SlotFlag.LIVE;
import static dev.tiller.core.jobs.SlotFlag.LOCAL_VACANCY;
import static dev.tiller.core.jobs.SlotFlag.MISPLACED;
import static dev.tiller.core.jobs.SlotFlag.MOVING;
import static dev.tiller.core.jobs.SlotFlag.OBSOLETE;
import static dev.tiller.core.jobs.SlotFlag.OUTDATED;
import static dev.tiller.core.jobs.SlotFlag.OUTDATED_UNAVAILABLE;
import static dev.tiller.core.jobs.SlotFlag.PRIOR_VACANCY;
import static dev.tiller.core.jobs.SlotFlag.REPLACEABLE;
import static dev.tiller.core.jobs.SlotFlag.RESTORED;
import static dev.tiller.core.jobs.SlotFlag.SIGNAL_DUE;
import static dev.tiller.core.jobs.SlotFlag.SILENT;
import static dev.tiller.core.jobs.SlotFlag.STABLE_VACANCY;
import static dev.tiller.core.jobs.SlotFlag.STARTING;
import static dev.tiller.core.jobs.SlotFlag.SURPLUS;
import static dev.tiller.core.jobs.SlotFlag.TARGET_VACANCY;
import static dev.tiller.core.jobs.SlotFlag.UNAVAILABLE;
import static dev.tiller.core.jobs.SlotFlag.UNBALANCED;
import static dev.tiller.core.jobs.SlotFlag.UNBALANCED_UNREACHABLE;
import static dev.tiller.core.jobs.SlotFlag.UNREACHABLE;
import static dev.tiller.core.jobs.SlotFlag.UPDATED;
import static dev.tiller.core.jobs.SlotFlag.UPDATE_BEGUN;
import static dev.tiller.core.jobs.SlotFlag.UPDATE_BLOCKED;
import static dev.tiller.core.jobs.SlotFlag.UPDATE_DEFERRED;
import static dev.tiller.core.jobs.SlotFlag.UPDATE_PENDING;

import dev.tiller.core.decision.EquivalentRevisions;
import dev.tiller.core.decision.FailedAttempts;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.JobStrategy.Departure;
import dev.tiller.core.jobs.counted.CountedClassifier;
import dev.tiller.core.jobs.perworker.PerWorkerClassifier;
import dev.tiller.core.jobs.rollout.CanaryHealth;
import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.Downloads;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.RestartPolicy;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.model.Worker;
import dev.tiller.core.placement.search.Moves;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.LongStops;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.IntTrie;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Computes the flags of one slot from one state. It reads no other slot of the job. */
public abstract class SlotClassifier {
  /** A rollout fails once one slot has failed this often in a row with the new revision. */
  protected static final int ROLLOUT_FAILURE_COUNT = 3;

  static final long UPDATE_FLAGS = SlotFlag.createMask(OUTDATED, OUTDATED_UNAVAILABLE);

  protected static final long REGULAR_ONLY_FLAGS =
      SlotFlag.createMask(
          UNAVAILABLE,
          STARTING,
          UPDATE_BEGUN,
          UPDATED,
          AWAITED,
          SILENT,
          COMPLETED,
          ABANDONED,
          CANARY_CANDIDATE,
          UPDATE_PENDING,
          UPDATE_DEFERRED,
          PRIOR_VACANCY,
          MOVING,
          SlotFlag.REPLACEMENT_SUSPENDED);

  /**
   * Everything that flags depend on, other than the slot, its worker, the counts and the time.
   *
   * @param rebalanceSequence not 0 once the moves of that rebalance are known
   */
  public record Inputs(
      boolean active,
      boolean purged,
      boolean stopForced,
      long targetRevision,
      List<Long> equivalentRevisions,
      long fallbackRevision,
      long stableRevision,
      boolean limitedToCanaries,
      boolean limitsUpdates,
      boolean retainsSlots,
      boolean needsManualPromotion,
      long rolloutVersion,
      boolean hasRolloutFailed,
      RestartPolicy restart,
      int attemptGeneration,
      long progressDeadlineMillis,
      boolean surgesAfterSilence,
      long rebalanceSequence,
      Moves moves) {}

  protected final ClusterState state;
  protected final JobGoal goal;
  protected final JobState job;
  protected final JobSpec spec;
  private final JobStrategy strategy;
  private final Moves moves;
  protected final Inputs inputs;
  private final long nowNanos;
  private final long wallMillis;
  protected final int workPerSlot;
  protected long work;
  private long delayMillis;
  private boolean skipsDownloads;

  /** {@code moves} are those of the job's rebalance, if they are known. */
  static SlotClassifier create(
      ClusterState state, JobGoal goal, @Nullable Moves moves, long nowNanos, long wallMillis) {
    return goal.strategy().hasSlotPerWorker()
        ? new PerWorkerClassifier(state, goal, nowNanos, wallMillis)
        : new CountedClassifier(state, goal, moves, nowNanos, wallMillis);
  }

  protected SlotClassifier(
      ClusterState state, JobGoal goal, @Nullable Moves moves, long nowNanos, long wallMillis) {
    this.state = state;
    this.goal = goal;
    this.job = goal.job();
    this.spec = goal.getSpec();
    this.strategy = goal.strategy();
    this.moves = moves == null ? Moves.NONE : moves;
    this.nowNanos = nowNanos;
    this.wallMillis = wallMillis;
    this.workPerSlot = goal.estimateClassificationWork();
    this.inputs =
        new Inputs(
            goal.active(),
            job.record().getPurged(),
            job.record().getStopForced(),
            goal.target().getRevision(),
            job.record().getEquivalentRevisionsList(),
            goal.fallback().getRevision(),
            goal.stable().getRevision(),
            goal.isLimitedToCanaries(),
            spec.getUpdate().getMaxParallel() > 0 || spec.getUpdate().getMaxSurge() > 0,
            strategy.hasSlotPerWorker() && goal.isTargetUnproven(),
            job.record().hasRollout()
                && !job.record().getRollout().getPromoted()
                && !spec.getUpdate().getAutoPromote(),
            job.record().getRollout().getVersion(),
            job.record().getRollout().getStatus() == Rollout.Status.FAILED,
            spec.getRestart(),
            job.record().getAttemptGeneration(),
            spec.getUpdate().getProgressDeadlineMs(),
            spec.getSurgeAfterMs() > 0 && goal.allowsExtraSlots(),
            moves == null ? 0 : job.record().getRebalanceSequence(),
            this.moves);
  }

  /** See {@link dev.tiller.core.decision.ProposedState#isPreview}. */
  SlotClassifier setSkipsDownloads(boolean skips) {
    skipsDownloads = skips;
    return this;
  }

  Inputs getInputs() {
    return inputs;
  }

  IntTrie<Slot> getSlots() {
    return job.slots();
  }

  /** Returns how many slots from index 0 up are regular, whatever the workers. */
  int getRegularCount() {
    return goal.active() ? spec.getCount() : 0;
  }

  /** Visits the index of each slot that a worker may add to the job. */
  void forEachWorkerSlot(IntConsumer action) {
    if (goal.active() && strategy.hasSlotPerWorker()) {
      state.getWorkers().forEachChangedKey(IntTrie.empty(), action);
    }
  }

  long getNowNanos() {
    return nowNanos;
  }

  /** Returns the {@link Work} of all classifications so far. */
  public long getWork() {
    return work;
  }

  /** Returns the time for which the last classification holds, or Long.MAX_VALUE. */
  long getDelayMillis() {
    return delayMillis;
  }

  final long classifySlot(int index, int extraCount) {
    work += workPerSlot;
    delayMillis = Long.MAX_VALUE;
    Slot slot = job.slots().get(index);
    long flags = slot != null && slot.hasTask() ? LIVE.mask | classifyShutdown(slot) : 0;
    if (!goal.active()) {
      return flags | SURPLUS.maskIf(slot != null && isRemovable(slot, inputs.purged()));
    } else if (slot != null) {
      flags |= classifyHealthRestart(slot);
      // Without another version, an extra slot runs the target only to cover for the canaries.
      boolean isCanary = isHealthyCanary(slot) && (goal.isHeld() || !goal.isExtra(index));
      flags |= isCanary ? HEALTHY_CANARY.mask | UPDATE_BEGUN.mask : 0;
      flags |=
          slot.hasTask() && goal.precedesLastStop(slot.getTask())
              ? SURPLUS.mask | OBSOLETE.mask
              : 0;
    }
    flags |= classifyByIndex(index, slot, extraCount);
    if (slot == null || skipsDownloads) {
      return flags;
    }
    flags |= SlotDownloads.classifyDownload(state, goal, slot, flags);
    if (SlotFlag.DOWNLOADING.isIn(flags)
        && Downloads.isOnOtherWorker(slot, slot.getTask().getWorkerId())) {
      delayMillis = Math.min(delayMillis, SlotDownloads.POLL_INTERVAL_MILLIS);
    }
    return flags;
  }

  /** Returns the flags that depend on whether the active job asks for the slot {@code index}. */
  protected abstract long classifyByIndex(int index, @Nullable Slot slot, int extraCount);

  protected boolean isHealthyCanary(@Nullable Slot slot) {
    return slot != null
        && inputs.needsManualPromotion()
        && CanaryHealth.isHealthyCanary(state, job, slot);
  }

  private long classifyHealthRestart(Slot slot) {
    Task task = slot.getTask();
    if (task.getCheckFailure() == CheckFailure.AT_THRESHOLD && !Slots.isStopping(task)) {
      WorkerState worker = state.findWorker(task.getWorkerId());
      return SlotFlag.RESTART_DUE.maskIf(worker != null && isReachable(worker, task));
    }
    long elapsedMillis = wallMillis - slot.getUnhealthyStopAtMs();
    return SlotFlag.RESTARTING.maskIf(
        slot.getUnhealthyStopAtMs() != 0
            && Math.abs(elapsedMillis) < inputs.progressDeadlineMillis()
            && !isOver(inputs.progressDeadlineMillis() - elapsedMillis));
  }

  protected boolean mayStayOnWorker(WorkerState worker, JobVersion version) {
    Placement placement = JobSpecs.getEffectivePlacement(version.getSpec());
    // Only constraints can exceed a limit of work.
    return (version.getRevision() == inputs.targetRevision()
            || placement.getConstraintsCount() == 0)
        ? Fit.matchesPlacement(worker, placement)
        : Work.mayMatchPlacement(charge -> work += charge, worker, placement);
  }

  private long classifyShutdown(Slot slot) {
    long flags = SIGNAL_DUE.maskIf(inputs.stopForced() && LongStops.hasLongStop(job, slot));
    for (int index = 0; index <= slot.getPredecessorsCount(); index++) {
      Task task = index == 0 ? slot.getTask() : slot.getPredecessors(index - 1);
      if (task.getShutdownDelayMs() > 0) {
        flags |= SIGNAL_DUE.maskIf(isOver(TaskEnds.getRemainingDelayMillis(task, wallMillis)));
        flags |= SlotFlag.STOP_DELAYED.mask;
        flags |= SlotFlag.UPDATE_DELAYED.maskIf(task.getStopReason() == StopReason.UPDATED);
      }
    }
    return flags;
  }

  protected static boolean isRemovable(Slot slot, boolean deletesRecord) {
    return slot.hasTask()
        ? !Slots.isStopping(slot.getTask())
        : deletesRecord && !Volumes.hasOnlyVolume(slot);
  }

  protected long classifyDesiredSlot(int index, @Nullable Slot slot) {
    long flags;
    if (slot == null || !slot.hasTask()) {
      flags = UNAVAILABLE.mask | classifyEmptySlot(index, slot);

    } else {
      Task task = slot.getTask();
      WorkerState worker = state.findWorker(task.getWorkerId());
      boolean reachable = worker != null && isReachable(worker, task);
      flags =
          Slots.isStopping(task)
              ? classifyStoppingTask(slot, task) | STARTING.maskIf(reachable)
              : classifyActiveTask(index, task, worker, reachable);
      flags |= reachable ? 0 : UNREACHABLE.mask | SILENT.maskIf(isSilent(task));
    }
    if (slot != null && goal.isRestored(slot)) {
      flags |= RESTORED.mask | UPDATE_DEFERRED.mask;
      flags &= ~(OUTDATED.maskIf(goal.isHeld()) | OUTDATED_UNAVAILABLE.maskIf(goal.isHeld()));
    }
    boolean pending = UNAVAILABLE.isIn(flags) || OUTDATED.isIn(flags);
    if (slot != null && (flags & UPDATE_FLAGS) != 0 && isUpdateBlocked(slot)) {
      // A system job's rollout passes the slot, like one whose worker is away.
      flags = (flags & ~(UPDATE_FLAGS | UPDATE_DEFERRED.mask)) | UPDATE_BLOCKED.mask;
      pending = !strategy.hasSlotPerWorker();
    }
    if (slot != null && mustAwaitReport(slot, flags)) {
      flags = (flags & ~(EVICTED.mask | OUTDATED_UNAVAILABLE.mask)) | SlotFlag.UNREPORTED.mask;
    }
    return flags | AWAITED.maskIf(pending && !SILENT.isIn(flags));
  }

  /**
   * Returns whether the slot's task would stop outside the budget only because its first report has
   * not arrived. A task behind a predecessor sends none before that has exited, which may take
   * hours.
   */
  private boolean mustAwaitReport(Slot slot, long flags) {
    Task task = slot.getTask();
    if (!(EVICTED.isIn(flags) || OUTDATED_UNAVAILABLE.isIn(flags))
        || Slots.isReported(task)
        || slot.getPredecessorsCount() > 0
        || spec.getGang()) {
      return false;
    }
    WorkerState worker = Objects.requireNonNull(state.findWorker(task.getWorkerId()));
    return EVICTED.isIn(flags)
        ? strategy.movesTasks() && !isPastDrainDeadline(worker)
        : inputs.limitsUpdates();
  }

  /** Returns whether a new task of {@code slot} would need a worker that has disk pressure. */
  private boolean isUpdateBlocked(Slot slot) {
    boolean isSystemJob = strategy.hasSlotPerWorker();
    WorkerState worker =
        state.findWorker(isSystemJob ? slot.getIndex() : slot.getTask().getWorkerId());
    return worker != null
        && worker.hasDiskPressure()
        && (isSystemJob || (goal.isPinned(slot, spec) && Volumes.isOnWorker(slot, worker.info())));
  }

  private long classifyStoppingTask(Slot slot, Task task) {
    StopReason reason = task.getStopReason();
    // A batch task that is told to stop may still complete, and must not run again then.
    boolean replaceable =
        (reason == StopReason.SCALED_DOWN || reason == StopReason.JOB_STOPPED)
            && !goal.isHeld()
            && !(strategy.runsToCompletion()
                && EquivalentRevisions.isEquivalent(job, task.getRevision()))
            && !isCompleted(slot);
    return UNAVAILABLE.mask
        | UPDATE_BEGUN.maskIf(goal.desiresTarget(slot))
        | MOVING.maskIf(reason == StopReason.REBALANCED)
        | REPLACEABLE.maskIf(replaceable);
  }

  protected long classifyActiveTask(
      int index, Task task, @Nullable WorkerState worker, boolean reachable) {
    // In a change of type from version 0.3.0, a system revision may be on another slot's worker.
    boolean isTarget =
        task.getRevision() == inputs.targetRevision()
            && !(strategy.hasSlotPerWorker() && task.getWorkerId() != index);
    boolean available = reachable && task.getHealthy();
    long flags =
        UNAVAILABLE.maskIf(!available)
            | STARTING.maskIf(reachable && !available)
            | UPDATE_BEGUN.maskIf(isTarget)
            | UPDATED.maskIf(isTarget && available);
    // A task of a purged job with the same name is no part of this job's rollout.
    JobVersion version = isTarget ? goal.target() : job.findRevision(task.getRevision());
    if (version == null || (!isTarget && !job.record().hasRollout())) {
      return flags | OBSOLETE.mask;
    }
    if (worker != null && isPastDrainDeadline(worker)) {
      return flags | EVICTED.mask;
    }
    if (worker == null || !reachable) {
      boolean isUnbalanced = moves.contains(task.getId());
      boolean isLeaving = !isTarget || isUnbalanced || (worker != null && worker.isDraining());
      return flags
          | UNBALANCED_UNREACHABLE.maskIf(isUnbalanced)
          | SlotFlag.REPLACEMENT_SUSPENDED.maskIf(isLeaving && !isSilent(task));
    }
    if (!isTarget) {
      work += Work.estimateMatch(version.getSpec().getPlacement());
    }
    Departure departure = worker.isDraining() ? strategy.getDrainDeparture(state, worker) : null;
    if (departure == Departure.WITHIN_BUDGET && Volumes.hasSlotVolume(version.getSpec())) {
      departure = Departure.AT_DEADLINE;
    }
    long move = 0;
    if (departure == Departure.NOW || departure == Departure.WITHIN_BUDGET) {
      move = DRAINING.mask;
    } else if (!strategy.hasSlotPerWorker() && !mayStayOnWorker(worker, version)) {
      move = MISPLACED.mask;
    } else if (moves.contains(task.getId())) {
      move = UNBALANCED.mask;
    }
    if (move != 0 && !(available && strategy.movesTasks())) {
      return flags | EVICTED.mask;
    }
    if (isTarget) {
      return flags | move;
    }
    // A system task that fails on a draining worker cannot start there again.
    return flags
        | move
        | (available ? OUTDATED.mask : OUTDATED_UNAVAILABLE.mask)
        | UPDATE_DEFERRED.maskIf(departure == Departure.AT_DEADLINE);
  }

  private long classifyEmptySlot(int index, @Nullable Slot slot) {
    if (slot != null && isCompleted(slot)) {
      return COMPLETED.mask;
    } else if (slot != null && goal.isRestored(slot)) {
      return classifyStableRestart(index, slot);
    }
    long flags =
        MOVING.maskIf(slot != null && slot.getLastEnd().getReason() == StopReason.REBALANCED);
    if (slot != null && goal.desiresTarget(slot)) {
      boolean isPending = slot.getLastEnd().getRevision() != inputs.targetRevision();
      return flags
          | UPDATE_BEGUN.mask
          | UPDATE_PENDING.maskIf(goal.isHeld() && isPending)
          | classifyRestart(index, slot, goal.target());
    } else if (!goal.isHeld()) {
      return flags | classifyRestart(index, slot, goal.target());
    }
    boolean isCandidate =
        inputs.limitedToCanaries() && (slot == null || !goal.isVolumeMissing(state, slot, spec));
    return flags | CANARY_CANDIDATE.maskIf(isCandidate) | classifyStableRestart(index, slot);
  }

  /** A system job's slot stays empty if the stable version excludes its worker. */
  private long classifyStableRestart(int index, @Nullable Slot slot) {
    return goal.mayStartStableVersion(state, index, slot)
        ? classifyRestart(index, slot, goal.stable())
        : 0;
  }

  /** Returns whether and when an empty slot gets a task of {@code version}. */
  protected long classifyRestart(int index, @Nullable Slot slot, JobVersion version) {
    long flags = 0;
    if (slot != null
        && FailedAttempts.countFailures(job, slot) > 0
        && slot.getLastEnd().getRevision() == version.getRevision()) {
      TaskEnd end = slot.getLastEnd();
      // A rollout gives each slot of its revision another attempt.
      boolean abandoned =
          (isInRollout(end) || end.getRevision() != inputs.targetRevision())
              && TaskEnds.hasExhaustedAttempts(job, slot);
      flags |=
          FAILING.maskIf(
              isInRollout(end) && (abandoned || slot.getFailureCount() >= ROLLOUT_FAILURE_COUNT));
      if (abandoned) {
        return flags | ABANDONED.mask;
      }
      if (!isOver(getRemainingBackoffMillis(slot, inputs.restart()))) {
        return flags | BACKING_OFF.mask;
      }
    }
    return flags | classifyVacancy(index, slot, version);
  }

  private long classifyVacancy(int index, @Nullable Slot slot, JobVersion version) {
    work += slot != null && slot.hasVolume() ? Work.WORKER_LOOKUP_BY_NAME : 0;
    if (slot != null && goal.isVolumeMissing(state, slot, version.getSpec())) {
      return SlotFlag.VOLUME_MISSING.mask;
    }
    return (version.getRevision() == inputs.targetRevision() ? TARGET_VACANCY : STABLE_VACANCY).mask
        | LOCAL_VACANCY.maskIf(goal.findOwnWorkerId(state, index, slot) >= 0);
  }

  protected boolean isInRollout(TaskEnd end) {
    return end.getRevision() == inputs.targetRevision()
        && end.getJobVersion() >= inputs.rolloutVersion();
  }

  protected boolean isCompleted(Slot slot) {
    return strategy.runsToCompletion() && EquivalentRevisions.isCompletion(job, slot.getLastEnd());
  }

  protected static boolean isReachable(WorkerState worker, Task task) {
    return worker.status() == Worker.Status.READY && worker.incarnation() == task.getIncarnation();
  }

  protected boolean isSilent(Task task) {
    return inputs.surgesAfterSilence()
        && task.getSilentRenewalSequence() != 0
        && task.getSilentRenewalSequence() == state.getRenewalSequence(task);
  }

  protected boolean isPastDrainDeadline(WorkerState worker) {
    return worker.isDraining() && isOver(worker.worker().getDrainDeadlineAtMs() - wallMillis);
  }

  /** Returns whether a wait is over. If it is not, the slot is classified again at its end. */
  private boolean isOver(long remainingMillis) {
    if (remainingMillis > 0) {
      delayMillis = Math.min(delayMillis, remainingMillis);
    }
    return remainingMillis <= 0;
  }

  private long getRemainingBackoffMillis(Slot slot, RestartPolicy restart) {
    long elapsedMillis = wallMillis - slot.getLastEnd().getEndedAtMs();
    if (elapsedMillis < 0 || !TaskEnds.isFailure(slot.getLastEnd().getReason(), spec.getType())) {
      return 0;
    }
    int doublings = Math.min(slot.getFailureCount() - 1, 20);
    return Math.min(restart.getDelayMs() << doublings, restart.getMaxDelayMs()) - elapsedMillis;
  }
}
