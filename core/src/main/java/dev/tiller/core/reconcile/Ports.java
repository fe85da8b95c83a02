package dev.tiller.core.reconcile;

import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/** Chooses a task's ports. */
final class Ports {
  private Ports() {}

  /**
   * Returns false if a static port is in use, or the worker has too few others. A successor takes
   * the ports of {@code replaced} where it may, so that a slot holds as few as possible. Other
   * ports vary, so that a port is reused late.
   */
  static boolean assignPorts(
      Task.Builder task, WorkerState worker, @Nullable Slot replaced, Resources resources) {
    int portCount = resources.getPortNamesCount();
    if (portCount == 0) {
      return true;
    }
    var heldPorts = new IntLinkedOpenHashSet(portCount);
    Slots.getLiveTasks(replaced).reversed().forEach(live -> heldPorts.addAll(live.getPortsList()));
    var claimedPorts = new IntOpenHashSet(portCount);
    for (int port : resources.getStaticPortsList()) {
      if (port != 0 && !heldPorts.remove(port) && !claimPort(worker, claimedPorts, port)) {
        return false;
      }
    }
    WorkerInfo info = worker.info();
    int step = 0;
    for (int index = 0; index < portCount; index++) {
      int port = resources.getStaticPortsCount() == 0 ? 0 : resources.getStaticPorts(index);
      while (port == 0 && !heldPorts.isEmpty()) {
        int held = heldPorts.removeFirstInt();
        port =
            held >= info.getFirstPort() && held < info.getFirstPort() + info.getPortCount()
                ? held
                : 0;
      }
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
