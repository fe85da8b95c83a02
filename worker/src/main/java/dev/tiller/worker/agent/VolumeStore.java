package dev.tiller.worker.agent;

import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.protocol.wire.VolumeInventory;
import java.util.List;
import java.util.function.Consumer;

/** The slot volumes on a worker's disk. No method blocks, and callbacks run on the agent's loop. */
public interface VolumeStore {
  /** For a worker without a disk: every volume exists, and none is reported. */
  VolumeStore NONE =
      new VolumeStore() {
        @Override
        public void attachListener(Consumer<VolumeInventory> listener) {}

        @Override
        public void prepareVolume(TaskLaunch launch, Consumer<TaskReport> callback) {
          callback.accept(TaskReport.getDefaultInstance());
        }

        @Override
        public void writeManifests(List<VolumeManifest> manifests) {}

        @Override
        public void deleteVolumes(List<Long> volumeIds) {}
      };

  /** The listener gets the inventory before this returns, and again after each change. */
  void attachListener(Consumer<VolumeInventory> listener);

  /**
   * Checks the launch's volume, or creates it if it is new. The callback, which may run before this
   * returns, gets the report that ends the task, or one without a stop reason if it may start.
   */
  void prepareVolume(TaskLaunch launch, Consumer<TaskReport> callback);

  /** Replaces the manifests of those volumes that exist. */
  void writeManifests(List<VolumeManifest> manifests);

  /** Deletes the volumes with these ids, if they exist. */
  void deleteVolumes(List<Long> volumeIds);
}
