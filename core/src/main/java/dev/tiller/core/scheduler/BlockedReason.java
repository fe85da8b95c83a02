package dev.tiller.core.scheduler;

import com.google.common.base.Ascii;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.StringJoiner;

/** Explains why a task fits nowhere. Each worker is counted under the first test that it fails. */
final class BlockedReason {
  private static final int MAX_VALUES_LENGTH = 80;

  private BlockedReason() {}

  /** No worker in {@code workerIds} may be eligible. */
  static String describeFailures(
      IntArrayList workerIds,
      WorkerCapacities capacities,
      ConstraintFilter[] filters,
      WorkerUsage demand) {
    if (workerIds.isEmpty()) {
      return "the cluster has no workers";
    }
    int[] filterFailureCounts = new int[filters.length];
    int unplaceableCount = 0;
    int occupiedCount = 0;
    int cpuFailureCount = 0;
    int memoryFailureCount = 0;
    int portFailureCount = 0;
    for (int i = 0; i < workerIds.size(); i++) {
      int workerId = workerIds.getInt(i);
      int filterIndex = 0;
      while (filterIndex < filters.length && filters[filterIndex].acceptsWorker(workerId)) {
        filterIndex++;
      }
      WorkerUsage free = capacities.getFreeResources(workerId);
      if (filterIndex < filters.length) {
        filterFailureCounts[filterIndex]++;
      } else if (!capacities.isPlaceable(workerId)) {
        unplaceableCount++;
      } else if (capacities.isExcluded(workerId)) {
        occupiedCount++;
      } else if (free.cpuMillis() < demand.cpuMillis()) {
        cpuFailureCount++;
      } else if (free.memoryMib() < demand.memoryMib()) {
        memoryFailureCount++;
      } else {
        portFailureCount++;
      }
    }
    var text = new StringJoiner("; ", "no fit among " + workerIds.size() + " workers: ", "");
    for (int i = 0; i < filters.length; i++) {
      addCount(
          text,
          filterFailureCounts[i],
          "excluded by " + formatConstraint(filters[i].getConstraint()));
    }
    addCount(text, unplaceableCount, "down, disconnected or draining");
    addCount(text, occupiedCount, "excluded by distinct_hosts");
    addCount(text, cpuFailureCount, "without " + demand.cpuMillis() + "m of free cpu");
    addCount(text, memoryFailureCount, "without " + demand.memoryMib() + "MiB of free memory");
    addCount(text, portFailureCount, "without enough free ports");
    return text.toString();
  }

  private static void addCount(StringJoiner text, int workerCount, String failure) {
    if (workerCount > 0) {
      text.add(workerCount + " " + failure);
    }
  }

  private static String formatConstraint(Constraint constraint) {
    String values =
        Ascii.truncate(String.join(", ", constraint.getValuesList()), MAX_VALUES_LENGTH, "...");
    return constraint.getAttribute()
        + switch (constraint.getOperator()) {
          case EQUAL -> " = " + values;
          case NOT_EQUAL -> " != " + values;
          case REGEXP -> " regexp " + values;
          case IN, DISTINCT_HOSTS, UNRECOGNIZED -> " in [" + values + "]";
        };
  }
}
