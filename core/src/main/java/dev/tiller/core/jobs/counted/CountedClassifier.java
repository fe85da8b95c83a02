package dev.tiller.core.jobs.counted;

import static dev.tiller.core.jobs.SlotFlag.EXTRA_AVAILABLE;
import static dev.tiller.core.jobs.SlotFlag.EXTRA_OUTDATED;
import static dev.tiller.core.jobs.SlotFlag.EXTRA_SILENT;
import static dev.tiller.core.jobs.SlotFlag.EXTRA_UNMARKED;
import static dev.tiller.core.jobs.SlotFlag.EXTRA_UPDATED;
import static dev.tiller.core.jobs.SlotFlag.OUTDATED;
import static dev.tiller.core.jobs.SlotFlag.OUTDATED_UNAVAILABLE;
import static dev.tiller.core.jobs.SlotFlag.PRIOR_VACANCY;
import static dev.tiller.core.jobs.SlotFlag.REGULAR;
import static dev.tiller.core.jobs.SlotFlag.REPLACEABLE;
import static dev.tiller.core.jobs.SlotFlag.SILENT;
import static dev.tiller.core.jobs.SlotFlag.SURPLUS;
import static dev.tiller.core.jobs.SlotFlag.SURPLUS_AVAILABLE;
import static dev.tiller.core.jobs.SlotFlag.SURPLUS_EXTRA;
import static dev.tiller.core.jobs.SlotFlag.TARGET_VACANCY;
import static dev.tiller.core.jobs.SlotFlag.UNAVAILABLE;
import static dev.tiller.core.jobs.SlotFlag.UPDATED;
import static dev.tiller.core.jobs.SlotFlag.UPDATE_BEGUN;
import static dev.tiller.core.jobs.SlotFlag.VOLUME_MISSING;

import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.jobs.SlotClassifier;
import dev.tiller.core.jobs.SlotFlag;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.placement.search.Moves;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import org.jspecify.annotations.Nullable;

/**
 * The slots below {@code count} are regular, the next ones of a service are extra, and the rest are
 * surplus.
 */
public final class CountedClassifier extends SlotClassifier {
  public CountedClassifier(
      ClusterState state, JobGoal goal, @Nullable Moves moves, long nowNanos, long wallMillis) {
    super(state, goal, moves, nowNanos, wallMillis);
  }

  @Override
  protected long classifyByIndex(int index, @Nullable Slot slot, int extraCount) {
    long flags = slot != null && slot.hasTask() ? classifyPosition(index, slot.getTask()) : 0;
    if (index < spec.getCount()) {
      flags |= REGULAR.mask | classifyDesiredSlot(index, slot);
      flags &= ~SlotFlag.LOCAL_VACANCY.maskIf(spec.getGang());
      boolean isVacant = TARGET_VACANCY.isIn(flags) || VOLUME_MISSING.isIn(flags);
      return flags | PRIOR_VACANCY.maskIf(isVacant && wasEmptyBeforeRollout(index, slot));
    } else if (goal.strategy().movesTasks() && index < spec.getCount() + extraCount) {
      return flags | classifyExtraSlot(index, slot);
    }
    return (flags & ~EXTRA_UNMARKED.mask) | (slot == null ? 0 : classifySurplusSlot(slot));
  }

  private long classifyPosition(int index, Task task) {
    return Slots.isStopping(task)
        ? 0
        : SlotFlag.RUNNING.maskIf(spec.getGang())
            | EXTRA_UNMARKED.maskIf(task.getExtra() != goal.isExtra(index))
            | UPDATE_BEGUN.maskIf(
                inputs.limitedToCanaries() && task.getRevision() == inputs.targetRevision());
  }

  private long classifyExtraSlot(int index, @Nullable Slot slot) {
    long desired = classifyDesiredSlot(index, slot);
    if (slot != null && goal.isHeld()) {
      // An unavailable task of a third revision gives way to one of the stable version.
      boolean isStable = slot.getTask().getRevision() == inputs.stableRevision();
      desired |= SURPLUS.maskIf(OUTDATED_UNAVAILABLE.isIn(desired) && !isStable);
      desired &= ~(OUTDATED.mask | OUTDATED_UNAVAILABLE.mask);
    }
    // A rebalance may have stopped the task to free its worker.
    desired &= ~REPLACEABLE.maskIf(inputs.rebalanceSequence() != 0);
    long canaryFlags =
        goal.allowsExtraCanaries() ? SlotFlag.CANARY_CANDIDATE.mask | UPDATE_BEGUN.mask : 0;
    return (desired & (~REGULAR_ONLY_FLAGS | canaryFlags))
        | EXTRA_AVAILABLE.maskIf(!UNAVAILABLE.isIn(desired))
        | EXTRA_UPDATED.maskIf(UPDATED.isIn(desired))
        | EXTRA_OUTDATED.maskIf(OUTDATED.isIn(desired))
        | EXTRA_SILENT.maskIf(SILENT.isIn(desired));
  }

  private boolean wasEmptyBeforeRollout(int index, @Nullable Slot slot) {
    if (!job.record().getRollout().getStableBlocked()) {
      return false;
    }
    JobVersion stable = job.findVersion(job.record().getStableVersion());
    JobVersion first = job.findVersion(inputs.rolloutVersion());
    return stable != null
        && first != null
        && goal.strategy().movesTasks()
        && index < stable.getSpec().getCount()
        && (slot == null
            || (slot.getLastEnd().getEndedAtMs() < first.getCreatedAtMs()
                && slot.getLastEnd().getReason() != StopReason.UPDATED));
  }

  private long classifySurplusSlot(Slot slot) {
    Task task = slot.getTask();
    long flags = EXTRA_SILENT.maskIf(slot.hasTask() && isSilent(task));
    if (!isRemovable(slot, !isCompleted(slot))) {
      return flags;
    }
    WorkerState worker = slot.hasTask() ? state.findWorker(task.getWorkerId()) : null;
    boolean mayStay =
        goal.strategy().movesTasks()
            && task.getHealthy()
            && worker != null
            && isReachable(worker, task)
            && !isPastDrainDeadline(worker)
            && job.findRevision(task.getRevision()) != null;
    SlotFlag keptFlag = task.getExtra() ? SURPLUS_EXTRA : SURPLUS_AVAILABLE;
    return flags | (mayStay ? keptFlag : SURPLUS).mask;
  }
}
