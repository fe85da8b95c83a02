package dev.tiller.core.controller.commands;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.decision.BatchRuns;
import dev.tiller.core.decision.ExpeditedStops;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Results;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.jobs.JobStrategy;
import dev.tiller.core.jobs.repair.JobRepair;
import dev.tiller.core.jobs.rollout.CanaryHealth;
import dev.tiller.core.jobs.schedule.Templates;
import dev.tiller.core.jobs.versions.AutomaticReverts;
import dev.tiller.core.jobs.versions.JobVersions;
import dev.tiller.core.jobs.versions.TypeChanges;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Content;
import dev.tiller.core.model.DispatchJob;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobVersion.CountOrigin;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.Parameters;
import dev.tiller.core.model.PromoteJob;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.RebalanceJob;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.StopTask;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Variable;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobLinks;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.RouteClaims;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides users' changes to jobs. */
public final class JobCommands {
  private static final long ANY_VERSION = -1;

  private final ProposedState proposed;
  private final JobQueue queue;

  public JobCommands(ProposedState proposed, JobQueue queue) {
    this.proposed = proposed;
    this.queue = queue;
  }

  /** Throws {@link IllegalArgumentException} for a kind of command that another class decides. */
  public CommandResult decideCommand(Command command) {
    return switch (command.getKindCase()) {
      case PUT_JOB -> putJob(command.getPutJob());
      case SCALE_JOB -> scaleJob(command.getScaleJob());
      case STOP_JOB -> stopJob(command.getStopJob());
      case REVERT_JOB -> revertJob(command.getRevertJob());
      case PROMOTE_JOB -> promoteJob(command.getPromoteJob());
      case REBALANCE_JOB -> rebalanceJob(command.getRebalanceJob());
      case RESTART_JOB -> restartJob(command.getRestartJob());
      case STOP_TASK -> stopTask(command.getStopTask());
      case DISPATCH_JOB -> dispatchJob(command.getDispatchJob());
      default ->
          throw new IllegalArgumentException(
              "kind=%s is no job command".formatted(command.getKindCase()));
    };
  }

  public CommandResult putJob(PutJob command) {
    PackedSpec packed = PackedSpec.pack(Submissions.getEffectiveSpec(proposed.getState(), command));
    JobSpec spec = packed.spec();
    JobState visible = proposed.getState().findVisibleJob(spec.getName());
    long version = visible == null ? 0 : visible.record().getVersion();
    if (command.hasExpectedVersion() && command.getExpectedVersion() != version) {
      return createVersionConflict(spec.getName(), version, command.getExpectedVersion());
    }
    if (visible != null && isRunningSpec(visible, spec)) {
      return createResult(Code.UNCHANGED, visible.record());
    }
    String problem = DependencyCycles.findProblem(proposed.getState(), spec);
    if (problem != null) {
      return Results.createError(Code.INVALID, "%s", problem);
    }
    CommandResult conflict = findConflict(proposed.getState().findJob(spec.getName()), spec);
    if (conflict != null) {
      return conflict;
    }
    List<Content> contents =
        command.getContentsCount() > 0 ? command.getContentsList() : packed.contents();
    TaskTemplate stored =
        visible == null ? TaskTemplate.getDefaultInstance() : visible.getSpec().getTask();
    JobWrite.Builder write =
        JobVersions.writeSpec(proposed, proposed.getState().findJob(spec.getName()), spec)
            .addAllPutContents(proposed.getState().getContents().selectMissing(contents, stored));
    boolean inheritsCount = command.getKeepCount();
    write
        .getPutVersionsBuilder(0)
        .setCountOrigin(inheritsCount ? CountOrigin.INHERITED : CountOrigin.DEFINITION);
    discardDeferredSlots(visible, write, !inheritsCount);
    CommandResult result = commitChange(write);
    return visible == null ? result.toBuilder().setCreated(true).build() : result;
  }

  public CommandResult scaleJob(ScaleJob command) {
    return changeJob(
        command.getName(),
        command.hasExpectedVersion() ? command.getExpectedVersion() : ANY_VERSION,
        job -> {
          if (job.getSpec().getType() == JobType.SYSTEM) {
            return Results.createError(
                Code.INVALID, "job=%s is a system job, which has no count", job.name());
          }
          if (job.record().getStopped()) {
            return createStoppedConflict(job);
          }
          if (job.getSpec().getCount() == command.getCount()
              && job.record().getDeferredCount() == 0
              && !AutomaticReverts.wouldChangeCount(job)) {
            return createResult(Code.UNCHANGED, job.record());
          }
          JobSpec spec = job.getSpec().toBuilder().setCount(command.getCount()).build();
          CommandResult conflict = findConflict(job, spec);
          if (conflict != null) {
            return conflict;
          }
          JobWrite.Builder write = JobVersions.writeSpec(proposed, job, spec);
          write.getJobBuilder().clearDeferredCount();
          if (write.getPutVersions(0).getCountOrigin() == CountOrigin.INHERITED) {
            write.getPutVersionsBuilder(0).setCountOrigin(CountOrigin.SCALING);
          }
          if (job.record().getRollout().getStatus() == Rollout.Status.FAILED) {
            // Scaling does not retry a failed rollout.
            write.getJobBuilder().setRollout(job.record().getRollout());
          }
          return commitChange(write);
        });
  }

  public CommandResult stopJob(StopJob command) {
    CommandResult result = stopOrPurgeJob(command);
    JobState job = proposed.getState().findJob(command.getName());
    if (!command.getForce()
        || result.getCode() == Code.CONFLICT
        || job == null
        || job.record().getStopForced()
        || proposed.getState().getNamespaces().isFormerJob(job)
        || job.getSummary().getLiveSlotCount() == 0) {
      return result;
    }
    return commitChange(
        JobWrite.newBuilder()
            .setName(job.name())
            .setJob(job.record().toBuilder().setStopForced(true)));
  }

  private CommandResult stopOrPurgeJob(StopJob command) {
    JobState job = proposed.getState().findJob(command.getName());
    long version = job == null || !job.isVisible() ? 0 : job.record().getVersion();
    if (command.hasExpectedVersion() && command.getExpectedVersion() != version) {
      return createVersionConflict(command.getName(), version, command.getExpectedVersion());
    }
    if (job == null
        || job.record().getPurged()
        || (job.record().getStopped() && !command.getPurge())) {
      return Results.createJobResult(Code.UNCHANGED, version);
    }
    if (!command.getPurge() && job.isVisible()) {
      return commitChange(JobVersions.writeStop(proposed, job));
    }
    Job.Builder purged = job.record().toBuilder().setPurged(true).clearQuarantineReason();
    return commitChange(JobWrite.newBuilder().setName(job.name()).setJob(purged));
  }

  public CommandResult revertJob(RevertJob command) {
    return changeJob(
        command.getName(),
        command.hasExpectedVersion() ? command.getExpectedVersion() : ANY_VERSION,
        job -> {
          JobVersion version =
              command.getVersion() < 0 ? null : job.findVersion(command.getVersion());
          if (version == null) {
            return Results.createError(
                Code.NOT_FOUND,
                "job=%s has no version=%d in its history",
                job.name(),
                command.getVersion());
          }
          JobSpec spec =
              JobVersions.withCurrentRestart(
                  job,
                  restoresCount(job, version)
                      ? version.getSpec()
                      : JobVersions.withCurrentCount(job, version));
          if (isRunningSpec(job, spec)) {
            return createResult(Code.UNCHANGED, job.record());
          }
          String problem = DependencyCycles.findProblem(proposed.getState(), spec);
          if (problem != null) {
            return Results.createError(Code.INVALID, "%s", problem);
          }
          CommandResult conflict = findConflict(job, spec);
          if (conflict != null) {
            return conflict;
          }
          JobWrite.Builder write = JobVersions.writeRevert(proposed, job, spec, version);
          discardDeferredSlots(job, write, restoresCount(job, version));
          if (restoresCount(job, version)) {
            // A revert that only undoes scalings is a scaling too.
            write.getPutVersionsBuilder(0).setCountOrigin(version.getCountOrigin());
          }
          return commitChange(write);
        });
  }

  /** The definition in {@code write} replaces what a quota has denied to an automatic revert. */
  private static void discardDeferredSlots(
      @Nullable JobState old, JobWrite.Builder write, boolean setsCount) {
    Job.Builder job = write.getJobBuilder().clearDeferredMaxSurge();
    if (setsCount
        || old == null
        || old.getSpec().getType() != write.getPutVersions(0).getSpec().getType()) {
      job.clearDeferredCount();
    }
  }

  /**
   * A definition without a count leaves it alone. Then a revert changes the count only if it does
   * nothing else: if it returns to a scaling that only scalings have followed.
   */
  private static boolean restoresCount(JobState job, JobVersion version) {
    return version.getCountOrigin() == CountOrigin.DEFINITION
        || (version.getCountOrigin() == CountOrigin.SCALING
            && job.versions().stream()
                .filter(later -> later.getVersion() > version.getVersion())
                .allMatch(later -> later.getCountOrigin() == CountOrigin.SCALING));
  }

  public CommandResult promoteJob(PromoteJob command) {
    return changeJob(
        command.getName(),
        command.hasExpectedVersion() ? command.getExpectedVersion() : ANY_VERSION,
        job -> {
          Rollout rollout = job.record().getRollout();
          if (job.record().getStopped() || !CanaryHealth.mayPromote(proposed.getState(), job)) {
            return Results.createError(
                Code.CONFLICT, "job=%s has no healthy canaries that await promotion", job.name());
          }
          Rollout.Builder promoted =
              rollout.toBuilder().setPromoted(true).setStatus(Rollout.Status.RUNNING);
          return commitChange(
              JobWrite.newBuilder()
                  .setName(job.name())
                  .setJob(job.record().toBuilder().setRollout(promoted)));
        });
  }

  public CommandResult rebalanceJob(RebalanceJob command) {
    return changeJob(
        command.getName(),
        ANY_VERSION,
        job -> {
          if (!JobStrategy.forType(job.getSpec().getType()).movesTasks()) {
            return Results.createError(
                Code.INVALID, "job=%s is not a service, so its tasks do not move", job.name());
          } else if (job.getSpec().getGang()) {
            return Results.createError(
                Code.INVALID,
                "job=%s is a gang, whose tasks move only together; run `tiller job restart %1$s`",
                job.name());
          }
          if (job.record().getStopped()) {
            return createStoppedConflict(job);
          }
          return commitChange(
              JobWrite.newBuilder()
                  .setName(job.name())
                  .setJob(job.record().toBuilder().setRebalanceSequence(proposed.getSequence())));
        });
  }

  public CommandResult restartJob(RestartJob command) {
    return changeJob(
        command.getName(),
        command.hasExpectedVersion() ? command.getExpectedVersion() : ANY_VERSION,
        job -> {
          if (JobSpecs.isTemplate(job.getSpec())) {
            return Results.createError(
                Code.INVALID, "job=%s is a template, which has no tasks", job.name());
          } else if (job.record().getStopped()) {
            return createStoppedConflict(job);
          } else if (command.getOnlyFailed()) {
            return restartFailedSlots(job);
          }
          Rollout rollout = job.record().getRollout();
          JobSpec spec =
              job.getSpec().toBuilder().setRestartId(job.record().getVersion() + 1).build();
          JobWrite.Builder write = JobVersions.writeSpec(proposed, job, spec);
          write
              .getPutVersionsBuilder(0)
              .setForChangedInputs(
                  command.getForChangedInputs() && FeatureLevels.hasLevel5(proposed.getState()));
          // The same spec needs no canaries, unless it has not passed its own yet.
          if (rollout.getPromoted()) {
            write.getJobBuilder().getRolloutBuilder().setPromoted(true);
          } else if (job.record().hasRollout()
              && rollout.getStatus() != Rollout.Status.SUCCEEDED
              && !write.getJob().getRollout().getPromoted()
              && !spec.getUpdate().getAutoPromote()) {
            return Results.createError(
                Code.CONFLICT,
                "job=%s has canaries that are not promoted, so a restart would replace only those;"
                    + " promote or revert it first",
                job.name());
          }
          return commitChange(write);
        });
  }

  /** Writes no slot, because a job may have 100,000 that have failed. */
  private CommandResult restartFailedSlots(JobState job) {
    Job record = job.record();
    if (job.getSpec().getType() != JobType.BATCH) {
      return Results.createError(
          Code.INVALID, "job=%s is not a batch job, so restart it as a whole", job.name());
    } else if (!record.getFailed() && BatchRuns.countEnds(job).failedCount() == 0) {
      return createResult(Code.UNCHANGED, record);
    }
    Job.Builder resumed =
        record.toBuilder().setAttemptGeneration(record.getAttemptGeneration() + 1);
    if (record.getFailed()) {
      resumed.clearFinishedAtMs().clearFailed().clearBlockedReason().clearAwaitedChildren();
    }
    return commitChange(JobWrite.newBuilder().setName(job.name()).setJob(resumed));
  }

  /** The slot then gets a new task, and the stop does not count as a failure. */
  public CommandResult stopTask(StopTask command) {
    ClusterState state = proposed.getState();
    JobState job =
        command.getForce()
            ? state.findJob(command.getJobName())
            : state.findVisibleJob(command.getJobName());
    Slot slot = job == null ? null : job.slots().get(command.getSlotIndex());
    Task task = Slots.findTask(slot, command.getTaskId());
    if (job == null || slot == null || task == null) {
      return Results.UNCHANGED;
    }
    Slot stopping =
        Slots.isStopping(task)
            ? slot
            : TaskEnds.orderStop(job, slot, StopReason.STOPPED_BY_USER, proposed.getWallMillis());
    if (command.getForce()) {
      stopping = ExpeditedStops.expediteStops(job, stopping);
    }
    if (stopping.equals(slot)) {
      return Results.UNCHANGED;
    }
    proposed.commitTransaction(JobWrite.newBuilder().setName(job.name()).addPutSlots(stopping));
    queue.markDirty(job.name());
    return Results.createJobResult(Code.APPLIED, job.record().getVersion());
  }

  public CommandResult dispatchJob(DispatchJob command) {
    return changeJob(
        command.getName(), ANY_VERSION, job -> launchChild(job, command.getParametersList()));
  }

  private CommandResult launchChild(JobState template, List<Variable> arguments) {
    if (!JobSpecs.isTemplate(template.getSpec())) {
      return Results.createError(
          Code.INVALID, "job=%s has neither parameters nor a schedule", template.name());
    }
    if (template.record().getStopped()) {
      return createStoppedConflict(template);
    }
    Parameters parameters = template.getSpec().getParameters();
    List<String> names = arguments.stream().map(Variable::getName).toList();
    for (String name : names) {
      if (!parameters.getRequiredList().contains(name)
          && !parameters.getOptionalList().contains(name)) {
        return Results.createError(
            Code.INVALID, "job=%s declares no parameter=%s", template.name(), name);
      }
    }
    for (String name : parameters.getRequiredList()) {
      if (!names.contains(name)) {
        return Results.createError(
            Code.INVALID, "job=%s requires parameter=%s", template.name(), name);
      }
    }
    String childName = Templates.dispatchChild(proposed, queue, template, arguments);
    return CommandResult.newBuilder()
        .setJobName(childName)
        .setJobVersion(1)
        .setCreated(true)
        .build();
  }

  private CommandResult changeJob(
      String name, long expectedVersion, Function<JobState, CommandResult> change) {
    JobState job = proposed.getState().findVisibleJob(name);
    if (job == null) {
      return Results.createError(Code.NOT_FOUND, "job=%s does not exist", name);
    }
    if (expectedVersion != ANY_VERSION && expectedVersion != job.record().getVersion()) {
      return createVersionConflict(name, job.record().getVersion(), expectedVersion);
    }
    return change.apply(job);
  }

  private CommandResult commitChange(JobWrite.Builder write) {
    JobState old = proposed.getState().findJob(write.getName());
    if (old != null && !old.record().getQuarantineReason().isEmpty()) {
      JobRepair.dropUnreachableTasks(proposed, old);
    }
    proposed.commitTransaction(write);
    JobState changed = proposed.getState().findVisibleJob(write.getName());
    if (old != null && changed != null) {
      BatchRuns.resumeOrFinish(proposed, old, changed);
    }
    queue.markDirty(write.getName());
    queue.notifyWatchers(write.getName());
    return createResult(Code.APPLIED, write.getJob());
  }

  private CommandResult createResult(Code code, Job job) {
    return CommandResult.newBuilder()
        .setCode(code)
        .setJobVersion(job.getVersion())
        .setRunId(FeatureLevels.hasLevel5(proposed.getState()) ? job.getRunId() : 0)
        .build();
  }

  /**
   * Submitting the same spec restarts a stopped job, retries a rollout, ends a quarantine, and
   * confirms the counts of a revert that a quota has limited.
   */
  private static boolean isRunningSpec(JobState job, JobSpec spec) {
    return !job.record().getStopped()
        && job.record().getQuarantineReason().isEmpty()
        && job.record().getRollout().getStatus() != Rollout.Status.FAILED
        && !AutomaticReverts.hasDeferredSlots(job)
        && job.getSpec().equals(spec);
  }

  private @Nullable CommandResult findConflict(@Nullable JobState job, JobSpec spec) {
    if (spec.getGang() && spec.getCount() > JobSpecs.MAX_GANG_SIZE) {
      return Results.createError(
          Code.INVALID,
          "job=%s is a gang, whose count=%d must not exceed %d",
          spec.getName(),
          spec.getCount(),
          JobSpecs.MAX_GANG_SIZE);
    }
    JobState former = proposed.getState().findJob(spec.getName());
    if (former != null
        && JobLinks.isBeingPurged(former)
        && proposed.getState().getNamespaces().isFormerJob(former)) {
      return Results.createError(
          Code.CONFLICT,
          "job=%s of a deleted namespace of that name is still stopping; wait, or use another name",
          spec.getName());
    }
    String problem = job == null ? null : TypeChanges.findProblem(job, spec);
    if (problem == null) {
      problem = RouteClaims.findConflict(proposed.getState(), spec);
    }
    return problem == null ? null : Results.createError(Code.CONFLICT, "%s", problem);
  }

  private static CommandResult createVersionConflict(String name, long version, long expected) {
    return Results.createError(
            Code.CONFLICT, "job=%s has version=%d, expected=%d", name, version, expected)
        .toBuilder()
        .setJobVersion(version)
        .build();
  }

  private static CommandResult createStoppedConflict(JobState job) {
    return Results.createError(Code.CONFLICT, "job=%s is stopped; run it again first", job.name());
  }
}
