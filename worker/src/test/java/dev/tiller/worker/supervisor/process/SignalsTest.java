package dev.tiller.worker.supervisor.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SignalsTest {
  @ParameterizedTest
  @CsvSource({
    "SIGTERM, 15",
    "quit, 3",
    "SIGSTOP, 19",
    "SIGSYS, 31",
    "28, 28",
    "SIGRTMIN+3, 37",
    "RTMAX-1, 63",
    "RTMIN, 34",
    "RTMIN+31, 0",
    "0, 0",
    "-9, 0",
    "SIGNONE, 0",
    "'', 0"
  })
  void nameGivesItsNumberOrNone(String name, int expectedNumber) {
    assertThat(Signals.findNumber(name).orElse(0)).isEqualTo(expectedNumber);
  }
}
