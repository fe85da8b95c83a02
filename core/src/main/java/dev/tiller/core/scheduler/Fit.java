package dev.tiller.core.scheduler;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Hold;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Decides whether a task fits on a worker, for planners and the controller alike. Thread-safe. */
public final class Fit {
  /** Bounds the size of a worker's assignment. */
  static final int MAX_SLOT_COUNT = 65_536;

  private static final int MAX_PORT = 0xffff;

  private Fit() {}

  /** Returns whether the worker takes new tasks. */
  public static boolean isPlaceable(WorkerState worker) {
    return worker.status() == Worker.Status.READY && !worker.isDraining();
  }

  /** Returns whether the worker is avoided because tasks fail on it that run elsewhere. */
  public static boolean isFaulty(WorkerState worker) {
    return worker.worker().getFault().getRetryAtMs() != 0;
  }

  /** Returns whether the worker's free capacity is held for a job that goes before this one. */
  public static boolean isHeldAgainst(WorkerState worker, String jobName, long rank) {
    Hold hold = worker.worker().getHold();
    return worker.worker().hasHold()
        && hold.getRank() <= rank
        && !hold.getJobName().equals(jobName);
  }

  /** Tests the datacenters and the attribute constraints. */
  public static boolean matchesPlacement(WorkerInfo worker, Placement placement) {
    for (AttributeRule rule : AttributeRule.listRules(placement)) {
      if (!rule.acceptsValue(getAttribute(worker, rule.attribute()))) {
        return false;
      }
    }
    return true;
  }

  /** Tests CPU, memory and port count, as if {@code replaced} held nothing on the worker. */
  public static boolean hasCapacity(
      WorkerState worker, Resources resources, @Nullable Slot replaced) {
    return (replaced != null || worker.getSlotCount() < MAX_SLOT_COUNT)
        && coversDemand(
            getFreeResources(worker).plus(WorkerUsage.ofSlot(replaced)), getDemand(resources));
  }

  /** Two tasks with a static port cannot share a worker either. */
  public static boolean isOnePerWorker(Placement placement, Resources resources) {
    return resources.getStaticPortsCount() > 0 || requiresDistinctHosts(placement);
  }

  public static BitSet listUsedPorts(WorkerState worker) {
    BitSet ports = new BitSet();
    worker.forEachChangedTask(
        null,
        (taskId, _, _, slot) -> {
          Task task = Slots.findTask(slot, taskId);
          for (int index = 0; task != null && index < task.getPortsCount(); index++) {
            ports.set(task.getPorts(index) & MAX_PORT);
          }
        });
    return ports;
  }

  public static boolean requiresDistinctHosts(Placement placement) {
    for (int i = 0; i < placement.getConstraintsCount(); i++) {
      if (placement.getConstraints(i).getOperator() == Constraint.Operator.DISTINCT_HOSTS) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a slot of the job other than {@code slotIndex} is live on the worker. */
  public static boolean hasOtherSlot(WorkerState worker, String jobName, int slotIndex) {
    return worker.hasTask((name, slot) -> name.equals(jobName) && slot.getIndex() != slotIndex);
  }

  public static WorkerUsage getDemand(Resources resources) {
    return new WorkerUsage(
        resources.getCpuMillis(), resources.getMemoryMib(), resources.getPortNamesCount());
  }

  /** An amount is negative if the worker registered again with less than its tasks use. */
  public static WorkerUsage getFreeResources(WorkerState worker) {
    return worker.capacity().minus(worker.usage());
  }

  public static boolean coversDemand(WorkerUsage free, WorkerUsage demand) {
    return free.cpuMillis() >= demand.cpuMillis()
        && free.memoryMib() >= demand.memoryMib()
        && free.portCount() >= demand.portCount();
  }

  /** Returns how many tasks of {@code demand} fit in {@code free}. */
  public static int countFits(WorkerUsage free, WorkerUsage demand) {
    if (!coversDemand(free, demand)) {
      return 0;
    }
    return Math.min(
        countFits(free.portCount(), demand.portCount()),
        Math.min(
            countFits(free.cpuMillis(), demand.cpuMillis()),
            countFits(free.memoryMib(), demand.memoryMib())));
  }

  private static int countFits(int freeAmount, int demandedAmount) {
    return demandedAmount <= 0 ? MAX_SLOT_COUNT : freeAmount / demandedAmount;
  }

  /** Returns null if the worker lacks {@code attribute}. */
  public static @Nullable String getAttribute(WorkerInfo worker, String attribute) {
    return AttributeRule.getAttribute(worker, attribute);
  }
}
