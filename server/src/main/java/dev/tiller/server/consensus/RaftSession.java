package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.OverloadException;
import dev.tiller.server.consensus.ReplicatedLog.LogStatus;
import dev.tiller.server.consensus.model.Metadata;
import dev.tiller.server.consensus.storage.DataDirectory;
import dev.tiller.server.consensus.storage.Memberships;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a JRaft node on an intact data directory, until it fails or the log is closed. */
final class RaftSession {
  private static final Logger logger = LoggerFactory.getLogger(RaftSession.class);

  private static final int MAINTENANCE_TICKS = 5;

  /** JRaft keeps a leader whose disk has stalled, because the followers alone are a quorum. */
  private static final long MAX_LEADER_STALL_MILLIS = 1_000;

  private final RaftNetwork network;
  private final DataDirectory storage;
  private final ListenerFeed feed;
  private final Executor blockingExecutor;
  private final CompletableFuture<Throwable> failure;
  private final RaftNode node;
  private final OutboundRpc outbound;
  private final LeaderMonitor leaderMonitor;
  private final LeaderOperations operations;
  private final CompactionScheduler compaction;
  private final AtomicBoolean isMaintaining = new AtomicBoolean();
  private @Nullable Future<?> ticks;
  private long tickCount;

  /** {@code failure} ends the session, whether the session or its owner completes it. */
  RaftSession(
      RaftLogOptions options,
      RaftNetwork network,
      NodeExecutors executors,
      DataDirectory storage,
      ListenerFeed feed,
      AtomicBoolean isSnapshotRequested,
      CompletableFuture<Throwable> failure) {
    this.network = network;
    this.storage = storage;
    this.feed = feed;
    this.failure = failure;
    blockingExecutor = executors.getBlockingExecutor();
    node = new RaftNode(executors.getGroupId(), RaftMembers.toPeerId(options.self()));
    outbound = new OutboundRpc(node, network, executors);
    leaderMonitor = new LeaderMonitor(node, storage, blockingExecutor);
    operations = new LeaderOperations(node, network);
    compaction =
        new CompactionScheduler(
            options.compaction(), node, storage, outbound, blockingExecutor, isSnapshotRequested);
  }

  /** Loads the snapshot and starts to participate. Returns false if that failed. */
  boolean start() {
    PeerId self = node.getServerId();
    Metadata metadata = storage.getMetadata().get();
    var stateMachine = new RaftStateMachine(node, feed, outbound, blockingExecutor, failure);
    var snapshots = new SnapshotAdapter(storage.getSnapshots(), network, blockingExecutor, self);
    var settings = new NodeSettings(node);
    settings.setFsm(stateMachine);
    settings.setInitialConf(Memberships.toConfiguration(metadata.getMembership()));
    settings.setServiceFactory(new StorageAdapters(storage, snapshots, self, failure));
    NodeManager.getInstance().addAddress(self.getEndpoint());
    if (!ScopedValue.where(JRaftExtensions.RPC_CLIENT, outbound).call(() -> node.init(settings))) {
      failure.complete(new IOException("JRaft refused to start"));
      return false;
    }
    node.getFsmCaller().addLastAppliedLogIndexListener(stateMachine::deliverMembers);
    if (metadata.getIsMembershipForced()) {
      var _ = node.resetPeers(Memberships.toConfiguration(metadata.getMembership()));
    }
    network.setHandler(
        new InboundRpc(
            node, storage, leaderMonitor, network.getEventLoop(), blockingExecutor, failure));
    ticks =
        network
            .getEventLoop()
            .scheduleWithFixedDelay(
                this::handleTimers, 0, ElectionTimer.TICK_MILLIS, TimeUnit.MILLISECONDS);
    return true;
  }

  /** Returns once JRaft's threads no longer use the storage or the listener. */
  void stop() throws InterruptedException {
    network.setHandler(RaftNetwork.OUT_OF_SERVICE);
    if (ticks != null) {
      ticks.cancel(false);
    }
    feed.revokeLeadership();
    node.shutdown();
    node.join();
    feed.revokeLeadership();
  }

  LeaderOperations getOperations() {
    return operations;
  }

  void proposeEntry(long term, byte[] entry) {
    try {
      node.apply(new Task(ByteBuffer.wrap(entry), null, term));
    } catch (OverloadException | IllegalStateException e) {
      logger.debug("dropped a proposal: term={}: {}", term, e.toString());
    }
  }

  void replaceLeader(long term) {
    if (!node.holdsLeadership()) {
      RaftNetwork.executeUnlessClosed(
          network.getEventLoop(), () -> leaderMonitor.rejectLeader(term));
    } else if (node.getTerm() == term) {
      runMaintenance(() -> operations.transferLeadership(0, 0));
    }
  }

  LogStatus getStatus() {
    Metadata metadata = storage.getMetadata().get();
    return new LogStatus(
        node.getTerm(),
        Math.max(node.getCommitIndex(), leaderMonitor.getLeaderCommitIndex()),
        node.getLogManager().getLastLogIndex(),
        storage.getSnapshots().getDescriptor().getPosition().getIndex(),
        storage.isBelowFloor()
            ? "waiting for a leader to send the log up to index " + metadata.getFloor().getIndex()
            : "",
        storage.getLog().getStallMillis());
  }

  private void handleTimers() {
    try {
      leaderMonitor.handleTimers();
      if (tickCount++ % MAINTENANCE_TICKS == 0) {
        keepLinksConnected();
        outbound.removeFormerFollowers();
        compaction.startSnapshotIfDue();
        checkLeadership();
        checkForcedMembership();
      }
    } catch (RuntimeException e) {
      failure.complete(e);
    }
  }

  /** An election then needs no TLS handshake. */
  private void keepLinksConnected() {
    for (PeerId voter : node.getConfiguration().listPeers()) {
      if (!voter.equals(node.getServerId())) {
        network.getLink(voter.getEndpoint());
      }
    }
  }

  private void checkLeadership() {
    boolean isLeader = node.isLeader(false);
    if (isLeader && storage.getLog().getStallMillis() > MAX_LEADER_STALL_MILLIS) {
      // If every disk has stalled, no voter qualifies and the leader stays.
      long nextIndex = storage.getLog().getLastPosition().getIndex() + 1;
      runMaintenance(() -> operations.transferLeadership(0, nextIndex));
    } else if (!isLeader && feed.isLeading()) {
      // JRaft reports the loss on the apply thread, which the listener may be blocking.
      runMaintenance(() -> feed.revokeLeadershipIfLost(node));
    }
  }

  /** An entry after the floor comes from a leader of the forced membership, which has logged it. */
  private void checkForcedMembership() {
    Metadata metadata = storage.getMetadata().get();
    long settledIndex = Math.min(node.getCommitIndex(), storage.getLastPosition().getIndex());
    if (metadata.getIsMembershipForced() && settledIndex > metadata.getFloor().getIndex()) {
      runMaintenance(() -> {
        try {
          storage.getMetadata().updateMetadata(Metadata.Builder::clearIsMembershipForced);
        } catch (IOException e) {
          failure.complete(e);
        }
      });
    }
  }

  /** Runs one task at a time. A task that is skipped or refused is repeated by a later tick. */
  private void runMaintenance(Runnable task) {
    if (isMaintaining.compareAndSet(false, true)) {
      blockingExecutor.execute(() -> {
        try {
          task.run();
        } catch (IllegalStateException e) {
          logger.debug("cannot transfer leadership: {}", e.getMessage());
        } finally {
          isMaintaining.set(false);
        }
      });
    }
  }
}
