package dev.tiller.server.network;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.PeerStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PeerMeshTest {
  private final CertificateAuthority authority = CertificateAuthority.generateAuthority();
  private final List<Peer> peers = new ArrayList<>();

  private final class Peer implements PeerMesh.Receiver {
    final Transport transport = new Transport("peer", 1);
    final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> disconnectedIds = new LinkedBlockingQueue<>();
    final PeerMesh mesh;
    final Member member;

    Peer(int id, int port) throws IOException {
      var tls = new TlsContext(authority.issueCredentials(new Identity.Server(id), List.of()));
      mesh = new PeerMesh(id, transport, tls, this);
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
      int boundPort =
          transport.openListener(address, tls, Limits.SERVER, mesh::acceptConnection).getPort();
      member = Member.newBuilder().setId(id).setHost("127.0.0.1").setPeerPort(boundPort).build();
      peers.add(this);
    }

    @Override
    public void onMessage(int serverId, PeerMessage message, int byteCount) {
      events.add("index %d from %d".formatted(message.getStatus().getAppliedIndex(), serverId));
    }

    @Override
    public void onDisconnected(int serverId) {
      disconnectedIds.add(serverId);
    }

    void awaitPeers(Integer... serverIds) {
      await().until(() -> mesh.getConnectedServerIds().equals(Set.of(serverIds)));
    }

    void stop() {
      mesh.close();
      transport.close();
    }
  }

  @AfterEach
  void stopPeers() {
    peers.forEach(Peer::stop);
  }

  @Test
  void restartedPeerIsReconnectedInBothDirections() throws Exception {
    var first = new Peer(1, 0);
    var second = new Peer(2, 0);
    List<Member> members = List.of(first.member, second.member);
    second.mesh.updateMembers(members);
    first.mesh.updateMembers(members);
    first.awaitPeers(2);

    second.stop();
    assertThat(first.disconnectedIds.poll(10, SECONDS)).isEqualTo(2);
    var restarted = new Peer(2, second.member.getPeerPort());
    restarted.mesh.updateMembers(members);
    restarted.awaitPeers(1);
    first.awaitPeers(2);
    first.mesh.sendMessage(2, createStatus(7));
    restarted.mesh.sendMessage(1, createStatus(8));

    assertThat(restarted.events.poll(10, SECONDS)).isEqualTo("index 7 from 1");
    await().until(() -> first.events.contains("index 8 from 2"));
  }

  @Test
  void removedMemberIsDisconnectedAndRefused() throws Exception {
    var removed = new Peer(1, 0);
    var remaining = new Peer(2, 0);
    remaining.mesh.updateMembers(List.of(removed.member, remaining.member));
    removed.mesh.updateMembers(List.of(removed.member, remaining.member));
    remaining.awaitPeers(1);

    remaining.mesh.updateMembers(List.of(remaining.member));
    await()
        .pollInterval(Duration.ofMillis(1))
        .during(Duration.ofSeconds(1))
        .until(() -> {
          removed.mesh.sendMessage(2, createStatus(1));
          return remaining.events.isEmpty();
        });

    assertThat(remaining.mesh.getConnectedServerIds()).isEmpty();
  }

  private static PeerMessage createStatus(long appliedIndex) {
    return PeerMessage.newBuilder()
        .setStatus(PeerStatus.newBuilder().setAppliedIndex(appliedIndex))
        .build();
  }
}
