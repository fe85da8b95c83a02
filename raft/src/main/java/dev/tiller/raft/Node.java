package dev.tiller.raft;

import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.RaftMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The state that every role of a server shares: identity, time, hard state, log and outbox. */
final class Node {
  /** A vote takes a round trip and two syncs, and may wait behind two appends. */
  private static final int DELAYS_PER_VOTE = 5;

  private final RaftOptions options;
  private final long bootId;
  private final Outbox outbox = new Outbox();
  private final EntryLog log;
  private final Map<Long, EntryReader> readers = new HashMap<>();
  private HardState hardState;
  private long lastReadId;
  private long runningNanos;
  private long quorumDelayMillis;

  Node(RaftOptions options, StoredState stored, long bootId) {
    this.options = options;
    this.bootId = bootId;
    log = new EntryLog(stored, outbox, options.limits().cacheBytes());
    hardState = stored.hardState().toBuilder().setEpoch(stored.findEpoch()).build();
    // The log's term is the later one if the hard state was lost.
    if (log.getLastPosition().getTerm() > getTerm()) {
      enterTerm(log.getLastPosition().getTerm());
    }
  }

  Peer getSelf() {
    return options.self();
  }

  boolean isSelf(Peer peer) {
    return Memberships.isSameServer(peer, options.self());
  }

  RaftOptions.Timing getTiming() {
    return options.timing();
  }

  RaftOptions.Limits getLimits() {
    return options.limits();
  }

  int getFeatureLevel() {
    return options.featureLevel();
  }

  long getBootId() {
    return bootId;
  }

  EntryLog getLog() {
    return log;
  }

  Outbox getOutbox() {
    return outbox;
  }

  /** Returns how long this server has run, without its own pauses. */
  long getMillis() {
    return runningNanos / 1_000_000;
  }

  void addRunningTime(long nanos) {
    runningNanos += nanos;
  }

  void setQuorumDelayMillis(long delayMillis) {
    quorumDelayMillis = delayMillis;
  }

  /** Returns the timeout, at least {@code minMillis}, for another server to store one vote. */
  long computeVoteTimeoutMillis(long minMillis) {
    return Math.max(minMillis, DELAYS_PER_VOTE * quorumDelayMillis);
  }

  /** Like {@link #computeVoteTimeoutMillis}, for a candidate's vote and then those of a quorum. */
  long computeElectionTimeoutMillis(long minMillis) {
    return Math.max(minMillis, 2 * computeVoteTimeoutMillis(0));
  }

  HardState getHardState() {
    return hardState;
  }

  long getTerm() {
    return hardState.getTerm();
  }

  Epoch getEpoch() {
    return hardState.getEpoch();
  }

  void saveHardState(HardState.Builder changed) {
    hardState = changed.build();
    outbox.saveHardState(hardState);
  }

  void enterTerm(long term) {
    saveHardState(hardState.toBuilder().setTerm(term).clearVotedFor());
  }

  /** Returns the newest membership of this epoch, which is empty if this server knows none. */
  Membership getMembership() {
    return selectForEpoch(log.getLastMembership());
  }

  /** Returns the newest membership of this epoch that is known to be committed, or is forced. */
  Membership getCommittedMembership() {
    return selectForEpoch(log.getCommittedMembership());
  }

  /** Returns the committed membership and the newest one, without duplicates and empty ones. */
  List<Membership> listMemberships() {
    return Stream.of(getCommittedMembership(), getMembership())
        .filter(membership -> membership.getVotersCount() > 0)
        .distinct()
        .toList();
  }

  /** Returns whether this server has been forced, and has not yet heard from every survivor. */
  boolean isAwaitingSurvivors() {
    Membership membership = getCommittedMembership();
    return membership.getVotersCount() > 0 && membership.getVoters(0).getIncarnation() == 0;
  }

  RaftMessage.Builder createMessage(Peer to) {
    return RaftMessage.newBuilder()
        .setFrom(options.self())
        .setTo(to)
        .setEpoch(getEpoch())
        .setTerm(getTerm());
  }

  /** Creates a message of a leader or candidate. */
  RaftMessage.Builder createRequest(Peer to) {
    RaftMessage.Builder message = createMessage(to);
    Membership committed = getCommittedMembership();
    return Memberships.isVoter(committed, getSelf())
        ? message.setVoterSince(committed.getPosition())
        : message;
  }

  void sendMessage(RaftMessage.Builder message) {
    outbox.sendMessage(message.build());
  }

  void startRead(EntryReader reader, long firstIndex, long lastIndex, int maxBytes) {
    readers.put(++lastReadId, reader);
    outbox.addAction(new Action.ReadEntries(lastReadId, firstIndex, lastIndex, maxBytes));
  }

  void completeRead(long readId, List<Entry> entries) {
    Objects.requireNonNull(readers.remove(readId)).completeRead(entries);
  }

  private Membership selectForEpoch(Membership logged) {
    return logged.getEpoch().equals(getEpoch()) ? logged : hardState.getForcedMembership();
  }
}
