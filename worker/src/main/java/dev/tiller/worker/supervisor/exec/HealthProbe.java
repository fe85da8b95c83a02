package dev.tiller.worker.supervisor.exec;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import dev.tiller.core.model.HealthCheck;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.TaskExecution;
import dev.tiller.worker.supervisor.TaskServices;
import dev.tiller.worker.supervisor.WorkerAddress;
import dev.tiller.worker.supervisor.logs.TaskSecrets;
import dev.tiller.worker.supervisor.logs.TextMask;
import dev.tiller.worker.supervisor.sandbox.MappedPortAddress;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Runs the health check of one task, in the sandbox of its main command. */
public final class HealthProbe {
  /** The worker could not start the check, which says nothing about the task. */
  @SuppressWarnings("serial")
  public static final class NotStartedException extends IOException {
    NotStartedException(Throwable cause) {
      super(TaskExecution.describeError(cause), cause);
    }
  }

  private static final int MAX_OUTPUT_BYTES = 200;
  private static final Duration OUTPUT_POLL_INTERVAL = Duration.ofMillis(20);

  private final TaskContext task;
  private final ExecLauncher launcher;
  private final TaskSecrets secrets;
  private final WorkerAddress workerAddress;
  private final ListenerProbe listenerProbe;

  /**
   * Held until the check's process has exited, which a throttled one does long after its timeout.
   */
  private final Semaphore commandPermit = new Semaphore(1);

  public HealthProbe(TaskContext task, ExecLauncher launcher, TaskServices services) {
    this.task = task;
    this.launcher = launcher;
    this.secrets = services.secrets();
    this.workerAddress = services.workerAddress();
    this.listenerProbe = new ListenerProbe(task.settings(), launcher.main().process().getInitPid());
  }

  /** Runs the check once, and returns why it failed or null. Blocks for at most its timeout. */
  public @Nullable String findFailure() throws NotStartedException {
    var check = new FutureTask<@Nullable String>(this::runCheck);
    Thread.startVirtualThread(check);
    int timeoutMs = task.getTemplate().getHealthCheck().getTimeoutMs();
    try {
      return check.get(timeoutMs, TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, NotStartedException.class);
      if (cause instanceof SocketException
          && String.valueOf(cause.getMessage()).startsWith("Too many open files")) {
        throw new NotStartedException(cause);
      }
      return secrets.createMask(task.launch()).maskText(TaskExecution.describeError(cause));
    } catch (TimeoutException | InterruptedException e) {
      // An interrupt closes the socket of a virtual thread.
      check.cancel(true);
      return "no result within %s ms".formatted(timeoutMs);
    }
  }

  /** Returns why a command failed. The other kinds of check throw. */
  private @Nullable String runCheck() throws IOException, InterruptedException {
    HealthCheck check = task.getTemplate().getHealthCheck();
    switch (check.getKind()) {
      case HTTP -> checkHttp(check);
      case TCP -> checkTcp(check);
      case COMMAND -> {
        return checkCommand();
      }
      case UNRECOGNIZED -> throw new IOException("unknown check kind " + check.getKindValue());
    }
    return null;
  }

  private void checkTcp(HealthCheck check) throws IOException {
    int index = getPortIndex(check);
    // pasta accepts a connection before it tries the task.
    if (task.hasOwnNetwork() && !isListening(task.getListeningPort(index))) {
      throw new IOException(
          "nothing listens on port " + task.getListeningPort(index) + " of 0.0.0.0");
    }
    new Socket(findHost(), task.launch().getPorts(index)).close();
  }

  private String findHost() throws IOException {
    String host = workerAddress.getAddress();
    return task.hasOwnNetwork() ? MappedPortAddress.findAddress(host).getHostAddress() : host;
  }

  private boolean isListening(int port) throws NotStartedException {
    try {
      return listenerProbe.isListening(port);
    } catch (IOException e) {
      throw new NotStartedException(e);
    }
  }

  private void checkHttp(HealthCheck check) throws IOException {
    // Without its leading slash, a path could change the host.
    String path = check.getPath().startsWith("/") ? check.getPath() : "/" + check.getPath();
    URI uri =
        URI.create(
            "http://"
                + HostAndPort.fromParts(findHost(), task.launch().getPorts(getPortIndex(check)))
                + path);
    var connection =
        (HttpURLConnection) URI.create(uri.toASCIIString()).toURL().openConnection(Proxy.NO_PROXY);
    try {
      connection.setInstanceFollowRedirects(false);
      connection.setRequestProperty("Connection", "close");
      int status = connection.getResponseCode();
      if (status < HttpURLConnection.HTTP_OK || status >= HttpURLConnection.HTTP_BAD_REQUEST) {
        throw new IOException("GET %s returned status %s".formatted(path, status));
      }
    } finally {
      connection.disconnect();
    }
  }

  private EnteredCommand startCommand() throws IOException, InterruptedException {
    commandPermit.acquire();
    try {
      EnteredCommand command = launcher.startCheck();
      var _ = command.getShell().onExit().thenRun(commandPermit::release);
      return command;
    } catch (IOException e) {
      commandPermit.release();
      // Only this error can be the job's fault.
      throw String.valueOf(e.getMessage()).contains("Argument list too long")
          ? e
          : new NotStartedException(e);
    } catch (RuntimeException e) {
      commandPermit.release();
      throw e;
    }
  }

  private @Nullable String checkCommand() throws IOException, InterruptedException {
    long refusedForkCount = launcher.cgroup().countRefusedForks();
    EnteredCommand command = startCommand();
    // A read of a pipe would block this virtual thread's carrier, so the output is polled.
    byte[] head = new byte[0];
    try {
      command.getShell().getOutputStream().close();
      boolean exited;
      do {
        exited = command.getShell().waitFor(OUTPUT_POLL_INTERVAL);
        for (InputStream output : List.of(command.getStdout(), command.getStderr())) {
          byte[] more = output.readNBytes(output.available());
          if (head.length < MAX_OUTPUT_BYTES + TextMask.MARGIN_BYTES) {
            head = Bytes.concat(head, more);
          }
        }
      } while (!exited);
    } catch (IOException | InterruptedException e) {
      command.killProcesses();
      throw e;
    } finally {
      // Before the exit, a script could continue after a child's SIGPIPE.
      var _ = command.getShell().onExit().thenRun(command::closeOutput);
    }
    if (command.getExitCode() == 0) {
      return null;
    } else if (launcher.cgroup().countRefusedForks() > refusedForkCount
        && launcher.cgroup().isStarvedByOtherTasks(task.getProcessRlimit())) {
      throw new NotStartedException(
          new IOException("the worker's tasks together are at their limit of processes"));
    }
    String text = secrets.createMask(task.launch()).maskHead(head, MAX_OUTPUT_BYTES);
    return "exit code %s %s".formatted(command.getExitCode(), text).strip();
  }

  private int getPortIndex(HealthCheck check) throws IOException {
    int index = task.getTemplate().getResources().getPortNamesList().indexOf(check.getPortName());
    if (index < 0) {
      throw new IOException("the task has no port named " + check.getPortName());
    }
    return index;
  }
}
