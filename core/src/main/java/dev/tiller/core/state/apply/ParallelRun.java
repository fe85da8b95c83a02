package dev.tiller.core.state.apply;

import dev.tiller.core.model.JobWrite;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.ContentStore;
import dev.tiller.core.state.JobPartitions;
import dev.tiller.core.state.apply.PartitionedEntry.Step;
import dev.tiller.core.state.collections.ListMapper;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Applies consecutive partitionable transactions in a job phase and an index phase. */
final class ParallelRun {
  /** The approximate time of the job phase. */
  private static final int MICROS_PER_WRITE = 6;

  private final class Partition implements Runnable {
    final int index;
    // For each job write, the index of its step and its index in that step.
    final IntList positions = new IntArrayList();

    Partition(int index) {
      this.index = index;
    }

    @Override
    public void run() {
      EntryDigests.Writer writer = digests.createWriter(base.restrictToPartition(index));
      for (int offset = 0; offset < positions.size(); offset += 2) {
        int stepIndex = positions.getInt(offset);
        int writeIndex = positions.getInt(offset + 1);
        Step step = steps.get(stepIndex);
        JobWrite write = step.transaction().getJobWrites(writeIndex);
        PendingHashes hashes = writer.beginEntry(step.sequence());
        updatesByStep[stepIndex][writeIndex] =
            JobWriter.writeJob(
                writer.state, step.transaction(), write, step.sequence(), base.lastTaskId, hashes);
      }
      joiner.setFork(index, writer.finishWrites());
    }
  }

  private final ClusterState base;
  private final List<Step> steps;
  private final EntryDigests digests;
  private final ForkJoiner joiner;
  private final IndexUpdate[][] updatesByStep;
  private ClusterState sharedRecords;

  ParallelRun(ClusterState base, List<Step> steps, EntryDigests digests) {
    this.base = base;
    this.steps = steps;
    this.digests = digests;
    this.joiner = new ForkJoiner(base);
    this.updatesByStep = new IndexUpdate[steps.size()][];
    this.sharedRecords = base;
    Arrays.setAll(updatesByStep, index -> new IndexUpdate[steps.get(index).partitions().length]);
  }

  ClusterState applySteps(ListMapper mapper) {
    List<Runnable> tasks = new ArrayList<>();
    tasks.add(this::writeSharedRecords);
    tasks.addAll(listPartitions());
    long estimatedMicros = (long) MICROS_PER_WRITE * PartitionedEntry.countJobWrites(steps);
    mapper.sizeForWork(estimatedMicros).forEach(tasks, Runnable::run);
    for (IndexUpdate[] updates : updatesByStep) {
      joiner.addTransaction(Arrays.asList(updates));
    }
    return joiner.joinForks(mapper, () -> sharedRecords, this::updateContents);
  }

  /** Returns the partitions that have writes, the largest first so that it does not end last. */
  private List<Partition> listPartitions() {
    List<Partition> partitions = new ArrayList<>(JobPartitions.COUNT);
    for (int index = 0; index < JobPartitions.COUNT; index++) {
      partitions.add(new Partition(index));
    }
    for (int stepIndex = 0; stepIndex < steps.size(); stepIndex++) {
      int[] indexes = steps.get(stepIndex).partitions();
      for (int writeIndex = 0; writeIndex < indexes.length; writeIndex++) {
        IntList positions = partitions.get(indexes[writeIndex]).positions;
        positions.add(stepIndex);
        positions.add(writeIndex);
      }
    }
    partitions.removeIf(partition -> partition.positions.isEmpty());
    partitions.sort(Comparator.comparingInt(partition -> -partition.positions.size()));
    return partitions;
  }

  private void writeSharedRecords() {
    EntryDigests.Writer writer = digests.createWriter(base);
    for (Step step : steps) {
      if (step.hasSharedRecords()) {
        PendingHashes hashes = writer.beginEntry(step.sequence());
        writer.state =
            TransactionApplier.applySharedRecords(
                writer.state, step.transaction(), step.sequence(), hashes);
      }
    }
    sharedRecords = writer.finishWrites();
  }

  /** In log order: a job may refer to a chunk that only another partition's job supplies. */
  private ContentStore updateContents() {
    ContentStore contents = base.contents;
    for (IndexUpdate[] updates : updatesByStep) {
      for (IndexUpdate update : updates) {
        contents = contents.applyChange(update.contentChange());
      }
    }
    return contents;
  }
}
