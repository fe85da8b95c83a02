package dev.tiller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs {@code -Dtiller.raft.seeds} schedules from {@code -Dtiller.raft.firstSeed}. {@code
 * -Dtiller.raft.trace=true} prints every action.
 */
class RandomScheduleTest {
  @Test
  void everyScheduleIsSafeAndEndsInProgress() {
    assertThat(
            runSeeds(
                Long.getLong("tiller.raft.firstSeed", 0), Long.getLong("tiller.raft.seeds", 100)))
        .isEmpty();
  }

  /** Returns a description of each failure. */
  static List<String> runSeeds(long firstSeed, long seedCount) {
    return LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .mapToObj(RandomScheduleTest::runSeed)
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<String> runSeed(long seed) {
    try {
      new RandomSchedule(seed).run();
      return Optional.empty();
    } catch (AssertionError | RuntimeException e) {
      return Optional.of("seed=%d: %s at %s".formatted(seed, e, e.getStackTrace()[0]));
    }
  }
}
