package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.server.consensus.RaftNetwork.Exchange;
import dev.tiller.server.consensus.storage.DataDirectory;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Tracks the leader and starts elections, on the event loop. */
final class LeaderMonitor {
  /** If no election succeeds in this time, a rejected leader is followed again. */
  private static final long REJECTION_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A voter with this backlog campaigns last, because it must apply it before it can serve. */
  private static final int SLOW_CANDIDATE_BACKLOG = 500;

  private static final int SLOW_CANDIDATE_RANKS = 5;

  private final RaftNode node;
  private final DataDirectory storage;
  private final Executor blockingExecutor;
  private final ElectionTimer timer = new ElectionTimer(new SplittableRandom());
  private final AtomicBoolean isStartingElection = new AtomicBoolean();

  private long lastTickNanos = System.nanoTime();
  private long observedTerm;
  private int leaderId;
  private @Nullable Connection leaderConnection;
  private long rejectedTerm;
  private long rejectionEndNanos;
  private volatile long leaderCommitIndex;

  LeaderMonitor(RaftNode node, DataDirectory storage, Executor blockingExecutor) {
    this.node = node;
    this.storage = storage;
    this.blockingExecutor = blockingExecutor;
    observedTerm = storage.getMetadata().get().getTerm();
  }

  /** Returns the highest commit index that a leader has sent. May be called on any thread. */
  long getLeaderCommitIndex() {
    return leaderCommitIndex;
  }

  void handleTimers() {
    long nowNanos = System.nanoTime();
    timer.advanceTime(TimeUnit.NANOSECONDS.toMillis(nowNanos - lastTickNanos));
    lastTickNanos = nowNanos;
    observeOwnState();
    if (!node.holdsLeadership()
        && timer.pollCampaign(computeRank())
        && !storage.isBelowFloor()
        && isStartingElection.compareAndSet(false, true)) {
      blockingExecutor.execute(() -> {
        try {
          node.startElection();
        } finally {
          isStartingElection.set(false);
        }
      });
    }
  }

  /** Records a message that only the leader of {@code term} sends. */
  void recordLeaderMessage(Exchange exchange, long term, long commitIndex) {
    leaderCommitIndex = Math.max(leaderCommitIndex, commitIndex);
    if (term >= node.getTerm()) {
      timer.recordLeaderContact(term == observedTerm && exchange.senderId() == leaderId);
      observedTerm = term;
      leaderId = exchange.senderId();
      leaderConnection = exchange.connection();
    }
  }

  /** The kernel closes a killed leader's connections long before a timeout would expire. */
  void onConnectionClosed(Connection connection) {
    if (connection.equals(leaderConnection)) {
      timer.suspectLeader();
    }
  }

  void rejectLeader(long term) {
    if (term == observedTerm) {
      rejectedTerm = term;
      rejectionEndNanos = System.nanoTime() + REJECTION_NANOS;
      timer.suspectLeader();
    }
  }

  /**
   * A recovering peer advances the term without an election. After a restart of the whole cluster,
   * that must not postpone the first campaign by the timeout of an election in progress.
   */
  void recordRecoveryTerm(long term) {
    observeOwnState();
    if (timer.isStarting()) {
      observedTerm = Math.max(observedTerm, term);
    }
  }

  boolean isRejected(long term) {
    return term == rejectedTerm && System.nanoTime() - rejectionEndNanos < 0;
  }

  boolean isFollowingLeader() {
    observeOwnState();
    return timer.isFollowingLeader();
  }

  boolean mayGrantPreVote() {
    observeOwnState();
    return timer.mayGrantPreVote();
  }

  void deferCampaign() {
    timer.deferCampaign();
  }

  private void observeOwnState() {
    long term = node.getTerm();
    if (node.holdsLeadership()) {
      timer.recordLeaderContact(false);
      leaderId = RaftMembers.getServerId(node.getServerId());
      leaderConnection = null;
    } else if (term > observedTerm) {
      timer.recordNewTerm(storage.getMetadata().getLastWriteMillis());
    }
    observedTerm = Math.max(observedTerm, term);
  }

  /** Orders the voters by id, without the last leader. */
  private int computeRank() {
    ConfigurationEntry configuration = node.getConfiguration();
    int selfId = RaftMembers.getServerId(node.getServerId());
    int rank = node.getApplyBacklog() > SLOW_CANDIDATE_BACKLOG ? SLOW_CANDIDATE_RANKS : 0;
    for (PeerId voter : configuration.getConf()) {
      int voterId = RaftMembers.getServerId(voter);
      if (voterId != leaderId && (voterId < selfId || selfId == leaderId)) {
        rank++;
      }
    }
    return rank;
  }
}
