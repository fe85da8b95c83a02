package dev.tiller.core.releases;

import com.google.common.collect.Iterables;
import dev.tiller.core.controller.releases.Releases;
import dev.tiller.core.decision.BatchOutcomes;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobLinks;
import dev.tiller.core.state.JobState;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code depends_on} of all jobs, as they would be after a change set. */
final class DependencyGraph {
  private static final int MAX_NAMED_JOB_COUNT = 10;

  private static final int MAX_MESSAGE_COUNT = 1_000;

  private record Dependency(String jobName, String dependencyName) {}

  private final ClusterState state;
  private final String releaseName;
  private final Map<String, ReleaseChange> changesByName = new HashMap<>();
  private final Set<String> dependentNames = new TreeSet<>();

  DependencyGraph(ClusterState state, String releaseName, List<ReleaseChange> changes) {
    this.releaseName = releaseName;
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

  /** Describes the changed jobs that would wait for a deleted job, which no apply runs again. */
  List<String> listUnmetDependencies() {
    return streamDependencies()
        .filter(edge -> {
          ReleaseChange own = changesByName.get(edge.jobName());
          ReleaseJob deleted = findDeletedRun(edge.dependencyName());
          return own != null
              && own.getAction() != ReleaseChange.Action.KEEP
              && deleted != null
              && !BatchOutcomes.hasCompleted(state, deleted);
        })
        .limit(MAX_NAMED_JOB_COUNT)
        .map(edge ->
            ("job %s depends on job %s, which is deleted and not known to have completed; run that"
                    + " with `tiller job run`, or remove it from depends_on")
                .formatted(edge.jobName(), edge.dependencyName()))
        .toList();
  }

  List<String> listMissingJobs() {
    return streamDependencies()
        .filter(edge ->
            isPruned(edge.dependencyName())
                || (!willExist(edge.dependencyName())
                    && findDeletedRun(edge.dependencyName()) == null))
        .limit(MAX_MESSAGE_COUNT)
        .map(edge ->
            "job %s depends on job %s, which %s"
                .formatted(
                    edge.jobName(),
                    edge.dependencyName(),
                    isPruned(edge.dependencyName()) ? "is pruned" : "does not exist"))
        .toList();
  }

  private Stream<Dependency> streamDependencies() {
    return dependentNames.stream()
        .filter(name -> willExist(name) && !isPruned(name))
        .flatMap(
            name -> getDependencyNames(name).stream().map(other -> new Dependency(name, other)));
  }

  private boolean isPruned(String name) {
    ReleaseChange change = changesByName.get(name);
    return change != null && Releases.isPrune(change);
  }

  private boolean willExist(String name) {
    ReleaseChange change = changesByName.get(name);
    return state.findVisibleJob(name) != null
        || (change != null && change.hasInput() && change.getAction() != ReleaseChange.Action.KEEP);
  }

  /** Returns the release's record of the batch job {@code name}, if only that will remain of it. */
  private @Nullable ReleaseJob findDeletedRun(String name) {
    ReleaseJob owned = state.getReleases().jobs().findRecord(name);
    return owned != null
            && owned.getRunsOnce()
            && (owned.getReleaseName().equals(releaseName) || changesByName.containsKey(name))
            && !willExist(name)
            && !isPruned(name)
        ? owned
        : null;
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
