package dev.tiller.worker;

import static dev.tiller.worker.Launches.addVariable;
import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.TestGateway.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import dev.tiller.core.model.HealthCheck;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs real processes on one worker for each kind of user. */
@ParameterizedClass
@EnumSource(User.class)
record ExecDriverTest(User user) {
  private static TestWorker worker;
  private static TestGateway gateway;
  private static long lastTaskId;

  @BeforeParameterizedClassInvocation
  static void startWorker(User user, @TempDir Path directory) throws Exception {
    worker = new TestWorker(user, directory, true);
    gateway = worker.gateway;
  }

  @AfterParameterizedClassInvocation
  static void stopWorker() throws Exception {
    if (worker != null) {
      worker.close();
      worker = null;
    }
  }

  @Test
  void workerDetectsItsResources() {
    var info = gateway.getRegistration().getInfo();

    assertThat(info.getCpuMillis()).isEqualTo(Runtime.getRuntime().availableProcessors() * 1000);
    assertThat(info.getMemoryMib()).isGreaterThan(100);
    assertThat(info.getAddress()).isEqualTo("127.0.0.1");
    assertThat(worker.getAttribute("meta.rack")).isEqualTo("r1");
  }

  @Test
  void taskGetsItsFilesPortsEnvironmentAndArguments() throws Exception {
    String value = "it's $(exit) \"Zürich\"\n\\n";
    TaskLaunch.Builder launch =
        addVariable(createTask("./bin/run", "${TILLER_PORT_HTTP_API}", "${TEXT}"), "TEXT", value)
            .addPorts(20_001);
    launch.getTemplateBuilder().getResourcesBuilder().addPortNames("http-api");
    launch
        .getTemplateBuilder()
        .addFiles(InlineFile.newBuilder().setPath("données").setContent("data"))
        .addFiles(
            InlineFile.newBuilder()
                .setPath("bin/run")
                .setExecutable(true)
                .setContent(
                    """
                    #!/bin/sh -e
                    touch bin/new "$TILLER_TASK_DIR/new"
                    printf '%s|' "$1" "$2" "$TEXT" "$(cat données)" "$(cat)"
                    echo "$TILLER_JOB $TILLER_WORKER $TILLER_SLOT $TILLER_FENCING_TOKEN"
                    echo warning >&2
                    exit 3
                    """));

    TaskReport report = runTask(launch);

    assertThat(report.getStopReason()).isEqualTo(StopReason.FAILED);
    assertThat(report.getExitCode()).isEqualTo(3);
    assertThat(gateway.readStdout(lastTaskId))
        .isEqualTo("20001|%s|%s|data||job w1 %s %s\n", value, value, lastTaskId, lastTaskId);
    LogChunk stderr = gateway.readLog(lastTaskId, true);
    assertThat(stderr.getData().toStringUtf8()).isEqualTo("warning\n");
    assertThat(stderr.getComplete()).isTrue();
  }

  @Test
  void taskIsUnprivilegedAndSeesNoKeyTokenOrOtherTask() throws Exception {
    runTask(createTask("touch", "earlier"));
    String script =
        """
        [ "$(id -u)" != 0 ] && echo unprivileged
        grep CapEff /proc/self/status
        cat "$1/tls/key.pem" ../../../tls/key.pem "$2"
        env | grep secret
        grep -l '[j]ava' /proc/[0-9]*/comm
        find ../../.. -type f -o -type s
        """;

    runTask(createTask("sh", "-c", script, "sh", "" + worker.dataDirectory, "" + worker.tokenFile));

    assertThat(gateway.readStdout(lastTaskId))
        .isEqualTo("unprivileged\nCapEff:\t0000000000000000\n");
  }

  @Test
  void temporaryDirectoriesAndIpcArePrivate() throws Exception {
    String files = "/tmp/$0 /var/tmp/$0 /dev/shm/$0";
    String name = "private-" + UUID.randomUUID();
    String script = "touch " + files + " && ipcmk -Q >/dev/null && echo ready && exec sleep 1000";
    gateway.launchTask(createTask("sh", "-c", script, name));
    long firstTaskId = lastTaskId;
    waitUntil("the files", () -> gateway.readStdout(firstTaskId).equals("ready\n"));

    runTask(createTask("sh", "-c", "ls " + files + "; tail -n +2 /proc/sysvipc/msg", name));

    gateway.stopTask(firstTaskId);
    gateway.waitForEnd(firstTaskId);
    assertThat(gateway.readStdout(lastTaskId)).isEmpty();
    assertThat(Path.of("/tmp", name)).doesNotExist();
  }

  @Test
  void taskCanOpenItsOutputByName() throws Exception {
    runTask(createTask("sh", "-c", "echo out >/dev/stdout; echo error >/dev/stderr"));

    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("out\n");
    assertThat(gateway.readLog(lastTaskId, true).getData().toStringUtf8()).isEqualTo("error\n");
  }

  @Test
  void filesOfTheWorkersUserAreHiddenUnlessExposed() throws Exception {
    Path home = worker.tokenFile.getParent();
    Files.writeString(home.resolve("read only/map"), "map\n");
    String script =
        """
        cd "$0"
        cat agent.log "read only/map"
        for file in agent.log exposed/new "read only/new"; do echo overwritten >"$file"; done
        """;

    runTask(createTask("sh", "-c", script, home.toString()));

    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("map\n");
    assertThat(worker.readAgentLog()).doesNotContain("overwritten");
    assertThat(home.resolve("exposed/new")).hasContent("overwritten");
    assertThat(home.resolve("read only/new")).doesNotExist();
  }

  @Test
  void taskWithTheWorkersUserIdSeesOnlyReadOnlySystemDirectories() throws Exception {
    assumeTrue(user == User.ORDINARY);
    String script = "ls -d /home /root /srv /var/lib; findmnt -no OPTIONS -T /usr/bin | cut -c1-2";

    runTask(createTask("sh", "-c", script));

    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("ro\n");
  }

  @Test
  void processCountIsLimited() throws Exception {
    assumeTrue(user == User.ORDINARY || !worker.getAttribute("cgroups").equals("none"));
    String script = "for count in 2 3 4 5 6 7 8 9; do sleep 1000 & echo $count; done";
    TaskLaunch.Builder launch = createTask("dash", "-c", script);
    launch.getTemplateBuilder().getResourcesBuilder().setProcessCount(5);

    assertThat(runTask(launch).getStopReason()).isEqualTo(StopReason.FAILED);
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("2\n3\n4\n5\n");
  }

  @Test
  void signalToTheTasksOwnProcessGroupReachesNothingElse() {
    assertThat(runTask(createTask("sh", "-c", "kill 0")).getDetail())
        .isEqualTo("killed by signal 15, or exit code 143");
    assertThat(runTask(createTask("true")).getStopReason()).isEqualTo(StopReason.COMPLETED);
  }

  @Test
  void failedStartNamesItsCause() {
    TaskLaunch.Builder escaping = createTask("true");
    escaping.getTemplateBuilder().addFiles(InlineFile.newBuilder().setPath("../launch.sh"));

    assertThat(List.of(runTask(escaping), runTask(createTask("./absent"))))
        .allMatch(report -> report.getStopReason() == StopReason.START_FAILED)
        .allMatch(report -> report.getReportNumber() == 1)
        .map(TaskReport::getDetail)
        .containsExactly(
            "file path \"../launch.sh\" is outside the task's directory",
            "./absent: not found, or not executable by the task user");
  }

  @Test
  void scriptWithAMissingInterpreterFailsToStart() {
    TaskLaunch.Builder launch = createTask("./script");
    launch
        .getTemplateBuilder()
        .addInitCommands(
            Launches.createAuxiliaryCommand("create", "echo '#!/absent' >script; chmod +x script"));

    TaskReport report = gateway.runTask(launch);

    assertThat(report.getStopReason()).isEqualTo(StopReason.START_FAILED);
    assertThat(report.getExitCode()).isEqualTo(127);
    assertThat(report.getDetail()).contains("./script: cannot be executed");
    assertThat(gateway.runTask(createTask("sh", "-c", "exit 127")).getStopReason())
        .isEqualTo(StopReason.FAILED);
  }

  @Test
  void missingInterpreterFailsTheStartBesideAVariableThatAShellDrops() throws Exception {
    TaskLaunch.Builder launch = Launches.addVariable(createTask("./${NAME}"), "log.level", "info");
    Launches.addVariable(launch, "NAME", "private-name")
        .getTemplateBuilder()
        .addInitCommands(
            Launches.createAuxiliaryCommand("create", "echo '#!/absent' >$NAME; chmod +x $NAME"));

    assertThat(gateway.runTask(launch).getStopReason()).isEqualTo(StopReason.START_FAILED);
    assertThat(gateway.readLog(lastTaskId, true).getData().toStringUtf8())
        .contains("cannot be executed")
        .doesNotContain("private-name");
    TaskLaunch.Builder env = createTask("/usr/bin/env", "./absent");
    assertThat(gateway.runTask(Launches.addVariable(env, "log.level", "info")).getStopReason())
        .isEqualTo(StopReason.FAILED);
  }

  @Test
  void variableThatAShellInterpretsReachesTheProgram() throws Exception {
    TaskLaunch.Builder launch = createTask("printenv", "OPTIND", "TILLER_OPTIND");

    gateway.runTask(Launches.addVariable(launch, "OPTIND", "a 'b' $c"));

    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("a 'b' $c\n");
  }

  @Test
  void stopSendsTheJobsSignalAndKillsAfterTheTimeout() throws Exception {
    TaskLaunch.Builder launch =
        createTask(
            "sh", "-c", "trap 'echo signalled' INT; echo ready; while :; do sleep .05; done");
    launch.getTemplateBuilder().setStopSignal("SIGINT").setStopTimeoutMs(1500);
    gateway.launchTask(launch);
    waitUntil("the trap", () -> gateway.readStdout(lastTaskId).equals("ready\n"));
    assertThat(gateway.readLog(lastTaskId, false).getComplete()).isFalse();

    long stopNanos = System.nanoTime();
    gateway.stopTask(lastTaskId);
    assertThat(gateway.waitForEnd(lastTaskId).getExitCode()).isEqualTo(137);

    assertThat(Duration.ofNanos(System.nanoTime() - stopNanos).toMillis()).isGreaterThan(1500);
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("ready\nsignalled\n");
    assertThat(gateway.readLog(lastTaskId, true).getData().toStringUtf8()).isEmpty();
  }

  @Test
  void daemonEndsWithTheTasksMainProcess() {
    TaskReport report = runTask(createTask("sh", "-c", "setsid sleep 1000 & sleep .2"));

    assertThat(report.getStopReason()).isEqualTo(StopReason.COMPLETED);
    assertThat(worker.listSleepProcesses()).isEmpty();
  }

  @Test
  void timeoutStopsTheTask() {
    TaskLaunch.Builder launch = createTask("sleep", "1000");
    launch.getTemplateBuilder().setTimeoutMs(200);

    assertThat(runTask(launch).getStopReason()).isEqualTo(StopReason.TIMED_OUT);
  }

  @Test
  void memoryAndCpuLimitsApply() throws Exception {
    assumeFalse(worker.getAttribute("cgroups").equals("none"), "cgroups are not delegated");
    TaskLaunch.Builder allocating = createTask("sh", "-c", "head -c 200M /dev/zero | tail");
    allocating.getTemplateBuilder().getResourcesBuilder().setMemoryMib(32);
    assertThat(runTask(allocating).getStopReason()).isEqualTo(StopReason.OUT_OF_MEMORY);

    TaskLaunch.Builder spinning =
        createTask(
            "sh", "-c", "timeout 2 sh -c 'while :; do :; done'; cut -d' ' -f16 /proc/$$/stat");
    spinning.getTemplateBuilder().getResourcesBuilder().setCpuMillis(100);
    runTask(spinning);
    // The unit is 10 ms, so 20 is expected and 200 is unlimited.
    assertThat(Integer.parseInt(gateway.readStdout(lastTaskId).strip())).isBetween(1, 40);
  }

  /** At this limit the shell that becomes the program is throttled for 99 ms of every 100 ms. */
  @Test
  void throttledTaskIsReportedAsRunningOnlyAfterItsExec() throws Exception {
    for (int attempt = 0; attempt < 10; attempt++) {
      TaskLaunch.Builder launch = createTask("sleep", "1000");
      launch.getTemplateBuilder().getResourcesBuilder().setCpuMillis(10);
      gateway.launchTask(launch);

      gateway.waitForReport(lastTaskId, TaskReport::getHealthy);

      int processCount = worker.listSleepProcesses().size();
      gateway.stopTask(lastTaskId);
      gateway.waitForEnd(lastTaskId);
      assertThat(processCount).as("attempt %d", attempt).isOne();
    }
  }

  /** The task's other processes end only when its PID 1 has been scheduled to act on SIGKILL. */
  @Test
  void cpuLimitDoesNotThrottleTheInitProcess() throws Exception {
    assumeFalse(worker.getAttribute("cgroups").equals("none"), "cgroups are not delegated");
    String script =
        "for attempt in $(seq 100); do cmp -s /proc/1/cgroup /proc/$$/cgroup || exit 0; sleep 0.1; done; exit 1";

    assertThat(runTask(createTask("sh", "-c", script)).getStopReason())
        .isEqualTo(StopReason.COMPLETED);
  }

  @Test
  void commandCheckRunsInsideTheTask() throws Exception {
    launchCheckedTask(
        HealthCheck.newBuilder()
            .setKind(HealthCheck.Kind.COMMAND)
            .addAllCommand(
                List.of(
                    "sh", "-c", "[ $(id -u) != 0 ] && [ ! -e ../launch.sh ] && ! cat unhealthy")),
        0);
    gateway.waitForReport(lastTaskId, TaskReport::getHealthy);

    Files.writeString(
        worker.dataDirectory.resolve("tasks/" + lastTaskId + "/work/unhealthy"), "why");

    assertEndsUnhealthy("exit code 1 why");
  }

  @Test
  void hangingCommandCheckFailsAndIsKilled() {
    launchCheckedTask(
        HealthCheck.newBuilder()
            .setKind(HealthCheck.Kind.COMMAND)
            .addAllCommand(List.of("sleep", "1000"))
            .setTimeoutMs(200),
        0);

    assertEndsUnhealthy("no result within 200 ms");
    assertThat(worker.listSleepProcesses()).isEmpty();
  }

  @Test
  void httpCheckFollowsTheStatusCode() throws Exception {
    var status = new AtomicInteger(204);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/health",
        exchange -> {
          exchange.sendResponseHeaders(status.get(), -1);
          exchange.close();
        });
    server.start();
    try {
      launchCheckedTask(HealthCheck.newBuilder().setPath("/health"), server.getAddress().getPort());
      gateway.waitForReport(lastTaskId, TaskReport::getHealthy);
      status.set(503);

      assertEndsUnhealthy("GET /health returned status 503");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void silentPortPassesATcpCheckAndFailsAnHttpCheck() throws Exception {
    try (var socket = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress())) {
      launchCheckedTask(HealthCheck.newBuilder().setTimeoutMs(200), socket.getLocalPort());
      assertEndsUnhealthy("no result within 200 ms");

      launchCheckedTask(
          HealthCheck.newBuilder().setKind(HealthCheck.Kind.TCP), socket.getLocalPort());
      gateway.waitForReport(lastTaskId, TaskReport::getHealthy);
    }
    assertEndsUnhealthy("Connection refused");
  }

  @Test
  void logOfAnUnknownTaskIsAnError() throws Exception {
    assertThat(gateway.readLog(999_999, false).getError()).contains("task 999999 has not started");
  }

  @Test
  void secondWorkerOnTheSameDirectoryIsRefused() throws Exception {
    assertThat(worker.launchAgent(true).waitFor()).isNotZero();
    assertThat(worker.readAgentLog()).contains("another worker uses the data directory");
  }

  private static TaskLaunch.Builder createTask(String... command) {
    return createLaunch(++lastTaskId, command);
  }

  private static TaskReport runTask(TaskLaunch.Builder launch) {
    return gateway.runTask(launch);
  }

  private static void launchCheckedTask(HealthCheck.Builder check, int port) {
    if (check.getTimeoutMs() == 0) {
      check.setTimeoutMs(10_000);
    }
    TaskLaunch.Builder launch = createTask("sleep", "1000").addPorts(port);
    launch.getTemplateBuilder().getResourcesBuilder().addPortNames("http");
    launch
        .getTemplateBuilder()
        .setHealthCheck(check.setPortName("http").setIntervalMs(100).setFailureThreshold(2));
    gateway.launchTask(launch);
  }

  private static void assertEndsUnhealthy(String expectedDetail) {
    TaskReport report = gateway.waitForEnd(lastTaskId);
    assertThat(report.getStopReason()).isEqualTo(StopReason.UNHEALTHY);
    assertThat(report.getDetail()).contains(expectedDetail);
  }
}
