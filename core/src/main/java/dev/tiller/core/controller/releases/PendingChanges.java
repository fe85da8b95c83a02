package dev.tiller.core.controller.releases;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseParameters;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Orders the changes that a release has yet to submit: by phase, and then by name, except that a
 * job follows those in its {@code depends_on}, whose previous run it would otherwise accept.
 */
final class PendingChanges {
  private enum Phase {
    EARLY_PRUNE,
    KEEP,
    /** The job's last rollout has failed or not ended. It is tried before a healthy job changes. */
    UNSETTLED,
    /** Frees what the later phases may need of a quota or of the workers. */
    SHRINK,
    CREATE,
    UPDATE,
    /** An earlier revert has halted at it, and this one may too. */
    RETRY,
    /** A late prune whose job has a static port that a submitted change waits for. */
    PORT_PRUNE,
    /** Waits until every other change has succeeded. */
    LATE_PRUNE
  }

  private record Entry(Phase phase, ReleaseChange change) {}

  private final TreeSet<Entry> entries =
      new TreeSet<>(
          Comparator.comparing(Entry::phase).thenComparing(entry -> entry.change.getJobName()));
  private final Map<String, Entry> entriesByName = new HashMap<>();
  private final ListMultimap<Integer, String> prunedNamesByPort = ArrayListMultimap.create();
  // Entries that have left the first two collections. Each depends on the one before it.
  private final ArrayDeque<Entry> stack = new ArrayDeque<>();

  void addChange(ClusterState state, ReleaseChange change, ReleaseParameters parameters) {
    var entry = new Entry(selectPhase(state, change, parameters), change);
    entries.add(entry);
    entriesByName.put(change.getJobName(), entry);
    if (entry.phase() == Phase.LATE_PRUNE) {
      Releases.listStaticPorts(state.findJob(change.getJobName()))
          .forEach(port -> prunedNamesByPort.put(port, change.getJobName()));
    }
  }

  /** Makes a prune the next change, if its job keeps {@code blocked} from a static port. */
  void advancePortHolder(ProposedState proposed, JobState blocked) {
    ClusterState state = proposed.getState();
    for (int port : Releases.listStaticPorts(blocked)) {
      for (String name : prunedNamesByPort.get(port)) {
        JobState holder = state.findVisibleJob(name);
        proposed.addWork(holder == null ? 1 : holder.slots().size());
        if (holder == null || !Releases.holdsStaticPort(state, holder, blocked)) {
          continue;
        }
        // A late prune enters the stack only once no other change is pending.
        if (!stack.isEmpty() && isNextLatePrune()) {
          Entry waiting = stack.pop();
          entries.add(waiting);
          entriesByName.put(waiting.change().getJobName(), waiting);
        }
        Entry entry = entriesByName.remove(name);
        if (entry != null) {
          entries.remove(entry);
          stack.push(new Entry(Phase.PORT_PRUNE, entry.change()));
        }
        // While this holder's tasks stop, no further one is pruned.
        return;
      }
    }
  }

  private static Phase selectPhase(
      ClusterState state, ReleaseChange change, ReleaseParameters parameters) {
    if (change.hasInput() && change.getStatus() != ReleaseChange.Status.PENDING) {
      boolean hasFailed =
          change.getStatus() == ReleaseChange.Status.FAILED
              || change.getStatus() == ReleaseChange.Status.REFUSED;
      // One that is still in progress must count towards the limit before another starts.
      return hasFailed ? Phase.RETRY : Phase.KEEP;
    }
    return switch (change.getAction()) {
      case STOP, PURGE ->
          parameters
                  .getEarlyPruneNamespacesList()
                  .contains(Namespaces.getNamespace(change.getJobName()))
              ? Phase.EARLY_PRUNE
              : Phase.LATE_PRUNE;
      case KEEP, UNRECOGNIZED -> Phase.KEEP;
      case CREATE -> Phase.CREATE;
      case UPDATE -> {
        JobState job = state.findVisibleJob(change.getJobName());
        if (job != null && isUnsettled(job.record())) {
          yield Phase.UNSETTLED;
        }
        yield job != null && Releases.freesResources(state, job, change.getInput())
            ? Phase.SHRINK
            : Phase.UPDATE;
      }
    };
  }

  private static boolean isUnsettled(Job job) {
    return job.hasRollout()
        && (job.getRollout().getStatus() != Rollout.Status.SUCCEEDED
            || job.getRollout().getFailedVersion() != 0);
  }

  boolean isEmpty() {
    return entries.isEmpty() && stack.isEmpty();
  }

  /** Returns the next change, or null after following one dependency. There must be a change. */
  @Nullable ReleaseChange findNext() {
    if (stack.isEmpty()) {
      pushEntry(entries.first());
    }
    ReleaseChange change = stack.element().change();
    for (String name : change.getInput().getDependsOnList()) {
      Entry dependency = entriesByName.get(name);
      if (dependency != null && dependency.phase() != Phase.LATE_PRUNE) {
        pushEntry(dependency);
        return null;
      }
    }
    return change;
  }

  /** Returns whether the result of {@link #findNext} waits for the changes that are no prunes. */
  boolean isNextLatePrune() {
    return stack.element().phase() == Phase.LATE_PRUNE;
  }

  /** Returns whether a submitted change waits for the result of {@link #findNext}. */
  boolean isNextPortPrune() {
    return stack.element().phase() == Phase.PORT_PRUNE;
  }

  /** Removes the result of {@link #findNext}. */
  void removeNext() {
    stack.pop();
  }

  private void pushEntry(Entry entry) {
    entries.remove(entry);
    entriesByName.remove(entry.change().getJobName());
    stack.push(entry);
  }
}
