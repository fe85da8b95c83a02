package dev.tiller.core.state;

import dev.tiller.core.model.Content;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.TaskTemplate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Writes the versions of one job, with their share of the digest, the charge and the contents. */
final class VersionWriter {
  private final ClusterState state;
  private final long nameHash;
  private final List<JobVersion> versions;

  private VersionWriter(ClusterState state, long nameHash, List<JobVersion> old) {
    this.state = state;
    this.nameHash = nameHash;
    this.versions = new ArrayList<>(old);
  }

  /** Changes {@code state}, which is private to the caller, and returns the job's new versions. */
  static List<JobVersion> writeVersions(
      ClusterState state, List<JobVersion> old, JobWrite write, long nameHash) {
    if (write.getPutVersionsCount() + write.getDeletedVersionsCount() == 0
        && !write.getDeleteJob()) {
      return old;
    }
    VersionWriter writer = new VersionWriter(state, nameHash, old);
    List<Content> contents = new ArrayList<>(write.getPutContentsList());
    write.getDeletedVersionsList().forEach(writer::removeVersion);
    for (JobVersion version : write.getPutVersionsList()) {
      writer.removeVersion(version.getVersion());
      writer.addVersion(version, contents);
    }
    if (write.getDeleteJob()) {
      List.copyOf(writer.versions).forEach(version -> writer.removeVersion(version.getVersion()));
    }
    writer.versions.sort(Comparator.comparingLong(JobVersion::getVersion));
    state.contents = state.contents.replaceVersions(old, writer.versions, contents);
    return List.copyOf(writer.versions);
  }

  /** A version of feature level 1 is packed here, and keeps its share of the digest. */
  private void addVersion(JobVersion version, List<Content> contents) {
    long hash = Digests.hashVersion(nameHash, version);
    PackedSpec packed = PackedSpec.pack(version.getSpec());
    JobVersion stored = version;
    if (!packed.contents().isEmpty()) {
      contents.addAll(packed.contents());
      stored = version.toBuilder().setSpec(packed.spec()).clearDigestOffset().build();
      stored =
          stored.toBuilder().setDigestOffset(hash - Digests.hashVersion(nameHash, stored)).build();
    }
    state.digest += hash;
    state.recordChargeBytes += StateBudget.chargeSpec(stored.getSpec());
    if (!versions.isEmpty()) {
      JobSpec shared = shareParts(stored.getSpec(), versions.getLast().getSpec());
      stored = stored.hasSpec() ? stored.toBuilder().setSpec(shared).build() : stored;
    }
    versions.add(stored);
  }

  private void removeVersion(long number) {
    for (int index = 0; index < versions.size(); index++) {
      if (versions.get(index).getVersion() == number) {
        JobVersion removed = versions.remove(index);
        state.digest -= Digests.hashVersion(nameHash, removed);
        state.recordChargeBytes -= StateBudget.chargeSpec(removed.getSpec());
        return;
      }
    }
  }

  /** Returns a spec that equals {@code spec}, and refers to the equal parts of {@code other}. */
  private static JobSpec shareParts(JobSpec spec, JobSpec other) {
    JobSpec.Builder shared = spec.toBuilder();
    if (spec.getName().equals(other.getName())) {
      shared.setName(other.getName());
    }
    if (spec.hasTask()) {
      shared.setTask(shareParts(spec.getTask(), other.getTask()));
    }
    if (spec.hasPlacement() && spec.getPlacement().equals(other.getPlacement())) {
      shared.setPlacement(other.getPlacement());
    }
    if (spec.hasUpdate() && spec.getUpdate().equals(other.getUpdate())) {
      shared.setUpdate(other.getUpdate());
    }
    if (spec.hasRestart() && spec.getRestart().equals(other.getRestart())) {
      shared.setRestart(other.getRestart());
    }
    return shared.build();
  }

  private static TaskTemplate shareParts(TaskTemplate task, TaskTemplate other) {
    if (task.equals(other)) {
      return other;
    }
    TaskTemplate.Builder shared = task.toBuilder();
    if (task.hasResources() && task.getResources().equals(other.getResources())) {
      shared.setResources(other.getResources());
    }
    if (task.hasHealthCheck() && task.getHealthCheck().equals(other.getHealthCheck())) {
      shared.setHealthCheck(other.getHealthCheck());
    }
    if (task.getStopSignal().equals(other.getStopSignal())) {
      shared.setStopSignal(other.getStopSignal());
    }
    return shared.build();
  }
}
