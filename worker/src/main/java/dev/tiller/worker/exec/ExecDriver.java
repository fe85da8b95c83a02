package dev.tiller.worker.exec;

import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.driver.Driver;
import dev.tiller.worker.supervisor.MessageChannel;
import dev.tiller.worker.supervisor.SupervisorProcess;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.wire.Attached;
import dev.tiller.worker.wire.EndTask;
import dev.tiller.worker.wire.ExecSettings;
import dev.tiller.worker.wire.SupervisorEvent;
import dev.tiller.worker.wire.SupervisorRequest;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@code exec} driver: one connection to the supervisor process, which runs the tasks. */
public final class ExecDriver implements Driver, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ExecDriver.class);

  /** Past this, the agent must stop renewing, or it would attract tasks that cannot start. */
  private static final int MAX_UNANSWERED_EXTENSIONS = 5;

  private final MessageChannel<SupervisorEvent> channel;
  private final Attached attached;
  private final AtomicInteger unansweredExtensionCount = new AtomicInteger();
  private Consumer<TaskReport> listener = _ -> {};

  private ExecDriver(MessageChannel<SupervisorEvent> channel, Attached attached) {
    this.channel = channel;
    this.attached = attached;
  }

  /** Starts a supervisor if none runs, and blocks until it answers or the thread is interrupted. */
  public static ExecDriver attachToSupervisor(WorkerDirectory directory, ExecSettings settings)
      throws IOException, InterruptedException {
    var channel =
        new MessageChannel<>(
            SupervisorLauncher.openConnection(directory), SupervisorEvent.parser());
    channel.sendMessage(SupervisorRequest.newBuilder().setAttach(settings).build());
    SupervisorEvent event = channel.receiveMessage();
    if (event == null) {
      channel.close();
      throw new IOException("the supervisor exited; see " + directory.getSupervisorLog());
    }
    int version = event.getAttached().getProtocolVersion();
    if (version != SupervisorProcess.PROTOCOL_VERSION) {
      channel.close();
      throw new IOException(
          "the running supervisor has protocol version %s, expected %s; drain the worker and end that process"
              .formatted(version, SupervisorProcess.PROTOCOL_VERSION));
    }
    return new ExecDriver(channel, event.getAttached());
  }

  public long getIncarnation() {
    return attached.getIncarnation();
  }

  /** Passes reports to the listener on {@code loop}, and blocks until the connection has closed. */
  public void deliverReports(Executor loop) {
    SupervisorEvent event;
    while ((event = channel.receiveMessage()) != null) {
      if (event.hasReport()) {
        TaskReport report = event.getReport();
        loop.execute(() -> listener.accept(report));
      } else if (event.hasLeasesExtended()) {
        unansweredExtensionCount.decrementAndGet();
      }
    }
  }

  /** Ends the supervisor and its tasks, which closes the connection. */
  public void exitSupervisor() {
    sendRequest(SupervisorRequest.newBuilder().setExit(true));
  }

  @Override
  public List<RetainedTask> attachListener(Consumer<TaskReport> listener) {
    this.listener = listener;
    return attached.getTasksList().stream()
        .map(task -> new RetainedTask(task.getLaunch(), task.getReport()))
        .toList();
  }

  @Override
  public void extendLeases(long renewalSentNanos) {
    if (unansweredExtensionCount.getAndIncrement() == MAX_UNANSWERED_EXTENSIONS) {
      logger.error("the supervisor left {} lease extensions unanswered", MAX_UNANSWERED_EXTENSIONS);
      close();
    }
    sendRequest(SupervisorRequest.newBuilder().setExtendLeasesNanos(renewalSentNanos));
  }

  @Override
  public void startTask(TaskLaunch launch) {
    sendRequest(SupervisorRequest.newBuilder().setStartTask(launch));
  }

  @Override
  public void stopTask(long taskId, StopReason reason) {
    sendRequest(
        SupervisorRequest.newBuilder()
            .setStopTask(EndTask.newBuilder().setTaskId(taskId).setReason(reason)));
  }

  @Override
  public void killTask(long taskId, StopReason reason) {
    sendRequest(
        SupervisorRequest.newBuilder()
            .setKillTask(EndTask.newBuilder().setTaskId(taskId).setReason(reason)));
  }

  @Override
  public void releaseTask(long taskId) {
    sendRequest(SupervisorRequest.newBuilder().setReleaseTaskId(taskId));
  }

  /** Leaves the supervisor and its tasks running. */
  @Override
  public void close() {
    channel.close();
  }

  private void sendRequest(SupervisorRequest.Builder request) {
    channel.sendMessage(request.build());
  }
}
