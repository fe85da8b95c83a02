package dev.tiller.core.planner;

import dev.tiller.core.model.Affinity;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Slots;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** The affinities of one evaluation. */
final class Affinities {
  private static final Affinities NONE = new Affinities(new Preference[0]);
  private static final int UNITS_PER_SLOT = 4;

  private record Preference(IntPredicate concernsWorker, int weight) {}

  private final Preference[] preferences;

  private Affinities(Preference[] preferences) {
    this.preferences = preferences;
  }

  static Affinities of(
      Evaluation evaluation, ClusterState state, AttributeIndex attributes, WorkMeter meter) {
    if (evaluation.getAffinitiesCount() == 0) {
      return NONE;
    }
    String namespace = Namespaces.getNamespace(evaluation.getJobName());
    var preferences = new Preference[evaluation.getAffinitiesCount()];
    for (int index = 0; index < preferences.length; index++) {
      Affinity affinity = evaluation.getAffinities(index);
      IntPredicate concernsWorker =
          affinity.getJobName().isEmpty()
              ? matchCondition(affinity, attributes)
              : matchNeighbors(affinity, namespace, state, attributes, meter);
      preferences[index] = new Preference(concernsWorker, affinity.getWeight());
    }
    return new Affinities(preferences);
  }

  private static IntPredicate matchCondition(Affinity affinity, AttributeIndex attributes) {
    Placement placement = Placement.newBuilder().addConstraints(affinity.getCondition()).build();
    return Arrays.stream(attributes.getFilters(placement))
        .<IntPredicate>map(filter -> filter::acceptsWorker)
        .findFirst()
        .orElse(_ -> false);
  }

  /** Workers that lack the attribute are not each other's neighbors. */
  private static IntPredicate matchNeighbors(
      Affinity affinity,
      String namespace,
      ClusterState state,
      AttributeIndex attributes,
      WorkMeter meter) {
    JobState job = state.findJob(Namespaces.qualifyName(namespace, affinity.getJobName()));
    if (job == null) {
      return _ -> false;
    }
    meter.addUnits((long) UNITS_PER_SLOT * job.slots().size());
    AttributeColumn column = attributes.getColumn(affinity.getCondition().getAttribute());
    var valueIds = new BitSet();
    job.slots()
        .forEach(slot -> {
          int workerId = slot.getTask().getWorkerId();
          if (slot.hasTask()
              && !Slots.isStopping(slot.getTask())
              && attributes.containsWorker(workerId)
              && column.getValue(column.getValueId(workerId)) != null) {
            valueIds.set(column.getValueId(workerId));
          }
        });
    return workerId -> valueIds.get(column.getValueId(workerId));
  }

  /** Returns the total weight of the affinities that the worker goes against. */
  int computePenalty(int workerId) {
    int penalty = 0;
    for (Preference preference : preferences) {
      if (preference.concernsWorker.test(workerId) != (preference.weight > 0)) {
        penalty += Math.abs(preference.weight);
      }
    }
    return penalty;
  }
}
