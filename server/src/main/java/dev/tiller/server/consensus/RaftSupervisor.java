package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.conf.Configuration;
import dev.tiller.core.model.Member;
import dev.tiller.server.consensus.RaftStateMachine.SnapshotRefusedException;
import dev.tiller.server.consensus.ReplicatedLog.LogStatus;
import dev.tiller.server.consensus.storage.DataDirectory;
import dev.tiller.server.consensus.storage.IncompatibleDataException;
import dev.tiller.server.consensus.storage.Memberships;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the data directory, recovers if necessary and runs a {@link RaftSession}. After a local
 * failure it leaves service and does all that again.
 */
final class RaftSupervisor {
  private static final Logger logger = LoggerFactory.getLogger(RaftSupervisor.class);

  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
  private static final long WAIT_REPORT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final RaftLogOptions options;
  private final RaftNetwork network;
  private final NodeExecutors executors;
  private final ListenerFeed feed;
  private final AtomicBoolean isSnapshotRequested;
  private final DataDirectory.Options storageOptions;
  private final Thread thread =
      Thread.ofPlatform().name("raft-supervisor").daemon().unstarted(this::run);

  private volatile @Nullable RaftSession session;
  private volatile LogStatus idleStatus = new LogStatus(0, 0, 0, 0, "starting", 0);
  private @Nullable DataDirectory firstStorage;
  private long nextWaitReportNanos = System.nanoTime() + WAIT_REPORT_NANOS;

  // Guarded by this. The thread is interrupted only while no session runs, because an interrupt
  // would abort JRaft's start or stop halfway.
  private boolean isStopping;
  private @Nullable CompletableFuture<Throwable> sessionEnd;

  RaftSupervisor(
      RaftLogOptions options,
      RaftNetwork network,
      NodeExecutors executors,
      ListenerFeed feed,
      AtomicBoolean isSnapshotRequested) {
    this.options = options;
    this.network = network;
    this.executors = executors;
    this.feed = feed;
    this.isSnapshotRequested = isSnapshotRequested;
    storageOptions =
        new DataDirectory.Options(
            options.dataDirectory(),
            options.markDirectory(),
            options.self().getId(),
            options.diskHook());
  }

  /** Throws if the data directory cannot belong to this server; other errors are retried. */
  void start() throws IOException {
    DataDirectory.consumeBootstrapToken(
        storageOptions,
        options.bootstrapTokenFile(),
        RaftMembers.toMembership(options.initialMembers()));
    try {
      firstStorage = openStorage();
    } catch (IncompatibleDataException e) {
      throw e;
    } catch (IOException e) {
      reportFailure(e);
    }
    thread.start();
  }

  /** Gives up after a timeout if the disk or the listener is blocked. */
  void stop() {
    synchronized (this) {
      isStopping = true;
      if (sessionEnd == null) {
        thread.interrupt();
      } else {
        sessionEnd.complete(new CancellationException("the log is closed"));
      }
    }
    try {
      if (thread.isAlive() && !thread.join(STOP_TIMEOUT)) {
        logger.warn("Raft did not stop within {}", STOP_TIMEOUT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns null while this server is out of service. */
  @Nullable RaftSession getSession() {
    return session;
  }

  LogStatus getStatus() {
    RaftSession current = session;
    return current == null ? idleStatus : current.getStatus();
  }

  private void run() {
    try {
      while (!isStopping()) {
        try (DataDirectory storage = firstStorage == null ? openStorage() : firstStorage) {
          firstStorage = null;
          serveFromStorage(storage);
        } catch (IOException | RuntimeException e) {
          reportFailure(e);
        }
        if (!isStopping()) {
          Thread.sleep(RESTART_DELAY);
        }
      }
    } catch (InterruptedException e) {
      logger.debug("closed while out of service");
    }
  }

  private void serveFromStorage(DataDirectory storage) throws IOException, InterruptedException {
    deliverStoredMembers(storage);
    storage.getLog().checkWritable();
    if (storage.getStatus() != DataDirectory.Status.INTACT) {
      createRecovery(storage).run();
      deliverStoredMembers(storage);
    }
    Throwable cause = runSession(storage);
    reportFailure(cause);
    if (cause instanceof SnapshotRefusedException && !isStopping()) {
      // If every server refuses its snapshot, as after a downgrade, none may discard it.
      createRecovery(storage).awaitLeader();
      storage.discardSnapshot(String.valueOf(cause.getMessage()));
    }
  }

  private Throwable runSession(DataDirectory storage) throws InterruptedException {
    var end = new CompletableFuture<Throwable>();
    synchronized (this) {
      if (isStopping) {
        throw new InterruptedException();
      }
      sessionEnd = end;
    }
    var started =
        new RaftSession(options, network, executors, storage, feed, isSnapshotRequested, end);
    try {
      setIdleStatus(storage, "loading the snapshot");
      if (started.start()) {
        session = started;
      }
      return end.join();
    } finally {
      setIdleStatus(storage, "stopping");
      session = null;
      end.complete(new CancellationException("the session did not start"));
      started.stop();
      synchronized (this) {
        sessionEnd = null;
      }
    }
  }

  private DataDirectory openStorage() throws IOException {
    DataDirectory storage = DataDirectory.open(storageOptions);
    Member self = options.self();
    for (Member stored : listStoredMembers(storage)) {
      if (stored.getId() == self.getId()
          && !RaftMembers.toPeerId(stored).equals(RaftMembers.toPeerId(self))) {
        storage.close();
        throw new IncompatibleDataException(
            "the cluster knows server %d at %s, but it is configured at %s (host/raft/peer/worker/http)"
                .formatted(
                    self.getId(),
                    RaftMembers.toPeerId(stored).getIp(),
                    RaftMembers.toPeerId(self).getIp()));
      }
    }
    return storage;
  }

  private Recovery createRecovery(DataDirectory storage) {
    return new Recovery(
        options,
        network,
        storage,
        executors.getBlockingExecutor(),
        detail -> {
          setIdleStatus(storage, detail);
          if (System.nanoTime() - nextWaitReportNanos > 0) {
            nextWaitReportNanos = System.nanoTime() + 6 * WAIT_REPORT_NANOS;
            logger.warn("{}", detail);
          }
        });
  }

  private void deliverStoredMembers(DataDirectory storage) {
    feed.resetMembers(
        listStoredMembers(storage),
        Recovery.createAnswer(storage, 0).getPosition().getIndex()
            + (storage.getMetadata().get().getIsMembershipForced() ? 1 : 0));
  }

  private List<Member> listStoredMembers(DataDirectory storage) {
    Configuration stored = Memberships.toConfiguration(storage.getMembership());
    return RaftMembers.toMembers(
        stored.isEmpty() ? RaftMembers.toConfiguration(options.initialMembers()) : stored);
  }

  private void setIdleStatus(DataDirectory storage, String detail) {
    idleStatus =
        new LogStatus(
            storage.getMetadata().get().getTerm(),
            getStatus().commitIndex(),
            storage.getLastPosition().getIndex(),
            storage.getSnapshots().getDescriptor().getPosition().getIndex(),
            detail,
            0);
  }

  /** Logs a failure that repeats only once. */
  private void reportFailure(Throwable cause) {
    LogStatus last = idleStatus;
    String detail = "out of service after a local failure: " + cause;
    if (!isStopping() && !detail.equals(last.recoveryDetail())) {
      logger.error("this server leaves service and repairs itself", cause);
    }
    idleStatus =
        new LogStatus(
            last.term(), last.commitIndex(), last.lastIndex(), last.snapshotIndex(), detail, 0);
  }

  private synchronized boolean isStopping() {
    return isStopping;
  }
}
