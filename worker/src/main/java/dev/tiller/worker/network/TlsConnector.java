package dev.tiller.worker.network;

import com.google.common.base.Throwables;
import dev.tiller.protocol.enrolment.RenewableCredentials;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.agent.GatewayConnector;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Connects an agent to gateways over mutual TLS. If the transport has one event loop and the agent
 * runs on it, no message changes threads.
 */
public final class TlsConnector implements GatewayConnector {
  private final Transport transport;
  private final RenewableCredentials credentials;
  private final ExecutorEventLoop loop;

  public TlsConnector(
      Transport transport, RenewableCredentials credentials, ExecutorEventLoop loop) {
    this.transport = transport;
    this.credentials = credentials;
    this.loop = loop;
  }

  @Override
  public Connection openConnection(GatewayAddress address, Listener listener) {
    return new TlsConnection(address, listener);
  }

  private final class TlsConnection implements Connection, ConnectionHandler {
    private final Listener listener;
    private final CompletableFuture<?> attempt;
    private volatile dev.tiller.protocol.transport.@Nullable Connection established;

    TlsConnection(GatewayAddress address, Listener listener) {
      this.listener = listener;
      attempt =
          transport.openConnection(
              address.host(),
              address.port(),
              credentials.getTlsContext(),
              Limits.WORKER,
              this::acceptConnection);
      var _ =
          attempt.whenComplete((_, error) -> {
            if (error != null) {
              if (Throwables.getRootCause(error) instanceof CertificateException) {
                credentials.announceWorker(
                    InetSocketAddress.createUnresolved(address.host(), address.port()));
              }
              onClosed(error);
            }
          });
    }

    private @Nullable ConnectionHandler acceptConnection(
        dev.tiller.protocol.transport.Connection connection) {
      if (!(connection.getPeer() instanceof Identity.Server)) {
        return null;
      }
      established = connection;
      loop.dispatchAction(listener::onConnected);
      return this;
    }

    @Override
    public void sendMessage(WorkerMessage message) {
      var connection = established;
      if (connection != null) {
        connection.sendMessage(
            message.hasRegistration()
                ? message.toBuilder().setTrust(credentials.getStoredTrust()).build()
                : message);
      }
    }

    @Override
    public void close() {
      attempt.cancel(false);
      var connection = established;
      if (connection != null) {
        connection.close();
      }
    }

    @Override
    public void onFrame(ByteBuffer frame) throws IOException {
      GatewayMessage message = GatewayMessage.parseFrom(frame);
      if (!message.hasRenewCertificate()) {
        loop.dispatchAction(() -> listener.onMessage(message));
        return;
      }
      Runnable reportTrust =
          () ->
              sendMessage(
                  WorkerMessage.newBuilder().setTrust(credentials.getStoredTrust()).build());
      if (message.getRenewCertificate().equals(credentials.getStoredTrust())) {
        credentials.requestRenewal(reportTrust);
      } else {
        // Another server's request has been followed since.
        reportTrust.run();
      }
    }

    @Override
    public void onClosed(@Nullable Throwable cause) {
      String description =
          cause == null ? "closed by the server" : Throwables.getRootCause(cause).toString();
      loop.execute(() -> listener.onClosed(description));
    }
  }
}
