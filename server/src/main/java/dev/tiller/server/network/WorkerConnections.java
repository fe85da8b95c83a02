package dev.tiller.server.network;

import dev.tiller.protocol.transport.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The open worker connections of this server, by worker name. Thread-safe. */
final class WorkerConnections {
  /** A worker needs one. More exist while an old one is half-open, or if the worker was cloned. */
  static final int MAX_CONNECTIONS_PER_WORKER = 4;

  private final Map<String, List<Connection>> connectionsByName = new HashMap<>();
  private int connectionCount;

  synchronized int getConnectionCount() {
    return connectionCount;
  }

  /** Closes the worker's oldest connection if it has too many. */
  synchronized void addConnection(String workerName, Connection connection) {
    List<Connection> connections =
        connectionsByName.computeIfAbsent(workerName, _ -> new ArrayList<>(1));
    connections.add(connection);
    connectionCount++;
    if (connections.size() > MAX_CONNECTIONS_PER_WORKER) {
      connections
          .removeFirst()
          .closeOnLimit(
              "it is the oldest of more than %d connections of its worker"
                  .formatted(MAX_CONNECTIONS_PER_WORKER));
      connectionCount--;
    }
  }

  synchronized void removeConnection(String workerName, Connection connection) {
    List<Connection> connections = connectionsByName.get(workerName);
    if (connections != null && connections.remove(connection)) {
      connectionCount--;
      if (connections.isEmpty()) {
        connectionsByName.remove(workerName);
      }
    }
  }

  synchronized @Nullable Connection findNewestConnection(String workerName) {
    List<Connection> connections = connectionsByName.get(workerName);
    return connections == null ? null : connections.getLast();
  }
}
