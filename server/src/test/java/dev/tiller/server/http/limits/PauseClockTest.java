package dev.tiller.server.http.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class PauseClockTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private long nowNanos;
  private final PauseClock clock = new PauseClock(() -> nowNanos);

  @Test
  void slowRoundsOfABusyServerDelayNoRequest() {
    LongSupplier request = clock.trackRequest();

    runRounds(100, SECOND_NANOS - 1);

    assertThat(request.getAsLong()).isZero();
  }

  @Test
  void pauseCountsForTheRequestsThatAreReadUntilItsBacklogEnds() {
    LongSupplier inProgress = clock.trackRequest();
    nowNanos += 20 * SECOND_NANOS;
    assertThat(clock.trackRequest().getAsLong()).isEqualTo(20 * SECOND_NANOS);
    runRounds(PauseClock.BACKLOG_ROUND_COUNT - 1, 1);
    LongSupplier lastOfBacklog = clock.trackRequest();
    runRounds(1, 1);

    assertThat(clock.trackRequest().getAsLong()).isZero();
    assertThat(inProgress.getAsLong()).isEqualTo(20 * SECOND_NANOS);
    assertThat(lastOfBacklog.getAsLong()).isEqualTo(20 * SECOND_NANOS);
  }

  @Test
  void pausesWithinOneBacklogAddUp() {
    runRounds(3, 2 * SECOND_NANOS);

    assertThat(clock.trackRequest().getAsLong()).isEqualTo(6 * SECOND_NANOS);
  }

  private void runRounds(int roundCount, long intervalNanos) {
    for (int index = 0; index < roundCount; index++) {
      nowNanos += intervalNanos;
      clock.recordRound();
    }
  }
}
