package dev.tiller.server.log.driver;

import dev.tiller.core.model.Member;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Membership;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.log.driver.LogEnvironment.LogThread;
import dev.tiller.server.log.driver.ReplicatedLog.Listener;
import dev.tiller.server.log.storage.SnapshotContent;
import dev.tiller.server.tracing.Hop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Queues the calls of the {@link Listener}, and upholds its contract across sessions, each of which
 * replays the log from the snapshot. All methods run on the consensus thread.
 */
final class ListenerFeed {
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  /** Behind fewer bytes, the apply thread would reach an entry before another thread wakes. */
  private static final long MIN_BACKLOG_BYTES = 16 << 10;

  /**
   * The listener gets consecutive entries in one call, up to this count or {@link #MAX_CALL_BYTES}.
   * Behind a backlog, the apply thread's other tasks run after each such call.
   */
  private static final int MAX_CALL_ENTRY_COUNT = 2048;

  /** The consensus thread refills the other half of the queue meanwhile. */
  private static final long MAX_CALL_BYTES = MAX_QUEUED_BYTES / 2;

  private sealed interface Call {}

  private record EntryCall(Entry entry, int byteCount) implements Call {}

  private record OtherCall(Runnable action) implements Call {}

  private final Listener listener;
  private final PeerDirectory directory;
  private final Runnable onCapacity;
  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
  private final CoalescedTask drainTask;
  private final AtomicLong queuedBytes = new AtomicLong();
  private volatile long appliedIndex;
  private long deliveredIndex;
  private long deliveredSnapshotCount;
  private boolean isSuspended;
  private List<Member> members = List.of();
  private long membershipIndex;
  private long leaderTerm;

  // Confined to the apply thread.
  private long installedSnapshotCount;

  /** {@code onCapacity} runs on the apply thread, when a full queue is half empty again. */
  ListenerFeed(
      Listener listener, LogEnvironment environment, PeerDirectory directory, Runnable onCapacity) {
    this.listener = listener;
    this.directory = directory;
    this.onCapacity = onCapacity;
    drainTask = new CoalescedTask(environment.getExecutor(LogThread.APPLY), this::drainCalls);
  }

  Listener getListener() {
    return listener;
  }

  List<Member> getMembers() {
    return members;
  }

  /** Returns the last index that has been queued for the listener. */
  long getDeliveredIndex() {
    return deliveredIndex;
  }

  /** Returns the last index that the listener has received. */
  long getAppliedIndex() {
    return appliedIndex;
  }

  long getFreeBytes() {
    return isSuspended ? 0 : Math.max(0, MAX_QUEUED_BYTES - queuedBytes.get());
  }

  boolean isSuspended() {
    return isSuspended;
  }

  /**
   * Runs on the apply thread. The result suspends delivery on the consensus thread, unless a
   * snapshot has been delivered that the listener has yet to load.
   */
  Runnable prepareSuspension() {
    long seenCount = installedSnapshotCount;
    return () -> isSuspended |= deliveredSnapshotCount == seenCount;
  }

  /** Returns whether the listener should load a snapshot at {@code index}. */
  boolean needsSnapshot(long index) {
    return index > deliveredIndex || (isSuspended && index == deliveredIndex);
  }

  void deliverEntry(Entry entry) {
    if (entry.getIndex() <= deliveredIndex) {
      return;
    }
    deliveredIndex = entry.getIndex();
    Hop.COMMITTED.recordNumbers(deliveredIndex, 0);
    if (entry.hasMembership()
        && entry.getIndex() >= membershipIndex
        && entry.getMembership().getOldVotersCount() == 0) {
      deliverMembership(entry.getMembership());
    }
    int byteCount = entry.getSerializedSize();
    long backlogBytes = queuedBytes.getAndAdd(byteCount);
    if (entry.hasData() && leaderTerm == 0 && backlogBytes >= MIN_BACKLOG_BYTES) {
      listener.onBacklogged(deliveredIndex, entry.getData());
    }
    calls.add(new EntryCall(entry, byteCount));
    drainTask.scheduleRun();
  }

  /**
   * {@code installation} is the result of {@link ReplicatedLog.SnapshotParser#parseStoredSnapshot}.
   */
  void deliverSnapshot(long index, Runnable installation) {
    if (needsSnapshot(index)) {
      deliveredIndex = index;
      deliveredSnapshotCount++;
      isSuspended = false;
      queueCall(() -> {
        installedSnapshotCount++;
        installation.run();
        appliedIndex = index;
      });
    }
  }

  void deliverMembership(Membership membership) {
    membershipIndex = membership.getPosition().getIndex();
    directory.setMembership(membership);
    List<Member> newMembers = Peers.toMembers(membership);
    if (!newMembers.equals(members)) {
      members = newMembers;
      queueCall(() -> listener.onMembersChanged(newMembers));
    }
  }

  /** Captures the state at {@link #getDeliveredIndex}. */
  CompletableFuture<SnapshotContent> captureSnapshot() {
    long index = deliveredIndex;
    var turn = new CompletableFuture<Listener>();
    CompletableFuture<SnapshotContent> capture =
        turn.thenCompose(target -> target.captureSnapshot(index));
    queueCall(() -> turn.complete(listener));
    return capture;
  }

  void grantLeadership(long term, long epoch) {
    leaderTerm = term;
    queueCall(() -> listener.onLeadershipAcquired(term, epoch));
  }

  void revokeLeadership() {
    long term = leaderTerm;
    if (term != 0) {
      leaderTerm = 0;
      queueCall(() -> listener.onLeadershipLost(term));
    }
  }

  /** Runs {@code call} on the apply thread, after everything that was delivered before. */
  void queueCall(Runnable call) {
    calls.add(new OtherCall(call));
    drainTask.scheduleRun();
  }

  private void drainCalls() {
    while (calls.peek() instanceof OtherCall(Runnable action)) {
      calls.remove();
      action.run();
    }
    passEntries();
    if (!calls.isEmpty()) {
      drainTask.scheduleRun();
    }
  }

  private void passEntries() {
    List<CommittedEntry> entries = new ArrayList<>();
    long lastIndex = appliedIndex;
    long byteCount = 0;
    while (entries.size() < MAX_CALL_ENTRY_COUNT
        && byteCount < MAX_CALL_BYTES
        && calls.peek() instanceof EntryCall call) {
      calls.remove();
      lastIndex = call.entry().getIndex();
      byteCount += call.byteCount();
      if (call.entry().hasData()) {
        entries.add(new CommittedEntry(lastIndex, call.entry().getData().toByteArray()));
      }
    }
    if (!entries.isEmpty()) {
      listener.onCommitted(entries);
    }
    appliedIndex = lastIndex;
    long remainingBytes = queuedBytes.addAndGet(-byteCount);
    if (remainingBytes < MAX_QUEUED_BYTES / 2
        && remainingBytes + byteCount >= MAX_QUEUED_BYTES / 2) {
      onCapacity.run();
    }
  }
}
