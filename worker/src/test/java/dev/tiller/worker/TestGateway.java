package dev.tiller.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.awaitility.Awaitility.await;

import dev.tiller.core.model.Registration;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.ExecInput;
import dev.tiller.protocol.wire.ExecOutput;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.GatewayStatus;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.protocol.wire.ReportsApplied;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.protocol.wire.WorkerMessage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;

/** A gateway on loopback for one worker. It grants every renewal, and records no report. */
public final class TestGateway implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(45);

  private final CertificateAuthority authority = CertificateAuthority.generateAuthority();
  private final Map<Long, TaskReport> reports = new ConcurrentHashMap<>();
  private final BlockingQueue<LogChunk> logChunks = new LinkedBlockingQueue<>();
  private final Assignment.Builder assignment = Assignment.newBuilder().setVersion(1);
  private volatile boolean cutOff;
  private final Transport transport = new Transport("gateway", 1, (_, _) -> cutOff);
  private final int port;
  private volatile Connection connection;
  private volatile Registration registration;
  private volatile long lastRenewalNanos;
  private volatile boolean resendsLogRequests;
  private volatile boolean confirmsReports;
  private volatile boolean recordsEarlierResults;
  private GatewayMessage pendingLogRequest;

  public TestGateway() throws IOException {
    port =
        transport
            .openListener(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new TlsContext(authority.issueCredentials(new Identity.Server(1), List.of())),
                Limits.WORKER,
                accepted -> frame -> handleMessage(accepted, WorkerMessage.parseFrom(frame)))
            .getPort();
  }

  public static void waitUntil(String description, Callable<Boolean> condition) {
    await(description).atMost(TIMEOUT).pollInterval(Duration.ofMillis(10)).until(condition);
  }

  public int getPort() {
    return port;
  }

  public Credentials issueCredentials(String workerName) {
    return authority.issueCredentials(new Identity.Worker(workerName), List.of());
  }

  public Registration getRegistration() {
    return registration;
  }

  public long getLastRenewalNanos() {
    return lastRenewalNanos;
  }

  public void setCutOff(boolean cutOff) {
    this.cutOff = cutOff;
  }

  /** Repeats an unanswered log request if a new agent connects, as after disk pressure. */
  public void enableLogRequestResend() {
    resendsLogRequests = true;
  }

  /** A server matches these reports by their incarnation, and this gateway only by task id. */
  public void enableEarlierResults() {
    recordsEarlierResults = true;
  }

  public void enableReportConfirmation() {
    confirmsReports = true;
  }

  public synchronized void launchTask(TaskLaunch.Builder launch) {
    assignment.addLaunches(launch);
    publishAssignment();
  }

  public synchronized void launchTasks(List<TaskLaunch> launches) {
    assignment.addAllLaunches(launches);
    publishAssignment();
  }

  public synchronized void deleteVolume(long volumeId) {
    assignment.addDeletedVolumeIds(volumeId);
    publishAssignment();
  }

  public synchronized void stopTask(long taskId) {
    assignment.removeLaunches(
        assignment.getLaunchesList().stream().map(TaskLaunch::getTaskId).toList().indexOf(taskId));
    assignment.addStoppingTaskIds(taskId);
    publishAssignment();
  }

  public TaskReport waitForReport(long taskId, Predicate<TaskReport> condition) {
    return await("report of task " + taskId)
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> reports.get(taskId), report -> report != null && condition.test(report));
  }

  public synchronized void sendInputs(TaskInputs.Builder inputs) {
    connection.sendMessage(GatewayMessage.newBuilder().setTaskInputs(inputs).build());
  }

  public void waitForRenewal() {
    long previousNanos = lastRenewalNanos;
    waitUntil("a renewal", () -> lastRenewalNanos != previousNanos);
  }

  public TaskReport waitForEnd(long taskId) {
    return waitForReport(taskId, report -> report.getStopReason() != StopReason.NONE);
  }

  public TaskReport runTask(TaskLaunch.Builder launch) {
    launchTask(launch);
    return waitForEnd(launch.getTaskId());
  }

  public LogChunk readLog(long taskId, boolean stderr) throws InterruptedException {
    return sendLogRequest(LogRequest.newBuilder().setTaskId(taskId).setStderr(stderr));
  }

  public LogChunk sendLogRequest(LogRequest.Builder request) throws InterruptedException {
    synchronized (this) {
      pendingLogRequest = GatewayMessage.newBuilder().setLogRequest(request).build();
      connection.sendMessage(pendingLogRequest);
    }
    return logChunks.poll(TIMEOUT.toSeconds(), SECONDS);
  }

  /** Starts {@code script} in the task, unless an earlier call has, and returns its state. */
  public ExecOutput pollExec(long taskId, String script) throws InterruptedException {
    ExecInput.Builder input =
        ExecInput.newBuilder()
            .setSessionId(script)
            .addAllCommand(List.of("sh", "-c", script))
            .setCloseStdin(true)
            .setReadOutput(true);
    return sendLogRequest(LogRequest.newBuilder().setTaskId(taskId).setExec(input)).getExec();
  }

  /** Returns the exit code. */
  public int runExec(long taskId, String script) throws InterruptedException {
    waitUntil("the exit of " + script, () -> pollExec(taskId, script).hasExitCode());
    return pollExec(taskId, script).getExitCode();
  }

  public String readStdout(long taskId) throws InterruptedException {
    return readLog(taskId, false).getData().toStringUtf8();
  }

  @Override
  public void close() {
    cutOff = false;
    transport.close();
  }

  private void publishAssignment() {
    assignment.setVersion(assignment.getVersion() + 1);
    if (connection != null) {
      connection.sendMessage(GatewayMessage.newBuilder().setAssignment(assignment).build());
    }
  }

  private synchronized void handleMessage(Connection sender, WorkerMessage message) {
    switch (message.getKindCase()) {
      case REGISTRATION -> {
        if (registration != null
            && registration.getIncarnation() != message.getRegistration().getIncarnation()) {
          assignment.clearLaunches().clearStoppingTaskIds();
        }
        registration = message.getRegistration();
        sender.sendMessage(
            GatewayMessage.newBuilder()
                .setStatus(
                    GatewayStatus.newBuilder().setServerId(1).setServing(true).setProtocolLevel(1))
                .build());
      }
      case RENEW -> {
        if (resendsLogRequests && sender != connection && pendingLogRequest != null) {
          sender.sendMessage(pendingLogRequest);
        }
        connection = sender;
        lastRenewalNanos = System.nanoTime();
        publishAssignment();
        sender.sendMessage(
            GatewayMessage.newBuilder()
                .setGrant(
                    Grant.newBuilder()
                        .setRequestId(message.getRenew().getRequestId())
                        .setAssignmentVersion(assignment.getVersion()))
                .build());
      }
      case REPORTS -> {
        message.getReports().getReportsList().stream()
            .filter(r -> recordsEarlierResults || r.getIncarnation() == 0)
            .forEach(r -> reports.put(r.getTaskId(), r));
        if (confirmsReports) {
          var applied =
              ReportsApplied.newBuilder().setRequestId(message.getReports().getRequestId());
          sender.sendMessage(GatewayMessage.newBuilder().setReportsApplied(applied).build());
        }
      }
      case LOG_CHUNK -> {
        pendingLogRequest = null;
        logChunks.add(message.getLogChunk());
      }
      case INPUT_REQUEST, VOLUME_INVENTORY -> {}
      case LEAVE, LAUNCH_REQUEST, PROBE, STANDBY, PROMISE_REQUEST, KIND_NOT_SET ->
          throw new AssertionError("unexpected message " + message);
    }
  }
}
