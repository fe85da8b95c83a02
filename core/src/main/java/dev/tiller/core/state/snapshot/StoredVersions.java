package dev.tiller.core.state.snapshot;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.state.SpecPart;
import java.util.ArrayList;
import java.util.List;

/**
 * Converts a job's versions to and from their form in a snapshot of feature level 5, which has each
 * value of a {@link SpecPart} once. So the state's charge also bounds the size of a snapshot.
 */
final class StoredVersions {
  private StoredVersions() {}

  static List<JobVersion> omitRepeatedParts(List<JobVersion> versions) {
    if (versions.size() < 2) {
      return versions;
    }
    List<JobVersion> stored = new ArrayList<>(versions.size());
    stored.add(versions.getFirst());
    for (int index = 1; index < versions.size(); index++) {
      JobVersion version = versions.get(index);
      List<JobVersion> earlier = versions.subList(0, index);
      JobVersion.Builder builder = version.toBuilder();
      for (SpecPart<?> part : SpecPart.ALL) {
        int sourceIndex = part.findEqualValue(version.getSpec(), earlier);
        builder.addPartSourceDistances(sourceIndex < 0 ? 0 : index - sourceIndex);
        if (sourceIndex >= 0) {
          part.clearValue(builder.getSpecBuilder());
        }
      }
      stored.add(builder.build());
    }
    return stored;
  }

  /** Throws a {@link RuntimeException} for a distance that damage has put out of range. */
  static List<JobVersion> restoreParts(List<JobVersion> stored) {
    List<JobVersion> versions = new ArrayList<>(stored.size());
    for (JobVersion version : stored) {
      if (version.getPartSourceDistancesCount() == 0) {
        versions.add(version);
        continue;
      }
      JobVersion.Builder builder = version.toBuilder().clearPartSourceDistances();
      for (int partIndex = 0; partIndex < version.getPartSourceDistancesCount(); partIndex++) {
        int distance = version.getPartSourceDistances(partIndex);
        if (distance != 0) {
          JobSpec source = versions.get(versions.size() - distance).getSpec();
          SpecPart.ALL.get(partIndex).copyValue(source, builder.getSpecBuilder());
        }
      }
      versions.add(builder.build());
    }
    return versions;
  }
}
