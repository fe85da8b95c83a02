package dev.tiller.raft;

import com.google.protobuf.ByteString;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.raft.model.SnapshotInfo;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One server's part in consensus. A driver passes it inputs on one thread, and after each batch of
 * inputs executes the result of {@link #pollActions}.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class RaftCore {
  /** {@code random} must differ between starts, because it also yields the boot id. */
  public RaftCore(RaftOptions options, StoredState stored, RandomGenerator random, long nowNanos) {}

  /**
   * Returns the hard state that starts a new epoch with {@code survivors} as its voters. Their
   * incarnations are ignored. Each survivor stores its own result and starts as {@link
   * DiskStatus#UNVERIFIED}.
   */
  public static HardState forceMembership(StoredState stored, List<Peer> survivors) {
    throw new UnsupportedOperationException();
  }

  /** Runs the timers. A gap of more than two ticks is this server's pause, not a peer's silence. */
  public void advanceTime(long nowNanos) {}

  public void onMessage(RaftMessage message) {}

  /** Reports that {@code write} and all earlier writes are durable. */
  public void onWriteCompleted(Action.Write write) {}

  public void onEntriesRead(Action.ReadEntries read, List<Entry> entries) {}

  /** Reports that the connection to {@code serverId} closed. If it leads, an election starts. */
  public void onPeerDisconnected(int serverId) {}

  /**
   * Reports a durable snapshot of committed entries, taken here or fetched from a peer.
   *
   * @return whether it is ahead of every {@link Action.Apply} so far. The driver then loads it into
   *     the state machine, before any later {@code Apply}.
   */
  public boolean onSnapshotStored(SnapshotInfo snapshot) {
    throw new UnsupportedOperationException();
  }

  /** Describes a snapshot at {@code index}, which is applied and not before the last snapshot. */
  public SnapshotInfo describeSnapshot(long index) {
    throw new UnsupportedOperationException();
  }

  /** Forgets the entries up to {@code index}, which a snapshot covers, so they may be deleted. */
  public void compactLog(long index) {}

  /**
   * Appends {@code data} if this server leads {@code term}. The proposals of a term that commit are
   * a prefix of those that were made.
   */
  public void proposeEntry(long term, ByteString data) {}

  public void submitOperation(long operationId, Operation operation) {}

  /**
   * Campaigns and grants pre-votes although the leader of {@code term} still sends heartbeats. It
   * succeeds only if a majority does so. That leader itself transfers leadership.
   */
  public void replaceLeader(long term) {}

  /** A deprioritized server, such as a slow one, campaigns after the others. */
  public void setDeprioritized(boolean isDeprioritized) {}

  /**
   * Returns the pending actions, in order.
   *
   * @param maxApplyBytes the room in the state machine's queue. One entry may exceed it, unless it
   *     is 0.
   */
  public List<Action> pollActions(long maxApplyBytes) {
    throw new UnsupportedOperationException();
  }

  public RaftStatus getStatus() {
    throw new UnsupportedOperationException();
  }
}
