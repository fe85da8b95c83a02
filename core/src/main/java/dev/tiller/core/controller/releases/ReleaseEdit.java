package dev.tiller.core.controller.releases;

import com.google.common.base.Ascii;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.ChangeSet;
import dev.tiller.core.model.ChangeSetWrite;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.ReleaseOrBuilder;
import dev.tiller.core.model.ReleaseWrite;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.StateBudget;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects what one step changes in the records of a release, for one transaction. */
final class ReleaseEdit {
  private static final int MAX_DETAIL_LENGTH = 1000;

  /** One apply every 5 s, for the lifetime of an idempotency key. */
  private static final int MAX_EARLIER_NUMBER_COUNT = 64;

  private final ProposedState proposed;
  private final Release original;
  private final Release.Builder release;
  private final ReleaseWrite.Builder write = ReleaseWrite.newBuilder();
  private final ChangeSetWrite.Builder changes = ChangeSetWrite.newBuilder();
  private final ChangeSetWrite.Builder undoChanges = ChangeSetWrite.newBuilder();
  private final Map<String, ReleaseJob> ownedJobsByName = new LinkedHashMap<>();
  private final UndoLog undoLog;
  // What the undo changes so far will add to the charge, less the inputs that they replace.
  private long addedBytes;

  ReleaseEdit(ProposedState proposed, Release original) {
    this.proposed = proposed;
    this.original = original;
    this.release = original.toBuilder();
    this.undoLog = new UndoLog(proposed.getState(), original, original.getNumber());
  }

  ReleaseOrBuilder getRelease() {
    return release;
  }

  boolean isHalted() {
    return release.getStatus() == Release.Status.HALTED;
  }

  void countStart() {
    release.setStartedCount(release.getStartedCount() + 1);
    release.setGeneration(release.getGeneration() + 1);
  }

  /** Returns the new record. The first failure halts the release. */
  ReleaseChange setChangeStatus(ReleaseChange change, ReleaseChange.Status status, String detail) {
    ReleaseChange.Builder builder = change.toBuilder();
    if (status == ReleaseChange.Status.SUCCEEDED) {
      builder.clearInput().clearFormerJob();
      markJobFinished(change);
    }
    ReleaseChange updated =
        builder
            .setStatus(status)
            .setReleaseNumber(release.getNumber())
            .setDetail(Ascii.truncate(detail, MAX_DETAIL_LENGTH, "..."))
            .build();
    changes.addPutChanges(updated);
    if (status == ReleaseChange.Status.SUCCEEDED) {
      release.setSucceededCount(release.getSucceededCount() + 1);
      if (change.getAction() != ReleaseChange.Action.KEEP && change.getLimited()) {
        release.setSucceededUpdateCount(release.getSucceededUpdateCount() + 1);
      }
    } else if (status == ReleaseChange.Status.FAILED || status == ReleaseChange.Status.REFUSED) {
      release.setFailedCount(release.getFailedCount() + 1);
      if (!isHalted()) {
        setDetail("job %s: %s".formatted(change.getJobName(), detail));
        setStatus(Release.Status.HALTED);
        ReleaseCommands.openUndoSet(release, write);
      }
    }
    return updated;
  }

  private void markJobFinished(ReleaseChange change) {
    ReleaseJob owned =
        ownedJobsByName.getOrDefault(
            change.getJobName(),
            proposed.getState().getReleases().jobs().findRecord(change.getJobName()));
    if (owned != null && owned.getUnfinished() && owned.getJobVersion() == change.getJobVersion()) {
      ownedJobsByName.put(owned.getJobName(), owned.toBuilder().clearUnfinished().build());
    }
  }

  void setDetail(String detail) {
    release.setDetail(Ascii.truncate(detail, MAX_DETAIL_LENGTH, "..."));
  }

  void setStatus(Release.Status status) {
    release.setStatus(status);
    if (status == Release.Status.SUCCEEDED || status == Release.Status.HALTED) {
      release.setFinishedAtMs(proposed.getWallMillis());
    }
    if (status == Release.Status.SUCCEEDED) {
      retainSucceededNumber();
      release.setUndoSetClosed(true).setSucceededNumber(release.getNumber());
    }
  }

  /** The repeat of a command reports the outcome of its own number. */
  private void retainSucceededNumber() {
    if (release.getSucceededNumber() != 0 && FeatureLevels.hasLevel5(proposed.getState())) {
      List<Long> numbers = new ArrayList<>(release.getEarlierSucceededNumbersList());
      numbers.add(release.getSucceededNumber());
      release
          .clearEarlierSucceededNumbers()
          .addAllEarlierSucceededNumbers(
              numbers.subList(
                  Math.max(0, numbers.size() - MAX_EARLIER_NUMBER_COUNT), numbers.size()));
    }
  }

  /** Gives the job to the release that {@code job} names, or to none if that may not own it. */
  void putOwnedJob(ReleaseJob job) {
    Release owner = proposed.getState().getReleases().findRelease(job.getReleaseName());
    if (job.getReleaseName().equals(release.getName())
        || (owner != null
            && owner.getStatus() != Release.Status.DELETING
            && owner
                .getParameters()
                .getNamespacesList()
                .contains(Namespaces.getNamespace(job.getJobName())))) {
      ownedJobsByName.put(job.getJobName(), job);
    } else {
      removeOwnedJob(job.getJobName());
    }
  }

  void removeOwnedJob(String jobName) {
    ReleaseJob owned = proposed.getState().getReleases().jobs().findRecord(jobName);
    if (owned != null && owned.getReleaseName().equals(release.getName())) {
      write.addDeletedJobNames(jobName);
    }
  }

  /**
   * Records how to return the job that {@code change} has changed to what it was in {@code before}.
   *
   * @param changesJob false if only its owner changes
   * @return why the state budget has no room for that, in which case nothing is recorded; or null
   */
  @Nullable String saveUndoChange(ClusterState before, ReleaseChange change, boolean changesJob) {
    if (release.getParameters().getRevert()) {
      return null;
    }
    JobState old = before.findVisibleJob(change.getJobName());
    JobState changed = proposed.getState().findVisibleJob(change.getJobName());
    boolean changesCount =
        old != null && changed != null && old.getSpec().getCount() != changed.getSpec().getCount();
    UndoLog.Addition addition = undoLog.computeAddition(before, change, changesJob, changesCount);
    if (addition == null) {
      return null;
    }
    long totalBytes = addedBytes + addition.addedBytes() - change.getInput().getSerializedSize();
    ClusterState state = proposed.getState();
    String refusal =
        StateBudget.findRefusal(
            state,
            StateBudget.addCharges(state, Map.of(release.getName(), totalBytes)),
            release.getName());
    if (refusal != null) {
      return "its definition cannot be saved for a revert: " + refusal;
    }
    addedBytes = totalBytes;
    ReleaseCommands.openUndoSet(release, write);
    undoLog.markAdded(addition);
    ChangeSetWrite added = addition.toWrite();
    undoChanges.mergeFrom(added);
    // The step's bound must count what its last transaction will write.
    proposed.addWork(added.getSerializedSize() / Work.LOG_BYTES_PER_UNIT);
    return null;
  }

  /** Returns whether anything has changed. */
  boolean commitEdit() {
    boolean hasNewStatus = release.getStatus() != original.getStatus();
    if (changes.getPutChangesCount() == 0
        && !hasNewStatus
        && release.getDetail().equals(original.getDetail())) {
      return false;
    }
    addSetWrite(release.getParameters().getChangeSetId(), changes);
    addSetWrite(release.getUndoSetId(), undoChanges);
    ReleaseCommands.commitWrite(
        proposed,
        write
            .setName(release.getName())
            .setRelease(release)
            .addAllPutJobs(ownedJobsByName.values())
            .setStatusChanged(hasNewStatus));
    return true;
  }

  private void addSetWrite(String setId, ChangeSetWrite.Builder setWrite) {
    if (setWrite.getPutChangesCount() > 0) {
      write.addSetWrites(
          setWrite.setSet(ChangeSet.newBuilder().setId(setId).setReleaseName(release.getName())));
    }
  }
}
