package dev.tiller.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.tiller.client.Api;
import dev.tiller.client.ApiRequest;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.AddServerRequest;
import dev.tiller.client.model.ChangeOutcome;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.ServerStatus;
import dev.tiller.client.model.TokenInfo;
import dev.tiller.client.model.TokenRole;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.enrolment.CertificateClient;
import dev.tiller.protocol.enrolment.WorkerCredentials;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.context.ServerEnvironment.Component;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerLifecycleTest {
  @TempDir Path directory;

  @Test
  void rollingRestartAndMembershipChangesFailAndLoseNoWrite() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      var stopped = new AtomicBoolean();
      CompletableFuture<List<String>> writer =
          CompletableFuture.supplyAsync(
              () -> {
                var names = new ArrayList<String>();
                while (!stopped.get()) {
                  names.add("job-%06d".formatted(names.size()));
                  submitJob(cluster, names.getLast());
                }
                return names;
              },
              Thread::startVirtualThread);

      for (Member member : cluster.getMembers()) {
        cluster.stopServer(member.getId());
        cluster.startServer(member.getId());
        cluster.awaitServing();
      }
      Member added = addServer(cluster, true);
      executeOnceHealthy(cluster, Api.transferLeader(added.getId()));
      executeOnceHealthy(cluster, Api.removeServer(1));
      cluster.stopServer(1);
      cluster.stopServer(2);
      MoreFiles.deleteRecursively(cluster.loadConfig(2).dataDirectory());
      cluster.startServer(2);
      cluster.awaitServing();
      stopped.set(true);

      List<String> expectedNames = writer.get();
      assertThat(expectedNames).isNotEmpty();
      for (Member member : List.of(cluster.getMember(2), cluster.getMember(3), added)) {
        assertThat(listJobNames(cluster, member)).isEqualTo(expectedNames);
      }
    }
  }

  @Test
  void transferOutcomeStatesWhetherLeadershipMoved() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      int targetId = addServer(cluster, true).getId();

      try (TillerClient client = cluster.createClient(List.of(cluster.getMember(1)))) {
        var first = retryOnConflict(() -> client.execute(Api.transferLeader(targetId)));
        var second = retryOnConflict(() -> client.execute(Api.transferLeader(targetId)));

        assertThat(first.outcome()).isEqualTo(ChangeOutcome.UPDATED);
        assertThat(second.outcome()).isEqualTo(ChangeOutcome.UNCHANGED);
        assertThat(retryOnConflict(() -> client.execute(Api.transferLeader(null))).outcome())
            .isEqualTo(ChangeOutcome.UPDATED);
        assertThat(client.execute(Api.getCluster()).leaderId()).isNotNull().isNotEqualTo(targetId);
      }
    }
  }

  @Test
  void statusNamesTheNewLeaderOnceATransferIsAcknowledged() throws Exception {
    try (var cluster = TestCluster.start(directory, 3);
        TillerClient client = cluster.createClient(List.of(cluster.getMember(1)))) {
      for (int targetId : List.of(2, 3, 2, 3, 2, 3)) {
        retryOnConflict(() -> client.execute(Api.transferLeader(targetId)));

        assertThat(client.execute(Api.getCluster()).leaderId()).isEqualTo(targetId);
      }
    }
  }

  @Test
  void wipedAndAddedServersGetTheTokensAndJobs() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      submitJob(cluster, "routes");
      cluster.stopServer(2);
      MoreFiles.deleteRecursively(cluster.loadConfig(2).dataDirectory());
      cluster.startServer(2);
      Member added = addServer(cluster, false);
      cluster.awaitServing();

      assertThat(listJobNames(cluster, cluster.getMember(2))).containsExactly("routes");
      assertThat(listJobNames(cluster, added)).containsExactly("routes");
    }
  }

  @Test
  void recoveryContinuesWithTheOnlySurvivor() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      submitJob(cluster, "before");
      assertThat(listJobNames(cluster, cluster.getMember(3))).containsExactly("before");
      assertThatThrownBy(() -> cluster.recoverServer(3, Set.of(3)))
          .hasMessageContaining("running server");
      cluster.getMembers().forEach(member -> cluster.stopServer(member.getId()));

      cluster.recoverServer(3, Set.of(3));
      cluster.startServer(3);
      submitJob(cluster, "later");

      assertThat(listJobNames(cluster, cluster.getMember(3))).containsExactly("before", "later");
      await()
          .untilAsserted(() ->
              assertThat(cluster.execute(Api.getCluster()).servers())
                  .extracting(ServerStatus::id)
                  .containsExactly(3));
    }
  }

  @Test
  void recoveryFindsASurvivorThatWasAddedLater() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      Member added = addServer(cluster, false);
      submitJob(cluster, "before");
      assertThat(listJobNames(cluster, cluster.getMember(3))).containsExactly("before");
      List.of(4, 3, 2, 1).forEach(cluster::stopServer);

      for (int serverId : List.of(3, 4)) {
        cluster.recoverServer(serverId, Set.of(3, 4));
      }
      cluster.startServer(3);
      cluster.startServer(4);
      submitJob(cluster, "later");

      assertThat(listJobNames(cluster, added)).containsExactly("before", "later");
    }
  }

  @Test
  void recoveryFindsASurvivorThatWasAddedWhileThisServerWasDown() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      submitJob(cluster, "before");
      cluster.stopServer(3);
      addServer(cluster, false);
      List.of(4, 2, 1).forEach(cluster::stopServer);

      for (int serverId : List.of(3, 4)) {
        cluster.recoverServer(serverId, Set.of(3, 4));
      }
      cluster.startServer(3);
      cluster.startServer(4);
      submitJob(cluster, "later");

      assertThat(listJobNames(cluster, cluster.getMember(3))).containsExactly("before", "later");
    }
  }

  @Test
  void restoredClusterKeepsJobsAndWorkerKeysButNoTaskOrToken() throws Exception {
    Path backupFile = directory.resolve("backup");
    Path workerDirectory = directory.resolve("worker");
    try (var transport = new Transport("test", 1)) {
      long oldVersion;
      try (var cluster = TestCluster.start(directory.resolve("old"), 1)) {
        ScriptedWorker worker = enrolWorker(cluster, transport, workerDirectory).joinCluster("w");
        submitJob(cluster, "routes");
        oldVersion =
            worker
                .awaitMessage(message -> message.getAssignment().getLaunchesCount() > 0)
                .getAssignment()
                .getVersion();
        cluster.execute(Api.createToken("revoked-later", TokenRole.DEPLOY, null));
        Files.write(backupFile, cluster.execute(Api.getBackup()));
      }

      List<Member> members = TestCluster.createMembers(3);
      ClusterFiles files =
          ClusterInitializer.restoreCluster(directory.resolve("new"), members, backupFile);
      try (var cluster = new TestCluster(files, members)) {
        ScriptedWorker worker = enrolWorker(cluster, transport, workerDirectory);
        worker.sendRegistration("w");
        worker.sendRenewal();
        var assignment = worker.awaitMessage(GatewayMessage::hasAssignment).getAssignment();
        submitJob(cluster, "submitted-later");

        assertThat(assignment.getVersion()).isGreaterThan(oldVersion);
        assertThat(assignment.getLaunchesList()).isEmpty();
        assertThat(listJobNames(cluster, members.getLast()))
            .containsExactly("routes", "submitted-later");
        assertThat(cluster.execute(Api.listTokens()).items())
            .extracting(TokenInfo::name)
            .containsExactlyInAnyOrder("initial-admin", "initial-join");
        await()
            .during(Duration.ofSeconds(1))
            .until(() -> cluster.execute(Api.getCluster()).taskCount() == 0);
      }
    }
  }

  @Test
  void truncatedBackupIsRefusedBeforeAnythingIsWritten() throws Exception {
    Path backupFile = directory.resolve("backup");
    try (var cluster = TestCluster.start(directory.resolve("old"), 1)) {
      byte[] backup = cluster.execute(Api.getBackup());
      Files.write(backupFile, Arrays.copyOf(backup, backup.length - 1));
    }
    Path outputDirectory = directory.resolve("new");

    assertThatThrownBy(() ->
            ClusterInitializer.restoreCluster(
                outputDirectory, TestCluster.createMembers(1), backupFile))
        .hasMessageContaining("cannot read the backup");
    assertThat(outputDirectory).doesNotExist();
  }

  @Test
  void runningServersFilesAreNeitherSharedNorOverwritten() throws Exception {
    try (var cluster = TestCluster.start(directory, 1)) {
      assertThatThrownBy(() -> TillerServer.start(cluster.loadConfig(1)))
          .hasMessageContaining("running server");
      assertThatThrownBy(
              () -> ClusterInitializer.initializeCluster(directory, cluster.getMembers()))
          .hasMessageContaining("is not empty");

      submitJob(cluster, "routes");
      assertThat(listJobNames(cluster, cluster.getMember(1))).containsExactly("routes");
    }
  }

  @Test
  void exceptionOnTheReplicaThreadEndsTheServerAndLosesNothing() throws Exception {
    try (var cluster = TestCluster.start(directory, 1)) {
      submitJob(cluster, "routes");
      TillerServer server = cluster.getServer(1);
      server
          .getExecutor(Component.REPLICA)
          .execute(() -> {
            throw new IllegalStateException("injected");
          });

      assertThatThrownBy(server::awaitTermination)
          .hasMessageContaining("replica thread failed")
          .hasMessageContaining("injected");
      cluster.stopServer(1);
      cluster.startServer(1);
      assertThat(listJobNames(cluster, cluster.getMember(1))).containsExactly("routes");
    }
  }

  @Test
  void exceptionInTheLogsListenerEndsTheServerAndItsEntryAppliesAfterARestart() throws Exception {
    try (var cluster = TestCluster.start(directory, 1)) {
      TillerServer server = cluster.getServer(1);
      submitJob(cluster, "routes");
      cluster.getFaults().failsApply = true;

      assertThatThrownBy(server::awaitTermination).hasMessageContaining("injected");
      cluster.stopServer(1);
      cluster.getFaults().failsApply = false;
      cluster.startServer(1);
      cluster.awaitServing();

      assertThat(listJobNames(cluster, cluster.getMember(1))).containsExactly("routes");
      assertThat(cluster.getServer(1).getNode().getCounters().skippedEntries.sum()).isZero();
    }
  }

  @Test
  void portInUseIsNamedAndLeavesTheServerStartable() throws Exception {
    List<Member> members = TestCluster.createMembers(1);
    ClusterFiles files = ClusterInitializer.initializeCluster(directory, members);
    Member member = members.getFirst();

    for (int port : List.of(member.getPeerPort(), member.getWorkerPort(), member.getHttpPort())) {
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        assertThatThrownBy(() -> new TestCluster(files, members))
            .isInstanceOf(IOException.class)
            .hasMessageContaining(":" + port);
      }
    }

    try (var cluster = new TestCluster(files, members)) {
      submitJob(cluster, "routes");
    }
  }

  @Test
  void serverWithAnExpiredCertificateRenewsItAndRejoins() throws Exception {
    List<Member> members = TestCluster.createMembers(2);
    ClusterFiles files = ClusterInitializer.initializeCluster(directory, members);
    Path tlsDirectory = ServerConfig.loadConfig(files.getConfigFile(1)).tlsDirectory();
    Credentials credentials = Credentials.readFrom(tlsDirectory);
    credentials
        .withCertificate(
            files
                .readCertificateAuthority()
                .issueCertificate(
                    credentials.getIdentity(),
                    credentials.certificate().getPublicKey(),
                    List.of(),
                    Instant.now().minusSeconds(1)))
        .writeTo(tlsDirectory);

    try (var cluster = new TestCluster(files, members)) {
      submitJob(cluster, "routes");
    }

    assertThat(Credentials.readFrom(tlsDirectory).isRenewalDue(Instant.now())).isFalse();
  }

  /** The leader refuses the request until it has heard that the other servers serve. */
  private static void executeOnceHealthy(TestCluster cluster, ApiRequest<?> request) {
    var _ = retryOnConflict(() -> cluster.execute(request));
  }

  private static <T> T retryOnConflict(Callable<T> request) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptionsMatching(
            failure -> failure instanceof TillerException refusal && refusal.getStatus() == 409)
        .until(request, _ -> true);
  }

  /** Adds server 4, which no founding server has in its configuration. */
  private Member addServer(TestCluster cluster, boolean voter) throws IOException {
    Member added = TestCluster.createMember(4).toBuilder().setVoter(voter).build();
    ClusterInitializer.initializeServer(
        cluster.getFiles().getServerDirectory(4), directory, added, cluster.getMembers());
    cluster.startServer(4);
    executeOnceHealthy(
        cluster,
        Api.addServer(
            new AddServerRequest(
                4,
                added.getHost(),
                added.getRaftPort(),
                added.getPeerPort(),
                added.getWorkerPort(),
                added.getHttpPort(),
                voter)));
    return added;
  }

  private static ScriptedWorker enrolWorker(
      TestCluster cluster, Transport transport, Path tlsDirectory) throws Exception {
    var client = new CertificateClient(transport, cluster.getWorkerAddresses());
    try (var credentials =
        WorkerCredentials.open(tlsDirectory, "w", client, cluster.readJoinToken())) {
      return new ScriptedWorker(transport, cluster.getMember(1), credentials.getTlsContext());
    }
  }

  private static void submitJob(TestCluster cluster, String name) {
    cluster.execute(Api.putJob(JobDefinition.builder(name).command(List.of("true")).build()));
  }

  private static List<String> listJobNames(TestCluster cluster, Member server) throws IOException {
    try (TillerClient client = cluster.createClient(List.of(server))) {
      return client.listAll(Api.listJobs(null, null, null)).stream().map(JobSummary::name).toList();
    }
  }
}
