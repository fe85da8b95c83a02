package dev.tiller.server.metrics;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.client.model.JobStatus;
import dev.tiller.core.jobs.rollout.CrashLoops;
import dev.tiller.core.model.Worker;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.views.JobViews;

/** Counts the records of one state. */
final class StateCounts {
  final Multiset<Worker.Status> workersByStatus = EnumMultiset.create(Worker.Status.class);
  int faultyWorkerCount;
  int unresponsiveWorkerCount;
  int jobCount;
  int blockedJobCount;
  int quarantinedJobCount;
  int crashLoopingJobCount;
  int taskCount;

  StateCounts(ClusterState state) {
    state
        .getWorkers()
        .forEach(worker -> {
          workersByStatus.add(worker.worker().getStatus());
          faultyWorkerCount += Fit.isFaulty(worker) ? 1 : 0;
          unresponsiveWorkerCount += worker.isUnresponsive() ? 1 : 0;
          taskCount += worker.countLiveTasks();
        });
    for (JobState job : state.getJobs()) {
      jobCount += job.isVisible() ? 1 : 0;
      blockedJobCount +=
          job.isVisible()
                  && !job.record().getBlockedReason().isEmpty()
                  && JobViews.hasStatus(state, job, JobStatus.BLOCKED)
              ? 1
              : 0;
      quarantinedJobCount += job.record().getQuarantineReason().isEmpty() ? 0 : 1;
      crashLoopingJobCount += CrashLoops.isCrashLooping(job) ? 1 : 0;
    }
  }
}
