package dev.tiller.core.decision;

import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.apply.SerialTransactionException;
import dev.tiller.core.state.apply.StateFork;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The proposed state as one partition's steps see it during a round. Whatever leaves the partition
 * either waits for the join, or throws {@link SerialTransactionException}. Between rounds it reads
 * its parent, because a worker request keeps the proposed state of the step that made it.
 */
public final class ProposedFork extends ProposedState {
  private final ProposedState parent;
  private final List<Runnable> sharedActions = new ArrayList<>();
  private @Nullable StateFork fork;
  private long precedingTaskId;
  private long maxTaskId;

  public ProposedFork(ProposedState parent) {
    super(ClusterState.EMPTY, parent.getServerId(), parent.getTerm());
    this.parent = parent;
  }

  /** New tasks get the {@code taskIdCount} ids that follow {@code newPrecedingTaskId}. */
  public void beginRound(StateFork newFork, long newPrecedingTaskId, int taskIdCount) {
    inheritContext(parent);
    fork = newFork;
    precedingTaskId = newPrecedingTaskId;
    maxTaskId = newPrecedingTaskId + taskIdCount;
  }

  @Override
  public void requestLeaseCheck(int workerId) {
    runShared(() -> parent.requestLeaseCheck(workerId));
  }

  public void endRound() {
    fork = null;
    clearUndoActions();
  }

  /** Removes and returns the actions that {@link #runShared} has deferred, in their order. */
  public List<Runnable> takeSharedActions() {
    List<Runnable> actions = List.copyOf(sharedActions);
    sharedActions.clear();
    return actions;
  }

  @Override
  public ClusterState getState() {
    return fork == null ? parent.getState() : fork.getState();
  }

  @Override
  public long getLastTaskId() {
    return Math.max(precedingTaskId, getState().getLastTaskId());
  }

  @Override
  public @Nullable WorkerState findWorkerWithTasks(int workerId) {
    return fork == null ? parent.findWorkerWithTasks(workerId) : fork.computeWorker(workerId);
  }

  @Override
  public void runShared(Runnable action) {
    int actionCount = sharedActions.size();
    sharedActions.add(action);
    // After takeSharedActions the list is shorter.
    addUndoAction(() ->
        sharedActions
            .subList(Math.min(actionCount, sharedActions.size()), sharedActions.size())
            .clear());
  }

  @Override
  public void requireSerial() {
    throw new SerialTransactionException();
  }

  @Override
  public void recordSurgeAfterChange() {
    runShared(parent::recordSurgeAfterChange);
  }

  @Override
  public void addWork(long amount) {
    if (fork == null) {
      parent.addWork(amount);
    } else {
      super.addWork(amount);
    }
  }

  /** If it throws, the caller must roll the step back. */
  @Override
  public void commitTransaction(Transaction transaction) {
    getFork().applyTransaction(transaction);
    countTransaction(transaction);
    if (getState().getLastTaskId() > maxTaskId) {
      requireSerial();
    }
  }

  @Override
  public Savepoint createSavepoint() {
    StateFork.Savepoint savepoint = getFork().createSavepoint();
    return new Savepoint(
        savepoint.state(),
        savepoint.transactionCount(),
        getUndoCount(),
        getEntryBytes(),
        savepoint.hashCount());
  }

  @Override
  public void rollBack(Savepoint savepoint) {
    getFork()
        .rollBack(
            new StateFork.Savepoint(
                savepoint.state(), savepoint.transactionCount(), savepoint.hashCount()));
    undoDecisions(savepoint);
  }

  private StateFork getFork() {
    return Objects.requireNonNull(fork, "the fork is outside a round");
  }
}
