package dev.tiller.core.controller.releases;

import dev.tiller.core.controller.commands.AuditPolicy;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.PromoteJob;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.ReleaseOrBuilder;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns one change of a release into the job command that a user would send, and decides it. */
final class ChangeSubmitter {
  private final ProposedState proposed;
  private final Function<Command, CommandResult> decideCommand;

  /** {@code decideCommand} applies every limit that a user's command has. */
  ChangeSubmitter(ProposedState proposed, Function<Command, CommandResult> decideCommand) {
    this.proposed = proposed;
    this.decideCommand = decideCommand;
  }

  /** Returns a refusal, or a success with the job's version; 0 if the job is left alone. */
  CommandResult submitChange(ReleaseEdit edit, ReleaseChange change) {
    ReleaseOrBuilder release = edit.getRelease();
    ClusterState before = proposed.getState();
    JobState job = before.findVisibleJob(change.getJobName());
    String ownerName = before.getReleases().getOwnerName(job);
    boolean isOwned = ownerName.equals(release.getName());
    if (Releases.isPrune(change)) {
      boolean hasEnded = job != null && job.record().getFinishedAtMs() != 0;
      boolean purges = change.getAction() == ReleaseChange.Action.PURGE;
      StopJob.Builder stop = StopJob.newBuilder().setName(change.getJobName()).setPurge(purges);
      CommandResult result =
          isOwned && (purges || !hasEnded)
              ? decideAudited(release, change.getJobName(), Command.newBuilder().setStopJob(stop))
              : Results.UNCHANGED;
      if (result.getCode() == Code.APPLIED) {
        edit.saveUndoChange(before, change);
      }
      if (isSuccess(result)) {
        edit.removeOwnedJob(change.getJobName());
      }
      return result;
    } else if (!isOwned && !ownerName.isEmpty() && !change.getInput().getTakesOwnership()) {
      return release.getParameters().getRevert()
          ? Results.UNCHANGED
          : Results.createError(Code.CONFLICT, "release %s owns it", ownerName);
    }
    CommandResult result = putOrRevertJob(release, change, job);
    JobState submitted = proposed.getState().findVisibleJob(change.getJobName());
    if (isSuccess(result) && submitted != null) {
      if (result.getCode() == Code.APPLIED || !isOwned) {
        edit.saveUndoChange(before, change);
      }
      JobSpec spec = submitted.getSpec();
      edit.putOwnedJob(
          ReleaseJob.newBuilder()
              .setJobName(submitted.name())
              .setRunId(submitted.record().getRunId())
              .setJobVersion(submitted.record().getVersion())
              .setFingerprint(change.getInput().getFingerprint())
              .setHasImageTag(change.getInput().getHasImageTag())
              .setRunsOnce(spec.getType() == JobType.BATCH && !JobSpecs.isTemplate(spec)),
          change.getInput());
    }
    return result;
  }

  /** A revert to a retained version needs no canaries, if that version has passed its own. */
  private CommandResult putOrRevertJob(
      ReleaseOrBuilder release, ReleaseChange change, @Nullable JobState job) {
    String name = change.getJobName();
    JobVersion restored =
        job == null || job.record().getStopped() ? null : job.findVersion(change.getJobVersion());
    if (job == null || restored == null || restored.getRevision() != change.getRevision()) {
      return decideAudited(
          release, name, Command.newBuilder().setPutJob(Releases.createPut(change.getInput())));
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
