package dev.tiller.simulator;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Faults of the disks, within what docs/storage.md says that a cluster tolerates. Each method
 * returns the fault's undo.
 */
final class DiskFaults {
  private record Image(SimulatedDisk.Image disk, ByteString timeline) {}

  private final Cluster cluster;
  private final EventQueue events;
  private final Map<Server, List<Image>> images = new HashMap<>();

  /** The servers whose last loss of data was certain to be detected. */
  private final Set<Server> wipedServers = new HashSet<>();

  DiskFaults(Cluster cluster) {
    this.cluster = cluster;
    this.events = cluster.events;
  }

  void takeImage(Server server) {
    images
        .computeIfAbsent(server, _ -> new ArrayList<>())
        .add(new Image(server.disk.takeImage(), ByteString.copyFrom(server.timelineBytes)));
  }

  /** An image from before a cut belongs to another history. */
  boolean hasImage(Server server) {
    return images.containsKey(server) && !cluster.operator.hasCutHistory();
  }

  /** A loss that may go undetected is tolerated only alone. */
  boolean mayLoseData() {
    return hasRedundancy() && cluster.servers.stream().noneMatch(Server::isRecovering);
  }

  /** Five voters tolerate two empty disks, unless the voters are changing. */
  boolean mayWipe(boolean isMembershipFixed) {
    List<Server> recovering = cluster.servers.stream().filter(Server::isRecovering).toList();
    return mayLoseData()
        || (isMembershipFixed
            && hasRedundancy()
            && wipedServers.containsAll(recovering)
            && recovering.size() < (cluster.operator.countSettledVoters() - 1) / 2);
  }

  Runnable wipeDisk(Server server) {
    wipedServers.add(server);
    if (events.random.nextBoolean()) {
      server.losePower();
    }
    server.wipeDisk();
    return server::start;
  }

  /** Without a reboot, the mark reveals the rollback. */
  Runnable rollBack(Server server, boolean reboots) {
    wipedServers.remove(server);
    if (reboots) {
      server.losePower();
    }
    Image image = events.drawElement(images.get(server));
    server.restoreImage(image.disk(), image.timeline().toByteArray());
    return server::start;
  }

  /** A running server notices the damage when it reads that part, or when it next starts. */
  Runnable corruptFile(Server server) {
    wipedServers.remove(server);
    server.corruptFile();
    return () -> {
      if (events.random.nextBoolean()) {
        server.crashProcess(true);
        server.start();
      }
    };
  }

  /** Ends the process between two operations of some write, which a power loss then tears. */
  Runnable interruptWrite(Server server, boolean losesPower) {
    Runnable crash = losesPower ? server::losePower : () -> server.crashProcess(true);
    ServerProcess process = server.getProcess();
    server.disk.interruptOperation(1 + events.random.nextInt(1 << events.random.nextInt(7)), crash);
    return () -> {
      if (process.equals(server.getProcess())) {
        crash.run();
      }
      server.start();
    };
  }

  /** The operator may vouch for a disk that has indeed lost nothing. */
  Runnable reboot(Server server) {
    server.losePower();
    if (!server.isRecovering() && events.drawPercent(25)) {
      cluster.operator.trustDisk(server);
    }
    return server::start;
  }

  Runnable fillDisk(Server server) {
    server.disk.fullCount++;
    return () -> server.disk.fullCount--;
  }

  Runnable failSyncs(Server server, int percent) {
    server.disk.syncFailurePercent += percent;
    return () -> server.disk.syncFailurePercent -= percent;
  }

  /**
   * A replaced directory counts as lost for the rest of the run, and a forced recovery is in
   * progress until every survivor serves.
   */
  private boolean hasRedundancy() {
    return cluster.operator.countSettledVoters() >= 3
        && !cluster.operator.hasReplacedDirectory()
        && (!cluster.operator.hasCutHistory()
            || cluster.servers.stream().allMatch(Server::isServing));
  }
}
