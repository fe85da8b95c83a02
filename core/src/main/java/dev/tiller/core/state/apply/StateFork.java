package dev.tiller.core.state.apply;

import dev.tiller.core.model.AuditWrite;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.InvariantViolationException;
import dev.tiller.core.state.JobPartitions;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one partition of a {@link ForkedState}. Different forks may be used concurrently,
 * each by one thread at a time.
 */
public final class StateFork {
  /** The partition of the fork that writes shared records, and no job. */
  static final int SHARED_RECORDS = -1;

  /** A point to which the fork can be rolled back. */
  public record Savepoint(ClusterState state, int transactionCount, int hashCount) {}

  /** {@code updates} has an element for each job write. */
  record AppliedTransaction(Transaction transaction, List<IndexUpdate> updates) {}

  final List<AppliedTransaction> transactions = new ArrayList<>();
  final PendingHashes hashes = new PendingHashes();
  private final int partition;
  private final long sequence;
  private ClusterState state;

  StateFork(ClusterState base, int partition, long sequence) {
    this.state = base;
    this.partition = partition;
    this.sequence = sequence;
  }

  /**
   * Returns the base with this fork's jobs, and with their usage, charges, contents and task ids;
   * see {@link ClusterState#restrictToPartition}. In a partition, the workers and the shared
   * records are the base's. The digest is provisional.
   */
  public ClusterState getState() {
    return state;
  }

  /** Returns the worker with this fork's writes. Takes time in proportion to those. */
  public @Nullable WorkerState computeWorker(int workerId) {
    WorkerState worker = state.findWorker(workerId);
    if (worker == null) {
      return null;
    }
    for (AppliedTransaction applied : transactions) {
      for (IndexUpdate update : applied.updates()) {
        for (IndexUpdate.WorkerUpdate workerUpdate : update.workerUpdates()) {
          worker = workerUpdate.workerId() == workerId ? workerUpdate.applyTo(worker) : worker;
        }
      }
    }
    return worker;
  }

  /** Returns whether {@link #applyTransaction} may be called with {@code transaction}. */
  public boolean accepts(Transaction transaction) {
    for (int index = 0; index < transaction.getJobWritesCount(); index++) {
      if (JobPartitions.getIndex(transaction.getJobWrites(index).getName()) != partition) {
        return false;
      }
    }
    return PartitionRules.isPartitionable(transaction)
        && (partition == SHARED_RECORDS || !dependsOnSharedRecords(transaction));
  }

  /** A partition cannot decide these, because it does not see the other partitions' records. */
  private static boolean dependsOnSharedRecords(Transaction transaction) {
    AuditWrite audit = transaction.getAudit();
    return transaction.getRotateIdempotencyRecords()
        || audit.hasSealedChunk()
        || audit.hasRewrittenChunk()
        || audit.getDropOldestChunk();
  }

  /**
   * If it throws, nothing changes.
   *
   * @throws SerialTransactionException unless the fork {@link #accepts} the transaction
   * @throws InvariantViolationException if the transaction breaks an invariant
   */
  public void applyTransaction(Transaction transaction) {
    if (!accepts(transaction)) {
      throw new SerialTransactionException();
    }
    int hashCount = hashes.size();
    ClusterState next = new ClusterState(state);
    List<IndexUpdate> updates = new ArrayList<>(transaction.getJobWritesCount());
    try {
      for (JobWrite write : transaction.getJobWritesList()) {
        IndexUpdate update =
            JobWriter.writeJob(next, transaction, write, sequence, state.lastTaskId, hashes);
        next.contents = next.contents.applyChange(update.contentChange());
        updates.add(update);
      }
      if (partition == SHARED_RECORDS) {
        next = TransactionApplier.applySharedRecords(next, transaction, sequence, hashes);
      }
    } catch (RuntimeException exception) {
      hashes.truncate(hashCount);
      throw exception;
    }
    state = next;
    transactions.add(new AppliedTransaction(transaction, updates));
  }

  /** Applies the shared records that a partition has listed in {@code transaction}. */
  void applyListedRecords(Transaction transaction) {
    state = TransactionApplier.applySharedRecords(state, transaction, sequence, hashes);
  }

  public Savepoint createSavepoint() {
    return new Savepoint(state, transactions.size(), hashes.size());
  }

  public void rollBack(Savepoint savepoint) {
    state = savepoint.state();
    hashes.truncate(savepoint.hashCount());
    transactions.subList(savepoint.transactionCount(), transactions.size()).clear();
  }
}
