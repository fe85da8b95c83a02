package dev.tiller.core.controller.commands;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobLinks.Relation;
import dev.tiller.core.state.JobState;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks a spec's new dependencies for a cycle. It searches up and down from the job in turn, and
 * stops when either side ends, so extending a chain costs the same however long the chain is.
 */
final class DependencyCycles {
  /** Bounds the leader's step. */
  static final int MAX_LINK_COUNT = 10_000;

  private DependencyCycles() {}

  /** Returns why {@code spec} is refused, or null. */
  static @Nullable String findProblem(ClusterState state, JobSpec spec) {
    if (spec.getDependsOnCount() == 0) {
      return null;
    }
    String jobName = spec.getName();
    Set<String> addedNames = new HashSet<>(spec.getDependsOnList());
    getDependencyNames(state, jobName).forEach(addedNames::remove);
    var upwards = new Search(List.of(jobName), name -> getDependentNames(state, name), addedNames);
    var downwards =
        new Search(
            spec.getDependsOnList().stream().filter(addedNames::contains).toList(),
            name -> getDependencyNames(state, name),
            Set.of(jobName));
    for (int linkCount = 0; linkCount <= MAX_LINK_COUNT; linkCount++) {
      if (!upwards.followLink() || !downwards.followLink()) {
        return null;
      }
      if (upwards.found || downwards.found) {
        return "depends_on: job=%s would depend on itself".formatted(jobName);
      }
    }
    return "depends_on: job=%s would have more than %d dependencies both before and after it"
        .formatted(jobName, MAX_LINK_COUNT);
  }

  private static List<String> getDependencyNames(ClusterState state, String name) {
    JobState job = state.findVisibleJob(name);
    return job == null ? List.of() : job.getSpec().getDependsOnList();
  }

  private static Iterable<String> getDependentNames(ClusterState state, String name) {
    return state.getJobLinks().getNames(Relation.DEPENDENT, name);
  }

  private static final class Search {
    private final ArrayDeque<Iterator<String>> stack = new ArrayDeque<>();
    private final Set<String> visitedNames = new HashSet<>();
    private final Function<String, Iterable<String>> getNeighbors;
    private final Set<String> targetNames;
    boolean found;

    Search(
        List<String> firstNames,
        Function<String, Iterable<String>> getNeighbors,
        Set<String> targetNames) {
      this.getNeighbors = getNeighbors;
      this.targetNames = targetNames;
      stack.push(firstNames.iterator());
    }

    /** Returns false if no link is left. */
    boolean followLink() {
      while (!stack.isEmpty() && !stack.element().hasNext()) {
        stack.pop();
      }
      if (stack.isEmpty()) {
        return false;
      }
      String name = stack.element().next();
      found = targetNames.contains(name);
      if (visitedNames.add(name)) {
        stack.push(getNeighbors.apply(name).iterator());
      }
      return true;
    }
  }
}
