package dev.tiller.server.log.driver;

import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.protocol.transport.Listener;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.raft.Action.OperationFinished;
import dev.tiller.raft.Operation;
import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.log.driver.LogEnvironment.LogThread;
import dev.tiller.server.log.model.PeerFrame;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.server.log.storage.IncompatibleDataException;
import dev.tiller.server.log.storage.LegacyFormat;
import dev.tiller.server.log.storage.UnreadableFileException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ReplicatedLog} of a server, without threads, sockets or clocks of its own. After a
 * failure of the disk it leaves service, opens the files again and starts another {@link
 * RaftSession}. docs/storage.md describes its behaviour.
 */
public final class RaftLog implements ReplicatedLog {
  private static final Logger logger = LoggerFactory.getLogger(RaftLog.class);

  private final RaftLogOptions options;
  private final LogEnvironment environment;
  private final PeerDirectory directory = new PeerDirectory();
  private final CoalescedTask actionTask;
  private final ListenerFeed feed;
  private volatile LogStatus status =
      new LogStatus(0, 0, true, 0, 0, 0, 0, 0, "starting", 0, 0, List.of(), false);

  // Confined to the consensus thread.
  private @Nullable RaftSession session;
  private @Nullable RaftSession endedSession;
  private final UnreadableFileRecovery unreadableFiles;
  private List<Integer> campaignOrder = List.of();
  private boolean isReopeningDue;
  private long failedNanos;
  private boolean isClosed;

  // Confined to the writer thread once the log has started.
  private @Nullable DataDirectory storage;

  public RaftLog(RaftLogOptions options, LogEnvironment environment, Listener listener) {
    this.options = options;
    this.environment = environment;
    actionTask =
        new CoalescedTask(environment.getExecutor(LogThread.CONSENSUS), this::executeActions);
    feed = new ListenerFeed(listener, environment, directory, actionTask::scheduleRun);
    unreadableFiles = new UnreadableFileRecovery(options, environment);
  }

  /**
   * Opens the files. Recovery and replay continue in the background.
   *
   * @throws IncompatibleDataException if they cannot be this server's; other errors are retried
   */
  public void start() throws IncompatibleDataException {
    try {
      storage = openStorage();
    } catch (IncompatibleDataException e) {
      throw e;
    } catch (IOException e) {
      logger.warn("cannot open the data directory: {}", e.toString());
    }
    runOn(LogThread.WRITER, this::prepareSession);
  }

  /** Completes once the files are closed, which may be never if the disk has stalled. */
  public CompletableFuture<Void> stop() {
    var stopped = new CompletableFuture<Void>();
    runOn(
        LogThread.CONSENSUS,
        () -> {
          abort();
          runOn(
              LogThread.WRITER,
              () -> {
                closeStorage();
                stopped.complete(null);
              });
        });
    return stopped;
  }

  /** Call it on the consensus thread. The log then sends and acknowledges nothing further. */
  public void abort() {
    isClosed = true;
    endSession("the server is stopping");
  }

  /**
   * Ends a server that was restored from a snapshot with its memory, because everything that the
   * process holds is outdated. Its next start recovers. Call it on the consensus thread.
   *
   * @param witnessId the server that has proved the restore
   * @param onRecorded runs once the damage is durable
   */
  public void reportRestoredMemory(int witnessId, Runnable onRecorded) {
    if (isClosed) {
      return;
    }
    abort();
    String damage = RecoveryText.describeRestoredMemory(witnessId);
    runOn(
        LogThread.WRITER,
        () -> {
          try {
            storage = storage == null ? openStorage() : storage;
            storage.recordDamage(damage);
            onRecorded.run();
          } catch (IOException e) {
            logger.error("cannot record the restore in the data directory", e);
          }
          environment.failServer(
              damage + "; start this server again, and it recovers from its peers");
        });
  }

  /** Call it on the consensus thread, every {@link Timeouts#TICK_NANOS}. */
  public void handleTick() {
    if (session != null) {
      status = session.handleTick();
      executeActions();
    } else if (isReopeningDue && environment.readNanos() - failedNanos >= Timeouts.RETRY_NANOS) {
      isReopeningDue = false;
      String unreadableFile = unreadableFiles.findFileToDiscard();
      if (unreadableFile != null) {
        runOn(LogThread.WRITER, () -> discardFile(unreadableFile));
      }
      runOn(LogThread.WRITER, this::prepareSession);
    }
  }

  /**
   * Call it on the consensus thread, with the authenticated {@code sender}.
   *
   * @return the frame's message for the replica, unless its sender is a fork or another server than
   *     its id stands for
   */
  public @Nullable PeerMessage receiveFrame(Peer sender, PeerFrame frame) {
    if (frame.hasMessage()) {
      if (session != null) {
        session.recordPeerEpoch(sender, frame.getEpoch());
      }
      return directory.isKnown(sender) && directory.sharesHistory(sender, frame.getEpoch())
          ? frame.getMessage()
          : null;
    }
    if (session != null) {
      session.handleFrame(sender, frame);
      actionTask.scheduleRun();
    } else if (frame.hasRaft()) {
      unreadableFiles.handleMessage(sender, frame.getRaft());
    }
    return null;
  }

  /** Call it on the consensus thread. Returns whether {@code peer} is the server of its id. */
  public boolean handleDisconnection(Peer peer) {
    if (session != null && directory.isKnown(peer)) {
      session.getCore().onPeerDisconnected(peer.getId());
      actionTask.scheduleRun();
    }
    return directory.isKnown(peer);
  }

  @Override
  public long getIncarnation() {
    return options.self().getIncarnation();
  }

  @Override
  public @Nullable Peer findPeer(int serverId) {
    return directory.findPeer(serverId);
  }

  /** Sends a message of the replica. Never blocks, and may drop it. */
  public void sendMessage(int serverId, PeerMessage message) {
    Peer peer = directory.findPeer(serverId);
    if (peer != null) {
      environment.sendFrame(
          peer, PeerFrame.newBuilder().setEpoch(directory.getEpoch()).setMessage(message).build());
    }
  }

  @Override
  public void proposeEntry(long term, byte[] entry) {
    if (entry.length > MAX_ENTRY_BYTES || term < 1) {
      throw new IllegalArgumentException(
          "an entry needs a positive term and at most %d bytes: term=%d bytes=%d"
              .formatted(MAX_ENTRY_BYTES, term, entry.length));
    }
    runInSession(
        current -> current.getCore().proposeEntry(term, UnsafeByteOperations.unsafeWrap(entry)));
  }

  @Override
  public CompletableFuture<OperationFinished> submitOperation(long term, Operation operation) {
    var result = new CompletableFuture<OperationFinished>();
    runInSession(
        current -> current.submitOperation(term, operation, result),
        () ->
            result.complete(
                new OperationFinished(0, Operation.Outcome.NOT_LEADER, status.recoveryDetail())));
    return result;
  }

  @Override
  public void replaceLeader(long term) {
    runInSession(current -> current.getCore().replaceLeader(term));
  }

  @Override
  public void rejectLeader(long term) {
    if (session != null) {
      session.getCore().rejectLeader(term);
      actionTask.scheduleRun();
    }
  }

  @Override
  public void recordLeaderActivity(long term) {
    if (session != null) {
      session.getCore().recordLeaderActivity(term);
    }
  }

  @Override
  public void setTimeouts(AdaptiveTimeouts timeouts) {
    if (session != null) {
      session.setTimeouts(timeouts);
    }
  }

  @Override
  public void setCampaignOrder(List<Integer> serverIds) {
    campaignOrder = serverIds;
    if (session != null) {
      session.getCore().setCampaignOrder(serverIds);
    }
  }

  @Override
  public void reportMissingEntries(String witness) {
    runInSession(current -> current.reportMissingEntries(witness));
  }

  @Override
  public void requestSnapshot() {
    runInSession(RaftSession::requestSnapshot);
  }

  @Override
  public CompletableFuture<Boolean> fetchSnapshot(int serverId, long minIndex) {
    var result = new CompletableFuture<Boolean>();
    runInSession(
        current -> {
          var _ = current.fetchSnapshot(serverId, minIndex).thenAccept(result::complete);
        },
        () -> result.complete(false));
    return result;
  }

  @Override
  public void suspendDelivery() {
    runOn(LogThread.CONSENSUS, feed.prepareSuspension());
  }

  @Override
  public LogStatus getStatus() {
    return status;
  }

  private void runOn(LogThread thread, Runnable task) {
    environment.getExecutor(thread).execute(task);
  }

  private void runInSession(Consumer<RaftSession> task) {
    runInSession(task, () -> {});
  }

  private void runInSession(Consumer<RaftSession> task, Runnable ifOutOfService) {
    runOn(
        LogThread.CONSENSUS,
        () -> {
          if (session == null) {
            ifOutOfService.run();
          } else {
            task.accept(session);
            actionTask.scheduleRun();
          }
        });
  }

  private void executeActions() {
    if (session != null) {
      session.executeActions();
    }
  }

  private DataDirectory.Options createStorageOptions() {
    return new DataDirectory.Options(
        options.disk(),
        options.self().getId(),
        options.diskHook(),
        options.segmentBytes(),
        options.random(),
        environment.getExecutor(LogThread.ALLOCATOR));
  }

  private DataDirectory openStorage() throws IOException {
    Peer self = options.self();
    // An opening would compare foreign files with this server's mark, and record damage in them.
    long storedIncarnation = DataDirectory.readIncarnation(createStorageOptions());
    if (storedIncarnation != 0
        && storedIncarnation != self.getIncarnation()
        && !hasLegacyIncarnation(self)) {
      throw new IncompatibleDataException(
          RecoveryText.describeForeignData(storedIncarnation, self.getIncarnation()));
    }
    DataDirectory opened = DataDirectory.open(createStorageOptions());
    if (!opened.getFork().isEmpty()) {
      opened.close();
      throw new IncompatibleDataException(RecoveryText.describeFork(opened.getFork()));
    }
    for (Peer stored : Peers.listPeers(opened.readStoredState().findNewestMembership())) {
      if (isSameDirectory(stored, self)
          && !stored.getAddress().equals(self.getAddress())
          && opened.getDamage().isEmpty()) {
        opened.close();
        throw new IncompatibleDataException(
            "the cluster knows server %d at %s, but it is configured at %s (host/raft/peer/worker/http)"
                .formatted(self.getId(), stored.getAddress(), self.getAddress()));
      }
    }
    opened.setIncarnation(self.getIncarnation());
    return opened;
  }

  private static boolean hasLegacyIncarnation(Peer peer) {
    return peer.getIncarnation() == LegacyFormat.deriveIncarnation(peer.getAddress());
  }

  /** The log can also name an earlier or later server with this id, at another address. */
  private static boolean isSameDirectory(Peer stored, Peer self) {
    boolean areBothLegacy = hasLegacyIncarnation(stored) && hasLegacyIncarnation(self);
    return stored.getId() == self.getId()
        && (stored.getIncarnation() == self.getIncarnation() || areBothLegacy);
  }

  /** The next opening of the directory detects the loss of {@code name} like any other. */
  private void discardFile(String name) {
    try {
      options.disk().discardFile(name);
      logger.warn("moved the unreadable file {} to discarded/; the peers can replace it", name);
    } catch (IOException e) {
      logger.warn("cannot discard the unreadable file {}: {}", name, e.toString());
    }
  }

  private void prepareSession() {
    try {
      DataDirectory opened = storage == null ? openStorage() : storage;
      storage = opened;
      opened.ensureWritable();
      runOn(LogThread.CONSENSUS, () -> startSession(opened));
    } catch (IOException e) {
      if (e instanceof UnreadableFileException) {
        Epoch epoch = findStoredEpoch();
        runOn(LogThread.CONSENSUS, () -> unreadableFiles.setOwnEpoch(epoch));
      }
      runOn(LogThread.CONSENSUS, () -> handleFailure(e));
    }
  }

  private @Nullable Epoch findStoredEpoch() {
    try {
      return DataDirectory.readEpoch(createStorageOptions());
    } catch (IOException _) {
      // The directory cannot be listed.
      return null;
    }
  }

  private void startSession(DataDirectory opened) {
    if (!isClosed) {
      unreadableFiles.recordSuccess();
      session =
          new RaftSession(
              new SessionContext(
                  environment,
                  opened,
                  directory,
                  feed,
                  actionTask::scheduleRun,
                  this::handleFailure),
              options);
      if (endedSession != null) {
        session.resumeRecovery(endedSession);
        endedSession = null;
      }
      setCampaignOrder(campaignOrder);
      handleTick();
    }
  }

  /** Logs a failure that repeats only once. */
  private void handleFailure(IOException cause) {
    String detail = "out of service after a local failure: " + cause;
    if (!detail.equals(status.recoveryDetail())) {
      logger.error("this server leaves service and repairs itself", cause);
    }
    endSession(detail);
    if (feed.getMembers().isEmpty()) {
      feed.deliverMembership(options.contacts());
    }
    runOn(LogThread.WRITER, this::closeStorage);
    unreadableFiles.recordFailure(cause);
    isReopeningDue = !isClosed;
    failedNanos = environment.readNanos();
  }

  private void endSession(String reason) {
    if (session != null) {
      session.endSession(reason);
      endedSession = session;
      session = null;
    }
    isReopeningDue = false;
    LogStatus last = status;
    status =
        new LogStatus(
            last.term(),
            0,
            true,
            last.commitIndex(),
            last.lastIndex(),
            last.snapshotIndex(),
            0,
            0,
            reason,
            0,
            0,
            last.forkedServerIds(),
            false);
  }

  private void closeStorage() {
    try {
      if (storage != null) {
        storage.close();
      }
    } catch (IOException e) {
      logger.warn("cannot close the data directory: {}", e.toString());
    }
    storage = null;
  }
}
