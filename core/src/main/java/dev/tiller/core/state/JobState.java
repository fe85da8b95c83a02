package dev.tiller.core.state;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.state.collections.IntTrie;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Every record that is stored under one job name.
 *
 * @param record the default instance if the record is missing, which is damage
 * @param versions oldest first. Those with a negative number are of a purged job of this name, and
 *     are kept only for the inputs of its stopping tasks
 * @param storedSummary derived; null if it is missing
 */
public record JobState(
    String name,
    Job record,
    List<JobVersion> versions,
    IntTrie<Slot> slots,
    @Nullable JobSummary storedSummary,
    VolumeIndex volumes,
    JobChecksum checksum) {

  /**
   * Builds the index of volumes and the checksum, which takes time in proportion to {@code slots}.
   */
  public JobState(
      String name,
      Job record,
      List<JobVersion> versions,
      IntTrie<Slot> slots,
      @Nullable JobSummary storedSummary) {
    this(
        name,
        record,
        versions,
        slots,
        storedSummary,
        VolumeIndex.indexSlots(slots),
        new JobChecksum(
            Digests.hashDefinition(name, record, versions), Digests.hashSlots(name, slots)));
  }

  public static JobState createEmpty(String name) {
    return new JobState(
        name, Job.getDefaultInstance(), List.of(), IntTrie.empty(), JobSummary.EMPTY);
  }

  /** Returns whether the job exists for users. If it does, {@link #getSpec} succeeds. */
  public boolean isVisible() {
    return !record.getPurged() && findVersion(record.getVersion()) != null;
  }

  public boolean hasVolumes() {
    return volumes.size() > 0;
  }

  public JobVersion getCurrentVersion() {
    return Objects.requireNonNull(findVersion(record.getVersion()), name);
  }

  /** Returns the packed spec; see {@link ClusterState#unpackSpec}. */
  public JobSpec getSpec() {
    return getCurrentVersion().getSpec();
  }

  /** Returns the token that last changed the job, whose flow pays for it, or an empty string. */
  public String getTokenName() {
    for (int index = versions.size() - 1; index >= 0; index--) {
      if (!versions.get(index).getTokenName().isEmpty()) {
        return versions.get(index).getTokenName();
      }
    }
    return "";
  }

  public @Nullable JobVersion findVersion(long version) {
    for (int index = versions.size() - 1; index >= 0; index--) {
      if (versions.get(index).getVersion() == version) {
        return versions.get(index);
      }
    }
    return null;
  }

  /** Returns {@link #versions} without those of a purged job of this name. */
  public List<JobVersion> getHistory() {
    int index = 0;
    while (index < versions.size() && versions.get(index).getVersion() < 0) {
      index++;
    }
    return index == 0 ? versions : versions.subList(index, versions.size());
  }

  /** Returns the newest version in {@link #getHistory} with {@code revision}. */
  public @Nullable JobVersion findRevision(long revision) {
    JobVersion version = findTaskVersion(revision);
    return version == null || version.getVersion() < 0 ? null : version;
  }

  /** Like {@link #findRevision}, but also for a stopping task of a purged job of this name. */
  public @Nullable JobVersion findTaskVersion(long revision) {
    for (int index = versions.size() - 1; index >= 0; index--) {
      if (versions.get(index).getRevision() == revision) {
        return versions.get(index);
      }
    }
    return null;
  }

  /** Returns the stable version, or without one the fallback version of an unpromoted rollout. */
  public @Nullable JobVersion findStableOrFallbackVersion() {
    JobVersion stable = findVersion(record.getStableVersion());
    long fallbackRevision = record.getRollout().getFallbackRevision();
    return stable != null || fallbackRevision == 0 || record.getRollout().getPromoted()
        ? stable
        : findRevision(fallbackRevision);
  }

  public JobSummary getSummary() {
    return storedSummary == null ? JobSummary.countSlots(slots) : storedSummary;
  }

  public JobState withSummary(@Nullable JobSummary summary) {
    return new JobState(name, record, versions, slots, summary, volumes, checksum);
  }

  /** Returns whether the record and the versions are as written. Only for a committed state. */
  public boolean hasIntactDefinition() {
    return Digests.hashDefinition(name, record, versions) == checksum.definitionSum;
  }

  /** Like {@link #hasIntactDefinition}, for the slots. */
  public boolean hasIntactSlots() {
    return Digests.hashSlots(name, slots) == checksum.slotSum;
  }
}
