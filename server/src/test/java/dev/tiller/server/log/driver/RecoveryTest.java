package dev.tiller.server.log.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.server.log.driver.TestCluster.Server;
import dev.tiller.server.log.storage.DiskHook;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tests mostly wait, to show that no leader is elected, so they run concurrently. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryTest {
  @TempDir Path directory;

  enum DiskFault {
    EMPTY,
    OLD,
    OLD_AFTER_REBOOT,
    TORN,
    CORRUPT_LOG,
    CORRUPT_METADATA;

    void injectFault(Server server) throws IOException {
      switch (this) {
        case EMPTY -> server.wipeDisk();
        case OLD -> server.rollBackDisk();
        case OLD_AFTER_REBOOT -> {
          server.rollBackDisk();
          server.loseVolatileStorage();
        }
        case TORN -> {
          // A conflict after an election seals a segment, so the entries need not be in the first.
          for (Path segment : server.listFiles(".log")) {
            try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
              channel.truncate(2_000);
            }
          }
        }
        case CORRUPT_LOG -> {
          flipByte(server.listFiles(".log").getFirst(), 50);
          server.loseVolatileStorage();
        }
        case CORRUPT_METADATA -> flipByte(server.listFiles("metadata").getFirst(), 14);
      }
    }
  }

  static void flipByte(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }

  /** Without recovery, the faulty server and the two stale ones elect a leader and lose entries. */
  @ParameterizedTest
  @EnumSource
  void faultyServerDoesNotVoteWhileTheUpToDateServersAreUnreachable(DiskFault fault)
      throws Exception {
    try (var cluster = TestCluster.start(directory, 5)) {
      cluster.assertConverged();
      Server leader = cluster.awaitLeader();
      List<Server> followers = cluster.getServersExcept(leader);
      Server faulty = followers.get(0);
      List<Server> upToDate = List.of(leader, followers.get(1));
      List<Server> stale = followers.subList(2, 4);
      faulty.saveDisk();
      cluster.stopServers(stale);
      cluster.commitValues(100, 100);

      cluster.isolateServers(upToDate);
      faulty.stop();
      fault.injectFault(faulty);
      faulty.start();
      cluster.startServers(stale);

      cluster.assertNoLeader();
      cluster.waitUntil("the reason", () -> faulty.getRecoveryDetail().contains("needs 1 more"));
      cluster.healNetwork();
      cluster.assertConverged();
    }
  }

  /** The witness lacks the entries too, so the two would elect a leader without them. */
  @ParameterizedTest(name = "the witness restarts: {0}")
  @ValueSource(booleans = {false, true})
  void serverRestoredWithItsMemoryExitsAndThenRecovers(boolean restartsWitness) throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.assertConverged();
      Server restored = cluster.getServers().get(0);
      Server holder = cluster.getServers().get(1);
      Server witness = cluster.getServers().get(2);
      restored.stop();
      restored.saveMachine();
      holder.stop();
      restored.start();
      cluster.assertConverged(List.of(restored, witness));
      cluster.isolateServers(List.of(witness));
      holder.start();
      cluster.commitValues(10);
      cluster.stopServers(List.of(restored, holder));
      if (restartsWitness) {
        witness.stop();
        witness.start();
      }
      cluster.healNetwork();

      restored.restoreMachine();
      restored.start();
      List<String> failures = restored.listener.contractViolations;
      cluster.waitUntil("the exit", () -> !failures.isEmpty());
      assertThat(failures).singleElement().asString().contains("server 3 has seen a later state");
      failures.clear();

      restored.stop();
      restored.start();
      cluster.waitUntil("the reason", () -> restored.getRecoveryDetail().contains("needs 1 more"));
      cluster.assertNoLeader();
      holder.start();
      cluster.assertConverged();
    }
  }

  @Test
  void recoveredServerSupportsNoLogBelowItsFloor() throws Exception {
    try (var cluster = TestCluster.start(directory, 5)) {
      cluster.assertConverged();
      Server leader = cluster.awaitLeader();
      List<Server> followers = cluster.getServersExcept(leader);
      Server wiped = followers.get(0);
      List<Server> stale = followers.subList(2, 4);
      cluster.stopServers(stale);
      cluster.commitValues(100);

      cluster.stopServers(cluster.getServers());
      wiped.wipeDisk();

      // The other holders answer queries, but cannot complete their own recovery and send entries.
      for (Server holder : List.of(leader, followers.get(1))) {
        holder.loseVolatileStorage();
        cluster.cutLink(holder, stale.get(0));
      }
      cluster.startServers(cluster.getServers());
      cluster.waitUntil("recovery", () -> wiped.getRecoveryDetail().contains("send it the log"));

      cluster.assertNoLeader();
      cluster.healNetwork();
      cluster.assertConverged();
    }
  }

  @Test
  void wipedFollowerRecoversWithoutAnElection() throws Exception {
    try (var cluster = TestCluster.start(directory, 5)) {
      cluster.assertConverged();
      Server leader = cluster.awaitLeader();
      long term = leader.listener.leaderTerm;
      Server wiped = cluster.getServersExcept(leader).getFirst();

      wiped.stop();
      wiped.wipeDisk();
      wiped.start();

      cluster.assertConverged();
      assertThat(leader.listener.leaderTerm).isEqualTo(term);
    }
  }

  @Test
  void wipedFollowerCatchesUpFromALeaderWhoseSnapshotIsOlderThanItsOwn() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      Server leader = cluster.awaitLeader();
      Server wiped = cluster.getServersExcept(leader).getFirst();
      Server successor = cluster.getServersExcept(leader).getLast();
      // The second snapshot of each deletes the start of its log.
      for (Server server : List.of(successor, successor, leader, leader)) {
        cluster.commitValues(300);
        cluster.assertConverged();
        server.takeSnapshot();
      }
      cluster.commitValues(10);
      wiped.stop();
      wiped.wipeDisk();
      var loadStarted = new CompletableFuture<Boolean>();
      var loadAllowed = new CompletableFuture<Boolean>();
      var listener = new RecordingListener();
      listener.beforeLoad =
          () -> {
            loadStarted.complete(true);
            loadAllowed.join();
          };

      try {
        wiped.start(listener);
        cluster.waitUntil("the load of the leader's snapshot", loadStarted::isDone);
        cluster.waitUntil(
            "a change of leader",
            () -> {
              var _ = leader.log.transferLeadership(successor.getId());
              return successor.listener.leaderTerm != 0;
            });
        cluster.commitValues(100);
      } finally {
        loadAllowed.complete(true);
      }

      cluster.assertConverged();
    }
  }

  @Test
  void intactMajorityRestartsWithoutTheOthers() throws Exception {
    try (var cluster = TestCluster.start(directory, 5)) {
      cluster.commitValues(100);
      cluster.stopServers(cluster.getServers());

      List<Server> majority = cluster.getServers().subList(2, 5);
      cluster.startServers(majority);

      cluster.assertConverged(majority);
    }
  }

  @Test
  void clusterRecoversFromAPowerLossWithOneServerRolledBack() throws Exception {
    try (var cluster = TestCluster.start(directory, 5)) {
      cluster.assertConverged();
      Server rolledBack = cluster.awaitLeader();
      rolledBack.saveDisk();
      cluster.stopServers(cluster.getServersExcept(rolledBack).subList(0, 2));
      cluster.commitValues(100);
      cutPower(cluster);
      rolledBack.rollBackDisk();

      cluster.startServers(cluster.getServers());

      cluster.assertConverged();
    }
  }

  @Test
  void tooFewServersAfterAPowerLossWaitForTheOperator() throws Exception {
    try (var cluster = TestCluster.start(directory, 5)) {
      cluster.assertConverged();
      Server leader = cluster.awaitLeader();
      List<Server> stale = cluster.getServersExcept(leader).subList(0, 2);
      cluster.stopServers(stale);
      cluster.commitValues(100);
      cutPower(cluster);
      List<Server> survivors = List.of(stale.get(0), stale.get(1), leader);
      cluster.startServers(survivors);
      cluster.assertNoLeader();
      cluster.waitUntil("the advice", () -> leader.getRecoveryDetail().contains("cluster recover"));

      cluster.stopServers(survivors);
      for (Server survivor : survivors) {
        forceMembers(survivor, survivors);
      }
      cluster.startServers(stale);
      cluster.assertNoLeader();
      leader.start();

      cluster.assertConverged(survivors);
      for (Server survivor : survivors) {
        assertThat(survivor.listener.members).isEqualTo(TestCluster.toMembers(survivors));
      }
      Server replacement = cluster.getServersExcept(survivors.toArray(Server[]::new)).getFirst();
      replacement.wipeDisk();
      replacement.start();
      List<Server> grown = List.of(stale.get(0), stale.get(1), leader, replacement);
      cluster.addMember(replacement, true);
      cluster.stopServers(grown);
      cluster.startServers(grown);
      cluster.assertConverged(grown);
      assertThat(leader.listener.members).isEqualTo(TestCluster.toMembers(grown));
    }
  }

  @Test
  void wipedClusterNeverStartsAgainEvenWithItsOldTokens() throws Exception {
    try (var cluster = new TestCluster(directory, 3, TestCluster.MANUAL_COMPACTION)) {
      Server first = cluster.getServers().getFirst();
      byte[] token = Files.readAllBytes(first.tokenFile);
      for (Server server : cluster.getServers()) {
        Files.write(server.tokenFile, token);
      }
      cluster.startServers(cluster.getServers());
      cluster.commitValues(1);
      cluster.stopServers(cluster.getServers());
      for (Server server : cluster.getServers()) {
        server.wipeDisk();
        Files.write(server.tokenFile, token);
      }

      cluster.startServers(cluster.getServers());

      cluster.assertNoLeader();
      assertThat(first.getRecoveryDetail()).contains("empty");
    }
  }

  @Test
  void singleServerNeedsNoPeersUnlessItIsDamaged() throws Exception {
    try (var cluster = TestCluster.start(directory, 1)) {
      Server server = cluster.awaitLeader();
      cluster.commitValues(10);
      cutPower(cluster);
      server.start();
      cluster.assertConverged();

      server.stop();
      DiskFault.CORRUPT_METADATA.injectFault(server);
      server.start();
      cluster.waitUntil("the reason", () -> server.getRecoveryDetail().contains("has no peer"));

      server.stop();
      forceMembers(server, List.of(server));
      server.start();
      cluster.assertConverged();
    }
  }

  /** Row 24 of the failure reports: a server could not start again after its disk had filled. */
  @Test
  void serverWithAFullDiskAcknowledgesNothingAndRejoins() throws Exception {
    DiskHook fullDisk =
        _ -> {
          throw new IOException("No space left on device");
        };
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.assertConverged();
      Server full = cluster.awaitLeader();
      full.diskHook = fullDisk;
      full.log.requestSnapshot();
      cluster.waitUntil("the snapshot attempt", () -> full.listener.captureCount.get() > 0);
      cluster.proposeValue(full, 8);
      cluster.waitUntil("the failure", () -> full.getRecoveryDetail().contains("No space left"));
      cluster.commitValues(100);

      full.stop();
      full.start();
      Server leader = cluster.awaitLeader();
      Server third = cluster.getServersExcept(full, leader).getFirst();
      third.stop();
      assertThat(cluster.tryCommitValues(1, 8)).isFalse();

      full.diskHook = DiskHook.NONE;
      cluster.assertConverged(List.of(full, leader));
      cluster.waitUntil("no temporary file", () -> full.listFiles(".tmp").isEmpty());
    }
  }

  @Test
  void restoredClusterStartsFromTheSeededSnapshot() throws Exception {
    List<Long> backup = List.of(-2L, -1L);
    try (var cluster = new TestCluster(directory, 3, TestCluster.MANUAL_COMPACTION)) {
      for (Server server : cluster.getServers()) {
        server.wipeDisk();
        server.seedSnapshot(backup);
      }
      Server wiped = cluster.getServers().getFirst();
      assertThatThrownBy(() -> wiped.seedSnapshot(backup)).hasMessageContaining("already holds");
      cluster.startServers(cluster.getServers());
      cluster.commitValues(1);
      wiped.stop();
      wiped.wipeDisk();
      wiped.start();

      cluster.assertConverged();
      assertThat(wiped.listener.getValues()).startsWith(-2L, -1L);
    }
  }

  @Test
  void directoryOfAnotherServerIsRefused() throws Exception {
    try (var cluster = TestCluster.start(directory, 2)) {
      cluster.assertConverged();
      cluster.stopServers(cluster.getServers());
      Server first = cluster.getServers().getFirst();
      Server second = cluster.getServers().getLast();
      second.wipeDisk();
      Files.copy(first.dataDirectory.resolve("metadata"), second.dataDirectory.resolve("metadata"));

      assertThatThrownBy(second::start).hasMessageContaining("belongs to server 1");
    }
  }

  private static void cutPower(TestCluster cluster) throws IOException {
    cluster.stopServers(cluster.getServers());
    for (Server server : cluster.getServers()) {
      server.loseVolatileStorage();
    }
  }

  private static void forceMembers(Server server, List<Server> survivors) throws IOException {
    RaftAdmin.forceMembers(server.getStorageOptions(), TestCluster.toMembers(survivors));
  }
}
