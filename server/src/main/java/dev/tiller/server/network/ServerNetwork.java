package dev.tiller.server.network;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.context.ServerEnvironment;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.inputs.InputService;
import dev.tiller.server.node.ServerNode;
import dev.tiller.server.tracing.Hop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** Connects a {@link ServerNode} to its peers and workers. Thread-safe. */
public final class ServerNetwork implements LogRunner.MessageReceiver, AutoCloseable {
  /** Beyond it, peer messages are dropped, which the peer protocol tolerates. */
  private static final int MAX_PEER_BACKLOG_BYTES = 64 << 20;

  private final Member self;
  private final ServerNode node;
  private final TlsContext tls;
  private final BacklogLimit peerBacklog;

  // Apart from the peers' event loop, so that no amount of worker traffic makes this server silent.
  private final Transport workerTransport;

  private final WorkerConnections workerConnections = new WorkerConnections();
  private final WorkerConnectionLimit connectionLimit;
  private final TaskLogRelay logRelay;

  public ServerNetwork(
      Member self,
      ServerNode node,
      ServerEnvironment environment,
      TlsContext tls,
      Transport workerTransport) {
    this.self = self;
    this.node = node;
    this.tls = tls;
    this.peerBacklog =
        new BacklogLimit(environment.getExecutor(Component.REPLICA), MAX_PEER_BACKLOG_BYTES);
    this.workerTransport = workerTransport;
    this.connectionLimit = new WorkerConnectionLimit(environment.getMaxWorkerConnectionCount());
    this.logRelay = new TaskLogRelay(workerConnections, environment::sendToPeer, node::getStatus);
  }

  public void openWorkerListener(InetAddress address, WorkerTrust trust, InputService inputs)
      throws IOException {
    workerTransport.openListener(
        new InetSocketAddress(address, self.getWorkerPort()),
        tls,
        Limits.WORKER,
        new WorkerListener(
            node,
            inputs.getExecutor(),
            new CertificateIssuer(trust::getAuthorities, node),
            trust,
            workerConnections,
            connectionLimit,
            logRelay,
            inputs));
  }

  public TaskLogSource getTaskLogSource() {
    return logRelay;
  }

  public int getWorkerConnectionCount() {
    return workerConnections.getConnectionCount();
  }

  @Override
  public void close() {
    workerTransport.close();
  }

  @Override
  public void onTick() {
    node.onConsensusTick();
  }

  @Override
  public void onDisconnected(int serverId) {
    node.onPeerDisconnected(serverId);
    logRelay.onPeerMessagesLost(serverId);
  }

  @Override
  public void onConnected(int serverId) {
    node.onPeerConnected(serverId);
  }

  @Override
  public void onConnectionChanged(int serverId) {
    node.onPeerMessagesLost(serverId);
    logRelay.onPeerMessagesLost(serverId);
  }

  @Override
  public void onMessage(int serverId, PeerMessage message) {
    if (message.getLogRequest().getExec().getCommandCount() > 0 && !node.isAcceptingRequests()) {
      // The start may have waited through a pause of this server, beyond its client's timeout.
      logRelay.declinePeerRequest(serverId, message.getLogRequest());
    } else if (message.hasLogRequest()) {
      logRelay.onPeerRequest(serverId, message.getLogRequest());
    } else if (message.hasLogChunk()) {
      logRelay.onChunk(new Identity.Server(serverId), message.getLogChunk());
    } else if (message.hasHealth()
        || message.hasPromiseBatch()
        || message.hasPromise()
        || peerBacklog.tryAdmit(message.getSerializedSize())) {
      if (message.hasCommands()) {
        message
            .getCommands()
            .getCommandsList()
            .forEach(forwarded -> Hop.RECEIVED.recordCommand(forwarded.getCommand()));
      }
      node.onPeerMessage(serverId, message);
    } else if (message.hasPlans()) {
      // No short timeout covers a deferred plan.
      node.onPeerMessagesLost(serverId);
    }
  }
}
