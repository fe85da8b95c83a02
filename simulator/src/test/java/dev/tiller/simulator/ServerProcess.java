package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;

import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.decision.HistoryBounds;
import dev.tiller.protocol.transport.LinkStatistics;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.context.ServerEnvironment;
import dev.tiller.server.log.driver.LogEnvironment;
import dev.tiller.server.log.driver.RaftLogOptions;
import dev.tiller.server.log.model.PeerFrame;
import dev.tiller.server.log.storage.IncompatibleDataException;
import dev.tiller.server.network.WorkerConnectionLimit;
import dev.tiller.server.node.ServerNode;
import java.io.IOError;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One life of a server's process: a production {@link ServerNode} and log on simulated threads. */
final class ServerProcess implements ServerEnvironment, LogEnvironment {
  /** Stands for the event loop, which runs the network, the timers and the consensus core. */
  final SimulatedThread ioThread;

  final List<WorkerSocket> sockets = new ArrayList<>();
  final List<ClientSocket> clientSockets = new ArrayList<>();
  final ServerNode node;
  final ServerLog log;
  final ServerInputs inputs;
  final WorkerConnectionLimit connectionLimit;

  private final Cluster cluster;
  private final EventQueue events;
  private final Server server;
  private final FloorChecker floorChecker;
  private final Map<Component, SimulatedThread> threads = new EnumMap<>(Component.class);
  private final Map<LogThread, SimulatedThread> logThreads = new EnumMap<>(LogThread.class);
  private final List<Predicate<PeerFrame>> droppedFrames = new ArrayList<>();
  private String tracedStatus = "";

  /** The disk's count at the start of the writer thread's running task, or null. */
  private Long initialSyncCount;

  ServerProcess(Cluster cluster, Server server, RaftLogOptions options) {
    this.cluster = cluster;
    this.events = cluster.events;
    this.server = server;
    this.floorChecker = new FloorChecker(cluster, server);
    for (Component component : Component.values()) {
      threads.put(component, new SimulatedThread(events, server + "/" + component));
    }
    for (LogThread thread : LogThread.values()) {
      logThreads.put(thread, new SimulatedThread(events, server + "/" + thread));
    }
    logThreads.put(LogThread.APPLY, threads.get(Component.REPLICA));
    logThreads.get(LogThread.WRITER).setTaskCostNanos(cluster.syncNanos);
    getAllThreads().forEach(thread -> thread.ioErrorHandler = this::restartAfterDamagedRead);
    ioThread = logThreads.get(LogThread.CONSENSUS);
    connectionLimit = new WorkerConnectionLimit(cluster.maxWorkerConnectionCount);
    node = new ServerNode(server.id, this, events.random.nextLong());
    inputs = new ServerInputs(events, server.id, node, threads.get(Component.GATEWAY));
    log = new ServerLog(cluster, server, this, options);
  }

  /** By the seed: no round is partitioned, every round, or those of three or more steps. */
  @Override
  public OptionalInt getMinPartitionedCost() {
    return switch (Math.floorMod(cluster.options.seed(), 3)) {
      case 0 -> OptionalInt.empty();
      case 1 -> OptionalInt.of(0);
      default -> OptionalInt.of(400);
    };
  }

  void start() {
    node.start(log);
    try {
      log.raftLog.start();
    } catch (IncompatibleDataException e) {
      failServer(e.getMessage());
    }
    scheduleTick();
  }

  SimulatedThread getThread(Component component) {
    return threads.get(component);
  }

  SimulatedThread getThread(LogThread thread) {
    return logThreads.get(thread);
  }

  List<SimulatedThread> getAllThreads() {
    return Stream.concat(threads.values().stream(), logThreads.values().stream())
        .distinct()
        .toList();
  }

  /** Drops the selected inbound frames. Returns the undo. */
  Runnable dropFrames(Predicate<PeerFrame> selector) {
    droppedFrames.add(selector);
    return () -> droppedFrames.remove(selector);
  }

  void handleDisconnection(Peer peer) {
    if (log.raftLog.handleDisconnection(peer)) {
      node.onPeerDisconnected(peer.getId());
    }
  }

  private void scheduleTick() {
    events.scheduleAction(
        server.clock.toTrueNanos(cluster.options.tickMillis() * MILLISECOND),
        () -> ioThread.deliverTask(this::handleTick));
  }

  private void handleTick() {
    log.raftLog.handleTick();
    node.onConsensusTick();
    node.handleTimers();
    scheduleTick();
    String status = node.getStatus().unavailableReason();
    if (!status.equals(tracedStatus)) {
      tracedStatus = status;
      events.traceLine(() -> server + (status.isEmpty() ? " serves" : ": " + status));
    }
  }

  @Override
  public long readNanos() {
    return server.clock.readNanos();
  }

  @Override
  public long readRawNanos() {
    return server.clock.readRawNanos();
  }

  @Override
  public long readWallMillis() {
    return server.clock.readWallMillis();
  }

  @Override
  public Executor getExecutor(Component component) {
    return threads.get(component);
  }

  /**
   * Servers have from one to three shards, which a fault of the gateway's thread stops together.
   */
  @Override
  public List<Executor> getGatewayShardExecutors() {
    return Collections.nCopies(1 + server.id % 3, threads.get(Component.GATEWAY));
  }

  @Override
  public Executor getExecutor(LogThread thread) {
    return switch (thread) {
      case WRITER -> task -> logThreads.get(thread).execute(() -> runWrite(task));
      case CONSENSUS -> this::executeAfterSyncs;
      default -> logThreads.get(thread);
    };
  }

  private void runWrite(Runnable write) {
    initialSyncCount = server.disk.syncCount;
    write.run();
    initialSyncCount = null;
  }

  /** Delays the completion that a write reports by the duration of its syncs. */
  private void executeAfterSyncs(Runnable task) {
    if (initialSyncCount == null || server.disk.syncNanos == 0) {
      ioThread.execute(task);
    } else {
      events.scheduleAction(
          (server.disk.syncCount - initialSyncCount) * server.disk.syncNanos,
          () -> ioThread.execute(task));
    }
  }

  @Override
  public void sendToPeer(int serverId, PeerMessage original) {
    floorChecker.checkMessage(original);
    PeerMessage message = applyFilters(server.outboundFilters, original);
    if (message != null) {
      log.raftLog.sendMessage(serverId, message);
    }
  }

  @Override
  public void sendFrame(Peer receiver, PeerFrame frame) {
    Server target = cluster.findServerAt(receiver.getAddress());
    if (target == null || !target.isUp() || !equals(server.getProcess())) {
      return;
    }
    ServerProcess process = target.getProcess();
    Runnable delivery =
        () -> process.ioThread.deliverTask(() -> process.receiveFrame(server.peer, frame));
    for (Server.MessageDelay delay : server.messageDelays) {
      if (frame.hasMessage() && delay.selector().test(frame.getMessage())) {
        delay.deliveries().add(delivery);
        return;
      }
    }
    cluster.network.sendFrame(server.hostId, target.hostId, frame, delivery);
    if (frame.getMessage().hasHealth()) {
      cluster.network.sendCopy(server.hostId, target.hostId, delivery);
    }
  }

  @Override
  public LinkStatistics readLinkStatistics(int serverId) {
    Peer peer = log.raftLog.findPeer(serverId);
    Server target = peer == null ? null : cluster.findServerAt(peer.getAddress());
    return target == null
        ? LinkStatistics.NONE
        : cluster.network.getStatistics(server.hostId, target.hostId);
  }

  @Override
  public double sampleReplicaSlowdown() {
    return server.replicaSlowdown.getAsDouble();
  }

  @Override
  public void recordLatency(Stage stage, long nanos) {}

  @Override
  public void recordStep(StepKind kind, long nanos) {
    threads.get(Component.REPLICA).chargeWork(cluster.costs.stepNanos());
  }

  @Override
  public int getMinFetchLagEntryCount() {
    return cluster.options.minFetchLagEntryCount();
  }

  @Override
  public HistoryBounds getHistoryBounds() {
    return cluster.bounds;
  }

  /** Simulated entries are small, so half of the servers apply in partitions whatever the size. */
  @Override
  public int getMinParallelWriteCount() {
    return server.id % 2 == 0 ? 0 : Integer.MAX_VALUE;
  }

  @Override
  public int getMaxLeaseMillis() {
    return cluster.maxLeaseMillis;
  }

  @Override
  public int getMaxWorkerConnectionCount() {
    return cluster.maxWorkerConnectionCount;
  }

  @Override
  public byte[] readTimeline() {
    return server.timelineBytes;
  }

  @Override
  public void writeTimeline(byte[] bytes) {
    server.timelineBytes = bytes;
  }

  @Override
  public long getHeapBytes() {
    return server.heapBytes;
  }

  @Override
  public void failServer(String reason) {
    if (!server.hasLostHistory) {
      throw new Violation("%s failed: %s", server, reason);
    }
    server.crashProcess(true);
  }

  /** A server exits when it needs damaged content of a mapped part, and its unit restarts it. */
  private void restartAfterDamagedRead(IOError error) {
    if (!server.hasLatentDamage) {
      throw error;
    }
    server.crashProcess(true);
    events.scheduleAction(0, server::start);
  }

  private void receiveFrame(Peer sender, PeerFrame frame) {
    for (Predicate<PeerFrame> selector : droppedFrames) {
      if (selector.test(frame)) {
        return;
      }
    }
    PeerMessage message =
        applyFilters(server.inboundFilters, log.raftLog.receiveFrame(sender, frame));
    if (message != null) {
      threads
          .get(Component.REPLICA)
          .chargeWork(message.getCommands().getCommandsCount() * cluster.costs.commandNanos());
      floorChecker.recordReceived(message);
      node.onPeerMessage(sender.getId(), message);
    }
  }

  private static PeerMessage applyFilters(
      List<UnaryOperator<PeerMessage>> filters, PeerMessage original) {
    PeerMessage message = original;
    for (int index = 0; index < filters.size() && message != null; index++) {
      message = filters.get(index).apply(message);
    }
    return message;
  }
}
