package dev.tiller.server.network;

import com.google.common.util.concurrent.RateLimiter;
import dev.tiller.protocol.wire.ConnectionLimit;
import dev.tiller.protocol.wire.GatewayMessage;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits this server's worker connections, and prefers a worker's primary to any standby. A new
 * connection shows its role only after the gateway's first answer, so a few may exceed the limit
 * until then. Thread-safe. See journal/bug-N703-exclusion-fills-other-servers.md.
 */
public final class WorkerConnectionLimit {
  /** A worker's connection. Compared by identity. Neither method blocks or calls back. */
  public interface LimitedConnection {
    void sendToWorker(GatewayMessage message);

    /** Writes the queued messages first. */
    void closeConnection();
  }

  /** Workers cannot take these from the log, snapshots, peers and clients. */
  private static final int MAX_RESERVED_FILE_COUNT = 2048;

  private static final int MAX_EXCESS_COUNT = MAX_RESERVED_FILE_COUNT / 8;
  private static final GatewayMessage LIMIT_MESSAGE =
      GatewayMessage.newBuilder().setConnectionLimit(ConnectionLimit.getDefaultInstance()).build();

  private static final Logger logger = LoggerFactory.getLogger(WorkerConnectionLimit.class);

  private final int maxCount;
  private final int maxExcessCount;
  private final RateLimiter warningLimiter = RateLimiter.create(0.1);
  private final Set<LimitedConnection> newConnections = new HashSet<>();
  private final Set<LimitedConnection> primaries = new HashSet<>();
  private final SequencedSet<LimitedConnection> standbys = new LinkedHashSet<>();

  /** {@code maxCount} limits the primaries and standbys together. */
  public WorkerConnectionLimit(int maxCount) {
    this.maxCount = maxCount;
    this.maxExcessCount = Math.clamp(maxCount / 16, 1, MAX_EXCESS_COUNT);
  }

  /** {@code maxFileCount} is the process's limit of open files. */
  public static int computeMaxCount(long maxFileCount) {
    return Math.clamp(
        maxFileCount - Math.min(maxFileCount / 4, MAX_RESERVED_FILE_COUNT), 0, Integer.MAX_VALUE);
  }

  /** Returns false if the caller must refuse {@code connection}. */
  public synchronized boolean tryAddConnection(LimitedConnection connection) {
    int countWithRole = primaries.size() + standbys.size();
    if (countWithRole >= maxCount) {
      logLimit();
    }
    if (primaries.size() >= maxCount
        || countWithRole + newConnections.size() - maxCount >= maxExcessCount) {
      return false;
    }
    newConnections.add(connection);
    if (countWithRole >= maxCount) {
      connection.sendToWorker(LIMIT_MESSAGE);
    }
    return true;
  }

  /** Above the limit, closes the newest standby, or {@code connection} if there is none. */
  public synchronized void recordRole(LimitedConnection connection, boolean isStandby) {
    Set<LimitedConnection> target = isStandby ? standbys : primaries;
    if (target.contains(connection) || !removeConnection(connection)) {
      return;
    }
    target.add(connection);
    if (primaries.size() + standbys.size() > maxCount) {
      LimitedConnection displaced = standbys.isEmpty() ? connection : standbys.getLast();
      removeConnection(displaced);
      displaced.sendToWorker(LIMIT_MESSAGE);
      displaced.closeConnection();
      logLimit();
    }
  }

  /** Returns false if {@code connection} was displaced or removed before. */
  public synchronized boolean removeConnection(LimitedConnection connection) {
    return newConnections.remove(connection)
        || primaries.remove(connection)
        || standbys.remove(connection);
  }

  private void logLimit() {
    if (warningLimiter.tryAcquire()) {
      logger.warn(
          "at the limit of {} worker connections, with primaryCount={}: workers lose their standbys"
              + " first; raise the limit of open files, or add servers",
          maxCount,
          primaries.size());
    }
  }
}
