package dev.tiller.core.state.scrub;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.IdempotencyGeneration;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import dev.tiller.core.state.NamespaceTable;
import dev.tiller.core.state.VolumeIndex;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.ListMapper;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks a state's derived records, invariants and digest against its primary records. An ordinary
 * pass reads only the jobs, slots and tasks that changed since the previous one; a full pass reads
 * all, and so also finds memory that changed in place. Confined to one thread.
 */
public final class Scrubber {
  /**
   * What a pass found.
   *
   * @param staleSlotLists whether some worker's list of slots differs from the jobs' slots
   * @param staleIndexes whether any of the {@link ClusterIndexes} is stale. Only a full pass tells
   * @param digestMismatch whether a primary record changed outside the log
   */
  public record Report(
      List<String> staleJobNames,
      List<Integer> staleWorkerIds,
      boolean staleSlotLists,
      boolean staleIndexes,
      List<String> staleNamespaceNames,
      List<String> damagedJobNames,
      boolean digestMismatch) {

    public boolean hasDerivedDamage() {
      return staleSlotLists
          || staleIndexes
          || !staleJobNames.isEmpty()
          || !staleWorkerIds.isEmpty()
          || !staleNamespaceNames.isEmpty();
    }

    public Report withoutSlotLists() {
      return new Report(
          staleJobNames,
          staleWorkerIds,
          false,
          staleIndexes,
          staleNamespaceNames,
          damagedJobNames,
          digestMismatch);
    }

    /** Returns {@code state}, which may be newer than the one checked, with the damage rebuilt. */
    public ClusterState rebuildDerivedRecords(ClusterState state) {
      ClusterState rebuilt =
          staleSlotLists ? SlotLists.rebuildSlotLists(state, ListMapper.SEQUENTIAL) : state;
      for (String name : staleJobNames) {
        JobState job = rebuilt.findJob(name);
        if (job != null) {
          rebuilt =
              rebuilt.withJob(
                  new JobState(
                      name,
                      job.record(),
                      job.versions(),
                      job.slots(),
                      JobSummary.countSlots(job.slots())));
        }
      }
      for (int workerId : staleWorkerIds) {
        WorkerState worker = rebuilt.findWorker(workerId);
        if (worker != null) {
          rebuilt = rebuilt.withWorker(worker.rebuildUsage());
        }
      }
      if (!staleNamespaceNames.isEmpty() || !staleJobNames.isEmpty()) {
        rebuilt = new ClusterState(rebuilt);
        rebuilt.namespaces = rebuilt.namespaces.recountUsages(rebuilt.getJobs());
      }
      return staleIndexes ? ClusterIndexes.rebuildIndexes(rebuilt) : rebuilt;
    }
  }

  private static final List<JobVersion> NO_VERSIONS = List.of();

  private ClusterState previous = ClusterState.EMPTY;
  private ClusterState current = ClusterState.EMPTY;

  /**
   * The sum of the hashes of the records of {@code previous}, without idempotency and audit
   * records.
   */
  private long digest;

  /** The usages that the jobs of {@code previous} give. */
  private NamespaceTable expectedUsages = NamespaceTable.EMPTY;

  // What the last pass found. The next one cannot build on these, and reads them whole.
  private final Set<String> staleJobNames = new LinkedHashSet<>();
  private final Set<String> damagedJobNames = new LinkedHashSet<>();
  private final Set<String> checksumMismatchNames = new LinkedHashSet<>();
  private final Set<Integer> staleWorkerIds = new LinkedHashSet<>();
  private boolean staleSlotLists;
  private long visitedSlotCount;

  public Report scrubState(ClusterState state, boolean fullPass) {
    Report report = runPass(state, fullPass);
    // An ordinary pass also hashes the replaced records, and the damage may be in one of those.
    return report.digestMismatch() && !fullPass ? runPass(state, true) : report;
  }

  @SuppressWarnings("ReferenceEquality")
  private Report runPass(ClusterState state, boolean fullPass) {
    if (fullPass || staleSlotLists) {
      previous = ClusterState.EMPTY;
      digest = 0;
      expectedUsages = NamespaceTable.EMPTY;
    }
    current = state;
    Set<String> suspectNames = new LinkedHashSet<>(Sets.union(staleJobNames, damagedJobNames));
    Set<Integer> suspectIds = new LinkedHashSet<>(staleWorkerIds);
    suspectNames.addAll(checksumMismatchNames);
    checksumMismatchNames.clear();
    staleJobNames.clear();
    damagedJobNames.clear();
    staleWorkerIds.clear();
    staleSlotLists = false;
    state.workers.forEachChangedKey(
        previous.workers, workerId -> checkWorker(workerId, suspectIds, suspectNames));
    for (int workerId : suspectIds) {
      WorkerState worker = state.findWorker(workerId);
      if (worker != null && !worker.isUsageCurrent(null)) {
        staleWorkerIds.add(workerId);
      }
    }
    state.forEachChangedJob(previous, (old, job) -> checkChange(old, job, suspectNames));
    for (String name : suspectNames) {
      JobState job = state.findJob(name);
      if (job != null) {
        checkJob(job, JobSummary.countSlots(job.slots()), job.slots().toList());
      }
    }
    if (fullPass) {
      Streams.stream(state.getJobs())
          .filter(Scrubber::hasStaleVolumeIndex)
          .forEach(job -> staleJobNames.add(job.name()));
    }
    state.renewalSequences.forEachChangedKey(
        previous.renewalSequences,
        workerId ->
            digest +=
                Digests.hashRenewal(workerId, state.getRenewalSequence(workerId))
                    - Digests.hashRenewal(workerId, previous.getRenewalSequence(workerId)));
    digest += state.releases.computeDigestChange(previous.releases);
    if (state.secrets != previous.secrets) {
      digest += state.secrets.computeDigest() - previous.secrets.computeDigest();
    }
    if (state.clusterInfo != previous.clusterInfo
        || state.tokens != previous.tokens
        || state.namespaces.records != previous.namespaces.records
        || state.incidents != previous.incidents) {
      digest += Digests.hashClusterRecords(state) - Digests.hashClusterRecords(previous);
    }
    previous = state;
    long generationDigest =
        sumGeneration(state.previousGeneration, fullPass)
            + sumGeneration(state.currentGeneration, fullPass);
    long auditDigest = fullPass ? state.auditLog.computeDigest() : state.auditLog.getDigest();
    boolean digestMismatch =
        digest + generationDigest + auditDigest != state.digest
            || (fullPass && !state.contents.isIntact(state.getJobs()));
    // If the records sum to the digest, then the checksum is what is damaged.
    if (!digestMismatch) {
      staleJobNames.addAll(checksumMismatchNames);
    }
    return new Report(
        List.copyOf(staleJobNames),
        List.copyOf(staleWorkerIds),
        staleSlotLists,
        fullPass && ClusterIndexes.areStale(state),
        expectedUsages.listDifferentUsages(state.namespaces),
        List.copyOf(damagedJobNames),
        digestMismatch);
  }

  /** Returns how many slots all passes have read. */
  public long getVisitedSlotCount() {
    return visitedSlotCount;
  }

  @SuppressWarnings("ReferenceEquality")
  private void checkWorker(int workerId, Set<Integer> suspectIds, Set<String> suspectNames) {
    WorkerState worker = current.findWorker(workerId);
    WorkerState old = previous.findWorker(workerId);
    Worker record = worker == null ? null : worker.worker();
    Worker oldRecord = old == null ? null : old.worker();
    if (record != oldRecord) {
      digest +=
          Digests.hashRecord(Digests.WORKER_SEED, record)
              - Digests.hashRecord(Digests.WORKER_SEED, oldRecord);
    }
    // Losing an incarnation can damage a job that did not change.
    if (old != null && (worker == null || worker.incarnation() != old.incarnation())) {
      old.forEachChangedTask(
          null,
          (taskId, jobName, _, slot) -> {
            Task task = Slots.findTask(slot, taskId);
            if (task != null && !JobDamage.hasWorker(current, task)) {
              suspectNames.add(jobName);
            }
          });
    }
    if (worker == null) {
      return;
    }
    if (!suspectIds.contains(workerId) && !worker.isUsageCurrent(old)) {
      staleWorkerIds.add(workerId);
    }
    worker.forEachChangedTask(
        old,
        (_, jobName, oldSlot, newSlot) -> {
          visitedSlotCount++;
          staleSlotLists |=
              newSlot == null
                  ? oldSlot != null && isCurrentSlot(jobName, oldSlot)
                  : !isCurrentSlot(jobName, newSlot);
        });
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isCurrentSlot(String jobName, Slot slot) {
    JobState job = current.findJob(jobName);
    return job != null && job.slots().get(slot.getIndex()) == slot;
  }

  @SuppressWarnings("ReferenceEquality")
  private void checkChange(
      @Nullable JobState oldJob, @Nullable JobState newJob, Set<String> suspectNames) {
    String name = Objects.requireNonNull(newJob == null ? oldJob : newJob).name();
    JobState old = oldJob == null ? JobState.createEmpty(name) : oldJob;
    JobState job = newJob == null ? JobState.createEmpty(name) : newJob;
    long nameHash = Digests.hashName(name);
    long digestBefore = digest;
    if (job.record() != old.record()) {
      digest +=
          Digests.hashRecord(nameHash + Digests.JOB_SEED, job.record())
              - Digests.hashRecord(nameHash + Digests.JOB_SEED, old.record());
    }
    digest += hashOtherVersions(nameHash, job, old) - hashOtherVersions(nameHash, old, job);
    expectedUsages = expectedUsages.replaceJob(name, oldJob, newJob);
    List<Slot> changedSlots = new ArrayList<>();
    JobSummary[] summary = {old.getSummary()};
    job.slots()
        .forEachChangedKey(
            old.slots(),
            index -> {
              Slot oldSlot = old.slots().get(index);
              Slot slot = job.slots().get(index);
              checkSlot(nameHash, oldSlot, slot);
              summary[0] = summary[0].replaceSlot(oldSlot, slot);
              if (slot != null) {
                changedSlots.add(slot);
              }
            });
    if (newJob != null
        && (oldJob == null || !suspectNames.contains(name))
        && digest - digestBefore != job.checksum().getTotal() - old.checksum().getTotal()) {
      checksumMismatchNames.add(name);
    }
    if (!old.record().getQuarantineReason().isEmpty()) {
      suspectNames.add(name);
    } else if (newJob != null && !suspectNames.contains(name)) {
      checkJob(job, summary[0], changedSlots);
    }
  }

  /** Sums the hashes of the versions of {@code job} that are not the same in {@code other}. */
  @SuppressWarnings("ReferenceEquality")
  private static long hashOtherVersions(long nameHash, JobState job, JobState other) {
    long sum = 0;
    for (JobVersion version : job.versions() == other.versions() ? NO_VERSIONS : job.versions()) {
      if (other.findVersion(version.getVersion()) != version) {
        sum += Digests.hashVersion(nameHash, version);
      }
    }
    return sum;
  }

  private void checkSlot(long nameHash, @Nullable Slot oldSlot, @Nullable Slot slot) {
    visitedSlotCount++;
    long seed = nameHash + Digests.SLOT_SEED;
    digest += Digests.hashRecord(seed, slot) - Digests.hashRecord(seed, oldSlot);
    for (Task task : Slots.getLiveTasks(oldSlot)) {
      WorkerState worker = current.findWorker(task.getWorkerId());
      staleSlotLists |= worker != null && worker.hasSlot(oldSlot);
    }
    for (Task task : Slots.getLiveTasks(slot)) {
      WorkerState worker = current.findWorker(task.getWorkerId());
      staleSlotLists |= worker != null && !worker.hasSlot(slot);
    }
  }

  private void checkJob(JobState job, JobSummary expectedSummary, List<Slot> slots) {
    if (!expectedSummary.equals(job.storedSummary())) {
      staleJobNames.add(job.name());
    }
    if (JobDamage.findDamage(current, job, slots) != null) {
      damagedJobNames.add(job.name());
    }
  }

  private static boolean hasStaleVolumeIndex(JobState job) {
    VolumeIndex remaining = job.volumes();
    for (Slot slot : job.slots().toList()) {
      remaining = remaining.replaceSlot(slot, null);
    }
    return remaining.size() > 0
        || job.volumes().size() != VolumeIndex.indexSlots(job.slots()).size();
  }

  private static long sumGeneration(IdempotencyGeneration generation, boolean recompute) {
    if (!recompute) {
      return generation.digest();
    }
    long sum = 0;
    for (IdempotencyRecord record : generation.records()) {
      sum += Digests.hashIdempotencyRecord(record);
    }
    return sum;
  }
}
