package dev.tiller.core.state.apply;

import dev.tiller.core.model.Content;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.ContentChange;
import dev.tiller.core.state.ContentStore;
import dev.tiller.core.state.JobPartitions;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.apply.PartitionedEntry.Step;
import dev.tiller.core.state.collections.ListMapper;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Computes the state after entries that another replica has applied, with one write for each job.
 * It checks no invariant and no digest; its caller compares the last one. See
 * journal/merged-replay.md.
 */
final class MergedRun {
  private static final Transaction UNCHECKED = Transaction.newBuilder().setRepair(true).build();

  /** The approximate time of the job phase for a write of the log. */
  private static final int MICROS_PER_WRITE = 2;

  private final class Partition implements Runnable {
    final int index;
    final List<JobWrite> writes = new ArrayList<>();
    final List<IndexUpdate> updates = new ArrayList<>();
    // Both include the tasks that have come and gone.
    final IntSet workerIds = new IntOpenHashSet();
    long maxTaskId;
    ClusterState fork = base;

    Partition(int index) {
      this.index = index;
    }

    @Override
    public void run() {
      Map<String, JobWriteMerger> mergersByName = new LinkedHashMap<>();
      for (JobWrite write : writes) {
        mergersByName
            .computeIfAbsent(write.getName(), name -> new JobWriteMerger(name, base.findJob(name)))
            .addWrite(write);
        for (int position = 0; position < write.getPutSlotsCount(); position++) {
          recordTasks(write.getPutSlots(position));
        }
      }
      fork = new ClusterState(base);
      var hashes = new PendingHashes();
      for (JobWriteMerger merger : mergersByName.values()) {
        updates.add(JobWriter.writeJob(fork, UNCHECKED, merger.buildWrite(), sequence, 0, hashes));
      }
      fork.digest += hashes.computeSum();
    }

    private void recordTasks(Slot slot) {
      for (int position = 0; position < Slots.countLiveTasks(slot); position++) {
        Task task = Slots.getLiveTask(slot, position);
        workerIds.add(task.getWorkerId());
        maxTaskId = Math.max(maxTaskId, task.getId());
      }
    }
  }

  private final ClusterState base;
  private final List<Step> steps;
  private final long sequence;
  private final List<Partition> partitions = new ArrayList<>(JobPartitions.COUNT);
  private ClusterState otherRecords;

  MergedRun(ClusterState base, List<Step> steps, long sequence) {
    this.base = base;
    this.steps = steps;
    this.sequence = sequence;
    otherRecords = base;
    for (int index = 0; index < JobPartitions.COUNT; index++) {
      partitions.add(new Partition(index));
    }
    for (Step step : steps) {
      for (int index = 0; index < step.partitions().length; index++) {
        partitions.get(step.partitions()[index]).writes.add(step.transaction().getJobWrites(index));
      }
    }
  }

  ClusterState applySteps(ListMapper mapper) {
    ListMapper sized =
        mapper.sizeForWork((long) MICROS_PER_WRITE * PartitionedEntry.countJobWrites(steps));
    List<Runnable> tasks = new ArrayList<>(List.of(this::writeOtherRecords));
    tasks.addAll(partitions);
    sized.forEach(tasks, Runnable::run);
    var joiner = new ForkJoiner(base, otherRecords);
    for (Partition partition : partitions) {
      joiner.setFork(partition.index, partition.fork);
      joiner.addTransaction(partition.updates);
    }
    ClusterState state = joiner.joinForks(mapper, () -> otherRecords, () -> updateContents(sized));
    for (Partition partition : partitions) {
      state.lastTaskId = Math.max(state.lastTaskId, partition.maxTaskId);
      partition.workerIds.forEach(workerId -> raiseAssignmentVersion(state, workerId));
    }
    return state;
  }

  private void writeOtherRecords() {
    var hashes = new PendingHashes();
    ClusterState state = base;
    for (Step step : steps) {
      if (!step.isPartitionable() || step.hasSharedRecords()) {
        // The checks of a worker's record read its tasks, which are those of the base here.
        Transaction transaction =
            step.isPartitionable()
                ? step.transaction()
                : step.transaction().toBuilder().setRepair(true).build();
        state = TransactionApplier.applySharedRecords(state, transaction, step.sequence(), hashes);
      }
    }
    otherRecords = state.addToDigest(hashes.computeSum());
  }

  /**
   * A worker may have had an assignment with a task that has come and gone. It would ignore one of
   * a lower version, and keep that task.
   */
  private void raiseAssignmentVersion(ClusterState state, int workerId) {
    WorkerState worker = state.findWorker(workerId);
    if (worker != null && worker.assignmentVersion() < sequence) {
      state.replaceTasks(worker.withAssignmentVersion(sequence), otherRecords);
    }
  }

  private ContentStore updateContents(ListMapper mapper) {
    List<ContentChange> changes = new ArrayList<>();
    for (Partition partition : partitions) {
      for (IndexUpdate update : partition.updates) {
        if (!update.contentChange().isEmpty()) {
          changes.add(update.contentChange());
        }
      }
    }
    // A job may refer to a chunk that only another job's write has supplied.
    Map<ContentId, Content> contentsById = new HashMap<>();
    changes.replaceAll(change -> {
      List<ContentId> missingIds = base.contents.listMissingIds(change);
      if (!missingIds.isEmpty() && contentsById.isEmpty()) {
        indexContents(contentsById);
      }
      return missingIds.isEmpty()
          ? change
          : change.supplyContents(
              missingIds.stream().map(contentsById::get).filter(Objects::nonNull).toList());
    });
    return base.contents.applyChanges(changes, mapper);
  }

  private void indexContents(Map<ContentId, Content> contentsById) {
    for (Partition partition : partitions) {
      for (JobWrite write : partition.writes) {
        write.getPutContentsList().forEach(each -> contentsById.put(ContentId.of(each), each));
      }
    }
  }
}
