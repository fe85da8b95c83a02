package dev.tiller.core.model;

import com.google.common.hash.Hashing;
import org.jspecify.annotations.Nullable;

/** Functions on job specs. */
public final class JobSpecs {
  /** Separates a template's name from the suffix of its child. */
  public static final char CHILD_SEPARATOR = '@';

  /** Bounds the one step and the one transaction that place a gang. */
  public static final int MAX_GANG_SIZE = 1024;

  private JobSpecs() {}

  /** Returns whether the job launches children instead of running tasks. */
  public static boolean isTemplate(JobSpec spec) {
    return spec.hasSchedule() || spec.hasParameters();
  }

  /** Returns how many of the slots below {@code count} may have a task at one time. */
  public static int countConcurrentSlots(JobSpec spec) {
    return spec.getParallelism() == 0
        ? spec.getCount()
        : Math.min(spec.getCount(), spec.getParallelism());
  }

  /** Returns the template that launched the job {@code name}, or null if it is no child. */
  public static @Nullable String findTemplateName(String name) {
    int separatorIndex = name.indexOf(CHILD_SEPARATOR);
    return separatorIndex < 0 ? null : name.substring(0, separatorIndex);
  }

  /**
   * Returns whether the task needs secrets or rendered templates. {@code task} must be unpacked.
   */
  public static boolean hasInputs(TaskTemplate task) {
    for (int index = 0; index < task.getFilesCount(); index++) {
      if (task.getFiles(index).getTemplate()) {
        return true;
      }
    }
    return task.getSecretsCount() > 0 || !task.getRegistrySecret().isEmpty();
  }

  /**
   * Returns the placement against which workers are matched. The namespace is not in the stored
   * one, since that would change the revision of existing jobs.
   */
  public static Placement getEffectivePlacement(JobSpec spec) {
    Placement placement = spec.getPlacement();
    for (int index = 0; index < spec.getTask().getVolumesCount(); index++) {
      if (spec.getTask().getVolumes(index).hasHostVolume()) {
        return placement.toBuilder()
            .setHostVolumeNamespace(Namespaces.getNamespace(spec.getName()))
            .build();
      }
    }
    return placement;
  }

  /** Returns what {@code depends_on} adds to the revision of a batch job; 0 if it is empty. */
  public static long hashDependencies(JobSpec spec) {
    long sum = 0;
    for (String name : spec.getDependsOnList()) {
      sum += Hashing.farmHashFingerprint64().hashUnencodedChars(name).asLong();
    }
    return sum;
  }

  /** Returns the value for {@code JobVersion.revision}, without {@link #hashDependencies}. */
  public static long computeRevision(JobSpec spec, long runId) {
    JobSpec replacingParts =
        JobSpec.newBuilder()
            .setType(spec.getType())
            .setTask(spec.getTask())
            .setPlacement(spec.getPlacement())
            .setGang(spec.getGang())
            .setRestartId(spec.getRestartId())
            .setOverridesImageStopSignal(spec.getOverridesImageStopSignal())
            .build();
    return Hashing.farmHashFingerprint64().hashBytes(replacingParts.toByteArray()).asLong() + runId;
  }
}
