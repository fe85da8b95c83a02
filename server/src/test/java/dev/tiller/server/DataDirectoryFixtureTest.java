package dev.tiller.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.io.MoreFiles;
import dev.tiller.client.Api;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobRevision;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskState;
import dev.tiller.client.model.TokenInfo;
import dev.tiller.core.model.Member;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.log.driver.RaftAdmin;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.server.log.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the files that each release wrote: the configuration and data directory of a one-server
 * cluster, with a snapshot and later log entries, and a backup. Never regenerate these fixtures;
 * add another for each release.
 */
@ParameterizedClass
@CsvSource({
  "0.1.0, 2027-01-07T22:00:00Z",
  "0.2.0, 2027-01-10T05:00:00Z",
  "0.3.0, 2027-01-10T05:00:00Z"
})
class DataDirectoryFixtureTest {
  @Parameter(0)
  String version;

  /** Shortly after the files were written. A day later, their finished jobs are deleted. */
  @Parameter(1)
  Instant fixtureTime;

  @TempDir Path directory;
  private Path fixtureDirectory;

  @BeforeEach
  void extractFixture() throws IOException {
    fixtureDirectory = directory.resolve("fixture");
    try (FileSystem archive =
            FileSystems.newFileSystem(
                Path.of("src/test/resources/fixtures/server-%s.zip".formatted(version)));
        Stream<Path> entries = Files.walk(archive.getPath("/"))) {
      for (Path entry : entries.toList()) {
        Files.copy(entry, Path.of(fixtureDirectory + entry.toString()));
      }
    }
  }

  @Test
  void dataDirectoryOpensAndAcceptsWrites() throws IOException {
    // The fixture holds no keys, and its ports may be in use, so a new cluster supplies both.
    List<Member> members = TestCluster.createMembers(1);
    ClusterFiles files =
        ClusterInitializer.initializeCluster(directory.resolve("cluster"), members);
    ServerConfig config = ServerConfig.loadConfig(files.getConfigFile(1));
    Path dataDirectory = config.dataDirectory();
    MoreFiles.deleteRecursively(dataDirectory);
    Files.move(ServerConfig.loadConfig(fixtureDirectory).dataDirectory(), dataDirectory);
    Files.move(
        fixtureDirectory.resolve("admin-token"),
        files.getAdminTokenFile(),
        StandardCopyOption.REPLACE_EXISTING);
    RaftAdmin.forceMembers(
        new DataDirectory.Options(new LocalDisk(config.getRaftDirectory(), directory, 1), 1),
        members);

    try (var cluster = new TestCluster(files, members, fixtureTime)) {
      assertFixtureJobs(cluster);
      assertThat(cluster.execute(Api.listJobTasks("routes", TaskState.RUNNING)).items())
          .extracting(TaskInfo::slot, TaskInfo::worker)
          .containsExactlyInAnyOrder(
              tuple(0, "worker-1"), tuple(1, "worker-1"), tuple(2, "worker-1"));
      assertThat(cluster.execute(Api.listTokens()).items())
          .extracting(TokenInfo::name)
          .contains("ci");
      assertThat(cluster.execute(Api.listRepairs()).items()).isEmpty();
      assertThat(cluster.getServer(1).getNode().getCounters().rejectedEntries.sum()).isZero();

      cluster.execute(Api.putJob(JobDefinition.builder("new").command(List.of("true")).build()));
      assertThat(cluster.execute(Api.listJobs("new", null, null)).items()).hasSize(1);
      assertThat(cluster.getServer(1).getNode().getLocalState().getClusterInfo().getFeatureLevel())
          .isGreaterThanOrEqualTo(FeatureLevels.MIN_WRITTEN);

      // Version 0.1.0 hashed requests differently, so a different hash may belong to a repeat.
      cluster.execute(Api.scaleJob("new", 2).withIdempotencyKey("key"));
      assertThatThrownBy(() -> cluster.execute(Api.scaleJob("new", 3).withIdempotencyKey("key")))
          .matches(failure ->
              failure.getMessage().contains("outcome unknown") == version.equals("0.1.0"));
    }
  }

  @Test
  void backupRestores() throws IOException {
    List<Member> members = TestCluster.createMembers(1);
    ClusterFiles files =
        ClusterInitializer.restoreCluster(
            directory.resolve("cluster"), members, fixtureDirectory.resolve("backup"));

    try (var cluster = new TestCluster(files, members, fixtureTime)) {
      assertFixtureJobs(cluster);
    }
  }

  /** The job "after-snapshot", and version 2 of "routes", exist only in the log. */
  private static void assertFixtureJobs(TestCluster cluster) {
    assertThat(cluster.execute(Api.listJobs(null, null, null)).items())
        .extracting(JobSummary::name)
        .containsExactly("after-snapshot", "blocked", "nightly", "report", "routes");
    assertThat(cluster.execute(Api.listJobVersions("routes")).items())
        .extracting(JobRevision::version)
        .containsExactly(2L, 1L);
  }
}
