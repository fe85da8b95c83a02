package dev.tiller.core.placement;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.placement.reservation.Claims;
import dev.tiller.core.placement.reservation.Holds;
import dev.tiller.core.placement.search.Searches;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.JobState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates, updates and removes the {@link WaitingJob} of each job as its request changes. */
public final class WaitingJobs {
  private final ProposedState proposed;
  private final Searches searches;
  private final BlockedJobs blockedJobs;
  private final Holds holds;
  private final Claims claims;
  private final long termStartMillis;
  private final Map<String, WaitingJob> jobsByName = new HashMap<>();
  private final Map<String, JobSpec> systemSpecsByName = new HashMap<>();
  private final Set<WaitingJob> jobsWithBlockedTasks = new HashSet<>();
  private long lastWaitingSinceMicros;

  WaitingJobs(
      ProposedState proposed,
      Searches searches,
      BlockedJobs blockedJobs,
      Holds holds,
      Claims claims) {
    this.proposed = proposed;
    this.searches = searches;
    this.claims = claims;
    this.termStartMillis = proposed.getWallMillis();
    this.blockedJobs = blockedJobs;
    this.holds = holds;
  }

  public @Nullable WaitingJob findJob(String jobName) {
    return jobsByName.get(jobName);
  }

  boolean hasSystemJobs() {
    return !systemSpecsByName.isEmpty();
  }

  boolean isSystemJob(String jobName) {
    return systemSpecsByName.containsKey(jobName);
  }

  int getBlockedCount() {
    return jobsWithBlockedTasks.size();
  }

  /** Call it when the job's count of tasks has changed, or a plan of it has been applied. */
  void updateIndexes(WaitingJob job) {
    updateBlockedCount(job);
    if (job.claim != null || job.getTaskCount() > WaitingJob.BULK_TASK_COUNT) {
      updateLargeClaim(job, job.getTaskCount());
    }
  }

  /** A blocked job needs no claim: it is offered capacity in its turn. */
  private void updateLargeClaim(WaitingJob job, int vacancyCount) {
    if (!job.isSystemJob) {
      boolean isPlacing = !job.isBlocked() && !job.hasSearchError;
      claims.setClaim(job, isPlacing ? countWaitingTasks(job.name, vacancyCount) : 0);
    }
  }

  /** The reconciler may not have visited the slots that have no record yet. */
  private int countWaitingTasks(String jobName, int vacancyCount) {
    JobState state = proposed.getState().findVisibleJob(jobName);
    return state == null
        ? 0
        : Math.max(vacancyCount, state.getSpec().getCount() - state.slots().size());
  }

  /** See {@link PlacementRequests#announceRequest}. */
  void announceRequest(String jobName, JobSpec spec, int vacancyCount) {
    WaitingJob job = jobsByName.get(jobName);
    if (job != null && job.isSystemJob) {
      claims.setClaim(job, 1);
    } else if (countWaitingTasks(jobName, vacancyCount) > WaitingJob.BULK_TASK_COUNT) {
      // A job that an earlier leader found blocked stays so, in all likelihood.
      if (job == null && findWaitingSinceMicros(jobName) == Ranks.NOT_WAITING) {
        job = createJob(createEmptyRequest(jobName, spec));
        jobsByName.put(jobName, job);
      }
      if (job != null) {
        updateLargeClaim(job, vacancyCount);
      }
    }
  }

  private void updateBlockedCount(WaitingJob job) {
    if (job.isBlocked() && job.getTaskCount() > 0) {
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
    return job.record().getWaitingSinceUs() == 0 || job.record().getBlockedReason().isEmpty()
        ? Ranks.NOT_WAITING
        : job.record().getWaitingSinceUs();
  }

  private long findWaitingSinceMicros(String jobName) {
    JobState state = proposed.getState().findJob(jobName);
    return state == null ? Ranks.NOT_WAITING : findWaitingSinceMicros(state);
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

  /** Starts a search if a planner must see the new request. Returns null if no slot waits. */
  @Nullable WaitingJob updateRequest(String jobName, @Nullable WorkerRequest newRequest) {
    WorkerRequest request = newRequest == null ? findStandingRequest(jobName) : newRequest;
    WaitingJob job = jobsByName.get(jobName);
    if (job != null && request != null && job.hasSameNeeds(request.spec())) {
      changeRequest(job, request);
      return job;
    }
    WaitingJob replacement = request == null ? null : createJob(request);
    if (job != null) {
      removeJob(job);
    }
    if (replacement != null) {
      boolean wasBlockedEarlier =
          job == null && findWaitingSinceMicros(jobName) != Ranks.NOT_WAITING;
      jobsByName.put(jobName, replacement);
      if (!wasBlockedEarlier) {
        updateIndexes(replacement);
      }
      searches.startSearch(replacement, /* mayWait= */ wasBlockedEarlier);
    }
    return replacement;
  }

  /** A system job wants every worker that joins, even while none of its slots waits. */
  private @Nullable WorkerRequest findStandingRequest(String jobName) {
    JobSpec spec = systemSpecsByName.get(jobName);
    return spec == null ? null : createEmptyRequest(jobName, spec);
  }

  private static WorkerRequest createEmptyRequest(String jobName, JobSpec spec) {
    return new WorkerRequest(jobName, spec, 0, List.of(), List.of(), false, false, _ -> false, "");
  }

  private WaitingJob createJob(WorkerRequest request) {
    return new WaitingJob(
        request, assignWaitingSinceMicros(request.jobName()), proposed.getNowNanos());
  }

  long assignWaitingSinceMicros(String jobName) {
    long sinceMicros = findWaitingSinceMicros(jobName);
    if (sinceMicros == Ranks.NOT_WAITING) {
      sinceMicros = chooseWaitingSinceMicros(jobName);
    }
    lastWaitingSinceMicros = Math.max(lastWaitingSinceMicros, sinceMicros);
    return sinceMicros;
  }

  /** A large job that an earlier leader had not finished placing keeps its turn. */
  private long chooseWaitingSinceMicros(String jobName) {
    if (countWaitingTasks(jobName, 0) > WaitingJob.BULK_TASK_COUNT) {
      JobState state = Objects.requireNonNull(proposed.getState().findJob(jobName));
      long createdAtMillis = state.getCurrentVersion().getCreatedAtMs();
      if (createdAtMillis < termStartMillis) {
        return createdAtMillis * 1000;
      }
    }
    // Distinct times keep the order of the jobs that arrive in one millisecond.
    return Math.max(proposed.getWallMillis() * 1000, lastWaitingSinceMicros + 1);
  }

  private void changeRequest(WaitingJob job, WorkerRequest request) {
    int oldTaskCount = job.getTaskCount();
    boolean hasNewFailures = !request.failedWorkerIds().equals(job.request.failedWorkerIds());
    if (hasNewFailures) {
      job.failedWorkerIds.addAll(request.failedWorkerIds());
    }
    job.request = request;
    job.peakTaskCount =
        request.taskCount() == 0 ? 0 : Math.max(job.peakTaskCount, request.taskCount());
    updateIndexes(job);
    if (request.taskCount() == 0 && oldTaskCount > 0) {
      holds.releaseJob(job);
    }
    if (hasNewFailures || request.taskCount() > oldTaskCount || lacksReason(job)) {
      searches.renewSearch(job);
    }
  }

  /** Returns whether the job is blocked without a recorded reason, and no search will give one. */
  private boolean lacksReason(WaitingJob job) {
    if (job.awaitsSearch() || !job.isBlocked() || job.getTaskCount() == 0) {
      return false;
    }
    JobState state = proposed.getState().findJob(job.name);
    return state != null && state.record().getBlockedReason().isEmpty();
  }

  private void removeJob(WaitingJob job) {
    jobsByName.remove(job.name);
    searches.cancelSearch(job);
    blockedJobs.removeJob(job);
    updateBlockedCount(job);
    holds.releaseJob(job);
    claims.removeJob(job);
  }
}
