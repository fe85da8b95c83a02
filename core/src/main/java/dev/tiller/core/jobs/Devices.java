package dev.tiller.core.jobs;

import dev.tiller.core.model.Device;
import dev.tiller.core.model.NamedCount;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses a task's devices. See journal/devices.md. */
final class Devices {
  private Devices() {}

  /**
   * Returns false if the worker has too few free devices. A device is free while no live task has
   * it. A successor first takes the devices of {@code replaced}, because its worker starts it only
   * after that slot's tasks have exited.
   */
  static boolean assignDevices(
      Task.Builder task, WorkerState worker, @Nullable Slot replaced, Resources resources) {
    if (resources.getDevicesCount() == 0) {
      return true;
    }
    List<Device> offered = worker.info().getDevicesList();
    Set<Device> candidates = new LinkedHashSet<>();
    Slots.getLiveTasks(replaced)
        .reversed()
        .forEach(live -> candidates.addAll(live.getDevicesList()));
    candidates.retainAll(offered);
    Set<String> usedPaths = collectUsedPaths(worker);
    offered.stream()
        .filter(device -> !usedPaths.contains(device.getPath()))
        .forEach(candidates::add);
    for (NamedCount demand : resources.getDevicesList()) {
      List<Device> chosen =
          candidates.stream()
              .filter(device -> device.getKind().equals(demand.getName()))
              .limit(demand.getCount())
              .toList();
      if (chosen.size() < demand.getCount()) {
        return false;
      }
      task.addAllDevices(chosen);
    }
    return true;
  }

  private static Set<String> collectUsedPaths(WorkerState worker) {
    return worker.slots().stream()
        .map(AssignedSlot::slot)
        .flatMap(slot -> Slots.getLiveTasks(slot).stream())
        .flatMap(live -> live.getDevicesList().stream())
        .map(Device::getPath)
        .collect(Collectors.toSet());
  }
}
