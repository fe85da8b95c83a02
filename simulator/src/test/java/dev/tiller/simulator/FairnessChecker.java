package dev.tiller.simulator;

import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Checks that a job which the leader has recorded as blocked gets the capacity that it needs at
 * once, and before the jobs that rank after it. It counts entries and not time, so neither a fault
 * nor the periodic search can hide a lost wake-up.
 */
final class FairnessChecker {
  private static final int MAX_WAKE_UP_ENTRY_COUNT = 3;

  private static final class BlockedJob {
    final Job record;
    final long sequence;
    int fittingEntryCount;

    BlockedJob(Job record, long sequence) {
      this.record = record;
      this.sequence = sequence;
    }
  }

  private final Map<String, BlockedJob> blockedJobs = new TreeMap<>();

  /** Since when each worker has had its attributes, without which no job is known to match it. */
  private final Map<Integer, Long> infoSequences = new HashMap<>();

  private int wakeUpCount;

  /** Returns how many tasks of blocked jobs have been placed. */
  int getWakeUpCount() {
    return wakeUpCount;
  }

  /** A new leader, or one whose entries were dropped, has yet to find its blocked jobs. */
  void beginEntry(Entry entry, ClusterState before) {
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
          && !record.getBlockedReason().equals(job.job().getBlockedReason())
          && after.findVisibleJob(job.name()) != null
          && record.getVersion() == job.job().getVersion()) {
        blockedJobs.put(job.name(), new BlockedJob(record, sequence));
      }
    }
  }

  private void checkPlacement(ClusterState state, JobState placed, Task task) {
    WorkerState worker = state.findWorker(task.getWorkerId());
    blockedJobs.forEach((name, blocked) -> {
      JobState waiting = state.findVisibleJob(name);
      if (waiting != null && goesBefore(waiting, placed) && fitsWorker(state, name, worker)) {
        throw new Violation(
            "taskId=%d of job=%s overtakes job=%s on workerId=%d",
            task.getId(), placed.name(), name, worker.id());
      }
    });
  }

  private static boolean goesBefore(JobState waiting, JobState placed) {
    if (waiting.getSpec().getPriority() != placed.getSpec().getPriority()) {
      return waiting.getSpec().getPriority() > placed.getSpec().getPriority();
    }
    boolean isSystemJob = waiting.getSpec().getType() == JobType.SYSTEM;
    if (isSystemJob != (placed.getSpec().getType() == JobType.SYSTEM)) {
      return isSystemJob;
    }
    return waiting.job().getWaitingSinceUs() < placed.job().getWaitingSinceUs();
  }

  void endEntry(ClusterState before, ClusterState after) {
    List<WorkerState> workers = after.getWorkers().toList();
    for (WorkerState worker : workers) {
      WorkerState old = before.findWorker(worker.id());
      if (old == null || !old.info().equals(worker.info())) {
        infoSequences.put(worker.id(), after.getSequence());
      }
    }
    blockedJobs.forEach((name, blocked) -> {
      boolean fits = workers.stream().anyMatch(worker -> fitsWorker(after, name, worker));
      blocked.fittingEntryCount = fits ? blocked.fittingEntryCount + 1 : 0;
      if (blocked.fittingEntryCount > MAX_WAKE_UP_ENTRY_COUNT) {
        throw new Violation("job=%s stays blocked, although it fits", name);
      }
    });
  }

  /** Considers only slots that have never had a task, for which nothing but capacity can lack. */
  private boolean fitsWorker(ClusterState state, String jobName, WorkerState worker) {
    BlockedJob blocked = blockedJobs.get(jobName);
    JobState job = state.findVisibleJob(jobName);
    Rollout rollout = blocked.record.getRollout();
    if (job == null
        || state.getClusterInfo().getHoldMs() > 0
        || (job.getSpec().getDependsOnCount() > 0 && !job.job().getDependenciesMet())
        || (blocked.record.hasRollout()
            && (!rollout.getPromoted() || rollout.getStatus() == Rollout.Status.FAILED))
        || job.slots().toList().stream().anyMatch(slot -> slot.getFailureCount() > 0)
        || infoSequences.getOrDefault(worker.id(), Long.MAX_VALUE) >= blocked.sequence
        || worker.status() != Worker.Status.READY
        || worker.isDraining()
        || worker.worker().hasFault()
        || (worker.worker().hasHold() && !worker.worker().getHold().getJobName().equals(jobName))) {
      return false;
    }
    JobSpec spec = job.getSpec();
    boolean hasEmptySlot =
        spec.getType() == JobType.SYSTEM
            ? job.slots().get(worker.id()) == null
            : IntStream.range(0, spec.getCount()).anyMatch(index -> job.slots().get(index) == null);
    boolean isOccupied =
        Placements.requiresDistinctHosts(spec)
            && worker.slots().stream().anyMatch(slot -> slot.jobName().equals(jobName));
    return hasEmptySlot
        && !isOccupied
        && Placements.satisfiesConstraints(worker.info(), spec.getPlacement())
        && hasCapacity(worker, spec);
  }

  private static boolean hasCapacity(WorkerState worker, JobSpec spec) {
    int cpuMillis = spec.getTask().getResources().getCpuMillis();
    int memoryMib = spec.getTask().getResources().getMemoryMib();
    int portCount = spec.getTask().getResources().getPortNamesCount();
    for (AssignedSlot assigned : worker.slots()) {
      for (Task task : Slots.getLiveTasks(assigned.slot())) {
        cpuMillis += task.getCpuMillis();
        memoryMib += task.getMemoryMib();
        portCount += task.getPortsCount();
      }
    }
    return cpuMillis <= worker.info().getCpuMillis()
        && memoryMib <= worker.info().getMemoryMib()
        && portCount <= worker.info().getPortCount();
  }
}
