package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ConnectPacerTest {
  private final ConnectPacer pacer = new ConnectPacer(new SplittableRandom(1));

  /** N1161. */
  @Test
  void onlyAnInitialConnectionEndsTheLongBackoffOfAStandby() {
    for (int attempt = 0; attempt < 3; attempt++) {
      pacer.recordFailure(SECONDS.toNanos(2));
    }

    pacer.recordSuccess(0, /* isInitial= */ false);
    assertThat(findLongestDelayNanos()).isGreaterThan(SECONDS.toNanos(50));
    pacer.recordSuccess(0, /* isInitial= */ true);
    assertThat(findLongestDelayNanos()).isLessThan(SECONDS.toNanos(1));
  }

  private long findLongestDelayNanos() {
    return LongStream.generate(() -> pacer.chooseStandbyDelayNanos(false, false, 0))
        .limit(100)
        .max()
        .orElseThrow();
  }
}
