package dev.tiller.simulator;

import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.planner.HoldQueues;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Checks that a job which the leader has recorded as blocked gets the capacity that it needs at
 * once, and before the jobs that rank after it. It counts entries and not time, so neither a fault
 * nor the periodic search can hide a lost wake-up.
 *
 * <p>A large job is placed over many entries. While that advances, an entry that changes slots does
 * not count against that job, nor against the later jobs that wait for the capacity that it needs.
 */
final class FairnessChecker {
  private static final int MAX_WAKE_UP_ENTRY_COUNT = 3;

  /** Other bulk work, such as the stop of a large job, takes turns with the placements. */
  private static final int MAX_BULK_IDLE_ENTRY_COUNT = 8;

  /** After a hold, the jobs are planned one at a time. This bounds the turn of each. */
  private static final int MAX_RELEASE_ENTRY_COUNT = 8;

  private static final class BlockedJob {
    final Job record;

    /** A hold has blocked it, so it keeps its rank, but awaits a planner like a new job. */
    final boolean awaitsSearch;

    int fittingEntryCount;

    /** The entries in which it has fitted since a task of a large job was last placed. */
    int bulkIdleEntryCount;

    BlockedJob(Job record, boolean awaitsSearch) {
      this.record = record;
      this.awaitsSearch = awaitsSearch;
    }
  }

  private final Map<String, BlockedJob> blockedJobs = new TreeMap<>();

  private final LargeJobs largeJobs = new LargeJobs();
  private boolean entryChangesSlots;
  private boolean entryPlacesBulkTask;
  private boolean entryServesHeldJob;
  private int wakeUpCount;

  /** Returns how many tasks of blocked jobs have been placed. */
  int getWakeUpCount() {
    return wakeUpCount;
  }

  /** A new leader, or one whose entries were dropped, has yet to find its blocked jobs. */
  void beginEntry(Entry entry, ClusterState before) {
    entryChangesSlots = false;
    entryPlacesBulkTask = false;
    entryServesHeldJob = false;
    if (entry.getTerm() != before.getHead().getTerm()
        || entry.getSequence() != before.getSequence() + 1) {
      blockedJobs.clear();
    }
  }

  void forgetBlockedJobs() {
    blockedJobs.clear();
  }

  void checkWrite(JobWrite write, ClusterState before, ClusterState after, long sequence) {
    JobState job = before.findVisibleJob(write.getName());
    entryServesHeldJob |=
        job != null
            && job.record().getBlockedReason().contains("release-hold")
            && (write.hasJob() || write.getPutSlotsCount() > 0);
    entryPlacesBulkTask |=
        largeJobs.isLarge(write.getName())
            && write.getPutSlotsList().stream()
                .anyMatch(slot -> slot.getTask().getId() > before.getLastTaskId());
    largeJobs.recordWrite(write.getName(), after, sequence);
    entryChangesSlots |= write.getPutSlotsCount() + write.getDeletedSlotIndexesCount() > 0;
    for (Slot slot : write.getPutSlotsList()) {
      if (job != null
          && slot.getTask().getId() > before.getLastTaskId()
          && slot.getPredecessorsCount() == 0) {
        wakeUpCount += blockedJobs.containsKey(job.name()) ? 1 : 0;
        checkPlacement(before, job, slot.getTask());
      }
    }
    if (write.hasJob() || write.getDeleteJob()) {
      blockedJobs.remove(write.getName());
      Job record = write.getJob();
      if (job != null
          && !record.getFailed()
          && record.getWaitingSinceUs() != 0
          && !record.getBlockedReason().isEmpty()
          && !record.getBlockedReason().equals(job.record().getBlockedReason())
          && after.findVisibleJob(job.name()) != null
          && record.getVersion() == job.record().getVersion()) {
        blockedJobs.put(
            job.name(), new BlockedJob(record, before.getClusterInfo().getHoldMs() > 0));
      }
    }
  }

  private void checkPlacement(ClusterState state, JobState placed, Task task) {
    WorkerState worker = state.findWorker(task.getWorkerId());
    blockedJobs.forEach((name, blocked) -> {
      JobState waiting = state.findVisibleJob(name);
      if (waiting != null
          && goesBefore(waiting, placed)
          && fitsWorker(state, name, worker)
          && !haveOwnVictims(state, waiting, placed, worker)) {
        throw new Violation(
            "taskId=%d of job=%s overtakes job=%s on workerId=%d",
            task.getId(), placed.name(), name, worker.id());
      }
    });
  }

  /**
   * A job with victims elsewhere for all its tasks leaves to a later job what that has freed, and
   * so to any job that ranks between the two.
   */
  private static boolean haveOwnVictims(
      ClusterState state, JobState waiting, JobState placed, WorkerState worker) {
    int awaitedTaskCount =
        state.getWorkers().toList().stream()
            .filter(other -> other.id() != worker.id())
            .map(other -> HoldQueues.findPreemptionHold(other, waiting.name()))
            .mapToInt(hold -> hold == null ? 0 : hold.getAwaitedTaskCount())
            .sum();
    return awaitedTaskCount >= Math.max(1, LargeJobs.countVacancies(waiting))
        && HoldQueues.listHolds(worker).stream()
            .filter(hold -> hold.getAwaitedTaskCount() > 0)
            .map(hold -> state.findVisibleJob(hold.getJobName()))
            .anyMatch(holder ->
                holder != null
                    && (holder.name().equals(placed.name()) || goesBefore(placed, holder)));
  }

  static boolean goesBefore(JobState waiting, JobState placed) {
    if (waiting.getSpec().getPriority() != placed.getSpec().getPriority()) {
      return waiting.getSpec().getPriority() > placed.getSpec().getPriority();
    }
    boolean isSystemJob = waiting.getSpec().getType() == JobType.SYSTEM;
    if (isSystemJob != (placed.getSpec().getType() == JobType.SYSTEM)) {
      return isSystemJob;
    }
    return waiting.record().getWaitingSinceUs() < placed.record().getWaitingSinceUs();
  }

  void endEntry(ClusterState after) {
    List<WorkerState> workers = after.getWorkers().toList();
    blockedJobs.forEach((name, blocked) -> {
      List<WorkerState> fitting =
          workers.stream().filter(worker -> fitsWorker(after, name, worker)).toList();
      blocked.bulkIdleEntryCount =
          fitting.isEmpty() || entryPlacesBulkTask ? 0 : blocked.bulkIdleEntryCount + 1;
      if (fitting.isEmpty() || (blocked.awaitsSearch && entryServesHeldJob)) {
        blocked.fittingEntryCount = 0;
      } else if (!entryChangesSlots
          || blocked.bulkIdleEntryCount > MAX_BULK_IDLE_ENTRY_COUNT
          || !awaitsBulkWork(after, name, fitting)) {
        blocked.fittingEntryCount++;
      }
      if (blocked.fittingEntryCount
          > (blocked.awaitsSearch ? MAX_RELEASE_ENTRY_COUNT : MAX_WAKE_UP_ENTRY_COUNT)) {
        throw new Violation("job=%s stays blocked, although it fits", name);
      }
    });
  }

  private boolean awaitsBulkWork(ClusterState state, String jobName, List<WorkerState> fitting) {
    JobState job = state.findVisibleJob(jobName);
    List<JobState> earlierJobs = largeJobs.listJobsBefore(state, job);
    return largeJobs.isLarge(jobName)
        || fitting.stream().allMatch(worker -> isNeeded(state, earlierJobs, worker, job.getSpec()));
  }

  /**
   * Returns whether one of {@code earlierJobs} is blocked and is offered {@code worker} first, or
   * whether a task of {@code spec} there may leave too little for their claims.
   */
  private static boolean isNeeded(
      ClusterState state, List<JobState> earlierJobs, WorkerState worker, JobSpec spec) {
    double utilization = 0;
    for (JobState earlier : earlierJobs) {
      int fitCount = countFits(worker, earlier, Resources.getDefaultInstance());
      if (fitCount == 0) {
        continue;
      }
      if (!earlier.record().getBlockedReason().isEmpty()) {
        return true;
      }
      int totalFitCount =
          countFits(worker, earlier, spec.getTask().getResources())
              + state.getWorkers().toList().stream()
                  .filter(other -> other.id() != worker.id() && isUsable(other, earlier.name()))
                  .mapToInt(other -> countFits(other, earlier, Resources.getDefaultInstance()))
                  .sum();
      utilization += (double) LargeJobs.countVacancies(earlier) / totalFitCount;
    }
    return utilization > 1;
  }

  /** Considers only slots that have never had a task, for which nothing but capacity can lack. */
  private boolean fitsWorker(ClusterState state, String jobName, WorkerState worker) {
    BlockedJob blocked = blockedJobs.get(jobName);
    JobState job = state.findVisibleJob(jobName);
    Rollout rollout = blocked.record.getRollout();
    if (job == null
        // It may lack seats. ProgressChecker checks that it gets them.
        || Placements.countSeats(getVacancySpec(job).getTask().getResources()) > 0
        // Room on one worker is of no use to a gang. ProgressChecker checks that it starts.
        || job.getSpec().getGang()
        || state.getClusterInfo().getHoldMs() > 0
        || (job.getSpec().getDependsOnCount() > 0 && !job.record().getDependenciesMet())
        || (!rollout.getPromoted() && rollout.getFallbackDisabled())
        || !isUsable(worker, jobName)) {
      return false;
    }
    JobSpec spec = job.getSpec();
    boolean hasEmptySlot =
        spec.getType() == JobType.SYSTEM
            ? job.slots().get(worker.id()) == null
            : IntStream.range(0, spec.getCount()).anyMatch(index -> job.slots().get(index) == null);
    return hasEmptySlot
        && countFits(worker, job, Resources.getDefaultInstance()) > 0
        && Streams.stream(state.getJobs())
                .mapToDouble(gang -> computeGangUtilization(state, gang, worker, job))
                .sum()
            <= 1;
  }

  /**
   * Returns the fraction of its room that an earlier blocked gang needs beside a task of {@code
   * job} on {@code worker}. It is 0 if the gang does not fit anyway, or cannot use that worker.
   */
  private static double computeGangUtilization(
      ClusterState state, JobState gang, WorkerState worker, JobState job) {
    if (!gang.isVisible()
        || !gang.getSpec().getGang()
        || gang.record().getWaitingSinceUs() == 0
        || !goesBefore(gang, job)) {
      return 0;
    }
    int count = gang.getSpec().getCount();
    int ownFitCount = countFits(worker, gang, Resources.getDefaultInstance());
    int otherFitCount =
        state.getWorkers().toList().stream()
            .filter(other -> other.id() != worker.id() && isReady(other))
            .mapToInt(other -> countFits(other, gang, getHeldResources(other, gang.name())))
            .sum();
    return ownFitCount == 0 || ownFitCount + otherFitCount < count
        ? 0
        : (double) count
            / (otherFitCount + countFits(worker, gang, job.getSpec().getTask().getResources()));
  }

  /** Returns what the worker's holds keep from {@code jobName}, unless its own is the first. */
  private static Resources getHeldResources(WorkerState worker, String jobName) {
    WorkerUsage held =
        isUsable(worker, jobName)
            ? WorkerUsage.NONE
            : HoldQueues.sumDemand(worker, HoldQueues.listHolds(worker));
    return Resources.newBuilder()
        .setCpuMillis(held.cpuMillis())
        .setMemoryMib(held.memoryMib())
        .build();
  }

  private static boolean isUsable(WorkerState worker, String jobName) {
    return isReady(worker)
        && (!worker.worker().hasHold() || worker.worker().getHold().getJobName().equals(jobName));
  }

  private static boolean isReady(WorkerState worker) {
    return worker.status() == Worker.Status.READY
        && !worker.isDraining()
        && !worker.isExiting()
        && !worker.worker().hasFault();
  }

  /** Returns the spec that a slot starts if it has never had a task. */
  private static JobSpec getVacancySpec(JobState job) {
    Rollout rollout = job.record().getRollout();
    boolean isHeld = !rollout.getPromoted() || rollout.getStatus() == Rollout.Status.FAILED;
    JobVersion fallback =
        isHeld && !job.getSpec().getGang() ? job.findStableOrFallbackVersion() : null;
    return fallback == null ? job.getSpec() : fallback.getSpec();
  }

  /** Returns how many tasks of {@code job} fit beside the worker's tasks and {@code added}. */
  private static int countFits(WorkerState worker, JobState job, Resources added) {
    JobSpec spec = getVacancySpec(job);
    boolean isOnePerWorker = Placements.requiresDistinctHosts(spec);
    if (!Placements.satisfiesConstraints(worker.info(), spec.getPlacement())
        || (isOnePerWorker
            && worker.slots().stream().anyMatch(slot -> slot.jobName().equals(job.name())))) {
      return 0;
    }
    int freeCpuMillis = worker.info().getCpuMillis() - added.getCpuMillis();
    int freeMemoryMib = worker.info().getMemoryMib() - added.getMemoryMib();
    int freePortCount = worker.info().getPortCount() - added.getPortNamesCount();
    int freeDeviceCount = worker.info().getDevicesCount() - Placements.countDevices(added);
    for (AssignedSlot assigned : worker.slots()) {
      for (Task task : Slots.getLiveTasks(assigned.slot())) {
        freeCpuMillis -= task.getCpuMillis();
        freeMemoryMib -= task.getMemoryMib();
        freePortCount -= task.getPortsCount();
        freeDeviceCount -= task.getDevicesCount();
      }
    }
    Resources demand = spec.getTask().getResources();
    return Ints.min(
        isOnePerWorker ? 1 : Integer.MAX_VALUE,
        countFits(freeCpuMillis, demand.getCpuMillis()),
        countFits(Math.max(0, freeDeviceCount), Placements.countDevices(demand)),
        countFits(freeMemoryMib, demand.getMemoryMib()),
        countFits(freePortCount, demand.getPortNamesCount()));
  }

  private static int countFits(int freeAmount, int demand) {
    if (freeAmount < demand) {
      return 0;
    }
    return demand == 0 ? Integer.MAX_VALUE : freeAmount / demand;
  }
}
