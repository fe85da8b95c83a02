package dev.tiller.core.placement;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.placement.reservation.ReservationLedger;
import dev.tiller.core.placement.search.Searches;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.JobState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Creates, updates and removes a {@link WaitingJob} for each request. Those of a job share a rank.
 */
public final class WaitingJobs {
  private final ProposedState proposed;
  private final Searches searches;
  private final BlockedJobs blockedJobs;
  private final ReservationLedger ledger;
  private final long termStartMillis;
  private final Map<String, List<WaitingJob>> jobsByName = new HashMap<>();
  private final Map<String, JobSpec> systemSpecsByName = new HashMap<>();
  private final SetMultimap<String, WaitingJob> jobsWithBlockedTasks = HashMultimap.create();
  private long lastWaitingSinceMicros;
  private long lastId;

  WaitingJobs(
      ProposedState proposed,
      Searches searches,
      BlockedJobs blockedJobs,
      ReservationLedger ledger) {
    this.proposed = proposed;
    this.searches = searches;
    this.ledger = ledger;
    this.termStartMillis = proposed.getWallMillis();
    this.blockedJobs = blockedJobs;
  }

  /** Returns one element for each of the job's requests, in their order. */
  public List<WaitingJob> listJobs(String jobName) {
    return jobsByName.getOrDefault(jobName, List.of());
  }

  /** Returns the element of the job's first request. */
  public @Nullable WaitingJob findJob(String jobName) {
    List<WaitingJob> jobs = jobsByName.get(jobName);
    return jobs == null ? null : jobs.getFirst();
  }

  /** Returns the first of the job's elements that {@code preferred} accepts, or else its first. */
  @Nullable WaitingJob findJob(String jobName, Predicate<WaitingJob> preferred) {
    List<WaitingJob> jobs = listJobs(jobName);
    return jobs.size() < 2
        ? findJob(jobName)
        : jobs.stream().filter(preferred).findFirst().orElse(jobs.getFirst());
  }

  boolean hasSystemJobs() {
    return !systemSpecsByName.isEmpty();
  }

  boolean isSystemJob(String jobName) {
    return systemSpecsByName.containsKey(jobName);
  }

  int getBlockedCount() {
    return jobsWithBlockedTasks.keySet().size();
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
      boolean isPlacing = (!job.isBlocked() || ledger.gangs.isWoken(job)) && !job.hasSearchError;
      ledger.claims.setClaim(job, isPlacing ? countWaitingTasks(job.name, vacancyCount) : 0);
    }
  }

  /** The reconciler may not have visited the slots that have no record yet. */
  private int countWaitingTasks(String jobName, int vacancyCount) {
    JobState state = proposed.getState().findVisibleJob(jobName);
    return state == null
        ? 0
        : Math.max(
            vacancyCount, JobSpecs.countConcurrentSlots(state.getSpec()) - state.slots().size());
  }

  /** See {@link PlacementRequests#announceRequest}. */
  void announceRequest(String jobName, JobSpec spec, int vacancyCount) {
    WaitingJob job = findJob(jobName);
    if (job != null && job.isSystemJob) {
      ledger.claims.setClaim(job, 1);
    } else if (countWaitingTasks(jobName, vacancyCount) > WaitingJob.BULK_TASK_COUNT) {
      // A job that an earlier leader found blocked stays so, in all likelihood.
      if (job == null && findWaitingSinceMicros(jobName) == Ranks.NOT_WAITING) {
        job = createJob(createEmptyRequest(jobName, spec), assignWaitingSinceMicros(jobName));
        jobsByName.put(jobName, List.of(job));
      }
      if (job != null) {
        updateLargeClaim(job, vacancyCount);
      }
    }
  }

  private void updateBlockedCount(WaitingJob job) {
    if (job.isBlocked() && job.getTaskCount() > 0) {
      jobsWithBlockedTasks.put(job.name, job);
    } else if (!jobsWithBlockedTasks.isEmpty()) {
      jobsWithBlockedTasks.remove(job.name, job);
    }
  }

  /**
   * Returns {@link Ranks#NOT_WAITING} if neither this leader nor an earlier one has seen it wait.
   */
  long findWaitingSinceMicros(JobState job) {
    WaitingJob waiting = findJob(job.name());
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
    WaitingJob job = findJob(jobName);
    return job == null || job.getTaskCount() == 0;
  }

  /** Starts a search for each request that a planner must see, and returns the job's elements. */
  List<WaitingJob> updateRequests(String jobName, List<WorkerRequest> newRequests) {
    List<WorkerRequest> requests =
        newRequests.isEmpty() ? listStandingRequests(jobName) : newRequests;
    List<WaitingJob> oldJobs = listJobs(jobName);
    if (requests.isEmpty()) {
      jobsByName.remove(jobName);
      oldJobs.forEach(this::removeJob);
      return List.of();
    }
    boolean wasBlockedEarlier =
        oldJobs.isEmpty() && findWaitingSinceMicros(jobName) != Ranks.NOT_WAITING;
    long sinceMicros = assignWaitingSinceMicros(jobName);
    List<WaitingJob> jobs = new ArrayList<>(requests.size());
    for (WorkerRequest request : requests) {
      WaitingJob job = findSameNeeds(oldJobs, request, jobs);
      jobs.add(job == null ? createJob(request, sinceMicros) : job);
    }
    jobsByName.put(jobName, jobs);
    for (WaitingJob job : oldJobs) {
      if (!jobs.contains(job)) {
        removeJob(job);
      }
    }
    for (int index = 0; index < jobs.size(); index++) {
      WaitingJob job = jobs.get(index);
      if (oldJobs.contains(job)) {
        changeRequest(job, requests.get(index));
        continue;
      } else if (!wasBlockedEarlier) {
        updateIndexes(job);
      }
      job.requestIndex = jobs.size() == 1 ? 0 : 1 - jobs.get(1 - index).requestIndex;
      searches.startSearch(job, /* mayWait= */ wasBlockedEarlier);
    }
    return jobs;
  }

  /** If both elements have the needs of {@code request}, it keeps the one of its revision. */
  private static @Nullable WaitingJob findSameNeeds(
      List<WaitingJob> jobs, WorkerRequest request, List<WaitingJob> usedJobs) {
    WaitingJob found = null;
    for (WaitingJob job : jobs) {
      if (!usedJobs.contains(job)
          && job.hasSameNeeds(request.spec())
          && (found == null || job.request.revision() == request.revision())) {
        found = job;
      }
    }
    return found;
  }

  /** A system job wants every worker that joins, even while none of its slots waits. */
  private List<WorkerRequest> listStandingRequests(String jobName) {
    JobSpec spec = systemSpecsByName.get(jobName);
    return spec == null ? List.of() : List.of(createEmptyRequest(jobName, spec));
  }

  private static WorkerRequest createEmptyRequest(String jobName, JobSpec spec) {
    return new WorkerRequest(
        jobName, 0, spec, 0, List.of(), List.of(), false, false, _ -> false, null, "");
  }

  private WaitingJob createJob(WorkerRequest request, long waitingSinceMicros) {
    return new WaitingJob(++lastId, request, waitingSinceMicros, proposed.getNowNanos());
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
      ledger.releaseJob(job);
    }
    if (hasNewFailures || request.taskCount() > oldTaskCount || lacksReason(job)) {
      searches.renewSearch(job);
    }
  }

  /** A job has one blocked reason, which two requests would overwrite in turn. */
  boolean givesReason(WaitingJob job) {
    return job.equals(findJob(job.name));
  }

  /** Returns whether the job is blocked without a recorded reason, and no search will give one. */
  private boolean lacksReason(WaitingJob job) {
    if (job.awaitsSearch() || !job.isBlocked() || job.getTaskCount() == 0 || !givesReason(job)) {
      return false;
    }
    JobState state = proposed.getState().findJob(job.name);
    return state != null && state.record().getBlockedReason().isEmpty();
  }

  private void removeJob(WaitingJob job) {
    searches.cancelSearch(job);
    blockedJobs.removeJob(job);
    updateBlockedCount(job);
    ledger.removeJob(job);
  }
}
