package dev.tiller.raft;

import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.raft.model.VoteRequest;
import dev.tiller.raft.model.VoteResponse;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A server's role, and the elections that change it. */
final class Elections {
  private static final long MAX_FIRST_ROUND = 1L << 62;

  private final Node node;
  private final ElectionTimer timer;
  private final RandomGenerator random;
  private @Nullable Campaign campaign;
  private @Nullable Leader leader;
  private @Nullable Follower follower;
  private long leaderContactMillis;
  private boolean isLeaderConnected;
  private boolean isDeprioritized;
  private List<Integer> campaignOrder = List.of();
  // When this server last began to drop the entries of a rejected leader, and in which term.
  private long rejectedTerm;
  private long rejectedMillis;

  // The end of the log and the floor when this server last stopped leading.
  private @Nullable Position formerLastPosition;
  private Position formerFloor = Positions.ZERO;

  Elections(Node node, ElectionTimer timer, RandomGenerator random) {
    this.node = node;
    this.timer = timer;
    this.random = random;
  }

  /** Returns null unless this server leads. */
  @Nullable Leader getLeader() {
    return leader;
  }

  /** Returns null unless this server has heard from a leader of the current term. */
  @Nullable Follower getFollower() {
    return follower;
  }

  boolean hasLeader() {
    return leader != null || timer.isFollowingLeader();
  }

  /**
   * Returns the end of the log, without the entries that this server has left uncommitted as a
   * leader. Those can commit only together with an entry of a later term.
   */
  Position findCommitBound() {
    Position lastPosition = node.getLog().getLastPosition();
    return lastPosition.equals(formerLastPosition) ? formerFloor : lastPosition;
  }

  int getLeaderId() {
    if (leader != null) {
      return node.getSelf().getId();
    }
    boolean isHeard =
        isLeaderConnected
            && node.getMillis() - leaderContactMillis < timer.computeAdaptiveTimeoutMillis();
    return follower != null && isHeard ? follower.getLeaderId() : 0;
  }

  void handleDisconnection(int serverId) {
    if (follower != null && follower.getLeaderId() == serverId) {
      isLeaderConnected = false;
      // Its last messages may still arrive on another connection.
      timer.suspectLeader(2 * node.getTiming().heartbeatMillis());
    }
  }

  void replaceLeader() {
    if (leader != null) {
      leader.startTransfer(0, Completion.NONE);
    } else if (follower != null) {
      timer.suspectLeader(node.getTiming().getMaxElectionTimeoutMillis());
    }
  }

  void rejectLeader() {
    if (follower == null) {
      return;
    }
    RaftOptions.Timing timing = node.getTiming();
    timer.suspectLeader(2 * timing.heartbeatMillis());
    if (rejectedTerm != node.getTerm()
        || node.getMillis() - rejectedMillis
            >= node.computeElectionTimeoutMillis(timing.getMaxElectionTimeoutMillis())) {
      rejectedTerm = node.getTerm();
      rejectedMillis = node.getMillis();
    }
  }

  /** If the election fails, the leader's entries count again, because it may be the best left. */
  boolean isRejectedAppend(RaftMessage message) {
    return message.hasAppendRequest()
        && message.getTerm() == rejectedTerm
        && rejectedTerm == node.getTerm()
        && timer.isLeaderRejected()
        && node.getMillis() - rejectedMillis < timer.computeCandidateTimeoutMillis();
  }

  void setCampaignOrder(List<Integer> serverIds) {
    campaignOrder = serverIds;
  }

  void setDeprioritized(boolean isDeprioritized) {
    this.isDeprioritized = isDeprioritized;
  }

  /** Enters {@code term} if it is later than the current one. */
  void observeTerm(long term) {
    if (term > node.getTerm()) {
      resetRole();
      node.enterTerm(term);
    }
  }

  /**
   * Like {@link #observeTerm}, for a term in which nobody campaigns. The election timer continues,
   * or a server that restarts again and again would prevent every election. One that the new term
   * has voided is repeated without a timeout.
   */
  void observeTermWithoutCandidate(long term) {
    boolean voidsElection =
        term > node.getTerm() && follower == null && node.getHardState().hasVotedFor();
    if (leader == null && term > node.getTerm()) {
      follower = null;
      campaign = null;
      timer.forgetLeader();
      node.enterTerm(term);
    } else {
      observeTerm(term);
    }
    if (voidsElection) {
      timer.expectFailedElection();
    }
  }

  /** Ends this server's leadership or campaign, if it has one. */
  void abandonLeadership() {
    if (leader != null || campaign != null) {
      resetRole();
    }
  }

  void resetRole() {
    if (leader != null) {
      formerLastPosition = node.getLog().getLastPosition();
      formerFloor = leader.getFloor();
      leader.close();
    }
    leader = null;
    follower = null;
    campaign = null;
    timer.awaitLeader();
  }

  /** Records a message from {@code sender}, which leads the current term. */
  Follower followLeader(Peer sender) {
    leaderContactMillis = node.getMillis();
    isLeaderConnected = true;
    if (timer.recordLeaderContact()) {
      campaign = null;
    }
    if (follower == null) {
      follower = new Follower(node, sender);
    }
    return follower;
  }

  void recordLeaderActivity() {
    if (follower != null && timer.isFollowingLeader()) {
      leaderContactMillis = node.getMillis();
      timer.recordLeaderContact();
    }
  }

  void runTimers() {
    if (leader != null) {
      if (leader.mustStepDown()) {
        resetRole();
      }
      return;
    }
    if (campaign != null) {
      campaign.repeatRequests();
    }
    boolean isSoleVoter = Memberships.isSoleVoter(node.getMembership(), node.getSelf());
    if (node.getOutbox().isHardStateDurable()
        && (isSoleVoter
            || (timer.isExpired() && isEligible() && timer.pollCampaign(computeRank())))) {
      startCampaign(true);
    }
  }

  /** Skips the pre-vote, because the leader has asked for the election. */
  void handleTimeoutNow() {
    if (leader == null && isEligible()) {
      startCampaign(false);
    }
  }

  /** Grants no vote to a log older than {@code floor}. The candidate need not be a known member. */
  void handleVoteRequest(RaftMessage message, Position floor) {
    VoteRequest request = message.getVoteRequest();
    Peer candidate = message.getFrom();
    Position required = Positions.selectNewer(node.getLog().getLastPosition(), floor);
    boolean isGranted =
        !Positions.isOlder(request.getLastPosition(), required)
            && (request.getIsPreVote() ? grantPreVote(message) : grantVote(message));
    if (!request.getIsPreVote() && message.getTerm() > node.getTerm()) {
      refuseOlderLog(message.getTerm());
    }
    if (request.getIsPreVote()
        && !campaignsLast()
        && Positions.isOlder(request.getLastPosition(), node.getLog().getLastPosition())) {
      timer.expediteCampaign();
    }
    node.sendMessage(
        node.createMessage(candidate)
            .setVoteResponse(
                VoteResponse.newBuilder()
                    .setIsPreVote(request.getIsPreVote())
                    .setRound(request.getRound())
                    .setIsGranted(isGranted)
                    .setBootId(node.getBootId())));
  }

  void handleVoteResponse(RaftMessage message) {
    if (campaign != null) {
      campaign.handleResponse(message.getFrom(), message.getVoteResponse());
      advanceCampaign(campaign);
    }
  }

  /**
   * A live leader's last entries can outdate a candidate between its pre-vote and its vote. A
   * follower with those entries then campaigns soon, and the deposed leader long after it.
   */
  private void refuseOlderLog(long term) {
    boolean wasLeader = leader != null;
    observeTerm(term);
    if (wasLeader) {
      timer.postponeCampaign();
    } else {
      timer.expectFailedElection();
    }
  }

  private boolean grantPreVote(RaftMessage message) {
    boolean outdatesOwnCampaign =
        campaign != null
            && Positions.isOlder(
                node.getLog().getLastPosition(), message.getVoteRequest().getLastPosition());
    if (message.getTerm() < node.getTerm()
        || leader != null
        || !(timer.mayGrantPreVote() || outdatesOwnCampaign)) {
      return false;
    }
    // Of two servers that ask for pre-votes at once, one yields, so that votes are rarely split.
    boolean isBetter =
        message.getFrom().getId() < node.getSelf().getId()
            || !message.getVoteRequest().getLastPosition().equals(node.getLog().getLastPosition());
    if ((campaign == null || (campaign.isPreVote() && isBetter))
        && timer.deferCampaign(message.getFrom().getId())) {
      campaign = null;
    }
    return true;
  }

  private boolean grantVote(RaftMessage message) {
    HardState state = node.getHardState();
    if (message.getTerm() < state.getTerm()) {
      return false;
    }
    if (message.getTerm() == state.getTerm() && state.hasVotedFor()) {
      return Memberships.isSameServer(state.getVotedFor(), message.getFrom());
    }
    if (message.getTerm() == state.getTerm() && follower != null) {
      return false;
    }
    castVote(message.getTerm(), message.getFrom());
    return true;
  }

  private void castVote(long term, Peer candidate) {
    resetRole();
    timer.recordVote();
    node.saveHardState(node.getHardState().toBuilder().setTerm(term).setVotedFor(candidate));
  }

  private void startCampaign(boolean isPreVote) {
    if (!isPreVote) {
      castVote(node.getTerm() + 1, node.getSelf());
    }
    campaign = new Campaign(node, isPreVote, random.nextLong(1, MAX_FIRST_ROUND));
    advanceCampaign(campaign);
  }

  private void advanceCampaign(Campaign current) {
    if (current.isWon() && current.isPreVote()) {
      startCampaign(false);
    } else if (current.isWon()) {
      campaign = null;
      timer.recordLeaderContact();
      leader = new Leader(node);
    }
  }

  /** A server that is being removed may hold the only log that can win, until that commits. */
  private boolean isEligible() {
    return Memberships.isVoter(node.getMembership(), node.getSelf())
        || Memberships.isVoter(node.getCommittedMembership(), node.getSelf());
  }

  /** Counts the voters that campaign before this one, without the leader that has failed. */
  private int computeRank() {
    List<Peer> voters = node.getMembership().getVotersList();
    int leaderId = follower == null ? 0 : follower.getLeaderId();
    int selfId = node.getSelf().getId();
    Stream<Integer> earlierIds =
        campaignOrder.contains(selfId)
            ? campaignOrder.stream().takeWhile(id -> id != selfId)
            : voters.stream().map(Peer::getId).filter(id -> id < selfId);
    long rank = earlierIds.filter(id -> id != leaderId).count();
    return (int) rank + (campaignsLast() ? voters.size() : 0);
  }

  private boolean campaignsLast() {
    return isDeprioritized
        || (!campaignOrder.isEmpty() && !campaignOrder.contains(node.getSelf().getId()));
  }
}
