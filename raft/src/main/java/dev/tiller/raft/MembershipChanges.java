package dev.tiller.raft;

import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.IdentityMismatch;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The leader's membership changes, one at a time, each built from the last membership of its log.
 *
 * <p>A change of the voters passes through a joint membership (thesis, 4.3), even for one server. A
 * majority of the old voters therefore holds a record of every quorum that can ever form, which
 * recovery depends on.
 */
final class MembershipChanges {
  private static final int MAX_PENDING_COUNT = 256;

  private record Request(MembershipChange change, Completion completion) {}

  /** A change of the voters that waits until a quorum of the new ones has responded. */
  private record Probe(long deadlineMillis, Map<Peer, Long> responseCounts) {}

  /** A change in the log. It is finished once its entries, from {@code index}, have committed. */
  private record Appended(long index, Operation.Outcome outcome, Completion completion) {}

  private final Node node;
  private final Leader leader;
  private final List<JoiningVoter> joiningVoters = new ArrayList<>();
  private final Deque<Request> requests = new ArrayDeque<>();
  private @Nullable Probe probe;
  private @Nullable Appended appended;

  MembershipChanges(Node node, Leader leader) {
    this.node = node;
    this.leader = leader;
  }

  /** Returns the servers that need the log although they are not yet members. */
  List<Peer> listJoiningPeers() {
    List<Peer> peers = new ArrayList<>();
    joiningVoters.forEach(joining -> peers.add(joining.getPeer()));
    for (Request request : requests) {
      switch (request.change()) {
        case MembershipChange.Add(Peer peer, boolean isVoter) when isVoter -> peers.add(peer);
        case MembershipChange.Replace(_, Peer peer) -> peers.add(peer);
        case MembershipChange.Add _, MembershipChange.Remove _, MembershipChange.Confirm _ -> {}
      }
    }
    return peers;
  }

  void addServer(Operation.AddServer add, Completion completion) {
    Peer peer = toPeer(add);
    boolean isMember =
        Memberships.listServers(node.getMembership()).stream()
            .anyMatch(member -> member.getId() == add.serverId());
    if (add.isVoter() && !isMember) {
      startCatchUp(
          peer, add.minFeatureLevel(), bound -> new MembershipChange.Add(bound, true), completion);
    } else {
      enqueueChange(new MembershipChange.Add(peer, add.isVoter()), completion);
    }
  }

  void removeServer(int serverId, Completion completion) {
    for (JoiningVoter joining : List.copyOf(joiningVoters)) {
      if (joining.getPeer().getId() == serverId) {
        refuseVoter(joining, "serverId=%d was removed before it had caught up".formatted(serverId));
      }
    }
    enqueueChange(new MembershipChange.Remove(serverId), completion);
  }

  void confirmChange(Operation.ConfirmChange confirmation, Completion completion) {
    MembershipChange change =
        switch (confirmation.change()) {
          case Operation.AddServer add -> new MembershipChange.Add(toPeer(add), add.isVoter());
          case Operation.RemoveServer(int serverId) -> new MembershipChange.Remove(serverId);
          case Operation.ConfirmChange _, Operation.TransferLeadership _ ->
              throw new IllegalArgumentException(
                  "change=%s is neither an addition nor a removal"
                      .formatted(confirmation.change()));
        };
    enqueueChange(new MembershipChange.Confirm(change, confirmation.detail()), completion);
  }

  private static Peer toPeer(Operation.AddServer add) {
    return Peer.newBuilder().setId(add.serverId()).setAddress(add.address()).build();
  }

  /** Handles the news that {@code sender} runs where the leader expected another incarnation. */
  void handleMismatch(IdentityMismatch mismatch, Peer sender) {
    Peer addressee = mismatch.getAddressee();
    if (!sender.getAddress().equals(addressee.getAddress())) {
      return;
    }
    for (JoiningVoter joining : List.copyOf(joiningVoters)) {
      if (!joining.getPeer().equals(addressee)) {
        continue;
      }
      if (mismatch.getFeatureLevel() < joining.getMinFeatureLevel()) {
        refuseVoter(
            joining,
            "serverId=%d does not support the cluster's featureLevel=%d; upgrade it before adding it"
                .formatted(sender.getId(), joining.getMinFeatureLevel()));
      } else {
        joining.setPeer(sender);
        leader.invalidateReplications();
      }
    }
    if (listJoiningPeers().contains(sender)) {
      return;
    }
    Membership membership = node.getMembership();
    if (membership.getVotersList().contains(addressee)) {
      startCatchUp(
          sender, 0, peer -> new MembershipChange.Replace(addressee, peer), Completion.NONE);
    } else if (membership.getNonVotersList().contains(addressee)) {
      enqueueChange(new MembershipChange.Replace(addressee, sender), Completion.NONE);
    }
  }

  /** Called only once an entry of this term has committed. */
  void advance(boolean mayAppend) {
    if (!joiningVoters.isEmpty()) {
      List.copyOf(joiningVoters).forEach(this::checkCatchUp);
    }
    Membership current = node.getMembership();
    long commitIndex = node.getLog().getCommitIndex();
    if (current.getPosition().getIndex() > commitIndex) {
      return;
    }
    if (Memberships.isJoint(current)) {
      if (mayAppend) {
        leader.appendMembership(current.toBuilder().clearOldVoters());
      }
      return;
    }
    if (appended != null && appended.index() <= commitIndex) {
      appended.completion().finish(appended.outcome(), "");
      appended = null;
    }
    while (mayAppend && appended == null && !requests.isEmpty()) {
      if (!startChange(requests.peek(), current)) {
        return;
      }
      requests.remove();
      probe = null;
      leader.invalidateReplications();
    }
  }

  void close() {
    List<Completion> completions = new ArrayList<>();
    if (appended != null) {
      completions.add(appended.completion());
    }
    requests.forEach(request -> completions.add(request.completion()));
    joiningVoters.forEach(joining -> completions.add(joining.getCompletion()));
    completions.forEach(completion -> completion.finish(Operation.Outcome.NOT_LEADER, ""));
  }

  private void startCatchUp(
      Peer peer,
      int minFeatureLevel,
      Function<Peer, MembershipChange> createChange,
      Completion completion) {
    if (admitChange(completion)) {
      joiningVoters.add(new JoiningVoter(node, peer, minFeatureLevel, createChange, completion));
    }
  }

  private void enqueueChange(MembershipChange change, Completion completion) {
    if (admitChange(completion)) {
      requests.add(new Request(change, completion));
    }
  }

  private boolean admitChange(Completion completion) {
    if (requests.size() + joiningVoters.size() >= MAX_PENDING_COUNT) {
      completion.finish(
          Operation.Outcome.REFUSED,
          "%d membership changes are already pending".formatted(MAX_PENDING_COUNT));
      return false;
    }
    leader.invalidateReplications();
    return true;
  }

  void recordFetchProgress(Peer peer, long receivedBytes) {
    joiningVoters.stream()
        .filter(joining -> joining.getPeer().equals(peer))
        .forEach(joining -> joining.recordFetchProgress(receivedBytes));
  }

  private void checkCatchUp(JoiningVoter joining) {
    Replication replication = leader.findReplication(joining.getPeer());
    if (replication == null) {
      return;
    }
    if (joining.pollCaughtUp(replication)) {
      joiningVoters.remove(joining);
      requests.add(new Request(joining.createChange(), joining.getCompletion()));
    } else if (joining.isExpired(replication)) {
      refuseVoter(
          joining,
          "serverId=%d did not catch up; start it, with the same address, before adding it"
              .formatted(joining.getPeer().getId()));
    }
  }

  private void refuseVoter(JoiningVoter joining, String detail) {
    joiningVoters.remove(joining);
    leader.invalidateReplications();
    joining.getCompletion().finish(Operation.Outcome.REFUSED, detail);
  }

  /** Returns false if the request must be tried again. */
  private boolean startChange(Request request, Membership current) {
    try {
      Membership changed = request.change().applyTo(current);
      boolean changesVoters = !changed.getVotersList().equals(current.getVotersList());
      if (changesVoters && !probeVoters(changed.getVotersList())) {
        return false;
      }
      Operation.Outcome outcome = Operation.Outcome.APPLIED;
      if (changed.equals(current)) {
        // The entry's commit shows that no later leader has changed the membership.
        leader.appendEntry(Entry.newBuilder());
        outcome = Operation.Outcome.UNCHANGED;
      } else {
        List<Peer> oldVoters = changesVoters ? current.getVotersList() : List.of();
        leader.appendMembership(changed.toBuilder().addAllOldVoters(oldVoters));
      }
      appended = new Appended(node.getLog().getLastIndex(), outcome, request.completion());
    } catch (MembershipChange.RefusedChangeException e) {
      request.completion().finish(Operation.Outcome.REFUSED, String.valueOf(e.getMessage()));
    }
    return true;
  }

  /** Returns whether a majority of {@code voters} has responded since the first call. */
  private boolean probeVoters(List<Peer> voters) throws MembershipChange.RefusedChangeException {
    if (voters.stream().anyMatch(voter -> voter.getIncarnation() == 0)) {
      throw new MembershipChange.RefusedChangeException(
          "the server was removed meanwhile; add it again");
    }
    if (probe == null) {
      probe =
          new Probe(
              node.getMillis() + node.getTiming().getMaxElectionTimeoutMillis(), new HashMap<>());
      for (Replication replication : leader.listReplications()) {
        probe.responseCounts().put(replication.getPeer(), replication.getResponseCount());
        replication.requestHeartbeat();
      }
    }
    Map<Peer, Long> responseCounts = probe.responseCounts();
    Predicate<Peer> hasResponded =
        voter -> {
          Replication replication = leader.findReplication(voter);
          return replication == null
              ? node.isSelf(voter)
              : replication.getResponseCount() > responseCounts.getOrDefault(voter, 0L);
        };
    if (Memberships.isMajority(voters, hasResponded)) {
      return true;
    }
    if (node.getMillis() >= probe.deadlineMillis()) {
      throw new MembershipChange.RefusedChangeException(
          "the new set of voters would have no healthy quorum");
    }
    return false;
  }
}
