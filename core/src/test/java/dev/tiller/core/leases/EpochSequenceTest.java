package dev.tiller.core.leases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.snapshot.Snapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Task ids and fencing tokens start at their epoch's first sequence. */
class EpochSequenceTest {
  private static final long START_MILLIS = 1_800_000_000_000L;

  private final ClusterState backup = beginEpoch(ClusterState.EMPTY, START_MILLIS);

  @Test
  void restoreOfARecentEpochBeginsAboveTheEpochsThatFollowedItsBackup() {
    ClusterState lost = beginEpoch(beginEpoch(backup, START_MILLIS + 5_000), START_MILLIS + 10_000);

    ClusterState restored = beginEpoch(backup, START_MILLIS + 15_000);

    assertThat(restored.getSequence()).isGreaterThan(lost.getSequence() + 1_000_000);
  }

  @Test
  void epochUnderAClockThatIsBehindBeginsFarAboveTheState() {
    ClusterState restored = beginEpoch(backup, START_MILLIS - 60_000);

    assertThat(restored.getSequence()).isGreaterThanOrEqualTo(backup.getSequence() + (1L << 32));
  }

  private static ClusterState beginEpoch(ClusterState state, long wallMillis) {
    return Restore.prepareSnapshot(new Snapshot(state, 1), List.of(), List.of(), 1, wallMillis)
        .state();
  }
}
