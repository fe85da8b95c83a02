package dev.tiller.core.jobs.perworker;

import static dev.tiller.core.jobs.SlotFlag.AWAITED;
import static dev.tiller.core.jobs.SlotFlag.EVICTED;
import static dev.tiller.core.jobs.SlotFlag.FAILED_ON_NEW_WORKER;
import static dev.tiller.core.jobs.SlotFlag.FAILING;
import static dev.tiller.core.jobs.SlotFlag.FAILING_EXEMPT;
import static dev.tiller.core.jobs.SlotFlag.REGULAR;
import static dev.tiller.core.jobs.SlotFlag.RETAINED;
import static dev.tiller.core.jobs.SlotFlag.STARTING;
import static dev.tiller.core.jobs.SlotFlag.SURPLUS;
import static dev.tiller.core.jobs.SlotFlag.UNAVAILABLE;
import static dev.tiller.core.jobs.SlotFlag.UNPLACEABLE;
import static dev.tiller.core.jobs.SlotFlag.UPDATE_BEGUN;

import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.JobGoal;
import dev.tiller.core.jobs.SlotClassifier;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import org.jspecify.annotations.Nullable;

/** A slot is regular if the target version matches the worker whose id is its index. */
public final class PerWorkerClassifier extends SlotClassifier {
  public PerWorkerClassifier(ClusterState state, JobGoal goal, long nowNanos, long wallMillis) {
    super(state, goal, null, nowNanos, wallMillis);
  }

  @Override
  protected long classifyByIndex(int index, @Nullable Slot slot, int extraCount) {
    return goal.strategy().isRegular(state, spec, index, slot)
        ? REGULAR.mask | applyExemption(index, slot, classifyDesiredSlot(index, slot))
        : classifyIneligibleSlot(index, slot);
  }

  /** Classifies a system job's slot that the target version does not ask for. */
  private long classifyIneligibleSlot(int index, @Nullable Slot slot) {
    long surplus = SURPLUS.maskIf(slot != null && isRemovable(slot, true));
    if (!inputs.retainsSlots()) {
      return surplus;
    }
    work += workPerSlot + Work.estimateMatch(goal.stable().getSpec().getPlacement());
    boolean matchesStable = goal.mayStartStableVersion(state, index, slot);
    WorkerState worker = state.findWorker(index);
    boolean matchesTarget =
        worker != null && Fit.matchesPlacement(worker, JobSpecs.getEffectivePlacement(spec));
    if (slot != null && slot.hasTask()) {
      return UNPLACEABLE.maskIf(matchesTarget)
          | (mayRetainTask(index, slot.getTask())
              ? RETAINED.mask
              : surplus | RETAINED.maskIf(matchesStable));
    } else if (matchesStable) {
      return RETAINED.mask | (classifyRestart(index, slot, goal.stable()) & ~REGULAR_ONLY_FLAGS);
    } else if (!matchesTarget) {
      return surplus;
    }
    // A canary that was healthy keeps its record until its worker returns, so that no further
    // slot is updated.
    return UNPLACEABLE.mask | (isHealthyCanary(slot) ? 0 : surplus);
  }

  private boolean mayRetainTask(int index, Task task) {
    WorkerState worker = state.findWorker(task.getWorkerId());
    JobVersion version = job.findRevision(task.getRevision());
    return !Slots.isStopping(task)
        && worker != null
        && version != null
        && !EVICTED.isIn(classifyActiveTask(index, task, worker, isReachable(worker, task)))
        && mayStayOnWorker(worker, version);
  }

  /** An exempt slot holds up the rollout only until its first new task is healthy or has failed. */
  private long applyExemption(int index, @Nullable Slot slot, long flags) {
    if (!UNAVAILABLE.isIn(flags) || !isExempt(slot)) {
      return flags;
    }
    boolean failed = slot != null && slot.getFailureCount() > 0 && isInRollout(slot.getLastEnd());
    boolean failing =
        FAILING.isIn(flags)
            || (slot != null && failed && slot.getFailureCount() >= ROLLOUT_FAILURE_COUNT);
    // A failing slot that can return to the old version is no canary, so another worker is tried.
    long canaryFlag = UPDATE_BEGUN.maskIf(failing && !goal.isFallbackDisabled());
    return (flags & ~(UNAVAILABLE.mask | FAILING.mask | AWAITED.mask | canaryFlag))
        | AWAITED.maskIf(STARTING.isIn(flags) && !failed)
        | FAILING_EXEMPT.maskIf(failing)
        | FAILED_ON_NEW_WORKER.maskIf(failed && isNewWorker(index));
  }

  private boolean isNewWorker(int workerId) {
    JobVersion stable = job.findVersion(job.record().getStableVersion());
    WorkerState worker = state.findWorker(workerId);
    if (!inputs.retainsSlots() || worker == null) {
      return false;
    } else if (stable == null || stable.getSpec().getType() != spec.getType()) {
      return true;
    }
    work += Work.estimateMatch(stable.getSpec().getPlacement());
    return !Fit.matchesPlacement(worker, JobSpecs.getEffectivePlacement(stable.getSpec()));
  }

  private boolean isExempt(@Nullable Slot slot) {
    if (slot != null && goal.isRestored(slot) && slot.getFailureCount() > 0) {
      // The stable version fails on its worker too.
      return true;
    }
    return goal.strategy().isExempt(job, slot)
        && (slot == null || !hasDisconnectedInRollout(slot.getTask()));
  }

  private boolean hasDisconnectedInRollout(Task task) {
    WorkerState worker = task.getHealthy() ? state.findWorker(task.getWorkerId()) : null;
    long startSequence = job.record().getRollout().getStartSequence();
    return worker != null
        && worker.status() == Worker.Status.DISCONNECTED
        && startSequence != 0
        && worker.worker().getStatusSequence() > startSequence;
  }
}
