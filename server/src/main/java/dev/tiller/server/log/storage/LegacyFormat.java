package dev.tiller.server.log.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import dev.tiller.server.log.model.LegacyMembership;
import dev.tiller.server.log.model.Metadata;
import java.util.List;

/** Reads what format version 1 stores differently. */
public final class LegacyFormat {
  private LegacyFormat() {}

  /** Returns the incarnation of a server whose directory was written without one. */
  public static long deriveIncarnation(String address) {
    return Hashing.sha256().hashString(address, UTF_8).asLong() | 1;
  }

  static Membership toMembership(LegacyMembership legacy, Position position) {
    return Membership.newBuilder()
        .addAllVoters(parsePeers(legacy.getVotersList()))
        .addAllNonVoters(parsePeers(legacy.getLearnersList()))
        .addAllOldVoters(parsePeers(legacy.getOldVotersList()))
        .setPosition(position)
        .build();
  }

  static HardState toHardState(Metadata legacy) {
    HardState.Builder state = HardState.newBuilder().setTerm(legacy.getLegacyTerm());
    // A vote for nobody is stored with id 0.
    if (!legacy.getLegacyVotedFor().isEmpty() && !legacy.getLegacyVotedFor().endsWith(":0")) {
      state.setVotedFor(parsePeer(legacy.getLegacyVotedFor()));
    }
    return state.build();
  }

  static List<Peer> parsePeers(List<String> peers) {
    return peers.stream().map(LegacyFormat::parsePeer).toList();
  }

  private static Peer parsePeer(String text) {
    int separatorIndex = text.lastIndexOf(':');
    String address = text.substring(0, separatorIndex);
    return Peer.newBuilder()
        .setId(Integer.parseInt(text.substring(separatorIndex + 1)))
        .setIncarnation(deriveIncarnation(address))
        .setAddress(address)
        .build();
  }
}
