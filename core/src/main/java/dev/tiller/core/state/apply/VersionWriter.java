package dev.tiller.core.state.apply;

import dev.tiller.core.model.Content;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.SpecPart;
import dev.tiller.core.state.StateBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Writes the versions of one job, and collects what that changes in the rest of the state. */
public final class VersionWriter {
  /** The chunks that the write supplies. */
  public final List<Content> contents = new ArrayList<>();

  public long addedDigest;
  public long addedChargeBytes;

  private final long nameHash;
  private final PendingHashes hashes;
  private final List<JobVersion> versions;

  /** The change of the digest is {@link #addedDigest}, and what is added to {@code hashes}. */
  public VersionWriter(long nameHash, List<JobVersion> old, PendingHashes hashes) {
    this.hashes = hashes;
    this.nameHash = nameHash;
    this.versions = new ArrayList<>(old);
  }

  /** Returns the job's new versions. */
  public List<JobVersion> writeVersions(JobWrite write) {
    return writeVersions(write, write.getPutVersionsList());
  }

  /** The same, with {@code putVersions} in place of those of {@code write}. */
  public List<JobVersion> writeVersions(JobWrite write, List<JobVersion> putVersions) {
    contents.addAll(write.getPutContentsList());
    write.getDeletedVersionsList().forEach(this::removeVersion);
    for (JobVersion version : putVersions) {
      removeVersion(version.getVersion());
      addVersion(version);
    }
    if (write.getDeleteJob()) {
      List.copyOf(versions).forEach(version -> removeVersion(version.getVersion()));
    }
    versions.sort(Comparator.comparingLong(JobVersion::getVersion));
    return List.copyOf(versions);
  }

  /** A version of feature level 1 is packed here, and keeps its share of the digest. */
  private void addVersion(JobVersion version) {
    PackedSpec packed = PackedSpec.pack(version.getSpec());
    JobVersion stored = version;
    if (!packed.contents().isEmpty()) {
      long hash = Digests.hashVersion(nameHash, version);
      contents.addAll(packed.contents());
      stored = version.toBuilder().setSpec(packed.spec()).clearDigestOffset().build();
      stored =
          stored.toBuilder().setDigestOffset(hash - Digests.hashVersion(nameHash, stored)).build();
    }
    hashes.addReplacement(nameHash + Digests.VERSION_SEED, null, Digests.clearOffset(stored));
    addedDigest += stored.getDigestOffset();
    addedChargeBytes += StateBudget.chargeVersion(stored, versions);
    if (!versions.isEmpty() && stored.hasSpec()) {
      JobVersion.Builder shared = stored.toBuilder().setSpec(shareParts(stored.getSpec()));
      if (stored.getTokenName().equals(versions.getLast().getTokenName())) {
        shared.setTokenName(versions.getLast().getTokenName());
      }
      stored = shared.build();
    }
    versions.add(stored);
  }

  private void removeVersion(long number) {
    for (int index = 0; index < versions.size(); index++) {
      if (versions.get(index).getVersion() == number) {
        JobVersion removed = versions.remove(index);
        hashes.addReplacement(nameHash + Digests.VERSION_SEED, Digests.clearOffset(removed), null);
        addedDigest -= removed.getDigestOffset();
        addedChargeBytes -= StateBudget.chargeVersion(removed, versions);
        return;
      }
    }
  }

  /** Returns a spec that equals {@code spec}, and refers to the equal parts of the versions. */
  private JobSpec shareParts(JobSpec spec) {
    JobSpec other = versions.getLast().getSpec();
    JobSpec.Builder shared = spec.toBuilder();
    if (spec.getName().equals(other.getName())) {
      shared.setName(other.getName());
    }
    if (spec.hasTask()) {
      shared.setTask(shareParts(spec.getTask(), other.getTask()));
    }
    for (SpecPart<?> part : SpecPart.ALL) {
      int index = part.findEqualValue(spec, versions);
      if (index >= 0) {
        part.copyValue(versions.get(index).getSpec(), shared);
      }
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
