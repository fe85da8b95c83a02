package dev.tiller.raft;

import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Identities and quorums. */
public final class Memberships {
  private Memberships() {}

  public static boolean isSameServer(Peer peer, Peer other) {
    return peer.getId() == other.getId() && peer.getIncarnation() == other.getIncarnation();
  }

  public static boolean containsServer(Collection<Peer> peers, Peer server) {
    for (Peer peer : peers) {
      if (isSameServer(peer, server)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the voters, old voters and non-voters, each once. */
  public static List<Peer> listServers(Membership membership) {
    return Stream.concat(listVoters(membership).stream(), membership.getNonVotersList().stream())
        .toList();
  }

  /** Returns the voters and old voters, each once. */
  public static List<Peer> listVoters(Membership membership) {
    return Stream.concat(
            membership.getVotersList().stream(), membership.getOldVotersList().stream())
        .distinct()
        .toList();
  }

  public static boolean isVoter(Membership membership, Peer server) {
    return containsServer(membership.getVotersList(), server)
        || containsServer(membership.getOldVotersList(), server);
  }

  public static boolean isJoint(Membership membership) {
    return membership.getOldVotersCount() > 0;
  }

  static boolean isSoleVoter(Membership membership, Peer server) {
    return isQuorum(membership, voter -> isSameServer(voter, server));
  }

  static boolean isMajority(List<Peer> voters, Predicate<Peer> isIncluded) {
    return 2 * voters.stream().filter(isIncluded).count() > voters.size();
  }

  static boolean isQuorum(Membership membership, Predicate<Peer> isIncluded) {
    return isMajority(membership.getVotersList(), isIncluded)
        && (!isJoint(membership) || isMajority(membership.getOldVotersList(), isIncluded));
  }

  /** Returns the largest index that a quorum has reached. */
  static long computeQuorumIndex(Membership membership, ToLongFunction<Peer> getIndex) {
    long index = computeMajorityIndex(membership.getVotersList(), getIndex);
    return isJoint(membership)
        ? Math.min(index, computeMajorityIndex(membership.getOldVotersList(), getIndex))
        : index;
  }

  private static long computeMajorityIndex(List<Peer> voters, ToLongFunction<Peer> getIndex) {
    var indexes = new long[voters.size()];
    Arrays.setAll(indexes, i -> getIndex.applyAsLong(voters.get(i)));
    Arrays.sort(indexes);
    return indexes[(indexes.length - 1) / 2];
  }
}
