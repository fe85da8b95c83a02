package dev.tiller.server.log.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.tiller.core.model.Member;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * Converts between a {@link Member} and the consensus core's {@link Peer}. The address is {@code
 * host/raft/peer/worker/http}, so that all ports change atomically with the membership.
 */
public final class Peers {
  private Peers() {}

  public static String formatAddress(Member member) {
    return "%s/%d/%d/%d/%d"
        .formatted(
            URLEncoder.encode(member.getHost(), UTF_8),
            member.getRaftPort(),
            member.getPeerPort(),
            member.getWorkerPort(),
            member.getHttpPort());
  }

  public static Peer toPeer(Member member, long incarnation) {
    return Peer.newBuilder()
        .setId(member.getId())
        .setIncarnation(incarnation)
        .setAddress(formatAddress(member))
        .build();
  }

  public static Member toMember(Peer peer, boolean isVoter) {
    List<String> parts = Splitter.on('/').splitToList(peer.getAddress());
    return Member.newBuilder()
        .setId(peer.getId())
        .setHost(URLDecoder.decode(parts.get(0), UTF_8))
        .setRaftPort(Integer.parseInt(parts.get(1)))
        .setPeerPort(Integer.parseInt(parts.get(2)))
        .setWorkerPort(Integer.parseInt(parts.get(3)))
        .setHttpPort(Integer.parseInt(parts.get(4)))
        .setVoter(isVoter)
        .build();
  }

  /** {@code getIncarnation} takes a server's id, and returns 0 if the incarnation is unknown. */
  public static Membership toMembership(List<Member> members, IntToLongFunction getIncarnation) {
    Membership.Builder membership = Membership.newBuilder();
    for (Member member : members) {
      Peer peer = toPeer(member, getIncarnation.applyAsLong(member.getId()));
      if (member.getVoter()) {
        membership.addVoters(peer);
      } else {
        membership.addNonVoters(peer);
      }
    }
    return membership.build();
  }

  /** Returns the members in order of id. During a change, the old voters count as voters. */
  static List<Member> toMembers(Membership membership) {
    var membersById = new TreeMap<Integer, Member>();
    for (Peer peer : listPeers(membership)) {
      membersById.put(peer.getId(), toMember(peer, !membership.getNonVotersList().contains(peer)));
    }
    return List.copyOf(membersById.values());
  }

  /**
   * Omits a survivor whose address is not yet known. An id can occur twice during a change, and
   * then the new peer comes last.
   */
  static List<Peer> listPeers(Membership membership) {
    return Stream.of(
            membership.getOldVotersList(),
            membership.getNonVotersList(),
            membership.getVotersList())
        .flatMap(Collection::stream)
        .filter(peer -> !peer.getAddress().isEmpty())
        .toList();
  }
}
