package dev.tiller.server.log.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.raft.model.AppendRequest;
import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.server.log.driver.TestCluster.Server;
import dev.tiller.server.log.model.FrameCount;
import dev.tiller.server.log.model.PeerFrame;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftFrameFuzzTest {
  /** Nothing can listen on port 0. */
  private static final String UNUSED_ADDRESS = "127.0.0.1/0/0/0/0";

  @TempDir Path directory;

  private final Transport transport = new Transport("test", 1);

  private final Semaphore closures = new Semaphore(0);

  @AfterEach
  void closeTransport() {
    transport.close();
  }

  @Test
  void malformedFrameClosesOnlyItsConnection() throws Exception {
    var random = new Random(1);
    try (var cluster = TestCluster.start(directory, 1)) {
      Server server = cluster.awaitLeader();
      long term = server.listener.leaderTerm;
      for (int trial = 0; trial < 150; trial++) {
        Connection connection = openConnection(server, new Identity.Server(2));
        if (trial % 10 != 0) {
          sendHandshake(connection, 2);
        }
        // Every kind of frame with a random body, and then one that cannot be parsed.
        for (int field : List.of(12, 13, 14, 15, 100)) {
          byte[] body = new byte[random.nextInt(random.nextBoolean() ? 4 : 41)];
          random.nextBytes(body);
          connection.sendMessage(
              UnknownFieldSet.newBuilder()
                  .addField(
                      field,
                      Field.newBuilder().addLengthDelimited(ByteString.copyFrom(body)).build())
                  .build());
        }
        connection.sendMessage(new byte[] {-1});
        assertThat(closures.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
      }

      cluster.assertConverged();
      assertThat(server.listener.leaderTerm).isEqualTo(term);
    }
  }

  @Test
  void onlyTheCertifiedServerMaySendItsRequests() throws Exception {
    try (var cluster = TestCluster.start(directory, 2)) {
      cluster.assertConverged();
      Server server = cluster.getServers().getFirst();
      Peer impersonated = cluster.getServers().getLast().getPeer();
      PeerFrame request =
          PeerFrame.newBuilder()
              .setRaft(
                  RaftMessage.newBuilder()
                      .setFrom(impersonated)
                      .setTo(server.getPeer())
                      .setEpoch(Epoch.getDefaultInstance())
                      .setTerm(99)
                      .setAppendRequest(AppendRequest.getDefaultInstance()))
              .build();

      for (Identity identity : List.of(new Identity.Worker("worker"), new Identity.Server(3))) {
        Connection connection = openConnection(server, identity);
        connection.sendMessage(PeerFrame.newBuilder().setHello(impersonated).build());
        connection.sendMessage(request);
        assertThat(closures.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
      }
      Connection connection = openConnection(server, new Identity.Server(3));
      sendHandshake(connection, 3);
      connection.sendMessage(request);
      connection.sendMessage(new byte[] {-1});
      assertThat(closures.tryAcquire(30, TimeUnit.SECONDS)).isTrue();

      cluster.assertConverged();
      assertThat(server.log.getStatus().term()).isLessThan(99);
    }
  }

  private static void sendHandshake(Connection connection, int serverId) {
    Peer.Builder peer =
        Peer.newBuilder().setId(serverId).setIncarnation(1).setAddress(UNUSED_ADDRESS);
    connection.sendMessage(PeerFrame.newBuilder().setHello(peer).build());
    connection.sendMessage(
        PeerFrame.newBuilder().setSenderCount(FrameCount.getDefaultInstance()).build());
  }

  private Connection openConnection(Server server, Identity identity) {
    var handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(ByteBuffer frame) {}

          @Override
          public void onClosed(Throwable cause) {
            closures.release();
          }
        };
    return transport
        .openConnection(
            server.member.getHost(),
            server.member.getPeerPort(),
            TestCluster.createTls(identity),
            Limits.SERVER,
            _ -> handler)
        .join();
  }
}
