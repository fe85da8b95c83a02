package dev.tiller.core.state;

import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.IdRange;
import dev.tiller.core.model.VolumeManifest;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells a volume that a restore or forced recovery forgot from any other unknown one. A volume's id
 * is a task id, and each new epoch skips the task ids that the dropped entries may have used. See
 * journal/volume-identity.md.
 */
public final class ForgottenVolumes {
  /**
   * The volumes of a dropped range are listed as unclaimed, instead of returning to their slots.
   */
  private static final int MAX_RANGE_COUNT = 256;

  private ForgottenVolumes() {}

  /** Returns whether the volume is forgotten, and its manifest names a slot that can exist. */
  public static boolean isRecoverable(ClusterState state, VolumeManifest manifest) {
    ClusterInfo info = state.getClusterInfo();
    return manifest.hasSlotIndex()
        && manifest.getReleaseSequence() == 0
        && !isForeign(info, manifest)
        && containsId(info, manifest.getId())
        && SlotVolumes.isInCurrentNamespace(state, manifest);
  }

  /** Returns whether the volume is known to be another cluster's. */
  public static boolean isForeign(ClusterInfo info, VolumeManifest manifest) {
    return manifest.getClusterId() != 0
        && manifest.getClusterId() != info.getClusterId()
        && manifest.getId() > info.getLastUnidentifiedVolumeId();
  }

  /** Returns the cluster's info with {@code clusterId}. */
  public static ClusterInfo assignClusterId(ClusterState state, long clusterId) {
    ClusterInfo info = state.getClusterInfo();
    return info.toBuilder()
        .setClusterId(clusterId)
        .setLastUnidentifiedVolumeId(info.getEpochSequence())
        .build();
  }

  public static boolean containsId(ClusterInfo info, long id) {
    return info.getForgottenVolumeIdsList().stream().anyMatch(range -> containsId(range, id));
  }

  /** Adds the ids from {@code firstId} to {@code lastId}, which exceed all others. */
  public static ClusterInfo.Builder addIds(ClusterInfo.Builder info, long firstId, long lastId) {
    List<IdRange> ranges = new ArrayList<>(info.getForgottenVolumeIdsList());
    addRange(ranges, firstId, lastId);
    return replaceRanges(info, ranges);
  }

  public static ClusterInfo.Builder removeId(ClusterInfo.Builder info, long id) {
    List<IdRange> ranges = new ArrayList<>();
    for (IdRange range : info.getForgottenVolumeIdsList()) {
      if (containsId(range, id)) {
        addRange(ranges, range.getFirst(), id - 1);
        addRange(ranges, id + 1, range.getLast());
      } else {
        ranges.add(range);
      }
    }
    return replaceRanges(info, ranges);
  }

  private static boolean containsId(IdRange range, long id) {
    return range.getFirst() <= id && id <= range.getLast();
  }

  private static void addRange(List<IdRange> ranges, long firstId, long lastId) {
    if (firstId <= lastId) {
      ranges.add(IdRange.newBuilder().setFirst(firstId).setLast(lastId).build());
    }
  }

  private static ClusterInfo.Builder replaceRanges(ClusterInfo.Builder info, List<IdRange> ranges) {
    return info.clearForgottenVolumeIds()
        .addAllForgottenVolumeIds(
            ranges.subList(Math.max(0, ranges.size() - MAX_RANGE_COUNT), ranges.size()));
  }
}
