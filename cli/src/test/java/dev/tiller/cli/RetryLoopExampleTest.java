package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the manual's script for repeating a command, with a stub in place of the CLI. */
class RetryLoopExampleTest {
  /** N579. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "3 3 0, 0", "3 1, 3"})
  void scriptReportsARefusalOnlyIfNoAttemptHadAnUnknownOutcome(
      String attemptExitCodes, int expectedExitCode) throws Exception {
    String section =
        StringUtils.substringAfter(
            Files.readString(Path.of("../docs/cli.md")), "### Repeating a command");
    String stub =
        "codes=(%s); attempt=0; tiller() { return ${codes[attempt++]}; }\n"
            .formatted(attemptExitCodes);
    String script = stub + StringUtils.substringBetween(section, "```sh\n", "```");

    assertThat(new ProcessBuilder("bash", "-c", script).start().waitFor())
        .isEqualTo(expectedExitCode);
  }
}
