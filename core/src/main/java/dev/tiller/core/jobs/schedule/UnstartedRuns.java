package dev.tiller.core.jobs.schedule;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a template's child that has never had a task fails, so that it holds up no further
 * launch. See journal/bug-N715-blocked-run-holds-up-the-schedule.md.
 */
final class UnstartedRuns {
  /** Below a day, so that the run of a daily schedule has failed by the next launch. */
  private static final Duration START_DEADLINE = Duration.ofHours(12);

  private UnstartedRuns() {}

  /** Returns why {@code child} must fail, or null if it may go on waiting or running. */
  static @Nullable String findFailureReason(
      ClusterState state, JobState template, JobState child, long nowMillis) {
    if (child.slots().size() > 0
        || child.record().getBlockedReason().isEmpty()
        || !child.record().getQuarantineReason().isEmpty()) {
      return null;
    }
    String suffix = "; it was blocked: " + child.record().getBlockedReason();
    if (hasOtherRequirements(state, template.getSpec(), child)) {
      return "it had not started, and its template's requirements have changed" + suffix;
    }
    return nowMillis - child.getCurrentVersion().getCreatedAtMs() >= START_DEADLINE.toMillis()
        ? "it did not start within %d hours%s".formatted(START_DEADLINE.toHours(), suffix)
        : null;
  }

  /** Returns whether a new child of {@code template} might start although {@code child} cannot. */
  private static boolean hasOtherRequirements(
      ClusterState state, JobSpec template, JobState child) {
    JobSpec spec = child.getSpec();
    if (!template.getDependsOnList().equals(spec.getDependsOnList())) {
      return true;
    }
    boolean awaitsCapacity = spec.getDependsOnCount() == 0 || child.record().getDependenciesMet();
    int maxPriority = state.getNamespaces().getMaxPriority(child.name());
    return awaitsCapacity
        && (Math.min(template.getPriority(), maxPriority) > spec.getPriority()
            || !template.getTask().getResources().equals(spec.getTask().getResources())
            || !JobSpecs.getEffectivePlacement(template)
                .equals(JobSpecs.getEffectivePlacement(spec)));
  }
}
