package dev.tiller.core.planner;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides whether a task fits on a worker, for planners and the controller alike. Thread-safe. */
public final class Fit {
  /** Bounds the size of a worker's assignment. */
  static final int MAX_SLOT_COUNT = 65_536;

  private Fit() {}

  /** Returns whether the worker takes new tasks. */
  public static boolean isPlaceable(WorkerState worker) {
    return takesBoundTasks(worker) && !worker.isCordoned();
  }

  /**
   * The same, for the next task of a slot that its volume or its system job binds to the worker.
   */
  public static boolean takesBoundTasks(WorkerState worker) {
    return canStartTasks(worker) && !worker.isDraining();
  }

  /** The same, but ignores a drain too. */
  public static boolean canStartTasks(WorkerState worker) {
    return worker.status() == Worker.Status.READY
        && !worker.isExiting()
        && !worker.hasDiskPressure();
  }

  /** Returns whether the worker is avoided because tasks fail on it that run elsewhere. */
  public static boolean isFaulty(WorkerState worker) {
    return worker.hasFault() && worker.worker().getFault().getRetryAtMs() != 0;
  }

  /** Like the test of the worker's info, with fewer cache misses. */
  public static boolean matchesPlacement(WorkerState worker, Placement placement) {
    return (placement.getConstraintsCount() == 0
            && placement.getDatacentersList().contains(worker.datacenter()))
        || matchesRules(placement, attribute -> AttributeRule.getAttribute(worker, attribute));
  }

  /** Tests the datacenters and the attribute constraints. */
  public static boolean matchesPlacement(WorkerInfo worker, Placement placement) {
    return matchesRules(placement, attribute -> getAttribute(worker, attribute));
  }

  private static boolean matchesRules(
      Placement placement, Function<String, @Nullable String> getValue) {
    for (AttributeRule rule : AttributeRule.listRules(placement)) {
      if (!rule.acceptsValue(getValue.apply(rule.attribute()))) {
        return false;
      }
    }
    return true;
  }

  /** Tests the amount of each resource, as if {@code replaced} held nothing on the worker. */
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
        resources.getCpuMillis(),
        resources.getMemoryMib(),
        resources.getPortNamesCount(),
        NamedCounts.of(resources.getDevicesList()));
  }

  /** An amount is negative if the worker registered again with less than its tasks use. */
  public static WorkerUsage getFreeResources(WorkerState worker) {
    return worker.capacity().minus(worker.usage());
  }

  public static boolean coversDemand(WorkerUsage free, WorkerUsage demand) {
    return free.cpuMillis() >= demand.cpuMillis()
        && free.memoryMib() >= demand.memoryMib()
        && free.portCount() >= demand.portCount()
        && free.devices().coversDemand(demand.devices());
  }

  /** Returns true only if a task of {@code spec} fits wherever one of {@code reference} does. */
  public static boolean coversRequirements(JobSpec reference, JobSpec spec) {
    Resources referenceResources = reference.getTask().getResources();
    Resources resources = spec.getTask().getResources();
    Placement referencePlacement = JobSpecs.getEffectivePlacement(reference);
    Placement placement = JobSpecs.getEffectivePlacement(spec);
    return coversDemand(getDemand(referenceResources), getDemand(resources))
        && referenceResources.getStaticPortsList().containsAll(resources.getStaticPortsList())
        && referencePlacement.getDatacentersList().equals(placement.getDatacentersList())
        && referencePlacement.getConstraintsList().containsAll(placement.getConstraintsList())
        && reference.getTask().getVolumesList().containsAll(spec.getTask().getVolumesList());
  }

  /** Returns how many tasks of {@code demand} fit in {@code free}. */
  public static int countFits(WorkerUsage free, WorkerUsage demand) {
    if (!coversDemand(free, demand)) {
      return 0;
    }
    return Math.min(
        (int)
            Math.min(
                countFits(free.portCount(), demand.portCount()),
                free.devices().countFits(demand.devices())),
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
