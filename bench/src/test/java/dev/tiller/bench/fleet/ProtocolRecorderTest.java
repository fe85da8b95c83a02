package dev.tiller.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.ReportsApplied;
import dev.tiller.protocol.wire.TaskReports;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.agent.GatewayConnector;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProtocolRecorderTest {
  /** Both ends of the connection, which ignore everything. */
  private static final class Endpoint
      implements GatewayConnector.Connection, GatewayConnector.Listener {
    @Override
    public void sendMessage(WorkerMessage message) {}

    @Override
    public void close() {}

    @Override
    public void onConnected() {}

    @Override
    public void onMessage(GatewayMessage message) {}

    @Override
    public void onClosed(String cause) {}
  }

  private final List<Long> confirmedIds = new ArrayList<>();
  private final ProtocolRecorder recorder = new ProtocolRecorder(confirmedIds::add);
  private GatewayConnector.Connection connection;
  private GatewayConnector.Listener listener;

  @BeforeEach
  void openConnection() {
    GatewayConnector connector =
        (_, recorded) -> {
          listener = recorded;
          return new Endpoint();
        };
    connection =
        recorder
            .wrapConnector(connector)
            .openConnection(new GatewayAddress("server", 1), new Endpoint());
  }

  @Test
  void endIsConfirmedOnceByTheAnswerToItsReportOrByItsRemoval() {
    for (int taskId = 1; taskId <= 2; taskId++) {
      recorder.recordStop(taskId, StopReason.JOB_STOPPED);
      TaskReport.Builder report =
          TaskReport.newBuilder().setTaskId(taskId).setStopReason(StopReason.JOB_STOPPED);
      connection.sendMessage(
          WorkerMessage.newBuilder()
              .setReports(TaskReports.newBuilder().setRequestId(taskId).addReports(report))
              .build());
    }

    deliverMessage(
        GatewayMessage.newBuilder().setReportsApplied(ReportsApplied.newBuilder().setRequestId(1)));
    assertThat(confirmedIds).containsExactly(1L);

    deliverMessage(
        GatewayMessage.newBuilder()
            .setAssignment(Assignment.newBuilder().addRemovedTaskIds(1).addRemovedTaskIds(2)));
    assertThat(confirmedIds).containsExactly(1L, 2L);
  }

  @Test
  void leaseStartsWhenTheGrantedRenewalWasSent() {
    long beforeNanos = System.nanoTime();
    sendRenewal(1);
    long afterNanos = System.nanoTime();
    sendRenewal(2);

    deliverMessage(GatewayMessage.newBuilder().setGrant(Grant.newBuilder().setRequestId(1)));

    assertThat(recorder.getLeaseStartNanos()).isBetween(beforeNanos, afterNanos);
  }

  private void sendRenewal(long requestId) {
    connection.sendMessage(
        WorkerMessage.newBuilder().setRenew(Renew.newBuilder().setRequestId(requestId)).build());
  }

  private void deliverMessage(GatewayMessage.Builder message) {
    listener.onMessage(message.build());
  }
}
