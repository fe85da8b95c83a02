package dev.tiller.core.jobs;

import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotOrBuilder;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses a task's ports. */
final class Ports {
  /** A task that fails sooner may have found its port taken by a process outside Tiller. */
  private static final long EARLY_FAILURE_MILLIS = 60_000;

  private Ports() {}

  /**
   * Returns false if a static port is in use, or the worker has too few others. A successor takes
   * the ports of {@code replaced} where it may, first by their names, so that a slot holds as few
   * as possible. An empty slot takes the free ports of its last task by their names. Other ports
   * vary, so that a port is reused late.
   */
  static boolean assignPorts(
      Task.Builder task,
      JobState job,
      WorkerState worker,
      @Nullable Slot replaced,
      SlotOrBuilder slot,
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
    heldPorts.removeIf(port -> !isInRange(info, port));
    int[] keptPorts = new int[portCount];
    for (int index = 0; index < portCount; index++) {
      keptPorts[index] = resources.getStaticPortsCount() == 0 ? 0 : resources.getStaticPorts(index);
      if (keptPorts[index] == 0 && !heldPorts.isEmpty()) {
        int port = findNamedPort(job, replaced, resources.getPortNames(index));
        keptPorts[index] = heldPorts.remove(port) ? port : 0;
      } else if (keptPorts[index] == 0 && replaced == null && keepsPorts(job, slot, worker)) {
        TaskEnd end = slot.getLastEnd();
        int port =
            findNamedPort(
                job, end.getRevision(), end.getPortsList(), resources.getPortNames(index));
        keptPorts[index] =
            isInRange(info, port) && claimPort(worker, claimedPorts, port) ? port : 0;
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
      int port = findNamedPort(job, task.getRevision(), task.getPortsList(), name);
      if (port != 0) {
        return port;
      }
    }
    return 0;
  }

  private static int findNamedPort(JobState job, long revision, List<Integer> ports, String name) {
    JobVersion version = job.findRevision(revision);
    int index =
        version == null
            ? -1
            : version.getSpec().getTask().getResources().getPortNamesList().indexOf(name);
    return index >= 0 && index < ports.size() ? ports.get(index) : 0;
  }

  /** Returns whether the empty {@code slot} prefers the ports of its last task. */
  private static boolean keepsPorts(JobState job, SlotOrBuilder slot, WorkerState worker) {
    TaskEnd end = slot.getLastEnd();
    boolean hasRunLong =
        end.getStartedAtMs() != 0
            && end.getEndedAtMs() - end.getStartedAtMs() >= EARLY_FAILURE_MILLIS;
    return end.getPortsCount() > 0
        && end.getWorkerId() == worker.id()
        && (!TaskEnds.isFailure(end.getReason(), job.getSpec().getType())
            || (hasRunLong && slot.getFailureCount() <= 1));
  }

  private static boolean isInRange(WorkerInfo info, int port) {
    return port >= info.getFirstPort() && port < info.getFirstPort() + info.getPortCount();
  }

  private static boolean claimPort(WorkerState worker, IntSet claimedPorts, int port) {
    return !worker.usesPort(port) && claimedPorts.add(port);
  }
}
