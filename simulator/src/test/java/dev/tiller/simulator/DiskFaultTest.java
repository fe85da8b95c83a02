package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.raft.DiskStatus;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Position;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.server.log.storage.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The production storage and recovery, on disks that lose power, roll back, fill up and rot. */
class DiskFaultTest extends DirectedTest {
  @BeforeEach
  void start() {
    startCluster(3, 2);
  }

  @Test
  void acknowledgedWritesSurvivePowerLossesOfAllServers() {
    for (int round = 0; round < 12; round++) {
      execute(Jobs.putJob(Jobs.createService("job-" + round, 0)));
      cluster.servers.forEach(Server::losePower);
      cluster.servers.forEach(Server::start);
    }
    cluster.runUntilSettled();

    assertThat(cluster.findLeader().getNode().getLocalState().findJob("job-11")).isNotNull();
  }

  @Test
  void copiedFileWhoseFirstSyncFailsIsDurableOnceTheDirectoryHasOpened() {
    Server server = getFollower();
    for (int round = 0; round < 20; round++) {
      server.losePower();
      server.disk.copyFilesWithoutSync();
      server.disk.syncFailurePercent = 50;
      server.runOffline(options -> {
        try {
          DataDirectory.open(options).close();
        } catch (IOException e) {
          server.disk.syncFailurePercent = 0;
          DataDirectory.open(options).close();
        }
      });
      server.disk.syncFailurePercent = 0;

      server.losePower();

      server.runOffline(options -> {
        try (DataDirectory storage = DataDirectory.open(options)) {
          assertThat(storage.getDamage()).isEmpty();
        }
      });
    }
    server.start();
  }

  @Test
  void directoriesThatWereCopiedWithoutASyncSurviveAPowerLoss() {
    for (Server server : cluster.servers) {
      server.crashProcess(true);
      server.disk.copyFilesWithoutSync();
      server.start();
    }
    execute(Jobs.putJob(Jobs.createService("acknowledged", 0)));

    cluster.servers.forEach(Server::losePower);
    cluster.servers.forEach(Server::start);
    cluster.runUntilSettled();

    assertThat(cluster.findLeader().getNode().getLocalState().findJob("acknowledged")).isNotNull();
  }

  @Test
  void termSurvivesAPowerLoss() {
    for (int round = 0; round < 8; round++) {
      changeLeader();
      cluster.runUntilSettled();
      Server server = getFollower();
      long term = server.getLog().getStatus().term();
      server.losePower();
      server.runOffline(options -> {
        try (DataDirectory storage = DataDirectory.open(options)) {
          assertThat(storage.readStoredState().hardState().getTerm()).isEqualTo(term);
        }
      });
      server.start();
      cluster.runUntilSettled();
    }
  }

  @Test
  void powerLossAtAnyStepOfAWriteIsNoDamage() {
    for (int operationCount = 1; operationCount < 30; operationCount++) {
      Server server = getFollower();
      server.disk.interruptOperation(operationCount, server::losePower);
      server.getLog().requestSnapshot();
      cluster.runUntil("the power loss", 20 * SECOND, () -> !server.isUp());
      server.runOffline(options -> {
        try (DataDirectory storage = DataDirectory.open(options)) {
          assertThat(storage.getDamage()).isEmpty();
        }
      });
      server.start();
      cluster.runUntilSettled();
    }
  }

  @ParameterizedTest(name = "reboots={0}")
  @ValueSource(booleans = {false, true})
  void rolledBackServerElectsNoOneWhileTheOtherHolderIsCutOff(boolean reboots) {
    Server leader = cluster.findLeader();
    Server holder = cluster.getFollowers().getFirst();
    SimulatedDisk.Image image = leader.disk.takeImage();
    Runnable reconnectStale = faults.isolateHost(cluster.getFollowers().getLast().hostId);
    executeOn(leader, Jobs.putJob(Jobs.createService("acknowledged", 1)));

    Runnable reconnectHolder = faults.isolateHost(holder.hostId);
    reconnectStale.run();
    if (reboots) {
      leader.losePower();
    }
    leader.restoreImage(image, new byte[0]);
    leader.start();
    cluster.runFor(8 * SECOND);
    assertThat(cluster.findLeader()).isNull();
    // The damage is stored, so a restart does not clear it.
    leader.crashProcess(true);
    leader.start();
    cluster.runFor(8 * SECOND);
    assertThat(cluster.findLeader()).isNull();
    reconnectHolder.run();
  }

  @Test
  void markRevealsTheLossOfAVoteAlone() {
    Server server = getFollower();
    SimulatedDisk.Image image = server.disk.takeImage();
    server.runOffline(options -> {
      try (DataDirectory storage = DataDirectory.open(options)) {
        storage.saveHardState(storage.readStoredState().hardState().toBuilder().setTerm(9).build());
      }
    });
    server.restoreImage(image, new byte[0]);

    assertDamaged(server);
  }

  @Test
  void corruptionBeforeTheLastBatchIsNoTornTail() throws IOException {
    Server server = getFollower();
    server.losePower();
    Disk disk = server.disk.mount();
    String segment =
        disk.listFiles().stream().filter(name -> name.endsWith(".log")).findFirst().orElseThrow();
    disk.openFile(segment)
        .writeBytes(200, ByteBuffer.wrap("corruption".getBytes(StandardCharsets.UTF_8)));

    assertDamaged(server);
  }

  @Test
  void entryWhoseSyncFailedIsDurableOnceAServerWithoutAMarkHasOpenedIt() {
    Server server = getFollower();
    server.losePower();
    List<Position> lastPositions = new ArrayList<>();
    server.runOffline(options -> {
      try (DataDirectory storage = DataDirectory.open(options)) {
        Position last = storage.getLog().getLastPosition();
        Entry entry =
            Entry.newBuilder().setTerm(last.getTerm()).setIndex(last.getIndex() + 1).build();
        storage.getLog().checkWritable();
        server.disk.syncFailurePercent = 100;
        assertThatThrownBy(() -> storage.getLog().appendEntries(List.of(entry)))
            .isInstanceOf(IOException.class);
        server.disk.syncFailurePercent = 0;
      }
    });
    for (int count = 0; count < 2; count++) {
      server.runOffline(options -> {
        try (DataDirectory storage = DataDirectory.open(options)) {
          lastPositions.add(storage.getLog().getLastPosition());
        }
      });
      server.losePower();
    }

    assertThat(lastPositions.getLast()).isEqualTo(lastPositions.getFirst());
    // The leader never wrote that entry.
    server.wipeDisk();
    server.start();
  }

  @Test
  void leaderWithAFullDiskLeavesServiceAndReturns() {
    Server leader = cluster.findLeader();
    leader.disk.fullCount++;
    for (int count = 0; leader.isServing(); count++) {
      assertThat(count).isLessThan(2_000);
      execute(Jobs.putJob(Jobs.createService("job-" + count, 0)));
    }
    runJobOnOthers("during");

    leader.disk.fullCount--;
  }

  private void runJobOnOthers(String name) {
    execute(Jobs.putJob(Jobs.createService(name, 1)));
    awaitRunning(name, 1, 5 * SECOND);
  }

  private static void assertDamaged(Server server) {
    server.runOffline(options -> {
      try (DataDirectory storage = DataDirectory.open(options)) {
        assertThat(storage.getStatus()).isEqualTo(DiskStatus.DAMAGED);
      }
    });
    server.start();
  }
}
