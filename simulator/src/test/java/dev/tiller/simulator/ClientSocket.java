package dev.tiller.simulator;

import dev.tiller.client.EmbeddedDispatcher.Responder;
import dev.tiller.client.model.Problem;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One TCP connection from the client's host to the API of a server. */
final class ClientSocket {
  final Server server;
  private final Cluster cluster;
  private final Network.ByteStream toServer;
  private final Network.ByteStream toClient;
  private final Set<Responder> unanswered = new LinkedHashSet<>();
  private ServerProcess process;
  private boolean isRetransmitting;
  private boolean isClosed;

  ClientSocket(Cluster cluster, Server server) {
    this.cluster = cluster;
    this.server = server;
    this.toServer = cluster.network.new ByteStream(Cluster.CLIENT_HOST_ID, server.hostId);
    this.toClient = cluster.network.new ByteStream(server.hostId, Cluster.CLIENT_HOST_ID);
    toServer.sendPacket(() -> {
      process = server.getProcess();
      if (process == null) {
        resetConnection();
      } else {
        process.clientSockets.add(this);
      }
    });
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Calls {@code handler} when the request arrives at the process that accepted the connection. */
  void sendRequest(Responder responder, Consumer<ServerProcess> handler) {
    unanswered.add(responder);
    toServer.sendPacket(() -> {
      if (process != null && process.equals(server.getProcess())) {
        handler.accept(process);
      } else if (!isRetransmitting) {
        isRetransmitting = true;
        retransmitUntilReset();
      }
    });
  }

  /** {@code onDelivery} runs just before the client gets the reply. */
  void sendReply(Responder responder, Problem problem, Runnable onDelivery) {
    boolean prefersOthers = problem == null && process.node.prefersOtherServers();
    sendToClient(() -> {
      if (unanswered.remove(responder)) {
        onDelivery.run();
        responder.deliverReply(problem, prefersOthers);
      }
    });
  }

  /** Fails one request, as the reset of an HTTP/2 stream does. */
  void resetStream(Responder responder) {
    sendToClient(() -> {
      if (unanswered.remove(responder)) {
        responder.deliverReset();
      }
    });
  }

  void resetConnection() {
    sendToClient(this::closeConnection);
  }

  void closeConnection() {
    isClosed = true;
    List<Responder> failed = List.copyOf(unanswered);
    unanswered.clear();
    cluster.events.scheduleAction(0, () -> failed.forEach(Responder::deliverReset));
  }

  private void retransmitUntilReset() {
    if (cluster.getServerOnHost(server.hostId).isUp()) {
      resetConnection();
    } else if (!isClosed) {
      cluster.events.scheduleAction(EventQueue.SECOND, this::retransmitUntilReset);
    }
  }

  private void sendToClient(Runnable delivery) {
    toClient.sendPacket(() -> cluster.events.scheduleAction(0, delivery));
  }
}
