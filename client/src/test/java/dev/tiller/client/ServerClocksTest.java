package dev.tiller.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ServerClocksTest {
  private static final long SECOND = 1_000_000_000;

  private final ServerClocks clocks = new ServerClocks();

  @Test
  void eachServersReadingAdvancesAtTheLowestRateUntilItExpires() {
    clocks.recordReading("a:100", 0);
    clocks.recordReading("b:7000", SECOND);

    assertThat(clocks.formatReadings(2 * SECOND, 15_000).split(",", -1))
        .containsOnly("a:1700", "b:7800");
    assertThat(clocks.formatReadings(6 * SECOND, 15_000)).isEqualTo("b:11000");
  }

  @Test
  void onlyAReadingOfAnotherServerLetsThatOneAcceptAWrite() {
    assertThat(ServerClocks.includesOtherServer(null, "a:9")).isFalse();
    assertThat(ServerClocks.includesOtherServer("a:1", "a:9")).isFalse();
    assertThat(ServerClocks.includesOtherServer("a:1,b:1", "a:9")).isTrue();
    assertThat(ServerClocks.includesOtherServer("a:1", null)).isTrue();
  }

  @Test
  void delayedAndMalformedReadingsAreIgnored() {
    clocks.recordReading("a:100", 0);

    for (String header : new String[] {"a:200", null, "17", ":17", "b:", "b:x"}) {
      clocks.recordReading(header, SECOND);
    }

    assertThat(clocks.formatReadings(SECOND, 15_000)).isEqualTo("a:900");
  }

  @Test
  void readingThatIsOlderThanTheTimeoutIsOmitted() {
    clocks.recordReading("a:100", 0);

    assertThat(clocks.formatReadings(SECOND, 999)).isEmpty();
    assertThat(clocks.formatReadings(SECOND, 1_000)).isEqualTo("a:900");
  }
}
