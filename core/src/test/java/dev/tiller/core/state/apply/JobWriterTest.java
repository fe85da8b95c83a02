package dev.tiller.core.state.apply;

import static dev.tiller.core.state.apply.Transactions.applySerially;
import static dev.tiller.core.state.apply.Transactions.createTransaction;
import static dev.tiller.core.state.apply.Transactions.createWorkers;
import static dev.tiller.core.state.apply.Transactions.endTask;
import static dev.tiller.core.state.apply.Transactions.putJob;
import static dev.tiller.core.state.apply.Transactions.startTask;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.NamespaceUsage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobWriterTest {
  /** The job's count is 1, so a task with slotIndex=1 counts in addition to its request. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void mergedWriteUpdatesTheQuotaUsageIfOneTaskEndsAndAnotherStarts(int endIndex, int startIndex) {
    ClusterState workers = createWorkers();
    ClusterState base =
        applySerially(
            workers, List.of(putJob(workers, "web", "a"), startTask("web", endIndex, 1, 0, 80)), 1);
    List<Transaction> transactions =
        List.of(
            endTask("web", endIndex, 1, StopReason.COMPLETED),
            startTask("web", startIndex, 2, 0, 80));
    var merger = new JobWriteMerger("web", base.findJob("web"));
    transactions.forEach(transaction -> merger.addWrite(transaction.getJobWrites(0)));
    Transaction merged =
        createTransaction(merger.buildWrite().toBuilder()).toBuilder().setRepair(true).build();

    NamespaceUsage usage = getUsage(applySerially(base, List.of(merged), 2));

    assertThat(usage).isEqualTo(getUsage(applySerially(base, transactions, 2)));
    assertThat(usage.cpuMillis()).isEqualTo(100 + 100L * startIndex);
  }

  private static NamespaceUsage getUsage(ClusterState state) {
    return state.getNamespaces().getUsage("default");
  }
}
