package dev.tiller.worker.agent;

import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.GatewayStatus;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.ReportsApplied;
import dev.tiller.protocol.wire.Takeover;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.ManualEventLoop;
import dev.tiller.worker.driver.Driver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Five gateways, whose worker ports equal their server ids, on a {@link ManualEventLoop}. */
final class InMemoryGateways implements GatewayConnector {
  static final List<Integer> SERVER_IDS = IntStream.rangeClosed(1, 5).boxed().toList();

  private static final long HANDSHAKE_TIMEOUT_NANOS = 10_000_000_000L;

  final ManualEventLoop loop = new ManualEventLoop();
  final Set<Integer> downServerIds = new HashSet<>();
  final Set<Integer> pausedServerIds = new HashSet<>();
  final Set<Integer> notServingServerIds = new HashSet<>();

  /** These claim to be serving, and grant nothing. */
  final Set<Integer> droppingServerIds = new HashSet<>();

  /** Every grant names these. */
  final Set<Integer> reportedFailedServerIds = new HashSet<>();

  final List<Session> sessions = new ArrayList<>();
  final List<Long> handshakeNanos = new ArrayList<>();
  List<GatewayAddress> seeds = SERVER_IDS.stream().map(id -> new GatewayAddress("s", id)).toList();
  int voterCount = 3;
  int reportedWorkerCount;

  /** 0 stands for gateways that the worker refuses. */
  int protocolLevel = 1;

  HistoryPosition grantPosition = HistoryPosition.getDefaultInstance();
  long reportDelayNanos;
  long grantVersion;
  long grantDelayNanos;
  VolumeStore volumeStore = VolumeStore.NONE;

  /** Handshakes share one queue, and an abandoned one costs as much as any other. */
  long handshakeCostNanos;

  private final Map<String, HistoryStore> historyStores = new HashMap<>();
  private long handshakeQueueEndNanos;

  final class Session implements Connection {
    final int serverId;
    final List<WorkerMessage> received = new ArrayList<>();
    private final Listener listener;

    Session(int serverId, Listener listener) {
      this.serverId = serverId;
      this.listener = listener;
    }

    @Override
    public void sendMessage(WorkerMessage message) {
      received.add(message);
      if (pausedServerIds.contains(serverId)) {
        return;
      }
      if (message.hasRegistration()) {
        loop.scheduleAction(0, this::sendStatus);
      } else if (message.hasReports()) {
        var applied = ReportsApplied.newBuilder().setRequestId(message.getReports().getRequestId());
        loop.scheduleAction(
            reportDelayNanos,
            () -> deliverMessage(GatewayMessage.newBuilder().setReportsApplied(applied)));
      } else if (message.hasRenew()
          && !droppingServerIds.contains(serverId)
          && !notServingServerIds.contains(serverId)) {
        long version = grantVersion;
        loop.scheduleAction(
            grantDelayNanos, () -> sendGrant(message.getRenew().getRequestId(), version));
      }
    }

    @Override
    public void close() {
      sessions.remove(this);
    }

    void deliverMessage(GatewayMessage.Builder message) {
      listener.onMessage(message.build());
    }

    void sendGrant(long requestId, long version) {
      deliverMessage(
          GatewayMessage.newBuilder()
              .setGrant(
                  Grant.newBuilder()
                      .setRequestId(requestId)
                      .setAssignmentVersion(version)
                      .setPosition(grantPosition)
                      .addAllFailedServerIds(reportedFailedServerIds)));
    }

    void sendTakeover(int primaryServerId) {
      deliverMessage(
          GatewayMessage.newBuilder()
              .setTakeover(Takeover.newBuilder().setPrimaryServerId(primaryServerId)));
    }

    void sendStatus() {
      var status =
          GatewayStatus.newBuilder()
              .setServerId(serverId)
              .setProtocolLevel(protocolLevel)
              .setWorkerCount(reportedWorkerCount)
              .setServing(!notServingServerIds.contains(serverId));
      SERVER_IDS.forEach(id ->
          status.addMembers(
              Member.newBuilder()
                  .setId(id)
                  .setHost("s")
                  .setWorkerPort(id)
                  .setVoter(id <= voterCount)));
      deliverMessage(GatewayMessage.newBuilder().setStatus(status));
    }

    List<Long> listRequestIds() {
      return received.stream()
          .filter(WorkerMessage::hasRenew)
          .map(message -> message.getRenew().getRequestId())
          .toList();
    }
  }

  @Override
  public Connection openConnection(GatewayAddress address, Listener listener) {
    var session = new Session(address.port(), listener);
    if (downServerIds.contains(session.serverId)) {
      loop.scheduleAction(0, () -> listener.onClosed("connection refused"));
    } else if (!pausedServerIds.contains(session.serverId)) {
      sessions.add(session);
      handshakeNanos.add(loop.readNanos());
      handshakeQueueEndNanos =
          Math.max(handshakeQueueEndNanos, loop.readNanos()) + handshakeCostNanos;
      long delayNanos = handshakeQueueEndNanos - loop.readNanos();
      if (delayNanos <= HANDSHAKE_TIMEOUT_NANOS) {
        loop.scheduleAction(delayNanos, listener::onConnected);
      } else {
        // The server closes it unprocessed, as the transport does.
        handshakeQueueEndNanos -= handshakeCostNanos;
        loop.scheduleAction(
            HANDSHAKE_TIMEOUT_NANOS, () -> listener.onClosed("handshake timed out"));
      }
    }
    return session;
  }

  Agent startAgent(String name, Driver driver, boolean useStandby) {
    var config =
        new AgentConfig(WorkerInfo.newBuilder().setName(name).build(), 1, seeds, useStandby);
    var agent =
        new Agent(
            config,
            loop,
            new SplittableRandom(name.hashCode()),
            this,
            driver,
            volumeStore,
            LogReader.EMPTY,
            historyStores.computeIfAbsent(name, _ -> new HistoryStore.InMemory()));
    agent.start();
    return agent;
  }

  /** Returns the connection to {@code serverId}, in a test with one agent. */
  Session getSession(int serverId) {
    return sessions.stream()
        .filter(session -> session.serverId == serverId)
        .findAny()
        .orElseThrow();
  }

  void killServer(int serverId) {
    downServerIds.add(serverId);
    for (Session session : List.copyOf(sessions)) {
      if (session.serverId == serverId) {
        session.listener.onClosed("connection reset");
      }
    }
  }

  void stopServing(List<Integer> serverIds) {
    notServingServerIds.addAll(serverIds);
    List.copyOf(sessions).forEach(Session::sendStatus);
  }
}
