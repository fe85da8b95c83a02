package dev.tiller.core.controller.releases;

import com.google.common.base.Ascii;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.ChangeInput;
import dev.tiller.core.model.ChangeSet;
import dev.tiller.core.model.ChangeSetWrite;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.ReleaseOrBuilder;
import dev.tiller.core.model.ReleaseWrite;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.ArrayList;
import java.util.List;

/** Collects what one step changes in the records of a release, for one transaction. */
final class ReleaseEdit {
  private static final int MAX_DETAIL_LENGTH = 1000;

  private final ProposedState proposed;
  private final Release original;
  private final Release.Builder release;
  private final ReleaseWrite.Builder write = ReleaseWrite.newBuilder();
  private final List<ReleaseChange> changes = new ArrayList<>();
  private final List<ReleaseChange> undoChanges = new ArrayList<>();

  ReleaseEdit(ProposedState proposed, Release original) {
    this.proposed = proposed;
    this.original = original;
    this.release = original.toBuilder();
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
    ReleaseChange updated =
        change.toBuilder()
            .setStatus(status)
            .setReleaseNumber(release.getNumber())
            .setDetail(Ascii.truncate(detail, MAX_DETAIL_LENGTH, "..."))
            .build();
    changes.add(updated);
    if (status == ReleaseChange.Status.SUCCEEDED) {
      release.setSucceededCount(release.getSucceededCount() + 1);
      if (change.getAction() != ReleaseChange.Action.KEEP && change.getLimited()) {
        release.setSucceededUpdateCount(release.getSucceededUpdateCount() + 1);
      }
    } else if (status == ReleaseChange.Status.FAILED || status == ReleaseChange.Status.REFUSED) {
      release.setFailedCount(release.getFailedCount() + 1);
      if (!isHalted()) {
        release.setDetail("job %s: %s".formatted(change.getJobName(), updated.getDetail()));
        setStatus(Release.Status.HALTED);
      }
    }
    return updated;
  }

  void setStatus(Release.Status status) {
    release.setStatus(status);
    if (status == Release.Status.SUCCEEDED || status == Release.Status.HALTED) {
      release.setFinishedAtMs(proposed.getWallMillis());
    }
    if (status == Release.Status.SUCCEEDED) {
      release.setUndoSetClosed(true).setSucceededNumber(release.getNumber());
    }
  }

  /** Gives the job to this release, or in a revert to the owner that {@code input} names. */
  void putOwnedJob(ReleaseJob.Builder job, ChangeInput input) {
    Release former = proposed.getState().getReleases().findRelease(input.getFormerOwner());
    if (!input.hasFormerOwner()) {
      write.addPutJobs(job.setReleaseName(release.getName()));
    } else if (former != null
        && former.getStatus() != Release.Status.DELETING
        && former
            .getParameters()
            .getNamespacesList()
            .contains(Namespaces.getNamespace(job.getJobName()))) {
      write.addPutJobs(job.setReleaseName(former.getName()));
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
   * An apply after a halt keeps the earlier record, so a revert never restores a partial apply.
   */
  void saveUndoChange(ClusterState before, ReleaseChange change) {
    if (release.getParameters().getRevert()) {
      return;
    }
    ReleaseCommands.openUndoSet(release, write);
    ReleaseChange saved =
        before.getReleases().findChange(release.getUndoSetId(), change.getJobName());
    ReleaseChange.Builder undo =
        saved != null && Releases.isPending(saved, release.getNumber())
            ? saved.toBuilder()
            : createUndoChange(before, change);
    JobState old = before.findVisibleJob(change.getJobName());
    JobState changed = proposed.getState().findVisibleJob(change.getJobName());
    if (undo.hasInput()
        && old != null
        && changed != null
        && old.getSpec().getCount() != changed.getSpec().getCount()) {
      undo.getInputBuilder().setKeepCount(false);
    }
    if (!undo.build().equals(saved)) {
      undoChanges.add(undo.build());
      // The step's bound must count what its last transaction will write.
      proposed.addWork(undoChanges.getLast().getSerializedSize() / Work.LOG_BYTES_PER_UNIT);
    }
  }

  private ReleaseChange.Builder createUndoChange(ClusterState before, ReleaseChange change) {
    ReleaseChange.Builder undo = ReleaseChange.newBuilder().setJobName(change.getJobName());
    JobState job = before.findVisibleJob(change.getJobName());
    if (job == null || job.record().getStopped()) {
      return undo.setAction(job == null ? ReleaseChange.Action.PURGE : ReleaseChange.Action.STOP);
    }
    JobVersion version = job.getCurrentVersion();
    ChangeInput.Builder input =
        Releases.createInput(before, before.unpackSpec(version.getSpec()))
            .setKeepCount(version.getCountOrigin() != JobVersion.CountOrigin.DEFINITION);
    String ownerName = before.getReleases().getOwnerName(job);
    if (!ownerName.equals(release.getName())) {
      input.setFormerOwner(ownerName);
    }
    // The job may change before the revert, also if this apply has only taken it.
    return undo.setAction(
            Releases.isPrune(change) ? ReleaseChange.Action.CREATE : ReleaseChange.Action.UPDATE)
        .setJobVersion(version.getVersion())
        .setRevision(version.getRevision())
        .setInput(input);
  }

  /** Returns whether anything has changed. */
  boolean commitEdit() {
    boolean hasNewStatus = release.getStatus() != original.getStatus();
    if (changes.isEmpty() && !hasNewStatus) {
      return false;
    }
    addSetWrite(release.getParameters().getChangeSetId(), changes);
    addSetWrite(release.getUndoSetId(), undoChanges);
    ReleaseCommands.commitWrite(
        proposed,
        write.setName(release.getName()).setRelease(release).setStatusChanged(hasNewStatus));
    return true;
  }

  private void addSetWrite(String setId, List<ReleaseChange> setChanges) {
    if (!setChanges.isEmpty()) {
      write.addSetWrites(
          ChangeSetWrite.newBuilder()
              .setSet(ChangeSet.newBuilder().setId(setId).setReleaseName(release.getName()))
              .addAllPutChanges(setChanges));
    }
  }
}
