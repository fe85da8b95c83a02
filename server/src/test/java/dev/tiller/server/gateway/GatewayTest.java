package dev.tiller.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.TransactionApplier;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.TaskReports;
import dev.tiller.protocol.wire.WorkerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class GatewayTest implements GatewayHost {
  private record Connection(String getWorkerName) implements WorkerConnection {
    @Override
    public boolean checkAuthorization() {
      return true;
    }

    @Override
    public void sendToWorker(GatewayMessage message) {}
  }

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<WorkerBatch> batches = new ArrayList<>();
  private final Queue<BatchListener> batchesInFlight = new ArrayDeque<>();
  private final Gateway gateway = new Gateway(1, tasks::add, this);
  private ClusterState state = ClusterState.EMPTY;

  @Override
  public long readNanos() {
    return 0;
  }

  @Override
  public void submitBatch(WorkerBatch batch, long receivedSequence, BatchListener listener) {
    batches.add(batch);
    batchesInFlight.add(listener);
  }

  @Override
  public void reportIncident(Incident.Kind kind, String subject, String detail) {}

  @Override
  public void recordAssignmentLatency(long nanos) {}

  /** After a quorum loss, every task's report is queued at once. */
  @Test
  void renewalOvertakesABacklogOfReports() {
    TaskReports.Builder reports = TaskReports.newBuilder();
    for (int taskId = 1; taskId <= 30; taskId++) {
      reports.addReports(TaskReport.newBuilder().setTaskId(taskId));
    }
    for (int workerId = 0; workerId < 1000; workerId++) {
      sendMessage(connectWorker(workerId), WorkerMessage.newBuilder().setReports(reports));
    }
    int sentCount = batches.size();

    sendMessage(
        connectWorker(1000),
        WorkerMessage.newBuilder().setRenew(Renew.newBuilder().setRequestId(1)));
    applyOldestBatch();

    assertThat(batches.get(sentCount).getRenewalsList())
        .singleElement()
        .satisfies(session -> assertThat(session.getWorkerId()).isEqualTo(1000));
    for (int count = 0; count < 200 && !batchesInFlight.isEmpty(); count++) {
      applyOldestBatch();
    }
    IntSummaryStatistics reportCounts =
        batches.stream()
            .mapToInt(batch ->
                batch.getReportsList().stream().mapToInt(WorkerReports::getReportsCount).sum())
            .summaryStatistics();
    assertThat(reportCounts.getSum()).isEqualTo(30_000);
    assertThat(reportCounts.getMax())
        .isEqualTo(BatchWeights.MAX_BATCH_WEIGHT / BatchWeights.REPORT_WEIGHT);
  }

  private Connection connectWorker(int workerId) {
    WorkerInfo info =
        WorkerInfo.newBuilder()
            .setName("worker-" + workerId)
            .setDatacenter("dc1")
            .setAddress("127.0.0.1")
            .setCpuMillis(1000)
            .setMemoryMib(1000)
            .build();
    Worker.Builder worker = Worker.newBuilder().setId(workerId).setInfo(info).setIncarnation(1);
    state =
        TransactionApplier.applyTransaction(
            state, Transaction.newBuilder().addPutWorkers(worker).build(), 1);
    gateway.setState(state);
    var connection = new Connection(info.getName());
    sendMessage(
        connection,
        WorkerMessage.newBuilder()
            .setRegistration(Registration.newBuilder().setInfo(info).setIncarnation(1)));
    return connection;
  }

  private void sendMessage(Connection connection, WorkerMessage.Builder message) {
    gateway.onMessage(connection, message.build());
    runTasks();
  }

  private void applyOldestBatch() {
    batchesInFlight.remove().onApplied(1, false);
    runTasks();
  }

  private void runTasks() {
    gateway.handleTimers();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
