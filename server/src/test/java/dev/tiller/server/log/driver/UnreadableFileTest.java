package dev.tiller.server.log.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.Operation;
import dev.tiller.server.log.driver.VirtualTimeCluster.Server;
import dev.tiller.server.log.storage.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnreadableFileTest {
  @TempDir Path directory;

  @ParameterizedTest(name = "{1} of {0} servers cannot read their {2}")
  @CsvSource({"1,1,.log", "1,1,.snapshot", "1,1,metadata", "3,2,.log", "3,3,.log", "5,3,.log"})
  void fileThatThePeersCannotReplaceIsKeptUntilItIsReadable(
      int serverCount, int faultyCount, String suffix) throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, serverCount)) {
      long value = cluster.commitValue();
      cluster.stopServers();
      List<Server> faultyServers = cluster.servers.subList(0, faultyCount);
      for (Server server : faultyServers) {
        server.unreadableFile = server.listFiles(suffix).getFirst();
      }
      startServers(cluster);
      cluster.runFor(Duration.ofSeconds(30));

      for (Server server : faultyServers) {
        assertThat(server.getRecoveryDetail()).contains("cannot read");
        assertThat(server.dataDirectory.resolve("discarded")).doesNotExist();
        server.unreadableFile = null;
      }
      awaitValue(cluster, value);
    }
  }

  @ParameterizedTest(name = "one of {0} servers cannot read its {1}; all have rebooted: {2}")
  @CsvSource({
    "2,.log,false",
    "3,.log,false",
    "3,.log,true",
    "3,.snapshot,true",
    "3,metadata,true",
    "5,.log,true"
  })
  void fileThatThePeersCanReplaceIsDiscardedAfterTenFailures(
      int serverCount, String suffix, boolean isReboot) throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, serverCount)) {
      long value = cluster.commitValue();
      cluster.stopServers();
      for (Server server : isReboot ? cluster.servers : List.<Server>of()) {
        server.deleteMark();
      }
      Server faulty = cluster.getServer(1);
      Path file = faulty.listFiles(suffix).getFirst();
      faulty.unreadableFile = file;
      startServers(cluster);
      Path discardedFile = file.resolveSibling("discarded").resolve(file.getFileName());

      cluster.runFor(Duration.ofSeconds(9));
      assertThat(discardedFile).doesNotExist();
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(discardedFile).exists();
      awaitValue(cluster, value);
    }
  }

  @Test
  void wipedServerThatAwaitsTheLogIsNoReasonToDiscardASegment() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 2)) {
      long value = cluster.commitValue();
      cluster.stopServers();
      Server faulty = cluster.getServer(1);
      Server wiped = cluster.getServer(2);
      wiped.deleteFiles("");
      startServers(cluster);
      cluster.runUntil("a floor", () -> wiped.getRecoveryDetail().contains("waits for a leader"));
      faulty.stop();
      faulty.unreadableFile = faulty.listFiles(".log").getFirst();
      faulty.start();

      cluster.runFor(Duration.ofSeconds(30));
      assertThat(wiped.listener.containsValue(value)).isFalse();
      assertThat(faulty.dataDirectory.resolve("discarded")).doesNotExist();
      faulty.unreadableFile = null;
      awaitValue(cluster, value);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".log", "metadata"})
  void removedServersAreNoReasonToDiscardAFile(String suffix) throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      cluster.transferLeadership(1);
      cluster.getServer(3).stop();
      cluster.executeOperation(new Operation.RemoveServer(3));
      cluster.executeOperation(new Operation.RemoveServer(2));

      assertFileOfFirstServerIsKept(cluster, suffix);
    }
  }

  @Test
  void serversOfAnEarlierEpochAreNoReasonToDiscardASegment() throws IOException {
    assertSurvivorKeepsFile(".log");
  }

  @Test
  void serversOfAnEarlierEpochAreNoReasonToDiscardTheMetadata() throws IOException {
    assertSurvivorKeepsFile("metadata");
  }

  @Test
  void serverWithoutMetadataDiscardsASegmentOnceItsPeersHaveALeader() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      recoverAllServers(cluster);
      long value = cluster.commitValue();
      Path segment = restartWithoutMetadataAndSegment(cluster.getServer(1));

      cluster.runFor(Duration.ofSeconds(15));
      assertThat(segment.resolveSibling("discarded").resolve(segment.getFileName())).exists();
      awaitValue(cluster, value);
    }
  }

  @Test
  void survivorWithoutMetadataKeepsItsSegmentBesideFormerServers() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      cluster.commitValue();
      cluster.stopServers();
      Server survivor = cluster.getServer(1);
      survivor.forceMembers(survivor);
      survivor.start();
      cluster.commitValue();
      cluster.getServer(2).start();
      cluster.getServer(3).start();
      cluster.runFor(Duration.ofSeconds(5));
      Path segment = restartWithoutMetadataAndSegment(survivor);

      cluster.runFor(Duration.ofSeconds(30));
      assertThat(survivor.getRecoveryDetail()).contains("cannot read " + segment.getFileName());
    }
  }

  @Test
  void survivorWithoutMetadataKeepsItsSegmentBesideFormerServersWithALeader() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      cluster.commitValue();
      cluster.stopServers();
      Server survivor = cluster.getServer(1);
      survivor.forceMembers(survivor);
      survivor.start();
      cluster.commitValue();
      Path segment = restartWithoutMetadataAndSegment(survivor);
      cluster.getServer(2).start();
      cluster.getServer(3).start();

      cluster.runFor(Duration.ofSeconds(30));
      assertThat(cluster.servers).anyMatch(Server::isLeader);
      assertThat(segment.resolveSibling("discarded")).doesNotExist();
    }
  }

  @Test
  void survivorsReplaceTheUnreadableMetadataOfOneOfThem() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      recoverAllServers(cluster);
      recoverAllServers(cluster);
      long value = cluster.commitValue();
      Server faulty = cluster.getServer(1);
      faulty.stop();
      faulty.unreadableFile = faulty.listFiles("metadata").getFirst();
      faulty.start();

      cluster.runFor(Duration.ofSeconds(11));
      assertThat(faulty.dataDirectory.resolve("discarded/metadata")).exists();
      awaitValue(cluster, value);
    }
  }

  @Test
  void survivorOfAnEarlierVersionRecordsItsEpochWhenItOpensItsFiles() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      cluster.commitValue();
      cluster.stopServers();
      Server survivor = cluster.getServer(1);
      survivor.forceMembers(survivor);
      survivor.deleteFiles(".epoch");
      DataDirectory.open(survivor.getStorageOptions()).close();

      assertThat(survivor.listFiles(".epoch")).hasSize(1);
    }
  }

  private static void recoverAllServers(VirtualTimeCluster cluster) throws IOException {
    cluster.commitValue();
    cluster.stopServers();
    // No message of the former leader is in flight afterwards.
    cluster.runFor(Duration.ofSeconds(1));
    for (Server server : cluster.servers) {
      server.forceMembers(cluster.servers.toArray(Server[]::new));
    }
    startServers(cluster);
  }

  /** Returns the segment that {@code server} cannot read. */
  private static Path restartWithoutMetadataAndSegment(Server server) throws IOException {
    server.stop();
    server.deleteFiles("metadata");
    // An opening writes new metadata before it reads a segment.
    DataDirectory.open(server.getStorageOptions()).close();
    Path segment = server.listFiles(".log").getFirst();
    server.unreadableFile = segment;
    server.start();
    return segment;
  }

  private void assertSurvivorKeepsFile(String suffix) throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      cluster.commitValue();
      cluster.stopServers();
      Server survivor = cluster.getServer(1);
      survivor.forceMembers(survivor);
      survivor.start();

      assertFileOfFirstServerIsKept(cluster, suffix);
    }
  }

  private static void assertFileOfFirstServerIsKept(VirtualTimeCluster cluster, String suffix)
      throws IOException {
    long value = cluster.commitValue();
    cluster.stopServers();
    Server server = cluster.getServer(1);
    server.unreadableFile = server.listFiles(suffix).getFirst();
    startServers(cluster);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(server.unreadableFile).exists();
    assertThat(server.getRecoveryDetail()).contains("cannot read");
    server.unreadableFile = null;
    cluster.runUntil("the value", () -> server.listener.containsValue(value));
  }

  private static void startServers(VirtualTimeCluster cluster) throws IOException {
    for (Server server : cluster.servers) {
      server.start();
    }
  }

  private static void awaitValue(VirtualTimeCluster cluster, long value) {
    cluster.runUntil(
        "every server has the value",
        () -> cluster.servers.stream().allMatch(server -> server.listener.containsValue(value)));
  }
}
