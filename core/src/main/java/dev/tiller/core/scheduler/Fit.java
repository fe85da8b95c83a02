package dev.tiller.core.scheduler;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides whether a task fits on a worker, for planners and the controller alike. Thread-safe. */
public final class Fit {
  private static final String NAME_ATTRIBUTE = "name";
  private static final String DATACENTER_ATTRIBUTE = "datacenter";
  private static final LoadingCache<String, Optional<Pattern>> PATTERNS =
      CacheBuilder.newBuilder().maximumSize(1024).build(CacheLoader.from(Fit::compilePattern));

  private Fit() {}

  /** Returns whether the worker takes new tasks. */
  public static boolean isPlaceable(WorkerState worker) {
    return worker.status() == Worker.Status.READY && !worker.isDraining();
  }

  /**
   * Tests the datacenters and the attribute constraints. A worker that lacks a constraint's
   * attribute satisfies only NOT_EQUAL.
   */
  public static boolean matchesPlacement(WorkerInfo worker, Placement placement) {
    if (placement.getDatacentersCount() > 0
        && !placement.getDatacentersList().contains(worker.getDatacenter())) {
      return false;
    }
    for (int i = 0; i < placement.getConstraintsCount(); i++) {
      Constraint constraint = placement.getConstraints(i);
      if (constraint.getOperator() != Constraint.Operator.DISTINCT_HOSTS
          && !matchesValue(constraint, getAttribute(worker, constraint.getAttribute()))) {
        return false;
      }
    }
    return true;
  }

  /** Tests CPU, memory and port count, as if {@code replaced} held nothing on the worker. */
  public static boolean hasCapacity(
      WorkerState worker, Resources resources, @Nullable Slot replaced) {
    return coversDemand(
        getFreeResources(worker).plus(WorkerUsage.ofSlot(replaced)), getDemand(resources));
  }

  public static boolean requiresDistinctHosts(Placement placement) {
    for (int i = 0; i < placement.getConstraintsCount(); i++) {
      if (placement.getConstraints(i).getOperator() == Constraint.Operator.DISTINCT_HOSTS) {
        return true;
      }
    }
    return false;
  }

  static WorkerUsage getDemand(Resources resources) {
    return new WorkerUsage(
        resources.getCpuMillis(), resources.getMemoryMib(), resources.getPortNamesCount());
  }

  /** An amount is negative if the worker registered again with less than its tasks use. */
  static WorkerUsage getFreeResources(WorkerState worker) {
    return worker.capacity().minus(worker.usage());
  }

  static boolean coversDemand(WorkerUsage free, WorkerUsage demand) {
    return free.cpuMillis() >= demand.cpuMillis()
        && free.memoryMib() >= demand.memoryMib()
        && free.portCount() >= demand.portCount();
  }

  /** Omits distinct_hosts, and expresses the datacenters as a constraint. */
  static List<Constraint> listAttributeConstraints(Placement placement) {
    List<Constraint> constraints = new ArrayList<>();
    if (placement.getDatacentersCount() > 0) {
      constraints.add(
          Constraint.newBuilder()
              .setAttribute(DATACENTER_ATTRIBUTE)
              .setOperator(Constraint.Operator.IN)
              .addAllValues(placement.getDatacentersList())
              .build());
    }
    for (int i = 0; i < placement.getConstraintsCount(); i++) {
      if (placement.getConstraints(i).getOperator() != Constraint.Operator.DISTINCT_HOSTS) {
        constraints.add(placement.getConstraints(i));
      }
    }
    return constraints;
  }

  static @Nullable String getAttribute(WorkerInfo worker, String attribute) {
    if (attribute.equals(NAME_ATTRIBUTE)) {
      return worker.getName();
    }
    if (attribute.equals(DATACENTER_ATTRIBUTE)) {
      return worker.getDatacenter();
    }
    for (Variable variable : worker.getAttributesList()) {
      if (variable.getName().equals(attribute)) {
        return variable.getValue();
      }
    }
    return null;
  }

  /** A malformed constraint, which only a damaged record can hold, matches nothing. */
  static boolean matchesValue(Constraint constraint, @Nullable String value) {
    return switch (constraint.getOperator()) {
      case EQUAL, IN -> value != null && constraint.getValuesList().contains(value);
      case NOT_EQUAL -> value == null || !constraint.getValuesList().contains(value);
      case REGEXP ->
          value != null
              && constraint.getValuesCount() == 1
              && PATTERNS
                  .getUnchecked(constraint.getValues(0))
                  .filter(pattern -> pattern.matcher(value).find())
                  .isPresent();
      case DISTINCT_HOSTS, UNRECOGNIZED -> false;
    };
  }

  private static Optional<Pattern> compilePattern(String expression) {
    try {
      return Optional.of(Pattern.compile(expression));
    } catch (PatternSyntaxException _) {
      return Optional.empty();
    }
  }
}
