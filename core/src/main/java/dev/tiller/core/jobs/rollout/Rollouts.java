package dev.tiller.core.jobs.rollout;

import dev.tiller.core.jobs.JobAction;
import dev.tiller.core.jobs.JobDecision;
import dev.tiller.core.jobs.JobEdit;
import dev.tiller.core.jobs.JobFacts;
import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.jobs.JobTimers;
import dev.tiller.core.jobs.JobTimers.Timer;
import dev.tiller.core.jobs.SlotDownloads;
import dev.tiller.core.jobs.SlotFlag;
import dev.tiller.core.jobs.SlotTable;
import dev.tiller.core.jobs.versions.AutomaticReverts;
import dev.tiller.core.jobs.versions.JobVersions;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Rollout.Status;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.UpdatePolicy;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a job's move to a new revision is promoted, has succeeded or has failed. Other than
 * users' commands, nothing else decides a rollout's status.
 */
public final class Rollouts {
  /** What differs between counted and per-worker jobs. */
  public interface Rules {
    /** Returns whether no slot that the rollout awaits says anything against its revision. */
    boolean hasUpdatedAllSlots(boolean isOverdue);

    /** Returns null if no slot whose task keeps failing needs an action. */
    JobAction.@Nullable RolloutAction handleFailures(boolean isPromotionDue);

    /** Returns whether the rollout waits for a condition that no version could change. */
    boolean isDeadlineSuspended();
  }

  public static final String NO_ELIGIBLE_WORKER =
      "no ready worker satisfies the new version's constraints";

  private static final long UNFINISHED_FLAGS =
      SlotFlag.createMask(
          SlotFlag.AWAITED, SlotFlag.EVICTED, SlotFlag.OBSOLETE, SlotFlag.LOCAL_VACANCY);
  private static final long OUTDATED_FLAGS =
      SlotFlag.createMask(
          SlotFlag.OUTDATED,
          SlotFlag.OUTDATED_UNAVAILABLE,
          SlotFlag.UNREPORTED,
          SlotFlag.UNREACHABLE,
          SlotFlag.UPDATE_BLOCKED,
          SlotFlag.RETAINED);

  /** A system job's slots that are not regular, but have a task or may get one. */
  static final long INELIGIBLE_FLAGS = SlotFlag.createMask(SlotFlag.RETAINED, SlotFlag.UNPLACEABLE);

  private final JobFacts facts;
  private final JobGoal goal;
  private final SlotTable table;
  private final Rollout rollout;
  private final JobDecision.Builder decision;
  private final Rules rules;

  public Rollouts(JobFacts facts, JobDecision.Builder decision, Rules rules) {
    this.facts = facts;
    this.goal = facts.goal();
    this.table = facts.table();
    this.rollout = goal.job().record().getRollout();
    this.decision = decision;
    this.rules = rules;
  }

  /** Adds the rollout's next step to the decision, and returns whether one is due. */
  public boolean advanceRollout() {
    JobAction.RolloutAction action = goal.job().record().hasRollout() ? findNextStep() : null;
    if (action instanceof JobAction.FailRollout) {
      decision.stopTimer(Timer.EXTRA_SLOTS);
    }
    if (action != null) {
      decision.addAction(action);
    }
    return action != null;
  }

  private JobAction.@Nullable RolloutAction findNextStep() {
    if (rollout.getStatus() == Status.SUCCEEDED) {
      return continueSucceededRollout();
    } else if (JobVersions.hasLostFallback(goal.job())) {
      return new JobAction.WriteRecords(JobVersions.writeNewFallback(facts.state(), goal.job()));
    } else if (table.hasAny(SlotFlag.UPDATE_PENDING.mask)
        && AvailabilityBudget.countMissingCanaries(goal, table) < 0) {
      return releaseSlots();
    } else if (hasUnrecordedSlots()) {
      return recordSlotCount();
    }
    boolean isPromotionDue = !rollout.getPromoted() && isPromotionDue();
    boolean isPromoted = rollout.getPromoted() || isPromotionDue;
    if (rollout.getStatus() == Status.FAILED) {
      boolean hasRecovered =
          isPromoted && (!goal.isHeld() || areAllSlotsUpdated()) && isFinished(false);
      return hasRecovered ? createSuccess() : null;
    } else if (rollout.getStatus() == Status.RUNNING
        && !table.hasAny(SlotFlag.REGULAR.mask | INELIGIBLE_FLAGS)) {
      return changeStatus(Status.SUCCEEDED, isPromoted);
    } else if (rollout.getPromoted() && isFinished(false)) {
      return createSuccess();
    }
    JobAction.RolloutAction failure = rules.handleFailures(isPromotionDue);
    if (failure != null) {
      return failure;
    }
    Status status = !isPromoted && awaitsPromotion() ? Status.AWAITING_PROMOTION : Status.RUNNING;
    if (status != rollout.getStatus() || isPromotionDue) {
      return changeStatus(status, isPromoted);
    }
    return status == Status.RUNNING ? checkDeadline() : null;
  }

  private JobAction.@Nullable RolloutAction continueSucceededRollout() {
    if (AutomaticReverts.hasDeferredSlots(goal.job())
        && table.getCount(SlotFlag.LIVE) <= table.getCount(SlotFlag.REGULAR)
        && goal.job().getSummary().stoppingCount() == 0) {
      return new JobAction.FinishRevert();
    }
    // A rollout without slots proved nothing, so it resumes with the first.
    return table.hasAny(SlotFlag.REGULAR.mask) && !isStable()
        ? changeStatus(Status.RUNNING, rollout.getPromoted())
        : null;
  }

  private boolean isFinished(boolean isOverdue) {
    return !table.hasAny(UNFINISHED_FLAGS & ~SlotFlag.AWAITED.mask)
        && countUpdatedSlots(table) > 0
        && rules.hasUpdatedAllSlots(isOverdue);
  }

  private JobAction.@Nullable RolloutAction checkDeadline() {
    var deadline = new ProgressDeadline(facts, decision);
    if (!deadline.checkDeadline(rules.isDeadlineSuspended())) {
      return deadline.createCheckpoint();
    } else if (rollout.getPromoted() && isFinished(true)) {
      return createSuccess();
    }
    int slotCount = table.getCount(SlotFlag.REGULAR);
    String progress =
        slotCount == 0
            ? NO_ELIGIBLE_WORKER
            : "%d of %d are healthy".formatted(table.getCount(SlotFlag.UPDATED), slotCount);
    Rollout.Builder cause = Rollout.newBuilder();
    String wait = SlotDownloads.describeWait(table);
    if (wait != null) {
      progress += "; still " + wait;
    }
    Slot failed = SlotDownloads.findFailure(goal.job(), table);
    if (failed != null) {
      cause.setFailedTask(TaskEnd.newBuilder().setDetail(failed.getDownload().getDetail()));
    }
    return new JobAction.FailRollout(
        cause
            .setDetail(
                "no task became healthy within progress_deadline=%dms; %s"
                    .formatted(goal.getSpec().getUpdate().getProgressDeadlineMs(), progress))
            .build());
  }

  /** Returns vacated slots to the stable version, after a failure or a lowered {@code canary}. */
  private JobAction.RolloutAction releaseSlots() {
    JobWrite.Builder write = JobWrite.newBuilder().setName(goal.job().name());
    table
        .streamIndexes(SlotFlag.UPDATE_PENDING)
        .limit(
            Math.min(-AvailabilityBudget.countMissingCanaries(goal, table), JobEdit.MAX_SLOT_COUNT))
        .forEach(index ->
            write
                .addPutSlots(
                    facts.getSlot(index).toBuilder()
                        .setDesiredRevision(goal.stable().getRevision()))
                .addUnreportedSlotIndexes(index));
    return new JobAction.WriteRecords(write.build());
  }

  /** No version tells how many slots a system job had before it lost workers. */
  private boolean hasUnrecordedSlots() {
    int canaryCount = goal.getSpec().getUpdate().getCanary();
    return !rollout.getPromoted()
        && goal.strategy().hasSlotPerWorker()
        && rollout.getSlotCount() <= canaryCount
        && countSlots() > canaryCount
        && FeatureLevels.hasLevel4(facts.state());
  }

  private JobAction.RolloutAction recordSlotCount() {
    Job.Builder record = goal.job().record().toBuilder();
    record.getRolloutBuilder().setSlotCount(countSlots());
    return new JobAction.WriteRecords(
        JobWrite.newBuilder()
            .setName(goal.job().name())
            .setJob(record)
            .setRecordUnreported(true)
            .build());
  }

  /** Returns whether the rollout goes beyond its canaries without {@code job promote}. */
  private boolean isPromotionDue() {
    UpdatePolicy policy = goal.getSpec().getUpdate();
    // Only damage, or a rollout from below feature level 3, leaves no other version.
    boolean nothingToProtect = !goal.isHeld() && !table.hasAny(OUTDATED_FLAGS);
    return policy.getCanary() == 0
        || isStable()
        || (policy.getAutoPromote() && areCanariesUpdated())
        || (goal.job().record().getRollout().getStatus() != Status.AWAITING_PROMOTION
            && (nothingToProtect || hasOnlyCanaries()));
  }

  /** Returns false if the other slots are gone only through a scale-down or their workers. */
  private boolean hasOnlyCanaries() {
    JobState job = goal.job();
    int canaryCount = goal.getSpec().getUpdate().getCanary();
    long firstVersion = job.record().getRollout().getVersion();
    return countUpdatedSlots(table) >= Math.max(1, countSlots())
        && countSlots() <= canaryCount
        && !table.hasAny(INELIGIBLE_FLAGS)
        && rollout.getSlotCount() <= canaryCount
        && job.findVersion(firstVersion) != null
        && job.versions().stream()
            .allMatch(version ->
                version.getVersion() < firstVersion || version.getSpec().getCount() <= canaryCount);
  }

  private boolean areAllSlotsUpdated() {
    return table.getCount(SlotFlag.UPDATED) > 0 && table.getCount(SlotFlag.UPDATED) == countSlots();
  }

  /** Returns how many slots the target version asks for. */
  private int countSlots() {
    return table.getCount(SlotFlag.REGULAR) + table.getCount(SlotFlag.UNPLACEABLE);
  }

  /** A job may have fewer usable slots than {@code canary}. */
  private boolean areCanariesUpdated() {
    int updatedCount = countUpdatedSlots(table);
    return updatedCount >= goal.getSpec().getUpdate().getCanary()
        || (updatedCount > 0 && !table.hasAny(UNFINISHED_FLAGS));
  }

  /** No flag that this reads depends on the status, so the status cannot alternate. */
  private boolean awaitsPromotion() {
    boolean hasAwaited = goal.job().record().getRollout().getStatus() == Status.AWAITING_PROMOTION;
    int healthyCount = table.getCount(SlotFlag.HEALTHY_CANARY);
    if (healthyCount == 0) {
      // A job without slots has nothing to fail.
      return hasAwaited && !table.hasAny(SlotFlag.REGULAR.mask | INELIGIBLE_FLAGS);
    }
    return healthyCount >= goal.getSpec().getUpdate().getCanary()
        || (healthyCount == table.getCount(SlotFlag.UPDATE_BEGUN)
            && (hasAwaited || !table.hasAny(UNFINISHED_FLAGS)));
  }

  private boolean isStable() {
    return JobVersions.isStable(goal.job(), goal.target().getRevision());
  }

  public static boolean hasOnlyUnplaceableSlots(SlotTable table) {
    return table.getCount(SlotFlag.UNPLACEABLE) > 0
        && !table.hasAny(SlotFlag.REGULAR.mask | SlotFlag.RETAINED.mask);
  }

  public static int countUpdatedSlots(SlotTable table) {
    return table.getCount(SlotFlag.UPDATED) + table.getCount(SlotFlag.EXTRA_UPDATED);
  }

  /** Returns the failure of a rollout whose tasks keep failing in {@code slot}. */
  public static JobAction.RolloutAction createFailure(Slot slot) {
    TaskEnd end = slot.getLastEnd();
    return new JobAction.FailRollout(
        Rollout.newBuilder()
            .setFailedTask(end)
            .setFailedSlotIndex(slot.getIndex())
            .setDetail(
                "task %d ended as %s%s, and its slot keeps failing"
                    .formatted(end.getTaskId(), end.getReason(), Slots.formatExitCode(end)))
            .build());
  }

  private JobAction.RolloutAction createSuccess() {
    Job record = goal.job().record();
    return writeStatus(
        record.toBuilder().setStableVersion(record.getVersion()), Status.SUCCEEDED, true);
  }

  private JobAction.RolloutAction changeStatus(Status status, boolean isPromoted) {
    return writeStatus(goal.job().record().toBuilder(), status, isPromoted);
  }

  /** Each status has a deadline of its own. */
  private JobAction.RolloutAction writeStatus(
      Job.Builder record, Status status, boolean isPromoted) {
    decision.setTimers(decision.getTimers().withProgress(JobTimers.Progress.NONE));
    record.getRolloutBuilder().setStatus(status).setPromoted(isPromoted).clearLastProgress();
    return new JobAction.WriteRecords(
        JobWrite.newBuilder().setName(goal.job().name()).setJob(record).build());
  }
}
