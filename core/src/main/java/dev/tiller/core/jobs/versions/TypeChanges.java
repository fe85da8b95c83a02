package dev.tiller.core.jobs.versions;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.state.JobState;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A job's type and {@code gang} change only between two runs, so no rollout mixes them. */
public final class TypeChanges {
  private TypeChanges() {}

  /** Returns why {@code job} may not get {@code spec}, or null if it may. */
  public static @Nullable String findProblem(JobState job, JobSpec spec) {
    if (isLive(job) && job.getSpec().getGang() != spec.getGang()) {
      return "job=%s is live, so it cannot change to gang=%s; run `tiller job stop %1$s` first"
          .formatted(job.name(), spec.getGang());
    }
    JobType type = spec.getType();
    JobVersion last = job.findVersion(job.record().getVersion());
    if (last == null || last.getSpec().getType() == type) {
      return null;
    }
    JobType oldType = last.getSpec().getType();
    // A system job's slot indexes are worker ids, so its volumes and a service's do not correspond.
    if (job.hasVolumes() && (oldType == JobType.SYSTEM || type == JobType.SYSTEM)) {
      return ("job=%s has %d volumes, so its type cannot change to or from system; use another name,"
              + " or run `tiller job stop %1$s` and delete them with `tiller volume delete`")
          .formatted(job.name(), job.volumes().size());
    }
    return !isLive(job) || isStableType(job, type)
        ? null
        : "job=%s is live with type=%s, which cannot change to type=%s; run `tiller job stop %1$s` first"
            .formatted(job.name(), formatType(oldType), formatType(type));
  }

  /**
   * Returns whether {@code spec} begins a new run, because {@code job} has another type or {@code
   * gang}, and has finished or has lost its current version.
   */
  static boolean beginsRun(JobState job, JobSpec spec) {
    return !isLive(job)
        && !job.versions().isEmpty()
        && (job.versions().getLast().getSpec().getType() != spec.getType()
            || job.versions().getLast().getSpec().getGang() != spec.getGang());
  }

  private static boolean isLive(JobState job) {
    return job.isVisible() && !job.record().getStopped() && job.record().getFinishedAtMs() == 0;
  }

  /** A change of type that version 0.3.0 began can still be undone. */
  private static boolean isStableType(JobState job, JobType type) {
    JobVersion stable = job.findStableOrFallbackVersion();
    return stable != null && stable.getSpec().getType() == type;
  }

  private static String formatType(JobType type) {
    return type.name().toLowerCase(Locale.ROOT);
  }
}
