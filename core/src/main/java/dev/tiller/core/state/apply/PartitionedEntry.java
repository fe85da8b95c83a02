package dev.tiller.core.state.apply;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.JobPartitions;
import java.util.ArrayList;
import java.util.List;

/** An entry with what {@link ParallelApplier} needs to know of it. Building one needs no state. */
public final class PartitionedEntry {
  /** {@code partitions} has the partition of each job write. */
  @SuppressWarnings("ArrayRecordComponent")
  record Step(
      Transaction transaction,
      long sequence,
      boolean isPartitionable,
      boolean hasSharedRecords,
      int[] partitions) {}

  final List<Step> steps;
  final boolean isPartitionable;
  private final boolean isMergeable;
  private final Entry entry;

  public PartitionedEntry(Entry entry) {
    this.entry = entry;
    this.steps = new ArrayList<>(entry.getTransactionsCount());
    boolean hasSerialStep = false;
    boolean needsOwnState = false;
    for (Transaction transaction : entry.getTransactionsList()) {
      int[] partitions = new int[transaction.getJobWritesCount()];
      for (int index = 0; index < partitions.length; index++) {
        partitions[index] = JobPartitions.getIndex(transaction.getJobWrites(index).getName());
      }
      var step =
          new Step(
              transaction,
              entry.getSequence(),
              PartitionRules.isPartitionable(transaction),
              PartitionRules.hasSharedRecords(transaction),
              partitions);
      steps.add(step);
      hasSerialStep |= !step.isPartitionable();
      needsOwnState |= transaction.hasClusterInfo() || transaction.getDeletedWorkerIdsCount() > 0;
    }
    // ChainTracker needs the state before such an entry.
    boolean hasLegacyRewrite = LegacyAuditDigests.hasRewrite(entry);
    this.isMergeable = !needsOwnState && !hasLegacyRewrite;
    this.isPartitionable = !hasSerialStep && !hasLegacyRewrite;
  }

  public static PartitionedEntry parseFrom(byte[] bytes) throws InvalidProtocolBufferException {
    return new PartitionedEntry(Entry.parseFrom(bytes));
  }

  public Entry getEntry() {
    return entry;
  }

  /** Returns false if later preconditions, or its events, need the state right after this entry. */
  public boolean isMergeable() {
    return isMergeable;
  }

  static int countJobWrites(List<Step> steps) {
    int count = 0;
    for (Step step : steps) {
      count += step.partitions().length;
    }
    return count;
  }
}
