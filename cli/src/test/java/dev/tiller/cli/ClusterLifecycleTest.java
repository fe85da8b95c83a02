package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.tiller.cli.dev.JavaCommand;
import dev.tiller.cli.dev.JvmProfile;
import dev.tiller.cli.dev.LocalCluster;
import dev.tiller.cli.dev.ProcessGroup;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.ServerPorts;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.worker.supervisor.WorkerDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows the procedures of docs/operations.md. */
class ClusterLifecycleTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private ProcessGroup processes;
  private int basePort;
  private Path clusterDirectory;
  private Cli cli;

  @BeforeEach
  void allocateResources() throws IOException {
    processes = new ProcessGroup(directory);
    basePort = FreePorts.findBasePort(20);
    selectCluster("first");
  }

  @AfterEach
  void stopProcesses() throws IOException {
    processes.close();
    for (String name : List.of("first", "second")) {
      if (Files.exists(directory.resolve(name))) {
        new ClusterFiles(directory.resolve(name)).deleteMarks();
      }
    }
  }

  /** An election on a busy machine leaves the outcome of the attempt that it interrupts unknown. */
  private void assertAdditionOfAnAbsentServerFails() throws Exception {
    for (int attempt = 0; attempt < 5; attempt++) {
      long term = cli.readJson("cluster", "status").get("term").asLong();

      Cli.Result result = cli.runCommand("cluster", "add-server", "--id=4", getAddress(4));

      var status = cli.readJson("cluster", "status");
      assertThat(status.get("servers")).hasSize(3);
      if (result.exitCode() != ExitCodes.OUTCOME_UNKNOWN || status.get("term").asLong() == term) {
        assertThat(result.exitCode()).isEqualTo(ExitCodes.FAILURE);
        assertThat(result.stderr())
            .isEqualTo(
                "tiller: serverId=4 did not catch up; start it, with the same address, before adding it\n");
        return;
      }
    }
    throw new AssertionError("an election interrupted each of 5 additions");
  }

  @Test
  void foundingNonVotersServeAndDoNotCountForTheQuorum() throws Exception {
    createCluster(
        "init",
        "--sites=a,b,c",
        "--non-voters=" + getAddress(2) + "," + getAddress(3),
        getAddress(1));
    startServers(1, 2, 3);
    waitUntilServing(1, 2, 3);
    assertThat(cli.readJson("cluster", "status").get("servers"))
        .extracting(server -> server.get("role").asString())
        .containsExactly("leader", "non_voter", "non_voter");
    assertThat(clusterDirectory.resolve("server-3/server.yaml"))
        .content()
        .containsPattern("site: \"?c");

    processes.stopProcesses(List.of("first-2", "first-3"));
    submitJob("alone");
    assertThat(listJobNames()).containsExactly("alone");
  }

  @Test
  void writesSurviveMembershipChangesAndRecovery() throws Exception {
    createCluster("init", "--max-lease=2h", getAddress(1), getAddress(2), getAddress(3));
    startServers(1, 2, 3);
    waitUntilServing(1, 2, 3);
    submitJob("before");

    cli.runSuccessfully(
        "cluster", "init-server", "--id=4", "--cluster-dir", clusterDirectory, getAddress(4));
    assertThat(clusterDirectory.resolve("server-4/server.yaml")).content().contains("2h");
    assertAdditionOfAnAbsentServerFails();
    startServers(4);
    cli.runSuccessfully("cluster", "add-server", "--id=4", getAddress(4));
    waitUntilServing(1, 2, 3, 4);
    assertThat(cli.readJson("cluster", "transfer-leader", 4).get("leader_id").asInt()).isEqualTo(4);
    cli.runSuccessfully("cluster", "remove-server", 1);
    processes.killProcess("first-1");
    submitJob("after");

    processes.killProcess("first-2");
    MoreFiles.deleteRecursively(clusterDirectory.resolve("server-2"));
    assertThat(
            cli.runSuccessfully(
                "cluster",
                "init-server",
                "--id=2",
                "--cluster-dir",
                clusterDirectory,
                getAddress(2)))
        .contains("already a member");
    startServers(2);
    waitUntilServing(2, 3, 4);
    assertThat(listJobNames("--address=http://" + getAddress(2)))
        .containsExactly("after", "before");

    processes.killProcess("first-2");
    processes.killProcess("first-4");
    assertThat(cli.runCommand("cluster", "status").exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(cli.runCommand("job", "delete", "before", "--request-timeout=2s").exitCode())
        .isNotZero();
    processes.stopProcesses(List.of("first-3"));
    // The configuration of server 3 predates server 4.
    for (String survivor : List.of("server-3", "server-4")) {
      cli.runSuccessfully(
          "cluster", "recover", "--config", clusterDirectory.resolve(survivor), "--survivors=3,4");
    }
    startServers(3, 4);
    waitUntilServing(3, 4);
    submitJob("recovered");
    assertThat(listJobNames()).containsExactly("after", "before", "recovered");
  }

  @Test
  void restoredClusterHasTheBackupsJobsAndHoldsPlacements() throws Exception {
    createCluster("init", getAddress(1));
    startServers(1);
    waitUntilServing(1);
    submitJob("saved");
    Path backup = directory.resolve("backup");
    cli.runSuccessfully("cluster", "backup", backup);
    submitJob("too-late");
    assertThat(cli.runCommand("cluster", "backup", backup).stderr()).contains("already exists");
    processes.killProcess("first-1");

    selectCluster("second");
    byte[] content = Files.readAllBytes(backup);
    Path truncated =
        Files.write(directory.resolve("truncated"), Arrays.copyOf(content, content.length - 1));
    Cli.Result refusal =
        createUnconfiguredCli()
            .runCommand(
                "cluster",
                "restore",
                "--backup",
                truncated,
                "--dir",
                clusterDirectory,
                getAddress(1));
    assertThat(refusal.exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(refusal.stderr()).contains(truncated.toString());

    createCluster("restore", "--backup=" + backup, getAddress(1));
    startServers(1);
    waitUntilServing(1);
    assertThat(listJobNames()).containsExactly("saved");

    startEnrolledWorker();
    assertThat(cli.runSuccessfully("cluster", "status")).contains("held until the leases");
    assertThat(cli.runSuccessfully("job", "list", "--status=blocked"))
        .contains("saved", "restored or recovered");
    assertThat(cli.readJson("task", "list")).isEmpty();
  }

  /** The restarted servers have only their founding snapshot, which lacks the worker's key. */
  @Test
  void taskOutlastsItsLeaseWhileTheServersWaitForTrustDisk() throws Exception {
    createCluster("init", getAddress(1), getAddress(2), getAddress(3));
    startServers(1, 2, 3);
    waitUntilServing(1, 2, 3);
    startEnrolledWorker();
    Duration lease = Duration.ofSeconds(40);
    cli.runSuccessfully(
        "job",
        "run",
        cli.writeFile(
            "job.yaml",
            "{name: kept, command: [sleep, '1000'], lease: %ds, update: {min_healthy: 0s}}"
                .formatted(lease.toSeconds())));
    List<ProcessHandle> tasks = listSleepingTasks();
    assertThat(tasks).hasSize(1);

    List.of("first-1", "first-2", "first-3").forEach(processes::killProcess);
    long outageNanos = System.nanoTime();
    new ClusterFiles(clusterDirectory).deleteMarks();
    startServers(1, 2);
    waitUntil(() -> System.nanoTime() - outageNanos > lease.plusSeconds(2).toNanos());

    assertThat(cli.runCommand("cluster", "status").stdout())
        .contains("--trust-disk")
        .containsPattern(
            "running on promises, because no entry commits; tasks stop in (\\d+s|\\dm)");
    assertThat(listSleepingTasks()).isEqualTo(tasks);

    startServers(3);
    waitUntilServing(1, 2, 3);
    waitUntil(() -> readStatus().promisesRemaining() == null);
    cli.runSuccessfully("job", "scale", "kept", 2);
    assertThat(listSleepingTasks()).hasSize(2).containsAll(tasks);
  }

  private List<ProcessHandle> listSleepingTasks() throws IOException {
    return new WorkerDirectory(directory.resolve("worker"))
        .findSupervisor()
        .descendants()
        .filter(process -> process.info().command().orElse("").endsWith("/sleep"))
        .toList();
  }

  @Test
  void nonVoterIsAddedOnlyIfItRuns() throws Exception {
    createCluster("init", getAddress(1));
    startServers(1);
    waitUntilServing(1);

    Cli.Result absent =
        cli.runCommand("cluster", "add-server", "--id=3", "--non-voter", getAddress(2));
    assertThat(absent.exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(absent.stderr()).contains("did not answer");

    cli.runSuccessfully(
        "cluster",
        "init-server",
        "--id=2",
        "--non-voter",
        "--cluster-dir",
        clusterDirectory,
        getAddress(2));
    startServers(2);
    waitUntil(() ->
        cli.runCommand("cluster", "add-server", "--id=2", "--non-voter", getAddress(2)).exitCode()
            == 0);
    waitUntilServing(1, 2);
  }

  @Test
  void repeatedAdditionKeepsANonVoterThatIsDown() throws Exception {
    createCluster("init", getAddress(1));
    startServers(1);
    waitUntilServing(1);
    cli.runSuccessfully(
        "cluster",
        "init-server",
        "--id=2",
        "--non-voter",
        "--cluster-dir",
        clusterDirectory,
        getAddress(2));
    startServers(2);
    var attemptCount = new AtomicInteger();
    waitUntil(() -> addNonVoter(attemptCount.incrementAndGet()).exitCode() == 0);
    processes.killProcess(clusterDirectory.getFileName() + "-2");
    waitUntil(() -> !readStatus().servers().getLast().reachable());

    assertThat(addNonVoter(attemptCount.get()).exitCode()).isZero();
    assertThat(readStatus().servers()).hasSize(2);
  }

  private ClusterStatus readStatus() throws Exception {
    return ApiJson.MAPPER.readValue(
        cli.runCommand("cluster", "status", "--json").stdout(), ClusterStatus.class);
  }

  private Cli.Result addNonVoter(int keyNumber) throws Exception {
    return cli.runCommand(
        "cluster",
        "add-server",
        "--idempotency-key=" + keyNumber,
        "--id=2",
        "--non-voter",
        getAddress(2));
  }

  private void startEnrolledWorker() throws Exception {
    Path joinToken =
        cli.writeFile(
            "join-token", cli.runSuccessfully("token", "create", "rack-1", "--role=join"));
    processes.startProcess(
        "worker",
        JavaCommand.ofTiller(
            JvmProfile.WORKER,
            "worker",
            "--servers=127.0.0.1:" + (basePort + 1),
            "--join-token-file=" + joinToken,
            "--data-dir=" + directory.resolve("worker"),
            "--stop-tasks-on-exit"));
    waitUntil(() -> cli.readJson("worker", "list", "--status=ready").size() == 1);
  }

  private void selectCluster(String name) {
    clusterDirectory = directory.resolve(name);
    cli = new Cli(directory, clusterDirectory.resolve("env"));
  }

  private Cli createUnconfiguredCli() {
    return new Cli(directory, Path.of("/dev/null"));
  }

  private void createCluster(String command, String... arguments) throws Exception {
    createUnconfiguredCli()
        .runSuccessfully(
            Stream.concat(
                    Stream.of("cluster", command, "--dir", clusterDirectory), Stream.of(arguments))
                .toArray());
  }

  private String getAddress(int serverId) {
    return "127.0.0.1:" + (basePort + (serverId - 1) * ServerPorts.PORTS_PER_SERVER);
  }

  private void startServers(int... serverIds) throws IOException {
    for (int id : serverIds) {
      processes.startProcess(
          clusterDirectory.getFileName() + "-" + id,
          LocalCluster.ServerLauncher.DEFAULT.createCommand(
              id, clusterDirectory.resolve("server-" + id)));
    }
  }

  private void waitUntilServing(Integer... serverIds) {
    waitUntil(() -> {
      Cli.Result result = cli.runCommand("cluster", "status", "--json");
      return result.exitCode() == 0
          && ApiJson.MAPPER.readValue(result.stdout(), ClusterStatus.class).servers().stream()
              .map(server -> server.reachable() && server.serving() ? server.id() : -1)
              .sorted()
              .toList()
              .equals(List.of(serverIds));
    });
  }

  private void submitJob(String name) throws Exception {
    cli.runSuccessfully(
        "job",
        "run",
        "--detach",
        cli.writeFile(
            "job.yaml", "{name: %s, command: [sleep, '1000'], lease: 10s}".formatted(name)));
  }

  private List<String> listJobNames(String... options) throws Exception {
    return cli.readJson(Stream.concat(Stream.of("job", "list"), Stream.of(options)).toArray())
        .findValuesAsString("name");
  }
}
