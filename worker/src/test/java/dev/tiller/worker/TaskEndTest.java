package dev.tiller.worker;

import static dev.tiller.worker.Launches.createAuxiliaryCommand;
import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.TestGateway.waitUntil;
import static dev.tiller.worker.TestWorker.sendSignal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.tiller.core.model.HealthCheck;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import java.io.FileOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How sidecars, health checks and exec commands affect the result of a task. */
@ParameterizedClass
@EnumSource(User.class)
record TaskEndTest(User user) {
  private static final String WAIT_FOR_END_FILE = "until [ -e end ]; do sleep .05; done";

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
  void stopWhileASidecarEndsKeepsTheResultOfTheMainCommand() throws Exception {
    TaskLaunch.Builder launch = createTask("until [ -e trapped ]; do sleep .05; done");
    launch
        .getTemplateBuilder()
        .setStopTimeoutMs(3_600_000)
        .addSidecars(
            createAuxiliaryCommand(
                "shipper", "trap 'echo flushing' TERM; touch trapped; " + WAIT_FOR_END_FILE));
    long taskId = lastTaskId;
    gateway.launchTask(launch);
    waitUntil("the sidecar's SIGTERM", () -> gateway.readStdout(taskId).equals("flushing\n"));

    gateway.stopTask(taskId);
    // The supervisor handles the stop before this start.
    gateway.runTask(createTask("true"));
    createEndFile(taskId);

    assertThat(gateway.waitForEnd(taskId).getStopReason()).isEqualTo(StopReason.COMPLETED);
  }

  @Test
  void sidecarThatExitsWithTheMainCommandDoesNotFailTheTask() {
    List<Long> taskIds = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      gateway.launchTask(createPipeline("exec >pipe; echo result; sleep .2; :", "exec cat pipe"));
      taskIds.add(lastTaskId);
    }

    assertThat(taskIds)
        .map(taskId -> gateway.waitForEnd(taskId).getStopReason())
        .containsOnly(StopReason.COMPLETED);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, COMPLETED, 0, ''",
    "0, 141, COMPLETED, 0, ''",
    "0, 3, FAILED, 3, 'sidecar proxy: exit code 3'",
    "2, 0, FAILED, 2, ''",
    "2, 3, FAILED, 2, 'sidecar proxy: exit code 3'"
  })
  void exitCodesDecideInEitherOrder(
      int mainCode, int sidecarCode, StopReason reason, int exitCode, String detail)
      throws Exception {
    List<Long> taskIds = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      TaskLaunch.Builder launch = createTask("read _ <main; exit " + mainCode);
      launch
          .getTemplateBuilder()
          .setLeaseMs(300_000)
          .addInitCommands(createAuxiliaryCommand("create", "mkfifo main sidecar"))
          .addSidecars(createAuxiliaryCommand("proxy", "read _ <sidecar; exit " + sidecarCode));
      gateway.launchTask(launch);
      taskIds.add(lastTaskId);
    }
    taskIds.forEach(taskId -> gateway.waitForReport(taskId, TaskReport::getHealthy));

    // While the supervisor is paused, a slow machine cannot outlast the grace period.
    long initialCount = countSupervisorChildren();
    sendSignal("STOP", worker.getSupervisor());
    try {
      for (int round = 0; round < 2; round++) {
        for (int index = 0; index < taskIds.size(); index++) {
          String fifo = index % 2 == round ? "main" : "sidecar";
          Files.writeString(getWorkDirectory(taskIds.get(index)).resolve(fifo), "\n");
        }
        long expectedCount = initialCount - (round + 1L) * taskIds.size();
        waitUntil("the exits", () -> countSupervisorChildren() <= expectedCount);
      }
    } finally {
      sendSignal("CONT", worker.getSupervisor());
    }

    assertThat(taskIds)
        .map(gateway::waitForEnd)
        .extracting(TaskReport::getStopReason, TaskReport::getExitCode, TaskReport::getDetail)
        .containsOnly(tuple(reason, exitCode, detail));
  }

  @Test
  void sidecarThatFailsShortlyAfterItEndsTheMainCommandsInputFailsTheTask() {
    TaskLaunch.Builder launch = createPipeline("exec cat pipe", createEarlyCloseScript(1));

    assertThat(gateway.runTask(launch).getDetail()).isEqualTo("sidecar shipper: exit code 1");
  }

  @Test
  void mainCommandThatExitsShortlyAfterItEndsASidecarsInputCompletesTheTask() {
    TaskLaunch.Builder launch = createPipeline(createEarlyCloseScript(0), "exec cat pipe");

    assertThat(gateway.runTask(launch).getStopReason()).isEqualTo(StopReason.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000})
  void signalOfTheWorkerIsNoFailureOfASidecar(int stopTimeoutMs) throws Exception {
    TaskLaunch.Builder launch = createTask("echo waiting; " + WAIT_FOR_END_FILE);
    launch
        .getTemplateBuilder()
        .setStopTimeoutMs(stopTimeoutMs)
        .addSidecars(createAuxiliaryCommand("proxy", "exec sleep 1000"));
    gateway.launchTask(launch);
    gateway.waitForReport(lastTaskId, TaskReport::getHealthy);
    waitUntil("the main command", () -> !gateway.readStdout(lastTaskId).isEmpty());
    List<ProcessHandle> mainProcesses = listCommands("echo waiting");
    createEndFile(lastTaskId);
    waitUntil("its exit", () -> mainProcesses.stream().noneMatch(ProcessHandle::isAlive));

    gateway.stopTask(lastTaskId);

    assertThat(gateway.waitForEnd(lastTaskId).getStopReason()).isEqualTo(StopReason.COMPLETED);
  }

  @Test
  void sidecarFailsTheTaskAfterTheFirstThreadOfTheMainCommandHasExited() {
    int exitCallNumber = System.getProperty("os.arch").equals("amd64") ? 60 : 93;
    String script =
        "use threads; threads->create(sub {"
            + " sleep 1 until `cat /proc/$$/stat` =~ /\\) Z/; mkdir q(exited); sleep 1000 });"
            + " syscall(%d, 0)".formatted(exitCallNumber);
    TaskLaunch.Builder launch = createLaunch(++lastTaskId, "perl", "-e", script);
    launch
        .getTemplateBuilder()
        .addSidecars(createAuxiliaryCommand("proxy", "until [ -e exited ]; do sleep .05; done"));

    assertThat(gateway.runTask(launch).getDetail())
        .isEqualTo("sidecar proxy: exited before the task");
  }

  @Test
  void signalToTheProcessGroupOfAnExecCommandReachesNothingElse() throws Exception {
    long otherTaskId = startWaitingTask();
    long taskId = startWaitingTask();
    String otherScript = "touch started; until [ -e go ]; do sleep .05; done";
    gateway.pollExec(otherTaskId, otherScript);
    waitUntil("the command", () -> Files.exists(getWorkDirectory(otherTaskId).resolve("started")));

    assertThat(gateway.runExec(taskId, "trap '' TERM; kill 0; exit 5")).isEqualTo(5);

    Files.createFile(getWorkDirectory(otherTaskId).resolve("go"));
    assertThat(gateway.runExec(otherTaskId, otherScript)).isZero();
    assertCompletes(taskId);
    assertCompletes(otherTaskId);
  }

  @Test
  void execCommandThatWasPausedEndsAndSoDoesItsTask() throws Exception {
    long taskId = startWaitingTask();
    String script =
        """
        (until grep -q 'State:.T' /proc/$$/status; do sleep .05; done; sleep .2; kill -CONT $$) &
        kill -STOP $$
        exit 4
        """;

    assertThat(gateway.runExec(taskId, script)).isEqualTo(4);

    assertCompletes(taskId);
  }

  @Test
  void taskEndsAlthoughAnotherProcessHoldsItsOutput() throws Exception {
    String script = "echo held; " + WAIT_FOR_END_FILE + "; echo last";
    gateway.launchTask(createTask(script));
    gateway.waitForReport(lastTaskId, TaskReport::getHealthy);
    long pid = listCommands("echo held").getFirst().pid();

    try (var _ = new FileOutputStream("/proc/" + pid + "/fd/1")) {
      assertCompletes(lastTaskId);
    }
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("held\nlast\n");
  }

  @Test
  void checksOfAThrottledTaskDoNotAccumulate() throws Exception {
    assumeFalse(worker.getAttribute("cgroups").equals("none"), "cgroups are not delegated");
    long previousCount = countSupervisorChildren();
    TaskLaunch.Builder launch = createTask("exec sleep 1000");
    launch.getTemplateBuilder().getResourcesBuilder().setCpuMillis(10);
    launch
        .getTemplateBuilder()
        .getHealthCheckBuilder()
        .setKind(HealthCheck.Kind.COMMAND)
        .addCommand("true")
        .setIntervalMs(20)
        .setTimeoutMs(20)
        .setFailureThreshold(1000);
    gateway.launchTask(launch);
    gateway.waitForReport(lastTaskId, _ -> true);

    Thread.sleep(2000);

    // The main command and one check.
    assertThat(countSupervisorChildren()).isLessThanOrEqualTo(previousCount + 2);
    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
  }

  @Test
  void outOfMemoryKillOfAChildProcessIsLogged() throws Exception {
    assumeFalse(worker.getAttribute("cgroups").equals("none"), "cgroups are not delegated");
    TaskLaunch.Builder launch =
        createTask("dd if=/dev/zero of=/dev/null bs=200M count=1; " + WAIT_FOR_END_FILE);
    launch.getTemplateBuilder().getResourcesBuilder().setMemoryMib(32);
    gateway.launchTask(launch);

    waitUntil(
        "the message",
        () -> gateway.readLog(lastTaskId, true).getData().toStringUtf8().contains("out of memory"));

    gateway.stopTask(lastTaskId);
    gateway.waitForEnd(lastTaskId);
  }

  private static TaskLaunch.Builder createTask(String script) {
    return createLaunch(++lastTaskId, "sh", "-c", script);
  }

  private static TaskLaunch.Builder createPipeline(String mainScript, String sidecarScript) {
    TaskLaunch.Builder launch = createTask(mainScript);
    launch
        .getTemplateBuilder()
        .addInitCommands(createAuxiliaryCommand("create", "mkfifo pipe"))
        .addSidecars(createAuxiliaryCommand("shipper", sidecarScript));
    return launch;
  }

  /** Returns a script that closes the pipe 100 ms before it exits with {@code exitCode}. */
  private static String createEarlyCloseScript(int exitCode) {
    return "exec perl -e 'open F, q(>pipe); close F; select undef, undef, undef, .1; exit %d'"
        .formatted(exitCode);
  }

  private static long startWaitingTask() {
    gateway.launchTask(createTask(WAIT_FOR_END_FILE));
    return gateway.waitForReport(lastTaskId, TaskReport::getHealthy).getTaskId();
  }

  private static void assertCompletes(long taskId) throws Exception {
    createEndFile(taskId);
    assertThat(gateway.waitForEnd(taskId).getStopReason()).isEqualTo(StopReason.COMPLETED);
  }

  private static void createEndFile(long taskId) throws Exception {
    Files.createFile(getWorkDirectory(taskId).resolve("end"));
  }

  private static Path getWorkDirectory(long taskId) {
    return worker.dataDirectory.resolve("tasks/" + taskId + "/work");
  }

  private static long countSupervisorChildren() {
    // A child can replace another during the listing.
    List<ProcessHandle> children = worker.getSupervisor().children().toList();
    return children.stream().filter(TestWorker::isRunning).count();
  }

  private static List<ProcessHandle> listCommands(String scriptPrefix) {
    return worker
        .getSupervisor()
        .descendants()
        .filter(process -> process.info().commandLine().orElse("").contains("-c " + scriptPrefix))
        .toList();
  }
}
