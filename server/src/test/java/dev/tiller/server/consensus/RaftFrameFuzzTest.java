package dev.tiller.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.ByteString;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.server.consensus.TestCluster.Server;
import dev.tiller.server.consensus.model.RaftFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftFrameFuzzTest {
  @TempDir Path directory;

  private final Transport transport = new Transport("test", 1);

  /** Empty if the connection has closed. */
  private final BlockingQueue<Optional<RaftFrame>> responses = new ArrayBlockingQueue<>(16);

  @AfterEach
  void closeTransport() {
    transport.close();
  }

  @Test
  void malformedRequestIsRefusedOrClosesOnlyItsConnection() throws Exception {
    var random = new Random(1);
    try (var cluster = TestCluster.start(directory, 1)) {
      Server server = cluster.awaitLeader();
      long term = server.listener.leaderTerm;
      int closeCount = 0;
      Connection connection = openConnection(server, new Identity.Server(2));
      for (int trial = 0; trial < 150; trial++) {
        byte[] body = new byte[1 + random.nextInt(40)];
        random.nextBytes(body);
        RaftFrame frame =
            RaftFrame.newBuilder()
                .setTypeValue(1 + random.nextInt(10))
                .setBody(ByteString.copyFrom(body))
                .build();
        connection.sendMessage(trial % 10 == 0 ? body : frame.toByteArray());
        connection.sendMessage(RaftFrame.newBuilder().setRequestId(1).build());
        Optional<RaftFrame> response;
        do {
          response = responses.poll(30, TimeUnit.SECONDS);
        } while (response.isPresent() && response.get().getRequestId() != 1);
        if (response.isEmpty()) {
          closeCount++;
          connection = openConnection(server, new Identity.Server(2));
        }
      }

      cluster.assertConverged();
      assertThat(server.listener.leaderTerm).isEqualTo(term);
      assertThat(closeCount).isGreaterThan(50);
    }
  }

  @Test
  void onlyTheCertifiedServerMaySendItsRequests() throws Exception {
    try (var cluster = TestCluster.start(directory, 1)) {
      Server server = cluster.awaitLeader();
      TimeoutNowRequest request =
          TimeoutNowRequest.newBuilder()
              .setGroupId("")
              .setServerId("host/1/2/3/4:3")
              .setPeerId(RaftMembers.toPeerId(server.member).toString())
              .setTerm(99)
              .build();
      RaftFrame frame =
          RaftFrame.newBuilder()
              .setType(RaftFrame.Type.TIMEOUT_NOW)
              .setBody(request.toByteString())
              .build();

      openConnection(server, new Identity.Worker("worker")).sendMessage(frame);
      assertThat(responses.poll(30, TimeUnit.SECONDS)).isEmpty();
      openConnection(server, new Identity.Server(2)).sendMessage(frame);
      assertThat(responses.poll(30, TimeUnit.SECONDS).orElseThrow().getError())
          .contains("server 2 cannot speak for");
      assertThat(server.log.getStatus().term()).isLessThan(99);
    }
  }

  private Connection openConnection(Server server, Identity identity) {
    var handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(ByteBuffer frame) throws IOException {
            responses.add(Optional.of(RaftFrame.parseFrom(frame)));
          }

          @Override
          public void onClosed(Throwable cause) {
            responses.add(Optional.empty());
          }
        };
    return transport
        .openConnection(
            server.member.getHost(),
            server.member.getRaftPort(),
            TestCluster.createTls(identity),
            Limits.SERVER,
            _ -> handler)
        .join();
  }
}
