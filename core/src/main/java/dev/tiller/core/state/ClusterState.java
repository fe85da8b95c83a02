package dev.tiller.core.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.RetiredIncarnation;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Token;
import dev.tiller.core.state.apply.PendingHashes;
import dev.tiller.core.state.apply.SerialTransactionException;
import dev.tiller.core.state.collections.HashTrie;
import dev.tiller.core.state.collections.IntTrie;
import dev.tiller.core.state.collections.StringMap;
import dev.tiller.core.state.releases.ReleaseStore;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Every record of the cluster at one point of the log. Immutable and structurally shared: this
 * package assigns the fields only on a copy that it has not returned yet.
 */
public final class ClusterState {
  public static final ClusterState EMPTY = new ClusterState();

  private static final int ALL_PARTITIONS = -1;

  // The state of a fork has outdated jobs in the other partitions, so it refuses to read those.
  private int readablePartition = ALL_PARTITIONS;
  public ChainHead head = ChainHead.getDefaultInstance();
  public long digest;
  public DigestOffset digestOffset = DigestOffset.NONE;
  public long lastTaskId;
  public ClusterInfo clusterInfo = ClusterInfo.getDefaultInstance();
  public HashTrie<String, JobState> jobs = HashTrie.createEmpty(JobState::name, StringMap::hashKey);
  // The job of the latest write, which the rest of its step looks up several times.
  private @Nullable JobState writtenJob;
  public JobLinks jobLinks = JobLinks.EMPTY;
  public ContentStore contents = ContentStore.EMPTY;
  // Derived; see StateBudget.
  public long recordChargeBytes;
  public long slotGrowthBytes;
  public long chargeBitsPerWorker;
  public StringMap<NamespaceCharge> namespaceCharges = StringMap.createEmpty();
  // Derived; see hasShortLeaseTask.
  public int shortLeaseTaskCount;
  public IntTrie<WorkerState> workers = IntTrie.empty();
  // Replaced whenever workers changes, except in the tasks of a worker that is not draining.
  private Object workerRecordsVersion = new Object();
  public StringMap<Integer> workerIdsByName = StringMap.createEmpty();
  public IntTrie<Long> renewalSequences = IntTrie.empty();
  public StringMap<Token> tokens = StringMap.createEmpty();
  public NamespaceTable namespaces = NamespaceTable.EMPTY;
  public AuditLog auditLog = AuditLog.EMPTY;
  public SecretStore secrets = SecretStore.EMPTY;
  public ReleaseStore releases = ReleaseStore.EMPTY;
  public List<Incident> incidents = List.of();
  public IdempotencyGeneration previousGeneration;
  public IdempotencyGeneration currentGeneration;

  private ClusterState() {
    previousGeneration = IdempotencyGeneration.createEmpty(0);
    currentGeneration = previousGeneration;
  }

  public ClusterState(ClusterState source) {
    readablePartition = source.readablePartition;
    head = source.head;
    digest = source.digest;
    digestOffset = source.digestOffset;
    lastTaskId = source.lastTaskId;
    clusterInfo = source.clusterInfo;
    jobs = source.jobs;
    writtenJob = source.writtenJob;
    jobLinks = source.jobLinks;
    contents = source.contents;
    recordChargeBytes = source.recordChargeBytes;
    slotGrowthBytes = source.slotGrowthBytes;
    chargeBitsPerWorker = source.chargeBitsPerWorker;
    namespaceCharges = source.namespaceCharges;
    shortLeaseTaskCount = source.shortLeaseTaskCount;
    workers = source.workers;
    workerRecordsVersion = source.workerRecordsVersion;
    workerIdsByName = source.workerIdsByName;
    renewalSequences = source.renewalSequences;
    tokens = source.tokens;
    secrets = source.secrets;
    releases = source.releases;
    namespaces = source.namespaces;
    auditLog = source.auditLog;
    incidents = source.incidents;
    previousGeneration = source.previousGeneration;
    currentGeneration = source.currentGeneration;
  }

  public ChainHead getHead() {
    return head;
  }

  /** Returns the sequence of the last entry that applied. */
  public long getSequence() {
    return head.getSequence();
  }

  /** Returns the sum of the hashes of the primary records, as maintained by apply. */
  public long getDigest() {
    return digest;
  }

  public DigestOffset getDigestOffset() {
    return digestOffset;
  }

  public long getLastTaskId() {
    return lastTaskId;
  }

  public ClusterInfo getClusterInfo() {
    return clusterInfo;
  }

  /** Returns the records under {@code name}, also if the job is purged or damaged. */
  public @Nullable JobState findJob(String name) {
    if (writtenJob != null && writtenJob.name().equals(name)) {
      return writtenJob;
    }
    if (readablePartition != ALL_PARTITIONS && jobs.getPartitionIndex(name) != readablePartition) {
      throw new SerialTransactionException();
    }
    return jobs.get(name);
  }

  /**
   * Returns a state that throws {@link SerialTransactionException} for a read of another
   * partition's job, of a list of jobs, or of their links.
   */
  public ClusterState restrictToPartition(int partition) {
    ClusterState copy = new ClusterState(this);
    copy.readablePartition = partition;
    copy.writtenJob = null;
    return copy;
  }

  private void requireAllPartitions() {
    if (readablePartition != ALL_PARTITIONS) {
      throw new SerialTransactionException();
    }
  }

  public @Nullable JobState findVisibleJob(String name) {
    JobState job = findJob(name);
    return job != null && job.isVisible() ? job : null;
  }

  /** Returns all jobs, visible or not, in no particular order. */
  public Iterable<JobState> getJobs() {
    requireAllPartitions();
    return jobs;
  }

  /**
   * Visits the old and the new object of each job that differs from {@code before}; one is null if
   * the job was created or deleted. Takes time in proportion to the difference.
   */
  public void forEachChangedJob(
      ClusterState before, BiConsumer<@Nullable JobState, @Nullable JobState> action) {
    requireAllPartitions();
    jobs.forEachChange(before.jobs, action);
  }

  public int getJobCount() {
    return jobs.size();
  }

  /** Returns the visible jobs of a namespace other than the default one, as a lazy view. */
  public Iterable<JobState> getNamespaceJobs(String namespace) {
    return Iterables.filter(
        getLinkedJobs(JobLinks.Relation.MEMBER, namespace), JobState::isVisible);
  }

  /** Like {@link #getNamespaceJobs}, for the jobs that have volumes, purged ones too. */
  public Iterable<JobState> getVolumeOwners(String namespace) {
    return getLinkedJobs(JobLinks.Relation.VOLUME_OWNER, namespace);
  }

  /** Returns the jobs that are exported to {@code namespace}, as a lazy view. */
  public Iterable<JobState> getExportedJobs(String namespace) {
    return getLinkedJobs(JobLinks.Relation.EXPORT, namespace);
  }

  private Iterable<JobState> getLinkedJobs(JobLinks.Relation relation, String targetName) {
    return Iterables.transform(
        getJobLinks().getNames(relation, targetName),
        name -> Objects.requireNonNull(findJob(name), name));
  }

  public JobLinks getJobLinks() {
    requireAllPartitions();
    return jobLinks;
  }

  public ContentStore getContents() {
    return contents;
  }

  /** Returns {@code spec}, which is of a version in this state, with its command, env and files. */
  public JobSpec unpackSpec(JobSpec spec) {
    return spec.getTask().getContentIds().isEmpty()
        ? spec
        : spec.toBuilder()
            .setTask(PackedSpec.unpackTemplate(spec.getTask(), contents::getVerifiedData))
            .build();
  }

  public TaskTemplate unpackTemplate(TaskTemplate template) {
    return PackedSpec.unpackTemplate(template, contents::getVerifiedData);
  }

  /** Returns the workers by id. */
  public IntTrie<WorkerState> getWorkers() {
    return workers;
  }

  /**
   * Returns true only if the workers differ from those of {@code other} in nothing but the tasks of
   * workers that are not draining. Takes constant time.
   */
  public boolean hasSameWorkerRecords(ClusterState other) {
    return workerRecordsVersion.equals(other.workerRecordsVersion);
  }

  public @Nullable WorkerState findWorker(int workerId) {
    return workers.get(workerId);
  }

  public @Nullable WorkerState findWorker(String name) {
    Integer workerId = workerIdsByName.get(name);
    return workerId == null ? null : workers.get(workerId);
  }

  /** Returns the sequence of the last renewal of the worker's current incarnation, or 0. */
  public long getRenewalSequence(int workerId) {
    Long sequence = renewalSequences.get(workerId);
    return sequence == null ? 0 : sequence;
  }

  /**
   * Returns whether {@code task} was last reported healthy, by its worker's current incarnation. A
   * task of an earlier one stays on record until its lease ends.
   */
  public boolean isReportedHealthy(Task task) {
    WorkerState worker = task.getHealthy() ? findWorker(task.getWorkerId()) : null;
    return worker != null && worker.incarnation() == task.getIncarnation();
  }

  /** Returns the sequence of the last renewal that extended the lease of {@code task}. */
  public long getRenewalSequence(Task task) {
    WorkerState worker = findWorker(task.getWorkerId());
    if (worker != null && worker.incarnation() != task.getIncarnation()) {
      for (RetiredIncarnation retired : worker.worker().getRetiredIncarnationsList()) {
        if (retired.getIncarnation() == task.getIncarnation()) {
          return retired.getRenewalSequence();
        }
      }
    }
    return getRenewalSequence(task.getWorkerId());
  }

  /**
   * Returns whether no renewal has begun the lease of {@code task}, which therefore has not
   * started. A forced recovery or a restore may have lost such a renewal for a task of an earlier
   * epoch.
   */
  public boolean isAwaitingLease(Task task) {
    return task.getLeaseAfterSequence() != 0
        && task.getLeaseAfterSequence() >= clusterInfo.getEpochSequence()
        && getRenewalSequence(task) <= task.getLeaseAfterSequence();
  }

  /** Returns whether a live task's lease is too short to outlast two leaders' stall timeouts. */
  public boolean hasShortLeaseTask() {
    return shortLeaseTaskCount > 0;
  }

  /** Returns the token without the namespaces that were deleted, or null if it is revoked. */
  public @Nullable Token findToken(String hash) {
    Token stored = findStoredToken(hash);
    return stored == null ? null : NamespaceRemovals.applyRemovals(clusterInfo, stored);
  }

  /** Returns every token that {@link #findToken} finds. */
  public Iterable<Token> getTokens() {
    return () ->
        Streams.stream(getStoredTokens())
            .map(stored -> NamespaceRemovals.applyRemovals(clusterInfo, stored))
            .filter(Objects::nonNull)
            .iterator();
  }

  /** Returns the record before {@link NamespaceRemovals}, so it must not authorize a request. */
  public @Nullable Token findStoredToken(String hash) {
    return tokens.get(hash);
  }

  /** Returns every record that {@link #findStoredToken} finds. */
  public Iterable<Token> getStoredTokens() {
    return tokens.getValues();
  }

  public NamespaceTable getNamespaces() {
    return namespaces;
  }

  public AuditLog getAuditLog() {
    return auditLog;
  }

  public SecretStore getSecrets() {
    return secrets;
  }

  public ReleaseStore getReleases() {
    return releases;
  }

  /** Returns the latest incidents, oldest first. */
  public List<Incident> getIncidents() {
    return incidents;
  }

  public @Nullable IdempotencyRecord findIdempotencyRecord(IdempotencyKey key) {
    IdempotencyRecord current = currentGeneration.records().get(key);
    return current != null ? current : previousGeneration.records().get(key);
  }

  public IdempotencyGeneration getPreviousGeneration() {
    return previousGeneration;
  }

  public IdempotencyGeneration getCurrentGeneration() {
    return currentGeneration;
  }

  /** Adds the sum of {@link PendingHashes} to the digest. */
  public ClusterState addToDigest(long sum) {
    ClusterState copy = new ClusterState(this);
    copy.digest += sum;
    return copy;
  }

  public ClusterState withoutDigestOffset() {
    ClusterState copy = new ClusterState(this);
    copy.digestOffset = DigestOffset.NONE;
    return copy;
  }

  public ClusterState withHead(ChainHead newHead) {
    ClusterState copy = new ClusterState(this);
    copy.head = newHead;
    return copy;
  }

  /** Replaces a job outside the log and the digest, to rebuild its derived records. */
  public ClusterState withJob(JobState job) {
    ClusterState copy = new ClusterState(this);
    copy.jobs = jobs.with(job.name(), job);
    copy.writtenJob = job;
    return copy;
  }

  /** Replaces a namespace's derived record, outside the log. */
  public ClusterState withNamespaceUsage(String name, NamespaceUsage usage) {
    ClusterState copy = new ClusterState(this);
    copy.namespaces = namespaces.withUsage(name, usage);
    return copy;
  }

  /** Replaces a worker outside the log and the digest, to rebuild its derived records. */
  public ClusterState withWorker(WorkerState worker) {
    ClusterState copy = new ClusterState(this);
    copy.setWorkers(workers.with(worker.id(), worker));
    return copy;
  }

  /**
   * Writes a job and what is derived from it, on a private copy.
   *
   * @param recordsChanged false if only slots were overwritten, and {@link JobState#hasVolumes} is
   *     the same
   * @param slotUsageChanged whether any one slot holds other resources than before
   */
  public void replaceJob(
      @Nullable JobState old,
      @Nullable JobState updated,
      boolean recordsChanged,
      boolean slotUsageChanged) {
    String name = Objects.requireNonNull(updated == null ? old : updated).name();
    jobs = jobs.with(name, updated);
    writtenJob = updated;
    if (recordsChanged) {
      jobLinks = jobLinks.replaceJob(name, old, updated);
      StateBudget.chargeJob(this, name, old, updated);
    }
    if (recordsChanged
        || slotUsageChanged
        || updated == null
        // The usage of a system job also depends on the workers of its tasks.
        || (updated.isVisible() && updated.getSpec().getType() == JobType.SYSTEM)) {
      namespaces = namespaces.replaceJob(name, old, updated);
    }
  }

  /**
   * Takes the jobs of each partition from its element of {@code forks}, and adds what they changed
   * in the digest, the charges and the namespaces' usage. Only on a private copy of {@code base}.
   */
  public void joinJobs(ClusterState base, List<ClusterState> forks) {
    jobs = base.jobs.replacePartitions(Lists.transform(forks, fork -> fork.jobs));
    writtenJob = null;
    for (ClusterState fork : forks) {
      digest += fork.digest - base.digest;
      shortLeaseTaskCount += fork.shortLeaseTaskCount - base.shortLeaseTaskCount;
      namespaces = namespaces.addUsageChanges(base.namespaces, fork.namespaces);
      StateBudget.addChargeChanges(this, base, fork);
    }
  }

  /** Replaces a slot's share of the derived totals, on a private copy. */
  public void countSlot(@Nullable Slot old, @Nullable Slot updated) {
    StateBudget.chargeSlot(this, old, updated);
    shortLeaseTaskCount += countShortLeaseTasks(updated) - countShortLeaseTasks(old);
  }

  private static int countShortLeaseTasks(@Nullable Slot slot) {
    int count = 0;
    for (int position = 0; position < Slots.countLiveTasks(slot); position++) {
      count += Slots.getLiveTask(slot, position).getLeaseMs() < 2 * Leases.MIN_LEASE_MILLIS ? 1 : 0;
    }
    return count;
  }

  public void setWorkers(IntTrie<WorkerState> newWorkers) {
    workers = newWorkers;
    workerRecordsVersion = new Object();
  }

  /** Replaces a worker by one that differs only in its tasks, on a private copy of {@code base}. */
  public void replaceTasks(WorkerState worker, ClusterState base) {
    workers = workers.with(worker.id(), worker, base.workers);
    if (worker.isDraining()) {
      setWorkers(workers);
    }
  }
}
