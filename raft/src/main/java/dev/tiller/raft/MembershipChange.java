package dev.tiller.raft;

import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One change of the membership. It is applied to whichever membership is current at its turn. */
sealed interface MembershipChange {
  /**
   * Returns the changed membership, which is not joint, or {@code current} if nothing changes.
   *
   * @throws RefusedChangeException if the change conflicts with {@code current}
   */
  Membership applyTo(Membership current) throws RefusedChangeException;

  /** The change is invalid. The message says why. */
  final class RefusedChangeException extends Exception {
    RefusedChangeException(String message) {
      super(message);
    }
  }

  record Add(Peer peer, boolean isVoter) implements MembershipChange {
    @Override
    public Membership applyTo(Membership current) throws RefusedChangeException {
      for (Peer member : Memberships.listServers(current)) {
        if (member.getId() != peer.getId()) {
          continue;
        }
        if (!member.getAddress().equals(peer.getAddress())
            || Memberships.isVoter(current, member) != isVoter) {
          throw new RefusedChangeException(
              "serverId=%d is a member with another address or role; remove it first"
                  .formatted(peer.getId()));
        }
        return current;
      }
      Membership.Builder changed = current.toBuilder();
      return (isVoter ? changed.addVoters(peer) : changed.addNonVoters(peer)).build();
    }
  }

  record Remove(int serverId) implements MembershipChange {
    @Override
    public Membership applyTo(Membership current) throws RefusedChangeException {
      Membership changed =
          mapServers(current, servers -> servers.filter(peer -> peer.getId() != serverId));
      if (changed.getVotersCount() == 0) {
        throw new RefusedChangeException("serverId=%d is the last voter".formatted(serverId));
      }
      return changed;
    }
  }

  /** Replaces a member with the incarnation that now runs at its address. */
  record Replace(Peer member, Peer peer) implements MembershipChange {
    @Override
    public Membership applyTo(Membership current) {
      return mapServers(
          current, servers -> servers.map(server -> server.equals(member) ? peer : server));
    }
  }

  /** Refuses {@code change} with {@code detail}, unless it changes nothing. */
  record Confirm(MembershipChange change, String detail) implements MembershipChange {
    @Override
    public Membership applyTo(Membership current) throws RefusedChangeException {
      if (!change.applyTo(current).equals(current)) {
        throw new RefusedChangeException(detail);
      }
      return current;
    }
  }

  private static Membership mapServers(Membership current, UnaryOperator<Stream<Peer>> mapper) {
    return current.toBuilder()
        .clearVoters()
        .addAllVoters(mapper.apply(current.getVotersList().stream()).toList())
        .clearNonVoters()
        .addAllNonVoters(mapper.apply(current.getNonVotersList().stream()).toList())
        .build();
  }
}
