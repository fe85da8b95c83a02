package dev.tiller.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Member;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.WorkerMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;

/** One connection to a worker port, on which a test sends the messages itself. */
final class ScriptedWorker implements ConnectionHandler {
  private static final long TIMEOUT_SECONDS = TestCluster.TIMEOUT.toSeconds();

  private final BlockingQueue<GatewayMessage> messages = new LinkedBlockingQueue<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Connection connection;
  private long lastRequestId;

  ScriptedWorker(Transport transport, Member server, TlsContext tls) {
    connection =
        transport
            .openConnection(server.getHost(), server.getWorkerPort(), tls, Limits.WORKER, _ -> this)
            .join();
  }

  @Override
  public void onFrame(ByteBuffer frame) throws IOException {
    messages.add(GatewayMessage.parseFrom(frame));
  }

  @Override
  public void onClosed(Throwable cause) {
    closed.complete(null);
  }

  Connection getConnection() {
    return connection;
  }

  void sendRegistration(String name) {
    WorkerInfo info =
        WorkerInfo.newBuilder()
            .setName(name)
            .setDatacenter(name)
            .setAddress("127.0.0.1")
            .setCpuMillis(4_000)
            .setMemoryMib(4_096)
            .build();
    connection.sendMessage(
        WorkerMessage.newBuilder()
            .setRegistration(
                Registration.newBuilder().setInfo(info).setIncarnation(1).setProtocolLevel(1))
            .build());
  }

  void sendRenewal() {
    connection.sendMessage(
        WorkerMessage.newBuilder()
            .setRenew(Renew.newBuilder().setRequestId(++lastRequestId))
            .build());
  }

  /** Registers in the datacenter {@code name}, and waits for the first grant. */
  ScriptedWorker joinCluster(String name) throws InterruptedException {
    sendRegistration(name);
    sendRenewal();
    awaitMessage(GatewayMessage::hasGrant);
    return this;
  }

  /** Skips the messages that do not match. */
  GatewayMessage awaitMessage(Predicate<GatewayMessage> predicate) throws InterruptedException {
    while (true) {
      GatewayMessage message = messages.poll(TIMEOUT_SECONDS, SECONDS);
      assertThat(message).as("the next message from %s", connection).isNotNull();
      if (predicate.test(message)) {
        return message;
      }
    }
  }

  /** Waits until the server closes the connection, and returns the unread messages. */
  List<GatewayMessage> awaitClose() throws Exception {
    closed.get(TIMEOUT_SECONDS, SECONDS);
    return List.copyOf(messages);
  }
}
