package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Leases;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.simulator.TaskChecker.Run;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Forced recovery, restores and changes of the membership, with workers that keep running. */
class OperatorTest extends DirectedTest {
  /** The hold after a cut lasts this long. */
  @Override
  void configureCluster() {
    cluster.maxLeaseMillis = Leases.DEFAULT_LEASE_MILLIS;
  }

  @Test
  void jobOfALostHistoryStopsBeforeItsSuccessorStartsWithALargerToken() {
    startCluster(5, 2);
    List<Server> survivors = cluster.getFollowers().subList(0, 2);
    Runnable heal =
        faults.partitionServers(
            survivors.stream().map(server -> server.hostId).toList(), faults.getHostIds());
    executeOn(cluster.findLeader(), Jobs.putJob(createJobOn("w0")));
    awaitRunning("job", 1, 5 * SECOND);

    cluster.operator.forceRecovery(survivors);
    heal.run();
    Runnable reconnect = faults.isolateHost(cluster.machines.getFirst().hostId);
    assertThat(getJob("job")).isNull();
    execute(Jobs.putJob(createJobOn("w1")));
    cluster.runUntil("the second start", 60 * SECOND, () -> getRuns("job").size() == 2);
    reconnect.run();

    Run lost = getRuns("job").getFirst();
    Run successor = getRuns("job").getLast();
    assertThat(lost.stopNanos).isPositive().isLessThan(successor.startNanos);
    assertThat(successor.launch.getTaskId()).isGreaterThan(lost.launch.getTaskId());
  }

  @Test
  void formerMajorityRefusesToServeAndNamesASurvivor() {
    startCluster(5, 2);
    List<Server> formerServers = List.copyOf(cluster.servers.subList(0, 3));
    cluster.operator.forceRecovery(List.copyOf(cluster.servers.subList(3, 5)));
    cluster.runFor(10 * SECOND);

    formerServers.forEach(Server::reviveMachine);
    cluster.runFor(10 * SECOND);

    for (Server server : formerServers) {
      assertThat(server.getNode().getStatus().unavailableReason())
          .containsPattern("server [45] has continued without this server")
          .contains("--keep-epoch");
      server.destroyMachine();
    }
  }

  @Test
  void workersFindTheOnlySurvivorAlthoughTheirConnectionsToItAreHalfOpen() {
    startCluster(3, 8);
    Server survivor = getFollower();
    List<Integer> lostIds =
        cluster.servers.stream()
            .filter(server -> !server.equals(survivor))
            .map(server -> server.hostId)
            .toList();
    faults.partitionServers(lostIds, faults.getHostIds());
    cluster.runFor(10 * SECOND);
    survivor.losePower();

    cluster.operator.forceRecovery(List.of(survivor));
    cluster.runUntil(
        "every worker connects",
        30 * SECOND,
        () -> survivor.isUp() && survivor.getProcess().sockets.size() == 8);
  }

  @Test
  void restoredClusterRunsTheJobsOfItsBackupOnly() {
    startCluster(3, 2);
    runJob(Jobs.createService("kept", 2));
    long backupIndex = cluster.committedLog.getLastIndex();
    runJob(Jobs.createService("lost", 2));

    cluster.operator.restoreBackup(backupIndex);
    cluster.runUntilSettled();
    assertThat(getRunning("kept")).hasSize(2);
    assertThat(getRunning("lost")).isEmpty();
  }

  @Test
  void everyServerIsReplacedWithoutStoppingATask() {
    startCluster(3, 3);
    runJob(Jobs.createService("service", 6));
    requireAllLeases();
    for (Server founder : List.copyOf(cluster.servers)) {
      cluster.operator.addServer(0, true);
      cluster.runUntilSettled();
      cluster.operator.removeServer(founder);
      cluster.runUntilSettled();
      founder.destroyMachine();
    }
    cluster.runFor(30 * SECOND);

    assertThat(getRuns("service")).hasSize(6).allMatch(Run::isRunning);
  }

  @Test
  void workersLeaveRemovedServersThatDisagreeOnTheMembers() {
    startCluster(3, 24);
    cluster.operator.addServer(0, true);
    Server added = cluster.operator.addServer(0, true);
    cluster.runUntilSettled();
    List<Runnable> resumptions = cluster.machines.stream().map(Machine::pauseAgent).toList();
    for (Server server : List.of(cluster.getServer(1), cluster.getServer(3), added)) {
      cluster.operator.removeServer(server);
      cluster.runFor(SECOND);
    }
    resumptions.forEach(Runnable::run);

    cluster.runUntil(
        "every worker has a member as its primary",
        60 * SECOND,
        () ->
            cluster.machines.stream()
                .map(machine -> machine.getAgent().getPrimaryServerId())
                .allMatch(id -> id == 2 || id == 10));
  }

  @Test
  void addedServerStartsWithALogThatStillNamesThePreviousOwnerOfItsId() {
    startCluster(4, 2);
    Server removed = getFollower();
    SimulatedDisk.Image logPrefix = removed.disk.takeImage();
    cluster.operator.removeServer(removed);
    cluster.runUntilSettled();
    Server added = cluster.operator.addServer(removed.id, true);
    added.restoreImage(logPrefix, new byte[0]);
    // A server that has received this log from the leader has written its own metadata.
    added.runOffline(options -> {
      try (DataDirectory storage = DataDirectory.open(options)) {
        storage.setIncarnation(added.peer.getIncarnation());
        storage.saveHardState(storage.readStoredState().hardState());
      }
    });
    added.start();

    cluster.runUntil("the added server serves", 10 * SECOND, added::isServing);
  }

  @Test
  void newDirectoryBecomesAVoterWithoutAddServer() {
    startCluster(3, 2);
    cluster.operator.replaceDirectory(getFollower());
    cluster.runUntilSettled();
    cluster.runFor(SECOND);

    Server leader = cluster.findLeader();
    leader.crashProcess(true);
    awaitOtherLeader(leader, SECOND);
    leader.start();
  }

  private static JobSpec.Builder createJobOn(String workerName) {
    return Jobs.addConstraint(
        Jobs.createService("job", 1), "name", Constraint.Operator.EQUAL, workerName);
  }
}
