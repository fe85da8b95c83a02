package dev.tiller.server.log.driver;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.Member;
import dev.tiller.raft.Action.OperationFinished;
import dev.tiller.raft.Operation;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.log.storage.MappedSnapshot;
import dev.tiller.server.log.storage.SnapshotContent;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A consensus log of opaque entries. Methods never block, and are thread-safe unless they name a
 * thread.
 */
public interface ReplicatedLog {
  int MAX_ENTRY_BYTES = 4 << 20;
  long ANY_TERM = 0;

  /**
   * Appends {@code entry}, which the caller must not modify afterwards, if this server leads {@code
   * term}. Any proposal may be dropped without notice; those that commit do so in call order.
   */
  void proposeEntry(long term, byte[] entry);

  /**
   * Changes the membership or transfers leadership, if this server leads {@code term}. An operation
   * of an earlier term could undo what later leaders have done. Never completes exceptionally.
   */
  CompletableFuture<OperationFinished> submitOperation(long term, Operation operation);

  /** Hands leadership to {@code serverId}, or to the most up-to-date voter if it is 0. */
  default CompletableFuture<OperationFinished> transferLeadership(int serverId) {
    return submitOperation(ANY_TERM, new Operation.TransferLeadership(serverId));
  }

  /**
   * Stops following the leader of {@code term} and supports an election, although that leader may
   * still send heartbeats. The caller has established that a majority shares the suspicion.
   */
  void replaceLeader(long term);

  /**
   * Like {@link #replaceLeader}, for a silent or slow leader. It lasts only while the caller
   * repeats it at each tick. Call it on the consensus thread: it applies to the next frame.
   */
  void rejectLeader(long term);

  /**
   * Restarts the election timeout, because the leader of {@code term} is alive. Its heartbeats may
   * wait behind large entries. Call it on the consensus thread.
   */
  void recordLeaderActivity(long term);

  /** Call it on the consensus thread, at each tick. */
  void setTimeouts(AdaptiveTimeouts timeouts);

  /** Sets the order in which voters campaign. Call it on the consensus thread. */
  void setCampaignOrder(List<Integer> serverIds);

  /**
   * Reports that {@code witness} has seen committed entries that this log lacks. That stops a sole
   * voter that started after a reboot, because no peer could verify its disk. It affects no other.
   */
  void reportMissingEntries(String witness);

  /** Asks for a snapshot soon, regardless of how much the log has grown. */
  void requestSnapshot();

  /**
   * Makes one attempt to fetch a snapshot at {@code minIndex} or later from {@code serverId}, which
   * takes one if necessary. The listener loads it unless the log has delivered that index by then.
   *
   * @return completes when the attempt has ended, with false if it could not begin
   */
  CompletableFuture<Boolean> fetchSnapshot(int serverId, long minIndex);

  /**
   * Soon delivers no further entry, until the listener has loaded a snapshot. Call it on the apply
   * thread.
   */
  void suspendDelivery();

  LogStatus getStatus();

  /** Returns the incarnation of this server's directory. Thread-safe. */
  long getIncarnation();

  /** Returns the server that {@code serverId} stands for, or null. Thread-safe. */
  @Nullable Peer findPeer(int serverId);

  /**
   * The state of the local log.
   *
   * @param leaderId the leader of {@code term}, or 0 if none is heard
   * @param isDeprioritized whether this server campaigns after the others
   * @param minMatchIndex on the leader, the last index that every other member has on its disk
   * @param backlogEntryCount the committed entries that the listener has yet to receive
   * @param recoveryDetail empty if this server votes and acknowledges; otherwise what it waits for
   * @param diskStallMillis how long the oldest unfinished log write has taken, or 0
   * @param recentWriteMillis the same, or the duration of one of the last two appends if that is
   *     more
   * @param forkedServerIds the servers whose history has diverged from this server's
   * @param hearsForkedLeader whether a leader of another epoch has just sent a request
   */
  record LogStatus(
      long term,
      int leaderId,
      boolean isDeprioritized,
      long commitIndex,
      long lastIndex,
      long snapshotIndex,
      long minMatchIndex,
      long backlogEntryCount,
      String recoveryDetail,
      long diskStallMillis,
      long recentWriteMillis,
      List<Integer> forkedServerIds,
      boolean hearsForkedLeader) {}

  /** Receives the log, in order, on {@link LogEnvironment.LogThread#APPLY}. */
  interface Listener {
    /** Passes one or more entries. Indexes increase, with gaps for the log's internal entries. */
    void onCommitted(List<CommittedEntry> entries);

    /**
     * Announces a later call of {@link #onCommitted} that waits behind others. Called on the
     * consensus thread, so it must not block.
     */
    default void onBacklogged(long index, ByteString entry) {}

    /**
     * Called after every entry of an earlier term has been passed to {@link #onCommitted}.
     *
     * @param epoch increases with each forced recovery
     */
    void onLeadershipAcquired(long term, long epoch);

    void onLeadershipLost(long term);

    /** Called at start with the stored membership, and for each committed change. */
    void onMembersChanged(List<Member> members);

    /**
     * Captures the state as of the last entry passed to {@link #onCommitted}, as the snapshot of
     * the log up to {@code index}. The result is written on another thread. If the future or the
     * writing fails, the snapshot is abandoned and the log is kept.
     */
    CompletableFuture<SnapshotContent> captureSnapshot(long index);

    /** Begins to parse a snapshot, on another thread. The parser may be dropped unfinished. */
    SnapshotParser createSnapshotParser();
  }

  /** Parses the body of one snapshot, on the thread that writes snapshots. */
  interface SnapshotParser {
    /**
     * Throws if the body is damaged, and may keep the mappings. The result replaces the listener's
     * state, in order with its other calls.
     */
    Runnable parseStoredSnapshot(MappedSnapshot stored) throws IOException;
  }
}
