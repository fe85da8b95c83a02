package dev.tiller.core.state.apply;

import static dev.tiller.core.state.apply.Transactions.applySerially;
import static dev.tiller.core.state.apply.Transactions.endTask;
import static dev.tiller.core.state.apply.Transactions.findName;
import static dev.tiller.core.state.apply.Transactions.putJob;
import static dev.tiller.core.state.apply.Transactions.recordKey;
import static dev.tiller.core.state.apply.Transactions.startTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.InvariantViolationException;
import dev.tiller.core.state.JobPartitions;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.scrub.StateComparison;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForkedStateTest {
  private static final long SEQUENCE = 5;
  private static final String FIRST = findName("team/job-", 1);
  private static final String SECOND = findName("team/job-", 2);

  private final ClusterState workers = Transactions.createWorkers();
  private final ClusterState base = applySerially(workers, List.of(putJob(workers, FIRST, "a")), 1);
  private final ForkedState forked = new ForkedState(base, SEQUENCE);

  private ForkedState.Joined joinAndCompareWithSerialApply() {
    var hashes = new PendingHashes();
    ForkedState.Joined joined =
        forked.join(ListMapper.SEQUENTIAL, hashes, fork -> fork.applyTransaction(recordKey(99)));
    assertThat(
            StateComparison.findDifference(
                applySerially(base, joined.transactions(), SEQUENCE),
                joined.state().addToDigest(hashes.computeSum())))
        .isNull();
    return joined;
  }

  @Test
  void joinOfAllPartitionsEqualsSerialApply() {
    for (int partition = JobPartitions.COUNT - 1; partition >= 0; partition--) {
      StateFork fork = forked.getFork(partition);
      String name = findName("team" + partition % 3 + "/new-", partition);
      fork.applyTransaction(putJob(fork.getState(), name, "shared"));
      fork.applyTransaction(startTask(name, 0, 10L * partition + 1, 0, 1000 + partition));
      fork.applyTransaction(startTask(name, 1, 10L * partition + 2, 1, 1000 + partition));
      fork.applyTransaction(recordKey(partition));
    }
    ClusterState state = joinAndCompareWithSerialApply().state();
    assertThat(state.getJobCount()).isEqualTo(17);
    assertThat(state.findWorker(0).getSlotCount()).isEqualTo(16);
    assertThat(state.getCurrentGeneration().records().size()).isEqualTo(17);
    assertThat(state.getNamespaces().getUsage("team0").cpuMillis()).isEqualTo(6 * 200);
  }

  @Test
  void joinSuppliesAChunkThatAnEarlierPartitionDeleted() {
    Transaction withoutChunks = putJob(base, SECOND, "a");
    assertThat(withoutChunks.getJobWrites(0).getPutContentsList()).isEmpty();
    forked.getFork(2).applyTransaction(withoutChunks);
    forked.getFork(1).applyTransaction(putJob(base, FIRST, "b"));

    Transaction completed = joinAndCompareWithSerialApply().transactions().get(1);
    assertThat(completed.getJobWrites(0).getPutContentsList()).isNotEmpty();
  }

  @Test
  void rollbackDropsListedUpdates() {
    StateFork fork = forked.getFork(1);
    fork.applyTransaction(startTask(FIRST, 0, 1, 0, 1000));
    StateFork.Savepoint savepoint = fork.createSavepoint();
    fork.applyTransaction(startTask(FIRST, 1, 2, 0, 1001));
    fork.applyTransaction(recordKey(1));
    assertThat(fork.computeWorker(0).getSlotCount()).isEqualTo(2);
    fork.rollBack(savepoint);
    assertThatThrownBy(() -> fork.applyTransaction(startTask(FIRST, 1, 1, 0, 1001)))
        .isInstanceOf(InvariantViolationException.class);

    assertThat(joinAndCompareWithSerialApply().state().findWorker(0).getSlotCount()).isEqualTo(1);
  }

  @Test
  void joinRefusesATaskIdOfAnEarlierPartition() {
    forked.getFork(1).applyTransaction(startTask(FIRST, 0, 7, 0, 1000));
    forked.getFork(2).applyTransaction(putJob(base, SECOND, "b"));
    forked.getFork(2).applyTransaction(startTask(SECOND, 0, 7, 1, 1000));
    assertThatThrownBy(() -> forked.join(ListMapper.SEQUENTIAL, new PendingHashes(), _ -> {}))
        .hasMessage("taskId=7 is not above lastTaskId=7");
  }

  @Test
  void joinRefusesAKeyOfAnotherPartition() {
    forked.getFork(1).applyTransaction(recordKey(1));
    forked.getFork(2).applyTransaction(recordKey(1));
    assertThatThrownBy(this::joinAndCompareWithSerialApply).hasMessageContaining("recorded twice");
  }

  @Test
  void forkRefusesWhatDependsOnOtherPartitions() {
    assertThat(forked.getFork(1).getState().findJob(FIRST)).isNotNull();
    assertThatThrownBy(() -> forked.getFork(2).getState().findJob(FIRST))
        .isInstanceOf(SerialTransactionException.class);
    for (Transaction transaction :
        List.of(
            putJob(base, SECOND, "a"),
            putJob(base, findName(SECOND + JobSpecs.CHILD_SEPARATOR, 1), "a"),
            endTask(FIRST, 0, 1, StopReason.LOST),
            Transaction.newBuilder().addDeletedWorkerIds(0).build(),
            Transaction.newBuilder().setRotateIdempotencyRecords(true).build())) {
      assertThatThrownBy(() -> forked.getFork(1).applyTransaction(transaction))
          .isInstanceOf(SerialTransactionException.class);
    }
  }
}
