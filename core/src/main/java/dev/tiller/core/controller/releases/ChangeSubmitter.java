package dev.tiller.core.controller.releases;

import dev.tiller.core.controller.commands.AuditPolicy;
import dev.tiller.core.decision.BatchOutcomes;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.jobs.versions.TypeChanges;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.ChangeInput;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.PromoteJob;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.ReleaseOrBuilder;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns one change of a release into the job command that a user would send, and decides it. */
final class ChangeSubmitter {
  /**
   * @param result a refusal, or a success with the job's version; 0 if the job is left alone
   * @param isDone the change has nothing to wait for
   */
  record Submission(CommandResult result, boolean isDone) {
    Submission(CommandResult result) {
      this(result, result.getJobVersion() == 0);
    }
  }

  private final ProposedState proposed;
  private final Function<Command, CommandResult> decideCommand;

  /** {@code decideCommand} applies every limit that a user's command has. */
  ChangeSubmitter(ProposedState proposed, Function<Command, CommandResult> decideCommand) {
    this.proposed = proposed;
    this.decideCommand = decideCommand;
  }

  /** A refused change has no effect. */
  Submission submitChange(ReleaseEdit edit, ReleaseChange change) {
    ProposedState.Savepoint savepoint = proposed.createSavepoint();
    Submission submission =
        change.hasInput() ? submitDefinition(edit, change) : submitRemoval(edit, change);
    if (!isSuccess(submission.result())) {
      proposed.rollBack(savepoint);
    }
    return submission;
  }

  /** Takes the job from the release, and stops or purges it if the action says so. */
  private Submission submitRemoval(ReleaseEdit edit, ReleaseChange change) {
    ReleaseOrBuilder release = edit.getRelease();
    ClusterState before = proposed.getState();
    JobState job = before.findVisibleJob(change.getJobName());
    boolean isOwned = before.getReleases().getOwnerName(job).equals(release.getName());
    ReleaseJob owned = before.getReleases().jobs().findRecord(change.getJobName());
    if (owned != null && !owned.getReleaseName().equals(release.getName())) {
      return new Submission(Results.UNCHANGED);
    }
    CommandResult result = Results.UNCHANGED;
    if (Releases.isPrune(change)) {
      boolean hasEnded = job != null && job.record().getFinishedAtMs() != 0;
      boolean purges = change.getAction() == ReleaseChange.Action.PURGE;
      StopJob.Builder stop = StopJob.newBuilder().setName(change.getJobName()).setPurge(purges);
      result =
          isOwned && (purges || !hasEnded)
              ? decideAudited(release, change.getJobName(), Command.newBuilder().setStopJob(stop))
              : Results.UNCHANGED;
    }
    result = saveUndoChange(edit, before, change, result);
    if (!isSuccess(result)) {
      return new Submission(result);
    } else if (!change.hasFormerJob()) {
      edit.removeOwnedJob(change.getJobName());
    } else if (job != null && isOwned && change.getAction() == ReleaseChange.Action.STOP) {
      // The apply has begun another run.
      edit.putOwnedJob(
          change.getFormerJob().toBuilder()
              .setRunId(job.record().getRunId())
              .clearFingerprint()
              .build());
    } else {
      edit.putOwnedJob(change.getFormerJob());
    }
    return new Submission(result);
  }

  private Submission submitDefinition(ReleaseEdit edit, ReleaseChange change) {
    ReleaseOrBuilder release = edit.getRelease();
    ChangeInput input = change.getInput();
    ClusterState before = proposed.getState();
    JobState job = before.findVisibleJob(change.getJobName());
    String ownerName = before.getReleases().getOwnerName(job);
    if (!ownerName.isEmpty()
        && !ownerName.equals(release.getName())
        && !input.getTakesOwnership()
        && !isRetryForFormerOwner(before, change)) {
      return new Submission(
          release.getParameters().getRevert()
              ? Results.UNCHANGED
              : Results.createError(Code.CONFLICT, "release %s owns it", ownerName));
    }
    PutJob put = Releases.createPut(before, release.getParameters().getChangeSetId(), input);
    ReleaseJob deletedRun =
        Releases.findDeletedRun(
            before, release.getName(), put.getSpec(), input.getTakesOwnership());
    CommandResult result =
        deletedRun == null ? putOrRevertJob(release, change, put, job) : Results.UNCHANGED;
    String recordedOwnerName = deletedRun == null ? ownerName : deletedRun.getReleaseName();
    if (result.getCode() == Code.APPLIED || !recordedOwnerName.equals(release.getName())) {
      result = saveUndoChange(edit, before, change, result);
    }
    if (!isSuccess(result)) {
      return new Submission(result);
    }
    ClusterState after = proposed.getState();
    JobState submitted = after.findVisibleJob(change.getJobName());
    boolean isDone = submitted == null || ChangeProgress.isDoneAtOnce(before, submitted);
    ReleaseJob.Builder owned =
        deletedRun == null ? ReleaseJob.newBuilder() : deletedRun.toBuilder();
    if (submitted != null) {
      owned
          .setRunId(submitted.record().getRunId())
          .setJobVersion(submitted.record().getVersion())
          .setUnfinished(!isDone && FeatureLevels.hasLevel5(after));
      BatchOutcomes.describeRun(after, submitted.getSpec(), owned);
    }
    edit.putOwnedJob(
        owned
            .setJobName(change.getJobName())
            .setReleaseName(input.hasFormerOwner() ? input.getFormerOwner() : release.getName())
            .setFingerprint(input.getFingerprint())
            .setHasImageTag(input.getHasImageTag())
            .build());
    return new Submission(result, isDone);
  }

  /** An earlier revert has returned the job to its former owner, which has not changed it since. */
  private static boolean isRetryForFormerOwner(ClusterState state, ReleaseChange change) {
    ReleaseJob owned = state.getReleases().jobs().findRecord(change.getJobName());
    return owned != null
        && owned.getUnfinished()
        && owned.getReleaseName().equals(change.getInput().getFormerOwner())
        && owned.getJobVersion() == change.getJobVersion()
        && change.getStatus() != ReleaseChange.Status.PENDING;
  }

  /** Returns {@code result}, or the refusal of the state budget. */
  private static CommandResult saveUndoChange(
      ReleaseEdit edit, ClusterState before, ReleaseChange change, CommandResult result) {
    String refusal =
        isSuccess(result)
            ? edit.saveUndoChange(before, change, result.getCode() == Code.APPLIED)
            : null;
    return refusal == null ? result : Results.createError(Code.CONFLICT, "%s", refusal);
  }

  /** A revert to a retained version needs no canaries, if that version has passed its own. */
  private CommandResult putOrRevertJob(
      ReleaseOrBuilder release, ReleaseChange change, PutJob put, @Nullable JobState job) {
    String name = change.getJobName();
    boolean endsRun =
        job != null
            && release.getParameters().getRevert()
            && TypeChanges.findProblem(job, put.getSpec()) != null;
    if (endsRun) {
      // The apply changed the type of a finished job. A refusal of the put undoes this stop.
      var _ =
          decideAudited(
              release, name, Command.newBuilder().setStopJob(StopJob.newBuilder().setName(name)));
    }
    JobVersion restored =
        job == null || job.record().getStopped() || endsRun
            ? null
            : job.findVersion(change.getJobVersion());
    if (job == null || restored == null || restored.getRevision() != change.getRevision()) {
      CommandResult result = decideAudited(release, name, Command.newBuilder().setPutJob(put));
      if (result.getCode() == Code.APPLIED && release.getParameters().getRevert()) {
        skipCanaries(name, change.getRevision());
      }
      return result;
    }
    Command.Builder revert =
        Command.newBuilder()
            .setRevertJob(RevertJob.newBuilder().setName(name).setVersion(restored.getVersion()));
    int count = restored.getSpec().getCount();
    if (change.getInput().getKeepCount()
        || count == job.getSpec().getCount()
        || restored.getCountOrigin() == JobVersion.CountOrigin.DEFINITION) {
      return decideAudited(release, name, revert);
    }
    // That revert leaves the count that the apply has set. In this order, no quota needs both.
    Command.Builder scale =
        Command.newBuilder().setScaleJob(ScaleJob.newBuilder().setName(name).setCount(count));
    boolean shrinks = count < job.getSpec().getCount();
    CommandResult first = decideAudited(release, name, shrinks ? scale : revert);
    return isSuccess(first) ? decideAudited(release, name, shrinks ? revert : scale) : first;
  }

  /** Does for a version that has left the job's history what {@code RevertJob} does. */
  private void skipCanaries(String jobName, long restoredRevision) {
    Job job = Objects.requireNonNull(proposed.getState().findJob(jobName)).record();
    if (job.hasRollout()
        && !job.getRollout().getPromoted()
        && !job.getUnpromotedRevisionsList().contains(restoredRevision)) {
      Job.Builder promoted = job.toBuilder();
      promoted.getRolloutBuilder().setPromoted(true);
      proposed.commitTransaction(JobWrite.newBuilder().setName(jobName).setJob(promoted));
    }
  }

  void promoteJob(ReleaseOrBuilder release, String jobName) {
    var _ =
        decideAudited(
            release,
            jobName,
            Command.newBuilder().setPromoteJob(PromoteJob.newBuilder().setName(jobName)));
  }

  /**
   * The command has no token hash. Like a rollout, an accepted release outlasts its token, which CI
   * may revoke at the end of its run.
   */
  private CommandResult decideAudited(
      ReleaseOrBuilder release, String jobName, Command.Builder command) {
    AuditRecord audit =
        AuditRecord.newBuilder()
            .setTokenName(release.getTokenName())
            .setAction(command.getKindCase().name().toLowerCase(Locale.ROOT))
            .setNamespace(Namespaces.getNamespace(jobName))
            .setSubject(Namespaces.getLocalName(jobName))
            .setDetail("release=" + release.getName() + " number=" + release.getNumber())
            .build();
    CommandResult result = decideCommand.apply(command.setAudit(audit).build());
    if (result.getCode() == Code.APPLIED) {
      proposed.commitTransaction(
          Transaction.newBuilder()
              .setAudit(AuditPolicy.createWrite(proposed, audit, result))
              .build());
    }
    return result;
  }

  static boolean isSuccess(CommandResult result) {
    return result.getCode() == Code.APPLIED || result.getCode() == Code.UNCHANGED;
  }
}
