package dev.tiller.core.controller;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.scheduler.Ranks;
import dev.tiller.core.state.JobState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates, updates and removes the {@link WaitingJob} of each job as its request changes. */
final class WaitingJobs {
  private final Tip tip;
  private final EvaluationDispatcher dispatcher;
  private final SearchTimers timers;
  private final BlockedJobs blockedJobs;
  private final Holds holds;
  private final Map<String, WaitingJob> jobsByName = new HashMap<>();
  private final Map<String, JobSpec> systemSpecsByName = new HashMap<>();
  private final Set<WaitingJob> jobsWithBlockedTasks = new HashSet<>();
  private long lastWaitingSinceMicros;

  WaitingJobs(
      Tip tip,
      EvaluationDispatcher dispatcher,
      SearchTimers timers,
      BlockedJobs blockedJobs,
      Holds holds) {
    this.tip = tip;
    this.dispatcher = dispatcher;
    this.timers = timers;
    this.blockedJobs = blockedJobs;
    this.holds = holds;
  }

  @Nullable WaitingJob findJob(String jobName) {
    return jobsByName.get(jobName);
  }

  int getBlockedCount() {
    return jobsWithBlockedTasks.size();
  }

  void updateBlockedCount(WaitingJob job) {
    if (job.position != null && job.getTaskCount() > 0) {
      jobsWithBlockedTasks.add(job);
    } else if (!jobsWithBlockedTasks.isEmpty()) {
      jobsWithBlockedTasks.remove(job);
    }
  }

  /**
   * Returns {@link Ranks#NOT_WAITING} if neither this leader nor an earlier one has seen it wait.
   */
  long findWaitingSinceMicros(JobState job) {
    WaitingJob waiting = jobsByName.get(job.name());
    if (waiting != null) {
      return Ranks.getWaitingSinceMicros(waiting.rank);
    }
    return job.job().getWaitingSinceUs() == 0 || job.job().getBlockedReason().isEmpty()
        ? Ranks.NOT_WAITING
        : job.job().getWaitingSinceUs();
  }

  /** Returns whether the job has no waiting slots, and its request must follow this change. */
  @SuppressWarnings("ReferenceEquality")
  boolean setSystemJob(String jobName, @Nullable JobSpec spec) {
    JobSpec old =
        spec == null ? systemSpecsByName.remove(jobName) : systemSpecsByName.put(jobName, spec);
    if (old == spec) {
      return false;
    }
    WaitingJob job = jobsByName.get(jobName);
    return job == null || job.getTaskCount() == 0;
  }

  /**
   * Returns null if the job no longer waits. It sets {@link WaitingJob#needsAnotherSearch} if a
   * planner must see the new request.
   */
  @Nullable WaitingJob updateRequest(String jobName, @Nullable WorkerRequest newRequest) {
    WorkerRequest request = newRequest == null ? findStandingRequest(jobName) : newRequest;
    WaitingJob job = jobsByName.get(jobName);
    if (job != null && request != null && job.hasSameNeeds(request.spec())) {
      changeRequest(job, request);
      return job;
    }
    WaitingJob replacement = request == null ? null : createJob(request, job == null);
    if (job != null) {
      removeJob(job);
    }
    if (replacement != null) {
      jobsByName.put(jobName, replacement);
    }
    return replacement;
  }

  /** A system job wants every worker that joins, even while none of its slots waits. */
  private @Nullable WorkerRequest findStandingRequest(String jobName) {
    JobSpec spec = systemSpecsByName.get(jobName);
    return spec == null
        ? null
        : new WorkerRequest(jobName, spec, 0, List.of(), List.of(), false, _ -> false);
  }

  private WaitingJob createJob(WorkerRequest request, boolean isNew) {
    JobState state = tip.getState().findJob(request.jobName());
    long sinceMicros = state == null ? Ranks.NOT_WAITING : findWaitingSinceMicros(state);
    boolean hasWaited = sinceMicros != Ranks.NOT_WAITING;
    if (!hasWaited) {
      // Distinct times keep the order of the jobs that arrive in one millisecond.
      sinceMicros = Math.max(tip.getWallMillis() * 1000, lastWaitingSinceMicros + 1);
    }
    lastWaitingSinceMicros = Math.max(lastWaitingSinceMicros, sinceMicros);
    WaitingJob job = new WaitingJob(request, sinceMicros, tip.getNowNanos());
    job.needsAnotherSearch = true;
    job.isRecovered = isNew && hasWaited;
    return job;
  }

  private void changeRequest(WaitingJob job, WorkerRequest request) {
    int oldTaskCount = job.getTaskCount();
    if (!request.failedWorkerIds().equals(job.request.failedWorkerIds())) {
      job.failedWorkerIds.addAll(request.failedWorkerIds());
      job.needsAnotherSearch = true;
    }
    job.request = request;
    job.peakTaskCount =
        request.taskCount() == 0 ? 0 : Math.max(job.peakTaskCount, request.taskCount());
    updateBlockedCount(job);
    if (request.taskCount() == 0) {
      if (oldTaskCount > 0) {
        holds.releaseJob(job);
      }
      return;
    }
    JobState state = job.evaluationId == 0 && job.position != null ? findState(job) : null;
    boolean lacksReason =
        state != null
            && state.job().getBlockedReason().isEmpty()
            && (job.timer == null || job.timer.isPeriodic());
    job.needsAnotherSearch |= request.taskCount() > oldTaskCount || lacksReason;
  }

  private @Nullable JobState findState(WaitingJob job) {
    return tip.getState().findJob(job.name);
  }

  private void removeJob(WaitingJob job) {
    jobsByName.remove(job.name);
    dispatcher.cancelEvaluation(job.evaluationId);
    job.evaluationId = 0;
    timers.cancelTimer(job);
    blockedJobs.removeJob(job);
    updateBlockedCount(job);
    holds.releaseJob(job);
  }
}
