package dev.tiller.server;

import static dev.tiller.server.ClusterScript.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Api;
import dev.tiller.client.TillerClient;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.client.model.ServerStatus;
import dev.tiller.core.model.Member;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.health.SlowExclusion;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Faults around changes of the membership, on whole servers. */
@Execution(ExecutionMode.CONCURRENT)
class MembershipScheduleTest {
  @TempDir Path directory;

  @Test
  void removedProcessDoesNotCountAsTheNewServerWithItsId() throws Exception {
    try (var script = ClusterScript.start(directory, 5)) {
      script.moveLeadership(2);
      ServerConfig removedConfig = script.getConfig(3);
      script.killServers(3);
      script.execute(2, Api.removeServer(3));
      script.addVoter(2, 3);
      // It has its own faults, so that the partition below leaves it connected to the others.
      var removedFaults = new TestFaults(script.faults.getMarkDirectory(3).getParent());
      TillerServer removed = TillerServer.start(removedConfig, removedFaults.createHooks(3));
      try {
        script.killServers(4, 5);
        script.submitJob(2, "acknowledged");
        script.faults.cutLinksAt(2, List.of(1, 4, 5));
        script.faults.cutLinksAt(3, List.of(1, 4, 5));
        script.startServers(4, 5);

        script.wipeAndRestart(1);

        script.assertRefusing(1, 4, 5);
        script.faults.healNetwork();
        script.assertJobs(List.of(1, 2, 3, 4, 5), "acknowledged");
        script.assertRefusing(List.of(removed));
      } finally {
        removed.close();
      }
    }
  }

  @Test
  void concurrentChangesOfDifferentNonVotersAreNeverUndone() throws Exception {
    try (var script = ClusterScript.start(directory, 3);
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Void>> clients =
          IntStream.range(0, 4)
              .<Callable<Void>>mapToObj(index -> () -> toggleNonVoter(script, index))
              .toList();

      for (Future<Void> client : executor.invokeAll(clients)) {
        client.get();
      }
    }
  }

  @Test
  void newVoterIsElectedByAServerThatMissedItsAddition() throws Exception {
    try (var script = ClusterScript.start(directory, 3)) {
      script.moveLeadership(2);
      script.faults.cutLinks(List.of(1), List.of(2));
      script.addVoter(2, 4);
      script.execute(2, Api.removeServer(3));
      script.submitJob(2, "acknowledged");

      // The restart of server 1 discards the entries that the partition has only delayed.
      script.killServers(1, 2, 3);
      script.faults.healNetwork();
      script.startServers(1);

      script.assertJobs(List.of(1, 4), "acknowledged");
    }
  }

  @Test
  void wipedServerRejoinsAlthoughEveryServerInItsConfigurationIsRemoved() throws Exception {
    try (var script = ClusterScript.start(directory, 3)) {
      for (int serverId : List.of(2, 3)) {
        script.addVoter(1, serverId + 2);
        script.execute(1, Api.removeServer(serverId));
        script.killServers(serverId);
      }
      script.submitJob(1, "acknowledged");

      script.wipeAndRestart(1);

      script.assertJobs(List.of(1, 4, 5), "acknowledged");
    }
  }

  @Test
  void newDirectoryOfALostServerJoinsAsAVoterWithoutBeingAdded() throws Exception {
    try (var script = ClusterScript.start(directory, 3)) {
      script.submitJob(1, "before");
      script.killServers(3);

      script.startNewServer(script.getConfig(3).getSelf());
      script.assertJobs(List.of(3), "before");

      script.moveLeadership(3);
      script.killServers(1);
      script.submitJob(3, "after");
      script.assertJobs(List.of(2, 3), "before", "after");
    }
  }

  @Test
  void everyServerServesWhileTheLeaderAcceptsNoConnection() throws Exception {
    try (var script = ClusterScript.start(directory, 3)) {
      // Server 2 both dials and is dialled, whichever way a mesh orders its servers.
      ServerConfig config = script.getConfig(2);
      Member leader = config.getSelf();
      script.killServers(2);
      script.cluster.startServer(
          new ServerConfig(
              2,
              "127.0.0.2",
              config.dataDirectory(),
              config.tlsDirectory(),
              config.members(),
              config.maxLeaseMillis(),
              config.site()));
      try (var proxy =
          new BlockableProxy(
              new InetSocketAddress(leader.getHost(), leader.getPeerPort()),
              new InetSocketAddress("127.0.0.2", leader.getPeerPort()))) {
        script.awaitServing(2);
        script.execute(1, Api.transferLeader(2));
        waitUntil("the transfer", () -> script.getStatus(2).leaderId() == 2);

        proxy.blockTraffic();

        script.submitJob(1, "via-1");
        script.submitJob(3, "via-3");
        for (int serverId : List.of(1, 3)) {
          script.killServers(serverId);
          script.startServers(serverId);
          script.assertJobs(List.of(serverId), "via-1", "via-3");
        }
        // On a busy machine the others can find server 2 slow, which excludes it for some seconds.
        ClusterState state =
            await()
                .atMost(TestCluster.TIMEOUT)
                .ignoreExceptionsMatching(
                    e -> String.valueOf(e.getMessage()).contains(SlowExclusion.REASON))
                .until(() -> script.cluster.getServer(2).getNode().readState().join(), _ -> true);
        assertThat(state.getJobCount()).isEqualTo(2);
      }
    }
  }

  /** Each client reads through another server than it writes through. */
  private static Void toggleNonVoter(ClusterScript script, int index) throws IOException {
    Member member = TestCluster.createMember(10 + index).toBuilder().setVoter(false).build();
    try (TillerClient writer = script.createClient(1 + index % 3);
        TillerClient reader = script.createClient(1 + (index + 1) % 3)) {
      for (int round = 0; round < 100; round++) {
        boolean isAdded = round % 2 == 0;
        writer.execute(
            isAdded
                ? Api.addServer(ClusterScript.toRequest(member))
                : Api.removeServer(member.getId()));
        // A server that is out of service answers with its own view, and says that it may be stale.
        ClusterStatus status =
            await()
                .pollDelay(Duration.ZERO)
                .atMost(TestCluster.TIMEOUT)
                .until(() -> reader.execute(Api.getCluster()), ClusterStatus::linearizable);
        List<Integer> ids = status.servers().stream().map(ServerStatus::id).toList();
        assertThat(ids.contains(member.getId())).as("round %d: %s", round, ids).isEqualTo(isAdded);
      }
    }
    return null;
  }
}
