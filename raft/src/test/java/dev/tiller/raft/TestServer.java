package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Epoch;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.RaftMessage;
import java.util.List;
import java.util.function.Consumer;

/** One server directory, and the driver of the core that runs from it. */
final class TestServer {
  final Peer peer;
  final List<Peer> contacts;
  TestDisk disk = new TestDisk();
  RaftCore core;
  long diskMillis = 1;
  int featureLevel;
  long leadingTerm;
  long appliedIndex;
  String haltReason;
  int readCount;
  int fetchCount;

  private final TestCluster cluster;
  private long diskIdleMillis;
  private boolean isFetching;

  TestServer(TestCluster cluster, Peer peer, List<Peer> contacts) {
    this.cluster = cluster;
    this.peer = peer;
    this.contacts = contacts;
  }

  int getId() {
    return peer.getId();
  }

  boolean isRunning() {
    return core != null;
  }

  boolean isRecovered() {
    return isRunning() && getStatus().recovery() == null;
  }

  RaftStatus getStatus() {
    return core.getStatus();
  }

  TestServer start() {
    if (!isRunning()) {
      var options =
          new RaftOptions(peer, contacts, RaftOptions.Timing.DEFAULT, cluster.limits, featureLevel);
      core = new RaftCore(options, disk.openState(), cluster.random.split(), cluster.getNanos());
      appliedIndex = disk.snapshot.getPosition().getIndex();
      diskIdleMillis = 0;
      haltReason = null;
      isFetching = false;
      scheduleTick();
    }
    return this;
  }

  /** Loses the writes in progress, and closes no connection. */
  TestServer crash() {
    core = null;
    leadingTerm = 0;
    return this;
  }

  /** Ends the process, so that its peers see their connections close. */
  TestServer kill() {
    cluster.closeConnections(this);
    return crash();
  }

  TestServer reboot() {
    return restoreImage(disk);
  }

  TestServer wipe() {
    return restoreImage(new TestDisk());
  }

  /** Replaces the disk while the machine is off, so that no mark reveals the rollback. */
  TestServer restoreImage(TestDisk image) {
    crash();
    disk = image.copy();
    if (disk.status == DiskStatus.INTACT) {
      disk.status = DiskStatus.UNVERIFIED;
    }
    return this;
  }

  /** Does what {@code tiller cluster recover --survivors} does. */
  TestServer forceMembership(List<TestServer> survivors) {
    crash();
    List<Peer> peers = survivors.stream().map(server -> server.peer).toList();
    disk.hardState = RaftCore.forceMembership(disk.openState(), peers);
    disk.status = DiskStatus.UNVERIFIED;
    return this;
  }

  /** Takes a snapshot, and deletes the log up to {@code keptCount} entries before it. */
  void compactLog(int keptCount) {
    disk.snapshot = core.describeSnapshot(appliedIndex);
    long lastDeletedIndex = Math.min(appliedIndex - keptCount, getStatus().durableIndex());
    runInput(core -> {
      core.onSnapshotStored(disk.snapshot);
      core.compactLog(lastDeletedIndex);
    });
    disk.entries.headMap(lastDeletedIndex, true).clear();
  }

  /** Gives the core an input, and executes the resulting actions. */
  void runInput(Consumer<RaftCore> input) {
    RaftCore current = core;
    if (current != null) {
      current.advanceTime(cluster.getNanos());
      input.accept(current);
      for (Action action : current.pollActions(cluster.limits.maxMessageBytes())) {
        if (core == current) {
          executeAction(action);
        }
      }
    }
  }

  @Override
  public String toString() {
    return peer.getAddress() + "#" + peer.getIncarnation();
  }

  private void executeAction(Action action) {
    cluster.traceEvent(this, action);
    switch (action) {
      case Action.Send(RaftMessage message) -> cluster.sendMessage(this, message);
      case Action.Write write -> {
        diskIdleMillis = Math.max(diskIdleMillis, cluster.nowMillis + diskMillis);
        scheduleInput(
            diskIdleMillis - cluster.nowMillis,
            core -> {
              disk.executeWrite(write);
              core.onWriteCompleted(write);
            });
      }
      case Action.ReadEntries read -> {
        readCount++;
        scheduleInput(1, core -> core.onEntriesRead(read, disk.readEntries(read)));
      }
      case Action.FetchSnapshot(Peer leader, _) -> fetchSnapshot(leader);
      case Action.Apply(List<Entry> entries) -> {
        for (Entry entry : entries) {
          assertThat(entry.getIndex()).isEqualTo(++appliedIndex);
          cluster.checker.checkApplied(this, entry);
        }
      }
      case Action.LeadershipAcquired(long term, _) -> leadingTerm = term;
      case Action.LeadershipLost _ -> leadingTerm = 0;
      case Action.OperationFinished finished ->
          assertThat(cluster.results.put(finished.operationId(), finished)).isNull();
      case Action.Halt(String reason) -> {
        haltReason = reason;
        crash();
      }
    }
  }

  private void fetchSnapshot(Peer leader) {
    if (isFetching) {
      return;
    }
    isFetching = true;
    Epoch epoch = getStatus().epoch();
    scheduleInput(
        20,
        core -> {
          isFetching = false;
          TestServer source = cluster.findRunningServer(leader.getAddress());
          if (source == null
              || !cluster.isConnected(source, this)
              || !source.getStatus().epoch().equals(epoch)
              || source.disk.snapshot.getPosition().getIndex() <= appliedIndex) {
            return;
          }
          fetchCount++;
          disk.snapshot = source.disk.snapshot;
          assertThat(core.onSnapshotStored(disk.snapshot)).isTrue();
          appliedIndex = disk.snapshot.getPosition().getIndex();
        });
  }

  private void scheduleTick() {
    scheduleInput(RaftOptions.Timing.DEFAULT.getTickMillis(), _ -> scheduleTick());
  }

  private void scheduleInput(long delayMillis, Consumer<RaftCore> input) {
    RaftCore current = core;
    cluster.scheduleEvent(
        delayMillis,
        () -> {
          if (core == current) {
            runInput(input);
          }
        });
  }
}
