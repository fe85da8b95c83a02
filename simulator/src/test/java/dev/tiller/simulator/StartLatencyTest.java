package dev.tiller.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.simulator.StartLatencyRun.Round;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Bounds the start latency under faults of any minority. -Dstarts.seeds runs more seeds. */
class StartLatencyTest {
  private static final long RETURN_MILLIS = 100;

  @Test
  void successiveFaultsOfAMinorityDelayStartsOnlyBriefly() {
    List<Round> rounds =
        LongStream.range(0, Long.getLong("starts.seeds", 8))
            .parallel()
            .mapToObj(StartLatencyRun::runSeed)
            .flatMap(List::stream)
            .toList();

    assertThat(rounds)
        .allSatisfy(round -> {
          assertThat(round.duringFault().startMillis()).isLessThanOrEqualTo(getMaxMillis(round));
          assertThat(round.afterReturn().startMillis()).isLessThanOrEqualTo(RETURN_MILLIS);
        });
  }

  private static long getMaxMillis(Round round) {
    return switch (round.leaderFault()) {
      case null -> 250;
      case KILL, POWER_LOSS, PAUSE, PARTITION, OUTBOUND_BLOCK ->
          round.followerFaults().isEmpty() ? 350 : 500;
      default -> 500;
    };
  }
}
