package dev.tiller.server;

import static dev.tiller.server.ClusterScript.copyDirectory;
import static dev.tiller.server.ClusterScript.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.tiller.client.Api;
import dev.tiller.client.TillerClient;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.ServerStatus;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.enrolment.CertificateClient;
import dev.tiller.protocol.enrolment.WorkerCredentials;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.admin.ClusterRecovery;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.node.ServerNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Reboots, old disk images and the operator's remedies, on whole servers. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryScheduleTest {
  @TempDir Path directory;

  @Test
  void forcedRecoveryStartsNoSecondCopyAndThenUsesLargerTokens() throws Exception {
    try (var script = ClusterScript.start(directory, 5);
        var transport = new Transport("test", 1)) {
      script.moveLeadership(1);
      ScriptedWorker first = connectWorker(script, transport, "a", 1).joinCluster("a");
      script.faults.cutLinks(List.of(1, 2, 3), List.of(4, 5));
      script.submitJob(1, "routes");
      Assignment lost = awaitLaunch(first);
      script.killServers(1, 2, 3, 4, 5);

      script.cluster.recoverServer(4, Set.of(4, 5));
      script.cluster.recoverServer(5, Set.of(4, 5));
      script.startServers(4, 5);
      script.assertJobs(List.of(4, 5));
      ScriptedWorker second = connectWorker(script, transport, "b", 4).joinCluster("b");
      script.execute(
          4,
          Api.putJob(
              JobDefinition.builder("routes")
                  .command(List.of("true"))
                  .datacenters(List.of("b"))
                  .build()));

      await()
          .during(Duration.ofSeconds(1))
          .until(() -> script.execute(4, Api.getCluster()).taskCount() == 0);
      ScriptedWorker returned = connectWorker(script, transport, "a", 5);
      returned.sendRegistration("a");
      returned.sendRenewal();
      Assignment replacing = returned.awaitMessage(GatewayMessage::hasAssignment).getAssignment();
      assertThat(replacing.getVersion()).isGreaterThan(lost.getVersion());
      assertThat(replacing.getLaunchesList()).isEmpty();
      second.sendRenewal();
      // It repeats the 409 that lasts until the leader has seen the renewals.
      script.execute(4, Api.releaseHold());
      assertThat(awaitLaunch(second).getLaunches(0).getTaskId())
          .isGreaterThan(lost.getLaunches(0).getTaskId());
    }
  }

  @Test
  void imageWithABootstrapTokenRecoversLikeAWipedServer() throws Exception {
    List<Member> members = TestCluster.createMembers(3);
    ClusterFiles files =
        ClusterInitializer.initializeCluster(directory.resolve("cluster"), members);
    Path dataDirectory = ServerConfig.loadConfig(files.getConfigFile(1)).dataDirectory();
    copyDirectory(dataDirectory, directory.resolve("image"));
    try (var script = new ClusterScript(directory, new TestCluster(files, members))) {
      script.moveLeadership(2);
      script.faults.cutLinks(List.of(3), List.of(1, 2));
      script.submitJob(2, "acknowledged");
      script.killServers(1);
      script.faults.healNetwork();
      script.faults.cutLinks(List.of(2), List.of(1, 3));

      copyDirectory(directory.resolve("image"), dataDirectory);
      script.faults.loseMark(1);
      script.startServers(1);

      script.assertRefusing(1, 3);
      script.faults.healNetwork();
      script.assertJobs(List.of(1, 2, 3), "acknowledged");
    }
  }

  @Test
  void imageOfAClusterOfOneStopsOnceItMeetsTheGrownCluster() throws Exception {
    try (var script = ClusterScript.start(directory, 1)) {
      Path dataDirectory = script.getConfig(1).dataDirectory();
      script.killServers(1);
      copyDirectory(dataDirectory, directory.resolve("image"));
      script.startServers(1);
      script.addVoter(1, 2);
      script.addVoter(1, 3);
      script.killServers(1);
      script.faults.cutLinks(List.of(1), List.of(2, 3));
      script.submitJob(2, "acknowledged");
      copyDirectory(directory.resolve("image"), dataDirectory);
      script.faults.loseMark(1);
      script.startServers(1);
      script.submitJob(1, "forked");

      script.faults.healNetwork();

      assertThatThrownBy(script.cluster.getServer(1)::awaitTermination)
          .hasMessageContaining("rolled back");
      script.submitJob(3, "later");
      script.assertJobs(List.of(2, 3), "acknowledged", "later");
      script.killServers(1);
      assertThatThrownBy(() -> script.startServers(1)).hasMessageContaining("rolled back");
      MoreFiles.deleteRecursively(dataDirectory);
      script.startServers(1);
      script.assertJobs(List.of(1), "acknowledged", "later");
    }
  }

  @Test
  void mistakenRecoveryOfOneServerStartsNoEpochAndRaisesAnAlert() throws Exception {
    try (var script = ClusterScript.start(directory, 3)) {
      script.moveLeadership(1);
      script.killServers(3);
      script.cluster.recoverServer(3, Set.of(3));
      script.startServers(3);

      assertThatThrownBy(script.cluster.getServer(3)::awaitTermination)
          .hasMessageContaining("still led a quorum");
      script.killServers(3);
      script.faults.cutLinks(List.of(3), List.of(1, 2));
      assertThatThrownBy(() -> script.startServers(3)).hasMessageContaining("still led a quorum");
      waitUntil(
          "the alert",
          () ->
              script.cluster.getServer(1).getLog().getStatus().forkedServerIds().contains(3)
                  || script
                      .cluster
                      .getServer(2)
                      .getLog()
                      .getStatus()
                      .forkedServerIds()
                      .contains(3));
      script.submitJob(1, "acknowledged");
      script.assertJobs(List.of(1, 2), "acknowledged");
    }
  }

  @Test
  void lostServersThatReturnWithAQuorumServeOnlyIfTheyKeepTheirEpoch() throws Exception {
    try (var script = ClusterScript.start(directory, 3)) {
      script.killServers(1, 2, 3);
      script.cluster.recoverServer(3, Set.of(3));
      script.startServers(3);
      script.submitJob(3, "acknowledged");

      script.startServers(1, 2);

      waitUntil(
          "the alert",
          () -> !script.cluster.getServer(3).getLog().getStatus().forkedServerIds().isEmpty());
      script.submitJob(3, "later");
      script.assertJobs(List.of(3), "acknowledged", "later");
      script.assertRefusing(1, 2);
      assertThat(script.getStatus(1).unavailableReason()).contains("server 3 has continued");

      for (int serverId : List.of(1, 2)) {
        script.killServers(serverId);
        ClusterRecovery.keepEpoch(
            script.getConfig(serverId), script.faults.getMarkDirectory(serverId));
        script.startServers(serverId);
      }
      script.assertJobs(List.of(1, 2));
    }
  }

  @Test
  void holdStartsAnewWhileTheFormerClusterHasALeader() throws Exception {
    try (var script = ClusterScript.start(directory, 3)) {
      script.faults.cutLinks(List.of(1, 2), List.of(3));
      script.killServers(3);
      script.cluster.recoverServer(3, Set.of(3));
      script.startServers(3);
      script.submitJob(3, "held");
      ServerNode survivor = script.cluster.getServer(3).getNode();
      long holdSequence = survivor.getLocalState().getClusterInfo().getHoldSequence();

      script.faults.healNetwork();

      waitUntil(
          "a later start of the hold",
          () -> survivor.getLocalState().getClusterInfo().getHoldSequence() > holdSequence);
    }
  }

  @Test
  void holdStartsAnewIfOnlyAFollowerHearsTheFormerLeader() throws Exception {
    try (var script = ClusterScript.start(directory, 5)) {
      script.faults.cutLinks(List.of(1, 2, 3), List.of(4, 5));
      script.killServers(4, 5);
      script.cluster.recoverServer(4, Set.of(4, 5));
      script.cluster.recoverServer(5, Set.of(4, 5));
      script.startServers(4, 5);
      script.submitJob(4, "held");
      script.moveLeadership(4);
      ServerNode survivor = script.cluster.getServer(4).getNode();
      long holdSequence = survivor.getLocalState().getClusterInfo().getHoldSequence();

      script.faults.restoreLinksOf(5);

      waitUntil(
          "a later start of the hold",
          () -> survivor.getLocalState().getClusterInfo().getHoldSequence() > holdSequence);
    }
  }

  @Test
  void formerMajorityThatStartsTogetherWithTheSurvivorsRefuses() throws Exception {
    try (var script = ClusterScript.start(directory, 5)) {
      script.killServers(1, 2, 3, 4, 5);
      script.cluster.recoverServer(4, Set.of(4, 5));
      script.cluster.recoverServer(5, Set.of(4, 5));

      script.startServers(4, 1, 2, 3, 5);

      script.submitJob(4, "acknowledged");
      script.assertJobs(List.of(4, 5), "acknowledged");
      for (int serverId : List.of(1, 2, 3)) {
        assertThat(script.getStatus(serverId).unavailableReason()).contains("has continued");
      }
    }
  }

  @Test
  void rebootedServersDoNotWaitForTheLeaderWhoseUncommittedEntriesTheyHaveSeen() throws Exception {
    try (var script = ClusterScript.start(directory, 5)) {
      script.moveLeadership(1);
      script.submitJob(1, "acknowledged");
      script.killServers(2, 3);
      // The leader keeps answering, but its entries reach no follower.
      script.faults.stallLogWrites(List.of(2, 3, 4, 5));
      long commitIndex = script.cluster.getServer(1).getLog().getStatus().lastIndex();
      waitUntil(
          "an uncommitted entry",
          () -> script.cluster.getServer(1).getLog().getStatus().lastIndex() > commitIndex);
      script.faults.loseMark(2);
      script.faults.loseMark(3);
      script.startServers(2, 3);
      for (int serverId : List.of(2, 3)) {
        waitUntil(
            "the answers",
            () ->
                script
                    .cluster
                    .getServer(serverId)
                    .getLog()
                    .getStatus()
                    .recoveryDetail()
                    .matches("|.*send it the log.*"));
      }

      script.killServers(1);
      script.faults.discardStalledLogWrites();

      script.assertJobs(List.of(2, 3, 4, 5), "acknowledged");
    }
  }

  @Test
  void rebootBesideADeadServerNamesItsRemedyWhichKeepsTheMembershipAndEpoch() throws Exception {
    try (var script = ClusterScript.start(directory, 3)) {
      script.submitJob(1, "acknowledged");
      script.killServers(3);
      script.rebootServers(2);

      script.assertRefusing(1, 2);
      waitUntil(
          "the remedy",
          () ->
              script.execute(1, Api.getCluster()).servers().stream()
                  .map(ServerStatus::unavailableReason)
                  .anyMatch(reason -> reason.contains("`tiller cluster recover --trust-disk`")));
      assertThatThrownBy(() -> trustDisk(script, 2)).hasMessageContaining("stop it first");
      script.killServers(2);
      trustDisk(script, 2);
      script.startServers(2);

      script.assertJobs(List.of(1, 2), "acknowledged");
      assertThat(script.execute(1, Api.getCluster()).placementsHeld()).isFalse();
      MoreFiles.deleteRecursively(script.getConfig(3).dataDirectory());
      assertThatThrownBy(() -> trustDisk(script, 3)).hasMessageContaining("is empty");
      script.startServers(3);
      script.assertJobs(List.of(3), "acknowledged");
    }
  }

  /** Holding them until a peer confirms them made the replay quadratic. */
  @Test
  void restartedLeaderPublishesItsReplayedEntriesLikeAFollower() throws Exception {
    try (var script = ClusterScript.start(directory, 3);
        TillerClient client = script.createClient(1)) {
      script.moveLeadership(1);
      for (int index = 0; index < 100; index++) {
        client.execute(
            Api.putJob(JobDefinition.builder("job-" + index).command(List.of("true")).build()));
      }
      script.killServers(1, 2, 3);
      script.faults.dropsMessage = (_, _) -> true;

      script.startServers(1, 2, 3);

      waitUntil(
          "the replay",
          () -> script.cluster.getServer(1).getNode().getLocalState().getJobCount() == 100);
    }
  }

  private static void trustDisk(ClusterScript script, int serverId) throws IOException {
    ClusterRecovery.trustDisk(script.getConfig(serverId), script.faults.getMarkDirectory(serverId));
  }

  private static Assignment awaitLaunch(ScriptedWorker worker) throws InterruptedException {
    return worker
        .awaitMessage(message -> message.getAssignment().getLaunchesCount() > 0)
        .getAssignment();
  }

  private ScriptedWorker connectWorker(
      ClusterScript script, Transport transport, String name, int serverId) throws Exception {
    var client = new CertificateClient(transport, script.cluster.getWorkerAddresses());
    try (var credentials =
        WorkerCredentials.open(
            directory.resolve(name), name, client, script.cluster.readJoinToken())) {
      return new ScriptedWorker(
          transport, script.getConfig(serverId).getSelf(), credentials.getTlsContext());
    }
  }
}
