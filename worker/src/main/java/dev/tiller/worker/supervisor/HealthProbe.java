package dev.tiller.worker.supervisor;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import dev.tiller.core.model.HealthCheck;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Runs the health check of one task, in the sandbox of its main command. */
record HealthProbe(TaskContext task, TaskEntrance entrance, TaskSecrets secrets) {
  private static final int MAX_OUTPUT_BYTES = 200;
  private static final Duration OUTPUT_POLL_INTERVAL = Duration.ofMillis(20);

  /** Runs the check once, and returns why it failed or null. Blocks for at most its timeout. */
  @Nullable String findFailure() {
    var check = new FutureTask<@Nullable String>(this::runCheck);
    Thread.startVirtualThread(check);
    int timeoutMs = task.getTemplate().getHealthCheck().getTimeoutMs();
    try {
      return check.get(timeoutMs, TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      return secrets
          .createMask(task.launch())
          .maskText(TaskExecution.describeError(e.getCause() == null ? e : e.getCause()));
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
        return checkCommand(check);
      }
      case UNRECOGNIZED -> throw new IOException("unknown check kind " + check.getKindValue());
    }
    return null;
  }

  private void checkTcp(HealthCheck check) throws IOException {
    int index = getPortIndex(check);
    // pasta accepts a connection before it tries the task.
    if (task.hasOwnNetwork()
        && !TaskNetwork.isListening(
            entrance.main().process().getInitPid(), task.getListeningPort(index))) {
      throw new IOException("nothing listens on port " + task.getListeningPort(index));
    }
    new Socket(task.settings().getWorkerAddress(), task.launch().getPorts(index)).close();
  }

  private void checkHttp(HealthCheck check) throws IOException {
    // Without its leading slash, a path could change the host.
    String path = check.getPath().startsWith("/") ? check.getPath() : "/" + check.getPath();
    URI uri =
        URI.create(
            "http://"
                + HostAndPort.fromParts(
                    task.settings().getWorkerAddress(), task.launch().getPorts(getPortIndex(check)))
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

  private @Nullable String checkCommand(HealthCheck check)
      throws IOException, InterruptedException {
    Process process =
        entrance.startCheck(BigDecimal.valueOf(check.getTimeoutMs(), 3).toPlainString());
    process.getOutputStream().close();
    // A read of a pipe would block this virtual thread's carrier, so the output is polled.
    byte[] head = new byte[0];
    try (InputStream output = process.getInputStream()) {
      boolean exited;
      do {
        exited = process.waitFor(OUTPUT_POLL_INTERVAL);
        byte[] more = output.readNBytes(output.available());
        if (head.length < MAX_OUTPUT_BYTES + TextMask.MARGIN_BYTES) {
          head = Bytes.concat(head, more);
        }
      } while (!exited);
    }
    if (process.exitValue() == 0) {
      return null;
    }
    String text = secrets.createMask(task.launch()).maskHead(head, MAX_OUTPUT_BYTES);
    return "exit code %s %s".formatted(process.exitValue(), text).strip();
  }

  private int getPortIndex(HealthCheck check) throws IOException {
    int index = task.getTemplate().getResources().getPortNamesList().indexOf(check.getPortName());
    if (index < 0) {
      throw new IOException("the task has no port named " + check.getPortName());
    }
    return index;
  }
}
