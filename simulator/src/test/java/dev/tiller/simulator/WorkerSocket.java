package dev.tiller.simulator;

import dev.tiller.core.model.TaskReport;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.server.gateway.WorkerConnection;
import dev.tiller.server.inputs.InputConnection;
import dev.tiller.server.network.WorkerConnectionLimit.LimitedConnection;
import dev.tiller.worker.agent.GatewayConnector;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** A TCP connection from an agent to a gateway. */
final class WorkerSocket implements GatewayConnector.Connection {
  private static final long MAX_RETRANSMIT_NANOS = 120 * EventQueue.SECOND;

  final Server server;
  long sentBytes;

  private final Cluster cluster;
  private final Machine machine;
  private final SimulatedThread agentThread;
  private final GatewayConnector.Listener listener;
  private final Network.ByteStream toServer;
  private final Network.ByteStream toWorker;
  private final ServerEnd serverEnd = new ServerEnd();
  private final Queue<GatewayMessage> unsentMessages = new ArrayDeque<>();
  private ServerProcess process;
  private boolean isRetransmitting;
  private long retransmitNanos = 200 * EventQueue.MILLISECOND;

  WorkerSocket(
      Cluster cluster,
      Machine machine,
      Server server,
      SimulatedThread agentThread,
      GatewayConnector.Listener listener) {
    this.cluster = cluster;
    this.machine = machine;
    this.server = server;
    this.agentThread = agentThread;
    this.listener = listener;
    this.toServer = cluster.network.new ByteStream(machine.hostId, server.hostId);
    this.toWorker = cluster.network.new ByteStream(server.hostId, machine.hostId);
    toServer.sendPacket(this::acceptConnection);
  }

  private void acceptConnection() {
    process = server.getProcess();
    if (process == null) {
      resetConnection();
    } else {
      process.sockets.add(this);
      process.ioThread.deliverTask(this::finishHandshake);
    }
  }

  private void finishHandshake() {
    sendToAgent(listener::onConnected);
    if (!process.connectionLimit.tryAddConnection(serverEnd)) {
      serverEnd.closeConnection();
    }
  }

  private void closeServerEnd() {
    process.sockets.remove(this);
    process.connectionLimit.removeConnection(serverEnd);
    process.node.getGateway().onClosed(serverEnd);
    process.inputs.handleClose(serverEnd);
  }

  void resetConnection() {
    sendToAgent(() -> listener.onClosed("connection reset"));
  }

  @Override
  public void sendMessage(WorkerMessage message) {
    machine.messageListener.accept(message);
    WorkerMessage sent = message.hasReports() ? filterReports(message) : message;
    sendToGateway(() -> serverEnd.receiveMessage(sent));
  }

  private WorkerMessage filterReports(WorkerMessage message) {
    List<TaskReport> reports =
        message.getReports().getReportsList().stream()
            .filter(machine.dropsReport.negate())
            .toList();
    return WorkerMessage.newBuilder()
        .setReports(message.getReports().toBuilder().clearReports().addAllReports(reports))
        .build();
  }

  @Override
  public void close() {
    sendToGateway(this::closeServerEnd);
  }

  private void sendToGateway(Runnable delivery) {
    toServer.sendPacket(() -> {
      if (process != null && process.equals(server.getProcess())) {
        process.ioThread.deliverTask(delivery);
      } else if (!isRetransmitting) {
        isRetransmitting = true;
        retransmitUntilReset();
      }
    });
  }

  /** The next process on the machine resets the connection when a retransmission reaches it. */
  private void retransmitUntilReset() {
    if (cluster.getServerOnHost(server.hostId).isUp()) {
      resetConnection();
    } else if (retransmitNanos < MAX_RETRANSMIT_NANOS) {
      cluster.events.scheduleAction(
          retransmitNanos, () -> toServer.sendPacket(this::retransmitUntilReset));
      retransmitNanos *= 2;
    }
  }

  private void transmitMessage() {
    Runnable finish =
        () -> {
          GatewayMessage message = unsentMessages.remove();
          sentBytes += message.getSerializedSize();
          sendToAgent(() -> listener.onMessage(message));
          if (!unsentMessages.isEmpty()) {
            transmitMessage();
          }
        };
    if (machine.bytesPerSecond == Long.MAX_VALUE) {
      finish.run();
      return;
    }
    long busyCount =
        machine.sockets.stream().filter(socket -> !socket.unsentMessages.isEmpty()).count();
    long byteCount = unsentMessages.element().getSerializedSize();
    cluster.events.scheduleAction(
        byteCount * busyCount * EventQueue.SECOND / machine.bytesPerSecond, finish);
  }

  private void sendToAgent(Runnable delivery) {
    toWorker.sendPacket(() -> agentThread.execute(delivery));
  }

  private final class ServerEnd implements WorkerConnection, InputConnection, LimitedConnection {
    private boolean isStandby;
    private boolean isClosed;

    void receiveMessage(WorkerMessage message) {
      if (isClosed) {
        return;
      }
      if (message.hasStandby() || message.hasRenew()) {
        isStandby = message.hasStandby();
        process.connectionLimit.recordRole(this, isStandby);
      }
      if (message.hasInputRequest()) {
        process.inputs.handleRequest(this, message.getInputRequest());
      } else if (message.hasPromiseRequest()) {
        process.node.getPromises().onRequest(this, message.getPromiseRequest());
      } else {
        process.node.getGateway().onMessage(this, message);
      }
    }

    @Override
    public boolean isAuthorizedIn(ClusterState state) {
      return true;
    }

    @Override
    public boolean isStandby() {
      return isStandby;
    }

    @Override
    public void sendInputs(GatewayMessage message, Runnable onWritten) {
      sendToWorker(message);
      onWritten.run();
    }

    @Override
    public void closeOnLimit(String reason) {
      throw new Violation("%s closes the connection of %s: %s", server, machine, reason);
    }

    @Override
    public void closeConnection() {
      isClosed = true;
      resetConnection();
      process.ioThread.execute(WorkerSocket.this::closeServerEnd);
    }

    @Override
    public String getWorkerName() {
      return machine.info.getName();
    }

    @Override
    public boolean checkAuthorization() {
      return true;
    }

    @Override
    public void sendToWorker(GatewayMessage message) {
      if (machine.dropsMessage.test(message)) {
        return;
      }
      unsentMessages.add(message);
      if (unsentMessages.size() == 1) {
        transmitMessage();
      }
    }
  }
}
