package dev.tiller.core.state;

import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.DeletedVolumes;
import java.util.Collection;
import java.util.List;

/**
 * The deleted volumes that their worker's record cannot list, because the worker was removed, the
 * list is full, or a slot may have another copy with the same id. The worker is told to delete one
 * when it reports it.
 */
public final class DeferredDeletions {
  /** The workers whose ids changed least recently are dropped beyond this size. */
  private static final int MAX_BYTES = 64 << 10;

  private DeferredDeletions() {}

  public static List<Long> listIds(ClusterInfo info, String workerName) {
    return info.getDeferredDeletionsList().stream()
        .filter(deleted -> deleted.getWorkerName().equals(workerName))
        .findAny()
        .map(DeletedVolumes::getIdsList)
        .orElse(List.of());
  }

  public static ClusterInfo replaceIds(ClusterInfo info, String workerName, Collection<Long> ids) {
    ClusterInfo.Builder updated = info.toBuilder().clearDeferredDeletions();
    DeletedVolumes replacement =
        DeletedVolumes.newBuilder().setWorkerName(workerName).addAllIds(ids).build();
    if (!ids.isEmpty()) {
      updated.addDeferredDeletions(replacement);
    }
    int byteCount = replacement.getSerializedSize();
    for (DeletedVolumes deleted : info.getDeferredDeletionsList()) {
      if (!deleted.getWorkerName().equals(workerName)) {
        byteCount += deleted.getSerializedSize();
        if (byteCount <= MAX_BYTES) {
          updated.addDeferredDeletions(deleted);
        }
      }
    }
    return updated.build();
  }
}
