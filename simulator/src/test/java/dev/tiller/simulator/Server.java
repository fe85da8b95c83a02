package dev.tiller.simulator;

import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Member;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.raft.StoredState;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.log.driver.Peers;
import dev.tiller.server.log.driver.RaftAdmin;
import dev.tiller.server.log.driver.RaftLogOptions;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.server.log.storage.DiskHook;
import dev.tiller.server.node.ServerNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A server directory on its machine: an identity, a disk, and at most one process. */
final class Server {
  /** Collects the deliveries of the selected messages, instead of sending them. */
  record MessageDelay(Predicate<PeerMessage> selector, List<Runnable> deliveries) {}

  final int id;

  /** Names the machine in the {@link Network}. It equals {@link #id} for a founding server. */
  final int hostId;

  final Peer peer;
  final Clock clock;
  final SimulatedDisk disk;

  /** Each filter changes a message, or drops it by returning null. */
  final List<UnaryOperator<PeerMessage>> outboundFilters = new ArrayList<>();

  final List<UnaryOperator<PeerMessage>> inboundFilters = new ArrayList<>();
  final List<MessageDelay> messageDelays = new ArrayList<>();
  DoubleSupplier replicaSlowdown = () -> 1;
  int proposalLossPercent;

  /** Unless null, changes each committed entry that this server's later processes apply. */
  Consumer<Entry.Builder> entryChange;

  boolean isVoter;

  /** Takes effect at the next start. */
  long heapBytes = 4L << 30;

  /** Limits the rate of the proposals that this server writes as leader; 0 is unlimited. */
  long diskBytesPerSecond;

  byte[] timelineBytes = {};

  /** The cluster has continued from a cut history without this server. */
  boolean hasLostHistory;

  private final Cluster cluster;
  private final EventQueue events;
  private Membership contacts;
  private ServerProcess process;
  private boolean isDestroyed;

  /** The running process may not have noticed that a file is corrupt. */
  boolean hasLatentDamage;

  /** The mark's creation count at the last loss of data. */
  private int lossMarkCount;

  /** Does what {@code tiller cluster init-server} does. */
  Server(Cluster cluster, int id, int hostId, boolean isVoter) {
    this.cluster = cluster;
    this.events = cluster.events;
    this.id = id;
    this.hostId = hostId;
    this.isVoter = isVoter;
    peer = Peers.toPeer(getMember(), events.random.nextLong(1, Long.MAX_VALUE));
    clock = new Clock(events, cluster.options.wallOriginMillis());
    disk = new SimulatedDisk(events, clock);
    contacts = Peers.toMembership(cluster.listMembers(), _ -> 0);
  }

  /** A worker's connection finds its server by the port. */
  Member getMember() {
    return Member.newBuilder()
        .setId(id)
        .setHost("server")
        .setWorkerPort(hostId)
        .setVoter(isVoter)
        .build();
  }

  /** Does what {@code tiller cluster init} does for each founder, and copies the result here. */
  void seedDirectory(Membership founders, ClusterState state) {
    contacts = founders;
    runOffline(options ->
        RaftAdmin.seedSnapshot(
            options, founders, new Snapshot(state, StoredState.FOUNDING_INDEX)::writeTo));
    disk.copyFilesWithoutSync();
    disk.tokenHash = peer.getIncarnation();
  }

  /** A command on the files of a stopped server. */
  interface OfflineCommand {
    void run(DataDirectory.Options options) throws IOException;
  }

  void runOffline(OfflineCommand command) {
    crashProcess(true);
    try {
      command.run(
          new DataDirectory.Options(
              disk.mount(),
              id,
              DiskHook.NONE,
              cluster.segmentBytes,
              new Random(events.random.nextLong()),
              Runnable::run));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Has no effect on a destroyed machine. */
  void start() {
    if (process == null && !isDestroyed) {
      events.traceLine(() -> this + " starts");
      if (hasLatentDamage) {
        hasLatentDamage = false;
        recordDataLoss();
      }
      process =
          new ServerProcess(
              cluster,
              this,
              new RaftLogOptions(
                  peer,
                  contacts,
                  disk.mount(),
                  DiskHook.NONE,
                  cluster.segmentBytes,
                  cluster.compaction,
                  cluster.raftLimits,
                  new Random(events.random.nextLong())));
      process.start();
    }
  }

  /** Keeps the page cache and the mark. The peers notice only if {@code resetsConnections}. */
  void crashProcess(boolean resetsConnections) {
    if (process == null) {
      return;
    }
    events.traceLine(() -> this + " crashes");
    process.getAllThreads().forEach(SimulatedThread::killThread);
    disk.unmount();
    if (resetsConnections) {
      process.sockets.forEach(WorkerSocket::resetConnection);
      process.clientSockets.forEach(ClientSocket::resetConnection);
      cluster.listAllServers().forEach(this::closeConnection);
    }
    process = null;
  }

  void destroyMachine() {
    crashProcess(false);
    isDestroyed = true;
  }

  void reviveMachine() {
    isDestroyed = false;
    start();
  }

  void losePower() {
    crashProcess(false);
    events.traceLine(() -> this + " loses power");
    disk.losePower();
  }

  void wipeDisk() {
    crashProcess(true);
    restoreImage(SimulatedDisk.Image.EMPTY, new byte[0]);
  }

  void restoreImage(SimulatedDisk.Image image, byte[] imageTimelineBytes) {
    crashProcess(true);
    disk.restoreImage(image);
    disk.copyFilesWithoutSync();
    timelineBytes = imageTimelineBytes;
    recordDataLoss();
  }

  void corruptFile() {
    if (disk.corruptFile()) {
      cluster.logChecker.expectReload(id);
    }
    hasLatentDamage = true;
  }

  void recordDataLoss() {
    lossMarkCount = disk.getMarkCreationCount();
  }

  /** Returns whether the disk is new or has lost data, and no recovery has completed since. */
  boolean isRecovering() {
    return hasLatentDamage || lossMarkCount == disk.getMarkCreationCount();
  }

  boolean isUp() {
    return process != null;
  }

  boolean isServing() {
    return isUp() && getNode().getStatus().isServing();
  }

  ServerProcess getProcess() {
    return process;
  }

  ServerNode getNode() {
    return process.node;
  }

  ServerLog getLog() {
    return process.log;
  }

  SimulatedThread getThread(Component component) {
    return process.getThread(component);
  }

  @Override
  public String toString() {
    return "server " + id + (hostId == id ? "" : "@" + hostId);
  }

  private void closeConnection(Server other) {
    ServerProcess receiver = other.process;
    if (receiver != null && !equals(other)) {
      cluster.network.sendDatagram(
          hostId,
          other.hostId,
          () -> receiver.ioThread.deliverTask(() -> receiver.handleDisconnection(peer)));
    }
  }
}
