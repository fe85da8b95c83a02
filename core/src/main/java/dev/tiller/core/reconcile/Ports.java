package dev.tiller.core.reconcile;

import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.JobState;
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
   * the ports of {@code replaced} where it may, first by their names, so that a slot holds as few
   * as possible. Other ports vary, so that a port is reused late.
   */
  static boolean assignPorts(
      Task.Builder task,
      JobState job,
      WorkerState worker,
      @Nullable Slot replaced,
      Resources resources) {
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
    heldPorts.removeIf(
        port -> port < info.getFirstPort() || port >= info.getFirstPort() + info.getPortCount());
    int[] keptPorts = new int[portCount];
    for (int index = 0; index < portCount; index++) {
      keptPorts[index] = resources.getStaticPortsCount() == 0 ? 0 : resources.getStaticPorts(index);
      if (keptPorts[index] == 0 && !heldPorts.isEmpty()) {
        int port = findNamedPort(job, replaced, resources.getPortNames(index));
        keptPorts[index] = heldPorts.remove(port) ? port : 0;
      }
    }
    int step = 0;
    for (int keptPort : keptPorts) {
      int port = keptPort == 0 && !heldPorts.isEmpty() ? heldPorts.removeFirstInt() : keptPort;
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

  /** Returns the port {@code name} of the slot's newest live task that has one, or 0. */
  private static int findNamedPort(JobState job, @Nullable Slot slot, String name) {
    for (Task task : Slots.getLiveTasks(slot).reversed()) {
      JobVersion version = job.findRevision(task.getRevision());
      int index =
          version == null
              ? -1
              : version.getSpec().getTask().getResources().getPortNamesList().indexOf(name);
      if (index >= 0 && index < task.getPortsCount()) {
        return task.getPorts(index);
      }
    }
    return 0;
  }

  private static boolean claimPort(WorkerState worker, IntSet claimedPorts, int port) {
    return !worker.usesPort(port) && claimedPorts.add(port);
  }
}
