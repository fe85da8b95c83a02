package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code tiller task exec -t} in a real terminal. */
class TerminalExecTest {
  @TempDir static Path directory;
  private static DevCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        new DevCluster(
            directory, "--servers=1", "--workers=1", "--base-port=" + FreePorts.findBasePort(200));
    String job =
        "{name: idle, command: [sleep, '1000'], resources: {cpu: 1}, update: {min_healthy: 0s}}";
    cluster.cli.runSuccessfully("job", "run", cluster.cli.writeFile("job.yaml", job));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void sizesAndCtrlCReachTheCommandAndTheLocalTerminalIsRestored() throws Exception {
    String script =
        "trap 'stty size' WINCH; trap 'exit 7' INT; stty size; while :; do sleep .1; done";
    try (Cli.Invocation exec = startInTerminal(script)) {
      waitUntil(() -> exec.readOutput().contains("31 101\r\n"));
      String terminal = exec.readOutput().lines().findFirst().orElseThrow();

      Programs.runProgram(List.of("stty", "--file", terminal, "rows", "40", "cols", "120"));
      waitUntil(() -> exec.readOutput().contains("40 120\r\n"));
      sendKeys(exec, "\u0003");

      waitUntil(() -> exec.readOutput().contains("code=7 restored"));
    }
  }

  @Test
  void terminatedClientRestoresTheTerminalAndKillsTheCommand() throws Exception {
    try (Cli.Invocation exec = startInTerminal("echo ready; exec sleep 4321")) {
      waitUntil(() -> exec.readOutput().contains("ready\r\n"));

      exec.process()
          .descendants()
          .filter(process -> process.info().command().orElse("").endsWith("/java"))
          .forEach(ProcessHandle::destroy);

      waitUntil(() -> exec.readOutput().contains("code=143 restored"));
    }
    String search = "! grep -qs '^sleep.432[1]' /proc/[0-9]*/cmdline";
    waitUntil(() ->
        cluster.cli.runCommand("task", "exec", "idle", "--", "sh", "-c", search).exitCode() == 0);
  }

  @Test
  void endOfPipedInputEndsTheCommand() throws Exception {
    Cli.Invocation exec = cluster.cli.startCommand("task", "exec", "-it", "idle", "--", "wc", "-l");
    sendKeys(exec, "a\nb\n");
    exec.process().getOutputStream().close();

    assertThat(exec.waitForResult()).isEqualTo(new Cli.Result(0, "a\r\nb\r\n2\r\n", ""));
  }

  private static Cli.Invocation startInTerminal(String script) throws IOException {
    return cluster
        .cli
        .withTerminal(
            """
            tty; stty rows 31 cols 101; mode=$(stty -g); eval "$COMMAND"
            echo "code=$? $([[ $(stty -g) == "$mode" ]] && echo restored)"
            """)
        .startCommand("task", "exec", "-t", "idle", "--", "sh", "-c", script);
  }

  private static void sendKeys(Cli.Invocation exec, String keys) throws IOException {
    exec.process().getOutputStream().write(keys.getBytes(UTF_8));
    exec.process().getOutputStream().flush();
  }
}
