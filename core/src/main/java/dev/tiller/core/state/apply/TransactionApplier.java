package dev.tiller.core.state.apply;

import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.IdempotencyGeneration;
import dev.tiller.core.state.InvariantViolationException;
import dev.tiller.core.state.JobLinks;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.VolumeIndex;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.IntTrie;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies one transaction to a private copy of the state, so that a failure changes nothing. */
public final class TransactionApplier {
  private static final int MAX_INCIDENT_COUNT = 500;

  private final ClusterState base;
  private final ClusterState state;
  private final Transaction transaction;
  private final long sequence;
  private final boolean checked;
  private final PendingHashes hashes;

  private TransactionApplier(
      ClusterState base, Transaction transaction, long sequence, PendingHashes hashes) {
    this.hashes = hashes;
    this.base = base;
    this.state = new ClusterState(base);
    this.transaction = transaction;
    this.sequence = sequence;
    this.checked = !transaction.getRepair();
  }

  /**
   * Returns {@code base} after {@code transaction}, which is part of the entry {@code sequence}.
   *
   * @throws InvariantViolationException if the transaction breaks an invariant
   */
  public static ClusterState applyTransaction(
      ClusterState base, Transaction transaction, long sequence) {
    var hashes = new PendingHashes();
    ClusterState state = applyTransaction(base, transaction, sequence, hashes);
    state.digest += hashes.computeSum();
    return state;
  }

  /** The same, but the digest of the result lacks what this call adds to {@code hashes}. */
  public static ClusterState applyTransaction(
      ClusterState base, Transaction transaction, long sequence, PendingHashes hashes) {
    TransactionApplier applier = new TransactionApplier(base, transaction, sequence, hashes);
    applier.applyEffects();
    return applier.state;
  }

  private void applyEffects() {
    if (transaction.hasClusterInfo()) {
      state.digest +=
          Digests.hashRecord(Digests.CLUSTER_SEED, transaction.getClusterInfo())
              - Digests.hashRecord(Digests.CLUSTER_SEED, state.clusterInfo);
      if (transaction.getClusterInfo().getEpochSequence() != state.clusterInfo.getEpochSequence()) {
        beginEpoch(transaction.getClusterInfo().getEpochSequence());
      }
      state.clusterInfo = transaction.getClusterInfo();
    }
    for (Worker worker : transaction.getPutWorkersList()) {
      putWorker(worker);
    }
    // Boxed once, so that a scan of all workers reads few distinct objects.
    Long renewalSequence = transaction.getRenewalSequence();
    for (int index = 0; index < transaction.getRenewedWorkerIdsCount(); index++) {
      renewWorker(transaction.getRenewedWorkerIds(index), renewalSequence);
    }
    for (JobWrite write : transaction.getJobWritesList()) {
      writeJob(write);
    }
    for (int workerId : transaction.getDeletedWorkerIdsList()) {
      deleteWorker(workerId);
    }
    if (transaction.getRotateIdempotencyRecords()) {
      state.digest -= state.previousGeneration.digest();
      state.previousGeneration = state.currentGeneration;
      state.currentGeneration = IdempotencyGeneration.createEmpty(sequence);
    }
    for (IdempotencyRecord record : transaction.getIdempotencyRecordsList()) {
      putIdempotencyRecord(record);
    }
    for (Token token : transaction.getPutTokensList()) {
      replaceToken(token.getHash(), token);
    }
    for (String hash : transaction.getDeletedTokenHashesList()) {
      replaceToken(hash, null);
    }
    for (Namespace namespace : transaction.getPutNamespacesList()) {
      replaceNamespace(namespace.getName(), namespace);
    }
    for (String name : transaction.getDeletedNamespacesList()) {
      replaceNamespace(name, null);
    }
    if (transaction.getAudit().hasSealedChunk()) {
      state.auditLog.openRecords().forEach(hashes::addRead);
    }
    if (transaction.hasAudit()) {
      state.digest -= state.auditLog.getDigest();
      state.auditLog = state.auditLog.applyWrite(transaction.getAudit());
      state.digest += state.auditLog.getDigest();
    }
    for (Secret secret : transaction.getPutSecretsList()) {
      replaceSecret(secret.getName(), secret);
    }
    for (String name : transaction.getDeletedSecretNamesList()) {
      replaceSecret(name, null);
    }
    if (transaction.getIncidentsCount() > 0) {
      appendIncidents();
    }
  }

  /** Raises task ids and assignment versions above those that a lost part of the log gave out. */
  private void beginEpoch(long epochSequence) {
    state.lastTaskId = Math.max(state.lastTaskId, epochSequence);
    for (WorkerState worker : state.workers.toList()) {
      state.setWorkers(
          state.workers.with(worker.id(), worker.withWorker(worker.worker(), sequence)));
    }
  }

  private void putWorker(Worker worker) {
    if (worker.getId() > Invariants.MAX_WORKER_ID) {
      throw new InvariantViolationException(
          "workerId=%d exceeds %d", worker.getId(), Invariants.MAX_WORKER_ID);
    }
    WorkerState old = state.findWorker(worker.getId());
    if (checked) {
      Invariants.checkWorkerWrite(state, transaction, old, worker);
    }
    state.digest +=
        Digests.hashRecord(Digests.WORKER_SEED, worker)
            - Digests.hashRecord(Digests.WORKER_SEED, old == null ? null : old.worker());
    state.recordChargeBytes +=
        StateBudget.chargeWorker(worker)
            - StateBudget.chargeWorker(old == null ? null : old.worker());
    state.setWorkers(
        state.workers.with(
            worker.getId(),
            old == null
                ? WorkerState.createIdle(worker, sequence)
                : old.withWorker(worker, sequence)));
    if (old != null) {
      state.workerIdsByName = state.workerIdsByName.remove(old.info().getName());
    }
    state.workerIdsByName = state.workerIdsByName.put(worker.getInfo().getName(), worker.getId());
  }

  private void renewWorker(int workerId, Long renewalSequence) {
    if (state.findWorker(workerId) == null || (checked && renewalSequence != sequence)) {
      throw new InvariantViolationException(
          "workerId=%d is absent, or renewalSequence=%d is not sequence=%d",
          workerId, renewalSequence, sequence);
    }
    setRenewalSequence(workerId, renewalSequence);
  }

  private void setRenewalSequence(int workerId, Long renewalSequence) {
    state.digest +=
        Digests.hashRenewal(workerId, renewalSequence)
            - Digests.hashRenewal(workerId, state.getRenewalSequence(workerId));
    state.renewalSequences =
        state.renewalSequences.with(workerId, renewalSequence, base.renewalSequences);
  }

  private void deleteWorker(int workerId) {
    WorkerState old = state.findWorker(workerId);
    if (old == null) {
      return;
    }
    if (checked && old.getSlotCount() > 0) {
      throw new InvariantViolationException("workerId=%d is deleted with live tasks", workerId);
    }
    setRenewalSequence(workerId, 0L);
    state.digest -= Digests.hashRecord(Digests.WORKER_SEED, old.worker());
    state.recordChargeBytes -= StateBudget.chargeWorker(old.worker());
    state.setWorkers(state.workers.with(workerId, null));
    state.workerIdsByName = state.workerIdsByName.remove(old.info().getName());
  }

  @SuppressWarnings("ReferenceEquality")
  private void writeJob(JobWrite write) {
    JobState existing = state.findJob(write.getName());
    JobState old = existing == null ? JobState.createEmpty(write.getName()) : existing;
    long nameHash = Digests.hashName(old.name());
    int definitionIndex = hashes.size();
    Job job = old.record();
    if (write.hasJob()) {
      job = write.getJob();
      hashes.addReplacement(nameHash + Digests.JOB_SEED, old.record(), job);
    }
    long digestBeforeVersions = state.digest;
    List<JobVersion> versions = writeVersions(old.versions(), write, nameHash);
    long versionOffset = state.digest - digestBeforeVersions;
    int slotIndex = hashes.size();
    SlotWriter slots = new SlotWriter(old, nameHash, Invariants.indexEndReasons(write));
    for (int index = 0; index < write.getPutSlotsCount(); index++) {
      Slot slot = write.getPutSlots(index);
      slots.replaceSlot(slot.getIndex(), slot);
    }
    for (int index = 0; index < write.getDeletedSlotIndexesCount(); index++) {
      slots.replaceSlot(write.getDeletedSlotIndexes(index), null);
    }
    if (write.getDeleteJob()) {
      slots.slots.toList().forEach(slot -> slots.replaceSlot(slot.getIndex(), null));
    }
    if (slots.isDestructive) {
      hashes.addRead(old.record());
      hashes.addRead(old.findVersion(old.record().getVersion()));
    }
    write.getPutVersionsList().forEach(version -> addReadsOfVersion(old, version));
    JobState updated =
        new JobState(
            old.name(),
            job,
            versions,
            slots.slots,
            slots.summary,
            slots.volumes,
            hashes.addChecksumUpdate(old.checksum(), versionOffset, definitionIndex, slotIndex));
    if (write.getDeleteJob()) {
      state.digest -= Digests.hashJob(updated);
      if (existing != null) {
        state.replaceJob(existing, null, true);
      }
      return;
    }
    // A job that is already damaged must still take its workers' reports.
    boolean mustBeIntact = write.hasJob() || old.isVisible() || old.slots().size() == 0;
    if (checked
        && mustBeIntact
        && !job.getPurged()
        && job.getQuarantineReason().isEmpty()
        && !updated.isVisible()) {
      throw new InvariantViolationException(
          "job=%s lacks its record or the spec of version=%d", old.name(), job.getVersion());
    }
    state.replaceJob(
        existing,
        updated,
        existing == null
            || write.hasJob()
            || versions != old.versions()
            || updated.hasVolumes() != old.hasVolumes()
            || JobLinks.isBeingPurged(updated) != JobLinks.isBeingPurged(old)
            || updated.slots().size() != old.slots().size());
  }

  /** Records the versions from which the leader may have copied the spec of {@code version}. */
  private void addReadsOfVersion(JobState old, JobVersion version) {
    hashes.addRead(old.findVersion(old.record().getVersion()));
    hashes.addRead(old.findVersion(version.getRevertedToVersion()));
    String templateName = JobSpecs.findTemplateName(old.name());
    JobState template = templateName == null ? null : state.findJob(templateName);
    if (template != null) {
      hashes.addRead(template.findVersion(template.record().getVersion()));
    }
  }

  private List<JobVersion> writeVersions(List<JobVersion> old, JobWrite write, long nameHash) {
    if (write.getPutVersionsCount() + write.getDeletedVersionsCount() == 0
        && !write.getDeleteJob()) {
      return old;
    }
    VersionWriter writer = new VersionWriter(nameHash, old, hashes);
    List<JobVersion> versions = writer.writeVersions(write);
    state.digest += writer.addedDigest;
    StateBudget.chargeVersions(state, write.getName(), writer.addedChargeBytes, old, versions);
    state.contents = state.contents.replaceVersions(old, versions, writer.contents);
    return versions;
  }

  private void putIdempotencyRecord(IdempotencyRecord record) {
    // The leader copies the records that must outlast their generation.
    hashes.addRead(state.previousGeneration.records().get(record.getKey()));
    IdempotencyGeneration generation = state.currentGeneration;
    var records = generation.records().with(record.getKey(), record);
    if (records.size() == generation.records().size()) {
      throw new InvariantViolationException(
          "idempotency key with low=%x is recorded twice", record.getKey().getLow());
    }
    long hash = Digests.hashIdempotencyRecord(record);
    state.digest += hash;
    state.currentGeneration =
        new IdempotencyGeneration(
            generation.firstSequence(),
            records,
            generation.digest() + hash,
            generation.byteCount() + StateBudget.chargeIdempotencyRecord(record));
  }

  private void replaceToken(String hash, @Nullable Token token) {
    state.digest +=
        Digests.hashRecord(Digests.TOKEN_SEED, token)
            - Digests.hashRecord(Digests.TOKEN_SEED, state.findStoredToken(hash));
    state.tokens = token == null ? state.tokens.remove(hash) : state.tokens.put(hash, token);
  }

  private void replaceNamespace(String name, @Nullable Namespace namespace) {
    state.digest +=
        Digests.hashRecord(Digests.NAMESPACE_SEED, namespace)
            - Digests.hashRecord(Digests.NAMESPACE_SEED, state.namespaces.records.get(name, null));
    state.namespaces = state.namespaces.withRecord(name, namespace);
  }

  private void replaceSecret(String name, @Nullable Secret secret) {
    state.digest -= state.secrets.getDigest();
    long oldChargeBytes = state.secrets.getChargeBytes();
    state.secrets = state.secrets.replaceSecret(name, secret);
    StateBudget.chargeNamespace(state, name, state.secrets.getChargeBytes() - oldChargeBytes, 0);
    state.digest += state.secrets.getDigest();
  }

  private void appendIncidents() {
    List<Incident> incidents = new ArrayList<>(state.incidents);
    incidents.addAll(transaction.getIncidentsList());
    int droppedCount = Math.max(0, incidents.size() - MAX_INCIDENT_COUNT);
    state.digest +=
        Digests.hashIncidents(transaction.getIncidentsList())
            - Digests.hashIncidents(incidents.subList(0, droppedCount));
    state.incidents = List.copyOf(incidents.subList(droppedCount, incidents.size()));
  }

  /** Writes the slots of one job, and the slot lists of their workers. */
  private final class SlotWriter {
    private final String jobName;
    private final long seed;
    private final Long2ObjectMap<StopReason> endReasons;
    private final IntTrie<Slot> originalSlots;
    private IntTrie<Slot> slots;
    private @Nullable JobSummary summary;
    private VolumeIndex volumes;
    private boolean isDestructive;

    SlotWriter(JobState job, long nameHash, Long2ObjectMap<StopReason> endReasons) {
      this.jobName = job.name();
      this.seed = nameHash + Digests.SLOT_SEED;
      this.endReasons = endReasons;
      this.originalSlots = job.slots();
      this.slots = job.slots();
      this.summary = job.storedSummary();
      this.volumes = job.volumes();
    }

    void replaceSlot(int index, @Nullable Slot newSlot) {
      Slot oldSlot = slots.get(index);
      if (checked) {
        Invariants.checkSlotWrite(
            state, transaction, endReasons, base.lastTaskId, oldSlot, newSlot);
      }
      slots = slots.with(index, newSlot, originalSlots);
      volumes = volumes.replaceSlot(oldSlot, newSlot);
      hashes.addReplacement(seed, oldSlot, newSlot);
      StateBudget.chargeSlot(state, oldSlot, newSlot);
      addReadsOfStop(oldSlot, newSlot);
      summary = summary == null ? null : summary.replaceSlot(oldSlot, newSlot);
      int newCount = Slots.countLiveTasks(newSlot);
      for (int position = 0; position < newCount; position++) {
        Task task = Slots.getLiveTask(newSlot, position);
        state.lastTaskId = Math.max(state.lastTaskId, task.getId());
        if (!containsWorker(newSlot, position, task.getWorkerId())) {
          updateWorker(task.getWorkerId(), oldSlot, newSlot);
        }
      }
      for (int position = 0; position < Slots.countLiveTasks(oldSlot); position++) {
        int workerId = Slots.getLiveTask(oldSlot, position).getWorkerId();
        if (!containsWorker(newSlot, newCount, workerId)) {
          updateWorker(workerId, oldSlot, null);
        }
      }
    }

    /** Records what a stop was decided on, if the write orders one or deletes the slot. */
    private void addReadsOfStop(@Nullable Slot oldSlot, @Nullable Slot newSlot) {
      if (oldSlot == null || Slots.isStopping(oldSlot.getTask())) {
        return;
      }
      Task task = Slots.findTask(newSlot, oldSlot.getTask().getId());
      if (task != null && Slots.isStopping(task)) {
        WorkerState worker = state.findWorker(task.getWorkerId());
        hashes.addRead(worker == null ? null : worker.worker());
        isDestructive = true;
      }
      isDestructive |= newSlot == null;
    }

    /** Returns whether one of the first {@code count} live tasks is on {@code workerId}. */
    private static boolean containsWorker(@Nullable Slot slot, int count, int workerId) {
      for (int position = 0; position < count; position++) {
        if (Slots.getLiveTask(slot, position).getWorkerId() == workerId) {
          return true;
        }
      }
      return false;
    }

    private void updateWorker(int workerId, @Nullable Slot oldSlot, @Nullable Slot newSlot) {
      WorkerState worker = state.findWorker(workerId);
      if (worker != null) {
        state.replaceTasks(worker.replaceSlot(jobName, oldSlot, newSlot, sequence), base);
      }
    }
  }
}
