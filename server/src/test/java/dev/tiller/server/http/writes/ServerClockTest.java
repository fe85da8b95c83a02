package dev.tiller.server.http.writes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ApiHeaders;
import io.vertx.core.MultiMap;
import org.junit.jupiter.api.Test;

class ServerClockTest {
  private long nowNanos;
  private final ServerClock clock = new ServerClock(() -> nowNanos);

  @Test
  void writeExpiresBeforeAFastClientGivesUpOnASlowServer() {
    ServerClock.Deadline deadline =
        clock.parseDeadline(
            MultiMap.caseInsensitiveMultiMap()
                .add(ApiHeaders.CLOCK, clock.formatReading())
                .add(ApiHeaders.TIMEOUT, "11000"));

    nowNanos = MILLISECONDS.toNanos(8_000);
    assertThat(deadline.hasPassed()).isFalse();
    // In 10 s, clocks that are slewed by 10% advance by 11 s and by 9 s.
    nowNanos = MILLISECONDS.toNanos(9_000);
    assertThat(deadline.hasPassed()).isTrue();
  }
}
