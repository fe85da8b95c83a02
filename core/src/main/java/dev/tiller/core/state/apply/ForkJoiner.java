package dev.tiller.core.state.apply;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.ContentStore;
import dev.tiller.core.state.InvariantViolationException;
import dev.tiller.core.state.JobPartitions;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.apply.IndexUpdate.LinkChange;
import dev.tiller.core.state.apply.IndexUpdate.WorkerUpdate;
import dev.tiller.core.state.collections.ListMapper;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/**
 * Makes the index updates that partitions have listed, and joins their states. Each index gets its
 * updates in log order, so the result is that of the serial applier.
 */
final class ForkJoiner {
  private static final int WORKER_SHARD_COUNT = 8;

  /** The approximate time of the index phase for a transaction, or for the update of a worker. */
  private static final int MICROS_PER_UPDATE = 2;

  /** The updates of the workers whose ids have one remainder. */
  private final class WorkerShard implements Runnable {
    final List<WorkerUpdate> updates = new ArrayList<>();
    final Int2ObjectMap<WorkerState> workersById = new Int2ObjectOpenHashMap<>();

    @Override
    public void run() {
      for (WorkerUpdate update : updates) {
        WorkerState worker = workersById.get(update.workerId());
        worker = worker == null ? base.findWorker(update.workerId()) : worker;
        if (worker != null) {
          workersById.put(update.workerId(), update.applyTo(worker));
        }
      }
    }
  }

  private final ClusterState forkBase;
  private final ClusterState base;
  private final ClusterState joined;
  private final List<ClusterState> forks;
  private final List<WorkerShard> workerShards = new ArrayList<>(WORKER_SHARD_COUNT);
  private final List<LinkChange> linkChanges = new ArrayList<>();
  private ClusterState sharedRecords;
  private ContentStore contents;
  private long estimatedMicros;

  ForkJoiner(ClusterState base) {
    this(base, base);
  }

  /** The forks are those of {@code forkBase}, which has the same jobs as {@code base}. */
  ForkJoiner(ClusterState forkBase, ClusterState base) {
    this.forkBase = forkBase;
    this.base = base;
    this.joined = new ClusterState(base);
    this.forks = new ArrayList<>(Collections.nCopies(JobPartitions.COUNT, forkBase));
    this.sharedRecords = base;
    this.contents = base.contents;
    for (int index = 0; index < WORKER_SHARD_COUNT; index++) {
      workerShards.add(new WorkerShard());
    }
  }

  /** {@code fork} is the base after the job writes of {@code partition}. */
  void setFork(int partition, ClusterState fork) {
    forks.set(partition, fork);
  }

  /** Adds the updates of one transaction's job writes. Call it in log order. */
  void addTransaction(List<IndexUpdate> updates) {
    long lastTaskId = joined.lastTaskId;
    estimatedMicros += MICROS_PER_UPDATE;
    for (IndexUpdate update : updates) {
      // A partition has compared its new ids only with the base's and its own.
      if (update.minNewTaskId() <= lastTaskId) {
        throw new InvariantViolationException(
            "taskId=%d is not above lastTaskId=%d", update.minNewTaskId(), lastTaskId);
      }
      joined.lastTaskId = Math.max(joined.lastTaskId, update.maxTaskId());
      for (WorkerUpdate workerUpdate : update.workerUpdates()) {
        int shardIndex = Math.floorMod(workerUpdate.workerId(), WORKER_SHARD_COUNT);
        workerShards.get(shardIndex).updates.add(workerUpdate);
        estimatedMicros += MICROS_PER_UPDATE;
      }
      if (update.linkChange() != null) {
        linkChanges.add(update.linkChange());
      }
    }
  }

  /**
   * Runs the index phase, which includes both suppliers.
   *
   * @param writeSharedRecords returns the base after the writes of shared records
   */
  ClusterState joinForks(
      ListMapper mapper,
      Supplier<ClusterState> writeSharedRecords,
      Supplier<ContentStore> updateContents) {
    List<Runnable> tasks = new ArrayList<>();
    tasks.add(() -> sharedRecords = writeSharedRecords.get());
    tasks.add(() -> contents = updateContents.get());
    tasks.add(this::joinJobs);
    for (WorkerShard shard : workerShards) {
      if (!shard.updates.isEmpty()) {
        tasks.add(shard);
      }
    }
    mapper.sizeForWork(estimatedMicros).forEach(tasks, Runnable::run);
    joined.contents = contents;
    joined.digest += sharedRecords.digest - base.digest;
    joined.renewalSequences = sharedRecords.renewalSequences;
    joined.previousGeneration = sharedRecords.previousGeneration;
    joined.currentGeneration = sharedRecords.currentGeneration;
    joined.auditLog = sharedRecords.auditLog;
    joined.incidents = sharedRecords.incidents;
    for (WorkerShard shard : workerShards) {
      shard.workersById.values().forEach(worker -> joined.replaceTasks(worker, base));
    }
    return joined;
  }

  private void joinJobs() {
    joined.joinJobs(forkBase, forks);
    for (LinkChange change : linkChanges) {
      joined.jobLinks =
          joined.jobLinks.replaceJob(change.jobName(), change.oldJob(), change.newJob());
    }
  }
}
