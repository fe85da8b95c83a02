package dev.tiller.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.tiller.client.Api;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobRevision;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskState;
import dev.tiller.client.model.TokenInfo;
import dev.tiller.core.model.Member;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.protocol.transport.ServerAddresses;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.log.driver.RaftAdmin;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.server.log.storage.LocalDisk;
import dev.tiller.server.secrets.SecretsKey;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Opens the files that each release wrote: the configuration and data directory of a one-server
 * cluster, with a snapshot and later log entries, and a backup. Never regenerate these fixtures;
 * add another for each release. From 0.4.0 on, a fixture also has secrets with their key, and the
 * responses that the release gave for its data, by path.
 */
@ParameterizedClass
@CsvSource({
  "0.1.0, 2027-01-07T22:00:00Z",
  "0.2.0, 2027-01-10T05:00:00Z",
  "0.3.0, 2027-01-10T05:00:00Z",
  "0.4.0, 2027-01-10T14:58:00Z"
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
  void dataDirectoryOpensAndAcceptsWrites() throws Exception {
    // The fixture holds no TLS keys, and its ports may be in use, so a new cluster supplies both.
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
    if (hasResponses()) {
      Files.copy(getKeyFile(), config.getSecretsKeyFile(), StandardCopyOption.REPLACE_EXISTING);
    }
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
      if (hasResponses()) {
        assertResponses(cluster, "credential-responses.json");
      }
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
  void backupRestores() throws Exception {
    List<Member> members = TestCluster.createMembers(1);
    ClusterFiles files =
        ClusterInitializer.restoreCluster(
            directory.resolve("cluster"),
            members,
            fixtureDirectory.resolve("backup"),
            hasResponses() ? getKeyFile() : null,
            false);

    try (var cluster = new TestCluster(files, members, fixtureTime)) {
      assertFixtureJobs(cluster);
    }
  }

  /** The job "after-snapshot", and version 2 of "routes", exist only in the log. */
  private void assertFixtureJobs(TestCluster cluster) throws Exception {
    assertThat(cluster.execute(Api.listJobs(null, null, null)).items())
        .extracting(JobSummary::name)
        .containsExactly("after-snapshot", "blocked", "nightly", "report", "routes");
    assertThat(cluster.execute(Api.listJobVersions("routes")).items())
        .extracting(JobRevision::version)
        .containsExactly(2L, 1L);
    if (hasResponses()) {
      assertResponses(cluster, "responses.json");
      SecretsKey key = SecretsKey.readFrom(getKeyFile());
      assertThat(cluster.getServer(1).getNode().getLocalState().getSecrets())
          .extracting(key::decryptSecret)
          .contains("fixture value");
    }
  }

  private boolean hasResponses() {
    return !List.of("0.1.0", "0.2.0", "0.3.0").contains(version);
  }

  private Path getKeyFile() {
    return fixtureDirectory.resolve(SecretsKey.FILE_NAME);
  }

  private void assertResponses(TestCluster cluster, String fileName) throws Exception {
    JsonNode responses = ApiJson.MAPPER.readTree(fixtureDirectory.resolve(fileName));
    assertThat(responses).isNotEmpty();
    String url = ServerAddresses.formatHttpUrl(cluster.getMember(1));
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (String path : responses.propertyNames()) {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create(url + path))
                .header("Authorization", "Bearer " + cluster.getFiles().readAdminToken())
                .build();
        String body =
            await()
                .pollDelay(Duration.ZERO)
                .atMost(TestCluster.TIMEOUT)
                .until(
                    () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
                    response -> response.statusCode() == 200)
                .body();
        assertContainsFields(ApiJson.MAPPER.readTree(body), responses.get(path), path);
      }
    }
  }

  /** A later release may add fields to an object. */
  private static void assertContainsFields(JsonNode actual, JsonNode expected, String path) {
    if (expected.isObject()) {
      for (String name : expected.propertyNames()) {
        assertContainsFields(actual.path(name), expected.get(name), path + "." + name);
      }
    } else if (expected.isArray()) {
      assertThat(actual).as(path).hasSameSizeAs(expected);
      for (int index = 0; index < expected.size(); index++) {
        assertContainsFields(actual.get(index), expected.get(index), path + "[" + index + "]");
      }
    } else {
      assertThat(actual.toString()).as(path).isEqualTo(expected.toString());
    }
  }
}
