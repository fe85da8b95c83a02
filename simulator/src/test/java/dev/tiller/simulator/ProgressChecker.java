package dev.tiller.simulator;

import com.google.common.collect.Streams;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.EquivalentRevisions;
import dev.tiller.core.jobs.schedule.CronSchedule;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.NamedCount;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.scrub.Scrubber;
import dev.tiller.simulator.FallbackModel.Fallback;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Decides whether a cluster without faults has done everything that its jobs ask for. */
final class ProgressChecker {
  private final Cluster cluster;
  private ClusterState state;

  ProgressChecker(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the first unfinished step, or null. */
  String findProblem() {
    return findProblem(Long.MAX_VALUE);
  }

  /** Ignores the children of schedules that were due after {@code maxScheduledAtMillis}. */
  String findProblem(long maxScheduledAtMillis) {
    return findProblem(job -> job.record().getScheduledAtMs() <= maxScheduledAtMillis);
  }

  /** Ignores the children of schedules, and the jobs that may {@link #runsAttemptsInTurn}. */
  String findProblemBesideAttempts() {
    return findProblem(job ->
        job.record().getScheduledAtMs() == 0
            && !(job.isVisible()
                && hasLimitedAttempts(job)
                && Jobs.isFailing(state.unpackTemplate(job.getSpec().getTask()))));
  }

  private static boolean hasLimitedAttempts(JobState job) {
    return job.getSpec().getRestart().getMaxAttempts() > 0;
  }

  /** Ignores the jobs that fail {@code isChecked}. */
  String findProblem(Predicate<JobState> isChecked) {
    return findProblem(cluster.getState(), isChecked);
  }

  /** Takes {@code checkedState} for the cluster's. */
  String findProblem(ClusterState checkedState, Predicate<JobState> isChecked) {
    state = checkedState;
    if (cluster.clients.getRetryingCount() > 0) {
      return cluster.clients.getRetryingCount() + " writes have no answer";
    }
    return Stream.<Supplier<Stream<String>>>of(
            () -> cluster.machines.stream().map(this::checkMachine),
            () -> Streams.stream(state.getJobs()).filter(isChecked).map(this::checkJob),
            () -> cluster.servers.stream().map(this::checkServer),
            () -> Stream.ofNullable(cluster.operator.findProblem()),
            () -> cluster.servers.stream().map(ProgressChecker::checkRecords))
        .flatMap(Supplier::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private String checkServer(Server server) {
    if (!server.isServing()) {
      return server
          + " does not serve: "
          + (server.isUp() ? server.getNode().getStatus().unavailableReason() : "down");
    }
    ControllerCounters counters = server.getNode().getCounters().controller;
    long failureCount = counters.failedPartitionSteps.sum() + counters.failedJoins.sum();
    if (failureCount > 0 && !cluster.logChecker.isDamageExpected()) {
      throw new Violation("%s has had failureCount=%d in partitioned rounds", server, failureCount);
    }
    ClusterState local = server.getNode().getLocalState();
    return local.getDigest() == state.getDigest()
        ? null
        : server + " has another digest at sequence=" + local.getSequence();
  }

  private static String checkRecords(Server server) {
    Scrubber.Report report = new Scrubber().scrubState(server.getNode().getLocalState(), true);
    return report.hasDerivedDamage()
            || report.digestMismatch()
            || !report.damagedJobNames().isEmpty()
        ? server + " has damage: " + report
        : null;
  }

  private String checkMachine(Machine machine) {
    for (TaskChecker.Run run : cluster.tasks.getRunning(machine)) {
      JobState job = state.findJob(run.launch.getJobName());
      if (job == null
          || Slots.findTask(job.slots().get(run.launch.getSlotIndex()), run.launch.getTaskId())
              == null) {
        return run + " is not on record";
      }
    }
    if (!machine.hasAgent()) {
      return null;
    }
    WorkerState worker = state.findWorker(machine.info.getName());
    if (worker == null
        || findMachine(worker) == null
        || worker.worker().getStatus() != Worker.Status.READY) {
      return machine + " is not ready";
    }
    boolean overdue =
        worker.isDraining()
            && worker.worker().getDrainDeadlineAtMs() <= cluster.getWallMillis() + 60_000;
    return overdue && !worker.slots().isEmpty() ? machine + " is not drained" : null;
  }

  private Machine findMachine(WorkerState worker) {
    return cluster.machines.stream()
        .filter(machine ->
            machine.hasAgent() && machine.getIncarnation() == worker.worker().getIncarnation())
        .findFirst()
        .orElse(null);
  }

  private static boolean isQuarantined(JobState job) {
    return !job.record().getQuarantineReason().isEmpty();
  }

  private String checkJob(JobState job) {
    String problem = isQuarantined(job) ? findUnsignaledStop(job) : findJobProblem(job);
    return problem == null
        ? null
        : "job=%s %s; record={%s} slots=%s"
            .formatted(
                job.name(),
                problem,
                CommittedLog.formatMessage(job.record()),
                job.slots().toList().stream().map(CommittedLog::formatMessage).toList());
  }

  /** A quarantine starts no change, but must not suspend a stop that others wait for. */
  private static String findUnsignaledStop(JobState job) {
    return job.slots().toList().stream()
            .flatMap(slot -> Slots.getLiveTasks(slot).stream())
            .anyMatch(task -> task.getShutdownDelayMs() > 0)
        ? "is quarantined, and a shutdown_delay has not ended"
        : null;
  }

  private String findJobProblem(JobState job) {
    if (!job.isVisible()) {
      return "is neither deleted nor repaired";
    }
    JobSpec spec = job.getSpec();
    boolean hasLiveTask = false;
    for (Slot slot : job.slots().toList()) {
      for (Task task : Slots.getLiveTasks(slot)) {
        hasLiveTask = true;
        String problem = checkTask(job, slot, task);
        if (problem != null) {
          return "has taskId=%d, which %s".formatted(task.getId(), problem);
        }
      }
    }
    if (job.record().getStopped() || JobSpecs.isTemplate(spec) || spec.getType() == JobType.BATCH) {
      if (hasLiveTask) {
        return "still has a task";
      }
      if (job.record().getStopped() || job.record().getFailed()) {
        return job.record().getFinishedAtMs() == 0 ? "is not finished" : null;
      }
    }
    if (JobSpecs.isTemplate(spec)) {
      return checkSchedule(job);
    }
    if (spec.getDependsOnCount() > 0 && !job.record().getDependenciesMet()) {
      return spec.getDependsOnList().stream().allMatch(this::isFinished)
              && job.record().getAwaitedChildrenList().stream()
                  .allMatch(name -> state.findVisibleJob(name) == null || isFinished(name))
          ? "waits for finished jobs"
          : null;
    }
    return spec.getGang() ? checkGang(job) : checkSlots(job);
  }

  /** A gang runs whole, has ended, or lacks the room for one of its tasks. */
  private String checkGang(JobState job) {
    JobSpec spec = job.getSpec();
    long revision = job.getCurrentVersion().getRevision();
    List<Slot> slots = job.slots().toList();
    long liveCount = slots.stream().filter(Slot::hasTask).count();
    if (slots.stream()
        .anyMatch(slot -> slot.hasTask() && slot.getTask().getRevision() != revision)) {
      return "is a gang with an outdated task";
    } else if (liveCount != 0 && liveCount != spec.getCount()) {
      return "is a partial gang";
    }
    boolean hasEnded =
        spec.getType() == JobType.BATCH
            ? job.record().getFinishedAtMs() != 0
            : slots.stream()
                .anyMatch(slot ->
                    slot.getIndex() < spec.getCount()
                        && slot.getLastEnd().getRevision() == revision
                        && hasEnded(job, slot));
    if (liveCount < spec.getCount() && !hasEnded) {
      if (countFits(spec) >= spec.getCount() && hasSeats(job, spec)) {
        return "is a gang that waits, although it fits";
      } else if (job.record().getBlockedReason().isEmpty()) {
        return "is blocked without a reason";
      }
    }
    return job.record().hasRollout()
            && job.record().getRollout().getStatus() == Rollout.Status.RUNNING
        ? "has a running rollout"
        : null;
  }

  private int countFits(JobSpec spec) {
    int fitCount = 0;
    for (WorkerState worker : state.getWorkers().toList()) {
      if (!isEligible(worker, spec)) {
        continue;
      }
      List<Resources> requests = new ArrayList<>(cluster.tasks.getRequests(findMachine(worker)));
      int maxCount = Placements.requiresDistinctHosts(spec) ? 1 : spec.getCount();
      for (int count = 0; count < maxCount; count++) {
        requests.add(spec.getTask().getResources());
        fitCount += Placements.hasCapacity(worker.info(), requests) ? 1 : 0;
      }
    }
    return fitCount;
  }

  private boolean isFinished(String jobName) {
    JobState job = state.findVisibleJob(jobName);
    return job != null
        && job.record().getFinishedAtMs() != 0
        && (!JobSpecs.isTemplate(job.getSpec())
            || job.record().getLastChild().isEmpty()
            || isFinished(job.record().getLastChild()));
  }

  private String checkTask(JobState job, Slot slot, Task task) {
    TaskChecker.Run run = cluster.tasks.findRun(task.getId());
    if (run == null || !run.isRunning() || Slots.isStopping(task) || !task.getHealthy()) {
      return "is not running and healthy";
    }
    if (Jobs.isFailing(run.launch.getTemplate())) {
      return "has yet to fail";
    }
    if (job.getSpec().getType() != JobType.SYSTEM && slot.getIndex() >= job.getSpec().getCount()) {
      return task.getExtra() && (lacksTasks(job) || isExtraCanary(job, slot))
          ? null
          : "is beyond the count";
    }
    return task.getRevision() == job.getCurrentVersion().getRevision()
            || isRolloutHeld(job)
            || isBudgetSpent(job)
            || isDownloadFailing(job, slot, run.machine)
        ? null
        : "is outdated";
  }

  /** Where the old version starts no task, a canary awaits its promotion in an extra slot. */
  private boolean isExtraCanary(JobState job, Slot slot) {
    JobSpec spec = job.getSpec();
    return job.record().getRollout().getStatus() == Rollout.Status.AWAITING_PROMOTION
        && slot.getTask().getRevision() == job.getCurrentVersion().getRevision()
        && slot.getIndex() < spec.getCount() + spec.getUpdate().getMaxSurge()
        && !cluster.logChecker.fallbacks.listCandidates(job).stream()
            .allMatch(Fallback::startsTasks);
  }

  /** A task keeps running while no worker that it may use can download for the successor. */
  private static boolean isDownloadFailing(JobState job, Slot slot, Machine machine) {
    // RolloutChecker limits the outdated tasks beside which the rollout has succeeded.
    boolean wasPassed =
        job.record().getRollout().getStatus() == Rollout.Status.SUCCEEDED
            && slot.getDownload().getStatus() == SlotDownload.Status.FAILED;
    boolean isSystemJob = job.getSpec().getType() == JobType.SYSTEM;
    return job.getSpec().getTask().getArtifactsList().stream()
        .anyMatch(artifact ->
            (isSystemJob && artifact.getUrl().endsWith("fail=" + machine.info.getName()))
                || (wasPassed && artifact.getUrl().endsWith("fail=*")));
  }

  /**
   * Returns whether a job runs one of its limited attempts, which is bound to fail, while others
   * wait for capacity. No scheduler could overlap those attempts.
   */
  boolean runsAttemptsInTurn() {
    return cluster.machines.stream()
        .flatMap(machine -> cluster.tasks.getRunning(machine).stream())
        .filter(run -> Jobs.isFailing(run.launch.getTemplate()))
        .map(run -> state.findVisibleJob(run.launch.getJobName()))
        .anyMatch(job ->
            job != null
                && job.record().getScheduledAtMs() == 0
                && hasLimitedAttempts(job)
                && job.record().getWaitingSinceUs() != 0);
  }

  /** Returns whether the job needs all its tasks, extra ones included, to reach its count. */
  private static boolean lacksTasks(JobState job) {
    return job.slots().toList().stream().filter(Slot::hasTask).count() <= job.getSpec().getCount();
  }

  /**
   * A task whose worker was away when its rollout succeeded is updated later, within the budget
   * that slots without a task may have used up since. So is one that a scale-up adopted from an
   * extra slot. Until all extra slots of {@code max_surge} have a task, only they give a budget,
   * and the next one may fit on no worker.
   */
  private boolean isBudgetSpent(JobState job) {
    int maxParallel = job.getSpec().getUpdate().getMaxParallel();
    int count = job.getSpec().getCount();
    List<Slot> slots = job.slots().toList();
    long extraCount =
        slots.stream().filter(slot -> slot.hasTask() && slot.getIndex() >= count).count();
    long vacancyCount = count - (slots.stream().filter(Slot::hasTask).count() - extraCount);
    boolean awaitsSurge =
        extraCount < Math.min(count, job.getSpec().getUpdate().getMaxSurge())
            && (vacancyCount >= Math.max(1, extraCount)
                || (extraCount == 0 && isBlockedByCapacity(job)));
    // A system job has no count, and its slots without a record are exempt from the budget.
    long unavailableCount =
        job.getSpec().getType() == JobType.SYSTEM
            ? slots.stream().filter(slot -> !slot.hasTask()).count()
            : vacancyCount;
    return job.record().getRollout().getStatus() == Rollout.Status.SUCCEEDED
        && (awaitsSurge || (maxParallel > 0 && unavailableCount >= maxParallel));
  }

  private boolean isBlockedByCapacity(JobState job) {
    return !job.record().getBlockedReason().isEmpty()
        && !fitsAny(job, job.getSpec(), state.getWorkers().toList());
  }

  private static boolean isRolloutHeld(JobState job) {
    Rollout.Status status = job.record().getRollout().getStatus();
    return status == Rollout.Status.FAILED || status == Rollout.Status.AWAITING_PROMOTION;
  }

  private String checkSchedule(JobState job) {
    JobSpec spec = job.getSpec();
    boolean waits =
        spec.getSchedule().getOverlap() == Schedule.Overlap.WAIT
            && StreamSupport.stream(state.getJobs().spliterator(), false)
                .anyMatch(other ->
                    other.name().startsWith(job.name() + "@") && !isFinished(other.name()));
    return spec.hasSchedule()
            && !waits
            && CronSchedule.findNextLaunchMillis(
                    spec.getSchedule(), job.record().getLastLaunchAtMs())
                <= cluster.getWallMillis()
        ? "has a launch that is due"
        : null;
  }

  /** Where the fallback version is ambiguous, the slots must be complete for one candidate. */
  private String checkSlots(JobState job) {
    List<Fallback> candidates = cluster.logChecker.fallbacks.listCandidates(job);
    if (candidates.isEmpty()) {
      return checkSlots(job, null);
    }
    List<String> problems = candidates.stream().map(fallback -> checkSlots(job, fallback)).toList();
    return problems.stream().anyMatch(Objects::isNull) ? null : problems.getFirst();
  }

  private String checkSlots(JobState job, Fallback fallback) {
    JobSpec spec = job.getSpec();
    List<WorkerState> workers = state.getWorkers().toList();
    boolean system = spec.getType() == JobType.SYSTEM;
    List<Integer> indexes =
        system
            ? workers.stream()
                .filter(worker -> isEligible(worker, spec))
                .map(WorkerState::id)
                .toList()
            : IntStream.range(0, spec.getCount()).boxed().toList();
    boolean usesFallback =
        fallback != null
            && isRolloutHeld(job)
            && fallback.version().getRevision() != job.getCurrentVersion().getRevision();
    // A held system job also keeps the slots that only the fallback version asks for.
    Set<Integer> checkedIndexes = new TreeSet<>(indexes);
    if (system && usesFallback) {
      workers.forEach(worker -> checkedIndexes.add(worker.id()));
      job.slots().forEach(slot -> checkedIndexes.add(slot.getIndex()));
    }
    boolean blocked = false;
    for (int index : checkedIndexes) {
      Slot slot = job.slots().get(index);
      if (slot != null && (slot.hasTask() || hasEnded(job, slot))) {
        continue;
      }
      List<WorkerState> ownWorkers =
          system ? Stream.ofNullable(state.findWorker(index)).toList() : workers;
      boolean fits;
      if (!usesFallback || (indexes.contains(index) && keepsNewVersion(job, slot))) {
        fits = fitsAny(job, spec, ownWorkers);
      } else if (mayStartFallback(job, fallback, ownWorkers)) {
        fits = fitsAny(job, fallback.version().getSpec(), ownWorkers);
      } else {
        // Only a promotion that is still to come explains an empty slot by itself.
        blocked |=
            !fallback.startsTasks()
                && indexes.contains(index)
                && job.record().getRollout().getStatus() == Rollout.Status.FAILED;
        continue;
      }
      if (fits) {
        return "leaves slot=%d empty, although it fits".formatted(index);
      }
      blocked = true;
    }
    if (blocked && job.record().getBlockedReason().isEmpty()) {
      return "is blocked without a reason";
    }
    if (spec.getType() == JobType.BATCH) {
      return blocked || indexes.isEmpty() || job.record().getFinishedAtMs() != 0
          ? null
          : "is not finished";
    }
    return job.record().getRollout().getStatus() == Rollout.Status.RUNNING
            && !(system && awaitsWorker(job, fallback))
        ? "has a running rollout"
        : null;
  }

  /**
   * A system job's rollout has no deadline while all workers that it matches take no task, unless
   * another worker keeps an old one.
   */
  private boolean awaitsWorker(JobState job, Fallback fallback) {
    JobSpec spec = job.getSpec();
    List<WorkerState> workers = state.getWorkers().toList();
    return !job.record().getBlockedReason().isEmpty()
        && job.slots().toList().stream().noneMatch(Slot::hasTask)
        && workers.stream()
            .anyMatch(worker -> Placements.satisfiesConstraints(worker.info(), spec.getPlacement()))
        && workers.stream().noneMatch(worker -> isEligible(worker, spec))
        && (fallback == null
            || !fallback.startsTasks()
            || workers.stream()
                .noneMatch(worker -> isEligible(worker, fallback.version().getSpec())));
  }

  /** Returns whether the empty {@code slot} has run the version of a held rollout, and keeps it. */
  private static boolean keepsNewVersion(JobState job, Slot slot) {
    if (slot == null) {
      return false;
    }
    Rollout rollout = job.record().getRollout();
    long revision = job.getCurrentVersion().getRevision();
    boolean wasVacatedForAnotherVersion =
        slot.getLastEnd().getReason() == StopReason.UPDATED
            && slot.getDesiredRevision() != revision;
    return slot.getLastEnd().getRevision() == revision
        && !wasVacatedForAnotherVersion
        && (slot.getRestoredRolloutVersion() != rollout.getVersion() || slot.getFailureCount() > 0);
  }

  private boolean mayStartFallback(JobState job, Fallback fallback, List<WorkerState> ownWorkers) {
    return fallback.startsTasks()
        && (job.getSpec().getType() != JobType.SYSTEM
            || ownWorkers.stream()
                .anyMatch(worker -> isEligible(worker, fallback.version().getSpec())));
  }

  /** Returns whether the slot has completed, or has used up its attempts. */
  private static boolean hasEnded(JobState job, Slot slot) {
    JobSpec spec = job.getSpec();
    boolean completed =
        spec.getType() == JobType.BATCH && slot.getLastEnd().getReason() == StopReason.COMPLETED;
    int maxAttempts = spec.getRestart().getMaxAttempts();
    return (slot.getLastEnd().getRevision() == job.getCurrentVersion().getRevision()
            || (completed && EquivalentRevisions.isListed(job, slot.getLastEnd().getRevision()))
            || isRolloutHeld(job))
        && (completed || (maxAttempts > 0 && slot.getFailureCount() >= maxAttempts));
  }

  private boolean isEligible(WorkerState worker, JobSpec spec) {
    return findMachine(worker) != null
        && !worker.isDraining()
        && Placements.satisfiesConstraints(worker.info(), spec.getPlacement());
  }

  /** Each earlier job that waits for seats keeps those of its next start. */
  private boolean hasSeats(JobState job, JobSpec spec) {
    List<NamedCount> limits = state.getClusterInfo().getResourceLimitsList();
    int freeCount = (limits.isEmpty() ? 0 : Placements.SEAT_COUNT) - cluster.tasks.countUsedSeats();
    for (JobState other : state.getJobs()) {
      if (other.isVisible()
          && other.record().getBlockedReason().startsWith("it waits for")
          && FairnessChecker.goesBefore(other, job)) {
        freeCount -=
            other.versions().stream()
                .mapToInt(version -> countMinSeats(version.getSpec()))
                .max()
                .orElse(0);
      }
    }
    return Math.max(0, freeCount) >= countMinSeats(spec);
  }

  private static int countMinSeats(JobSpec spec) {
    return Placements.countSeats(spec.getTask().getResources())
        * (spec.getGang() ? spec.getCount() : 1);
  }

  private boolean fitsAny(JobState job, JobSpec spec, List<WorkerState> workers) {
    for (WorkerState worker : workers) {
      if (!isEligible(worker, spec) || !hasSeats(job, spec)) {
        continue;
      }
      Machine machine = findMachine(worker);
      List<Resources> requests = new ArrayList<>(cluster.tasks.getRequests(machine));
      requests.add(spec.getTask().getResources());
      boolean occupied =
          cluster.tasks.getRunning(machine).stream()
              .anyMatch(run -> run.launch.getJobName().equals(job.name()));
      if (Placements.hasCapacity(worker.info(), requests)
          && !(occupied && Placements.requiresDistinctHosts(spec))) {
        return true;
      }
    }
    return false;
  }
}
