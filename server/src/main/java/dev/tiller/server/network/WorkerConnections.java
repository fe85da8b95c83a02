package dev.tiller.server.network;

import com.google.common.util.concurrent.RateLimiter;
import dev.tiller.protocol.transport.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The open worker connections of this server, by worker name. Thread-safe. */
final class WorkerConnections {
  /** A worker needs one. More exist while an old one is half-open, or if the worker was cloned. */
  static final int MAX_CONNECTIONS_PER_WORKER = 4;

  /** Workers cannot take these from the log, snapshots, peers and clients. */
  private static final int MAX_RESERVED_FILE_COUNT = 2048;

  private static final Logger logger = LoggerFactory.getLogger(WorkerConnections.class);

  private final long maxConnectionCount;
  private final RateLimiter warningLimiter = RateLimiter.create(0.1);
  private final Map<String, List<Connection>> connectionsByName = new HashMap<>();
  private int connectionCount;

  /** {@code maxFileCount} is the process's limit of open files. */
  WorkerConnections(long maxFileCount) {
    maxConnectionCount = maxFileCount - Math.min(maxFileCount / 4, MAX_RESERVED_FILE_COUNT);
  }

  /** Logs a warning, at a bounded rate, if it returns false. */
  synchronized boolean checkCapacity() {
    if (connectionCount >= maxConnectionCount && warningLimiter.tryAcquire()) {
      logger.warn(
          "refusing workers at {} connections; raise the limit of open files, or add servers",
          connectionCount);
    }
    return connectionCount < maxConnectionCount;
  }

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
