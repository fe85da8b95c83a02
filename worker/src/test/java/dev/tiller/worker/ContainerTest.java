package dev.tiller.worker;

import static dev.tiller.worker.Launches.addVariable;
import static dev.tiller.worker.Launches.createAuxiliaryCommand;
import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.Launches.setLease;
import static dev.tiller.worker.TestGateway.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.HealthCheck;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.PortMapping;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.protocol.wire.ExecInput;
import dev.tiller.protocol.wire.ExecOutput;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.io.InputStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs images from a registry on loopback, which requires a password. */
@ParameterizedClass
@EnumSource(User.class)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
record ContainerTest(User user) {
  private static TestRegistry registry;
  private static TestWorker worker;
  private static TestGateway gateway;
  private static long lastTaskId;

  @BeforeAll
  static void startRegistry(@TempDir Path directory) throws IOException {
    registry =
        new TestRegistry(
            directory,
            "tools",
            "no-shell",
            "app",
            "root-directory",
            "large-id",
            "other-architecture",
            "stop-signal",
            "zstd",
            "file-capability");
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
    gateway = worker.gateway;
    assertThat(worker.listCapabilities()).contains("containers");
  }

  @AfterParameterizedClassInvocation
  static void stopWorker() throws Exception {
    if (worker != null) {
      worker.close();
      worker = null;
    }
  }

  @Test
  void imageRunsItsOwnCommand() throws Exception {
    assertThat(runSuccessfully(createTask("tools"))).isEqualTo("tools\n");
  }

  @Test
  void commandGetsTheTasksFilesAndVariablesAndItsOwnCopyOfTheImage() throws Exception {
    String script =
        "cat input /etc/image; echo $FROM_IMAGE $A $TILLER_TASK_DIR $1 >/dev/stdout; echo x >/etc/image";
    for (int run = 0; run < 2; run++) {
      TaskLaunch.Builder launch =
          addVariable(createTask("tools", "sh", "-c", script, "sh", "${A}"), "A", "a");
      launch
          .getTemplateBuilder()
          .addFiles(InlineFile.newBuilder().setPath("input").setContent("file\n"));

      assertThat(runSuccessfully(launch)).isEqualTo("file\ntools\nyes a /task a\n");
    }
    waitUntil("the deletion", () -> !Files.exists(getTaskDirectory().resolve("sandboxes")));
  }

  @Test
  void execRunsOnceInTheContainerAlthoughItsStartIsRepeated() throws Exception {
    String script = "echo x >>runs; cat - /etc/image runs; echo $A; exit 3";
    TaskLaunch.Builder launch =
        addVariable(
            createTask("tools", "sh", "-c", "until [ -e end ]; do sleep 0.1; done"), "A", "a");
    gateway.launchTask(launch);
    ExecInput.Builder input =
        ExecInput.newBuilder()
            .setSessionId("first")
            .addAllCommand(List.of("sh", "-c", script))
            .setStdin(ByteString.copyFromUtf8("input\n"))
            .setCloseStdin(true)
            .setReadOutput(true);
    LogRequest.Builder request =
        LogRequest.newBuilder().setTaskId(launch.getTaskId()).setExec(input);

    waitUntil("the command's exit", () -> gateway.sendLogRequest(request).getExec().hasExitCode());

    ExecOutput output = gateway.sendLogRequest(request).getExec();
    assertThat(output.getStdout().toStringUtf8()).isEqualTo("input\ntools\nx\na\n");
    assertThat(output.getExitCode()).isEqualTo(3);
    gateway.sendLogRequest(
        request.setExec(
            input.setSessionId("second").clearCommand().addCommand("touch").addCommand("end")));
    assertThat(gateway.waitForEnd(launch.getTaskId()).getStopReason())
        .isEqualTo(StopReason.COMPLETED);
  }

  @Test
  void rootOfAContainerIsTheTaskUser() throws Exception {
    TaskLaunch.Builder launch =
        createTask("tools", "sh", "-c", "id -u; touch /shared/by-root; ! touch /logs/new");
    launch
        .getTemplateBuilder()
        .addVolumes(VolumeMount.newBuilder().setHostVolume("shared").setPath("/shared"))
        .addVolumes(VolumeMount.newBuilder().setHostVolume("logs").setPath("/logs"));

    assertThat(runSuccessfully(launch)).isEqualTo("0\n");
    assertThat(Files.getAttribute(worker.tokenFile.resolveSibling("exposed/by-root"), "unix:uid"))
        .isNotEqualTo(0);
  }

  @Test
  void userComesFromTheImageOrTheJob() throws Exception {
    assumeTrue(user == User.ROOT);
    String script =
        "echo $(id -u) $(id -g) $HOME $PWD >/dev/stdout; touch /task/new /task/data/new";
    TaskLaunch.Builder fromImage = createTask("app", "sh", "-c", script);
    TaskLaunch.Builder fromJob = createTask("tools", "sh", "-c", script);
    fromJob.getTemplateBuilder().setUser("app");
    for (TaskLaunch.Builder launch : List.of(fromImage, fromJob)) {
      launch.getTemplateBuilder().addVolumes(VolumeMount.newBuilder().setName("d").setPath("data"));
    }

    assertThat(runSuccessfully(fromImage)).isEqualTo("101 102 /srv /srv\n");
    assertThat(runSuccessfully(fromJob)).isEqualTo("101 102 /srv /task\n");
  }

  @Test
  void failedStartNamesItsCause() throws Exception {
    TaskLaunch.Builder unknown = createTask("tools");
    String image = getImage("tools");
    unknown.getTemplateBuilder().setImage(image.substring(0, image.length() - 8) + "00000000");

    assertThat(List.of(gateway.runTask(unknown), gateway.runTask(createTask("tools", "absent"))))
        .allMatch(report -> report.getStopReason() == StopReason.START_FAILED)
        .map(TaskReport::getDetail)
        .satisfiesExactly(
            detail -> assertThat(detail).contains("pulling image", "manifest unknown"),
            detail -> assertThat(detail).contains("absent", "not found"));
  }

  @Test
  void imageWithoutACommandFailsToStart() throws Exception {
    assertThat(gateway.runTask(createTask("app")).getDetail()).contains("no entrypoint or command");
  }

  @Test
  void imageOfAnotherArchitectureFailsToStart() throws Exception {
    assertThat(gateway.runTask(createTask("other-architecture", "true")).getDetail())
        .contains("architecture mips");
  }

  @Test
  void workingDirectoryAndHomeComeFromTheImage() throws Exception {
    assertThat(runSuccessfully(createTask("root-directory", "sh", "-c", "echo $PWD $HOME")))
        .isEqualTo("/ /tmp\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "file-capability", "large-id"})
  void validImageRuns(String image) throws Exception {
    assertThat(runSuccessfully(createTask(image, "sh", "-c", "cp /etc/image . && cat image")))
        .isEqualTo(image + "\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stopSignalComesFromTheImage(boolean usesImageSignal) throws Exception {
    gateway.launchTask(createTask("stop-signal").setUsesImageStopSignal(usesImageSignal));
    gateway.waitForReport(lastTaskId, TaskReport::getHealthy);
    waitUntil("the handlers", () -> Files.exists(getTaskDirectory().resolve("work/ready")));

    gateway.stopTask(lastTaskId);

    gateway.waitForEnd(lastTaskId);
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo(usesImageSignal ? "WINCH\n" : "TERM\n");
  }

  @Test
  void volumeFollowsAChangeOfTheUserButKeepsTheTasksOwnChanges() throws Exception {
    assumeTrue(user == User.ROOT);
    String append = "echo row >>data/rows && stat -c %u:%g data data/rows";

    assertThat(runWithVolume("tools", append + "; chown 7 data")).isEqualTo("0:0\n0:0\n");
    assertThat(runWithVolume("tools", append + "; chown 0 data")).isEqualTo("7:0\n0:0\n");
    assertThat(runWithVolume("app", append)).isEqualTo("101:102\n".repeat(2));
    assertThat(runWithVolume("large-id", append)).isEqualTo("1000650000:70000\n".repeat(2));
  }

  private static String runWithVolume(String image, String script) throws Exception {
    TaskLaunch.Builder launch =
        createTask(image, "sh", "-ec", "cd /task; " + script).setVolumeId(1000).setSlotIndex(1000);
    launch.getTemplateBuilder().addVolumes(VolumeMount.newBuilder().setName("d").setPath("data"));
    return runSuccessfully(launch);
  }

  @Test
  void containerCannotCreateAUserNamespace() throws Exception {
    assertThat(runSuccessfully(createTask("tools", "sh", "-c", "! unshare -U true 2>&1")))
        .contains("not permitted");
  }

  @Test
  void kernelInterfacesAreMaskedOrReadOnly() throws Exception {
    String script = "cat /proc/keys; ls /sys/firmware; grep -c ' /proc/sys proc ro' /proc/mounts";

    assertThat(runSuccessfully(createTask("tools", "sh", "-c", script))).isEqualTo("1\n");
  }

  @Test
  void memoryLimitApplies() throws Exception {
    assumeFalse(worker.getAttribute("cgroups").equals("none"), "cgroups are not delegated");
    TaskLaunch.Builder launch =
        createTask("tools", "dd", "if=/dev/zero", "bs=200M", "count=1", "of=/dev/null");
    launch.getTemplateBuilder().getResourcesBuilder().setMemoryMib(48);

    assertThat(gateway.runTask(launch).getStopReason()).isEqualTo(StopReason.OUT_OF_MEMORY);
  }

  @Test
  void checkRunsInTheContainerAndTheStopSignalReachesIt() throws Exception {
    String script = "trap 'echo signalled; exit' INT; touch /ready; while :; do usleep 50000; done";
    TaskLaunch.Builder launch = createTask("tools", "sh", "-c", script);
    // The first check hangs.
    String check = "[ -e /hung ] || { touch /hung; exec sleep 1000; }; [ -e /ready ]";
    launch
        .getTemplateBuilder()
        .setStopSignal("SIGINT")
        .setHealthCheck(
            createCheck(HealthCheck.Kind.COMMAND).addAllCommand(List.of("sh", "-c", check)));
    gateway.launchTask(launch);

    gateway.waitForReport(lastTaskId, TaskReport::getHealthy);
    waitUntil("the end of the first check", () -> worker.listSleepProcesses().isEmpty());
    gateway.stopTask(lastTaskId);

    gateway.waitForEnd(lastTaskId);
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("signalled\n");
  }

  @Test
  void backgroundProcessWithholdsTheResultOfNoCheckOrExecCommand() throws Exception {
    launchCheckedTask("sleep 1000 & exit 0", 30_000);

    assertThat(gateway.runExec(lastTaskId, "sleep 1000 & exit 3")).isEqualTo(3);

    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void backgroundProcessOfACheckOrExecCommandSurvivesItsOutput(boolean hasImage) throws Exception {
    // Each round writes more than the capacity of a pipe.
    String script =
        "(until [ -e go ]; do echo waiting; sleep .01; done; for n in 1 2 3; do seq 20000 && seq 20000 >&2 || exit; sleep .1; done; touch %s) &";
    TaskLaunch.Builder launch =
        createCheckedTask(
            "[ -e checked ] && exit; %s touch checked".formatted(script.formatted("check-done")),
            30_000);
    if (!hasImage) {
      launch.getTemplateBuilder().clearImage();
    }
    launch.getTemplateBuilder().getHealthCheckBuilder().setStartPeriodMs(0).setFailureThreshold(1);
    gateway.launchTask(launch);
    gateway.waitForReport(lastTaskId, TaskReport::getHealthy);
    readExecOutput(script.formatted("exec-done") + " exit 3", 3);

    Path workDirectory = getTaskDirectory().resolve("work");
    Files.createFile(workDirectory.resolve("go"));

    for (String name : List.of("check-done", "exec-done")) {
      waitUntil(name, () -> Files.exists(workDirectory.resolve(name)));
    }
    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
  }

  @Test
  void execOutputIsCompleteAlthoughABackgroundProcessNeverStopsWriting() throws Exception {
    launchCheckedTask("true", 30_000);

    String stdout = readExecOutput("yes >&2 & seq 50000; exit 3", 3);

    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
    assertThat(stdout.lines())
        .isEqualTo(IntStream.rangeClosed(1, 50_000).mapToObj(Integer::toString).toList());
  }

  @Test
  void execCommandThatClosesItsInputGetsNoSignal() throws Exception {
    launchCheckedTask("true", 30_000);
    // The input exceeds the capacity of a pipe and the first read.
    ExecInput.Builder input =
        ExecInput.newBuilder()
            .setSessionId("session")
            .addAllCommand(List.of("sh", "-c", "read _; exec </dev/null; sleep .5; exit 3"))
            .setStdin(ByteString.copyFromUtf8("line\n".repeat(20_000)))
            .setReadOutput(true);
    LogRequest.Builder request = LogRequest.newBuilder().setTaskId(lastTaskId).setExec(input);

    waitUntil("the command's exit", () -> gateway.sendLogRequest(request).getExec().hasExitCode());

    int exitCode = gateway.sendLogRequest(request).getExec().getExitCode();
    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
    assertThat(exitCode).isEqualTo(3);
  }

  /** Runs {@code script} in the last task, and returns its standard output. */
  private static String readExecOutput(String script, int expectedExitCode) {
    ExecInput.Builder input =
        ExecInput.newBuilder()
            .setSessionId(script)
            .addAllCommand(List.of("sh", "-c", script))
            .setCloseStdin(true)
            .setReadOutput(true);
    var stdout = new StringBuilder();
    waitUntil(
        "exitCode=" + expectedExitCode,
        () -> {
          ExecOutput output =
              gateway
                  .sendLogRequest(LogRequest.newBuilder().setTaskId(lastTaskId).setExec(input))
                  .getExec();
          stdout.append(output.getStdout().toStringUtf8());
          input.setStdoutOffset(stdout.length());
          input.setStderrOffset(input.getStderrOffset() + output.getStderr().size());
          return output.hasExitCode() && output.getExitCode() == expectedExitCode;
        });
    return stdout.toString();
  }

  @Test
  void backgroundProcessWithholdsNoResultInAnImageWithoutAShell() throws Exception {
    TaskLaunch.Builder launch = createTask("no-shell", "sleep", "1000");
    launch
        .getTemplateBuilder()
        .setStopTimeoutMs(0)
        .setHealthCheck(
            createCheck(HealthCheck.Kind.COMMAND)
                .setTimeoutMs(30_000)
                .setStartPeriodMs(0)
                .setFailureThreshold(1)
                .addAllCommand(List.of("ash", "-c", "sleep 1000 & exit 0")));
    gateway.launchTask(launch);

    TaskReport report =
        gateway.waitForReport(
            lastTaskId, latest -> latest.getHealthy() || latest.getStopReason() != StopReason.NONE);

    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
    assertThat(report.getHealthy()).as(report.getDetail()).isTrue();
  }

  @Test
  void checkThatTimesOutLeavesNoZombie() throws Exception {
    assertLeavesNoZombie("[ -e /hung ] || while touch /hung || :; do sleep 1000 | cat; done");
  }

  @Test
  void checkDoesNotDependOnTheShellOfTheImage() throws Exception {
    TaskLaunch.Builder launch = createTask("tools", "ash", "-c", "rm /bin/sh; exec sleep 1000");
    launch
        .getTemplateBuilder()
        .setStopTimeoutMs(0)
        .setHealthCheck(
            createCheck(HealthCheck.Kind.COMMAND)
                .setTimeoutMs(30_000)
                .addAllCommand(
                    List.of(
                        "ash",
                        "-c",
                        "[ -e /deleted ] && { sleep 1000 & exit 0; }; [ -e /bin/sh ] || touch /deleted; exit 1")));
    gateway.launchTask(launch);

    gateway.waitForReport(lastTaskId, TaskReport::getHealthy);

    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
  }

  @Test
  void checkThatTimesOutWithABackgroundProcessLeavesNoZombie() throws Exception {
    assertLeavesNoZombie("[ -e /hung ] || { sleep 1000 & touch /hung; exec sleep 1000; }");
  }

  @Test
  @ExpectedToFail("K36: the container's PID 1 inherits a process that outlives its parent")
  void orphanOfACheckLeavesNoZombie() throws Exception {
    assertLeavesNoZombie("[ -e /hung ] || { (sleep 1000 &); touch /hung; exec sleep 1000; }");
  }

  @Test
  void checkThatTimesOutRunsNoBuiltinCommand() throws Exception {
    launchCheckedTask(
        "[ -e /hung ] && exit; exec >/task/late; touch /hung; sleep 1000 || echo ran", 1500);

    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
    assertThat(getTaskDirectory().resolve("work/late")).isEmptyFile();
  }

  @Test
  void checkThatTimesOutLeavesNoLiveProcessAndRunsNoFurtherCommand() throws Exception {
    launchCheckedTask(
        "[ -e /hung ] && exit; (sleep 1000 &); touch /hung; sleep 1000; echo >/task/late; exec /bin/mkdir /task/late",
        1500);

    waitUntil("the orphan's exit", () -> worker.listSleepProcesses().size() == 1);

    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
    assertThat(getTaskDirectory().resolve("work/late")).doesNotExist();
  }

  @Test
  void sidecarWhoseFailureEndsTheMainCommandsInputFailsTheTask() throws Exception {
    assumeTrue(user == User.ROOT);
    String script = "exec 3>/task/pipe; read _ </task/trigger; exit 1";
    TaskLaunch.Builder launch = createLaunch(++lastTaskId, "cat", "pipe");
    launch
        .getTemplateBuilder()
        .setStopTimeoutMs(300_000)
        .addInitCommands(createAuxiliaryCommand("create", "mkfifo -m 666 pipe trigger"))
        .addSidecars(createAuxiliaryCommand("source", script).setImage(getImage("tools")));
    gateway.launchTask(launch);
    gateway.waitForReport(lastTaskId, TaskReport::getHealthy);
    Callable<Optional<ProcessHandle>> findSidecar =
        () ->
            worker
                .getSupervisor()
                .descendants()
                .filter(process -> process.info().commandLine().orElse("").endsWith(script))
                .findAny();
    waitUntil("the sidecar", () -> findSidecar.call().isPresent());
    // A zombie in the sidecar's PID namespace prolongs its exit, which otherwise takes
    // microseconds.
    Process zombieParent =
        new ProcessBuilder(
                "nsenter",
                "--pid",
                "--no-fork",
                "--target=" + findSidecar.call().orElseThrow().pid(),
                "perl",
                "-e",
                "fork or exit; $| = 1; print qq(forked\\n); <STDIN>; wait")
            .start();
    try (var _ = zombieParent.getOutputStream()) {
      assertThat(zombieParent.inputReader(UTF_8).readLine()).isEqualTo("forked");
      Files.writeString(getTaskDirectory().resolve("work/trigger"), "\n");
      gateway.waitForReport(lastTaskId, report -> !report.getHealthy());
    }
    assertThat(gateway.waitForEnd(lastTaskId).getDetail()).isEqualTo("sidecar source: exit code 1");
  }

  @ParameterizedTest
  @CsvSource({
    "'#!/absent\\n', no such file or directory",
    "'#!/bin/sh\\r\\n', no such file or directory",
    "'#!/etc/image\\n', permission denied",
    "'no program\\n', exec format error"
  })
  void scriptWithAMissingInterpreterFailsToStart(String content, String error) throws Exception {
    TaskReport report = runScript(content);

    assertThat(report.getStopReason()).isEqualTo(StopReason.START_FAILED);
    assertThat(report.getDetail())
        .isEqualTo("exec /task/script: %s; check its interpreter and format".formatted(error));
  }

  @Test
  void scriptThatReportsTheFailedExecOfAnotherProgramHasStarted() throws Exception {
    String message = "exec /absent: no such file or directory\n";

    TaskReport report = runScript("#!/bin/sh\nprintf \"%s\" >&2; exit 1".formatted(message));

    assertThat(report.getStopReason()).isEqualTo(StopReason.FAILED);
    assertThat(gateway.readLog(lastTaskId, true).getData().toStringUtf8()).isEqualTo(message);
  }

  /** The program exits within milliseconds, so that only some runs would be seen alive. */
  @Test
  void scriptThatReportsItsOwnFailedExecHasStarted() throws Exception {
    String script = "#!/bin/sh\necho exec /task/script: no such file or directory >&2; exit 1";

    for (int run = 0; run < 8; run++) {
      assertThat(runScript(script).getStopReason()).isEqualTo(StopReason.FAILED);
    }
  }

  @Test
  void programThatExitsAtOnceKeepsAllOfItsStandardError() throws Exception {
    runSuccessfully(createTask("tools", "sh", "-c", "printf %120000s >&2"));

    assertThat(worker.dataDirectory.resolve("tasks/logs"))
        .isDirectoryRecursivelyContaining(file ->
            file.toString().matches(".*\\.%d/stderr\\.0".formatted(lastTaskId))
                && file.toFile().length() == 120_000);
  }

  /** {@code content} is a format of printf. */
  private static TaskReport runScript(String content) throws IOException {
    TaskLaunch.Builder launch = createTask("tools", "/task/script");
    launch
        .getTemplateBuilder()
        .addInitCommands(
            createAuxiliaryCommand(
                "create", "printf '%s' >script; chmod 755 script".formatted(content)));
    return gateway.runTask(launch);
  }

  /** A full disk would fail a check that did. */
  @Test
  void checkCreatesNoFileOnTheWorkersDisk() throws Exception {
    launchCheckedTask("touch /task/checked", 30_000);
    Path bundle = getTaskDirectory().resolve("sandboxes/main-command/bundle");
    FileTime modificationTime = Files.getLastModifiedTime(bundle);

    Path checkedFile = getTaskDirectory().resolve("work/checked");
    for (int count = 0; count < 3; count++) {
      waitUntil("a check", () -> Files.deleteIfExists(checkedFile));
    }

    FileTime laterTime = Files.getLastModifiedTime(bundle);
    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
    assertThat(laterTime).isEqualTo(modificationTime);
  }

  @Test
  void twoTasksListenOnTheSamePortAndShareItsNetworkWithTheirSidecars() throws Exception {
    assumeTrue(worker.listCapabilities().contains("port_mapping"), "pasta is unusable");
    for (int index = 0; index < 2; index++) {
      int port = FreePorts.findBasePort(1);
      String script =
          "until [ -s page ]; do usleep 20000; done; exec httpd -f -p $TILLER_PORT_HTTP";
      TaskLaunch.Builder launch = createTask("tools", "sh", "-c", script).addPorts(port);
      launch
          .getTemplateBuilder()
          .setStopSignal("SIGKILL")
          .setStopTimeoutMs(0)
          .setHealthCheck(createCheck(HealthCheck.Kind.TCP).setPortName("http"))
          .addSidecars(
              createAuxiliaryCommand(
                      "source",
                      "httpd -p 81 -h /etc; sleep 1; wget -q -O /task/page 127.0.0.1:81/image; exec httpd -f -p 82")
                  .setImage(getImage("app")))
          .getResourcesBuilder()
          .addPortNames("http")
          .addPortMappings(PortMapping.newBuilder().setName("http").setTaskPort(80));
      gateway.launchTask(launch);

      gateway.waitForReport(lastTaskId, TaskReport::getHealthy);

      try (InputStream page =
          URI.create("http://127.0.0.1:" + port + "/page").toURL().openStream()) {
        assertThat(page).hasContent("app\n");
      }
    }
    for (long taskId : List.of(lastTaskId - 1, lastTaskId)) {
      gateway.stopTask(taskId);
      gateway.waitForEnd(taskId);
    }
  }

  @Test
  void trafficFromTheWorkersLoopbackIsNotLocalToTheTask() throws Exception {
    assumeTrue(worker.listCapabilities().contains("port_mapping"), "pasta is unusable");
    // Reports the source address of each request. Port 81 listens on the task's loopback only.
    String server =
        """
        use IO::Socket::INET; use IO::Select;
        @tcp = map { IO::Socket::INET->new(LocalAddr => $_, Listen => 5) } '0.0.0.0:80', '127.0.0.1:81';
        $udp = IO::Socket::INET->new(LocalPort => 80, Proto => 'udp');
        $own = IO::Socket::INET->new('127.0.0.1:80');
        $| = 1; print $tcp[0]->accept->peerhost;
        while (($ready) = IO::Select->new($udp, @tcp)->can_read) {
          if ($ready == $udp) { $udp->recv($data, 9); print ' ', $udp->peerhost; }
          else { $client = $ready->accept; print $client $client->peerhost; close $client; }
        }
        """;
    int port = FreePorts.findBasePort(1);
    int privatePort = FreePorts.findBasePort(1);
    TaskLaunch.Builder launch =
        createLaunch(++lastTaskId, "perl", "-e", server).addPorts(port).addPorts(privatePort);
    launch
        .getTemplateBuilder()
        .getResourcesBuilder()
        .addPortNames("open")
        .addPortNames("private")
        .addPortMappings(PortMapping.newBuilder().setName("open").setTaskPort(80))
        .addPortMappings(PortMapping.newBuilder().setName("private").setTaskPort(81));
    gateway.launchTask(launch);
    waitUntil(
        "the task's own connection", () -> gateway.readStdout(lastTaskId).equals("127.0.0.1"));

    for (String source : List.of("127.0.0.1", "127.0.0.9")) {
      assertThat(readAnswer(source, port)).isEqualTo("169.254.77.3");
    }
    try (var socket = new DatagramSocket()) {
      socket.send(new DatagramPacket(new byte[1], 1, InetAddress.getLoopbackAddress(), port));
    }
    waitUntil("the datagram", () -> gateway.readStdout(lastTaskId).matches(".* .+"));
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("127.0.0.1 169.254.77.3");
    assertThat(readAnswer("127.0.0.1", privatePort)).isEmpty();
    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
  }

  @Test
  void imageThatOneNamespaceHasPulledIsNotServedToAnotherByItsDigest() throws Exception {
    runSuccessfully(createTask("tools"));
    TaskLaunch.Builder other = createTask("tools").setJobName("other/job");
    other.getTemplateBuilder().setImage(getImage("tools").replace("test/tools", "test/absent"));

    assertThat(gateway.runTask(other).getDetail()).contains("pulling image", "failed");
  }

  /** Runs last, since it ends the worker. */
  @Test
  @Order(Integer.MAX_VALUE)
  void containerDiesByItsLeaseWhileTheWorkerIsPaused() throws Exception {
    String script = "trap '' TERM; setsid sleep 1000 & exec sleep 1000";
    gateway.launchTask(setLease(createTask("tools", "sh", "-c", script), Leases.MIN_LEASE_MILLIS));
    waitUntil("both processes", () -> worker.listSleepProcesses().size() == 2);
    List<ProcessHandle> processes = worker.listSleepProcesses();

    for (ProcessHandle process :
        List.of(worker.getAgent().toHandle(), worker.getSupervisor(), worker.getSupervisorInit())) {
      TestWorker.sendSignal("STOP", process);
    }
    waitUntil("the exits", () -> processes.stream().noneMatch(TestWorker::isRunning));

    assertThat(Duration.ofNanos(System.nanoTime() - gateway.getLastRenewalNanos()).toMillis())
        .isLessThan(Leases.getExpiryMillis(Leases.MIN_LEASE_MILLIS));
    assertThat(Files.readString(Path.of("/proc/self/mountinfo"))).doesNotContain("/sandboxes/");
    assertThat(getTaskDirectory().resolve("sandboxes/main-command/bundle/state"))
        .isEmptyDirectory();
  }

  private static void assertLeavesNoZombie(String checkScript) throws Exception {
    launchCheckedTask(checkScript, 1500);

    String script = "ps -o ppid,stat,comm";
    assertThat(gateway.runExec(lastTaskId, script)).isZero();

    String processes = gateway.pollExec(lastTaskId, script).getStdout().toStringUtf8();
    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
    assertThat(processes).contains("sleep").doesNotContain(" 1 Z");
  }

  /** Returns once the task is healthy. */
  private static void launchCheckedTask(String checkScript, int timeoutMs) throws IOException {
    gateway.launchTask(createCheckedTask(checkScript, timeoutMs));
    gateway.waitForReport(lastTaskId, TaskReport::getHealthy);
  }

  private static TaskLaunch.Builder createCheckedTask(String checkScript, int timeoutMs)
      throws IOException {
    TaskLaunch.Builder launch = createTask("tools", "sleep", "1000");
    launch
        .getTemplateBuilder()
        .setStopTimeoutMs(0)
        .setHealthCheck(
            createCheck(HealthCheck.Kind.COMMAND)
                .setTimeoutMs(timeoutMs)
                .addAllCommand(List.of("sh", "-c", checkScript)));
    return launch;
  }

  @Test
  void supervisorDoesNotRetainExpandedCommands() throws Exception {
    assumeTrue(user == User.ROOT);
    long previousBytes = measureSupervisorHeap();
    long firstTaskId = lastTaskId + 1;
    for (int count = 0; count < 10; count++) {
      TaskLaunch.Builder launch =
          addVariable(createTask("tools", "sh", "-c", "exec sleep 1000"), "A", "a".repeat(60_000));
      launch
          .getTemplateBuilder()
          .setStopTimeoutMs(0)
          .addAllCommand(Collections.nCopies(25, "${A}"));
      gateway.launchTask(launch);
      gateway.waitForReport(lastTaskId, TaskReport::getHealthy);
    }

    long addedBytes = measureSupervisorHeap() - previousBytes;

    for (long taskId = firstTaskId; taskId <= lastTaskId; taskId++) {
      gateway.stopTask(taskId);
      gateway.waitForEnd(taskId);
    }
    // The expansions have 15 MB.
    assertThat(addedBytes).isLessThan(10_000_000);
  }

  /** Every supervisor is PID 2, so another one's start deletes the attach socket in /tmp. */
  private static long measureSupervisorHeap() {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    List<String> command = List.of(jcmd, "" + worker.getSupervisor().pid(), "GC.class_histogram");
    String histogram =
        await("a histogram")
            .atMost(Duration.ofMinutes(1))
            .ignoreException(IOException.class)
            .until(() -> Programs.runProgram(command), output -> output.contains("\nTotal "));
    return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
  }

  private static HealthCheck.Builder createCheck(HealthCheck.Kind kind) {
    return HealthCheck.newBuilder()
        .setKind(kind)
        .setIntervalMs(100)
        .setTimeoutMs(1500)
        .setStartPeriodMs(60_000)
        .setFailureThreshold(100);
  }

  private static TaskLaunch.Builder createTask(String image, String... command) throws IOException {
    TaskLaunch.Builder launch = createLaunch(++lastTaskId, command);
    launch.getTemplateBuilder().setImage(getImage(image));
    return launch;
  }

  private static String runSuccessfully(TaskLaunch.Builder launch) throws InterruptedException {
    TaskReport report = gateway.runTask(launch);
    assertThat(report.getStopReason())
        .as("%s %s", report, gateway.readLog(launch.getTaskId(), true))
        .isEqualTo(StopReason.COMPLETED);
    return gateway.readStdout(launch.getTaskId());
  }

  private static Path getTaskDirectory() {
    return worker.dataDirectory.resolve("tasks/" + lastTaskId);
  }

  private static String getImage(String name) throws IOException {
    return registry.getImage(name);
  }

  /** Returns "" if the connection is reset. */
  private static String readAnswer(String sourceAddress, int port) throws IOException {
    try (var socket =
        new Socket(
            InetAddress.getLoopbackAddress(), port, InetAddress.ofLiteral(sourceAddress), 0)) {
      socket.setSoTimeout(30_000);
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (SocketException _) {
      return "";
    }
  }
}
