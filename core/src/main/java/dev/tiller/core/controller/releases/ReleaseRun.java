package dev.tiller.core.controller.releases;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseChange.Action;
import dev.tiller.core.model.ReleaseChange.Status;
import dev.tiller.core.model.ReleaseOrBuilder;
import dev.tiller.core.model.ReleaseParameters;
import dev.tiller.core.model.ReleaseWrite;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Advances one apply or revert in bounded steps. Its memory is an index of the change set, which a
 * new leader builds again.
 */
final class ReleaseRun implements ReleaseRoller.Procedure {
  private static final int SCANNED_CHANGES_PER_STEP = 256;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Limits the polls of a release with many active changes to 20,000 a second. */
  private static final long POLL_NANOS_PER_JOB = TimeUnit.MICROSECONDS.toNanos(50);

  /** While it waits for a user or for capacity, which can take days. */
  private static final long IDLE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The fewest tasks that a job has lacked outside a rollout, and since when. */
  private record StartProgress(int unstartedCount, long sinceNanos) {}

  /** {@code isCounted} says whether it counts towards the limit of parallel jobs now. */
  private record ActiveChange(ReleaseChange change, boolean isCounted, long observedNanos) {}

  private final ProposedState proposed;
  private final ChangeSubmitter submitter;
  private final Iterator<ReleaseChange> unscannedChanges;
  private final PendingChanges pending = new PendingChanges();
  // The one that was observed longest ago is first.
  private final ArrayDeque<ActiveChange> active = new ArrayDeque<>();
  private final Multiset<Status> activeStatuses = EnumMultiset.create(Status.class);
  private final Multiset<Action> scannedActions = EnumMultiset.create(Action.class);
  private final Map<String, StartProgress> startProgressByJob = new HashMap<>();
  private int countedJobCount;
  private int activePruneCount;
  // The first so many of active are from an earlier leader, and are due at once.
  private int unobservedCount;
  // Why the next change was refused, if none has ended since.
  private @Nullable String retryReason;

  ReleaseRun(ProposedState proposed, ChangeSubmitter submitter, Release release) {
    this.proposed = proposed;
    this.submitter = submitter;
    this.unscannedChanges =
        proposed
            .getState()
            .getReleases()
            .getChanges(release.getParameters().getChangeSetId())
            .iterator();
  }

  @Override
  public long takeStep(Release release, long maxCost) {
    if (unscannedChanges.hasNext()) {
      scanChanges(release);
      return 0;
    }
    var edit = new ReleaseEdit(proposed, release);
    long costLimit = Work.readCost(proposed) + maxCost;
    observeJobs(edit, costLimit);
    boolean mayStartMore = !edit.isHalted() && startChanges(edit, costLimit + maxCost);
    if (!edit.isHalted()) {
      Release.Status status =
          mayStartMore ? Release.Status.RUNNING : computeStatus(edit.getRelease());
      edit.setStatus(status);
      edit.setDetail(status == Release.Status.BLOCKED && retryReason != null ? retryReason : "");
    }
    if (edit.commitEdit() || mayStartMore) {
      return 0;
    }
    return active.isEmpty() ? POLL_NANOS : Math.max(0, computePollDelayNanos());
  }

  /** Returns the time until the first active change is due. */
  private long computePollDelayNanos() {
    if (unobservedCount > 0) {
      return 0;
    }
    long intervalNanos =
        Math.max(
            activeStatuses.contains(Status.ROLLING) ? POLL_NANOS : IDLE_POLL_NANOS,
            POLL_NANOS_PER_JOB * active.size());
    return active.element().observedNanos() + intervalNanos - proposed.getNowNanos();
  }

  private void scanChanges(Release release) {
    for (int count = 0; count < SCANNED_CHANGES_PER_STEP && unscannedChanges.hasNext(); count++) {
      ReleaseChange change = unscannedChanges.next();
      proposed.addWork(Work.STEP / 2);
      boolean isPending = Releases.isPending(change, release.getNumber());
      if (isPending || change.getReleaseNumber() == release.getNumber()) {
        scannedActions.add(change.getAction());
      }
      if (isPending) {
        pending.addChange(proposed.getState(), change, release.getParameters());
      } else if (change.getReleaseNumber() == release.getNumber() && isActive(change.getStatus())) {
        addActive(change, change.getStatus() != Status.AWAITING_PROMOTION);
        unobservedCount++;
      }
    }
    if (!unscannedChanges.hasNext()
        && scannedActions.size() != release.getParameters().getChangeCount()) {
      correctCounts(release);
    }
  }

  /**
   * The apply that a revert has replaced may have changed further jobs after the revert's check.
   */
  private void correctCounts(Release release) {
    ReleaseParameters checked = release.getParameters();
    ReleaseParameters.Builder corrected = Releases.setCounts(checked.toBuilder(), scannedActions);
    int addedCount =
        corrected.getCreateCount()
            + corrected.getUpdateCount()
            - checked.getCreateCount()
            - checked.getUpdateCount();
    corrected.setUnchangedCount(Math.max(0, checked.getUnchangedCount() - addedCount));
    ReleaseCommands.commitWrite(
        proposed,
        ReleaseWrite.newBuilder()
            .setName(release.getName())
            .setRelease(release.toBuilder().setParameters(corrected)));
  }

  private void observeJobs(ReleaseEdit edit, long costLimit) {
    while (!active.isEmpty()
        && computePollDelayNanos() <= 0
        && Work.readCost(proposed) < costLimit) {
      ReleaseChange change = removeActive();
      if (change.getStatus() == Status.AWAITING_PROMOTION
          && edit.getRelease().getPromotesCanaries()
          && !edit.isHalted()
          && isBelowLimit(edit)) {
        submitter.promoteJob(edit.getRelease(), change.getJobName());
      }
      proposed.addWork(Work.SLOT_CLASSIFICATION);
      ChangeProgress progress = evaluateChange(change);
      recordProgress(edit, change, progress);
      JobState blocked =
          progress.status() == Status.BLOCKED
              ? proposed.getState().findJob(change.getJobName())
              : null;
      if (blocked != null && Releases.mayAwaitStaticPort(blocked)) {
        pending.advancePortHolder(proposed, blocked);
      }
    }
  }

  private ChangeProgress evaluateChange(ReleaseChange change) {
    JobState job = proposed.getState().findJob(change.getJobName());
    ChangeProgress progress = ChangeProgress.evaluateChange(proposed.getState(), change);
    if (job == null || progress.unstartedCount() == 0) {
      startProgressByJob.remove(change.getJobName());
      return progress;
    }
    StartProgress best =
        startProgressByJob.merge(
            job.name(),
            new StartProgress(progress.unstartedCount(), proposed.getNowNanos()),
            (old, current) -> current.unstartedCount() < old.unstartedCount() ? current : old);
    long deadlineMillis = job.getSpec().getUpdate().getProgressDeadlineMs();
    return proposed.getNowNanos() - best.sinceNanos()
            < TimeUnit.MILLISECONDS.toNanos(deadlineMillis)
        ? progress
        : ChangeProgress.createFailure(
            "%d of its %d tasks have not started, and none has for progress_deadline=%d ms"
                .formatted(progress.unstartedCount(), job.getSpec().getCount(), deadlineMillis));
  }

  private void recordProgress(ReleaseEdit edit, ReleaseChange change, ChangeProgress progress) {
    ReleaseChange updated =
        progress.status() == change.getStatus()
            ? change
            : edit.setChangeStatus(change, progress.status(), progress.detail());
    if (isActive(progress.status())) {
      addActive(updated, progress.mayLackTasks());
    } else {
      retryReason = null;
    }
  }

  /** Returns true if only the bound of this step has ended it. */
  private boolean startChanges(ReleaseEdit edit, long costLimit) {
    while (!pending.isEmpty() && retryReason == null && !edit.isHalted()) {
      if (Work.readCost(proposed) >= costLimit || proposed.isEntryFull()) {
        return true;
      }
      proposed.addWork(Work.STEP);
      ReleaseChange change = pending.findNext();
      if (change == null) {
        continue;
      }
      boolean isLimited = isLimited(edit.getRelease(), change);
      if ((isLimited && !isBelowLimit(edit) && !pending.isNextPortPrune())
          || (pending.isNextLatePrune() && active.size() > activePruneCount)) {
        return false;
      }
      startChange(edit, change, isLimited);
    }
    return false;
  }

  /** By default, a change of a job that serves nothing is not limited. */
  private boolean isLimited(ReleaseOrBuilder release, ReleaseChange change) {
    JobState job = proposed.getState().findJob(change.getJobName());
    return release.getParameters().getMaxParallelJobs() > 0
        || (job != null && (job.getSummary().getLiveSlotCount() > 0 || hasLostTasks(job)));
  }

  /** Such a job serves again once an outage or a hold has ended, with the version that it has. */
  private static boolean hasLostTasks(JobState job) {
    if (!job.isVisible() || job.record().getStopped()) {
      return false;
    }
    JobSpec spec = job.getSpec();
    boolean needsTasks =
        spec.getType() == JobType.SYSTEM
            || (spec.getType() == JobType.SERVICE && spec.getCount() > 0);
    return needsTasks && (job.record().getStableVersion() != 0 || job.slots().size() > 0);
  }

  private boolean isBelowLimit(ReleaseEdit edit) {
    return countedJobCount < Releases.getMaxParallelJobs(edit.getRelease());
  }

  private void startChange(ReleaseEdit edit, ReleaseChange change, boolean isLimited) {
    ChangeSubmitter.Submission submission = submitter.submitChange(edit, change);
    CommandResult result = submission.result();
    if (result.getCode() == CommandResult.Code.CONFLICT && !active.isEmpty()) {
      // The active changes may hold a quota for their old and their new tasks.
      retryReason = "job %s: %s".formatted(change.getJobName(), result.getMessage());
      return;
    }
    pending.removeNext();
    edit.countStart();
    if (!ChangeSubmitter.isSuccess(result)) {
      edit.setChangeStatus(change, Status.REFUSED, result.getMessage());
      return;
    }
    JobState job = proposed.getState().findVisibleJob(change.getJobName());
    // An unchanged job outside a rollout must not keep a change that it may need from starting.
    boolean isIdle =
        result.getCode() == CommandResult.Code.UNCHANGED
            && (job == null || job.record().getRollout().getStatus() == Rollout.Status.SUCCEEDED);
    ReleaseChange.Builder builder =
        change.toBuilder()
            .setStatus(Status.PENDING)
            .setLimited(isLimited && !isIdle)
            .setJobVersion(result.getJobVersion())
            .setRevision(job == null ? 0 : job.getCurrentVersion().getRevision());
    // The next revert needs the input if this one halts.
    boolean keepsInput =
        edit.getRelease().getParameters().getRevert()
            && FeatureLevels.hasLevel5(proposed.getState());
    ReleaseChange started = (keepsInput ? builder : builder.clearInput()).build();
    recordProgress(
        edit, started, submission.isDone() ? ChangeProgress.SUCCEEDED : evaluateChange(started));
  }

  private Release.Status computeStatus(ReleaseOrBuilder release) {
    if (active.isEmpty()) {
      return Release.Status.SUCCEEDED;
    } else if (activeStatuses.contains(Status.ROLLING)) {
      return Release.Status.RUNNING;
    } else if (activeStatuses.contains(Status.BLOCKED)) {
      return Release.Status.BLOCKED;
    } else if (release.getPromotesCanaries()) {
      return Release.Status.RUNNING;
    }
    // AWAITING_PROMOTION says that only canaries and prunes remain.
    return retryReason == null ? Release.Status.AWAITING_PROMOTION : Release.Status.BLOCKED;
  }

  private void addActive(ReleaseChange change, boolean mayLackTasks) {
    var added =
        new ActiveChange(change, change.getLimited() && mayLackTasks, proposed.getNowNanos());
    active.add(added);
    activeStatuses.add(change.getStatus());
    countedJobCount += added.isCounted() ? 1 : 0;
    activePruneCount += Releases.isPrune(change) ? 1 : 0;
  }

  private ReleaseChange removeActive() {
    ActiveChange removed = active.remove();
    unobservedCount = Math.max(0, unobservedCount - 1);
    activeStatuses.remove(removed.change().getStatus());
    countedJobCount -= removed.isCounted() ? 1 : 0;
    activePruneCount -= Releases.isPrune(removed.change()) ? 1 : 0;
    return removed.change();
  }

  private static boolean isActive(Status status) {
    return status == Status.ROLLING
        || status == Status.BLOCKED
        || status == Status.AWAITING_PROMOTION;
  }
}
