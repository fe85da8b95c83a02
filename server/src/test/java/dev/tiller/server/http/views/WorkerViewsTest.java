package dev.tiller.server.http.views;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.Tip;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerFault;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerViewsTest {
  @ParameterizedTest
  @CsvSource({"true, tasks failed here: task 17 ended", "false, tasks failed here"})
  void faultNamesTasksOnlyToATokenOfAllNamespaces(boolean hasAllNamespaces, String expectedReason) {
    var tip = new Tip(ClusterState.EMPTY, 1, 1);
    tip.commitTransaction(
        Transaction.newBuilder()
            .addPutWorkers(
                Worker.newBuilder()
                    .setInfo(WorkerInfo.newBuilder().setName("east-1"))
                    .setStatus(Worker.Status.READY)
                    .setFault(
                        WorkerFault.newBuilder().setReason("tasks failed here: task 17 ended")))
            .build());
    ClusterState state = tip.getState();

    var detail =
        WorkerViews.renderDetail(
            state, state.findWorker(0), Visibility.FULL, _ -> true, hasAllNamespaces);

    assertThat(detail.fault().reason()).isEqualTo(expectedReason);
  }
}
