package dev.tiller.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.protocol.wire.WorkerMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class DeclinedRenewalTest {
  private static final WorkerInfo INFO = WorkerInfo.newBuilder().setName("w").build();

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long nowNanos;

  /** Its leader confirms every batch, and applies nothing. */
  private final GatewayHost host =
      Reflection.newProxy(
          GatewayHost.class,
          (_, method, arguments) -> {
            if (method.getName().equals("submitBatch")) {
              ((GatewayHost.BatchListener) arguments[2]).onApplied(100, false);
            }
            return method.getReturnType() == boolean.class ? (Object) false : nowNanos;
          });

  private final WorkerConnection connection =
      Reflection.newProxy(
          WorkerConnection.class,
          (_, method, _) ->
              switch (method.getName()) {
                case "getWorkerName" -> INFO.getName();
                case "hashCode" -> 0;
                default -> true;
              });

  private final Gateway gateway = new Gateway(1, tasks::add, List.of(tasks::add, tasks::add), host);

  private void recordRenewal(long sequence) {
    Transaction.Builder transaction =
        Transaction.newBuilder()
            .addPutWorkers(Worker.newBuilder().setInfo(INFO).setIncarnation(1))
            .addRenewedWorkerIds(0)
            .setRenewalSequence(sequence);
    for (int id = 1; id <= 5; id++) {
      transaction.getClusterInfoBuilder().addMembersBuilder().setId(id).setVoter(true);
    }
    gateway.setState(
        TransactionApplier.applyTransaction(ClusterState.EMPTY, transaction.build(), sequence));
    gateway.setView(
        new Gateway.View(true, transaction.getClusterInfo().getMembersList(), List.of()));
  }

  private boolean isFoundStalled(int leaderId) {
    gateway.forgetIgnoredRenewals(leaderId);
    WorkerMessage.Builder message = WorkerMessage.newBuilder();
    message.getRenewBuilder().setRequestId(nowNanos + 1);
    gateway.onMessage(connection, message.build());
    for (int tick = 0; tick < 5; tick++) {
      nowNanos += 200_000_000;
      gateway.handleTimers();
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
    return gateway.getUngrantedNanos() > 0;
  }

  @Test
  void workerThatAMajorityOfLeadersDeclinedCountsAgainstNoLeaderUntilItRenews() {
    recordRenewal(1);
    WorkerMessage.Builder message = WorkerMessage.newBuilder();
    message.getRegistrationBuilder().setInfo(INFO).setIncarnation(1).setProtocolLevel(1);
    gateway.onMessage(connection, message.build());

    assertThat(List.of(1, 2, 1, 2, 3, 4, 1))
        .map(this::isFoundStalled)
        .containsExactly(true, true, true, true, false, false, false);

    recordRenewal(2);
    assertThat(isFoundStalled(5)).isTrue();
  }
}
