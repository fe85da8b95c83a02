package dev.tiller.core.reconcile;

import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/** Chooses a task's ports. */
final class Ports {
  private Ports() {}

  /**
   * Returns false if a static port is in use, or the worker has too few others. A successor takes
   * the ports of its predecessors, so that a slot holds no more ports than one task needs. Other
   * ports vary, so that a port is reused late.
   *
   * @param replaced must have the same static ports
   */
  static boolean assignPorts(
      Task.Builder task, WorkerState worker, @Nullable Slot replaced, Resources resources) {
    int portCount = resources.getPortNamesCount();
    if (replaced != null && portCount > 0) {
      var heldPorts = new IntOpenHashSet(portCount);
      for (int position = Slots.countLiveTasks(replaced) - 1; position >= 0; position--) {
        Task live = Slots.getLiveTask(replaced, position);
        for (int index = 0; index < live.getPortsCount() && heldPorts.size() < portCount; index++) {
          if (heldPorts.add(live.getPorts(index))) {
            task.addPorts(live.getPorts(index));
          }
        }
      }
    }
    if (task.getPortsCount() == portCount) {
      return true;
    }
    var claimedPorts = new IntOpenHashSet(portCount);
    for (int port : resources.getStaticPortsList()) {
      if (port != 0 && !claimPort(worker, claimedPorts, port)) {
        return false;
      }
    }
    WorkerInfo info = worker.info();
    int step = 0;
    for (int index = task.getPortsCount(); index < portCount; index++) {
      int port = resources.getStaticPortsCount() == 0 ? 0 : resources.getStaticPorts(index);
      for (; port == 0 && step < info.getPortCount(); step++) {
        int candidate = info.getFirstPort() + (int) ((task.getId() + step) % info.getPortCount());
        port = claimPort(worker, claimedPorts, candidate) ? candidate : 0;
      }
      if (port == 0) {
        return false;
      }
      task.addPorts(port);
    }
    return true;
  }

  private static boolean claimPort(WorkerState worker, IntSet claimedPorts, int port) {
    return !worker.usesPort(port) && claimedPorts.add(port);
  }
}
