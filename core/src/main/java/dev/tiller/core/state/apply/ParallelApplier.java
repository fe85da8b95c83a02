package dev.tiller.core.state.apply;

import dev.tiller.core.model.Entry;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.DigestOffset;
import dev.tiller.core.state.apply.PartitionedEntry.Step;
import dev.tiller.core.state.collections.ListMapper;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies consecutive entries with the results of {@link EntryApplier}, and the job partitions
 * concurrently. Those that another replica has applied are {@link MergedRun merged}. It only ever
 * accepts entries: after any failure, the serial applier decides. See journal/parallel-apply.md.
 */
public final class ParallelApplier {
  /**
   * About 2 ms of serial work. For half as many job writes, threads save a sixth of the time and
   * nearly double the CPU time. A server that falls behind gets more entries at once.
   */
  public static final int MIN_WRITE_COUNT = 256;

  /**
   * Entries that have no state between them.
   *
   * @param outcome of the last entry. If there are several, all have applied, and none deletes a
   *     worker or writes the cluster's info
   */
  public record Batch(int entryCount, EntryApplier.Outcome outcome) {}

  private final ListMapper mapper;
  private final int minWriteCount;

  /** Fewer than {@code minWriteCount} consecutive job writes are applied serially. */
  public ParallelApplier(ListMapper mapper, int minWriteCount) {
    this.mapper = mapper;
    this.minWriteCount = minWriteCount;
  }

  /** Returns batches that cover {@code entries}, in order. */
  public List<Batch> applyEntries(ClusterState base, List<PartitionedEntry> entries) {
    List<Batch> batches = new ArrayList<>();
    int appliedCount = 0;
    for (int start = 0, end; start < entries.size(); start = end) {
      end = start + measureChain(entries.subList(start, entries.size()));
      List<PartitionedEntry> confirmed = selectConfirmed(entries.subList(start, end));
      if (confirmed.isEmpty()) {
        continue;
      }
      batches.addAll(
          applyChecked(getLastState(base, batches), entries.subList(appliedCount, start)));
      appliedCount = start;
      ClusterState merged = tryMerge(getLastState(base, batches), confirmed);
      if (merged != null) {
        var outcome = new EntryApplier.Applied(merged, confirmed.getLast().getEntry());
        batches.add(new Batch(confirmed.size(), outcome));
        appliedCount += confirmed.size();
      }
    }
    batches.addAll(
        applyChecked(getLastState(base, batches), entries.subList(appliedCount, entries.size())));
    return batches;
  }

  private static ClusterState getLastState(ClusterState base, List<Batch> batches) {
    return batches.isEmpty() ? base : batches.getLast().outcome().state();
  }

  /** Returns how many of {@code entries}, at least one, are mergeable and follow each other. */
  private static int measureChain(List<PartitionedEntry> entries) {
    int count = 1;
    while (count < entries.size()
        && entries.get(count - 1).isMergeable()
        && entries.get(count).isMergeable()
        && EntryApplier.getHeadAfter(entries.get(count - 1).getEntry())
            .equals(entries.get(count).getEntry().getPredecessor())) {
      count++;
    }
    return count;
  }

  /** Returns the entries that the last of {@code chain} knows to have applied on two replicas. */
  private static List<PartitionedEntry> selectConfirmed(List<PartitionedEntry> chain) {
    long confirmedSequence = chain.getLast().getEntry().getConfirmedSequence();
    return chain.stream()
        .takeWhile(entry -> entry.getEntry().getSequence() <= confirmedSequence)
        .toList();
  }

  /**
   * Returns the state after {@code entries}, which must have applied on another replica. Returns
   * null if they are too small, or do not lead from {@code base} to their predicted digest.
   */
  public @Nullable ClusterState tryMerge(ClusterState base, List<PartitionedEntry> entries) {
    List<Step> steps = new ArrayList<>();
    entries.forEach(entry -> steps.addAll(entry.steps));
    if (entries.isEmpty()
        || PartitionedEntry.countJobWrites(steps) < minWriteCount
        || !formChain(base, entries)) {
      return null;
    }
    Entry last = entries.getLast().getEntry();
    try {
      ClusterState state = new MergedRun(base, steps, last.getSequence()).applySteps(mapper);
      return state.digest + getOffset(base, entries).getTotal() == last.getDigest()
          ? finishRun(state, base, entries)
          : null;
    } catch (RuntimeException _) {
      return null;
    }
  }

  private List<Batch> applyChecked(ClusterState base, List<PartitionedEntry> entries) {
    List<Batch> batches = new ArrayList<>();
    ClusterState state = base;
    for (int start = 0, end; start < entries.size(); start = end) {
      end = start + 1;
      while (end < entries.size()
          && entries.get(start).isPartitionable
          && entries.get(end).isPartitionable) {
        end++;
      }
      List<PartitionedEntry> group = entries.subList(start, end);
      ClusterState applied = tryApply(state, group);
      if (applied != null) {
        state = applied;
        batches.add(
            new Batch(group.size(), new EntryApplier.Applied(state, group.getLast().getEntry())));
        continue;
      }
      for (PartitionedEntry entry : group) {
        EntryApplier.Outcome outcome = EntryApplier.applyEntry(state, entry.getEntry());
        state = outcome.state();
        batches.add(new Batch(1, outcome));
      }
    }
    return batches;
  }

  /**
   * Returns null if an entry does not apply, or if the entries are too small. No entry but the last
   * may change the feature level.
   */
  public @Nullable ClusterState tryApply(ClusterState base, List<PartitionedEntry> entries) {
    List<Step> steps = new ArrayList<>();
    entries.forEach(entry -> steps.addAll(entry.steps));
    if (PartitionedEntry.countJobWrites(steps) < minWriteCount || !formChain(base, entries)) {
      return null;
    }
    var digests = new EntryDigests(entries);
    ClusterState state = base;
    try {
      for (int start = 0, end; start < steps.size(); start = end) {
        end = start + 1;
        while (end < steps.size()
            && steps.get(end).isPartitionable() == steps.get(start).isPartitionable()) {
          end++;
        }
        state = applySteps(state, steps.subList(start, end), digests);
      }
    } catch (RuntimeException _) {
      // The serial applier finds the first failure in log order, and describes it.
      return null;
    }
    return digests.matchPredictions(base.digest + getOffset(base, entries).getTotal())
        ? finishRun(state, base, entries)
        : null;
  }

  /** Entries that change the offset after the first one's base are left to the serial applier. */
  private static DigestOffset getOffset(ClusterState base, List<PartitionedEntry> entries) {
    return EntryApplier.getBaseOffset(base, entries.getFirst().getEntry());
  }

  private static ClusterState finishRun(
      ClusterState state, ClusterState base, List<PartitionedEntry> entries) {
    ClusterState finished = state.withHead(EntryApplier.getHeadAfter(entries.getLast().getEntry()));
    finished.digestOffset = getOffset(base, entries);
    return finished;
  }

  /** Returns whether each entry follows its predecessor, if that has the predicted digest. */
  private static boolean formChain(ClusterState base, List<PartitionedEntry> entries) {
    ClusterState predicted = new ClusterState(base);
    DigestOffset offset = getOffset(base, entries);
    for (PartitionedEntry partitioned : entries) {
      Entry entry = partitioned.getEntry();
      if (EntryApplier.checkPreconditions(predicted, entry) != null) {
        return false;
      }
      predicted.head = EntryApplier.getHeadAfter(entry);
      predicted.digest = entry.getDigest() - offset.getTotal();
      predicted.digestOffset = offset;
    }
    return true;
  }

  private ClusterState applySteps(ClusterState base, List<Step> steps, EntryDigests digests) {
    if (steps.getFirst().isPartitionable()
        && PartitionedEntry.countJobWrites(steps) >= minWriteCount) {
      return new ParallelRun(base, steps, digests).applySteps(mapper);
    }
    EntryDigests.Writer writer = digests.createWriter(base);
    for (Step step : steps) {
      PendingHashes hashes = writer.beginEntry(step.sequence());
      writer.state =
          TransactionApplier.applyTransaction(
              writer.state, step.transaction(), step.sequence(), hashes);
    }
    return writer.finishWrites();
  }
}
