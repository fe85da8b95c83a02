package dev.tiller.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.config.Timeouts;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that has lost its majority still decides, and those entries may commit later. */
class WallClockCorrectionTest {
  private static final long WALL_MILLIS = 1_800_000_000_000L;
  private static final long SILENCE_NANOS = Timeouts.RESPONSIVE_NANOS;
  private static final long LATER_WALL_MILLIS = WALL_MILLIS + SILENCE_NANOS / 1_000_000;

  private final PeerTable peers = new PeerTable(1, () -> HealthView.INITIAL);

  @BeforeEach
  void addPeers() {
    peers.setMembers(
        IntStream.rangeClosed(1, 3)
            .mapToObj(id -> Member.newBuilder().setId(id).setVoter(true).build())
            .toList(),
        0);
    reportWallTime(WALL_MILLIS);
  }

  private void reportWallTime(long wallMillis) {
    peers
        .getPeers()
        .forEach(peer -> peer.status = PeerStatus.newBuilder().setWallTimeMs(wallMillis).build());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 70_000})
  void clockThatIsAheadIsIgnoredWhileThePeersAreSilent(long earlierStepMillis) {
    assertThat(peers.correctWallMillis(WALL_MILLIS + earlierStepMillis, 0)).isEqualTo(WALL_MILLIS);

    assertThat(peers.correctWallMillis(LATER_WALL_MILLIS + 70_000, SILENCE_NANOS))
        .isEqualTo(LATER_WALL_MILLIS);
    assertThat(peers.correctWallMillis(LATER_WALL_MILLIS + 10_000, SILENCE_NANOS))
        .isEqualTo(LATER_WALL_MILLIS + 10_000);
  }

  @Test
  void clockThatStepsBackIsIgnoredBesideOnePeer() {
    peers.correctWallMillis(WALL_MILLIS, 0);
    peers.findPeer(3).status = null;

    assertThat(peers.correctWallMillis(WALL_MILLIS - 70_000, 0)).isEqualTo(WALL_MILLIS);
  }

  @Test
  void nonVotersDoNotMoveTheMedian() {
    peers.setMembers(
        IntStream.rangeClosed(1, 5)
            .mapToObj(id -> Member.newBuilder().setId(id).setVoter(id <= 3).build())
            .toList(),
        0);
    for (int id = 4; id <= 5; id++) {
      peers.findPeer(id).status =
          PeerStatus.newBuilder().setWallTimeMs(WALL_MILLIS + 70_000).build();
    }

    assertThat(peers.correctWallMillis(WALL_MILLIS + 70_000, 0)).isEqualTo(WALL_MILLIS);
  }

  @Test
  void unconfirmedClockDoesNotPrecedeTheLog() {
    peers.recordLoggedWallMillis(WALL_MILLIS);

    assertThat(peers.correctWallMillis(WALL_MILLIS - 70_000, SILENCE_NANOS)).isEqualTo(WALL_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"70000, 0", "-70000, 0", "0, 70000", "0, -70000"})
  void logDecidesBetweenTwoUnconfirmedClocks(long ownStepMillis, long peerStepMillis) {
    peers.recordLoggedWallMillis(WALL_MILLIS - 30_000);
    reportWallTime(WALL_MILLIS + peerStepMillis);
    peers.findPeer(3).status = null;

    assertThat(peers.correctLeaderWallMillis(WALL_MILLIS + ownStepMillis, 0))
        .isEqualTo(WALL_MILLIS);
  }

  @Test
  void leaderKeepsTheTimeOfTheLogUntilItHearsAMajority() {
    peers.recordLoggedWallMillis(WALL_MILLIS - 30_000);

    assertThat(peers.correctLeaderWallMillis(WALL_MILLIS, SILENCE_NANOS))
        .isEqualTo(WALL_MILLIS - 30_000);
    assertThat(peers.correctWallMillis(WALL_MILLIS, SILENCE_NANOS)).isEqualTo(WALL_MILLIS);
    assertThat(peers.correctLeaderWallMillis(WALL_MILLIS, 0)).isEqualTo(WALL_MILLIS);
  }

  @Test
  void timeOfTheLogAdvancesWhileAllClocksAreBehindItAndDisagree() {
    reportWallTime(WALL_MILLIS - 200_000);
    peers.findPeer(3).status = null;
    peers.recordLoggedWallMillis(WALL_MILLIS);
    assertThat(peers.correctLeaderWallMillis(WALL_MILLIS - 100_000, 0)).isEqualTo(WALL_MILLIS);

    // An entry applies some time after it got its timestamp.
    peers.recordLoggedWallMillis(WALL_MILLIS + 300);

    assertThat(peers.correctLeaderWallMillis(WALL_MILLIS - 99_500, 500_000_000))
        .isEqualTo(WALL_MILLIS + 500);
  }

  /** Statuses from before or during the pause may be the latest that this server has handled. */
  @Test
  void peersContradictNoClockJustAfterAPause() {
    long pauseNanos = 60_000_000_000L;
    peers.correctWallMillis(WALL_MILLIS, 0);

    peers.discountPause(pauseNanos, pauseNanos);
    assertThat(peers.correctWallMillis(WALL_MILLIS + 60_000, pauseNanos))
        .isEqualTo(WALL_MILLIS + 60_000);

    peers.getPeers().forEach(peer -> peer.heardNanos = pauseNanos + SILENCE_NANOS);
    assertThat(peers.correctWallMillis(WALL_MILLIS + 61_000, pauseNanos + SILENCE_NANOS))
        .isEqualTo(WALL_MILLIS);
  }

  /** A leader may handle buffered statuses and decide commands before it notices its pause. */
  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "16000, false"})
  void outdatedStatusesDoNotSetTheTimeAfterAPause(long ownAdvanceMillis, boolean isDiscounted) {
    long pauseNanos = 16_000_000_000L;
    peers.correctWallMillis(WALL_MILLIS, 0);

    peers.getPeers().forEach(peer -> peer.heardNanos = pauseNanos);
    if (isDiscounted) {
      peers.discountPause(pauseNanos, pauseNanos);
    }

    assertThat(peers.correctWallMillis(WALL_MILLIS + ownAdvanceMillis, pauseNanos))
        .isEqualTo(WALL_MILLIS + 16_000);
  }

  @Test
  void stepThatAMajoritySharesCounts() {
    peers.correctWallMillis(WALL_MILLIS, 0);
    reportWallTime(WALL_MILLIS + 70_000);

    assertThat(peers.correctWallMillis(WALL_MILLIS + 70_001, 0)).isEqualTo(WALL_MILLIS + 70_001);
  }
}
