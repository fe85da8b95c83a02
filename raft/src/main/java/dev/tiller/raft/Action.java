package dev.tiller.raft;

import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.RaftMessage;
import java.util.List;

/** An output of {@link RaftCore}, which its driver executes. */
public sealed interface Action {
  /**
   * Sends {@code message} to the address of its {@code to} field. The core releases a message only
   * once the writes that it depends on are durable. Messages may be lost, repeated or reordered,
   * but replication is efficient only if they arrive in order.
   */
  record Send(RaftMessage message) implements Action {}

  /**
   * A change to the disk. Writes become durable in the order of {@link #sequence}, and are reported
   * to {@link RaftCore#onWriteCompleted}. After a failed write the driver discards the core.
   */
  sealed interface Write extends Action {
    long sequence();
  }

  /** Replaces the stored hard state. */
  record SaveHardState(long sequence, HardState hardState) implements Write {}

  /**
   * Removes any stored entries from the index of the first of {@code entries}, and appends them.
   */
  record AppendEntries(long sequence, List<Entry> entries) implements Write {}

  /** Removes all entries. The log continues after {@code snapshotPosition}. */
  record ResetLog(long sequence, Position snapshotPosition) implements Write {}

  /** Makes the disk {@link DiskStatus#INTACT}, and deletes the bootstrap token if there is one. */
  record CompleteRecovery(long sequence) implements Write {}

  /**
   * Reads durable entries from {@code firstIndex} to at most {@code lastIndex}, stopping once they
   * exceed {@code maxBytes}. The driver always calls {@link RaftCore#onEntriesRead}, with no
   * entries if the log no longer holds the first.
   */
  record ReadEntries(long readId, long firstIndex, long lastIndex, int maxBytes)
      implements Action {}

  /**
   * Fetches a snapshot at {@code minIndex} or later, stores it, and calls {@link
   * RaftCore#onSnapshotStored}. It repeats with every heartbeat until then.
   */
  record FetchSnapshot(Peer leader, long minIndex) implements Action {}

  /** Applies committed entries. They are consecutive, and include no-ops and memberships. */
  record Apply(List<Entry> entries) implements Action {}

  /** Follows the {@link Apply} of the first entry of {@code term}, which this server leads. */
  record LeadershipAcquired(long term, long epochNumber) implements Action {}

  /** Ends the leadership that {@link LeadershipAcquired} began. */
  record LeadershipLost(long term) implements Action {}

  /** Reports the outcome of {@link RaftCore#submitOperation}, exactly once. */
  record OperationFinished(long operationId, Operation.Outcome outcome, String detail)
      implements Action {}

  /** This server's history is a fork, and the server must stop. The core emits nothing further. */
  record Halt(String reason) implements Action {}
}
