package dev.tiller.simulator;

import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives each rollout's fallback version from the manual's rule, and not from the cluster's record
 * of it. Where versions tie, the first task that starts decides.
 */
final class FallbackModel {
  /** A {@code version} without {@code startsTasks} leaves the slots outside the canaries empty. */
  record Fallback(JobVersion version, boolean startsTasks) {}

  /** A history that is cut back replaces the values of the versions that it repeats. */
  private record VersionKey(String jobName, long runId, long version) {
    VersionKey(JobState job, long version) {
      this(job.name(), job.record().getRunId(), version);
    }
  }

  private final Map<VersionKey, Set<Long>> promotedRevisionsByVersion = new HashMap<>();
  private final Map<VersionKey, List<Fallback>> candidatesByRollout = new HashMap<>();

  /** Returns the versions of which one fills the slots that the rollout has not reached. */
  List<Fallback> listCandidates(JobState job) {
    JobVersion stable = job.findVersion(job.record().getStableVersion());
    if (stable != null) {
      return List.of(new Fallback(stable, true));
    }
    return job.record().getRollout().getPromoted()
        ? List.of()
        : candidatesByRollout.getOrDefault(getRolloutKey(job), List.of());
  }

  private static VersionKey getRolloutKey(JobState job) {
    return new VersionKey(job, job.record().getRollout().getVersion());
  }

  /** Returns a description of the task that {@code write} starts with a wrong version, or null. */
  @Nullable String followWrite(JobWrite write, ClusterState before, ClusterState after) {
    JobState old = before.findVisibleJob(write.getName());
    JobState job = after.findVisibleJob(write.getName());
    if (job == null) {
      return null;
    } else if (old == null || old.record().getRunId() != job.record().getRunId()) {
      promotedRevisionsByVersion.remove(new VersionKey(job, job.record().getVersion()));
      return null;
    } else if (old.record().getVersion() != job.record().getVersion()) {
      followSubmission(old, job);
      return null;
    }
    if (job.record().getStableVersion() != 0 || listCandidates(job).isEmpty()) {
      return null;
    }
    for (Slot slot : write.getPutSlotsList()) {
      long revision = slot.getTask().getRevision();
      if (slot.hasTask()
          && revision != job.getCurrentVersion().getRevision()
          && Slots.findTask(old.slots().get(slot.getIndex()), slot.getTask().getId()) == null) {
        List<Fallback> remaining =
            listCandidates(job).stream()
                .filter(
                    fallback -> fallback.startsTasks && fallback.version.getRevision() == revision)
                .toList();
        if (remaining.isEmpty()) {
          return "job=%s starts taskId=%d with version=%d, which is not its fallback version"
              .formatted(job.name(), slot.getTask().getId(), slot.getTask().getJobVersion());
        }
        candidatesByRollout.put(getRolloutKey(job), remaining);
      }
    }
    return null;
  }

  private void followSubmission(JobState old, JobState job) {
    Set<Long> promoted =
        new HashSet<>(
            promotedRevisionsByVersion.getOrDefault(
                new VersionKey(old, old.record().getVersion()), Set.of()));
    if (!old.record().hasRollout() || old.record().getRollout().getPromoted()) {
      promoted.add(old.getCurrentVersion().getRevision());
    } else {
      promoted.remove(old.getCurrentVersion().getRevision());
    }
    promoted.removeIf(revision -> old.findRevision(revision) == null);
    promotedRevisionsByVersion.put(new VersionKey(job, job.record().getVersion()), promoted);
    if (job.record().getRollout().getVersion() == job.record().getVersion()) {
      candidatesByRollout.put(getRolloutKey(job), selectCandidates(old, promoted));
    }
  }

  private static List<Fallback> selectCandidates(JobState job, Set<Long> promotedRevisions) {
    Comparator<Long> order =
        Comparator.<Long>comparingLong(revision -> countHealthyTasks(job, revision))
            .thenComparingLong(revision -> streamSlots(job, revision).count());
    return promotedRevisions.stream()
        .filter(revision ->
            promotedRevisions.stream().allMatch(other -> order.compare(other, revision) <= 0))
        .map(job::findRevision)
        .map(version ->
            new Fallback(
                version,
                version.getSpec().getType() != JobType.BATCH
                    && hasHadSlot(job, version.getRevision())))
        .toList();
  }

  /** A slot's last end also counts beside a live task of another revision. */
  private static boolean hasHadSlot(JobState job, long revision) {
    return job.slots().toList().stream()
        .anyMatch(slot ->
            slot.getTask().getRevision() == revision
                || slot.getLastEnd().getRevision() == revision);
  }

  private static long countHealthyTasks(JobState job, long revision) {
    return streamSlots(job, revision)
        .filter(slot -> slot.getTask().getHealthy() && !Slots.isStopping(slot.getTask()))
        .count();
  }

  private static Stream<Slot> streamSlots(JobState job, long revision) {
    return job.slots().toList().stream()
        .filter(slot ->
            (slot.hasTask() ? slot.getTask().getRevision() : slot.getLastEnd().getRevision())
                == revision);
  }
}
