package dev.tiller.core.releases;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import dev.tiller.core.controller.releases.Releases;
import dev.tiller.core.controller.releases.UndoLog;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseChange.Action;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.ReleaseParameters;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.releases.ChangeSetState;
import dev.tiller.core.state.releases.ReleaseStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The checks that concern a change set as a whole: quotas, the state budget and dependencies.
 *
 * @param changes those that the apply or revert would submit
 * @param problems if there is one, it must not start
 */
public record ReleaseCheck(
    List<ReleaseChange> changes,
    ReleaseParameters parameters,
    List<String> problems,
    List<String> warnings) {

  /** Takes time in proportion to the changes, and to the jobs of all releases. */
  public static ReleaseCheck checkChanges(
      ClusterState state, String releaseName, String setId, boolean isRevert) {
    ReleaseStore store = state.getReleases();
    Release release = store.findRelease(releaseName);
    long number = release == null ? 1 : release.getNumber() + 1;
    List<ReleaseChange> changes =
        Streams.stream(store.getChanges(setId))
            .filter(change -> Releases.isPending(change, number))
            .toList();
    ReleaseParameters.Builder parameters =
        countChanges(store, releaseName, changes).setChangeSetId(setId).setRevert(isRevert);
    Set<String> namespaces = new TreeSet<>();
    changes.forEach(change -> namespaces.add(Namespaces.getNamespace(change.getJobName())));
    store
        .getJobs(releaseName)
        .forEach(job -> namespaces.add(Namespaces.getNamespace(job.getJobName())));
    store
        .getChanges(release == null ? "" : release.getUndoSetId())
        .forEach(change -> namespaces.add(Namespaces.getNamespace(change.getJobName())));
    parameters.addAllNamespaces(namespaces);

    List<String> problems = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    QuotaTotals.sumChanges(state, releaseName, changes)
        .forEach((namespace, totals) -> {
          List<String> excesses = totals.listExcesses(/* withPrunes= */ true);
          problems.addAll(excesses);
          if (excesses.isEmpty() && !totals.listExcesses(/* withPrunes= */ false).isEmpty()) {
            parameters.addEarlyPruneNamespaces(namespace);
            warnings.add(
                "the quota of namespace=%s has no room for the pruned jobs beside the others, so they stop first"
                    .formatted(namespace));
          }
        });
    if (!isRevert) {
      Release current =
          release == null ? Release.newBuilder().setName(releaseName).build() : release;
      Optional.ofNullable(findBudgetRefusal(state, current, changes)).ifPresent(problems::add);
    }
    var dependencies = new DependencyGraph(state, releaseName, changes);
    problems.addAll(dependencies.listCycles());
    // One batch job that would wait is no reason to leave a bad version on the others.
    (isRevert ? warnings : problems).addAll(dependencies.listUnmetDependencies());
    warnings.addAll(dependencies.listMissingJobs());
    return new ReleaseCheck(changes, parameters.build(), problems, warnings);
  }

  private static @Nullable String findBudgetRefusal(
      ClusterState state, Release release, List<ReleaseChange> changes) {
    // By the qualified name of no job, which the budget maps to its namespace.
    Map<String, Long> addedBytes = new TreeMap<>();
    for (ReleaseChange change : changes) {
      addedBytes.merge(
          Namespaces.qualifyName(Namespaces.getNamespace(change.getJobName()), ""),
          change.getInput().getAddedBytes(),
          Long::sum);
    }
    addedBytes.merge(
        Namespaces.qualifyName(Namespaces.getNamespace(release.getName()), ""),
        computeUndoBytes(state, release, changes),
        Long::sum);
    ClusterState charged = StateBudget.addCharges(state, addedBytes);
    return addedBytes.keySet().stream()
        .filter(name -> addedBytes.getOrDefault(name, 0L) > 0)
        .map(name -> StateBudget.findRefusal(state, charged, name))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns what an apply adds to the charge of its undo set. */
  private static long computeUndoBytes(
      ClusterState state, Release release, List<ReleaseChange> changes) {
    var undoLog = new UndoLog(state, release, release.getNumber() + 1);
    long addedBytes = 0;
    boolean hasAddition = false;
    for (ReleaseChange change : changes) {
      JobState job = state.findVisibleJob(change.getJobName());
      boolean isOwned = state.getReleases().getOwnerName(job).equals(release.getName());
      boolean changesJob = change.getAction() != Action.KEEP;
      if (Releases.isPrune(change)) {
        changesJob = job != null && isOwned && job.record().getFinishedAtMs() == 0;
      } else if (!changesJob && (isOwned || job == null)) {
        continue;
      }
      UndoLog.Addition addition = undoLog.computeAddition(state, change, changesJob, false);
      if (addition != null) {
        undoLog.markAdded(addition);
        addedBytes += addition.addedBytes();
        hasAddition = true;
      }
    }
    if (hasAddition && release.getUndoSetClosed()) {
      ChangeSetState replaced = state.getReleases().findChangeSet(release.getUndoSetId());
      addedBytes += ChangeSetState.SET_BYTES - ChangeSetState.getChargeBytes(replaced);
    }
    return addedBytes;
  }

  private static ReleaseParameters.Builder countChanges(
      ReleaseStore store, String releaseName, List<ReleaseChange> changes) {
    Multiset<Action> actions = EnumMultiset.create(Action.class);
    int omittedCount = Iterables.size(store.getJobs(releaseName));
    for (ReleaseChange change : changes) {
      actions.add(change.getAction());
      ReleaseJob owned = store.jobs().findRecord(change.getJobName());
      omittedCount -= owned != null && owned.getReleaseName().equals(releaseName) ? 1 : 0;
    }
    return Releases.setCounts(ReleaseParameters.newBuilder(), actions)
        .setUnchangedCount(actions.count(Action.KEEP) + omittedCount);
  }
}
