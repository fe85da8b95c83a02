package dev.tiller.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Incident;
import dev.tiller.core.model.ProbeResult;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Standby;
import dev.tiller.protocol.wire.TaskReports;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.server.admission.Acceptance;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayTest implements GatewayHost {
  private record Connection(String getWorkerName, Consumer<GatewayMessage> receiver)
      implements WorkerConnection {
    @Override
    public boolean checkAuthorization() {
      return true;
    }

    @Override
    public void sendToWorker(GatewayMessage message) {
      receiver.accept(message);
    }
  }

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<WorkerBatch> batches = new ArrayList<>();
  private final List<GatewayMessage> sentMessages = new ArrayList<>();
  private final Queue<BatchListener> batchesInFlight = new ArrayDeque<>();
  private final Gateway gateway = new Gateway(1, tasks::add, List.of(tasks::add), this);
  private ClusterState state = ClusterState.EMPTY;
  private long nowNanos;
  private int incidentCount;

  @Override
  public long readNanos() {
    return nowNanos;
  }

  @Override
  public void submitBatch(WorkerBatch batch, Acceptance acceptance, BatchListener listener) {
    batches.add(batch);
    batchesInFlight.add(listener);
  }

  @Override
  public void reportIncident(Incident.Kind kind, String subject, String detail) {
    incidentCount++;
  }

  @Override
  public void reportMissingEntries(String workerName) {}

  @Override
  public void recordAssignmentLatency(long nanos) {}

  /** The probes of a whole datacenter are answered at once. */
  @Test
  void renewalOvertakesABacklogOfProbeResults() {
    var sender = new BatchSender(1, 1, this, Runnable::run, () -> state, (_, _, _) -> {});
    Session session = null;
    for (int workerId = 0; workerId < 1000; workerId++) {
      Connection connection = connectWorker(workerId);
      Registration.Builder registration =
          Registration.newBuilder().setInfo(state.findWorker(workerId).info()).setIncarnation(1);
      session =
          new Session(connection, registration.build(), new LaunchVerifier(), new PeerContents());
      sender.queueProbeResult(session, ProbeResult.newBuilder().setAnswered(true).build());
    }
    int sentCount = batches.size();

    session.queuedRenewal = new Renewal(session, 1, 0, 0, new Acceptance(0, nowNanos));
    sender.queueRenewal(session, true);
    while (!batchesInFlight.isEmpty()) {
      applyOldestBatch();
    }

    assertThat(batches.get(sentCount).getRenewalsCount()).isEqualTo(1);
    assertThat(batches.stream().mapToInt(WorkerBatch::getProbeResultsCount).sum()).isEqualTo(1000);
  }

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

  /** The executor runs no task, as on an event loop that reads many sockets. */
  @Test
  void readingThreadHandlesTheMessagesThatExceedTheInbox() {
    Connection connection = connectWorker(0);
    WorkerMessage registration = createRegistration(0).build();
    sentMessages.clear();

    for (int count = 0; count < 100_000; count++) {
      gateway.onMessage(connection, registration);
    }

    assertThat(100_000 - sentMessages.size()).isBetween(1_000, (4 << 20) / 256);
    runTasks();
    assertThat(sentMessages.size()).isEqualTo(100_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void workerWhoseRenewalWaitsInTheInboxIsNotSilent(boolean renews) {
    gateway.setView(new Gateway.View(true, List.of(), List.of()));
    Connection connection = connectWorker(0);
    Connection busy = connectWorker(1);
    WorkerMessage.Builder renewal =
        WorkerMessage.newBuilder().setRenew(Renew.newBuilder().setRequestId(1));
    sendMessage(connection, renewal);
    for (int second = 0; second < 5; second++) {
      nowNanos += 1_000_000_000;
      runTasks();
    }

    for (int count = 0; count < 5_000; count++) {
      gateway.onMessage(busy, createRegistration(1).build());
    }
    if (renews) {
      gateway.onMessage(connection, renewal.build());
    }
    nowNanos += 1_000_000_000;
    runTasks();

    assertThat(batches.stream().mapToInt(WorkerBatch::getDisconnectionsCount).sum())
        .isEqualTo(renews ? 0 : 1);
  }

  @Test
  void recentRenewalPassesStalledBatchesWithoutAnOldOne() {
    WorkerMessage.Builder renewal =
        WorkerMessage.newBuilder().setRenew(Renew.newBuilder().setRequestId(1));
    for (int workerId = 0; workerId < 5; workerId++) {
      sendMessage(connectWorker(workerId), renewal);
    }
    assertThat(batches).hasSize(4);
    sentMessages.clear();

    Connection connection = connectWorker(5);
    nowNanos += 3_000_000_000L;
    sendMessage(connection, renewal);

    assertThat(batches).hasSize(5);
    assertThat(batches.getLast().getRenewalsList())
        .singleElement()
        .satisfies(session -> assertThat(session.getWorkerId()).isEqualTo(5));
    assertThat(sentMessages).anyMatch(message -> message.getStatus().getRenewalExpired());
  }

  @Test
  void reportsFromAnotherHistoryAreNotForwarded() {
    Connection connection = connectWorker(0);
    TaskReports.Builder reports =
        TaskReports.newBuilder().addReports(TaskReport.newBuilder().setTaskId(1));

    reports.getPositionBuilder().setTermMarkId(7);
    sendMessage(connection, WorkerMessage.newBuilder().setReports(reports));
    assertThat(batches).isEmpty();

    reports.getPositionBuilder().clear();
    sendMessage(connection, WorkerMessage.newBuilder().setReports(reports));
    assertThat(batches).hasSize(1);
  }

  @Test
  void standbyDropsHeldReportsWhenItsWorkerLeavesTheirHistory() {
    Connection connection = connectWorker(0);
    TaskReports.Builder reports =
        TaskReports.newBuilder().addReports(TaskReport.newBuilder().setTaskId(1));
    reports.getPositionBuilder().setTermMarkId(7);
    sendMessage(connection, WorkerMessage.newBuilder().setReports(reports));

    Standby.Builder standby = Standby.newBuilder();
    sendMessage(connection, WorkerMessage.newBuilder().setStandby(standby));
    standby.getPositionBuilder().clear();
    sendMessage(connection, WorkerMessage.newBuilder().setStandby(standby));
    connectWorker(1);

    assertThat(batches).isEmpty();
  }

  @Test
  void reportsOfABatchThatTheLeaderRefusesAsLateAreNotAcknowledged() {
    Connection connection = connectWorker(0);
    TaskReports.Builder reports =
        TaskReports.newBuilder().addReports(TaskReport.newBuilder().setTaskId(1));

    sendMessage(connection, WorkerMessage.newBuilder().setReports(reports.setRequestId(1)));
    batchesInFlight.remove().onApplied(0, true);
    sendMessage(connection, WorkerMessage.newBuilder().setReports(reports.setRequestId(2)));
    applyOldestBatch();

    assertThat(sentMessages)
        .filteredOn(GatewayMessage::hasReportsApplied)
        .extracting(message -> message.getReportsApplied().getRequestId())
        .containsExactly(2L);
  }

  @Test
  void positionThatFollowsABarrierProvesNoFork() {
    Connection connection = connectWorker(0);
    Renew.Builder renew = Renew.newBuilder().setRequestId(1);
    renew.getPositionBuilder().setGeneration(1);
    sendMessage(connection, WorkerMessage.newBuilder().setRenew(renew));
    nowNanos += 300_000_000;
    runTasks();
    assertThat(batches).as("the barrier").hasSize(1);

    TaskReports.Builder reports = TaskReports.newBuilder();
    reports.getPositionBuilder().setGeneration(2);
    sendMessage(connection, WorkerMessage.newBuilder().setReports(reports));
    Transaction.Builder transaction = Transaction.newBuilder();
    transaction.getClusterInfoBuilder().setGeneration(1);
    gateway.setState(TransactionApplier.applyTransaction(state, transaction.build(), 1));
    applyOldestBatch();

    assertThat(incidentCount).isZero();
    assertThat(batches.getLast().getRenewalsList()).hasSize(1);
  }

  /** N322. */
  @Test
  void positionThatAForcedRecoveryHasGivenUpIsNoIncident() {
    Transaction.Builder transaction = Transaction.newBuilder();
    transaction.getClusterInfoBuilder().setEpochSequence(100);
    state = TransactionApplier.applyTransaction(state, transaction.build(), 1);
    state = state.withHead(state.getHead().toBuilder().setSequence(100).build());
    Connection connection = connectWorker(0);
    for (int sequence = 99; sequence <= 100; sequence++) {
      sentMessages.clear();
      Renew.Builder renew = Renew.newBuilder().setRequestId(sequence);
      renew.getPositionBuilder().setTermMarkId(7).setSequence(sequence);
      sendMessage(connection, WorkerMessage.newBuilder().setRenew(renew));
      nowNanos += 300_000_000;
      runTasks();
      applyOldestBatch();

      assertThat(sentMessages).anyMatch(GatewayMessage::hasRefusal);
      assertThat(incidentCount).isEqualTo(sequence - 99);
    }
  }

  /** An agent of 0.3.0 reports raw_clock only if its supervisor has it. */
  @Test
  void workerWithAnAgentOrSupervisorBefore030IsRefusedAndNotRenewed() {
    WorkerInfo.Builder info = WorkerInfo.newBuilder().setName("old");
    info.addAttributesBuilder().setName("driver").setValue("exec");
    var connection = new Connection("old", sentMessages::add);

    sendMessage(
        connection,
        WorkerMessage.newBuilder()
            .setRegistration(
                Registration.newBuilder().setInfo(info).setIncarnation(1).setProtocolLevel(1)));
    sendMessage(
        connection, WorkerMessage.newBuilder().setRenew(Renew.newBuilder().setRequestId(1)));

    assertThat(sentMessages).hasSize(1);
    assertThat(sentMessages.getFirst().getRefusal().getReason())
        .contains("has a version before 0.3.0; upgrade the agent");
    assertThat(batches).isEmpty();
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
    var connection = new Connection(info.getName(), sentMessages::add);
    sendMessage(connection, createRegistration(workerId));
    return connection;
  }

  private WorkerMessage.Builder createRegistration(int workerId) {
    WorkerInfo info = state.findWorker(workerId).info();
    return WorkerMessage.newBuilder()
        .setRegistration(
            Registration.newBuilder().setInfo(info).setIncarnation(1).setProtocolLevel(1));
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
