package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tiller.client.model.CaStage;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.server.config.Authorities;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyRotationTest {
  private static final String JOB =
      """
      count: 2
      constraints: [{operator: distinct_hosts}]
      command: [sh, -c, 'echo "$PASSWORD"; exec sleep 600']
      secrets: {PASSWORD: password}
      update: {min_healthy: 0s}
      """;

  @TempDir Path directory;
  private DevCluster cluster;
  private Cli cli;
  private Path clusterDirectory;
  private List<String> taskIds;
  private final Map<String, Process> restartedProcesses = new HashMap<>();

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        new DevCluster(
            directory, "--servers=3", "--workers=2", "--base-port=" + FreePorts.findBasePort(200));
    cli = cluster.cli;
    clusterDirectory = cluster.dataDirectory.resolve("cluster");
    cli.runSuccessfully(
        "secret", "put", "password", "--file", cli.writeFile("password", "first-value"));
    taskIds = runJob("before");
  }

  @AfterEach
  void stopCluster() throws Exception {
    restartedProcesses.values().forEach(Process::destroy);
    restartedProcesses.values().forEach(process -> process.onExit().join());
    cluster.close();
  }

  @Test
  void caRotationResumesAfterCrashesAndStopsNoTask() throws Exception {
    String oldCa = Files.readString(clusterDirectory.resolve("ca.pem"));
    assertThat(rotateKey("rotate-ca", "--finish").stderr()).contains("no rotation has begun");
    List<String> server = killProcess("server-2");
    assertThat(rotateKey("rotate-ca", "--request-timeout=3s").stderr()).contains("server 2: ");
    startProcess("server-2", server);
    assertThat(rotateKey("rotate-ca").stderr())
        .contains("Both CAs are trusted")
        .doesNotContain("workers are");

    for (String name : List.of("server-1", "worker-1")) {
      startProcess(name, killProcess(name));
    }
    assertThat(rotateKey("rotate-ca", "--finish").stderr())
        .contains("only the new CA")
        .doesNotContain("workers are");
    // The worker still has the join token of the old CA.
    for (String name : List.of("server-3", "worker-2")) {
      startProcess(name, killProcess(name));
    }

    assertThat(Files.readString(clusterDirectory.resolve("ca.pem")))
        .containsOnlyOnce("BEGIN")
        .isNotEqualTo(oldCa);
    assertThatTasksRunAndStart();
  }

  @Test
  void caRotationNamesAWorkerThatHasNotFollowed() throws Exception {
    List<String> worker = killProcess("worker-2");
    assertThat(rotateKey("rotate-ca").stderr()).contains("lack the new CA: worker-2");
    assertThat(rotateKey("rotate-ca", "--finish").stderr()).contains("the old CA is still trusted");
    startProcess("worker-2", worker);
    waitUntil(() -> rotateKey("rotate-ca", "--finish").exitCode() == 0);
    assertThat(runJob("after")).hasSize(2);
  }

  @Test
  void finishThatIsKilledWhileItWaitsForWorkersCanBeRepeated() throws Exception {
    cli.runSuccessfully("cluster", "rotate-ca", "--cluster-dir", clusterDirectory);
    String oldJoinToken = Files.readString(clusterDirectory.resolve("join-token"));
    // A worker that cannot store its CAs makes the last wait take 20 s.
    Path knownCasFile = cluster.dataDirectory.resolve("workers/worker-2/tls/known-cas.pem");
    Files.delete(knownCasFile);
    Files.createDirectory(knownCasFile);
    Process command =
        cli.startCommand("cluster", "rotate-ca", "--cluster-dir", clusterDirectory, "--finish")
            .process();
    waitUntil(() -> !Files.readString(clusterDirectory.resolve("join-token")).equals(oldJoinToken));
    assertThat(command.waitFor(Duration.ofSeconds(1))).as("has exited").isFalse();
    command.destroyForcibly().waitFor();
    Files.delete(knownCasFile);

    Cli.Result repetition = rotateKey("rotate-ca", "--finish");

    assertThat(repetition.stderr()).contains("only the new CA").doesNotContain("workers are");
    assertThat(repetition.exitCode()).isZero();
  }

  @Test
  void rotationThatCannotBeginLeavesTheDirectoryUnchanged() throws Exception {
    Path otherDirectory = directory.resolve("other");
    cli.runSuccessfully("cluster", "init", "--dir", otherDirectory, "127.0.0.1");
    String otherCa = Files.readString(otherDirectory.resolve("ca.pem"));
    List<String> commands = List.of("rotate-ca", "rotate-secrets-key");
    for (String command : commands) {
      assertThat(cli.runCommand("cluster", command, "--cluster-dir", otherDirectory).stderr())
          .contains("server 1 does not trust the CA in " + otherDirectory);
    }
    assertThat(otherDirectory.resolve("ca.pem")).hasContent(otherCa);

    killProcess("server-2");
    for (String command : commands) {
      assertThat(rotateKey(command, "--request-timeout=3s").stderr()).contains("server 2: ");
    }

    // It refuses during a rotation.
    cli.runSuccessfully(
        "cluster", "init-server", "--cluster-dir", clusterDirectory, "--id=4", "127.0.0.1:4000");
  }

  @Test
  void secretsKeyRotationResumesAfterACrashAndStopsNoTask() throws Exception {
    String oldKey = Files.readString(clusterDirectory.resolve("secrets.key"));
    List<String> server = killProcess("server-2");
    assertThat(rotateKey("rotate-secrets-key", "--request-timeout=3s").stderr())
        .contains("server 2: ");
    startProcess("server-2", server);
    assertThat(rotateKey("rotate-secrets-key").stderr()).contains("only the new key");
    startProcess("server-1", killProcess("server-1"));

    String newKey = Files.readString(clusterDirectory.resolve("secrets.key"));
    assertThat(newKey).isNotEqualTo(oldKey);
    try (Stream<Path> files = Files.walk(clusterDirectory, 3)) {
      List<Path> keyFiles =
          files.filter(file -> file.getFileName().toString().contains("secrets.key")).toList();
      assertThat(keyFiles).hasSize(5);
      assertThat(keyFiles)
          .allSatisfy(file ->
              assertThat(file).hasContent(file.toString().contains(".until-") ? oldKey : newKey));
    }
    assertThatTasksRunAndStart();
  }

  /** N1970. */
  @Test
  void serverRefusesACaThatIsNotYetValid() throws Exception {
    CertificateAuthority current = CertificateAuthority.readFrom(clusterDirectory);
    new Authorities(current, current, CaStage.FINISH)
        .writeStage(
            clusterDirectory,
            CertificateAuthority.generateAuthority(Instant.now().plus(Duration.ofDays(2))),
            CaStage.TRUST);

    assertThat(rotateKey("rotate-ca").stderr()).contains("the new CA is valid only from");
    assertThat(clusterDirectory.resolve("server-1/tls/next-ca")).doesNotExist();
  }

  /** N1691. The servers' copy of the key is then the only one. */
  @Test
  void secretsKeyRotationRefusesADirectoryThatLacksTheClustersKey() throws Exception {
    Path keyFile = clusterDirectory.resolve("secrets.key");
    String firstKey = Files.readString(keyFile);
    assertThat(rotateKey("rotate-secrets-key").exitCode()).isZero();
    String secondKey = Files.readString(keyFile);
    Files.writeString(keyFile, firstKey);

    assertThat(rotateKey("rotate-secrets-key").stderr()).contains("an outdated copy");
    assertThat(clusterDirectory.resolve("server-1/tls/secrets.key")).hasContent(secondKey);
    assertThat(clusterDirectory.resolve("secrets.key.next")).doesNotExist();

    Files.writeString(keyFile, secondKey);
    assertThat(rotateKey("rotate-secrets-key").exitCode()).isZero();
  }

  private void assertThatTasksRunAndStart() throws Exception {
    for (String taskId : runJob("after")) {
      waitUntil(() -> cli.runCommand("task", "logs", taskId).stdout().contains("first-value"));
    }
    assertThat(listRunningTaskIds("before")).isEqualTo(taskIds);
  }

  private Cli.Result rotateKey(String command, String... options) throws Exception {
    return cli.runCommand(
        Stream.concat(
                Stream.of("cluster", command, "--cluster-dir", clusterDirectory),
                Stream.of(options))
            .toArray());
  }

  private List<String> runJob(String name) throws Exception {
    cli.runSuccessfully("job", "run", cli.writeFile("job.yaml", JOB + "name: " + name));
    return listRunningTaskIds(name);
  }

  private List<String> listRunningTaskIds(String jobName) throws Exception {
    List<String> ids = new ArrayList<>();
    cli.readJson("task", "list", "--job", jobName, "--state=running")
        .forEach(task -> ids.add(task.get("id").asString()));
    return ids;
  }

  /** Returns the process's command. */
  private List<String> killProcess(String name) throws Exception {
    ProcessHandle process = cluster.getProcess(name);
    String command = Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"));
    process.destroyForcibly();
    process.onExit().join();
    return Splitter.on('\0').omitEmptyStrings().splitToList(command);
  }

  private void startProcess(String name, List<String> command) throws Exception {
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile());
    restartedProcesses.put(name, builder.start());
  }
}
