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

    assertThat(clocks.formatReadings(2 * SECOND).split(",", -1)).containsOnly("a:2060", "b:7980");
    assertThat(clocks.formatReadings(6 * SECOND)).isEqualTo("b:11900");
  }

  @Test
  void delayedAndMalformedReadingsAreIgnored() {
    clocks.recordReading("a:100", 0);

    for (String header : new String[] {"a:200", null, "17", ":17", "b:", "b:x"}) {
      clocks.recordReading(header, SECOND);
    }

    assertThat(clocks.formatReadings(SECOND)).isEqualTo("a:1080");
  }
}
