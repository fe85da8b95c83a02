package dev.tiller.server.log.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.raft.Operation;
import dev.tiller.server.log.driver.VirtualTimeCluster.Server;
import dev.tiller.server.log.model.PeerFrame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code tiller cluster recover} on disks and clusters for which it is a mistake. */
class RecoveryCommandsTest {
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(10);

  private VirtualTimeCluster cluster;
  private Server first;
  private Server second;
  private Server third;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new VirtualTimeCluster(directory, 3);
    first = cluster.getServer(1);
    second = cluster.getServer(2);
    third = cluster.getServer(3);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest(name = "the former epoch has {0} more elections")
  @ValueSource(ints = {0, 4})
  void survivorsOfDifferentEpochsWaitUntilOneIsEmptied(int electionCount) throws IOException {
    cluster.transferLeadership(2);
    first.stop();
    for (int count = 0; count < electionCount; count++) {
      cluster.transferLeadership(3 - count % 2);
    }
    cluster.commitValue();
    recoverServers(first);
    long value = cluster.commitValue();

    recoverServers(first, second);
    assertThat(cluster.servers).noneMatch(Server::isLeader);
    assertThat(first.getRecoveryDetail()).contains("servers [1, 2] hold different histories");
    assertThat(second.getRecoveryDetail()).isEqualTo(first.getRecoveryDetail());

    second.stop();
    second.deleteFiles("");
    recoverServers(first, second);
    assertThat(second.listener.getValues()).containsExactly(value);
  }

  @Test
  void trustDiskRefusesADirectoryWithOnlyASnapshotAndTheSpareSegment() throws IOException {
    cluster.commitValue();
    first.stop();
    first.deleteMark();
    for (Path segment : first.listFiles(".log").reversed().stream().skip(1).toList()) {
      Files.delete(segment);
    }

    assertThatThrownBy(() -> RaftAdmin.trustDisk(first.getStorageOptions()))
        .hasMessageContaining("lost its log");
  }

  @ParameterizedTest(name = "the spare segment remains: {0}")
  @ValueSource(booleans = {false, true})
  void trustDiskRefusesADirectoryThatLostItsLastSegment(boolean keepsSpare) throws IOException {
    for (int count = 0; count < 3; count++) {
      cluster.commitValue(VirtualTimeCluster.SEGMENT_BYTES * 2 / 3);
    }
    first.stop();
    first.deleteMark();
    List<Path> segments = first.listFiles(".log").reversed();
    assertThat(segments).hasSize(4);
    for (Path segment : segments.subList(keepsSpare ? 1 : 0, 2)) {
      Files.delete(segment);
    }

    assertThatThrownBy(() -> RaftAdmin.trustDisk(first.getStorageOptions()))
        .hasMessageContaining("lost its log");
  }

  @Test
  void trustDiskRefusesADirectoryWithoutLogAndSnapshot() throws IOException {
    first.stop();
    first.deleteMark();
    first.deleteFiles(".snapshot");
    // The last segment is the empty spare one.
    for (Path segment : first.listFiles(".log").reversed().stream().skip(1).toList()) {
      Files.delete(segment);
    }

    assertThatThrownBy(() -> RaftAdmin.trustDisk(first.getStorageOptions()))
        .hasMessageContaining("lost its log");
  }

  @Test
  void trustDiskRefusesADirectoryThatHasRunSinceItLostItsSegments() throws IOException {
    cluster.commitValue();
    cluster.stopServers();
    first.deleteMark();
    first.deleteFiles(".log");
    first.start();
    cluster.runFor(OBSERVATION_TIME);
    first.stop();

    assertThatThrownBy(() -> RaftAdmin.trustDisk(first.getStorageOptions()))
        .hasMessageContaining("lost its log");
  }

  @Test
  void soleSurvivorWithoutStateIsRefusedAndKeepsItsLog() throws IOException {
    long value = cluster.commitValue();
    cluster.stopServers();
    Path snapshotFile = first.listFiles(".snapshot").getFirst();
    byte[] snapshot = Files.readAllBytes(snapshotFile);
    RecoveryTest.flipByte(snapshotFile, snapshot.length - 1);

    assertThatThrownBy(() -> first.forceMembers(first)).hasMessageContaining("cluster restore");

    Files.write(snapshotFile, snapshot);
    recoverServers(first);
    assertThat(first.listener.getValues()).containsExactly(value);
  }

  @Test
  void survivorsThatAllLackStateElectNoLeader() throws IOException {
    cluster.stopServers();
    first.deleteFiles("");
    second.deleteFiles("");

    recoverServers(first, second);

    assertThat(cluster.servers).noneMatch(Server::isLeader);
    assertThat(first.getRecoveryDetail()).contains("cluster restore");
  }

  @Test
  void recoveryOfARemovedServerStartsNoSecondCluster() throws IOException {
    cluster.executeOperation(new Operation.RemoveServer(3));
    assertRecoveryIsAMistake(third);
  }

  @Test
  void recoveryOfALostServerStartsNoClusterBesideTheRecoveredOne() throws IOException {
    recoverServers(first);
    assertRecoveryIsAMistake(third);
  }

  @Test
  void followerForgetsAForkThatSendsAFrameOfItsOwnEpoch() throws IOException {
    PeerFrame frame = recoverBesideReturningServer();
    Server follower = first.isLeader() ? second : first;
    third.stop();
    third.deleteFiles("");
    PeerFrame formerFrame = frame.toBuilder().clearEpoch().build();
    var _ = follower.log.receiveFrame(third.getPeer(), formerFrame);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(follower.log.getStatus().forkedServerIds()).containsExactly(3);

    var _ = follower.log.receiveFrame(third.getPeer(), frame);

    cluster.runFor(Duration.ofSeconds(1));
    assertThat(follower.log.getStatus().forkedServerIds()).isEmpty();
  }

  @Test
  void emptiedForkThatIsAddedAgainIsNoForkForAnyServer() throws IOException {
    recoverBesideReturningServer();
    third.stop();
    third.deleteFiles("");
    third.start();
    cluster.executeOperation(new Operation.AddServer(3, third.getPeer().getAddress(), true));
    cluster.runFor(OBSERVATION_TIME);

    assertThat(cluster.servers)
        .allMatch(server -> server.log.getStatus().forkedServerIds().isEmpty());
  }

  @Test
  void forkThatIsNoMemberIsReportedForFiveMinutesAfterItsLastMessage() throws IOException {
    PeerFrame formerFrame = recoverBesideReturningServer().toBuilder().clearEpoch().build();
    third.stop();
    var _ = first.log.receiveFrame(third.getPeer(), formerFrame);

    cluster.runFor(Duration.ofSeconds(150));
    cluster.runFor(Duration.ofSeconds(149));
    assertThat(first.log.getStatus().forkedServerIds()).containsExactly(3);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(first.log.getStatus().forkedServerIds()).isEmpty();
  }

  /** Returns a frame for the replica, of the epoch that servers 1 and 2 have begun. */
  private PeerFrame recoverBesideReturningServer() throws IOException {
    recoverServers(first, second);
    third.start();
    cluster.runFor(OBSERVATION_TIME);
    assertThat(List.of(first, second))
        .allMatch(server -> server.log.getStatus().forkedServerIds().equals(List.of(3)));
    return PeerFrame.newBuilder()
        .setEpoch(first.sentEpoch)
        .setMessage(PeerMessage.getDefaultInstance())
        .build();
  }

  private void assertRecoveryIsAMistake(Server server) throws IOException {
    long term = first.listener.leaderTerm;
    server.stop();
    cluster.runFor(Duration.ofSeconds(1));
    server.forceMembers(server);
    server.start();
    cluster.runFor(OBSERVATION_TIME);

    assertThat(server.isLeader()).isFalse();
    assertThat(server.failure).contains("server 1 still led a quorum");
    assertThat(first.listener.leaderTerm).isEqualTo(term);
  }

  private void recoverServers(Server... survivors) throws IOException {
    cluster.stopServers();
    // Frames in transit reach no restarted server.
    cluster.runFor(Duration.ofSeconds(1));
    for (Server survivor : survivors) {
      survivor.forceMembers(survivors);
      survivor.start();
    }
    cluster.runFor(OBSERVATION_TIME);
  }
}
