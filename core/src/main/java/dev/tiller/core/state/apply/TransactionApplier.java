package dev.tiller.core.state.apply;

import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.IdempotencyGeneration;
import dev.tiller.core.state.InvariantViolationException;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.releases.ReleaseWriter;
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
    applier.applyEffects(transaction.getJobWritesList());
    return applier.state;
  }

  /** The same without the job writes. See {@link PartitionRules}. */
  static ClusterState applySharedRecords(
      ClusterState base, Transaction transaction, long sequence, PendingHashes hashes) {
    TransactionApplier applier = new TransactionApplier(base, transaction, sequence, hashes);
    applier.applyEffects(List.of());
    return applier.state;
  }

  private void applyEffects(List<JobWrite> jobWrites) {
    if (transaction.hasClusterInfo()) {
      state.digest +=
          Digests.hashRecord(Digests.CLUSTER_SEED, transaction.getClusterInfo())
              - Digests.hashRecord(Digests.CLUSTER_SEED, state.clusterInfo);
      if (transaction.getClusterInfo().getEpochSequence() != state.clusterInfo.getEpochSequence()) {
        beginEpoch(transaction.getClusterInfo().getEpochSequence());
      }
      state.clusterInfo = transaction.getClusterInfo();
      state.lastTaskId = Math.max(state.lastTaskId, state.clusterInfo.getTaskIdFloor());
    }
    for (Worker worker : transaction.getPutWorkersList()) {
      putWorker(worker);
    }
    // Boxed once, so that a scan of all workers reads few distinct objects.
    Long renewalSequence = transaction.getRenewalSequence();
    for (int index = 0; index < transaction.getRenewedWorkerIdsCount(); index++) {
      renewWorker(transaction.getRenewedWorkerIds(index), renewalSequence);
    }
    for (JobWrite write : jobWrites) {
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
    for (int index = 0; index < transaction.getReleaseWritesCount(); index++) {
      ReleaseWriter.applyWrite(state, transaction.getReleaseWrites(index));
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
      state.workerIdsByName = state.workerIdsByName.with(old.info().getName(), null);
    }
    state.workerIdsByName = state.workerIdsByName.with(worker.getInfo().getName(), worker.getId());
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
    state.workerIdsByName = state.workerIdsByName.with(old.info().getName(), null);
  }

  private void writeJob(JobWrite write) {
    IndexUpdate update =
        JobWriter.writeJob(state, transaction, write, sequence, base.lastTaskId, hashes);
    state.contents = state.contents.applyChange(update.contentChange());
    for (IndexUpdate.WorkerUpdate workerUpdate : update.workerUpdates()) {
      WorkerState worker = state.findWorker(workerUpdate.workerId());
      if (worker != null) {
        state.replaceTasks(workerUpdate.applyTo(worker), base);
      }
    }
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
    state.recordChargeBytes +=
        StateBudget.chargeToken(token) - StateBudget.chargeToken(state.findStoredToken(hash));
    state.tokens = state.tokens.with(hash, token);
  }

  private void replaceNamespace(String name, @Nullable Namespace namespace) {
    state.digest +=
        Digests.hashRecord(Digests.NAMESPACE_SEED, namespace)
            - Digests.hashRecord(Digests.NAMESPACE_SEED, state.namespaces.records.get(name));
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
}
