package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Member;
import dev.tiller.core.state.scrub.MutationCheck;
import dev.tiller.raft.Action.OperationFinished;
import dev.tiller.raft.Operation;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.log.driver.CommittedEntry;
import dev.tiller.server.log.driver.LogEnvironment.LogThread;
import dev.tiller.server.log.driver.RaftLog;
import dev.tiller.server.log.driver.RaftLogOptions;
import dev.tiller.server.log.driver.ReplicatedLog;
import dev.tiller.server.log.model.PeerFrame;
import dev.tiller.server.log.storage.MappedSnapshot;
import dev.tiller.server.log.storage.SnapshotContent;
import dev.tiller.server.node.ServerNode;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Stands between one process's {@link ServerNode} and its production {@link RaftLog}. It reports
 * what commits to the {@link CommittedLog}, and injects faults into the calls in both directions.
 */
final class ServerLog implements ReplicatedLog, ReplicatedLog.Listener {
  final RaftLog raftLog;

  private final Cluster cluster;
  private final Server server;
  private final ServerNode node;
  private final ServerProcess process;
  private final MutationCheck mutations = new MutationCheck();
  private final Consumer<Entry.Builder> entryChange;
  private long leadingTerm;
  private List<Member> members = List.of();

  /** The index of the last entry that was delivered, or 0 after a snapshot. */
  private long deliveredIndex;

  private int loadedSnapshotCount;
  private long diskIdleNanos;
  private boolean skipsNextEntry;
  private byte[] nextProposalReplacement;
  private byte[] uncommittedProposal;

  ServerLog(Cluster cluster, Server server, ServerProcess process, RaftLogOptions options) {
    this.cluster = cluster;
    this.server = server;
    this.process = process;
    node = process.node;
    entryChange = server.entryChange;
    raftLog = new RaftLog(options, process, this);
  }

  boolean isLeading() {
    return leadingTerm != 0 && leadingTerm >= getStatus().term();
  }

  List<Member> getMembers() {
    return members;
  }

  /** Counts the snapshot from the server's own disk too. */
  int getLoadedSnapshotCount() {
    return loadedSnapshotCount;
  }

  /** Blocks writes. Returns the action that ends the stall. */
  Runnable stallDisk() {
    return process.getThread(LogThread.WRITER).pauseThread();
  }

  /** Drops the entries that the leader sends, but not its heartbeats. Returns the undo. */
  Runnable withholdEntries() {
    return process.dropFrames(frame -> frame.getRaft().getAppendRequest().getEntriesCount() > 0);
  }

  /** Returns the action that lets fetched snapshots arrive again. */
  Runnable blockFetches() {
    return process.dropFrames(PeerFrame::hasSnapshotChunk);
  }

  /** The status reports the commit index only after a delay. */
  long getDeliveredIndex() {
    return deliveredIndex;
  }

  boolean hasUncommittedProposal() {
    return uncommittedProposal != null;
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
    uncommittedProposal = entry;
    if (cluster.events.drawPercent(server.proposalLossPercent)) {
      return;
    }
    byte[] bytes = nextProposalReplacement == null ? entry : nextProposalReplacement;
    nextProposalReplacement = null;
    if (server.diskBytesPerSecond == 0) {
      raftLog.proposeEntry(term, bytes);
    } else {
      long nowNanos = cluster.events.getNowNanos();
      diskIdleNanos =
          Math.max(diskIdleNanos, nowNanos) + bytes.length * SECOND / server.diskBytesPerSecond;
      cluster.events.scheduleAction(
          diskIdleNanos - nowNanos, () -> raftLog.proposeEntry(term, bytes));
    }
  }

  @Override
  public CompletableFuture<OperationFinished> submitOperation(long term, Operation operation) {
    return raftLog.submitOperation(term, operation);
  }

  @Override
  public void replaceLeader(long term) {
    raftLog.replaceLeader(term);
  }

  @Override
  public void rejectLeader(long term) {
    raftLog.rejectLeader(term);
  }

  @Override
  public void recordLeaderActivity(long term) {
    raftLog.recordLeaderActivity(term);
  }

  @Override
  public void setTimeouts(AdaptiveTimeouts timeouts) {
    raftLog.setTimeouts(timeouts);
  }

  @Override
  public void setCampaignOrder(List<Integer> serverIds) {
    raftLog.setCampaignOrder(serverIds);
  }

  @Override
  public void reportMissingEntries(String witness) {
    raftLog.reportMissingEntries(witness);
  }

  @Override
  public void requestSnapshot() {
    raftLog.requestSnapshot();
  }

  @Override
  public CompletableFuture<Boolean> fetchSnapshot(int serverId, long minIndex) {
    return raftLog.fetchSnapshot(serverId, minIndex);
  }

  @Override
  public void suspendDelivery() {
    raftLog.suspendDelivery();
  }

  @Override
  public long getIncarnation() {
    return raftLog.getIncarnation();
  }

  @Override
  public Peer findPeer(int serverId) {
    return raftLog.findPeer(serverId);
  }

  @Override
  public LogStatus getStatus() {
    return raftLog.getStatus();
  }

  @Override
  public void onCommitted(List<CommittedEntry> entries) {
    entries.forEach(entry -> recordDelivery(entry.index(), entry.bytes()));
    List<CommittedEntry> passed = entries.subList(skipsNextEntry ? 1 : 0, entries.size());
    skipsNextEntry = false;
    if (entryChange != null) {
      passed = passed.stream().map(this::changeEntry).toList();
    }
    // The committed log compares single entries on an undamaged state.
    if (passed.size() > 1 || cluster.logChecker.isDamageExpected()) {
      CommittedLog.compareAppliers(node.getAppliedState(), passed);
    }
    if (!passed.isEmpty()) {
      node.onCommitted(passed);
    }
    CommittedLog.requireNone(
        "a state that %s has published has changed".formatted(server),
        mutations.addState(node.getLocalState()));
  }

  private CommittedEntry changeEntry(CommittedEntry committed) {
    try {
      Entry.Builder entry = Entry.newBuilder().mergeFrom(committed.bytes());
      entryChange.accept(entry);
      return new CommittedEntry(committed.index(), entry.build().toByteArray());
    } catch (IOException _) {
      return committed;
    }
  }

  private void recordDelivery(long index, byte[] entry) {
    if (!server.hasLostHistory) {
      cluster.committedLog.recordCommit(server, deliveredIndex, index, entry);
    }
    deliveredIndex = index;
    if (Arrays.equals(entry, uncommittedProposal)) {
      uncommittedProposal = null;
    }
    process.getThread(LogThread.APPLY).countStep();
    process.getThread(LogThread.APPLY).chargeWork(cluster.costs.entryNanos());
  }

  @Override
  public void onBacklogged(long index, ByteString entry) {
    if (entryChange == null) {
      node.onBacklogged(index, entry);
    }
  }

  @Override
  public void onLeadershipAcquired(long term, long epoch) {
    cluster.committedLog.recordLeader(server, term);
    leadingTerm = term;
    node.onLeadershipAcquired(term, epoch);
  }

  @Override
  public void onLeadershipLost(long term) {
    cluster.events.traceLine(() -> server + " no longer leads term " + term);
    leadingTerm = 0;
    node.onLeadershipLost(term);
  }

  @Override
  public void onMembersChanged(List<Member> newMembers) {
    members = newMembers;
    node.onMembersChanged(newMembers);
  }

  @Override
  public CompletableFuture<SnapshotContent> captureSnapshot(long index) {
    cluster.events.traceLine(() -> server + " captures a snapshot at index " + index);
    return node.captureSnapshot(index);
  }

  @Override
  public SnapshotParser createSnapshotParser() {
    SnapshotParser parser = node.createSnapshotParser();
    return new SnapshotParser() {
      @Override
      public Runnable parseStoredSnapshot(MappedSnapshot stored) throws IOException {
        return recordLoad(parser.parseStoredSnapshot(stored));
      }

      private Runnable recordLoad(Runnable installation) {
        return () -> {
          cluster.events.traceLine(() -> server + " loads a snapshot");
          loadedSnapshotCount++;
          deliveredIndex = 0;
          installation.run();
        };
      }
    };
  }
}
