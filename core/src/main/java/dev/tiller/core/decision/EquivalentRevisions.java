package dev.tiller.core.decision;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.state.JobState;
import java.util.List;

/**
 * The revisions of a batch job that do the same work, and differ only in where and within which
 * limits it runs. A slot that has completed one of them has completed all.
 */
public final class EquivalentRevisions {
  private EquivalentRevisions() {}

  /** Returns whether {@code end} completes its slot of the visible {@code job}. */
  public static boolean isCompletion(JobState job, TaskEnd end) {
    return end.getReason() == StopReason.COMPLETED && isEquivalent(job, end.getRevision());
  }

  /** Returns whether {@code revision} does the current work of the visible {@code job}. */
  public static boolean isEquivalent(JobState job, long revision) {
    return revision == job.getCurrentVersion().getRevision() || isListed(job, revision);
  }

  /** Returns whether {@code revision} has been superseded by one that does the same work. */
  public static boolean isListed(JobState job, long revision) {
    return job.record().getEquivalentRevisionsList().contains(revision);
  }

  /**
   * Returns {@code Job.equivalent_revisions} for when {@code spec}, which has another revision,
   * succeeds the current spec of {@code job}. It visits every slot.
   */
  public static List<Long> listAfterChange(JobState job, JobSpec spec) {
    if (spec.getType() != JobType.BATCH || !extractWork(spec).equals(extractWork(job.getSpec()))) {
      return List.of();
    }
    return job.slots().toList().stream()
        .filter(slot -> slot.hasTask() || isCompletion(job, slot.getLastEnd()))
        .map(
            slot -> slot.hasTask() ? slot.getTask().getRevision() : slot.getLastEnd().getRevision())
        .distinct()
        .filter(revision -> isEquivalent(job, revision))
        .toList();
  }

  /** Returns the inputs of {@link JobSpecs#computeRevision} that can change a task's result. */
  static JobSpec extractWork(JobSpec spec) {
    TaskTemplate.Builder task =
        spec.getTask().toBuilder()
            .clearResources()
            .clearTimeoutMs()
            .clearLeaseMs()
            .clearStopSignal()
            .clearStopTimeoutMs()
            .clearHealthCheck();
    return JobSpec.newBuilder()
        .setType(spec.getType())
        .setTask(task)
        .setGang(spec.getGang())
        .setRestartId(spec.getRestartId())
        .addAllDependsOn(spec.getDependsOnList())
        .build();
  }
}
