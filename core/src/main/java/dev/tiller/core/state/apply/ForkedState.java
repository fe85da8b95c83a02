package dev.tiller.core.state.apply;

import dev.tiller.core.model.Content;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.ContentChange;
import dev.tiller.core.state.ContentStore;
import dev.tiller.core.state.InvariantViolationException;
import dev.tiller.core.state.JobPartitions;
import dev.tiller.core.state.apply.StateFork.AppliedTransaction;
import dev.tiller.core.state.collections.ListMapper;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A state whose job partitions a proposer writes concurrently, and then joins once. The result is
 * that of applying the joined transactions serially.
 */
public final class ForkedState {
  /** {@code transactions} are in log order. */
  public record Joined(ClusterState state, List<Transaction> transactions) {}

  private final ClusterState base;
  private final long sequence;
  private final List<StateFork> forks = new ArrayList<>(JobPartitions.COUNT);

  /** The forks' transactions become part of the entry {@code sequence}. */
  public ForkedState(ClusterState base, long sequence) {
    this.base = base;
    this.sequence = sequence;
    for (int partition = 0; partition < JobPartitions.COUNT; partition++) {
      forks.add(new StateFork(base.restrictToPartition(partition), partition, sequence));
    }
  }

  public StateFork getFork(int partition) {
    return forks.get(partition);
  }

  /**
   * Orders the transactions by partition, and updates the shared indexes. If it throws, {@code
   * hashes} is unchanged.
   *
   * @param hashes receives the hashes that the digest of the result lacks
   * @param writeSharedRecords runs on any thread, with a fork that has all partitions' shared
   *     records and none of their jobs. Its transactions come last
   * @throws InvariantViolationException if an idempotency key repeats, or the ids of new tasks do
   *     not increase
   */
  public Joined join(
      ListMapper mapper, PendingHashes hashes, Consumer<StateFork> writeSharedRecords) {
    var joiner = new ForkJoiner(base);
    List<AppliedTransaction> applied = new ArrayList<>();
    for (int partition = 0; partition < JobPartitions.COUNT; partition++) {
      joiner.setFork(partition, forks.get(partition).getState());
      applied.addAll(forks.get(partition).transactions);
    }
    applied.forEach(each -> joiner.addTransaction(each.updates()));
    var shared = new StateFork(base, StateFork.SHARED_RECORDS, sequence);
    List<Transaction> transactions = new ArrayList<>(applied.size());
    ClusterState state =
        joiner.joinForks(
            mapper,
            () -> {
              for (AppliedTransaction each : applied) {
                if (PartitionRules.hasSharedRecords(each.transaction())) {
                  shared.applyListedRecords(each.transaction());
                }
              }
              writeSharedRecords.accept(shared);
              return shared.getState();
            },
            () -> updateContents(applied, transactions));
    forks.forEach(fork -> hashes.addAll(fork.hashes));
    hashes.addAll(shared.hashes);
    shared.transactions.forEach(each -> transactions.add(each.transaction()));
    return new Joined(state, transactions);
  }

  /**
   * A fork omits the chunks that it sees in the base, but an earlier partition may have removed the
   * last reference to one. So this adds each transaction to {@code completed}, with such chunks.
   */
  private ContentStore updateContents(
      List<AppliedTransaction> applied, List<Transaction> completed) {
    ContentStore contents = base.contents;
    for (AppliedTransaction each : applied) {
      Transaction transaction = each.transaction();
      for (int index = 0; index < each.updates().size(); index++) {
        ContentChange change = each.updates().get(index).contentChange();
        try {
          contents = contents.applyChange(change);
        } catch (InvariantViolationException _) {
          List<Content> removed = contents.copyMissing(change, base.contents);
          contents = contents.applyChange(change.supplyContents(removed));
          var write = transaction.getJobWrites(index).toBuilder().addAllPutContents(removed);
          transaction = transaction.toBuilder().setJobWrites(index, write).build();
        }
      }
      completed.add(transaction);
    }
    return contents;
  }
}
