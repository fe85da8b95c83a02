package dev.tiller.raft;

import dev.tiller.raft.model.Peer;
import java.util.function.Function;

/** A server that receives the log before it becomes a voter, so that it delays no commit. */
final class JoiningVoter {
  /** A server that stays behind for this many catch-up timeouts is refused. */
  private static final int MAX_TIMEOUT_COUNT = 60;

  private final Node node;
  private final Function<Peer, MembershipChange> createChange;
  private final Completion completion;
  private final int minFeatureLevel;
  private long startMillis;
  private long fetchedBytes;
  private Peer peer;
  private long roundStartMillis;
  private long roundIndex;

  JoiningVoter(
      Node node,
      Peer peer,
      int minFeatureLevel,
      Function<Peer, MembershipChange> createChange,
      Completion completion) {
    this.node = node;
    this.peer = peer;
    this.createChange = createChange;
    this.completion = completion;
    this.minFeatureLevel = minFeatureLevel;
    startMillis = node.getMillis();
    startRound();
  }

  Peer getPeer() {
    return peer;
  }

  void setPeer(Peer peer) {
    this.peer = peer;
  }

  int getMinFeatureLevel() {
    return minFeatureLevel;
  }

  Completion getCompletion() {
    return completion;
  }

  MembershipChange createChange() {
    return createChange.apply(peer);
  }

  /** It has caught up once it reaches a recent end of the leader's log (thesis, 4.2.1). */
  boolean pollCaughtUp(Replication replication) {
    if (replication.getMatchIndex() < roundIndex) {
      return false;
    }
    long roundMillis = node.getMillis() - roundStartMillis;
    startRound();
    return roundMillis <= node.getTiming().getMaxElectionTimeoutMillis();
  }

  /** A fetch that keeps starting again makes no progress. */
  void recordFetchProgress(long receivedBytes) {
    if (receivedBytes > fetchedBytes) {
      fetchedBytes = receivedBytes;
      startMillis = node.getMillis();
    }
  }

  boolean isExpired(Replication replication) {
    long timeoutMillis = node.getTiming().getCatchUpTimeoutMillis();
    long ageMillis = node.getMillis() - startMillis;
    return Math.min(replication.getSilentMillis(), ageMillis) > timeoutMillis
        || ageMillis > MAX_TIMEOUT_COUNT * timeoutMillis;
  }

  private void startRound() {
    roundStartMillis = node.getMillis();
    roundIndex = node.getLog().getLastIndex();
  }
}
