package dev.tiller.core.state.apply;

import static dev.tiller.core.controller.ControllerFixture.createSpec;

import dev.tiller.core.model.EndedTask;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobPartitions;
import java.util.List;
import java.util.stream.IntStream;

/** Builds the transactions of the tests of partitions. */
final class Transactions {
  static final int WORKER_COUNT = 3;

  private Transactions() {}

  static ClusterState createWorkers() {
    Transaction.Builder transaction = Transaction.newBuilder();
    for (int id = 0; id < WORKER_COUNT; id++) {
      transaction.addPutWorkers(
          Worker.newBuilder().setId(id).setInfo(WorkerInfo.newBuilder().setName("worker-" + id)));
    }
    return applySerially(ClusterState.EMPTY, List.of(transaction.build()), 0);
  }

  static ClusterState applySerially(
      ClusterState base, List<Transaction> transactions, long sequence) {
    ClusterState state = base;
    for (Transaction transaction : transactions) {
      state = TransactionApplier.applyTransaction(state, transaction, sequence);
    }
    return state;
  }

  /** Returns a name that begins with {@code prefix}, and is in {@code partition}. */
  static String findName(String prefix, int partition) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> prefix + number)
        .filter(name -> JobPartitions.getIndex(name) == partition)
        .findFirst()
        .orElseThrow();
  }

  /** Replaces the job's only version. It supplies only the chunks that {@code state} lacks. */
  static Transaction putJob(ClusterState state, String name, String command) {
    JobSpec.Builder spec = createSpec(name, 1, 100);
    spec.getTaskBuilder().addCommand(command.repeat(400));
    PackedSpec packed = PackedSpec.pack(spec.build());
    return createTransaction(
        JobWrite.newBuilder()
            .setName(name)
            .setJob(Job.newBuilder().setVersion(1))
            .addPutVersions(JobVersion.newBuilder().setVersion(1).setSpec(packed.spec()))
            .addAllPutContents(
                state
                    .getContents()
                    .selectMissing(packed.contents(), JobSpec.getDefaultInstance().getTask())));
  }

  static Transaction startTask(String name, int slotIndex, long taskId, int workerId, int port) {
    Task.Builder task =
        Task.newBuilder().setId(taskId).setWorkerId(workerId).setCpuMillis(100).addPorts(port);
    return createTransaction(
        JobWrite.newBuilder()
            .setName(name)
            .addPutSlots(Slot.newBuilder().setIndex(slotIndex).setTask(task)));
  }

  static Transaction endTask(String name, int slotIndex, long taskId, StopReason reason) {
    TaskEnd.Builder end = TaskEnd.newBuilder().setTaskId(taskId).setReason(reason);
    return createTransaction(
        JobWrite.newBuilder()
            .setName(name)
            .addDeletedSlotIndexes(slotIndex)
            .addEndedTasks(EndedTask.newBuilder().setEnd(end)));
  }

  static Transaction recordKey(long key) {
    return Transaction.newBuilder()
        .addIdempotencyRecords(
            IdempotencyRecord.newBuilder().setKey(IdempotencyKey.newBuilder().setLow(key)))
        .build();
  }

  static Transaction createTransaction(JobWrite.Builder write) {
    return Transaction.newBuilder().addJobWrites(write).build();
  }
}
