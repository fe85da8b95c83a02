package dev.tiller.core.controller.partition;

import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters.Resource;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Sums the costs of a round's steps, so that the fair queue is reordered once for each flow. */
final class StepCosts {
  private static final class Sums {
    long prepaidCost;
    long cost;
  }

  private final Map<Resource, Map<Flow, Sums>> sumsByResource = new EnumMap<>(Resource.class);

  void addCost(JobStep step, long cost) {
    if (step.flow != null) {
      addCost(step.flow, step.phase.resource, step.estimatedCost, cost);
    }
  }

  void addCost(Flow flow, Resource resource, long prepaidCost, long cost) {
    Sums sums =
        sumsByResource
            .computeIfAbsent(resource, _ -> new LinkedHashMap<>())
            .computeIfAbsent(flow, _ -> new Sums());
    sums.prepaidCost += prepaidCost;
    sums.cost += cost;
  }

  void settleCosts(WorkQueue work) {
    sumsByResource.forEach((resource, sumsByFlow) -> {
      sumsByFlow.forEach(
          (flow, sums) -> work.settleCost(flow, resource, sums.prepaidCost, sums.cost));
      sumsByFlow.clear();
    });
  }
}
