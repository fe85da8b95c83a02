package dev.tiller.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.model.TaskAddress;
import dev.tiller.protocol.transport.FreePorts;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.awaitility.Awaitility;

/** An HAProxy process that never retries a request, and whose backends change at run time. */
final class HaProxy implements AutoCloseable {
  private static final int MAX_SLOT_COUNT = 4;

  private final int port = FreePorts.findBasePort(2);
  private final Process process;

  HaProxy(Path directory) throws IOException {
    Path configuration =
        Files.writeString(
            directory.resolve("haproxy.cfg"),
            """
            global
              maxconn 100
              nbthread 1
              stats socket ipv4@127.0.0.1:%d level admin
            listen tasks
              mode http
              bind 127.0.0.1:%d
              retries 0
              timeout connect 10s
              timeout client 1m
              timeout server 10s
              server-template slot 0-%d 127.0.0.1:1 disabled
            """
                .formatted(port + 1, port, MAX_SLOT_COUNT - 1));
    process =
        new ProcessBuilder("/usr/sbin/haproxy", "-db", "-f", configuration.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("haproxy.log").toFile())
            .start();
    Awaitility.await()
        .atMost(Cli.TIMEOUT)
        .ignoreException(ConnectException.class)
        .until(() -> sendCommands("show info").contains("HAProxy"));
  }

  URI getUri() {
    return URI.create("http://127.0.0.1:%d/".formatted(port));
  }

  /** Sends new requests to {@code tasks} only. */
  void setBackends(List<TaskAddress> tasks) throws IOException {
    var commands = new StringBuilder();
    for (TaskAddress task : tasks) {
      String server = "set server tasks/slot" + task.slot();
      commands.append(
          "%s addr %s port %d; %s state ready; "
              .formatted(server, task.address(), task.ports().get("http"), server));
    }
    for (int slot = 0; slot < MAX_SLOT_COUNT; slot++) {
      if (!tasks.stream().map(TaskAddress::slot).toList().contains(slot)) {
        commands.append("set server tasks/slot%d state maint; ".formatted(slot));
      }
    }
    sendCommands(commands.toString());
  }

  private String sendCommands(String commands) throws IOException {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port + 1));
      socket.getOutputStream().write((commands + "\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Override
  public void close() throws InterruptedException {
    process.destroy();
    process.waitFor();
  }
}
