package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.TestGateway.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.ResourceLimits;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.ExecInput;
import dev.tiller.protocol.wire.ExecOutput;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.protocol.wire.TerminalSize;
import dev.tiller.protocol.wire.UsageReport;
import dev.tiller.protocol.wire.UsageSample;
import dev.tiller.worker.TestWorker.User;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Terminals and measurements of processes and containers, with and without cgroups. */
@ParameterizedClass
@EnumSource(User.class)
record TerminalAndUsageTest(User user) {
  private static TestRegistry registry;
  private static TestWorker worker;
  private static long lastTaskId;

  @BeforeAll
  static void startRegistry(@TempDir Path directory) throws IOException {
    registry = new TestRegistry(directory, "app");
  }

  @AfterAll
  static void stopRegistry() throws Exception {
    if (registry != null) {
      registry.stopRegistry();
    }
  }

  @BeforeParameterizedClassInvocation
  static void startWorker(User user, @TempDir Path directory) throws Exception {
    worker = registry.startWorker(user, directory);
  }

  @AfterParameterizedClassInvocation
  static void stopWorker() throws Exception {
    if (worker != null) {
      worker.close();
      worker = null;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "app"})
  void shellHasATerminalWithASizeAndJobControl(String image) throws Exception {
    long taskId = startTask(createTask(image, "sleep 1000"));
    var session = new Session(taskId, "stty size; tty; echo $TERM >/dev/stdout; exec sh -i");
    session.waitForText("(?s)31 101\r+\n/dev/pts/\\d+\r+\nxterm\r+\n.*");

    session.sendInput(ExecInput.newBuilder().setTerminal(createSize(40, 120)));
    session.sendKeys("sh -c 'until stty size | grep 120; do sleep .1; done; exec sleep 1000'\n");
    session.waitForText("(?s).*40 120.*");
    session.sendKeys("\u0003");
    session.waitForText("(?s).*\\^C.*[$#] .*");
    session.sendKeys("exit $?\n");

    assertThat(session.waitForExit()).isEqualTo(130);
    worker.gateway.stopTask(taskId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "app"})
  void sessionEndsWithAllOutputAlthoughABackgroundProcessKeepsTheTerminal(String image)
      throws Exception {
    long taskId = startTask(createTask(image, "sleep 1000"));
    var session = new Session(taskId, "trap '' HUP; sleep 1000 & seq 30000; exit 3");

    assertThat(session.waitForExit()).isEqualTo(3);
    assertThat(session.output.toString().split("\\s+")).hasSize(30_000).endsWith("30000");
    worker.gateway.stopTask(taskId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "app"})
  void stoppedTaskKeepsItsTotalsAndItsPeak(String image) throws Exception {
    String script =
        "dd if=/dev/zero bs=40M count=1 | sh -c 'until [ -e \"$0/end\" ]; do :; done' \"$TILLER_TASK_DIR\"; true";
    long taskId = startTask(createTask(image, script));
    waitUntil(
        "the usage",
        () -> {
          UsageSample sample = readUsage(taskId);
          return sample.getMemoryBytes() > 40 << 20 && sample.getCpuMicros() > 300_000;
        });
    assertThat(listMeasuredTasks()).contains(taskId);

    Files.createFile(worker.dataDirectory.resolve("tasks/" + taskId + "/work/end"));
    worker.gateway.waitForEnd(taskId);

    UsageSample last = readUsage(taskId);
    assertThat(last.getPeakMemoryBytes()).isBetween(40L << 20, 256L << 20);
    assertThat(last.getCpuMicros()).isGreaterThan(300_000);
    assertThat(listMeasuredTasks()).doesNotContain(taskId);
  }

  @Test
  void onlyTheCpuLimitThrottles() throws Exception {
    assumeTrue(!worker.getAttribute("cgroups").equals("none"));
    TaskLaunch.Builder capped = createTask("", "while :; do :; done");
    capped.getTemplateBuilder().getResourcesBuilder().setCpuMillis(50);
    TaskLaunch.Builder bursting =
        capped.clone().setTaskId(++lastTaskId).setSlotIndex((int) lastTaskId);
    bursting
        .getTemplateBuilder()
        .getResourcesBuilder()
        .setCpuLimitMillis(ResourceLimits.UNLIMITED_CPU);
    long cappedId = startTask(capped);
    long burstingId = startTask(bursting);

    waitUntil("throttling", () -> readUsage(cappedId).getThrottledPeriodCount() > 10);

    assertThat(readUsage(cappedId).getThrottledMicros()).isPositive();
    assertThat(readUsage(burstingId).getThrottledPeriodCount()).isZero();
    worker.gateway.stopTask(cappedId);
    worker.gateway.stopTask(burstingId);
  }

  private static TaskLaunch.Builder createTask(String image, String script) throws IOException {
    TaskLaunch.Builder launch = createLaunch(++lastTaskId, "sh", "-c", script);
    launch
        .getTemplateBuilder()
        .setImage(image.isEmpty() ? "" : registry.getImage(image))
        .setStopTimeoutMs(0);
    return launch;
  }

  private static long startTask(TaskLaunch.Builder launch) {
    worker.gateway.launchTask(launch);
    worker.gateway.waitForReport(launch.getTaskId(), TaskReport::getHealthy);
    return launch.getTaskId();
  }

  private static UsageSample readUsage(long taskId) throws InterruptedException {
    LogChunk reply =
        worker.gateway.sendLogRequest(LogRequest.newBuilder().setUsage(true).setTaskId(taskId));
    return reply.getUsage(0).getSamplesList().getLast();
  }

  private static List<Long> listMeasuredTasks() throws InterruptedException {
    LogChunk reply = worker.gateway.sendLogRequest(LogRequest.newBuilder().setUsage(true));
    return reply.getUsageList().stream().map(UsageReport::getTaskId).toList();
  }

  private static TerminalSize createSize(int rows, int columns) {
    return TerminalSize.newBuilder().setRows(rows).setColumns(columns).build();
  }

  private static final class Session {
    final StringBuilder output = new StringBuilder();
    private final long taskId;
    private long inputOffset;

    Session(long taskId, String script) throws InterruptedException {
      this.taskId = taskId;
      sendInput(
          ExecInput.newBuilder()
              .addAllCommand(List.of("sh", "-c", script))
              .setTerminal(createSize(31, 101)));
    }

    ExecOutput sendInput(ExecInput.Builder input) throws InterruptedException {
      LogChunk reply =
          worker.gateway.sendLogRequest(
              LogRequest.newBuilder().setTaskId(taskId).setExec(input.setSessionId("s")));
      assertThat(reply.getError()).isEmpty();
      return reply.getExec();
    }

    void sendKeys(String keys) throws InterruptedException {
      inputOffset =
          sendInput(
                  ExecInput.newBuilder()
                      .setStdinOffset(inputOffset)
                      .setStdin(ByteString.copyFromUtf8(keys)))
              .getStdinOffset();
    }

    void waitForText(String pattern) {
      try {
        waitUntil(
            pattern,
            () -> {
              readOutput();
              return output.toString().matches(pattern);
            });
      } catch (RuntimeException e) {
        throw new AssertionError("the output is " + output, e);
      }
    }

    int waitForExit() throws InterruptedException {
      waitUntil("the exit", () -> readOutput().hasExitCode());
      return readOutput().getExitCode();
    }

    private ExecOutput readOutput() throws InterruptedException {
      ExecOutput reply =
          sendInput(ExecInput.newBuilder().setReadOutput(true).setStdoutOffset(output.length()));
      assertThat(reply.getStderr().toStringUtf8()).isEmpty();
      output.append(reply.getStdout().toStringUtf8());
      return reply;
    }
  }
}
