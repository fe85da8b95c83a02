package dev.tiller.worker.exec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class SupervisorLauncherTest {
  /** An agent attaches again only after an IOException. */
  @Test
  void exitingSupervisorHasNoDataDirectory() throws Exception {
    Process parent =
        new ProcessBuilder("perl", "-e", "$| = 1; print fork || exit, qq(\\n); <STDIN>; wait")
            .start();
    try (var _ = parent.getOutputStream()) {
      long pid = Long.parseLong(parent.inputReader(UTF_8).readLine());
      await()
          .atMost(Duration.ofSeconds(45))
          .until(() -> Files.readString(Path.of("/proc/" + pid + "/cmdline")).isEmpty());

      assertThatIOException()
          .isThrownBy(
              () -> SupervisorLauncher.readDataDirectory(ProcessHandle.of(pid).orElseThrow()));
    }
  }
}
