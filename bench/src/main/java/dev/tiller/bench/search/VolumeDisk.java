package dev.tiller.bench.search;

import dev.tiller.core.model.HeldVolume;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.wire.VolumeInventory;
import dev.tiller.server.gateway.VolumeSync;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The volumes that one worker holds. The gateway's own code compares them with the state. */
final class VolumeDisk {
  private final Map<Long, VolumeManifest> manifestsById = new LinkedHashMap<>();

  /** Null after a change of the volumes. */
  private @Nullable VolumeSync sync;

  private String syncWorkerName = "";
  private long syncIncarnation;

  List<VolumeManifest> listManifests() {
    return manifestsById.values().stream().limit(Volumes.MAX_HELD_COUNT).toList();
  }

  void putVolume(VolumeManifest manifest) {
    manifestsById.put(manifest.getId(), manifest);
    sync = null;
  }

  void deleteVolume(long volumeId) {
    if (manifestsById.remove(volumeId) != null) {
      sync = null;
    }
  }

  /** Returns the weight that was added to {@code batch}. */
  int addDifferences(
      ClusterState state, String workerName, long incarnation, WorkerBatch.Builder batch) {
    if (sync == null || syncIncarnation != incarnation || !syncWorkerName.equals(workerName)) {
      var inventory = VolumeInventory.newBuilder();
      manifestsById
          .values()
          .forEach(manifest -> inventory.addVolumes(HeldVolume.newBuilder().setManifest(manifest)));
      syncWorkerName = workerName;
      syncIncarnation = incarnation;
      sync =
          new VolumeSync(
              workerName,
              incarnation,
              0,
              message -> message.getVolumeManifests().getManifestsList().forEach(this::putVolume));
      sync.recordInventory(inventory.build());
    }
    return sync.addDifferences(state, batch);
  }
}
