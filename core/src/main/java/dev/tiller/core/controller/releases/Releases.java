package dev.tiller.core.controller.releases;

import com.google.common.collect.Multiset;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.core.decision.BatchOutcomes;
import dev.tiller.core.jobs.JobEdit;
import dev.tiller.core.model.ChangeInput;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.ReleaseOrBuilder;
import dev.tiller.core.model.ReleaseParameters;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.releases.ChangeSetState;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Functions on the records of releases. */
public final class Releases {
  /** By default, this share of a release's jobs is updated at first. */
  private static final int INITIAL_PERCENT = 5;

  /** Each successful update raises the default limit by one job, up to this share. */
  private static final int MAX_PERCENT = 20;

  private Releases() {}

  /** Returns whether the leader may still submit changes of {@code release}. */
  public static boolean isUnfinished(Release release) {
    return switch (release.getStatus()) {
      case RUNNING, BLOCKED, AWAITING_PROMOTION -> true;
      case SUCCEEDED, HALTED, DELETING, UNRECOGNIZED -> false;
    };
  }

  /** Returns how many changes have been submitted and have no outcome yet. */
  public static int countActiveChanges(ReleaseOrBuilder release) {
    return release.getStartedCount() - release.getSucceededCount() - release.getFailedCount();
  }

  /** Sets every count but that of the unchanged jobs. */
  public static ReleaseParameters.Builder setCounts(
      ReleaseParameters.Builder parameters, Multiset<ReleaseChange.Action> actions) {
    return parameters
        .setChangeCount(actions.size())
        .setCreateCount(actions.count(ReleaseChange.Action.CREATE))
        .setUpdateCount(actions.count(ReleaseChange.Action.UPDATE))
        .setPruneCount(
            actions.count(ReleaseChange.Action.STOP) + actions.count(ReleaseChange.Action.PURGE));
  }

  /** Returns whether {@code release} rolls a revert, which a further revert only follows. */
  public static boolean isReverting(Release release) {
    return release.getParameters().getRevert() && isUnfinished(release);
  }

  /** Returns how many limited changes may be in progress now. */
  public static int getMaxParallelJobs(ReleaseOrBuilder release) {
    ReleaseParameters parameters = release.getParameters();
    if (parameters.getMaxParallelJobs() > 0) {
      return parameters.getMaxParallelJobs();
    }
    // New jobs serve nothing yet, so they do not make an outage of the others any smaller.
    int runningCount =
        parameters.getUpdateCount() + parameters.getPruneCount() + parameters.getUnchangedCount();
    return Math.min(
        Math.max(1, runningCount * INITIAL_PERCENT / 100) + release.getSucceededUpdateCount(),
        Math.max(1, runningCount * MAX_PERCENT / 100));
  }

  /**
   * Returns whether the apply or revert {@code releaseNumber} has yet to submit {@code change}. A
   * revert submits again what an earlier one has left without success.
   */
  public static boolean isPending(ReleaseChange change, long releaseNumber) {
    return change.getStatus() == ReleaseChange.Status.PENDING
        || ((change.getStatus() == ReleaseChange.Status.REFUSED || change.hasInput())
            && change.getReleaseNumber() != releaseNumber);
  }

  public static boolean isPrune(ReleaseChange change) {
    return change.getAction() == ReleaseChange.Action.STOP
        || change.getAction() == ReleaseChange.Action.PURGE;
  }

  /** Returns whether the job still has the version that its release submitted, and that is done. */
  public static boolean isAsSubmitted(ClusterState state, ReleaseJob owned) {
    JobState job = state.findVisibleJob(owned.getJobName());
    if (job == null) {
      // The deletion of a finished job must not make the next apply run it again.
      return owned.getRunsOnce();
    }
    Job record = job.record();
    return record.getRunId() == owned.getRunId()
        && record.getVersion() == owned.getJobVersion()
        && isSettled(state, job);
  }

  /**
   * Returns whether a release has seen its last change of {@code job} succeed, and no rollout is
   * unfinished. Tasks that the job has lost since are no concern of a release.
   */
  public static boolean isSettled(ClusterState state, @Nullable JobState job) {
    ReleaseJob owned = job == null ? null : state.getReleases().jobs().findRecord(job.name());
    if (job == null || owned == null) {
      return false;
    }
    Job record = job.record();
    return record.getRunId() == owned.getRunId()
        && !owned.getUnfinished()
        && record.getQuarantineReason().isEmpty()
        && (!record.hasRollout() || record.getRollout().getStatus() == Rollout.Status.SUCCEEDED);
  }

  /** Returns the record of the deleted batch run that {@code spec} must not repeat, or null. */
  public static @Nullable ReleaseJob findDeletedRun(
      ClusterState state, String releaseName, JobSpec spec, boolean takesOwnership) {
    ReleaseJob owned = state.getReleases().jobs().findRecord(spec.getName());
    return owned != null
            && (takesOwnership || owned.getReleaseName().equals(releaseName))
            && BatchOutcomes.isDeletedRunOf(state, spec)
        ? owned
        : null;
  }

  /** {@code spec} has the count that the job will have. */
  public static ChangeInput.Builder createInput(ClusterState state, JobSpec spec) {
    return ChangeInput.newBuilder()
        .setSpec(spec.toBuilder().clearRestartId().build().toByteString())
        .addAllDependsOn(spec.getDependsOnList())
        .addAllDevices(countDevices(state, spec).toEntries())
        .setCpuMillis(countSlots(state, spec) * spec.getTask().getResources().getCpuMillis())
        .setMemoryMib(countSlots(state, spec) * spec.getTask().getResources().getMemoryMib());
  }

  /** {@code input} is of a change in the set {@code setId}. The result's spec is unpacked. */
  public static PutJob createPut(ClusterState state, String setId, ChangeInput input) {
    ChangeSetState set = Objects.requireNonNull(state.getReleases().findChangeSet(setId), setId);
    try {
      return PutJob.newBuilder()
          .setSpec(set.unpackSpec(JobSpec.parseFrom(input.getSpec())))
          .setKeepCount(input.getKeepCount())
          .build();
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException(
          "the spec of a change, of %d bytes, is undecodable".formatted(input.getSpec().size()),
          exception);
    }
  }

  /** Returns whether {@code input} requests less of a resource than {@code job} does now. */
  static boolean freesResources(ClusterState state, JobState job, ChangeInput input) {
    Resources resources = job.getSpec().getTask().getResources();
    long slotCount = countSlots(state, job.getSpec());
    return input.getCpuMillis() < slotCount * resources.getCpuMillis()
        || input.getMemoryMib() < slotCount * resources.getMemoryMib()
        || !NamedCounts.of(input.getDevicesList()).coversDemand(countDevices(state, job.getSpec()));
  }

  private static NamedCounts countDevices(ClusterState state, JobSpec spec) {
    return NamedCounts.of(spec.getTask().getResources().getDevicesList())
        .times(countSlots(state, spec));
  }

  /** Returns whether {@code job} waits for workers, and has a static port. */
  public static boolean mayAwaitStaticPort(@Nullable JobState job) {
    return job != null && job.record().getWaitingSinceUs() != 0 && !listStaticPorts(job).isEmpty();
  }

  /** Returns those of the job's current version, and none if it is not visible. */
  public static List<Integer> listStaticPorts(@Nullable JobState job) {
    List<Integer> ports =
        job != null && job.isVisible()
            ? job.getSpec().getTask().getResources().getStaticPortsList()
            : List.of();
    return ports.isEmpty() ? ports : ports.stream().filter(port -> port != 0).toList();
  }

  /**
   * Returns whether a task of {@code holder} has a static port that {@code blocked} needs, on a
   * worker that could otherwise run it. Only then does a prune precede the success of the other
   * changes. It checks the first slots of {@code holder}.
   */
  public static boolean holdsStaticPort(ClusterState state, JobState holder, JobState blocked) {
    List<Integer> ports = listStaticPorts(blocked);
    JobSpec spec = blocked.getSpec();
    return holder.slots().toList().stream()
        .limit(JobEdit.MAX_SLOT_COUNT)
        .filter(slot -> !Collections.disjoint(slot.getTask().getPortsList(), ports))
        .anyMatch(slot -> {
          WorkerState worker = state.findWorker(slot.getTask().getWorkerId());
          return worker != null
              && Fit.isPlaceable(worker)
              && Fit.matchesPlacement(worker, JobSpecs.getEffectivePlacement(spec))
              && Fit.hasCapacity(worker, spec.getTask().getResources(), slot)
              && ports.stream()
                  .allMatch(port ->
                      !worker.usesPort(port) || slot.getTask().getPortsList().contains(port));
        });
  }

  /** Returns the slots for which a quota charges {@code spec}. */
  private static long countSlots(ClusterState state, JobSpec spec) {
    if (JobSpecs.isTemplate(spec)) {
      return 0;
    }
    return spec.getType() == JobType.SYSTEM
        ? Math.max(1, state.getWorkers().size())
        : (long) JobSpecs.countConcurrentSlots(spec) + spec.getUpdate().getMaxSurge();
  }
}
