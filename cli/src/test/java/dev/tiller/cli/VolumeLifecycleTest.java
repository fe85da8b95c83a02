package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.dev.JavaCommand;
import dev.tiller.cli.dev.JvmProfile;
import dev.tiller.cli.dev.LocalCluster;
import dev.tiller.cli.dev.ProcessGroup;
import dev.tiller.client.Api;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.TillerClient;
import dev.tiller.client.model.VolumeInfo;
import dev.tiller.client.model.VolumeStatus;
import dev.tiller.client.model.WorkerStatus;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.server.admin.ClusterFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One server and one real worker. Each task appends a line to the file "rows" of its volume. */
class VolumeLifecycleTest {
  private static final String JOB =
      "{command: [sh, -c, 'echo row >>data/rows; exec sleep 1000'], update: {min_healthy: 0s},"
          + " volumes: [{name: data, path: data}], ";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private ProcessGroup processes;
  private int port;
  private Path clusterDirectory;
  private Path workerDirectory;
  private Cli cli;
  private TillerClient client;
  private int workerStartCount;

  @BeforeEach
  void startCluster() throws Exception {
    processes = new ProcessGroup(directory);
    port = FreePorts.findBasePort(10);
    workerDirectory = directory.resolve("worker");
    startServer("init");
    startWorker();
  }

  @AfterEach
  void stopCluster() throws IOException {
    client.close();
    processes.close();
    new ClusterFiles(clusterDirectory).deleteMarks();
  }

  @Test
  void slotIsBlockedWhileItsWorkerLacksTheDirectory() throws Exception {
    runJob("name: db");
    Path volume = getVolumeDirectory();
    Path aside = Files.move(volume, directory.resolve("aside"));

    cli.runSuccessfully("job", "restart", "db", "--detach");
    waitUntilBlocked();
    assertThat(volume).doesNotExist();
    Files.move(aside, volume);
    waitForRows(volume, 2);

    stopWorker();
    waitUntil(() -> !isWorkerReady());
    String removal = cli.runSuccessfully("worker", "remove", "--force", "w1");
    Files.move(workerDirectory, directory.resolve("old disk"));
    startWorker();
    waitUntilBlocked();
    assertThat(removal.lines()).contains("  volume 1: job db, slot 0");
    assertThat(volume).doesNotExist();

    cli.runSuccessfully("volume", "delete", "db", "--slot=0");
    waitUntil(() -> listVolumes().size() == 1);
    waitForRows(getVolumeDirectory(), 1);
    assertThat(getVolumeDirectory()).isNotEqualTo(volume);
  }

  @Test
  void repeatedDeletionOfAllVolumesDeletesNoNewerOne() throws Exception {
    Object[] deletion = {"volume", "delete", "db", "--all", "--idempotency-key=key"};
    runJob("name: db");
    cli.runSuccessfully("job", "stop", "db");
    cli.runSuccessfully(deletion);
    cli.runSuccessfully(deletion);
    runJob("name: db, count: 2");
    cli.runSuccessfully("job", "stop", "db");

    assertThat(cli.runCommand(deletion).stderr()).contains("nothing was deleted");

    assertThat(listVolumes()).hasSize(2);
  }

  @Test
  void volumeThatARestoreForgotReturnsToItsSlot() throws Exception {
    cli.runSuccessfully("cluster", "backup", directory.resolve("backup"));
    runJob("name: db");
    Path volume = getVolumeDirectory();
    // As version 0.2.0 leaves it.
    Files.delete(volume.resolve(".manifest"));
    waitUntil(() -> Files.exists(volume.resolve(".manifest")));
    waitForRows(volume, 1);
    stopWorker();
    client.close();
    processes.killProcess("init");
    new ClusterFiles(clusterDirectory).deleteMarks();

    startServer("restore", "--backup=" + directory.resolve("backup"));
    cli.runSuccessfully("cluster", "release-hold");
    cli.runSuccessfully("job", "run", "--detach", cli.writeFile("job.yaml", JOB + "name: db}"));
    startWorker();

    waitForRows(volume, 2);
    assertThat(getVolumeDirectory()).isEqualTo(volume);
  }

  /** N1692. The worker does not trust the new CA, and never completes a handshake. */
  @Test
  void holdOfARestoreIsNotReleasedBesideAWorkerOfTheOldCluster() throws Exception {
    cli.runSuccessfully("cluster", "backup", directory.resolve("backup"));
    runJob("name: db");
    Path volume = getVolumeDirectory();
    client.close();
    processes.killProcess("init");
    new ClusterFiles(clusterDirectory).deleteMarks();

    startServer("restore", "--backup=" + directory.resolve("backup"));
    waitUntil(() -> cli.runSuccessfully("cluster", "repairs").contains("worker:w1"));
    assertThat(cli.runCommand("cluster", "release-hold").stderr()).contains("worker=w1");

    stopWorker();
    startWorker();
    cli.runSuccessfully("cluster", "release-hold");
    runJob("name: db");
    waitForRows(volume, 2);
  }

  @Test
  void volumeOfADeletedNamespaceIsUnclaimedUntilAnAdminAdoptsIt() throws Exception {
    cli.runSuccessfully("namespace", "put", "team");
    runJob("name: db, namespace: team");
    Path oldVolume = getVolumeDirectory();
    long oldId = findVolume().id();
    cli.runSuccessfully("job", "delete", "db", "-n", "team");
    cli.runSuccessfully("namespace", "delete", "team");
    cli.runSuccessfully("namespace", "put", "team");

    runJob("name: db, namespace: team");

    Path newVolume = getVolumeDirectory();
    long newId = findVolume().id();
    assertThat(newVolume).isNotEqualTo(oldVolume);
    String token =
        "--token-file="
            + cli.writeFile(
                "token",
                cli.runSuccessfully("token", "create", "t", "--role=deploy", "--namespace=team"));
    assertThat(cli.readJson("volume", "list", "-n", "team", token)).hasSize(1);
    assertThat(cli.runCommand("volume", "adopt", oldId, token).stderr()).contains("does not exist");
    assertThat(cli.runCommand("volume", "adopt", oldId).stderr()).contains("has a live task");

    cli.runSuccessfully("job", "stop", "db", "-n", "team");
    waitUntil(() -> cli.runCommand("volume", "adopt", oldId).exitCode() == 0);
    runJob("name: db, namespace: team");
    waitForRows(oldVolume, 2);
    cli.runSuccessfully("volume", "delete", "--id", newId, token);
    waitUntil(() -> List.of(workerDirectory.resolve("volumes").toFile().list()).size() == 1);
    assertThat(newVolume).doesNotExist();
  }

  @Test
  void deletionIsRefusedWhileAForeignDirectoryHasTheSameId() throws Exception {
    cli.runSuccessfully("namespace", "put", "team");
    runJob("name: db");
    Path volume = getVolumeDirectory();
    long id = findVolume().id();
    Path foreign = workerDirectory.resolve("volumes/team+other." + id);
    Files.createDirectories(foreign.resolve("data"));
    waitUntil(() -> listVolumes().size() == 2);
    cli.runSuccessfully("job", "stop", "db");

    assertThat(
            List.of(
                cli.runCommand("volume", "delete", "db", "--slot=0"),
                cli.runCommand("volume", "delete", "--id", id, "-n", "team"),
                cli.runCommand("volume", "adopt", id, "--slot=0", "-n", "team")))
        .allSatisfy(result -> assertThat(result.stderr()).contains("two directories"));

    Path renamed = Files.move(foreign, foreign.resolveSibling("team+other.900"));
    waitUntil(() -> cli.runCommand("volume", "delete", "db", "--slot=0").exitCode() == 0);
    waitUntil(() -> !Files.exists(volume));
    assertThat(renamed).exists();
  }

  private void startServer(String command, String... options) throws Exception {
    clusterDirectory = directory.resolve(command);
    new Cli(directory, Path.of("/dev/null"))
        .runSuccessfully(
            Stream.concat(
                    Stream.of("cluster", command, "--dir", clusterDirectory, "127.0.0.1:" + port),
                    Stream.of(options))
                .toArray());
    processes.startProcess(
        command,
        LocalCluster.ServerLauncher.DEFAULT.createCommand(1, clusterDirectory.resolve("server-1")));
    cli = new Cli(directory, clusterDirectory.resolve("env"));
    String token = new ClusterFiles(clusterDirectory).readAdminToken();
    client =
        new TillerClient(
            ClientConfig.of("http://127.0.0.1:" + port, token, null).withTimeout(Cli.TIMEOUT));
    // It waits until the server is serving.
    listVolumes();
    cli.writeFile("join-token", cli.runSuccessfully("token", "create", "join", "--role=join"));
  }

  private void startWorker() throws Exception {
    processes.startProcess(
        "worker-" + ++workerStartCount,
        JavaCommand.ofTiller(
            JvmProfile.WORKER,
            "worker",
            "--name=w1",
            "--servers=127.0.0.1:" + (port + 1),
            "--join-token-file=" + directory.resolve("join-token"),
            "--data-dir=" + workerDirectory,
            "--stop-tasks-on-exit"));
    waitUntil(this::isWorkerReady);
  }

  private void stopWorker() throws Exception {
    processes.stopProcesses(List.of("worker-" + workerStartCount));
  }

  private void runJob(String fields) throws Exception {
    cli.runSuccessfully("job", "run", cli.writeFile("job.yaml", JOB + fields + "}"));
  }

  private boolean isWorkerReady() {
    return !client.listAll(Api.listWorkers(null, null, WorkerStatus.READY)).isEmpty();
  }

  private List<VolumeInfo> listVolumes() {
    return client.listAll(Api.listVolumes(null).withNamespace("*"));
  }

  private VolumeInfo findVolume() {
    return listVolumes().stream()
        .filter(volume -> volume.status() != VolumeStatus.UNCLAIMED)
        .findAny()
        .orElseThrow();
  }

  private Path getVolumeDirectory() {
    VolumeInfo volume = findVolume();
    String prefix = volume.namespace().equals("default") ? "" : volume.namespace() + "+";
    return workerDirectory.resolve("volumes/" + prefix + volume.job() + "." + volume.id());
  }

  private void waitUntilBlocked() {
    waitUntil(() ->
        String.valueOf(client.execute(Api.getJob("db")).summary().blockedReason())
            .contains("is missing on worker w1"));
  }

  private static void waitForRows(Path volume, int rowCount) {
    Path rows = volume.resolve("data/rows");
    waitUntil(() -> Files.exists(rows) && Files.readAllLines(rows).size() == rowCount);
  }
}
