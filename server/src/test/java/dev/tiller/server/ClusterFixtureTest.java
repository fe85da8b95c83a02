package dev.tiller.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tiller.client.Api;
import dev.tiller.client.model.ServerRole;
import dev.tiller.client.model.ServerStatus;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.config.ServerConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the directories of a cluster of version 0.1.0, before its first start and after it had
 * added voter 4 and non-voter 5 and removed server 1. Server 2 holds those changes in its snapshot,
 * and the others in their logs. Never regenerate this fixture.
 */
class ClusterFixtureTest {
  private static final Path FIXTURE = Path.of("src/test/resources/fixtures/cluster-0.1.0.zip");

  /** Shortly after the files were written. A day later, their finished jobs are deleted. */
  private static final Instant FIXTURE_TIME = Instant.parse("2027-01-08T15:30:00Z");

  private static final String[] JOB_NAMES = {
    "before-snapshots", "between-snapshots", "in-log-only"
  };

  @TempDir Path directory;
  private FileChannel lockFile;

  /** The fixture's loopback addresses are part of its membership, so builds take turns. */
  @BeforeEach
  void extractFixture() throws IOException {
    Path lock =
        Path.of(
            System.getProperty("java.io.tmpdir"),
            "tiller-fixture-%s.lock".formatted(System.getProperty("user.name")));
    lockFile = FileChannel.open(lock, CREATE, WRITE);
    lockFile.lock();
    try (FileSystem archive = FileSystems.newFileSystem(FIXTURE);
        Stream<Path> entries = Files.walk(archive.getPath("/"))) {
      for (Path entry : entries.skip(1).toList()) {
        Files.copy(entry, Path.of(directory + entry.toString()));
      }
    }
  }

  @AfterEach
  void releaseAddresses() throws IOException {
    lockFile.close();
  }

  @Test
  void clusterKeepsItsJobsAndItsChangedMembership() throws Exception {
    try (var script = startCluster("running", List.of(2, 3, 4, 5))) {
      script.assertJobs(List.of(2, 3, 4, 5), JOB_NAMES);
      assertThat(script.execute(2, Api.getCluster()).servers())
          .extracting(ServerStatus::id, server -> server.role() == ServerRole.NON_VOTER)
          .containsExactly(tuple(2, false), tuple(3, false), tuple(4, false), tuple(5, true));
      assertThat(script.execute(2, Api.listRepairs()).items()).isEmpty();

      script.wipeAndRestart(3);
      script.assertJobs(List.of(3), JOB_NAMES);
      script.killServers(4);
      script.startNewServer(script.getConfig(4).getSelf());
      script.assertJobs(List.of(4), JOB_NAMES);
    }
  }

  @Test
  void clusterThatNeverStartedIsFounded() throws Exception {
    try (var script = startCluster("unstarted", List.of(1, 2, 3))) {
      script.submitJob(1, "first");

      script.assertJobs(List.of(1, 2, 3), "first");
    }
  }

  @Test
  void backupRestores() throws Exception {
    List<Member> members = TestCluster.createMembers(1);
    ClusterFiles files =
        ClusterInitializer.restoreCluster(
            directory.resolve("restored"), members, directory.resolve("backup"));

    try (var script = new ClusterScript(directory, new TestCluster(files, members, FIXTURE_TIME))) {
      script.assertJobs(List.of(1), JOB_NAMES);
    }
  }

  /** The fixture holds no keys, so a new CA supplies them. */
  private ClusterScript startCluster(String name, List<Integer> serverIds) throws IOException {
    var files = new ClusterFiles(directory.resolve(name));
    CertificateAuthority authority = CertificateAuthority.generateAuthority();
    authority.writeTo(files.directory());
    List<Member> members = new ArrayList<>();
    for (int serverId : serverIds) {
      ServerConfig config = ServerConfig.loadConfig(files.getConfigFile(serverId));
      authority.writeTo(config.tlsDirectory());
      authority
          .issueCredentials(new Identity.Server(serverId), List.of())
          .writeTo(config.tlsDirectory());
      members.add(config.getSelf());
    }
    return new ClusterScript(directory, new TestCluster(files, members, FIXTURE_TIME));
  }
}
