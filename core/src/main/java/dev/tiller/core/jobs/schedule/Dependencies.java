package dev.tiller.core.jobs.schedule;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.decision.BatchOutcomes;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates one job's {@code depends_on}. */
public final class Dependencies {
  private final ClusterState state;
  private final long nowMillis;
  private final JobState job;
  private final List<String> awaitedChildren = new ArrayList<>();
  private final List<String> watchedNames = new ArrayList<>();
  private @Nullable String waitReason;
  private @Nullable String failureReason;

  private Dependencies(ProposedState proposed, JobState job) {
    this.state = proposed.getState();
    this.nowMillis = proposed.getWallMillis();
    this.job = job;
  }

  /**
   * Records what {@code job} waits for, or that its dependencies are met, and queues it again for
   * when that changes.
   *
   * @return why the job must fail, in which case nothing was recorded; or null
   */
  public static @Nullable String checkDependencies(
      ProposedState proposed, JobQueue queue, JobState job) {
    var check = new Dependencies(proposed, job);
    job.getSpec().getDependsOnList().forEach(check::checkDependency);
    if (check.failureReason != null) {
      return check.failureReason;
    }
    Job.Builder record = job.record().toBuilder().clearAwaitedChildren();
    if (check.waitReason == null) {
      record.setDependenciesMet(true).clearBlockedReason();
      queue.markDirty(job.name());
    } else {
      record.addAllAwaitedChildren(check.awaitedChildren).setBlockedReason(check.waitReason);
      check.watchedNames.forEach(name -> queue.watchJob(name, job.name()));
    }
    if (!record.build().equals(job.record())) {
      proposed.commitTransaction(JobWrite.newBuilder().setName(job.name()).setJob(record));
    }
    return null;
  }

  private void checkDependency(String name) {
    watchedNames.add(name);
    JobState dependency = state.findVisibleJob(name);
    if (dependency != null) {
      awaitedChildren.add(name);
    }
    if (dependency == null && job.record().getAwaitedChildrenList().contains(name)) {
      failureReason = "dependency %s was purged".formatted(name);
    } else if (dependency == null) {
      if (!BatchOutcomes.hasCompletedInRelease(state, name, job)) {
        recordWait("waiting for job %s, which does not exist".formatted(name));
      }
    } else if (JobSpecs.isTemplate(dependency.getSpec())) {
      checkTemplate(dependency);
    } else if (dependency.getSpec().getType() != JobType.BATCH) {
      failureReason = "dependency %s is not a batch job".formatted(name);
    } else if (dependency.record().getStopped() || dependency.record().getFailed()) {
      failureReason = "dependency %s failed or was stopped".formatted(name);
    } else if (dependency.record().getFinishedAtMs() == 0) {
      recordWait("waiting for job %s to complete".formatted(name));
    }
  }

  private void checkTemplate(JobState template) {
    String childName = findAwaitedChild(template);
    if (childName == null) {
      Templates.Choice choice =
          Templates.chooseChild(state, template, job.record().getScheduledAtMs(), nowMillis);
      if (choice.skipReason() != null) {
        failureReason =
            "dependency %s has no run for this time: %s"
                .formatted(template.name(), choice.skipReason());
        return;
      }
      childName = choice.childName();
    }
    if (childName != null) {
      checkDependency(childName);
    } else if (template.record().getStopped()) {
      failureReason = "dependency %s failed or was stopped".formatted(template.name());
    } else {
      recordWait("waiting for job %s to launch".formatted(template.name()));
    }
  }

  /** Later launches do not replace a choice. */
  private @Nullable String findAwaitedChild(JobState template) {
    for (String name : job.record().getAwaitedChildrenList()) {
      if (template.name().equals(JobSpecs.findTemplateName(name))) {
        return name;
      }
    }
    return null;
  }

  private void recordWait(String reason) {
    if (waitReason == null) {
      waitReason = reason;
    }
  }
}
