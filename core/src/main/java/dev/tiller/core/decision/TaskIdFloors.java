package dev.tiller.core.decision;

import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.ForgottenVolumes;
import dev.tiller.core.state.WorkerState;

/** Keeps an epoch's task ids above those of a lost history. */
public final class TaskIdFloors {
  public static final long MIN_EPOCH_STEP = 1L << 32;

  /** A higher id is damaged. This one is the wall time of the year 2112, and exact in a double. */
  private static final long MAX_ID_BASE = 1L << 52;

  private TaskIdFloors() {}

  /**
   * Returns whether a lost history, whose task ids began at {@code formerIdBase}, has used ids that
   * are not below this epoch's. That happens if the wall clock was ahead when it began.
   */
  public static boolean mustRaiseTaskIds(ClusterState state, String workerName, long formerIdBase) {
    ClusterInfo info = state.getClusterInfo();
    if (info.getEpochSequence() == 0
        || formerIdBase < Math.max(info.getEpochSequence(), info.getTaskIdFloor())
        || formerIdBase >= MAX_ID_BASE
        || !FeatureLevels.hasLevel5(state)) {
      return false;
    }
    // After a rotation of the CA, the history that a member has left is this one.
    WorkerState worker = state.findWorker(workerName);
    return info.getHoldMs() > 0 || worker == null || worker.incarnation() == 0;
  }

  /** Skips the task ids of such a history, which also lets its volumes return to their slots. */
  public static void raiseTaskIds(ProposedState proposed, String workerName, long formerIdBase) {
    ClusterState state = proposed.getState();
    if (mustRaiseTaskIds(state, workerName, formerIdBase)) {
      long floor = Math.max(formerIdBase + MIN_EPOCH_STEP, state.getLastTaskId());
      ClusterInfo.Builder info =
          ForgottenVolumes.addIds(
              state.getClusterInfo().toBuilder(), state.getLastTaskId() + 1, floor);
      proposed.commitTransaction(
          Transaction.newBuilder().setClusterInfo(info.setTaskIdFloor(floor)).build());
    }
  }
}
