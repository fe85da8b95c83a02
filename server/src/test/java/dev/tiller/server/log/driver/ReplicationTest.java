package dev.tiller.server.log.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.raft.Operation.Outcome;
import dev.tiller.server.log.driver.TestCluster.Server;
import dev.tiller.server.log.storage.DiskHook;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicationTest {
  @TempDir Path directory;

  @Test
  void fiveServersApplyTheSameEntriesInProposalOrder() throws Exception {
    try (var cluster = TestCluster.start(directory, 5)) {
      cluster.commitValues(2_000);
      cluster.commitValues(10, 1 << 20);

      cluster.assertConverged();
      for (Server server : cluster.getServers()) {
        assertThat(server.listener.getValues()).hasSizeGreaterThan(2_010).isSorted();
        assertThat(server.listener.members).isEqualTo(TestCluster.toMembers(cluster.getServers()));
        assertThat(server.tokenFile).doesNotExist();
      }
    }
  }

  @Test
  void proposalsOfAnotherTermOrOfExcessiveSizeAreRefused() throws Exception {
    try (var cluster = TestCluster.start(directory, 1)) {
      Server leader = cluster.awaitLeader();
      long term = leader.listener.leaderTerm;

      leader.log.proposeEntry(term + 1, ByteBuffer.allocate(8).putLong(-1).array());
      assertThatThrownBy(() -> leader.log.proposeEntry(term, new byte[RaftLog.MAX_ENTRY_BYTES + 1]))
          .hasMessageContaining("at most 4194304 bytes");
      cluster.commitValues(1, RaftLog.MAX_ENTRY_BYTES);

      assertThat(leader.listener.getValues()).containsExactly(1L);
    }
  }

  @Test
  void isolatedLeaderIsReplacedAndItsUncommittedEntriesAreDiscarded() throws Exception {
    try (var cluster = TestCluster.start(directory, 5)) {
      cluster.commitValues(10);
      Server oldLeader = cluster.awaitLeader();
      long lastIndex = oldLeader.log.getStatus().lastIndex();

      cluster.isolateServers(List.of(oldLeader));
      long uncommittedValue = cluster.proposeValue(oldLeader, 8);
      cluster.waitUntil("an append", () -> oldLeader.log.getStatus().lastIndex() > lastIndex);
      cluster.commitValues(10);
      cluster.waitUntil("the step-down", () -> oldLeader.listener.leaderTerm == 0);
      cluster.healNetwork();

      cluster.assertConverged();
      oldLeader.stop();
      oldLeader.start();
      cluster.assertConverged();
      assertThat(oldLeader.listener.getValues()).doesNotContain(uncommittedValue);
    }
  }

  @Test
  void leadershipTransfersOnlyToAResponsiveVoter() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.assertConverged();
      Server first = cluster.awaitLeader();
      Server second = cluster.getServersExcept(first).getFirst();

      first.log.transferLeadership(second.getId()).join();
      cluster.waitUntil("the transfer", () -> second.listener.leaderTerm != 0);
      first.stop();

      cluster.waitUntil(
          "a refusal",
          () -> second.log.transferLeadership(first.getId()).join().outcome() == Outcome.REFUSED);
      cluster.commitValues(1);
      Server leader = cluster.awaitLeader();
      leader.log.transferLeadership(0).join();
      cluster.waitUntil(
          "the remaining voter",
          () -> cluster.getServersExcept(first, leader).getFirst().listener.leaderTerm != 0);
    }
  }

  @Test
  void majorityReplacesALeaderThatStillSendsHeartbeats() throws Exception {
    try (var cluster = TestCluster.start(directory, 5)) {
      cluster.assertConverged();
      Server stuck = cluster.awaitLeader();
      long term = stuck.listener.leaderTerm;

      cluster
          .getServersExcept(stuck)
          .subList(0, 3)
          .forEach(server -> server.log.replaceLeader(term));

      cluster.waitUntil("the step-down", () -> stuck.listener.leaderTerm == 0);
      cluster.assertConverged();
      assertThat(cluster.awaitLeader().listener.leaderTerm).isGreaterThan(term);
    }
  }

  @Test
  void oneServerCannotReplaceTheLeader() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.assertConverged();
      Server leader = cluster.awaitLeader();
      long term = leader.listener.leaderTerm;

      cluster.getServersExcept(leader).getFirst().log.replaceLeader(term);

      cluster.assertConverged();
      assertThat(leader.listener.leaderTerm).isEqualTo(term);
    }
  }

  @Test
  void leaderWithAStalledDiskHandsOverLeadership() throws Exception {
    var diskResumed = new CountDownLatch(1);
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.assertConverged();
      Server stalled = cluster.awaitLeader();

      stalled.diskHook = _ -> Uninterruptibles.awaitUninterruptibly(diskResumed);
      cluster.commitValues(1);

      cluster.waitUntil("the handover", () -> stalled.listener.leaderTerm == 0);
      cluster.commitValues(10);
      assertThat(stalled.log.getStatus().diskStallMillis()).isGreaterThanOrEqualTo(1_000);
      diskResumed.countDown();
      cluster.assertConverged();
    }
  }

  @Test
  void serversWithSlowDisksStillElectALeader() throws Exception {
    try (var cluster = new TestCluster(directory, 3, TestCluster.MANUAL_COMPACTION)) {
      cluster.startServers(cluster.getServers());
      for (Server server : cluster.getServers()) {
        server.diskHook =
            target -> {
              if (target == DiskHook.Target.METADATA) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(600));
              }
            };
      }

      cluster.assertConverged();
    }
  }

  @Test
  void followerWithABlockedListenerStillAcknowledgesAndVotes() throws Exception {
    var listenerResumed = new CountDownLatch(1);
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.assertConverged();
      Server leader = cluster.awaitLeader();
      Server blocked = cluster.getServersExcept(leader).getFirst();
      blocked.listener.beforeApply = () -> Uninterruptibles.awaitUninterruptibly(listenerResumed);
      for (int batch = 0; batch < 20; batch++) {
        cluster.commitValues(1_000);
      }

      leader.stop();
      cluster.commitValues(10);

      listenerResumed.countDown();
      cluster.assertConverged(cluster.getServersExcept(leader));
    }
  }

  @Test
  void noEntryIsDeliveredAgainAfterAFailureOfTheDisk() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.assertConverged();
      Server follower = cluster.getServersExcept(cluster.awaitLeader()).getFirst();
      follower.takeSnapshot();
      cluster.assertConverged();
      follower.diskHook =
          target -> {
            if (target == DiskHook.Target.LOG) {
              follower.diskHook = DiskHook.NONE;
              throw new IOException("Input/output error");
            }
          };

      cluster.commitValues(10);

      cluster.waitUntil(
          "the failure", () -> follower.getRecoveryDetail().contains("local failure"));
      cluster.assertConverged();
      assertThat(follower.listener.loadCount).hasValue(0);
    }
  }
}
