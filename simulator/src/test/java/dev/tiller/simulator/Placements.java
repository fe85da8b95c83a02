package dev.tiller.simulator;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.WorkerInfo;
import java.util.List;
import java.util.regex.Pattern;

/** The checkers' own implementation of constraints and capacity, independent of the planner's. */
final class Placements {
  /** The limit of the only counted resource of a simulated cluster. */
  static final int SEAT_COUNT = 4;

  private Placements() {}

  static int countSeats(Resources request) {
    return request.getClusterResourcesCount() == 0
        ? 0
        : (int) request.getClusterResources(0).getCount();
  }

  static boolean satisfiesConstraints(WorkerInfo worker, Placement placement) {
    return (placement.getDatacentersCount() == 0
            || placement.getDatacentersList().contains(worker.getDatacenter()))
        && placement.getConstraintsList().stream()
            .allMatch(constraint -> satisfiesConstraint(worker, constraint));
  }

  private static boolean satisfiesConstraint(WorkerInfo worker, Constraint constraint) {
    // The rack is a simulated worker's only attribute.
    String value =
        constraint.getAttribute().equals("name")
            ? worker.getName()
            : worker.getAttributes(0).getValue();
    return switch (constraint.getOperator()) {
      case EQUAL, IN -> constraint.getValuesList().contains(value);
      case NOT_EQUAL -> !constraint.getValuesList().contains(value);
      case REGEXP -> Pattern.compile(constraint.getValues(0)).matcher(value).find();
      case DISTINCT_HOSTS, UNRECOGNIZED -> true;
    };
  }

  static boolean requiresDistinctHosts(JobSpec spec) {
    return spec.getPlacement().getConstraintsList().stream()
        .anyMatch(constraint -> constraint.getOperator() == Constraint.Operator.DISTINCT_HOSTS);
  }

  /** Simulated workers have one kind of device. */
  static int countDevices(Resources request) {
    return request.getDevicesCount() == 0 ? 0 : (int) request.getDevices(0).getCount();
  }

  static boolean hasCapacity(WorkerInfo worker, List<Resources> requests) {
    int cpuMillis = 0;
    int memoryMib = 0;
    int portCount = 0;
    for (Resources request : requests) {
      cpuMillis += request.getCpuMillis();
      memoryMib += request.getMemoryMib();
      portCount += request.getPortNamesCount();
    }
    return requests.stream().mapToInt(Placements::countDevices).sum() <= worker.getDevicesCount()
        && cpuMillis <= worker.getCpuMillis()
        && memoryMib <= worker.getMemoryMib()
        && portCount <= worker.getPortCount();
  }
}
