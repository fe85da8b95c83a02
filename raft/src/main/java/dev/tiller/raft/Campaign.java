package dev.tiller.raft;

import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.VoteRequest;
import dev.tiller.raft.model.VoteResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One pre-vote or election of this server.
 *
 * <p>A voter can lose its vote with its disk. So an election counts only votes that existed at one
 * instant: each was granted before some round of requests began, and was repeated in that round or
 * a later one, without a restart in between. A voter that recovers afterwards then finds the term.
 */
final class Campaign {
  private record Vote(long bootId, long firstRound, long lastRound) {}

  private final Node node;
  private final boolean isPreVote;
  private final long firstRound;
  private final Map<Peer, Vote> votes = new HashMap<>();
  private long round;
  private long intervalMillis;
  private long nextRoundMillis;
  private boolean isWon;

  /** {@code firstRound} is random, so that responses to an earlier campaign do not count. */
  Campaign(Node node, boolean isPreVote, long firstRound) {
    this.node = node;
    this.isPreVote = isPreVote;
    this.firstRound = firstRound;
    round = firstRound - 1;
    intervalMillis = node.getTiming().getCampaignIntervalMillis();
    isWon = Memberships.isSoleVoter(node.getMembership(), node.getSelf());
    startRound();
  }

  boolean isPreVote() {
    return isPreVote;
  }

  boolean isWon() {
    return isWon;
  }

  /**
   * Repeats the requests, which may have been lost, or refused by a voter that has since changed.
   */
  void repeatRequests() {
    if (node.getMillis() >= nextRoundMillis && node.getOutbox().isHardStateDurable()) {
      intervalMillis = Math.min(2 * intervalMillis, 2 * node.getTiming().heartbeatMillis());
      startRound();
    }
  }

  void handleResponse(Peer sender, VoteResponse response) {
    long responseRound = response.getRound();
    if (!response.getIsGranted()
        || response.getIsPreVote() != isPreVote
        || responseRound < firstRound
        || responseRound > round) {
      return;
    }
    Membership membership = node.getMembership();
    for (Peer voter : Memberships.listVoters(membership)) {
      if (Memberships.isSameServer(voter, sender)) {
        countVote(membership, voter, response);
      }
    }
  }

  private void countVote(Membership membership, Peer voter, VoteResponse response) {
    Vote earlier = votes.get(voter);
    if (earlier != null && earlier.bootId() == response.getBootId()) {
      long lastRound = Math.max(earlier.lastRound(), response.getRound());
      votes.put(voter, new Vote(earlier.bootId(), earlier.firstRound(), lastRound));
      isWon |= isQuorum(membership, peer -> isHeldInRound(peer, response.getRound()));
      return;
    }
    votes.put(voter, new Vote(response.getBootId(), round + 1, round));
    if (isQuorum(membership, votes::containsKey)) {
      // One vote and this server's own existed at one instant, when that vote was granted.
      if (isPreVote || isQuorum(membership, voter::equals)) {
        isWon = true;
      } else {
        startRound();
      }
    }
  }

  private boolean isHeldInRound(Peer voter, long heldRound) {
    Vote vote = votes.get(voter);
    return vote != null && vote.firstRound() <= heldRound && heldRound <= vote.lastRound();
  }

  private boolean isQuorum(Membership membership, Predicate<Peer> hasVoted) {
    return Memberships.isQuorum(membership, voter -> node.isSelf(voter) || hasVoted.test(voter));
  }

  private void startRound() {
    nextRoundMillis = node.getMillis() + intervalMillis;
    VoteRequest request =
        VoteRequest.newBuilder()
            .setIsPreVote(isPreVote)
            .setRound(++round)
            .setLastPosition(node.getLog().getLastPosition())
            .build();
    for (Peer voter : Memberships.listVoters(node.getMembership())) {
      if (!node.isSelf(voter)) {
        node.sendMessage(node.createRequest(voter).setVoteRequest(request));
      }
    }
  }
}
