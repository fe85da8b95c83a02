package dev.tiller.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.common.base.Splitter;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Members;
import dev.tiller.server.consensus.model.Membership;
import dev.tiller.server.consensus.storage.Memberships;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Encodes a {@link Member} as a JRaft peer id, {@code host/raft/peer/worker/http:id}, so that
 * addresses change atomically with the configuration. The member's id takes the place of the port.
 */
final class RaftMembers {
  private RaftMembers() {}

  static PeerId toPeerId(Member member) {
    String address =
        String.join(
            "/",
            URLEncoder.encode(member.getHost(), UTF_8),
            Integer.toString(member.getRaftPort()),
            Integer.toString(member.getPeerPort()),
            Integer.toString(member.getWorkerPort()),
            Integer.toString(member.getHttpPort()));
    return new PeerId(address, member.getId());
  }

  static int getServerId(PeerId peer) {
    return peer.getPort();
  }

  static Member toMember(Endpoint endpoint, boolean isVoter) {
    List<String> parts = Splitter.on('/').splitToList(endpoint.getIp());
    return Member.newBuilder()
        .setId(endpoint.getPort())
        .setHost(URLDecoder.decode(parts.get(0), UTF_8))
        .setRaftPort(Integer.parseInt(parts.get(1)))
        .setPeerPort(Integer.parseInt(parts.get(2)))
        .setWorkerPort(Integer.parseInt(parts.get(3)))
        .setHttpPort(Integer.parseInt(parts.get(4)))
        .setVoter(isVoter)
        .build();
  }

  /** Returns the members in order of id. */
  static List<Member> toMembers(Configuration configuration) {
    return Stream.concat(
            configuration.getPeers().stream().map(peer -> toMember(peer.getEndpoint(), true)),
            configuration.getLearners().stream().map(peer -> toMember(peer.getEndpoint(), false)))
        .sorted(Comparator.comparingInt(Member::getId))
        .toList();
  }

  /** Throws {@link IllegalArgumentException} unless the ids are unique and one member votes. */
  static Configuration toConfiguration(List<Member> members) {
    Members.validateIds(members);
    var configuration = new Configuration();
    for (Member member : members.stream().sorted(Comparator.comparingInt(Member::getId)).toList()) {
      if (member.getVoter()) {
        configuration.addPeer(toPeerId(member));
      } else {
        configuration.addLearner(toPeerId(member));
      }
    }
    return configuration;
  }

  static Membership toMembership(List<Member> members) {
    return Memberships.fromConfiguration(toConfiguration(members));
  }
}
