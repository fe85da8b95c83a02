package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;

import com.google.protobuf.ByteString;
import dev.tiller.raft.Action.OperationFinished;
import dev.tiller.raft.Operation;
import dev.tiller.server.consensus.ReplicatedLog;
import dev.tiller.server.consensus.storage.FileContent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One server's replica of a simplified Raft, for one life of its process. Records and
 * acknowledgements cross the simulated network. An election is one atomic step among the servers
 * that can reach each other in time, and the recovery of a wiped disk is atomic too.
 */
final class ModelLog implements ReplicatedLog {
  private static final long HEARTBEAT_NANOS = 100 * MILLISECOND;
  private static final long ELECTION_NANOS = 400 * MILLISECOND;

  /**
   * The real log's pre-vote, vote and confirmation must end within its longest election timeout.
   */
  private static final int ELECTION_ROUND_TRIPS = 3;

  private static final long MAX_ELECTION_NANOS = 2 * SECOND;

  private static final long REPLACEMENT_NANOS = 3 * SECOND;

  record StoredSnapshot(int index, ByteString bytes) {}

  /** What survives a crash. */
  static final class Disk {
    long term;
    LogRecord tail = LogRecord.ORIGIN;
    StoredSnapshot snapshot;
    boolean recovering;
  }

  private record Append(
      ModelLog sender, long term, LogRecord tail, int commitIndex, StoredSnapshot snapshot) {}

  private final Cluster cluster;
  private final EventQueue events;
  private final Server server;
  private final Disk disk;
  private final Listener listener;
  private final SimulatedThread thread;
  private final SimulatedThread applyThread;
  private final int[] matchIndexes;
  private final long[] acknowledgedNanos;
  private final List<Runnable> stalledWrites = new ArrayList<>();
  private boolean leading;
  private int termStartIndex;
  private int commitIndex;
  private int deliveredIndex;
  private long leaderHeardNanos;
  private long electionDueNanos;
  private long replacedTerm;
  private long replacedUntilNanos;
  private long diskIdleNanos;
  private int stallCount;
  private boolean skipsNextEntry;
  private byte[] nextProposalReplacement;
  private int installedSnapshotCount;
  private int appliedIndex;
  private int queuedSnapshotCount;
  private boolean suspended;
  private boolean fetchesBlocked;

  ModelLog(
      Cluster cluster,
      Server server,
      Disk disk,
      Listener listener,
      SimulatedThread thread,
      SimulatedThread applyThread) {
    this.applyThread = applyThread;
    this.cluster = cluster;
    this.events = cluster.events;
    this.server = server;
    this.disk = disk;
    this.listener = listener;
    this.thread = thread;
    this.matchIndexes = new int[cluster.members.size()];
    this.acknowledgedNanos = new long[cluster.members.size()];
  }

  void open() {
    applyThread.execute(() -> listener.onMembersChanged(cluster.members));
    if (disk.snapshot != null) {
      loadSnapshot(disk.snapshot);
    }
    leaderHeardNanos = events.getNowNanos() - ELECTION_NANOS;
    postponeElection();
    scheduleTimer();
  }

  boolean isLeading() {
    return leading;
  }

  int getInstalledSnapshotCount() {
    return installedSnapshotCount;
  }

  /** Blocks writes, but not heartbeats. Returns the action that ends the stall. */
  Runnable stallDisk() {
    stallCount++;
    return () ->
        thread.execute(() -> {
          if (--stallCount == 0) {
            stalledWrites.forEach(Runnable::run);
            stalledWrites.clear();
          }
        });
  }

  /** Breaks the contract once, by withholding a committed entry from the listener. */
  void skipNextEntry() {
    skipsNextEntry = true;
  }

  void replaceNextProposal(byte[] bytes) {
    nextProposalReplacement = bytes;
  }

  @Override
  public void proposeEntry(long term, byte[] entry) {
    if (entry.length > MAX_ENTRY_BYTES) {
      throw new Violation("the log refuses an entry of %d bytes", entry.length);
    }
    if (stallCount > 0) {
      stalledWrites.add(() -> proposeEntry(term, entry));
    } else if (server.diskBytesPerSecond == 0) {
      appendProposal(term, entry);
    } else {
      diskIdleNanos =
          Math.max(diskIdleNanos, events.getNowNanos())
              + entry.length * SECOND / server.diskBytesPerSecond;
      events.scheduleAction(
          diskIdleNanos - events.getNowNanos(),
          () -> thread.deliverTask(() -> appendProposal(term, entry)));
    }
  }

  private void appendProposal(long term, byte[] entry) {
    if (leading && term == disk.term && !events.drawPercent(server.proposalLossPercent)) {
      appendRecord(nextProposalReplacement == null ? entry : nextProposalReplacement);
      nextProposalReplacement = null;
    }
  }

  @Override
  public CompletableFuture<OperationFinished> submitOperation(Operation operation) {
    int serverId = ((Operation.TransferLeadership) operation).serverId();
    for (Server target : cluster.servers) {
      if (leading && target.id != server.id && (serverId == 0 || target.id == serverId)) {
        sendTo(target, log -> log.runElection(/* forced= */ true));
      }
      if (serverId == 0 && target.id != server.id && isReachable(target)) {
        break;
      }
    }
    long term = disk.term;
    var result = new CompletableFuture<OperationFinished>();
    events.scheduleAction(
        ELECTION_NANOS,
        () ->
            result.complete(
                leading && disk.term == term
                    ? new OperationFinished(0, Operation.Outcome.REFUSED, "the transfer timed out")
                    : new OperationFinished(0, Operation.Outcome.APPLIED, "")));
    return result;
  }

  @Override
  public void replaceLeader(long term) {
    replacedTerm = term;
    replacedUntilNanos = events.getNowNanos() + REPLACEMENT_NANOS;
  }

  @Override
  public void requestSnapshot() {
    thread.execute(() -> takeSnapshot(() -> {}));
  }

  @Override
  public CompletableFuture<Boolean> fetchSnapshot(int serverId, long minIndex) {
    var end = new CompletableFuture<Boolean>();
    events.scheduleAction(SECOND, () -> end.complete(true));
    sendTo(
        cluster.getServer(serverId),
        source ->
            source.takeSnapshot(() -> {
              StoredSnapshot snapshot = source.disk.snapshot;
              source.sendTo(server, log -> log.receiveSnapshot(snapshot, end));
            }));
    return end;
  }

  @Override
  public void suspendDelivery() {
    suspended |= queuedSnapshotCount == 0;
  }

  /** Returns the action that lets fetched snapshots arrive again. */
  Runnable blockFetches() {
    fetchesBlocked = true;
    return () -> fetchesBlocked = false;
  }

  private void receiveSnapshot(StoredSnapshot snapshot, CompletableFuture<Boolean> end) {
    if (!fetchesBlocked && snapshot != null && snapshot.index() >= deliveredIndex) {
      loadSnapshot(snapshot);
      advanceCommitIndex(commitIndex);
      end.complete(true);
    }
  }

  private void takeSnapshot(Runnable onStored) {
    int index = deliveredIndex;
    applyThread.execute(() -> {
      var _ =
          listener
              .captureSnapshot(index)
              .thenAccept(writer ->
                  thread.execute(() -> {
                    storeSnapshot(index, writer);
                    onStored.run();
                  }));
    });
  }

  @Override
  public LogStatus getStatus() {
    return new LogStatus(
        disk.term,
        commitIndex,
        disk.tail.index,
        disk.snapshot == null ? 0 : disk.snapshot.index(),
        deliveredIndex - appliedIndex,
        disk.recovering ? "the disk is empty" : "",
        0,
        List.of());
  }

  private void storeSnapshot(int index, FileContent writer) {
    ByteString.Output output = ByteString.newOutput();
    try {
      writer.writeTo(output);
    } catch (IOException exception) {
      events.traceLine(() -> server + " abandons a snapshot: " + exception.getMessage());
      return;
    }
    if (disk.snapshot == null || index >= disk.snapshot.index()) {
      events.traceLine(() -> server + " stores a snapshot at index " + index);
      disk.snapshot = new StoredSnapshot(index, output.toByteString());
    }
  }

  private void loadSnapshot(StoredSnapshot snapshot) {
    events.traceLine(() -> server + " loads a snapshot at index " + snapshot.index());
    try {
      Runnable installation = listener.readSnapshot(snapshot.bytes().newInput());
      queuedSnapshotCount++;
      applyThread.execute(() -> {
        queuedSnapshotCount--;
        appliedIndex = snapshot.index();
        installation.run();
      });
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    suspended = false;
    deliveredIndex = snapshot.index();
    commitIndex = Math.max(commitIndex, deliveredIndex);
  }

  private void scheduleTimer() {
    events.scheduleAction(
        HEARTBEAT_NANOS + events.random.nextLong(MILLISECOND),
        () -> thread.deliverTask(this::handleTimer));
  }

  private void handleTimer() {
    scheduleTimer();
    if (!leading) {
      if (events.getNowNanos() >= electionDueNanos) {
        runElection(/* forced= */ false);
      }
      return;
    }
    acknowledgedNanos[server.id - 1] = events.getNowNanos();
    long quorumNanos = Arrays.stream(acknowledgedNanos).sorted().toArray()[matchIndexes.length / 2];
    if (events.getNowNanos() - quorumNanos > 2 * ELECTION_NANOS) {
      stepDown();
    } else {
      replicateEntries();
    }
  }

  private void postponeElection() {
    electionDueNanos =
        events.getNowNanos() + ELECTION_NANOS + events.random.nextLong(ELECTION_NANOS);
  }

  private boolean isReachable(Server other) {
    return other.isUp()
        && other.getLog().thread.isRunning()
        && !cluster.network.isBlocked(server.id, other.id)
        && !cluster.network.isBlocked(other.id, server.id)
        && cluster.network.completesRoundTrips(
            server.id, other.id, ELECTION_ROUND_TRIPS, MAX_ELECTION_NANOS);
  }

  private boolean supportsCandidate(LogRecord candidateTail, boolean forced) {
    boolean hasLeader = leading || events.getNowNanos() - leaderHeardNanos < ELECTION_NANOS;
    return !disk.recovering
        && stallCount == 0
        && !disk.tail.isNewerThan(candidateTail)
        && (forced || !hasLeader);
  }

  private void runElection(boolean forced) {
    postponeElection();
    if (leading || !supportsCandidate(disk.tail, forced)) {
      return;
    }
    List<ModelLog> voters =
        cluster.servers.stream()
            .filter(this::isReachable)
            .map(Server::getLog)
            .filter(log -> log.supportsCandidate(disk.tail, forced))
            .toList();
    if (voters.size() * 2 <= matchIndexes.length) {
      return;
    }
    long term = cluster.committedLog.allocateTerm();
    events.traceLine(() -> server + " is elected for term " + term);
    for (ModelLog voter : voters) {
      voter.adoptTerm(term);
      voter.postponeElection();
    }
    leading = true;
    Arrays.fill(matchIndexes, 0);
    Arrays.fill(acknowledgedNanos, events.getNowNanos());
    termStartIndex = disk.tail.index + 1;
    appendRecord(null);
  }

  private void adoptTerm(long term) {
    if (term > disk.term) {
      stepDown();
      disk.term = term;
    }
  }

  private void stepDown() {
    if (leading) {
      leading = false;
      postponeElection();
      long term = disk.term;
      applyThread.execute(() -> listener.onLeadershipLost(term));
    }
  }

  private void appendRecord(byte[] bytes) {
    disk.tail = new LogRecord(disk.tail, disk.term, bytes);
    matchIndexes[server.id - 1] = disk.tail.index;
    replicateEntries();
  }

  private void replicateEntries() {
    var append = new Append(this, disk.term, disk.tail, commitIndex, disk.snapshot);
    for (Server target : cluster.servers) {
      if (target.id != server.id) {
        sendTo(target, log -> log.handleAppend(append));
      }
    }
  }

  private void sendTo(Server target, Consumer<ModelLog> handler) {
    if (target.isUp()) {
      ModelLog log = target.getLog();
      cluster.network.sendDatagram(
          server.id, target.id, () -> log.thread.deliverTask(() -> handler.accept(log)));
    }
  }

  private void handleAppend(Append append) {
    if (append.term() < disk.term) {
      long term = disk.term;
      sendTo(append.sender().server, log -> log.adoptTerm(term));
      return;
    }
    adoptTerm(append.term());
    if (append.term() == replacedTerm && events.getNowNanos() < replacedUntilNanos) {
      return;
    }
    leaderHeardNanos = events.getNowNanos();
    postponeElection();
    if (stallCount > 0 || (disk.recovering && append.term() < cluster.committedLog.getLastTerm())) {
      return;
    }
    if (append.snapshot() != null
        && append.snapshot().index() > Math.max(disk.tail.index, deliveredIndex)) {
      installedSnapshotCount++;
      disk.snapshot = append.snapshot();
      loadSnapshot(append.snapshot());
    }
    // The leader's current tail covers every acknowledgement that the wiped disk had given.
    LogRecord tail = disk.recovering ? append.sender().disk.tail : append.tail();
    disk.recovering = false;
    boolean extended = tail.isNewerThan(disk.tail);
    if (extended) {
      disk.tail = tail;
    }
    if (extended || append.commitIndex() <= commitIndex) {
      int index = disk.tail.index;
      sendTo(
          append.sender().server,
          log -> log.handleAcknowledgement(server.id, append.term(), index));
    }
    advanceCommitIndex(append.commitIndex());
  }

  private void handleAcknowledgement(int serverId, long term, int index) {
    if (!leading || term != disk.term) {
      return;
    }
    acknowledgedNanos[serverId - 1] = events.getNowNanos();
    matchIndexes[serverId - 1] = Math.max(matchIndexes[serverId - 1], index);
    int matchCount = 0;
    for (int matchIndex : matchIndexes) {
      matchCount += matchIndex >= index ? 1 : 0;
    }
    if (index > commitIndex && index >= termStartIndex && matchCount * 2 > matchIndexes.length) {
      cluster.committedLog.commitRecords(disk.tail, index);
      advanceCommitIndex(index);
      replicateEntries();
    }
  }

  private void advanceCommitIndex(int index) {
    commitIndex = Math.max(commitIndex, index);
    while (!suspended && deliveredIndex < commitIndex) {
      LogRecord record = cluster.committedLog.getRecord(++deliveredIndex);
      if (record.bytes != null && skipsNextEntry) {
        skipsNextEntry = false;
      } else if (record.bytes != null) {
        applyThread.execute(() -> {
          appliedIndex = record.index;
          listener.onCommitted(record.index, record.bytes);
        });
      } else if (leading && record.term == disk.term) {
        applyThread.execute(() -> listener.onLeadershipAcquired(record.term, 0));
      }
    }
  }
}
