package dev.tiller.server.consensus;

import dev.tiller.core.model.Member;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A consensus log of opaque entries. All methods are thread-safe and never block. */
public interface ReplicatedLog {
  /**
   * Appends {@code entry} if this server leads {@code term}. Any proposal may be dropped without
   * notice; those that commit do so in call order.
   */
  void proposeEntry(long term, byte[] entry);

  /**
   * Hands leadership to {@code serverId}, or to the most up-to-date voter if it is 0. Completes
   * once this server no longer leads.
   */
  CompletableFuture<Void> transferLeadership(int serverId);

  /**
   * Stops following the leader of {@code term} and supports an election, although that leader may
   * still send heartbeats. The caller has established that a majority shares the suspicion.
   */
  void replaceLeader(long term);

  /**
   * Changes the membership to {@code members}. Fails unless this server leads. A failure with
   * {@link IllegalArgumentException} means that {@code members} were refused and nothing has
   * changed.
   */
  CompletableFuture<Void> changeMembers(List<Member> members);

  /** Asks for a snapshot soon, regardless of how much the log has grown. */
  void requestSnapshot();

  LogStatus getStatus();

  /**
   * The state of the local log.
   *
   * @param recoveryDetail empty if this server votes and acknowledges; otherwise what it waits for
   * @param diskStallMillis how long the oldest unfinished log write has taken, or 0
   */
  record LogStatus(
      long term,
      long commitIndex,
      long lastIndex,
      long snapshotIndex,
      String recoveryDetail,
      long diskStallMillis) {}

  /** Serializes the state that was captured for a snapshot. Runs on a background thread. */
  interface SnapshotWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  /**
   * Receives the log. Calls are serial and in log order, except {@link #onLeadershipLost}, which
   * may come from any thread. A call may block to apply backpressure.
   */
  interface Listener {
    /** Indexes increase, with gaps for the log's internal entries. */
    void onCommitted(long index, byte[] entry);

    /** Called after every entry of an earlier term has been passed to {@link #onCommitted}. */
    void onLeadershipAcquired(long term);

    void onLeadershipLost(long term);

    /** Called at start with the stored membership, and for each committed change. */
    void onMembersChanged(List<Member> members);

    /**
     * Captures the state as of the last entry passed to {@link #onCommitted}, as the snapshot of
     * the log up to {@code index}. If the future or the writer fails, the snapshot is abandoned and
     * the log is kept.
     */
    CompletableFuture<SnapshotWriter> captureSnapshot(long index);

    /** Replaces the state. Throws if {@code input} is damaged. */
    void loadSnapshot(InputStream input) throws IOException;
  }
}
