package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;

import dev.tiller.core.model.Leases;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.replica.ServerEnvironment;
import dev.tiller.server.replica.ServerEnvironment.Component;
import dev.tiller.server.replica.ServerNode;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A server machine, which runs a production {@link ServerNode} on simulated threads. */
final class Server {
  /** Collects the deliveries of the selected messages, instead of sending them. */
  record MessageDelay(Predicate<PeerMessage> selector, List<Runnable> deliveries) {}

  final int id;
  final Clock clock;

  /** Each filter changes a message, or drops it by returning null. */
  final List<UnaryOperator<PeerMessage>> outboundFilters = new ArrayList<>();

  final List<UnaryOperator<PeerMessage>> inboundFilters = new ArrayList<>();
  final List<MessageDelay> messageDelays = new ArrayList<>();
  int proposalLossPercent;

  /** Takes effect at the next start. */
  long heapBytes = 4L << 30;

  /** Limits the rate of the proposals that this server writes as leader; 0 is unlimited. */
  long diskBytesPerSecond;

  private final Cluster cluster;
  private final EventQueue events;
  private ModelLog.Disk disk = new ModelLog.Disk();
  private byte[] timelineBytes = {};
  private ServerProcess process;

  Server(Cluster cluster, int id) {
    this.cluster = cluster;
    this.events = cluster.events;
    this.id = id;
    this.clock = new Clock(events, cluster.options.wallOriginMillis());
  }

  void start() {
    if (process == null) {
      events.traceLine(() -> this + " starts");
      process = new ServerProcess();
      process.log.open();
      process.node.start(process.log);
      process.scheduleTick();
    }
  }

  /** {@code resetsConnections} is false if the machine dies with the process. */
  void crashProcess(boolean resetsConnections) {
    if (process != null) {
      events.traceLine(() -> this + " crashes");
      process.getAllThreads().forEach(SimulatedThread::killThread);
      if (resetsConnections) {
        process.sockets.forEach(WorkerSocket::resetConnection);
      }
      process = null;
    }
  }

  void wipeDisk() {
    crashProcess(true);
    disk = new ModelLog.Disk();
    disk.recovering = true;
    timelineBytes = new byte[0];
  }

  boolean isRecovering() {
    return disk.recovering;
  }

  boolean isUp() {
    return process != null;
  }

  boolean isServing() {
    return isUp() && getNode().getStatus().isServing();
  }

  ServerProcess getProcess() {
    return process;
  }

  ServerNode getNode() {
    return process.node;
  }

  ModelLog getLog() {
    return process.log;
  }

  SimulatedThread getThread(Component component) {
    return process.threads.get(component);
  }

  @Override
  public String toString() {
    return "server " + id;
  }

  private static PeerMessage applyFilters(
      List<UnaryOperator<PeerMessage>> filters, PeerMessage original) {
    PeerMessage message = original;
    for (int index = 0; index < filters.size() && message != null; index++) {
      message = filters.get(index).apply(message);
    }
    return message;
  }

  /** One life of the server's process. */
  final class ServerProcess implements ServerEnvironment {
    /** Stands for the threads of the network, the log and the timer. */
    final SimulatedThread ioThread = new SimulatedThread(events, id + "/io");

    final List<WorkerSocket> sockets = new ArrayList<>();
    final ServerNode node;
    private final Map<Component, SimulatedThread> threads = new EnumMap<>(Component.class);
    private final ModelLog log;

    private String unavailableReason = "";

    private ServerProcess() {
      for (Component component : Component.values()) {
        threads.put(component, new SimulatedThread(events, id + "/" + component));
      }
      node = new ServerNode(id, this, events.random.nextLong());
      log =
          new ModelLog(cluster, Server.this, disk, node, ioThread, threads.get(Component.REPLICA));
    }

    List<SimulatedThread> getAllThreads() {
      return Stream.concat(threads.values().stream(), Stream.of(ioThread)).toList();
    }

    private void scheduleTick() {
      events.scheduleAction(
          clock.toTrueNanos(cluster.options.tickMillis() * MILLISECOND),
          () -> ioThread.deliverTask(this::handleTick));
    }

    private void handleTick() {
      node.handleTimers();
      scheduleTick();
      if (!node.getStatus().unavailableReason().equals(unavailableReason)) {
        unavailableReason = node.getStatus().unavailableReason();
        events.traceLine(() ->
            Server.this + (unavailableReason.isEmpty() ? " serves" : ": " + unavailableReason));
      }
    }

    @Override
    public long readNanos() {
      return clock.readNanos();
    }

    @Override
    public long readWallMillis() {
      return clock.readWallMillis();
    }

    @Override
    public Executor getExecutor(Component component) {
      return threads.get(component);
    }

    @Override
    public void sendToPeer(int serverId, PeerMessage original) {
      Server target = cluster.getServer(serverId);
      ServerProcess receiver = target.process;
      PeerMessage sent = applyFilters(outboundFilters, original);
      PeerMessage message = applyFilters(target.inboundFilters, sent);
      if (receiver != null && message != null) {
        Runnable delivery =
            () -> receiver.ioThread.deliverTask(() -> receiver.node.onPeerMessage(id, message));
        messageDelays.stream()
            .filter(delay -> delay.selector().test(message))
            .findFirst()
            .ifPresentOrElse(
                delay -> delay.deliveries().add(delivery),
                () -> cluster.network.sendDatagram(id, serverId, delivery));
      }
    }

    @Override
    public void recordLatency(Stage stage, long nanos) {}

    @Override
    public int getMinFetchLagEntryCount() {
      return cluster.options.minFetchLagEntryCount();
    }

    @Override
    public int getMaxLeaseMillis() {
      return Leases.DEFAULT_MAX_LEASE_MILLIS;
    }

    @Override
    public byte[] readTimeline() {
      return timelineBytes;
    }

    @Override
    public void writeTimeline(byte[] bytes) {
      timelineBytes = bytes;
    }

    @Override
    public long getHeapBytes() {
      return heapBytes;
    }

    @Override
    public void failServer(String reason) {
      throw new Violation("serverId=%d failed: %s", id, reason);
    }
  }
}
