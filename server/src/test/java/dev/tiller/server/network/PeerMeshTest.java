package dev.tiller.server.network;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.LinkFilter;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.TestCluster;
import dev.tiller.server.consensus.Peers;
import dev.tiller.server.consensus.model.PeerFrame;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PeerMeshTest {
  private static final PeerFrame FRAME =
      PeerFrame.newBuilder().setMessage(PeerMessage.getDefaultInstance()).build();

  private final CertificateAuthority authority = CertificateAuthority.generateAuthority();
  private final List<Node> nodes = new ArrayList<>();

  private final class Node implements PeerMesh.Receiver {
    final BlockingQueue<Peer> senders = new LinkedBlockingQueue<>();
    final BlockingQueue<Peer> disconnectedPeers = new LinkedBlockingQueue<>();
    final Peer peer;
    final PeerMesh mesh;

    Node(Member member) throws IOException {
      peer = Peers.toPeer(member, nodes.size() + 1);
      var tls =
          new TlsContext(
              authority.issueCredentials(new Identity.Server(member.getId()), List.of()));
      mesh = new PeerMesh(peer, tls, LinkFilter.NONE);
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
