package dev.tiller.server.network;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.LinkFilter;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.TestCluster;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.log.driver.Peers;
import dev.tiller.server.log.model.FrameCount;
import dev.tiller.server.log.model.PeerFrame;
import dev.tiller.server.log.storage.FrameCounter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerMeshTest {
  private static final PeerFrame FRAME =
      PeerFrame.newBuilder().setMessage(PeerMessage.getDefaultInstance()).build();

  private static final PeerFrame PING =
      PeerFrame.newBuilder().setSenderCount(FrameCount.getDefaultInstance()).build();

  private final CertificateAuthority authority = CertificateAuthority.generateAuthority();
  private final List<Node> nodes = new ArrayList<>();

  private final class Node implements PeerMesh.Receiver {
    final BlockingQueue<Peer> senders = new LinkedBlockingQueue<>();
    final BlockingQueue<Peer> disconnectedPeers = new LinkedBlockingQueue<>();
    final BlockingQueue<Peer> changedPeers = new LinkedBlockingQueue<>();
    final Peer peer;
    final PeerMesh mesh;

    Node(Member member) throws IOException {
      peer = Peers.toPeer(member, nodes.size() + 1);
      var tls =
          new TlsContext(
              authority.issueCredentials(new Identity.Server(member.getId()), List.of()));
      mesh = new PeerMesh(peer, tls, LinkFilter.NONE, FrameCounter.createInHeap(), Runnable::run);
      nodes.add(this);
      mesh.start(new InetSocketAddress(member.getHost(), member.getPeerPort()), this, () -> {});
    }

    @Override
    public void onFrame(Peer sender, PeerFrame frame) {
      senders.add(sender);
    }

    @Override
    public void onDisconnected(Peer other) {
      disconnectedPeers.add(other);
    }

    @Override
    public void onConnectionChanged(Peer other) {
      changedPeers.add(other);
    }

    @Override
    public void onMemoryRestored(Peer witness) {
      throw new AssertionError("serverId=%d reports a restore".formatted(witness.getId()));
    }

    void awaitDelivery(Node receiver) {
      await()
          .pollInterval(Duration.ofMillis(5))
          .until(() -> {
            mesh.sendFrame(receiver.peer, FRAME);
            return receiver.senders.contains(peer);
          });
    }
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.mesh.close());
  }

  @Test
  void restartedPeerIsReconnectedInBothDirections() throws Exception {
    Member member = TestCluster.createMember(2);
    var first = new Node(TestCluster.createMember(1));
    var second = new Node(member);
    first.awaitDelivery(second);

    second.mesh.close();
    assertThat(first.disconnectedPeers.poll(10, SECONDS)).isEqualTo(second.peer);
    var restarted = new Node(member);

    restarted.awaitDelivery(first);
    first.awaitDelivery(restarted);
  }

  /** The test plays server 2. Its first connection is the one on which server 1 sends. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void changeOfTheConnectionInEitherDirectionIsReported(boolean closesFirst) throws Exception {
    Member nodeMember = TestCluster.createMember(1);
    Member member = TestCluster.createMember(2);
    var node = new Node(nodeMember);
    Peer peer = Peers.toPeer(member, 2);
    PeerFrame hello = PeerFrame.newBuilder().setHello(peer).build();
    var tls = new TlsContext(authority.issueCredentials(new Identity.Server(2), List.of()));
    try (var transport = new Transport("test", 1)) {
      Connection first =
          transport
              .openConnection(
                  nodeMember.getHost(),
                  nodeMember.getPeerPort(),
                  tls,
                  Limits.SERVER,
                  connection -> {
                    connection.sendMessage(hello);
                    connection.sendMessage(PING);
                    return _ -> connection.sendMessage(PeerFrame.getDefaultInstance());
                  })
              .join();
      first.sendMessage(FRAME);
      assertThat(node.senders.poll(10, SECONDS)).isEqualTo(peer);
      var second = new CompletableFuture<Connection>();
      var _ =
          transport.openListener(
              new InetSocketAddress(member.getHost(), member.getPeerPort()),
              tls,
              Limits.SERVER,
              connection -> {
                connection.sendMessage(hello);
                connection.sendMessage(PING);
                // Server 1 sends a second ping only on a connection that has joined its link.
                var pingCount = new AtomicInteger();
                return frame -> {
                  if (PeerFrame.parseFrom(frame).hasSenderCount()
                      && pingCount.incrementAndGet() > 1) {
                    second.complete(connection);
                  }
                };
              });
      Connection standby = second.get(10, SECONDS);
      // Longer than the limit on the rate of reports, so the first connection's have all come.
      while (node.changedPeers.poll(3 * Timeouts.PING_INTERVAL_NANOS, NANOSECONDS) != null) {}

      if (closesFirst) {
        first.close();
      } else {
        standby.sendMessage(FRAME);
      }

      assertThat(node.changedPeers.poll(10, SECONDS)).isEqualTo(peer);
      assertThat(node.disconnectedPeers).isEmpty();
    }
  }

  /** A server of 0.2.0 sends no count after its hello. */
  @Test
  void peerOfAVersionBefore030IsDisconnectedAndItsFramesAreDropped() throws Exception {
    Member member = TestCluster.createMember(1);
    var node = new Node(member);
    Peer peer = Peers.toPeer(TestCluster.createMember(2), 2);
    var tls = new TlsContext(authority.issueCredentials(new Identity.Server(2), List.of()));
    var closure = new CompletableFuture<Void>();
    var handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(ByteBuffer frame) {}

          @Override
          public void onClosed(Throwable cause) {
            closure.complete(null);
          }
        };
    try (var transport = new Transport("test", 1)) {
      Connection connection =
          transport
              .openConnection(
                  member.getHost(), member.getPeerPort(), tls, Limits.SERVER, _ -> handler)
              .join();

      connection.sendMessage(PeerFrame.newBuilder().setHello(peer).build());
      connection.sendMessage(FRAME);

      assertThat(closure).succeedsWithin(Duration.ofSeconds(10));
      assertThat(node.senders).isEmpty();
    }
  }

  /** Linux closes the highest descriptors of a killed process first. */
  @Test
  void peerSocketsGetTheHighestDescriptorsAndStillClose() throws Exception {
    var first = new Node(TestCluster.createMember(1));
    var second = new Node(TestCluster.createMember(2));
    first.awaitDelivery(second);
    second.awaitDelivery(first);

    // This process holds both ends of both connections.
    await().until(() -> countHighDescriptors() == 4);
    second.mesh.close();

    assertThat(first.disconnectedPeers.poll(10, SECONDS)).isEqualTo(second.peer);
    await().until(() -> countHighDescriptors() == 0);
  }

  private static long countHighDescriptors() throws IOException {
    long maxCount =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors
          .mapToLong(path -> Long.parseLong(path.getFileName().toString()))
          .filter(number -> number >= Math.min(maxCount, 1 << 16) - 256)
          .count();
    }
  }

  @Test
  void serverWithTheSameIdAtAnotherAddressGetsNoFrameOfTheOther() throws Exception {
    var sender = new Node(TestCluster.createMember(1));
    var current = new Node(TestCluster.createMember(2));
    var removed = new Node(TestCluster.createMember(2));
    current.awaitDelivery(sender);
    removed.awaitDelivery(sender);

    sender.awaitDelivery(current);

    assertThat(removed.senders).isEmpty();
    assertThat(sender.disconnectedPeers).isEmpty();
  }
}
