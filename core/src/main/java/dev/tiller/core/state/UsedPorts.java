package dev.tiller.core.state;

import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derived: the ports of one worker's live tasks, as a sorted array that has a port once for each
 * task that holds it. No function modifies its argument.
 */
final class UsedPorts {
  static final char[] NONE = {};

  private UsedPorts() {}

  static char[] collectPorts(List<AssignedSlot> slots, int workerId) {
    var collected = new StringBuilder();
    for (AssignedSlot assigned : slots) {
      for (Task task : Slots.getLiveTasks(assigned.slot())) {
        for (int index = 0;
            task.getWorkerId() == workerId && index < task.getPortsCount();
            index++) {
          collected.append((char) task.getPorts(index));
        }
      }
    }
    char[] ports = collected.isEmpty() ? NONE : collected.toString().toCharArray();
    Arrays.sort(ports);
    return ports;
  }

  static boolean containsPort(char[] ports, int port) {
    return Arrays.binarySearch(ports, (char) port) >= 0;
  }

  /** Returns whether {@code ports} has every port of {@code others}. */
  static boolean containsAllPorts(char[] ports, char[] others) {
    int position = 0;
    for (char other : others) {
      while (position < ports.length && ports[position] < other) {
        position++;
      }
      if (position == ports.length || ports[position] != other) {
        return false;
      }
    }
    return true;
  }

  /** Returns {@code ports} after {@code oldSlot} became {@code newSlot} on {@code workerId}. */
  static char[] replaceSlot(
      char[] ports, int workerId, @Nullable Slot oldSlot, @Nullable Slot newSlot) {
    char[] updated = ports;
    for (int position = 0; position < Slots.countLiveTasks(oldSlot); position++) {
      Task task = Slots.getLiveTask(oldSlot, position);
      for (int index = countExclusivePorts(task, workerId, newSlot) - 1; index >= 0; index--) {
        updated = removePort(updated, (char) task.getPorts(index));
      }
    }
    for (int position = 0; position < Slots.countLiveTasks(newSlot); position++) {
      Task task = Slots.getLiveTask(newSlot, position);
      for (int index = countExclusivePorts(task, workerId, oldSlot) - 1; index >= 0; index--) {
        updated = insertPort(updated, (char) task.getPorts(index));
      }
    }
    return updated;
  }

  /** Returns 0 if {@code task} is on another worker, or {@code other} has it with equal ports. */
  private static int countExclusivePorts(Task task, int workerId, @Nullable Slot other) {
    Task same = Slots.findTask(other, task.getId());
    boolean isShared =
        same != null
            && same.getWorkerId() == workerId
            && same.getPortsList().equals(task.getPortsList());
    return task.getWorkerId() != workerId || isShared ? 0 : task.getPortsCount();
  }

  private static char[] insertPort(char[] ports, char port) {
    int found = Arrays.binarySearch(ports, port);
    int position = found >= 0 ? found : -found - 1;
    char[] grown = Arrays.copyOf(ports, ports.length + 1);
    System.arraycopy(ports, position, grown, position + 1, ports.length - position);
    grown[position] = port;
    return grown;
  }

  private static char[] removePort(char[] ports, char port) {
    int found = Arrays.binarySearch(ports, port);
    if (found < 0) {
      return ports;
    }
    char[] shrunk = Arrays.copyOf(ports, ports.length - 1);
    System.arraycopy(ports, found + 1, shrunk, found, shrunk.length - found);
    return shrunk;
  }
}
