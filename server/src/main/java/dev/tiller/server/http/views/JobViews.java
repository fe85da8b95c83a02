package dev.tiller.server.http.views;

import static com.google.common.base.Strings.emptyToNull;
import static dev.tiller.server.http.views.Values.toInstantOrNull;
import static dev.tiller.server.http.views.Values.zeroToNull;

import dev.tiller.client.model.JobDetail;
import dev.tiller.client.model.JobPlan;
import dev.tiller.client.model.JobRevision;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.JobSummary.TaskCounts;
import dev.tiller.client.model.RebalanceProgress;
import dev.tiller.client.model.RolloutProgress;
import dev.tiller.client.model.RolloutStatus;
import dev.tiller.core.controller.JobPreview;
import dev.tiller.core.decision.BatchRuns;
import dev.tiller.core.jobs.WaitReasons;
import dev.tiller.core.jobs.rollout.CrashLoops;
import dev.tiller.core.jobs.schedule.Templates;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.jobspec.JobSpecFormatter;
import dev.tiller.server.jobspec.Labels;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Renders visible jobs. */
public final class JobViews {

  private JobViews() {}

  public static JobStatus getStatus(ClusterState state, JobState job) {
    return getStatus(job, LeaseStates.countTasks(state, job));
  }

  /** Counts the job's tasks only if {@code status} depends on them. */
  public static boolean hasStatus(ClusterState state, JobState job, JobStatus status) {
    return (status == JobStatus.PENDING || status == JobStatus.RUNNING)
        ? getStatus(state, job) == status
        : findRecordedStatus(job) == status;
  }

  /** Returns null if the job is pending or running. */
  private static @Nullable JobStatus findRecordedStatus(JobState job) {
    Job record = job.record();
    JobSpec spec = job.getSpec();
    var counts = job.getSummary();
    if (!record.getQuarantineReason().isEmpty()) {
      return JobStatus.QUARANTINED;
    } else if (record.getStopped()) {
      return record.getFinishedAtMs() == 0 ? JobStatus.STOPPING : JobStatus.STOPPED;
    } else if (JobSpecs.isTemplate(spec)) {
      return JobStatus.TEMPLATE;
    } else if (record.getFinishedAtMs() != 0) {
      return record.getFailed() ? JobStatus.FAILED : JobStatus.COMPLETED;
    } else if (spec.getDependsOnCount() > 0 && !record.getDependenciesMet()) {
      return JobStatus.WAITING;
    } else if (!record.getBlockedReason().isEmpty()) {
      return JobStatus.BLOCKED;
    } else if (record.getRollout().getStatus() == Rollout.Status.FAILED
        && counts.healthyCount() == 0) {
      return JobStatus.FAILED;
    } else if (CrashLoops.isCrashLooping(job)) {
      return JobStatus.CRASH_LOOPING;
    }
    return null;
  }

  static JobStatus getStatus(JobState job, TaskCounts tasks) {
    JobStatus recorded = findRecordedStatus(job);
    if (recorded != null) {
      return recorded;
    }
    JobSpec spec = job.getSpec();
    int startedCount = tasks.running();
    if (spec.getType() == JobType.BATCH) {
      BatchRuns.EndCounts ends = BatchRuns.countEnds(job);
      // Without a running task, a job with an abandoned slot is about to fail.
      startedCount += ends.completedCount() + (startedCount > 0 ? ends.abandonedCount() : 0);
    }
    // An array fills one slot after another, so it would otherwise be pending until its last.
    boolean isArrayRunning = spec.getParallelism() > 0 && startedCount > 0;
    return startedCount < getSlotCount(job) && !isArrayRunning
        ? JobStatus.PENDING
        : JobStatus.RUNNING;
  }

  public static JobSummary renderSummary(ClusterState state, JobState job, Visibility visibility) {
    JobSpec spec = job.getSpec();
    TaskCounts tasks = LeaseStates.countTasks(state, job);
    JobStatus status = getStatus(job, tasks);
    return new JobSummary(
        Namespaces.getLocalName(job.name()),
        JobSpecFormatter.formatType(spec),
        status,
        job.record().getVersion(),
        spec.getPriority(),
        getSlotCount(job),
        tasks,
        job.record().hasRollout() && !job.record().getStopped()
            ? renderRollout(state, job, visibility)
            : null,
        emptyToNull(Templates.explainBlock(job.record())),
        emptyToNull(job.record().getQuarantineReason()),
        Instant.ofEpochMilli(job.getCurrentVersion().getCreatedAtMs()),
        explainCrashLoop(job, visibility),
        job.record().getRebalanceSequence() != 0 && !job.record().getStopped()
            ? renderRebalance(state, job)
            : null,
        Namespaces.getNamespace(job.name()),
        Labels.formatLabels(spec));
  }

  /** Returns the cost of {@link #renderDetail}, in rendered records. */
  public static long estimateDetailCost(JobState job) {
    return job.slots().size() / 8L
        + (job.getSpec().getSerializedSize() + job.getSpec().getTask().getContentBytes()) / 128;
  }

  /**
   * Returns whether rendering {@code job} may run its regexps, which can take milliseconds for each
   * slot.
   */
  public static boolean mayMatchRegexps(JobState job) {
    Job record = job.record();
    return ((record.hasRollout() && record.getRollout().getStatus() == Rollout.Status.RUNNING)
            || record.getRebalanceSequence() != 0)
        && job.getHistory().stream()
            .flatMap(version -> version.getSpec().getPlacement().getConstraintsList().stream())
            .anyMatch(constraint -> constraint.getOperator() == Constraint.Operator.REGEXP);
  }

  public static JobDetail renderDetail(
      ClusterState state, JobState job, Visibility visibility, long nowMillis) {
    Job record = job.record();
    long nextLaunchMillis =
        job.getSpec().hasSchedule() && !record.getStopped()
            ? Templates.findNextLaunchMillis(job, nowMillis)
            : Long.MAX_VALUE;
    return new JobDetail(
        renderSummary(state, job, visibility),
        JobSpecFormatter.formatJob(visibility.filterSpec(state.unpackSpec(job.getSpec()))),
        zeroToNull(record.getStableVersion()),
        nextLaunchMillis == Long.MAX_VALUE ? null : Instant.ofEpochMilli(nextLaunchMillis),
        emptyToNull(Namespaces.getLocalName(record.getLastChild())),
        toInstantOrNull(record.getFinishedAtMs()),
        record.getRunId());
  }

  public static JobRevision renderVersion(
      ClusterState state, JobState job, JobVersion version, Visibility visibility) {
    int index = job.getHistory().indexOf(version);
    JobSpec spec = state.unpackSpec(version.getSpec());
    return new JobRevision(
        version.getVersion(),
        Instant.ofEpochMilli(version.getCreatedAtMs()),
        version.getVersion() == job.record().getStableVersion(),
        zeroToNull(version.getRevertedToVersion()),
        JobSpecFormatter.formatJob(visibility.filterSpec(spec)),
        index == 0
            ? List.of()
            : JobSpecFormatter.listChanges(
                state.unpackSpec(job.getHistory().get(index - 1).getSpec()),
                spec,
                visibility::filterSpec),
        emptyToNull(version.getTokenName()),
        spec.getRestartId() == version.getVersion(),
        index == 0 ? 0 : version.getVersion() - job.getHistory().get(index - 1).getVersion() - 1);
  }

  public static JobPlan renderPlan(
      ClusterState state, JobSpec spec, JobPreview preview, Visibility visibility) {
    JobState current = state.findVisibleJob(spec.getName());

    return new JobPlan(
        Namespaces.getLocalName(spec.getName()),
        current == null ? 0 : current.record().getVersion(),
        JobSpecFormatter.listChanges(
            current == null ? null : state.unpackSpec(current.getSpec()),
            spec,
            visibility::filterSpec),
        preview.createdCount(),
        preview.replacedCount(),
        preview.stoppedCount(),
        preview.unchangedCount(),
        preview.preemptedCount(),
        preview.blockedCount(),
        emptyToNull(preview.blockedReason()),
        preview.taskCountsByWorker().entrySet().stream()
            .map(entry -> new JobPlan.Placement(entry.getKey(), entry.getValue()))
            .toList(),
        Namespaces.getNamespace(spec.getName()),
        null);
  }

  static @Nullable String explainCrashLoop(JobState job, Visibility visibility) {
    CrashLoops.Reason reason = CrashLoops.findReason(job);
    return reason == null
        ? null
        : TaskText.ofDetail(reason.lastEnd()).appendTo(reason.summary(), ": ", visibility);
  }

  /** A system job also keeps a slot for the volume on a worker that it no longer runs on. */
  static int getSlotCount(JobState job) {
    if (job.getSpec().getType() != JobType.SYSTEM) {
      return job.getSpec().getCount();
    }
    return job.getSummary().runningCount() == job.slots().size()
        ? job.slots().size()
        : (int) job.slots().toList().stream().filter(slot -> !Volumes.hasOnlyVolume(slot)).count();
  }

  private static RebalanceProgress renderRebalance(ClusterState state, JobState job) {
    return new RebalanceProgress(
        job.record().getRollout().getStatus() == Rollout.Status.RUNNING
            ? "a rollout is running"
            : WaitReasons.explainMove(state, job));
  }

  private static RolloutProgress renderRollout(
      ClusterState state, JobState job, Visibility visibility) {
    long revision = job.getCurrentVersion().getRevision();
    int updatedCount = 0;
    int healthyCount = 0;
    boolean hasOutdatedTask = false;
    int indexLimit =
        job.getSpec().getType() == JobType.SYSTEM ? Integer.MAX_VALUE : job.getSpec().getCount();
    for (Slot slot : job.slots().toList()) {
      Task task = slot.getTask();
      if (!slot.hasTask() || Slots.isStopping(task) || slot.getIndex() >= indexLimit) {
        continue;
      }
      if (task.getRevision() == revision) {
        updatedCount++;
        healthyCount += LeaseStates.isHealthy(state, task) ? 1 : 0;
      } else {
        hasOutdatedTask = true;
      }
    }
    Rollout rollout = job.record().getRollout();
    Rollout.Status status = rollout.getStatus();
    String waitReason =
        hasOutdatedTask && status == Rollout.Status.RUNNING
            ? appendDownloadFailure(WaitReasons.explainRollout(state, job), job, visibility)
            : null;
    return new RolloutProgress(
        RolloutStatus.valueOf(status.name()),
        rollout.getVersion(),
        getSlotCount(job),
        updatedCount,
        healthyCount,
        zeroToNull(rollout.getFailedVersion()),
        emptyToNull(explainRolloutFailure(rollout, visibility)),
        waitReason);
  }

  /** Adds the cause of a failing download to {@code waitReason}, unless that is null. */
  static @Nullable String appendDownloadFailure(
      @Nullable String waitReason, JobState job, Visibility visibility) {
    SlotDownload download = waitReason == null ? null : WaitReasons.findFailingDownload(job);
    return waitReason == null || download == null
        ? waitReason
        : TaskText.ofDetail(download).appendTo(waitReason, "; ", visibility);
  }

  /** The stored detail has the failed task's exit code. Without one, its text is the only cause. */
  private static String explainRolloutFailure(Rollout rollout, Visibility visibility) {
    TaskEnd end = rollout.getFailedTask();
    return Slots.hasExitCode(end)
        ? rollout.getDetail()
        : TaskText.ofDetail(end).appendTo(rollout.getDetail(), "; cause: ", visibility);
  }
}
