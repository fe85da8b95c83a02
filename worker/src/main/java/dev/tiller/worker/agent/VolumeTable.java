package dev.tiller.worker.agent;

import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.protocol.wire.VolumeInventory;
import dev.tiller.protocol.wire.VolumeManifests;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The agent's view of its {@link VolumeStore}: the inventory, and the checks before starts. */
final class VolumeTable {
  private final VolumeStore store;
  private final Runnable changeListener;
  private final Set<Long> checkedTaskIds = new HashSet<>();
  private final Map<Long, TaskReport> resultsByTask = new HashMap<>();
  private @Nullable VolumeInventory inventory;
  private boolean inventoryQueued;

  /** {@code changeListener} runs when a check has ended or the inventory has changed. */
  VolumeTable(VolumeStore store, Runnable changeListener) {
    this.store = store;
    this.changeListener = changeListener;
  }

  void attachToStore() {
    store.attachListener(changed -> {
      inventory = changed;
      queueInventory();
      changeListener.run();
    });
  }

  void queueInventory() {
    inventoryQueued = true;
  }

  @Nullable VolumeInventory pollInventory() {
    VolumeInventory queued = inventoryQueued ? inventory : null;
    inventoryQueued = false;
    return queued;
  }

  /**
   * Begins the check of the task's volume if need be. Returns the result of {@link
   * VolumeStore#prepareVolume}, or null until there is one.
   */
  @Nullable TaskReport pollCheck(TaskLaunch launch) {
    long taskId = launch.getTaskId();
    if (launch.getVolumeId() == 0) {
      return TaskReport.getDefaultInstance();
    } else if (checkedTaskIds.add(taskId)) {
      store.prepareVolume(
          launch,
          result -> {
            if (checkedTaskIds.contains(taskId)) {
              resultsByTask.put(taskId, result);
              changeListener.run();
            }
          });
    }
    return resultsByTask.get(taskId);
  }

  boolean isCheckPending(long taskId) {
    return checkedTaskIds.contains(taskId) && !resultsByTask.containsKey(taskId);
  }

  void removeTask(long taskId) {
    if (!checkedTaskIds.isEmpty()) {
      checkedTaskIds.remove(taskId);
      resultsByTask.remove(taskId);
    }
  }

  void writeManifests(VolumeManifests manifests) {
    store.writeManifests(manifests.getManifestsList());
  }

  void deleteVolumes(List<Long> volumeIds) {
    store.deleteVolumes(volumeIds);
  }
}
