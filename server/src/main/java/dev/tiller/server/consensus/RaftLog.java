package dev.tiller.server.consensus;

import dev.tiller.core.model.Member;
import dev.tiller.server.consensus.storage.DirectoryLock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link ReplicatedLog} of a server, on SOFAJRaft. docs/storage.md describes its behaviour. */
public final class RaftLog implements ReplicatedLog, AutoCloseable {
  /** The largest entry that {@link #proposeEntry} accepts. */
  public static final int MAX_ENTRY_BYTES = 4 << 20;

  private static final int CLOSE_TRANSFER_TIMEOUT_MILLIS = 1_000;

  static {
    JRaftExtensions.limitThreadPools();
  }

  private record Running(
      DirectoryLock lock,
      RaftNetwork network,
      NodeExecutors executors,
      RaftSupervisor supervisor) {}

  private final RaftLogOptions options;
  private final AtomicBoolean isSnapshotRequested = new AtomicBoolean();
  private volatile @Nullable Running running;

  public RaftLog(RaftLogOptions options) {
    this.options = options;
  }

  /**
   * Locks the data directory and binds the port. Recovery and replay continue in the background.
   */
  public synchronized void start(Listener listener) throws IOException {
    DirectoryLock lock = DirectoryLock.acquireLock(options.dataDirectory());
    var network = new RaftNetwork(options);
    try {
      network.openListener();
      var executors = new NodeExecutors(network.getEventLoop());
      var supervisor =
          new RaftSupervisor(
              options, network, executors, new ListenerFeed(listener), isSnapshotRequested);
      running = new Running(lock, network, executors, supervisor);
      supervisor.start();
    } catch (IOException | RuntimeException e) {
      running = null;
      network.close();
      lock.close();
      throw e;
    }
  }

  /** The caller must not modify {@code entry} afterwards. */
  @Override
  public void proposeEntry(long term, byte[] entry) {
    if (entry.length > MAX_ENTRY_BYTES || term < 1) {
      throw new IllegalArgumentException(
          "an entry needs a positive term and at most %d bytes: term=%d bytes=%d"
              .formatted(MAX_ENTRY_BYTES, term, entry.length));
    }
    RaftSession session = findSession();
    if (session != null) {
      session.proposeEntry(term, entry);
    }
  }

  @Override
  public CompletableFuture<Void> transferLeadership(int serverId) {
    return runOperation(operations -> operations.transferLeadership(serverId, 0));
  }

  @Override
  public void replaceLeader(long term) {
    RaftSession session = findSession();
    if (session != null) {
      session.replaceLeader(term);
    }
  }

  @Override
  public CompletableFuture<Void> changeMembers(List<Member> members) {
    List<Member> target = List.copyOf(members);
    return runOperation(operations -> operations.changeMembers(target));
  }

  @Override
  public void requestSnapshot() {
    isSnapshotRequested.set(true);
  }

  @Override
  public LogStatus getStatus() {
    Running current = running;
    return current == null
        ? new LogStatus(0, 0, 0, 0, "not running", 0)
        : current.supervisor().getStatus();
  }

  /** Hands leadership over, if this server has it, and stops. */
  @Override
  public synchronized void close() {
    Running current = running;
    if (current == null) {
      return;
    }
    transferLeadership(0)
        .orTimeout(CLOSE_TRANSFER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .handle((_, _) -> true)
        .join();
    running = null;
    current.supervisor().stop();
    current.network().close();
    try {
      current.lock().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable RaftSession findSession() {
    Running current = running;
    return current == null ? null : current.supervisor().getSession();
  }

  private CompletableFuture<Void> runOperation(Consumer<LeaderOperations> operation) {
    Running current = running;
    RaftSession session = findSession();
    if (current == null || session == null) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("this server is out of service and does not lead"));
    }
    return CompletableFuture.runAsync(
        () -> operation.accept(session.getOperations()), current.executors().getBlockingExecutor());
  }
}
