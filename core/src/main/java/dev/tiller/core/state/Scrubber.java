package dev.tiller.core.state;

import dev.tiller.core.model.Slot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks a state's derived records, invariants and digest against its primary records. An ordinary
 * pass reads only the objects that changed since the previous one; a full pass reads all, and so
 * also finds memory that changed in place. Confined to one thread.
 */
public final class Scrubber {
  /**
   * What a pass found.
   *
   * @param staleSlotLists whether some worker's list of slots differs from the jobs' slots
   * @param digestMismatch whether a primary record changed outside the log
   */
  public record Report(
      List<String> staleJobNames,
      List<Integer> staleWorkerIds,
      boolean staleSlotLists,
      List<String> damagedJobNames,
      boolean digestMismatch) {

    public boolean hasDerivedDamage() {
      return staleSlotLists || !staleJobNames.isEmpty() || !staleWorkerIds.isEmpty();
    }

    public Report withoutSlotLists() {
      return new Report(staleJobNames, staleWorkerIds, false, damagedJobNames, digestMismatch);
    }

    /** Returns {@code state}, which may be newer than the one checked, with the damage rebuilt. */
    public ClusterState rebuildDerivedRecords(ClusterState state) {
      ClusterState rebuilt = staleSlotLists ? SlotLists.rebuildSlotLists(state) : state;
      for (String name : staleJobNames) {
        JobState job = rebuilt.findJob(name);
        if (job != null) {
          rebuilt = rebuilt.withJob(job.withSummary(JobSummary.countSlots(job.slots())));
        }
      }
      for (int workerId : staleWorkerIds) {
        WorkerState worker = rebuilt.findWorker(workerId);
        if (worker != null) {
          rebuilt = rebuilt.withWorker(worker.rebuildUsage());
        }
      }
      return rebuilt;
    }
  }

  private static final class CheckedJob {
    JobState job;
    long hash;
    int assignedSlotCount;
    long passNumber;
    boolean clean;

    CheckedJob(JobState job) {
      this.job = job;
    }
  }

  private final Map<String, CheckedJob> checkedJobs = new HashMap<>();
  private ClusterState previous = ClusterState.EMPTY;
  private long workerDigest;
  private long passNumber;

  @SuppressWarnings("ReferenceEquality")
  public Report scrubState(ClusterState state, boolean fullPass) {
    passNumber++;
    if (fullPass) {
      previous = ClusterState.EMPTY;
      workerDigest = 0;
    }
    List<Integer> staleWorkerIds = new ArrayList<>();
    boolean workerRemoved = checkWorkers(state, staleWorkerIds);
    List<String> staleJobNames = new ArrayList<>();
    List<String> damagedJobNames = new ArrayList<>();
    boolean staleSlotLists = false;
    long digest = workerDigest + Digests.hashClusterRecords(state);
    long assignedSlotCount = 0;
    for (JobState job : state.getJobs()) {
      CheckedJob checked = checkedJobs.computeIfAbsent(job.name(), _ -> new CheckedJob(job));
      if (fullPass || workerRemoved || !checked.clean || checked.job != job) {
        boolean stale = !JobSummary.countSlots(job.slots()).equals(job.storedSummary());
        boolean damaged = JobDamage.findDamage(state, job) != null;
        if (stale) {
          staleJobNames.add(job.name());
        }
        if (damaged) {
          damagedJobNames.add(job.name());
        }
        checked.job = job;
        checked.hash = Digests.hashJob(job);
        checked.assignedSlotCount = countAssignedSlots(state, job);
        staleSlotLists |= checked.assignedSlotCount < 0;
        checked.clean = !stale && !damaged && checked.assignedSlotCount >= 0;
      }
      checked.passNumber = passNumber;
      digest += checked.hash;
      assignedSlotCount += checked.assignedSlotCount;
    }
    if (checkedJobs.size() > state.getJobCount()) {
      checkedJobs.values().removeIf(checked -> checked.passNumber != passNumber);
    }
    for (WorkerState worker : state.workers.toList()) {
      assignedSlotCount -= worker.getSlotCount();
      digest += Digests.hashRenewal(worker.id(), state.getRenewalSequence(worker.id()));
    }
    digest += sumGeneration(state.previousGeneration, fullPass);
    digest += sumGeneration(state.currentGeneration, fullPass);
    previous = state;
    return new Report(
        staleJobNames,
        staleWorkerIds,
        staleSlotLists || assignedSlotCount != 0,
        damagedJobNames,
        digest != state.digest || (fullPass && !state.contents.isIntact(state.getJobs())));
  }

  /** Returns whether a worker was removed, which can damage a job that did not change. */
  @SuppressWarnings("ReferenceEquality")
  private boolean checkWorkers(ClusterState state, List<Integer> staleWorkerIds) {
    List<Integer> removedIds = new ArrayList<>();
    state.workers.forEachChangedKey(
        previous.workers,
        workerId -> {
          WorkerState worker = state.findWorker(workerId);
          WorkerState old = previous.findWorker(workerId);
          if (worker == null || old == null || worker.worker() != old.worker()) {
            workerDigest +=
                hashWorkerRecord(state, workerId) - hashWorkerRecord(previous, workerId);
          }
          if (worker == null) {
            removedIds.add(workerId);
          } else if (!worker.isUsageCurrent()) {
            staleWorkerIds.add(workerId);
          }
        });
    return !removedIds.isEmpty();
  }

  private static long hashWorkerRecord(ClusterState state, int workerId) {
    WorkerState worker = state.findWorker(workerId);
    return Digests.hashRecord(Digests.WORKER_SEED, worker == null ? null : worker.worker());
  }

  /** Returns how many entries the job has in workers' slot lists, or -1 if one is missing. */
  private static int countAssignedSlots(ClusterState state, JobState job) {
    int count = 0;
    for (Slot slot : job.slots().toList()) {
      for (int workerId : SlotLists.getWorkerIds(slot)) {
        WorkerState worker = state.findWorker(workerId);
        if (worker != null && !worker.hasSlot(slot)) {
          return -1;
        }
        count += worker == null ? 0 : 1;
      }
    }
    return count;
  }

  private static long sumGeneration(IdempotencyGeneration generation, boolean recompute) {
    if (!recompute) {
      return generation.digest();
    }
    long sum = 0;
    for (var entry : generation.records()) {
      sum += Digests.hashIdempotencyRecord(entry.value());
    }
    return sum;
  }
}
