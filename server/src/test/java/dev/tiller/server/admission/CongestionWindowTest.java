package dev.tiller.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.server.config.Timeouts;
import org.junit.jupiter.api.Test;

class CongestionWindowTest {
  private static final int COMMAND_BYTES = 200 << 10;

  private final CongestionWindow window = new CongestionWindow();

  @Test
  void singleCommandsOpenTheWindowOnlyForTwo() {
    for (int index = 0; index < 100; index++) {
      assertThat(window.tryAcquire(COMMAND_BYTES)).isTrue();
      window.release(COMMAND_BYTES, 0);
    }

    assertThat(fillWindow()).isEqualTo(2);
  }

  @Test
  void slowDecisionsAdmitNoCommandAndReduceTheWindowByTheirSize() {
    int inFlightCount = fillWindow();
    while (inFlightCount < 10) {
      window.release(COMMAND_BYTES, 0);
      inFlightCount += fillWindow() - 1;
    }

    for (int index = 0; index < 4; index++) {
      window.release(COMMAND_BYTES, Timeouts.RESEND_NANOS);
      assertThat(fillWindow()).isZero();
    }
    window.release(COMMAND_BYTES, Timeouts.RESEND_NANOS - 1);

    assertThat(fillWindow()).isEqualTo(2);
  }

  /** Returns the number of admitted commands. */
  private int fillWindow() {
    int commandCount = 0;
    while (window.tryAcquire(COMMAND_BYTES)) {
      commandCount++;
    }
    return commandCount;
  }
}
