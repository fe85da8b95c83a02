package dev.tiller.core.controller.releases;

import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.controller.queue.Steps;
import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseWrite;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.releases.ChangeSetState;
import dev.tiller.core.state.releases.RecordTable;
import dev.tiller.core.state.releases.ReleaseStore;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives each release that has work its steps in the leader's fair queue, at the expense of the
 * token that applied it. It only polls jobs, so no step of a job knows of releases. See
 * journal/releases.md.
 */
public final class ReleaseRoller {
  /** The work of one apply, revert or deletion. */
  interface Procedure {
    /** Returns the nanoseconds until its next step. */
    long takeStep(Release release, long maxCost);
  }

  private enum TaskKind {
    RELEASE
  }

  /** With more small steps than this waiting, a flow's releases submit no more than they finish. */
  private static final int BACKLOG_STEP_COUNT = 512;

  private static final long FAILURE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long UPLOAD_SCAN_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int SCANNED_SETS_PER_STEP = 256;

  /** It is either in the work queue or in {@link #timers}. */
  private final class ReleaseTask implements WorkQueue.Task {
    private final String name;
    private @Nullable Procedure procedure;
    // Of the record for which procedure was created.
    private long number;
    private boolean isDeletion;
    private long dueNanos;

    ReleaseTask(String name) {
      this.name = name;
    }

    @Override
    public void run() {
      Release release = proposed.getState().getReleases().findRelease(name);
      if (release == null || !hasWork(release)) {
        tasksByName.remove(name);
        return;
      }
      long[] delayNanos = {0};
      boolean hasSucceeded =
          steps.runStep(
              StepKind.RELEASE,
              () -> {
                steps.setSubject(name);
                boolean hasBacklog = work.countSmallSteps(getFlow(release)) > BACKLOG_STEP_COUNT;
                delayNanos[0] =
                    getProcedure(release)
                        .takeStep(release, WorkQueue.COST_PER_TURN / (hasBacklog ? 8 : 1));
                return true;
              });
      if (!hasSucceeded) {
        procedure = null;
        delayNanos[0] = FAILURE_DELAY_NANOS;
      }
      if (delayNanos[0] == 0) {
        work.addTask(getFlow(release), this);
      } else {
        dueNanos = proposed.getNowNanos() + delayNanos[0];
        timers.add(this);
      }
    }

    private Procedure getProcedure(Release release) {
      boolean isDeleting = release.getStatus() == Release.Status.DELETING;
      if (procedure == null || number != release.getNumber() || isDeletion != isDeleting) {
        number = release.getNumber();
        isDeletion = isDeleting;
        procedure =
            isDeleting
                ? new ReleaseDeletion(proposed)
                : new ReleaseRun(proposed, submitter, release);
      }
      return procedure;
    }

    @Override
    public Enum<?> getKind() {
      return TaskKind.RELEASE;
    }

    @Override
    public boolean isBulk() {
      return false;
    }

    @Override
    public Resource getResource() {
      return Resource.SCHEDULING;
    }
  }

  private final ProposedState proposed;
  private final WorkQueue work;
  private final Steps steps;
  private final ChangeSubmitter submitter;
  private final Map<String, ReleaseTask> tasksByName = new HashMap<>();
  private final PriorityQueue<ReleaseTask> timers =
      new PriorityQueue<>((left, right) -> Long.signum(left.dueNanos - right.dueNanos));
  private RecordTable<Release> seenReleases = ReleaseStore.EMPTY.releases();
  private Iterator<ChangeSetState> unscannedSets = Collections.emptyIterator();
  private long uploadScanNanos;

  /** {@code decideCommand} decides a job command as if a user had sent it. */
  public ReleaseRoller(
      ProposedState proposed,
      WorkQueue work,
      Steps steps,
      Function<Command, CommandResult> decideCommand) {
    this.proposed = proposed;
    this.work = work;
    this.steps = steps;
    this.submitter = new ChangeSubmitter(proposed, decideCommand);
    this.uploadScanNanos = proposed.getNowNanos();
  }

  /** Queues the releases that are new or due, and deletes expired uploads. */
  public void handleTimers() {
    RecordTable<Release> releases = proposed.getState().getReleases().releases();
    releases.forEachChange(
        seenReleases,
        (_, release) -> {
          if (release != null && hasWork(release) && !tasksByName.containsKey(release.getName())) {
            var task = new ReleaseTask(release.getName());
            tasksByName.put(release.getName(), task);
            work.addTask(getFlow(release), task);
          }
        });
    seenReleases = releases;
    while (!timers.isEmpty() && timers.element().dueNanos - proposed.getNowNanos() <= 0) {
      ReleaseTask task = timers.remove();
      Release release = releases.findRecord(task.name);
      if (release == null) {
        tasksByName.remove(task.name);
      } else {
        work.addTask(getFlow(release), task);
      }
    }
    steps.runStep(StepKind.COLLECTION, this::deleteExpiredUploads);
  }

  /** Drops what was derived from {@code entry}, which will not apply. */
  public void retryEntry(Entry entry) {
    for (Transaction transaction : entry.getTransactionsList()) {
      for (ReleaseWrite write : transaction.getReleaseWritesList()) {
        ReleaseTask task = tasksByName.get(write.getName());
        if (task != null) {
          task.procedure = null;
        }
        seenReleases = ReleaseStore.EMPTY.releases();
      }
    }
  }

  private boolean deleteExpiredUploads() {
    ReleaseStore store = proposed.getState().getReleases();
    if (!unscannedSets.hasNext() && proposed.getNowNanos() - uploadScanNanos >= UPLOAD_SCAN_NANOS) {
      uploadScanNanos = proposed.getNowNanos();
      unscannedSets = store.sets().iterator();
    }
    boolean hasDeleted = false;
    for (int count = 0; count < SCANNED_SETS_PER_STEP && unscannedSets.hasNext(); count++) {
      ChangeSetState set = store.findChangeSet(unscannedSets.next().getId());
      if (set != null
          && set.isUpload()
          && set.record().getExpiresAtMs() <= proposed.getWallMillis()) {
        hasDeleted = true;
        ReleaseCommands.commitWrite(
            proposed,
            ReleaseWrite.newBuilder()
                .setName(set.record().getReleaseName())
                .addDeletedSetIds(set.getId()));
      }
    }
    return hasDeleted;
  }

  /** A halted release still records the outcomes of the changes that it has submitted. */
  private static boolean hasWork(Release release) {
    return Releases.isUnfinished(release)
        || release.getStatus() == Release.Status.DELETING
        || Releases.countActiveChanges(release) > 0;
  }

  private static Flow getFlow(Release release) {
    return new Flow(Namespaces.getNamespace(release.getName()), release.getTokenName());
  }
}
