package dev.tiller.core.decision;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotOrBuilder;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.WorkerState;
import org.jspecify.annotations.Nullable;

/**
 * A datacenter may have been lost together with the previous leader. So until a worker of a silent
 * one has renewed in this term, the lease of a task that is placed on it begins only with its next
 * renewal. The task cannot start before that, and its slot can be refilled at once. See
 * journal/deferred-leases.md.
 */
public final class DeferredLeases {
  private DeferredLeases() {}

  /**
   * Returns a new task's {@code lease_after_sequence}. {@code replaced} is the slot if it still has
   * a task.
   */
  public static long chooseSequence(
      ProposedState proposed,
      WorkerState worker,
      JobSpec spec,
      SlotOrBuilder slot,
      @Nullable Slot replaced) {
    ClusterState state = proposed.getState();
    if (!proposed.mayBeLostWithFormerLeader(worker)
        || !worker.supportsDeferredLeases()
        || !FeatureLevels.hasLevel4(state)) {
      return 0;
    }
    // A slot that returns to the worker that has just lost it fits on no other.
    boolean isMovable =
        !(slot.getLastEnd().getReason() == StopReason.LOST
                && slot.getLastEnd().getWorkerId() == worker.id())
            && (replaced == null || state.isAwaitingLease(replaced.getTask()))
            && spec.getType() != JobType.SYSTEM
            && !Volumes.hasSlotVolume(spec);
    // A loss would use up the attempt of a job that runs at most once, or stop a gang's peers.
    if (!isMovable || spec.getRestart().getAtMostOnce() || spec.getGang()) {
      return 0;
    }
    if (worker.isUnresponsive()) {
      // The planner's snapshot may have preceded the mark.
      proposed.requestLeaseCheck(worker.id());
    }
    return proposed.getSequence();
  }
}
