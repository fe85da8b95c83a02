package dev.tiller.core.jobs;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.controller.queue.Lane;
import dev.tiller.core.decision.BatchOutcomes;
import dev.tiller.core.decision.HistoryBounds;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.jobs.schedule.Templates;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Slot;
import dev.tiller.core.state.JobLinks.Relation;
import dev.tiller.core.state.JobState;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Deletes the oldest finished jobs. A job goes whole, so no slot forgets that it completed. */
public final class FinishedJobs {
  public static final long RETENTION_MILLIS = HistoryBounds.DEFAULT.finishedJobMillis();

  /** A job that another still needs is kept, and checked again after this time. */
  private static final long RECHECK_MILLIS = 60_000;

  private record Finished(long finishedAtMillis, String name) {}

  private static final Comparator<Finished> AGE_ORDER =
      Comparator.comparingLong(Finished::finishedAtMillis).thenComparing(Finished::name);

  private final ProposedState proposed;
  private final JobQueue queue;
  private final Map<String, Finished> byName = new HashMap<>();
  private final TreeSet<Finished> byAge = new TreeSet<>(AGE_ORDER);
  private final Map<String, TreeSet<Finished>> byNamespace = new HashMap<>();

  public FinishedJobs(ProposedState proposed, JobQueue queue) {
    this.proposed = proposed;
    this.queue = queue;
  }

  void addJob(JobState job) {
    replaceEntry(job.name(), new Finished(job.record().getFinishedAtMs(), job.name()));
  }

  void removeJob(String name) {
    if (byName.containsKey(name)) {
      replaceEntry(name, null);
    }
  }

  private void replaceEntry(String name, @Nullable Finished entry) {
    Finished previous = setEntry(name, entry);
    proposed.addUndoAction(() -> setEntry(name, previous));
  }

  private @Nullable Finished setEntry(String name, @Nullable Finished entry) {
    Finished previous = entry == null ? byName.remove(name) : byName.put(name, entry);
    if (previous == null && entry == null) {
      return null;
    }
    String namespace = Namespaces.getNamespace(name);
    TreeSet<Finished> ofNamespace =
        byNamespace.computeIfAbsent(namespace, _ -> new TreeSet<>(AGE_ORDER));
    if (previous != null) {
      byAge.remove(previous);
      ofNamespace.remove(previous);
    }
    if (entry != null) {
      byAge.add(entry);
      ofNamespace.add(entry);
    }
    if (ofNamespace.isEmpty()) {
      byNamespace.remove(namespace);
    }
    return previous;
  }

  /** Deletes or keeps the oldest job if it is due, and returns whether it was. */
  public boolean collectJob() {
    HistoryBounds bounds = proposed.getBounds();
    boolean isWithinCount = byAge.size() <= bounds.finishedJobCount();
    if (byAge.isEmpty()
        || (isWithinCount
            && proposed.getWallMillis() - byAge.first().finishedAtMillis()
                < bounds.finishedJobMillis())) {
      return false;
    }
    // Beyond the limit, the namespace that has the most loses its oldest.
    String name =
        (isWithinCount
                ? byAge
                : Collections.max(byNamespace.values(), Comparator.comparingInt(TreeSet::size)))
            .first()
            .name();
    // Not undone, so that a deletion that throws is not tried for ever.
    setEntry(name, null);
    JobState job = proposed.getState().findVisibleJob(name);
    if (job == null || job.record().getFinishedAtMs() == 0) {
      return true;
    }
    JobWrite.Builder write = JobWrite.newBuilder().setName(name);
    if (isAwaited(name)
        || isLastChild(name)
        || Templates.isNeededByLaunch(proposed.getState(), job)) {
      // Its next pass adds it again.
      queue.markDirtyAfter(name, RECHECK_MILLIS);
    } else if (job.slots().size() <= JobEdit.MAX_SLOT_COUNT
        && job.slots().toList().stream().noneMatch(Slot::hasVolume)) {
      BatchOutcomes.recordOutcome(proposed, job);
      proposed.commitTransaction(write.setDeleteJob(true));
    } else {
      proposed.commitTransaction(write.setJob(job.record().toBuilder().setPurged(true)));
      queue.markDirty(name, Lane.LARGE_JOBS);
    }
    return true;
  }

  private boolean isAwaited(String name) {
    return proposed.getState().getJobLinks().getNames(Relation.WAITER, name).size() > 0;
  }

  private boolean isLastChild(String name) {
    String templateName = JobSpecs.findTemplateName(name);
    JobState template = templateName == null ? null : proposed.getState().findJob(templateName);
    return template != null && template.record().getLastChild().equals(name);
  }
}
