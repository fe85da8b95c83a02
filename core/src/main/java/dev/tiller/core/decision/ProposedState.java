package dev.tiller.core.decision;

import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.core.state.apply.ForkedState;
import dev.tiller.core.state.apply.PendingHashes;
import dev.tiller.core.state.apply.SerialTransactionException;
import dev.tiller.core.state.apply.TransactionApplier;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The leader's view: the state after everything that it has proposed, and the open entry. */
public sealed class ProposedState permits ProposedFork {
  /** The controller stops adding to an entry of this size. One decision may exceed it. */
  public static final int FULL_ENTRY_BYTES = 128 * 1024;

  /** Together with an entry that is almost full, this is within the log's limit of 4 MiB. */
  private static final int MAX_DECISION_BYTES = 3_500 * 1024;

  /** A point in the open entry to which a failed decision is rolled back. */
  public record Savepoint(
      ClusterState state, int transactionCount, int undoCount, int entryBytes, int hashCount) {}

  private final int serverId;
  private final long term;
  private final List<Transaction> transactions = new ArrayList<>();
  private final List<Runnable> undoActions = new ArrayList<>();
  private final IntSet leaseCheckWorkerIds = new IntOpenHashSet();
  private ClusterState state;
  private HistoryBounds bounds = HistoryBounds.DEFAULT;
  private boolean defersHashes;
  private PendingHashes hashes = new PendingHashes();
  private SealedEntry.DigestOffset digestOffset = new SealedEntry.DigestOffset();
  private long work;
  private long sequence;
  private int featureLevel;
  private int entryBytes;
  private long baseDigest;
  private long nowNanos;
  private long wallMillis;
  // The latest wall time at which the open entry had a decision.
  private long decidedAtMillis;
  private String tokenName = "";
  private long surgeAfterChangeCount;
  // The last sequence that may have a renewal which was sent before this term.
  private long staleRenewalSequence;
  private Set<String> heardDatacenters = Set.of();
  private boolean isForked;

  public ProposedState(ClusterState state, int serverId, long term) {
    this.state = state;
    this.serverId = serverId;
    this.term = term;
    this.sequence = state.getSequence() + 1;
    this.featureLevel = FeatureLevels.getLevel(state);
  }

  /**
   * Leaves the hashing of most records to {@link SealedEntry#completeEntry}. The digest of {@link
   * #getState} is provisional from then on.
   */
  public void deferHashes() {
    defersHashes = true;
  }

  public HistoryBounds getBounds() {
    return bounds;
  }

  public void setBounds(HistoryBounds newBounds) {
    bounds = newBounds;
  }

  public ClusterState getState() {
    return state;
  }

  /** Returns the id that precedes that of the next new task. */
  public long getLastTaskId() {
    return state.getLastTaskId();
  }

  /** Returns the worker with every task that the decisions so far have added or ended. */
  public @Nullable WorkerState findWorkerWithTasks(int workerId) {
    return state.findWorker(workerId);
  }

  /**
   * Runs {@code action}, which changes the leader's memory that other jobs' steps also use. A
   * {@link ProposedFork} defers it until the join.
   */
  public void runShared(Runnable action) {
    action.run();
  }

  /** Declares that the current step must not run beside the steps of other jobs. */
  public void requireSerial() {}

  /** Returns the sequence of the open entry. */
  public long getSequence() {
    return sequence;
  }

  /**
   * Returns whether no server proposes these decisions, so that no worker will download for them.
   */
  public boolean isPreview() {
    return getServerId() == 0;
  }

  public int getServerId() {
    return serverId;
  }

  public long getTerm() {
    return term;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  public long getWallMillis() {
    return wallMillis;
  }

  /** Sets the monotonic and the wall time of the decisions that follow. */
  public void setTime(long newNowNanos, long newWallMillis) {
    decidedAtMillis = hasTransactions() ? Math.max(decidedAtMillis, wallMillis) : 0;
    nowNanos = newNowNanos;
    wallMillis = newWallMillis;
  }

  /** Returns the token of the request that is being decided, or an empty string. */
  public String getTokenName() {
    return tokenName;
  }

  public void setTokenName(String name) {
    tokenName = name;
  }

  /** Returns how often a job's {@code surge_after} may have changed in this term. */
  public long getSurgeAfterChangeCount() {
    return surgeAfterChangeCount;
  }

  public void recordSurgeAfterChange() {
    surgeAfterChangeCount++;
  }

  /** Returns whether neither the worker nor its datacenter has been heard since the election. */
  public boolean mayBeLostWithFormerLeader(WorkerState worker) {
    return getState().getRenewalSequence(worker.id()) <= staleRenewalSequence
        && !heardDatacenters.contains(worker.datacenter());
  }

  public void setHeardDatacenters(Set<String> names) {
    heardDatacenters = names;
  }

  /** Declares that the entries up to the open one may have renewals from before this term. */
  public void recordStaleRenewals() {
    staleRenewalSequence = sequence;
  }

  /** Makes the next lease scan visit the worker's tasks, whatever the age of its last renewal. */
  public void requestLeaseCheck(int workerId) {
    leaseCheckWorkerIds.add(workerId);
  }

  public void drainLeaseChecks(IntConsumer action) {
    leaseCheckWorkerIds.forEach(action);
    leaseCheckWorkerIds.clear();
  }

  public boolean hasTransactions() {
    return !transactions.isEmpty();
  }

  public boolean isEntryFull() {
    return entryBytes >= FULL_ENTRY_BYTES;
  }

  public int getEntryBytes() {
    return entryBytes;
  }

  /** Returns the {@link Work} of this term so far. */
  public long getWork() {
    return work;
  }

  /** Accounts for reads. Transactions are accounted for when they are committed. */
  public void addWork(long amount) {
    requireUnforked();
    work += amount;
  }

  /** Runs {@code action} if the current decision is rolled back, after any later such action. */
  public void addUndoAction(Runnable action) {
    requireUnforked();
    undoActions.add(action);
  }

  /** Call it between decisions. */
  public void clearUndoActions() {
    undoActions.clear();
  }

  /** Applies {@code transaction} and adds it to the open entry. If that throws, nothing changes. */
  public void commitTransaction(Transaction transaction) {
    requireUnforked();
    baseDigest = getBaseDigest();
    int hashCount = hashes.size();
    try {
      state =
          defersHashes
              ? TransactionApplier.applyTransaction(state, transaction, sequence, hashes)
              : TransactionApplier.applyTransaction(state, transaction, sequence);
    } catch (RuntimeException exception) {
      hashes.truncate(hashCount);
      throw exception;
    }
    transactions.add(transaction);
    countTransaction(transaction);
  }

  final void countTransaction(Transaction transaction) {
    entryBytes += transaction.getSerializedSize();
    work += Work.estimateWrite(transaction);
  }

  public void commitTransaction(JobWrite.Builder write) {
    JobState old =
        write.getJob().getBlockedReason().isEmpty() ? null : state.findJob(write.getName());
    write.setRolloutStatusChanged(
        old != null
            && old.record().getRollout().getStatus() != write.getJob().getRollout().getStatus());
    commitTransaction(Transaction.newBuilder().addJobWrites(write).build());
  }

  public void recordIncident(Incident.Kind kind, String subject, String detail) {
    recordIncident(
        Incident.newBuilder()
            .setKind(kind)
            .setServerId(serverId)
            .setSubject(subject)
            .setDetail(detail)
            .build());
  }

  public void recordIncident(Incident incident) {
    commitTransaction(
        Transaction.newBuilder()
            .addIncidents(incident.toBuilder().setRecordedAtMs(wallMillis))
            .build());
  }

  public Savepoint createSavepoint() {
    return new Savepoint(state, transactions.size(), undoActions.size(), entryBytes, hashes.size());
  }

  /** Throws if the transactions since {@code savepoint} are too large to be proposed. */
  public void checkDecisionSize(Savepoint savepoint) {
    int decisionBytes = entryBytes - savepoint.entryBytes();
    if (decisionBytes > MAX_DECISION_BYTES) {
      throw new IllegalStateException(
          "decisionBytes=%d exceeds %d".formatted(decisionBytes, MAX_DECISION_BYTES));
    }
  }

  public void rollBack(Savepoint savepoint) {
    state = savepoint.state();
    hashes.truncate(savepoint.hashCount());
    transactions.subList(savepoint.transactionCount(), transactions.size()).clear();
    undoDecisions(savepoint);
  }

  /** Rolls back everything but the transactions. */
  final void undoDecisions(Savepoint savepoint) {
    entryBytes = savepoint.entryBytes();
    while (undoActions.size() > savepoint.undoCount()) {
      undoActions.removeLast().run();
    }
  }

  /**
   * Passes a forked state to {@code decide}, which returns it joined, and adds the joined
   * transactions to the open entry. Meanwhile any thread may read this object, and a write throws.
   * If {@code decide} throws, nothing changes.
   *
   * @param decide must give its second argument to {@link ForkedState#join}
   */
  public void decideInForks(BiFunction<ForkedState, PendingHashes, ForkedState.Joined> decide) {
    PendingHashes joinedHashes = defersHashes ? hashes : new PendingHashes();
    ForkedState.Joined joined;
    isForked = true;
    try {
      joined = decide.apply(new ForkedState(state, sequence), joinedHashes);
    } finally {
      isForked = false;
    }
    baseDigest = getBaseDigest();
    state = defersHashes ? joined.state() : joined.state().addToDigest(joinedHashes.computeSum());
    for (Transaction transaction : joined.transactions()) {
      transactions.add(transaction);
      entryBytes += transaction.getSerializedSize();
    }
  }

  /** A fork's step that reaches its parent through a shared object is repeated serially. */
  private void requireUnforked() {
    if (isForked) {
      throw new SerialTransactionException();
    }
  }

  /** Takes the sequence and the time of {@code parent}, and restarts the counters at 0. */
  final void inheritContext(ProposedState parent) {
    sequence = parent.sequence;
    bounds = parent.bounds;
    staleRenewalSequence = parent.staleRenewalSequence;
    heardDatacenters = parent.heardDatacenters;
    nowNanos = parent.nowNanos;
    wallMillis = parent.wallMillis;
    tokenName = "";
    entryBytes = 0;
    work = 0;
    undoActions.clear();
  }

  final int getUndoCount() {
    return undoActions.size();
  }

  /** Returns the open entry, and opens the next. */
  public Entry sealEntry() {
    return sealDraft().completeEntry();
  }

  /** Like {@link #sealEntry}, but leaves the completion of the entry to the caller. */
  public SealedEntry sealDraft() {
    Entry entry =
        Entry.newBuilder()
            .setFeatureLevel(featureLevel)
            .setPredecessor(state.getHead())
            .setProposerId(serverId)
            .setTerm(term)
            .setSequence(sequence)
            .setProposedAtMs(Math.max(decidedAtMillis, wallMillis))
            .addAllTransactions(transactions)
            .setBaseDigest(getBaseDigest())
            .setDigest(state.getDigest())
            .build();
    var sealed = new SealedEntry(entry, hashes, digestOffset);
    openEntry(state.withHead(EntryApplier.getHeadAfter(entry)));
    return sealed;
  }

  /** Drops the open entry and continues from {@code base}. No sequence is used twice in a term. */
  public void restartAt(ClusterState base) {
    digestOffset = new SealedEntry.DigestOffset();
    openEntry(base);
  }

  private void openEntry(ClusterState base) {
    hashes = new PendingHashes();
    state = base;
    sequence = Math.max(sequence, base.getSequence()) + 1;
    featureLevel = FeatureLevels.getLevel(base);
    transactions.clear();
    decidedAtMillis = 0;
    undoActions.clear();
    entryBytes = 0;
  }

  /** Gives the open entry, which must be empty, the later sequence {@code newSequence}. */
  public void skipToSequence(long newSequence) {
    if (hasTransactions()) {
      throw new IllegalStateException("the entry with sequence=%d has begun".formatted(sequence));
    }
    sequence = Math.max(sequence, newSequence);
  }

  /** Changes the state outside the log. */
  public void transformState(UnaryOperator<ClusterState> function) {
    state = function.apply(state);
  }

  private long getBaseDigest() {
    return transactions.isEmpty() ? state.getDigest() : baseDigest;
  }
}
