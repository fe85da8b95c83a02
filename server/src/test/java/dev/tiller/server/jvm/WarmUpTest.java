package dev.tiller.server.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.TransactionApplier;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void placesTasksInAPrivateStateWithoutARejection() {
    Transaction.Builder transaction = Transaction.newBuilder();
    for (int id = 0; id < 500; id++) {
      WorkerInfo.Builder info =
          WorkerInfo.newBuilder()
              .setName("w" + id)
              .setDatacenter("dc1")
              .setCpuMillis(8_000)
              .setMemoryMib(8_192);
      transaction.addPutWorkers(
          Worker.newBuilder()
              .setId(id)
              .setIncarnation(1)
              .setStatus(Worker.Status.READY)
              .setInfo(info));
    }
    ClusterState state =
        TransactionApplier.applyTransaction(ClusterState.EMPTY, transaction.build(), 0);

    ClusterState result = WarmUp.simulateRequests(state);

    assertThat(result.getLastTaskId()).isGreaterThan(30_000);
    assertThat(result.getIncidents()).isEmpty();
    assertThat(state.getJobCount()).isZero();
  }
}
