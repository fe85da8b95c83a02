package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private final List<RaftMessage> messages = new ArrayList<>();

  @Test
  void commitTakesOneRoundTripAndReachesFollowersAtOnce() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.network = (_, _, _) -> 5;
    cluster.runFor(100);
    cluster.servers.forEach(server -> server.diskMillis = 3);
    TestServer leader = cluster.getServer(1);
    long index = cluster.proposeValue(leader, "value");

    // The leader's own write overlaps the round trip.
    assertThat(cluster.runUntil("the commit", () -> leader.appliedIndex == index)).isEqualTo(13);
    assertThat(cluster.runUntil("the notice", () -> cluster.getServer(5).appliedIndex == index))
        .isEqualTo(5);
  }

  @Test
  void entryCommitsOnlyOnceAMajorityHasSyncedIt() {
    for (int slowId = 1; slowId <= 2; slowId++) {
      TestCluster cluster = TestCluster.startCluster(2);
      cluster.getServer(slowId).diskMillis = 500;
      cluster.proposeValue(cluster.getServer(1), "value");
      cluster.runFor(499);
      assertThat(cluster.listValues(cluster.getServer(1))).isEmpty();
      cluster.runFor(3);
      assertThat(cluster.listValues(cluster.getServer(1))).containsExactly("value");
    }
  }

  @Test
  void voteIsSentOnlyOnceItIsDurable() {
    TestCluster cluster = TestCluster.startCluster(3);
    cluster.servers.forEach(server -> server.diskMillis = 50);
    cluster.network =
        (from, to, message) -> {
          if (message.getVoteResponse().getIsGranted()
              && !message.getVoteResponse().getIsPreVote()) {
            messages.add(message);
            assertThat(from.disk.hardState.getTerm()).isEqualTo(message.getTerm());
            assertThat(from.disk.hardState.getVotedFor()).isEqualTo(to.peer);
          }
          return 1;
        };
    cluster.getServer(1).kill();
    cluster.awaitLeader();

    assertThat(messages).isNotEmpty();
  }

  /** Figure 3.7 of the thesis. */
  @Test
  void entryOfAnEarlierTermDoesNotCommitByItsCopies() {
    var cluster = new TestCluster(3, 1);
    cluster.limits = new RaftOptions.Limits(1, 1 << 20, 1 << 20, 1 << 20);
    TestServer first = cluster.startServers().getServer(1);
    cluster.isolateServers(List.of(first));
    long index = cluster.proposeValue(first, "earlier term");
    cluster.runFor(5);
    first.crash().start();
    cluster.getServer(3).crash();
    cluster.healNetwork();
    cluster.network =
        (_, _, message) ->
            message.getAppendRequest().getEntriesList().stream()
                    .anyMatch(entry -> entry.getIndex() > index)
                ? -1
                : 1;

    cluster.runUntil("the copy", () -> cluster.getServer(2).getStatus().durableIndex() == index);
    cluster.runFor(200);
    assertThat(first.getStatus().commitIndex()).isLessThan(index);
  }

  @Test
  void entriesArePipelinedUpToTheLimitAndShareTheirPayload() {
    var cluster = new TestCluster(3, 1);
    cluster.limits = new RaftOptions.Limits(1_000, 10_000, 1 << 20, 1 << 20);
    TestServer leader = cluster.startServers().getServer(1);
    cluster.network =
        (_, to, message) -> {
          if (to.getId() == 3) {
            messages.add(message);
          }
          return to.getId() == 3 ? -1 : 1;
        };
    ByteString payload = ByteString.copyFrom(new byte[1_000]);
    for (int count = 0; count < 100; count++) {
      leader.runInput(core -> core.proposeEntry(leader.leadingTerm, payload));
    }
    cluster.runFor(200);
    assertThat(
            messages.stream()
                .flatMap(message -> message.getAppendRequest().getEntriesList().stream()))
        .hasSize(10)
        .allSatisfy(entry -> assertThat(entry.getData()).isSameAs(payload));

    cluster.network = (_, _, _) -> 1;
    cluster.runUntil(
        "the catch-up", () -> cluster.getServer(3).appliedIndex == leader.appliedIndex);
  }

  @Test
  void followerFetchesASnapshotOnlyIfTheLogIsCompacted() {
    TestCluster cluster = TestCluster.startCluster(5);
    cluster.getServer(4).crash();
    cluster.commitValue("first");
    cluster.commitValue("second");
    cluster.runFor(10);
    cluster.getServer(5).crash();
    cluster.commitValue("third");
    cluster.getServer(1).compactLog(1);
    cluster.listServers(4, 5).forEach(TestServer::start);
    cluster.commitValue("fourth");
    cluster.runFor(300);

    assertThat(cluster.listServers(4, 5))
        .extracting(server -> server.fetchCount)
        .containsExactly(1, 0);
    assertThat(cluster.servers).allMatch(server -> cluster.listValues(server).size() == 4);
  }

  @Test
  void restartedLeaderReplaysItsLogLikeAFollower() {
    TestCluster cluster = TestCluster.startCluster(3);
    for (int count = 0; count < 20_000; count++) {
      cluster.proposeValue(cluster.getServer(1), "x".repeat(100));
    }
    cluster.runFor(100);
    List<TestServer> restarted = cluster.listServers(1, 3);
    for (TestServer server : restarted) {
      server.kill();
      cluster.runFor(1_000);
      server.start();
      long elapsedMillis = cluster.runUntil("the replay", () -> server.appliedIndex > 20_000);
      assertThat(elapsedMillis).isLessThan(200);
      assertThat(server.readCount).isBetween(1, 12);
    }
  }

  /** The first write holds the same entry as the third, but the second replaces it on the disk. */
  @Test
  void writeThatALaterOneReplacesConfirmsNothing() {
    var outbox = new Outbox();
    var log = new EntryLog(new TestDisk().openState(), outbox, 0);
    for (long term : new long[] {2, 3, 2}) {
      log.appendEntry(Entry.newBuilder().setTerm(term).setIndex(1).build());
      log.writeEntries();
    }

    log.completeWrites(2);
    assertThat(log.getDurableIndex()).isZero();
    log.completeWrites(3);
    assertThat(log.getDurableIndex()).isOne();
  }
}
