package dev.tiller.core.releases;

import com.google.common.collect.Iterables;
import dev.tiller.core.controller.releases.Releases;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobLinks;
import dev.tiller.core.state.JobState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;

/** The {@code depends_on} of all jobs, as they would be after a change set. */
final class DependencyGraph {
  private static final int MAX_NAMED_JOB_COUNT = 10;

  private final ClusterState state;
  private final Map<String, ReleaseChange> changesByName = new HashMap<>();
  private final Set<String> dependentNames = new TreeSet<>();

  DependencyGraph(ClusterState state, List<ReleaseChange> changes) {
    this.state = state;
    for (ReleaseChange change : changes) {
      changesByName.put(change.getJobName(), change);
      if (change.getInput().getDependsOnCount() > 0) {
        dependentNames.add(change.getJobName());
      } else if (Releases.isPrune(change)) {
        state
            .getJobLinks()
            .getNames(JobLinks.Relation.DEPENDENT, change.getJobName())
            .forEach(dependentNames::add);
      }
    }
  }

  /** Describes the first cycle, if any. A chain of dependencies may be too long for recursion. */
  List<String> listCycles() {
    Set<String> visitedNames = new HashSet<>();
    SequencedSet<String> path = new LinkedHashSet<>();
    ArrayDeque<Iterator<String>> stack = new ArrayDeque<>(List.of(dependentNames.iterator()));
    while (!path.isEmpty() || stack.element().hasNext()) {
      if (!stack.element().hasNext()) {
        stack.pop();
        path.removeLast();
        continue;
      }
      String name = stack.element().next();
      if (path.contains(name)) {
        List<String> cycle = path.stream().dropWhile(other -> !other.equals(name)).toList();
        return List.of(
            "depends_on has a cycle: %s%s -> %s"
                .formatted(
                    String.join(" -> ", Iterables.limit(cycle, MAX_NAMED_JOB_COUNT)),
                    cycle.size() > MAX_NAMED_JOB_COUNT ? " -> ..." : "",
                    name));
      } else if (visitedNames.add(name)) {
        path.add(name);
        stack.push(getDependencyNames(name).iterator());
      }
    }
    return List.of();
  }

  List<String> listMissingJobs() {
    List<String> warnings = new ArrayList<>();
    for (String name : dependentNames) {
      ReleaseChange own = changesByName.get(name);
      if (own != null && Releases.isPrune(own)) {
        continue;
      }
      for (String dependency : getDependencyNames(name)) {
        ReleaseChange change = changesByName.get(dependency);
        if (change == null ? state.findVisibleJob(dependency) == null : !change.hasInput()) {
          warnings.add(
              "job %s depends on job %s, which %s"
                  .formatted(name, dependency, change == null ? "does not exist" : "is pruned"));
        }
      }
    }
    return warnings;
  }

  private List<String> getDependencyNames(String name) {
    ReleaseChange change = changesByName.get(name);
    if (change != null && change.hasInput()) {
      return change.getInput().getDependsOnList();
    }
    JobState job = state.findVisibleJob(name);
    return job == null ? List.of() : job.getSpec().getDependsOnList();
  }
}
