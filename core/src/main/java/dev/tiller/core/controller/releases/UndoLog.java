package dev.tiller.core.controller.releases;

import dev.tiller.core.model.ChangeInput;
import dev.tiller.core.model.ChangeSetChunk;
import dev.tiller.core.model.ChangeSetWrite;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseChange.Action;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.ReleaseOrBuilder;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.releases.ChangeSetState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes the additions to the undo set of one apply, and their charge. The check of an apply and
 * its steps share it, so that they agree on the state budget.
 */
public final class UndoLog {
  /** One change of the undo set, with the chunks that the set lacks for it. */
  public record Addition(ReleaseChange change, List<ChangeSetChunk> chunks, long addedBytes) {
    ChangeSetWrite toWrite() {
      return ChangeSetWrite.newBuilder().addPutChanges(change).addAllPutChunks(chunks).build();
    }
  }

  private final String releaseName;
  private final long releaseNumber;
  private final @Nullable ChangeSetState openSet;
  private final Set<String> addedChunkIds = new HashSet<>();

  /** {@code releaseNumber} is that of the apply. */
  public UndoLog(ClusterState state, ReleaseOrBuilder release, long releaseNumber) {
    this.releaseName = release.getName();
    this.releaseNumber = releaseNumber;
    this.openSet =
        release.getUndoSetClosed()
            ? null
            : state.getReleases().findChangeSet(release.getUndoSetId());
  }

  /**
   * Returns how to undo {@code change} of the state {@code before}, or null if the set needs
   * nothing. An apply after a halt keeps the earlier record, so a revert never restores a partial
   * apply.
   *
   * @param changesJob false if {@code change} changes only the job's owner
   */
  public @Nullable Addition computeAddition(
      ClusterState before, ReleaseChange change, boolean changesJob, boolean changesCount) {
    ReleaseChange saved =
        openSet == null ? null : openSet.changes().findRecord(change.getJobName());
    ReleaseChange pending =
        saved != null && Releases.isPending(saved, releaseNumber) ? saved : null;
    boolean keepsSaved = pending != null && pending.getAction() != Action.KEEP;
    ReleaseChange.Builder undo =
        pending != null && keepsSaved
            ? pending.toBuilder()
            : createUndoChange(before, change, changesJob, pending);
    if (undo.hasInput() && changesCount) {
      undo.getInputBuilder().setKeepCount(false);
    }
    ReleaseChange built = undo.build();
    if (built.equals(saved) || (built.getAction() == Action.KEEP && !built.hasFormerJob())) {
      return null;
    }
    List<ChangeSetChunk> chunks =
        built.hasInput() && !keepsSaved ? listMissingChunks(before, built) : List.of();
    return new Addition(
        built,
        chunks,
        ChangeSetState.chargeChange(built)
            - (saved == null ? 0 : ChangeSetState.chargeChange(saved))
            + chunks.stream().mapToLong(ChangeSetState::chargeChunk).sum());
  }

  /** Later additions omit the chunks of {@code addition}. */
  public void markAdded(Addition addition) {
    addition.chunks().forEach(chunk -> addedChunkIds.add(chunk.getId()));
  }

  /** {@code earlier} restores the owner that an earlier apply of this set has changed. */
  private ReleaseChange.Builder createUndoChange(
      ClusterState before,
      ReleaseChange change,
      boolean changesJob,
      @Nullable ReleaseChange earlier) {
    ReleaseChange.Builder undo = ReleaseChange.newBuilder().setJobName(change.getJobName());
    JobState job = before.findVisibleJob(change.getJobName());
    ReleaseJob owned =
        earlier == null
            ? before.getReleases().jobs().findRecord(change.getJobName())
            : earlier.getFormerJob();
    if (owned != null && job != null && owned.getRunId() != job.record().getRunId()) {
      owned = null;
    }
    boolean hasLevel5 = FeatureLevels.hasLevel5(before);
    if (job == null || job.record().getStopped() || (Releases.isPrune(change) && !changesJob)) {
      if (owned != null && hasLevel5) {
        undo.setFormerJob(owned);
      }
      return undo.setAction(!changesJob ? Action.KEEP : job == null ? Action.PURGE : Action.STOP);
    }
    JobVersion version = job.getCurrentVersion();
    JobSpec spec = hasLevel5 ? version.getSpec() : before.unpackSpec(version.getSpec());
    ChangeInput.Builder input =
        Releases.createInput(before, spec)
            .setKeepCount(version.getCountOrigin() != JobVersion.CountOrigin.DEFINITION);
    if (owned == null || !owned.getReleaseName().equals(releaseName)) {
      input.setFormerOwner(owned == null ? "" : owned.getReleaseName());
    }
    if (owned != null && owned.getJobVersion() == version.getVersion()) {
      input.setFingerprint(owned.getFingerprint()).setHasImageTag(owned.getHasImageTag());
    }
    // The job may change before the revert, also if this apply has only taken it.
    return undo.setAction(Releases.isPrune(change) ? Action.CREATE : Action.UPDATE)
        .setJobVersion(version.getVersion())
        .setRevision(version.getRevision())
        .setInput(input);
  }

  private List<ChangeSetChunk> listMissingChunks(ClusterState before, ReleaseChange undo) {
    JobState job = before.findVisibleJob(undo.getJobName());
    if (job == null || !FeatureLevels.hasLevel5(before)) {
      return List.of();
    }
    Map<String, ChangeSetChunk> chunksById = new LinkedHashMap<>();
    for (ContentId contentId : ContentId.listIds(job.getSpec().getTask())) {
      String id = ChangeSetState.formatChunkId(contentId);
      if (!addedChunkIds.contains(id)
          && (openSet == null || openSet.chunks().findRecord(id) == null)) {
        chunksById.put(
            id,
            ChangeSetChunk.newBuilder()
                .setId(id)
                .setData(before.getContents().getVerifiedData(contentId))
                .build());
      }
    }
    return new ArrayList<>(chunksById.values());
  }
}
