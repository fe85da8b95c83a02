package dev.tiller.core.state;

import dev.tiller.core.model.Volumes;
import dev.tiller.core.model.WorkerOrBuilder;
import java.util.List;

/**
 * The volumes that a worker is to delete. A deletion names only an id, which all copies of a volume
 * share, so it ends with its epoch: the entries that a restore or forced recovery has dropped may
 * have carried it out, and moved the only copy to that worker.
 */
public final class PendingDeletions {
  private PendingDeletions() {}

  public static List<Long> listIds(ClusterState state, WorkerOrBuilder worker) {
    boolean isOutdated =
        FeatureLevels.hasLevel5(state)
            && worker.getDeletionEpochSequence() != state.getClusterInfo().getEpochSequence();
    return isOutdated ? List.of() : worker.getDeletedVolumeIdsList();
  }

  /** Returns whether {@code volumeId} is that of an unclaimed or deleted volume of the worker. */
  public static boolean isDeletedOrUnclaimed(
      ClusterState state, WorkerOrBuilder worker, long volumeId) {
    return Volumes.findUnclaimed(worker, volumeId) != null
        || listIds(state, worker).contains(volumeId);
  }
}
