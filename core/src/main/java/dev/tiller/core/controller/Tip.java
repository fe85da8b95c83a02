package dev.tiller.core.controller;

import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.EntryApplier;
import dev.tiller.core.state.TransactionApplier;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** The leader's view: the state after everything that it has proposed, and the open entry. */
public final class Tip {
  /** The controller stops adding to an entry of this size. One decision may exceed it. */
  private static final int FULL_ENTRY_BYTES = 128 * 1024;

  /** Together with an entry that is almost full, this is within the log's limit of 4 MiB. */
  private static final int MAX_DECISION_BYTES = 3_500 * 1024;

  /** A point in the open entry to which a failed decision is rolled back. */
  record Savepoint(ClusterState state, int transactionCount, int undoCount, int entryBytes) {}

  private final int serverId;
  private final long term;
  private final List<Transaction> transactions = new ArrayList<>();
  private final List<Runnable> undoActions = new ArrayList<>();
  private ClusterState state;
  private long work;
  private long sequence;
  private int featureLevel;
  private int entryBytes;
  private long baseDigest;
  private long nowNanos;
  private long wallMillis;
  private String tokenName = "";

  public Tip(ClusterState state, int serverId, long term) {
    this.state = state;
    this.serverId = serverId;
    this.term = term;
    this.sequence = state.getSequence() + 1;
    this.featureLevel = getFeatureLevel(state);
  }

  public ClusterState getState() {
    return state;
  }

  /** Returns the sequence of the open entry. */
  public long getSequence() {
    return sequence;
  }

  public long getTerm() {
    return term;
  }

  long getNowNanos() {
    return nowNanos;
  }

  long getWallMillis() {
    return wallMillis;
  }

  /** Sets the monotonic and the wall time of the decisions that follow. */
  public void setTime(long newNowNanos, long newWallMillis) {
    nowNanos = newNowNanos;
    wallMillis = newWallMillis;
  }

  /** Returns the token of the request that is being decided, or an empty string. */
  String getTokenName() {
    return tokenName;
  }

  void setTokenName(String name) {
    tokenName = name;
  }

  public boolean hasTransactions() {
    return !transactions.isEmpty();
  }

  public boolean isEntryFull() {
    return entryBytes >= FULL_ENTRY_BYTES;
  }

  int getEntryBytes() {
    return entryBytes;
  }

  /** Returns the {@link Work} of this term so far. */
  public long getWork() {
    return work;
  }

  /** Accounts for reads. Transactions are accounted for when they are committed. */
  void addWork(long amount) {
    work += amount;
  }

  /** Runs {@code action} if the current decision is rolled back, after any later such action. */
  void addUndoAction(Runnable action) {
    undoActions.add(action);
  }

  /** Call it between decisions. */
  void clearUndoActions() {
    undoActions.clear();
  }

  /** Applies {@code transaction} and adds it to the open entry. If that throws, nothing changes. */
  public void commitTransaction(Transaction transaction) {
    baseDigest = getBaseDigest();
    state = TransactionApplier.applyTransaction(state, transaction, sequence);
    transactions.add(transaction);
    entryBytes += transaction.getSerializedSize();
    work += Work.estimateWrite(transaction);
  }

  void commitTransaction(JobWrite.Builder write) {
    commitTransaction(Transaction.newBuilder().addJobWrites(write).build());
  }

  void recordIncident(Incident.Kind kind, String subject, String detail) {
    recordIncident(
        Incident.newBuilder()
            .setKind(kind)
            .setServerId(serverId)
            .setSubject(subject)
            .setDetail(detail)
            .build());
  }

  void recordIncident(Incident incident) {
    commitTransaction(
        Transaction.newBuilder()
            .addIncidents(incident.toBuilder().setRecordedAtMs(wallMillis))
            .build());
  }

  Savepoint createSavepoint() {
    return new Savepoint(state, transactions.size(), undoActions.size(), entryBytes);
  }

  /** Throws if the transactions since {@code savepoint} are too large to be proposed. */
  void checkDecisionSize(Savepoint savepoint) {
    int decisionBytes = entryBytes - savepoint.entryBytes();
    if (decisionBytes > MAX_DECISION_BYTES) {
      throw new IllegalStateException(
          "decisionBytes=%d exceeds %d".formatted(decisionBytes, MAX_DECISION_BYTES));
    }
  }

  void rollBack(Savepoint savepoint) {
    state = savepoint.state();
    entryBytes = savepoint.entryBytes();
    transactions.subList(savepoint.transactionCount(), transactions.size()).clear();
    while (undoActions.size() > savepoint.undoCount()) {
      undoActions.removeLast().run();
    }
  }

  /** Returns the open entry, and opens the next. */
  public Entry sealEntry() {
    Entry entry =
        Entry.newBuilder()
            .setFeatureLevel(featureLevel)
            .setPredecessor(state.getHead())
            .setProposerId(serverId)
            .setTerm(term)
            .setSequence(sequence)
            .setProposedAtMs(wallMillis)
            .addAllTransactions(transactions)
            .setBaseDigest(getBaseDigest())
            .setDigest(state.getDigest())
            .build();
    restartAt(state.withHead(EntryApplier.getHeadAfter(entry)));
    return entry;
  }

  /** Drops the open entry and continues from {@code base}. No sequence is used twice in a term. */
  public void restartAt(ClusterState base) {
    state = base;
    sequence = Math.max(sequence, base.getSequence()) + 1;
    featureLevel = getFeatureLevel(base);
    transactions.clear();
    undoActions.clear();
    entryBytes = 0;
  }

  /** Gives the open entry, which must be empty, the later sequence {@code newSequence}. */
  void skipToSequence(long newSequence) {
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

  private static int getFeatureLevel(ClusterState state) {
    return Math.max(1, state.getClusterInfo().getFeatureLevel());
  }
}
