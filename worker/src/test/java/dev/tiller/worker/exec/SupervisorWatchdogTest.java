package dev.tiller.worker.exec;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SupervisorWatchdogTest {
  private final SupervisorWatchdog watchdog = new SupervisorWatchdog();

  @Test
  void burstOfGrantsAfterAnOutageIsNoHang() {
    assertThat(watchdog.recordExtension(0)).isFalse();
    watchdog.recordEvent(/* answersExtension= */ true, 0);

    for (int index = 0; index < 20; index++) {
      assertThat(watchdog.recordExtension(SECONDS.toNanos(30) + index)).isFalse();
    }
  }

  @Test
  void supervisorHangsAtTheSixthUnansweredExtension() {
    for (int index = 0; index < 5; index++) {
      assertThat(watchdog.recordExtension(SECONDS.toNanos(2L * index))).isFalse();
    }

    assertThat(watchdog.recordExtension(SECONDS.toNanos(10))).isTrue();
  }

  @Test
  void supervisorThatReportsHangsOnlyFiveSecondsAfterItsLastReport() {
    for (int seconds = 0; seconds < 20; seconds++) {
      watchdog.recordEvent(/* answersExtension= */ false, SECONDS.toNanos(seconds));
      assertThat(watchdog.recordExtension(SECONDS.toNanos(seconds))).isFalse();
    }

    assertThat(watchdog.recordExtension(SECONDS.toNanos(24))).isFalse();
    assertThat(watchdog.recordExtension(SECONDS.toNanos(25))).isTrue();
  }
}
