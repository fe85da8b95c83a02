package dev.tiller.core.state;

import com.google.common.collect.Iterators;
import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.RetiredIncarnation;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Token;
import io.lacuna.bifurcan.IMap;
import io.lacuna.bifurcan.Map;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Iterator;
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

  ChainHead head = ChainHead.getDefaultInstance();
  long digest;
  long lastTaskId;
  ClusterInfo clusterInfo = ClusterInfo.getDefaultInstance();
  HashTrie<String, JobState> jobs = HashTrie.createEmpty(JobState::name, ClusterState::hashName);
  JobLinks jobLinks = JobLinks.EMPTY;
  ContentStore contents = ContentStore.EMPTY;
  // Derived; see StateBudget.
  long recordChargeBytes;
  long systemSlotChargeBytes;
  IntTrie<WorkerState> workers = IntTrie.empty();
  IMap<String, Integer> workerIdsByName = Map.empty();
  IntTrie<Long> renewalSequences = IntTrie.empty();
  IMap<String, Token> tokens = Map.empty();
  NamespaceTable namespaces = NamespaceTable.EMPTY;
  AuditLog auditLog = AuditLog.EMPTY;
  SecretStore secrets = SecretStore.EMPTY;
  List<Incident> incidents = List.of();
  IdempotencyGeneration previousGeneration;
  IdempotencyGeneration currentGeneration;

  private ClusterState() {
    previousGeneration = IdempotencyGeneration.createEmpty(0);
    currentGeneration = previousGeneration;
  }

  ClusterState(ClusterState source) {
    head = source.head;
    digest = source.digest;
    lastTaskId = source.lastTaskId;
    clusterInfo = source.clusterInfo;
    jobs = source.jobs;
    jobLinks = source.jobLinks;
    contents = source.contents;
    recordChargeBytes = source.recordChargeBytes;
    systemSlotChargeBytes = source.systemSlotChargeBytes;
    workers = source.workers;
    workerIdsByName = source.workerIdsByName;
    renewalSequences = source.renewalSequences;
    tokens = source.tokens;
    secrets = source.secrets;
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

  public long getLastTaskId() {
    return lastTaskId;
  }

  public ClusterInfo getClusterInfo() {
    return clusterInfo;
  }

  /** Returns the records under {@code name}, also if the job is purged or damaged. */
  public @Nullable JobState findJob(String name) {
    return jobs.get(name);
  }

  public @Nullable JobState findVisibleJob(String name) {
    JobState job = findJob(name);
    return job != null && job.isVisible() ? job : null;
  }

  /** Returns all jobs, visible or not, in no particular order. */
  public Iterable<JobState> getJobs() {
    return jobs;
  }

  /**
   * Visits the old and the new object of each job that differs from {@code before}; one is null if
   * the job was created or deleted. Takes time in proportion to the difference.
   */
  public void forEachChangedJob(
      ClusterState before, BiConsumer<@Nullable JobState, @Nullable JobState> action) {
    jobs.forEachChange(before.jobs, action);
  }

  public int getJobCount() {
    return jobs.size();
  }

  public JobLinks getJobLinks() {
    return jobLinks;
  }

  public ContentStore getContents() {
    return contents;
  }

  /** Returns {@code spec}, which is of a version in this state, with its command, env and files. */
  public JobSpec unpackSpec(JobSpec spec) {
    return spec.getTask().getContentIds().isEmpty()
        ? spec
        : spec.toBuilder().setTask(unpackTemplate(spec.getTask())).build();
  }

  public TaskTemplate unpackTemplate(TaskTemplate template) {
    return PackedSpec.unpackTemplate(template, contents::getData);
  }

  /** Returns the workers by id. */
  public IntTrie<WorkerState> getWorkers() {
    return workers;
  }

  public @Nullable WorkerState findWorker(int workerId) {
    return workers.get(workerId);
  }

  public @Nullable WorkerState findWorker(String name) {
    Integer workerId = workerIdsByName.get(name, null);
    return workerId == null ? null : workers.get(workerId);
  }

  /** Returns the sequence of the last renewal of the worker's current incarnation, or 0. */
  public long getRenewalSequence(int workerId) {
    Long sequence = renewalSequences.get(workerId);
    return sequence == null ? 0 : sequence;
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

  public @Nullable Token findToken(String hash) {
    return tokens.get(hash, null);
  }

  public Iterable<Token> getTokens() {
    return () -> iterateValues(tokens);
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

  public ClusterState withHead(ChainHead newHead) {
    ClusterState copy = new ClusterState(this);
    copy.head = newHead;
    return copy;
  }

  /** Replaces a job outside the log and the digest, to rebuild its derived records. */
  public ClusterState withJob(JobState job) {
    ClusterState copy = new ClusterState(this);
    copy.jobs = jobs.with(job.name(), job);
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
    copy.workers = workers.with(worker.id(), worker);
    return copy;
  }

  /**
   * Writes a job and what is derived from it, on a private copy.
   *
   * @param recordsChanged false if only slots were overwritten
   */
  void replaceJob(@Nullable JobState old, @Nullable JobState updated, boolean recordsChanged) {
    String name = Objects.requireNonNull(updated == null ? old : updated).name();
    jobs = jobs.with(name, updated);
    if (recordsChanged) {
      jobLinks = jobLinks.replaceJob(old == null ? JobState.createEmpty(name) : old, updated);
      namespaces = namespaces.replaceJob(name, old, updated);
      StateBudget.chargeJob(this, old, -1);
      StateBudget.chargeJob(this, updated, 1);
    }
  }

  /** Ordinary names collide in {@link String#hashCode}, such as "Aa" and "BB". */
  private static long hashName(String name) {
    long hash = 0;
    for (int index = 0; index < name.length(); index++) {
      hash = Long.rotateLeft((hash + name.charAt(index)) * 0x9e3779b97f4a7c15L, 29);
    }
    return HashCommon.mix(hash);
  }

  private static <V> Iterator<V> iterateValues(IMap<String, V> map) {
    return Iterators.transform(map.iterator(), entry -> entry.value());
  }
}
