package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.cli.dev.LocalCluster;
import dev.tiller.client.Api;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.server.config.ServerConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Damages the files from which real servers read their jobs' contents. */
class MappedSnapshotTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int FILE_BYTES = 200_000;

  /** Their log makes a snapshot due. */
  private static final int JOB_COUNT = 70;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Map<String, String> expectedFiles = new HashMap<>();

  private interface Damage {
    void applyTo(FileChannel part) throws IOException;
  }

  @Test
  void damagedPartGivesNoWrongAnswerAndIsFetchedAgain() throws Exception {
    LocalCluster cluster =
        LocalCluster.createCluster(
            directory, 3, FreePorts.findBasePort(12), LocalCluster.ServerLauncher.DEFAULT);
    try (cluster) {
      cluster.startServers();
      cluster.waitUntilServing(TIMEOUT);
      submitJobs(cluster);

      checkDamage(cluster, 1, part -> part.truncate(part.size() / 2));
      checkDamage(cluster, 2, part -> part.write(ByteBuffer.allocate(FILE_BYTES), part.size() / 2));
    } finally {
      cluster.getFiles().deleteMarks();
    }
  }

  private void submitJobs(LocalCluster cluster) {
    var random = new Random(1);
    try (var client = new TillerClient(cluster.getClientConfig().withTimeout(TIMEOUT))) {
      for (int number = 0; number < JOB_COUNT; number++) {
        var text = new StringBuilder();
        random.ints(FILE_BYTES, 'a', 'z' + 1).forEach(text::appendCodePoint);
        expectedFiles.put("job-" + number, text.toString());
        client.execute(
            Api.putJob(
                JobDefinition.builder("job-" + number)
                    .count(0)
                    .command(List.of("true"))
                    .files(
                        List.of(
                            new JobDefinition.InlineFile(
                                "data", text.toString(), null, null, null, null)))
                    .build()));
      }
    }
  }

  private void checkDamage(LocalCluster cluster, int serverId, Damage damage) throws Exception {
    Path raftDirectory =
        ServerConfig.loadConfig(cluster.getFiles().getConfigFile(serverId)).getRaftDirectory();
    await().atMost(TIMEOUT).until(() -> findLargePart(raftDirectory) != null);
    await().atMost(TIMEOUT).until(() -> isMapped(cluster, serverId, findLargePart(raftDirectory)));
    cluster.killServer(serverId);
    cluster.startServer(serverId);
    cluster.waitUntilServing(TIMEOUT);
    assertThat(countFailedReads(cluster, serverId, TIMEOUT)).isZero();
    Path part = findLargePart(raftDirectory);
    assertThat(isMapped(cluster, serverId, part)).isTrue();

    try (FileChannel channel = FileChannel.open(part, StandardOpenOption.WRITE)) {
      damage.applyTo(channel);
    }

    // The client prefers no server, and must get every answer from one of them.
    assertThat(countFailedReads(cluster.getClientConfig().withTimeout(TIMEOUT))).isZero();
    var _ = countFailedReads(cluster, serverId, Duration.ofMillis(100));
    cluster.killServer(serverId);
    cluster.startServer(serverId);
    cluster.waitUntilServing(TIMEOUT);
    assertThat(countFailedReads(cluster, serverId, TIMEOUT)).isZero();
  }

  private static Path findLargePart(Path raftDirectory) throws IOException {
    try (Stream<Path> files = Files.list(raftDirectory)) {
      return files
          .filter(file -> file.toString().endsWith(".part"))
          .filter(file -> file.toFile().length() > 10L * FILE_BYTES)
          .findFirst()
          .orElse(null);
    }
  }

  private static boolean isMapped(LocalCluster cluster, int serverId, Path part)
      throws IOException {
    long pid = cluster.getProcesses().getProcess(LocalCluster.getProcessName(serverId)).pid();
    return Files.readString(Path.of("/proc/" + pid + "/maps")).contains(part.toString());
  }

  /** Reads every job from one server, and checks each answer. */
  private int countFailedReads(LocalCluster cluster, int serverId, Duration timeout) {
    ClientConfig all = cluster.getClientConfig();
    return countFailedReads(
        new ClientConfig(List.of(all.servers().get(serverId - 1)), all.token(), null, timeout));
  }

  private int countFailedReads(ClientConfig config) {
    int failedCount = 0;
    try (var client = new TillerClient(config)) {
      for (Map.Entry<String, String> expected : expectedFiles.entrySet()) {
        try {
          JobDefinition job = client.execute(Api.getJob(expected.getKey())).definition();
          assertThat(job.files().getFirst().content()).isEqualTo(expected.getValue());
        } catch (TillerException _) {
          failedCount++;
        }
      }
    }
    return failedCount;
  }
}
