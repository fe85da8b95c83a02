package dev.tiller.server.http.views;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.model.Event;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerFault;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.replica.RemovedWorkers;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerViewsTest {
  @ParameterizedTest
  @CsvSource({"true, tasks failed here: task 17 ended", "false, tasks failed here"})
  void faultNamesTasksOnlyToATokenOfAllNamespaces(boolean hasAllNamespaces, String expectedReason) {
    var proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
    Transaction transaction =
        Transaction.newBuilder()
            .setWorkerChange(Transaction.WorkerChange.FAULT)
            .addPutWorkers(
                Worker.newBuilder()
                    .setInfo(WorkerInfo.newBuilder().setName("east-1"))
                    .setStatus(Worker.Status.READY)
                    .setFault(
                        WorkerFault.newBuilder()
                            .setRetryAtMs(1)
                            .setReason("tasks failed here: task 17 ended")))
            .build();
    proposed.commitTransaction(transaction);
    ClusterState state = proposed.getState();

    var detail =
        WorkerViews.renderDetail(
            state,
            state.findWorker(0),
            Visibility.FULL,
            new LeaseEnds(TreeMap::new, () -> 0L),
            _ -> true,
            hasAllNamespaces);
    var events =
        EventViews.renderEvents(
            state,
            new RemovedWorkers(),
            Entry.newBuilder().addTransactions(transaction).build(),
            Visibility.FULL,
            hasAllNamespaces);

    assertThat(detail.fault().reason()).isEqualTo(expectedReason);
    assertThat(events).extracting(Event::message).containsExactly(expectedReason);
  }
}
