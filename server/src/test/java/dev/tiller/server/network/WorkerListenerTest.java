package dev.tiller.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.ExecInput;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.server.TestCluster;
import dev.tiller.server.context.NodeStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerListenerTest {
  private static final String HOST = "127.0.0.1";
  private static final int MAX_CONNECTION_COUNT = 32;
  private static final ByteString OUTPUT = ByteString.copyFrom(new byte[256 << 10]);

  private static final LogRequest REQUEST = LogRequest.newBuilder().setWorkerName("worker").build();

  private final Transport transport = new Transport("test", 1);
  private final WorkerConnections connections = new WorkerConnections();
  private final int port = TestCluster.createMember(2).getWorkerPort();
  private TestCluster cluster;
  private TlsContext workerTls;
  private TaskLogRelay relay;

  /** Of a second server, which has no connection to the worker. */
  private TaskLogRelay peerRelay;

  private volatile boolean dropsPeerMessages;

  @BeforeEach
  void openListener(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 1);
    var authority = cluster.getFiles().readCertificateAuthority();
    var serverTls =
        new TlsContext(authority.issueCredentials(new Identity.Server(1), List.of(HOST)));
    workerTls =
        new TlsContext(authority.issueCredentials(new Identity.Worker("worker"), List.of()));
    var node = cluster.getServer(1).getNode();
    var peerStatus = new NodeStatus(2, 1, 1, true, true, "", node.getStatus().servers());
    relay =
        new TaskLogRelay(
            connections,
            (_, message) -> peerRelay.onChunk(new Identity.Server(1), message.getLogChunk()),
            node::getStatus);
    peerRelay =
        new TaskLogRelay(
            new WorkerConnections(),
            (_, message) -> {
              if (!dropsPeerMessages) {
                relay.onPeerRequest(2, message.getLogRequest());
              }
            },
            () -> peerStatus);
    var _ =
        transport.openListener(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), port),
            serverTls,
            Limits.WORKER,
            MAX_CONNECTION_COUNT,
            new WorkerListener(
                node,
                _ -> {},
                null,
                new WorkerTrust(() -> null),
                connections,
                new WorkerConnectionLimit(MAX_CONNECTION_COUNT),
                relay,
                null));
  }

  @AfterEach
  void stopCluster() {
    transport.close();
    cluster.close();
  }

  @Test
  void logReadsCloseNoConnectionWhileTheInputThreadIsBusy() {
    Connection connection = connectWorker(WorkerListenerTest::createLogSender);

    for (int index = 0; index < 32; index++) {
      assertThat(relay.readLog(REQUEST).join().getError()).isEmpty();
    }
    assertThat(connection.isOpen()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void logRequestOnAClosingConnectionIsRepeatedOnTheNext(boolean usesPeer) {
    Connection closing = connectWorker(connection -> _ -> connection.close());

    CompletableFuture<LogChunk> result = (usesPeer ? peerRelay : relay).readLog(REQUEST);
    await().until(() -> !closing.isOpen() && connections.getConnectionCount() == 0);
    connectWorker(WorkerListenerTest::createLogSender);

    assertThat(result.join().getError()).isEmpty();
  }

  @Test
  void logRequestBetweenTwoConnectionsOfTheWorkerWaitsForTheSecond() {
    CompletableFuture<LogChunk> result = peerRelay.readLog(REQUEST);

    connectWorker(WorkerListenerTest::createLogSender);

    assertThat(result.join().getError()).isEmpty();
  }

  @Test
  void logRequestThatIsLostBetweenServersIsRepeated() {
    connectWorker(WorkerListenerTest::createLogSender);
    dropsPeerMessages = true;
    CompletableFuture<LogChunk> result = peerRelay.readLog(REQUEST);
    dropsPeerMessages = false;

    peerRelay.onPeerMessagesLost(1);

    assertThat(result.join().getError()).isEmpty();
  }

  @Test
  void workerThatDoesNotReturnMayHaveActedOnlyOnARequestThatWasSent() {
    connectWorker(connection -> _ -> connection.close());
    CompletableFuture<LogChunk> sent = peerRelay.readLog(REQUEST);
    await().until(() -> connections.getConnectionCount() == 0);

    assertThat(peerRelay.readLog(REQUEST).join().getError()).contains("is not connected");
    assertThat(TaskLogSource.isTimeout(sent.join())).isTrue();
  }

  /** A refusal would tell the client that its command has not started. */
  @ParameterizedTest
  @ValueSource(ints = {1, Integer.MAX_VALUE})
  void refusalOfARepeatedExecStartIsNotReturned(int refusalCount) {
    Connection closing = connectWorker(connection -> _ -> connection.close());
    var attemptCount = new AtomicInteger();

    CompletableFuture<LogChunk> result =
        relay.readLog(REQUEST.toBuilder().setExec(ExecInput.newBuilder().addCommand("ls")).build());
    await().until(() -> !closing.isOpen() && connections.getConnectionCount() == 0);
    connectWorker(connection ->
        frame -> {
          WorkerMessage.Builder reply =
              createChunk(GatewayMessage.parseFrom(frame).getLogRequest().getRequestId())
                  .toBuilder();
          if (attemptCount.incrementAndGet() <= refusalCount) {
            reply.getLogChunkBuilder().setError("too many exec requests").setExceedsShare(true);
          }
          connection.sendMessage(reply.build());
        });

    assertThat(result.join().getError())
        .isEqualTo(refusalCount == 1 ? "" : TaskLogRelay.TIMED_OUT.getError());
  }

  /** The test is skipped if it ran for so long that the sockets may have timed out. */
  @Test
  void unfinishedHandshakesCountAgainstTheLimit() throws IOException {
    var stopwatch = Stopwatch.createStarted();
    int openCount = 0;
    try (Closer closer = Closer.create()) {
      List<SocketChannel> sockets = new ArrayList<>();
      for (int index = 0; index < 4 * MAX_CONNECTION_COUNT; index++) {
        sockets.add(
            closer.register(
                SocketChannel.open(new InetSocketAddress(InetAddress.ofLiteral(HOST), port))));
      }
      // Connections are accepted in order, so any result shows that the server has seen the others.
      transport
          .openConnection(HOST, port, workerTls, Limits.WORKER, WorkerListenerTest::createLogSender)
          .handle((_, _) -> true)
          .join();
      for (SocketChannel socket : sockets) {
        socket.configureBlocking(false);
        openCount += socket.read(ByteBuffer.allocate(1)) == 0 ? 1 : 0;
      }
    }

    assumeTrue(stopwatch.elapsed().toSeconds() < 4);
    assertThat(openCount).isLessThanOrEqualTo(2 * MAX_CONNECTION_COUNT);
  }

  private Connection connectWorker(ConnectionHandler.Factory factory) {
    Connection connection =
        transport.openConnection(HOST, port, workerTls, Limits.WORKER, factory).join();
    connection.sendMessage(createChunk(0));
    await().until(() -> connections.findNewestConnection("worker") != null);
    return connection;
  }

  private static ConnectionHandler createLogSender(Connection connection) {
    return frame ->
        connection.sendMessage(
            createChunk(GatewayMessage.parseFrom(frame).getLogRequest().getRequestId()));
  }

  private static WorkerMessage createChunk(long requestId) {
    return WorkerMessage.newBuilder()
        .setLogChunk(LogChunk.newBuilder().setRequestId(requestId).setData(OUTPUT))
        .build();
  }
}
