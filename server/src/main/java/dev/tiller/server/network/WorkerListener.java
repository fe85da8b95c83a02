package dev.tiller.server.network;

import com.google.common.base.Ascii;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.GatewayStatus;
import dev.tiller.protocol.wire.Refusal;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.server.gateway.Gateway;
import dev.tiller.server.gateway.WorkerConnection;
import dev.tiller.server.inputs.InputConnection;
import dev.tiller.server.inputs.InputService;
import dev.tiller.server.network.WorkerConnectionLimit.LimitedConnection;
import dev.tiller.server.node.ServerNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Admits connections to the worker port, and passes each to the gateway under its proven name. */
record WorkerListener(
    ServerNode node,
    Executor inputExecutor,
    CertificateIssuer issuer,
    WorkerTrust trust,
    WorkerConnections connections,
    WorkerConnectionLimit limit,
    TaskLogRelay logRelay,
    InputService inputs)
    implements ConnectionHandler.Factory {
  private static final int MAX_BACKLOG_BYTES = 4 << 20;
  private static final int MAX_TRUST_LENGTH = 256;

  @Override
  public @Nullable ConnectionHandler createHandler(Connection connection) {
    return switch (connection.getPeer()) {
      case Identity.Anonymous _ -> issuer.createHandler(connection);
      case Identity.Worker worker -> {
        var handler = new WorkerHandler(worker.name(), connection);
        if (!limit.tryAddConnection(handler)) {
          yield null;
        }
        trust.addConnection(worker.name(), connection);
        yield handler;
      }
      case Identity.Server _ -> null;
    };
  }

  private final class WorkerHandler
      implements ConnectionHandler, WorkerConnection, InputConnection, LimitedConnection {
    private final Connection connection;
    private final WorkerAuthorization authorization;
    private final BacklogLimit inputBacklog;

    /** Set by the first authorized frame, so that a revoked key displaces no connection. */
    private boolean admitted;

    private @Nullable DeferredMessages deferred;

    private volatile boolean standby;

    /** From the registration, which is an agent's first frame. */
    private volatile long incarnation;

    WorkerHandler(String workerName, Connection connection) {
      this.connection = connection;
      this.inputBacklog = new BacklogLimit(inputExecutor, MAX_BACKLOG_BYTES);
      this.authorization =
          new WorkerAuthorization(
              workerName, Objects.requireNonNull(connection.getPeerCertificate()));
    }

    @Override
    public String getWorkerName() {
      return authorization.workerName();
    }

    @Override
    public boolean isStandby() {
      return standby;
    }

    @Override
    public boolean isAuthorizedIn(ClusterState state) {
      return authorization.isValidIn(state);
    }

    @Override
    public boolean checkAuthorization() {
      boolean valid = authorization.isValidIn(node.getLocalState());
      if (!valid) {
        refuseCertificate();
      }
      return valid;
    }

    @Override
    public void sendToWorker(GatewayMessage message) {
      node.getCounters().messagesToWorkers.countMessage(message.getKindCase());
      connection.sendMessage(message);
    }

    @Override
    public void sendInputs(GatewayMessage message, Runnable onWritten) {
      node.getCounters().messagesToWorkers.countMessage(message.getKindCase());
      connection.sendMessage(message, onWritten);
    }

    @Override
    public void closeOnLimit(String reason) {
      connection.closeOnLimit(reason);
    }

    @Override
    public void closeConnection() {
      connection.close();
    }

    @Override
    public void onFrame(ByteBuffer frame) throws IOException {
      int frameBytes = frame.remaining();
      WorkerMessage message = WorkerMessage.parseFrom(frame);
      if (!message.getTrust().isEmpty()) {
        trust.recordTrust(connection, Ascii.truncate(message.getTrust(), MAX_TRUST_LENGTH, ""));
        if (message.getKindCase() == WorkerMessage.KindCase.KIND_NOT_SET) {
          return;
        }
      }
      node.getCounters().messagesFromWorkers.countMessage(message.getKindCase());
      if (message.hasRegistration()) {
        incarnation = message.getRegistration().getIncarnation();
      }
      if (!admitted && !node.getStatus().isServing() && !isAuthorizedIn(node.getLocalState())) {
        handleUnverified(message);
        return;
      }
      if (!checkAuthorization()) {
        return;
      }
      if (!admitted) {
        admitted = true;
        connections.addConnection(getWorkerName(), connection);
      }
      if (deferred != null) {
        for (WorkerMessage earlier : deferred.getMessages()) {
          handleMessage(earlier, earlier.getSerializedSize());
        }
        deferred = null;
      }
      handleMessage(message, frameBytes);
    }

    /**
     * The state may lack the enrolment. The certificate alone suffices for promises, which reveal
     * nothing, and extend only a lease that the worker already has.
     */
    private void handleUnverified(WorkerMessage message) throws IOException {
      if (message.hasPromiseRequest()) {
        node.getPromises().onRequest(this, message.getPromiseRequest());
        return;
      }
      deferred = deferred == null ? new DeferredMessages() : deferred;
      deferred.addMessage(message);
      if (message.hasRegistration()) {
        GatewayStatus.Builder status =
            GatewayStatus.newBuilder()
                .setServerId(node.getStatus().serverId())
                .setProtocolLevel(Gateway.PROTOCOL_LEVEL);
        sendToWorker(GatewayMessage.newBuilder().setStatus(status).build());
      }
    }

    private void handleMessage(WorkerMessage message, int frameBytes) throws IOException {
      // The gateway bounds its own inbox, and the other messages do not queue up.
      if (message.hasInputRequest() && !inputBacklog.tryAdmit(frameBytes)) {
        throw new IOException(
            "more than %d bytes of input requests wait for their thread"
                .formatted(MAX_BACKLOG_BYTES));
      }
      if (message.hasStandby() || message.hasRenew()) {
        standby = message.hasStandby();
        limit.recordRole(this, standby);
      }
      if (message.hasLogChunk()) {
        logRelay.onChunk(connection.getPeer(), message.getLogChunk());
      } else if (message.hasInputRequest()) {
        inputs.onRequest(this, message.getInputRequest());
      } else if (message.hasPromiseRequest()) {
        node.getPromises().onRequest(this, message.getPromiseRequest());
      } else {
        node.getGateway().onMessage(this, message);
      }
    }

    @Override
    public void onClosed(@Nullable Throwable cause) {
      limit.removeConnection(this);
      trust.removeConnection(connection);
      if (admitted) {
        connections.removeConnection(getWorkerName(), connection);
        logRelay.onWorkerClosed(connection);
        node.getGateway().onClosed(this);
        inputs.onClosed(this);
      }
    }

    private void refuseCertificate() {
      // A server that is catching up may merely not have applied the enrolment yet.
      if (node.getStatus().isServing()) {
        Refusal refusal =
            Refusal.newBuilder().setReason(authorization.describeRevocation()).build();
        sendToWorker(GatewayMessage.newBuilder().setRefusal(refusal).build());
        var _ =
            UnknownWorkerReports.submitReport(
                node, getWorkerName(), authorization.keyHash(), incarnation);
      }
      connection.close();
    }
  }
}
