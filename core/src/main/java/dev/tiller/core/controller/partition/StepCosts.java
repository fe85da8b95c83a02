package dev.tiller.core.controller.partition;

import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters.Resource;
import java.util.LinkedHashMap;
import java.util.Map;

/** Sums the costs of a round's steps, so that the fair queue is reordered once for each flow. */
final class StepCosts {
  private record Payer(Flow flow, Resource resource) {}

  private static final class Sums {
    long prepaidCost;
    long cost;
  }

  private final Map<Payer, Sums> sumsByPayer = new LinkedHashMap<>();

  void addCost(JobStep step, long cost) {
    if (step.flow != null) {
      addCost(step.flow, step.phase.resource, step.estimatedCost, cost);
    }
  }

  void addCost(Flow flow, Resource resource, long prepaidCost, long cost) {
    Sums sums = sumsByPayer.computeIfAbsent(new Payer(flow, resource), _ -> new Sums());
    sums.prepaidCost += prepaidCost;
    sums.cost += cost;
  }

  void settleCosts(WorkQueue work) {
    sumsByPayer.forEach(
        (payer, sums) -> work.settleCost(payer.flow, payer.resource, sums.prepaidCost, sums.cost));
    sumsByPayer.clear();
  }
}
