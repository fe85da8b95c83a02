package dev.tiller.core.decision;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import org.jspecify.annotations.Nullable;

/** Decides which new tasks get a start lease. See journal/start-deadline.md. */
public final class StartLeases {
  private StartLeases() {}

  /**
   * Returns 0 unless another worker could take the slot. {@code replaced} is the slot if it still
   * has a task, whose whole lease a replacement must await.
   */
  public static int chooseMillis(
      ClusterState state, WorkerState worker, JobSpec spec, @Nullable Slot replaced) {
    boolean isMovable =
        replaced == null && spec.getType() != JobType.SYSTEM && !Volumes.hasSlotVolume(spec);
    // Without promises, a stalled leader would stop the task.
    boolean isEnforced = state.getClusterInfo().hasPromiseTerms() && worker.enforcesStartLeases();
    // Nothing proves that a task without a report has not run.
    return isMovable && isEnforced && !spec.getRestart().getAtMostOnce()
        ? Leases.START_LEASE_MILLIS
        : 0;
  }
}
