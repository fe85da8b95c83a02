package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;

import dev.tiller.protocol.wire.InputRequest;
import dev.tiller.server.inputs.InputConnection;
import dev.tiller.server.inputs.InputService;
import dev.tiller.server.node.ServerNode;
import dev.tiller.server.secrets.SecretsKey;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A server's production {@link InputService}, which starts with the first request. */
final class ServerInputs {
  /** The key of all simulated clusters. Only runs with secrets or templates create its file. */
  static final class SharedKey {
    static final SecretsKey KEY = SecretsKey.generateKey();
    private static final Path FILE = writeKeyFile();

    private SharedKey() {}

    private static Path writeKeyFile() {
      try {
        Path file = Files.createTempFile("tiller-simulator", SecretsKey.FILE_NAME);
        file.toFile().deleteOnExit();
        KEY.writeTo(file);
        return file;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private final EventQueue events;
  private final int serverId;
  private final ServerNode node;
  private final SimulatedThread thread;
  private InputService service;

  ServerInputs(EventQueue events, int serverId, ServerNode node, SimulatedThread thread) {
    this.events = events;
    this.serverId = serverId;
    this.node = node;
    this.thread = thread;
  }

  void handleRequest(InputConnection connection, InputRequest request) {
    if (service == null) {
      service =
          new InputService(thread, thread, node, new SecretsKeyFile(serverId, SharedKey.FILE));
      node.setStateListener(service::onStateChanged);
      handleTimer();
    }
    service.onRequest(connection, request);
  }

  void handleClose(InputConnection connection) {
    if (service != null) {
      service.onClosed(connection);
    }
  }

  private void handleTimer() {
    service.handleTimer();
    events.scheduleAction(
        InputService.INTERVAL_MILLIS * MILLISECOND, () -> thread.deliverTask(this::handleTimer));
  }
}
