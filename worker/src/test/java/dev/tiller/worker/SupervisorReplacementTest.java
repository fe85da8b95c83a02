package dev.tiller.worker;

import static dev.tiller.worker.Launches.createAuxiliaryCommand;
import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.Launches.setLease;
import static dev.tiller.worker.TestGateway.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tiller.core.model.HealthCheck;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import dev.tiller.worker.supervisor.WorkerDirectory;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A supervisor that has ended, or whose surroundings have changed, loses no task and no result. */
@Execution(ExecutionMode.CONCURRENT)
final class SupervisorReplacementTest {
  private static final int LEASE_MS = 300_000;

  /** The JVM finds its home from the real paths of the copied files. */
  private static final String COPY_JAVA_SCRIPT =
      """
      cp -rs "$0" "$1" && cd "$0" &&
        cp --parents --remove-destination bin/java lib/libjli.so lib/server/libjvm.so "$1"
      """;

  @TempDir Path directory;
  private TestWorker worker;
  private TestGateway gateway;

  @BeforeEach
  void startWorker() throws Exception {
    worker = new TestWorker(User.ROOT, directory, false);
    gateway = worker.gateway;
  }

  @AfterEach
  void stopWorker() throws Exception {
    if (worker != null) {
      worker.close();
    }
  }

  @Test
  void unreportedResultsOutliveTheSupervisor() throws Exception {
    Path endFile = directory.resolve("exposed/end");
    String script = "until [ -e \"$0\" ]; do sleep .05; done; exit $1";
    TaskLaunch.Builder batch =
        createLaunch(1, "sh", "-c", script, "" + endFile, "0").setJobType(JobType.BATCH);
    batch
        .getTemplateBuilder()
        .setStopTimeoutMs(3_600_000)
        .addSidecars(createAuxiliaryCommand("slow", "trap '' TERM; echo ready; exec sleep 1000"));
    gateway.launchTask(setLease(batch, LEASE_MS));
    gateway.launchTask(setLease(createLaunch(2, "sh", "-c", script, "" + endFile, "7"), LEASE_MS));
    waitUntil("the sidecar", () -> gateway.readStdout(1).equals("ready\n"));
    gateway.waitForReport(2, TaskReport::getHealthy);
    long incarnation = gateway.getRegistration().getIncarnation();
    killAgent();
    Files.createFile(endFile);
    waitUntil("both results", () -> countStoredResults() == 2);

    worker.killSupervisor();
    gateway.enableEarlierResults();
    worker.startAgent(false);

    assertThat(gateway.waitForEnd(1).getStopReason()).isEqualTo(StopReason.COMPLETED);
    assertThat(gateway.waitForEnd(2).getExitCode()).isEqualTo(7);
    assertThat(gateway.waitForEnd(2).getIncarnation()).isEqualTo(incarnation);
    assertThat(countStoredResults()).isEqualTo(2);
    gateway.enableReportConfirmation();
    waitUntil("their deletion", () -> countStoredResults() == 0);
  }

  @Test
  void startingAgentOutlastsASupervisorThatIsStillExiting() throws Exception {
    killAgent();
    worker.killSupervisor();
    var workerDirectory = new WorkerDirectory(worker.dataDirectory);
    Path log = workerDirectory.getSupervisorLog();
    Path previousLog = Files.writeString(Path.of(log + ".previous"), "");
    FileChannel lock = requireNonNull(workerDirectory.tryLock("supervisor"));
    var release =
        new FutureTask<>(() -> {
          try (lock) {
            waitUntil(
                "two refused supervisors", () -> hasLockError(previousLog) && hasLockError(log));
          }
          return true;
        });
    Thread.ofPlatform().start(release);

    worker.startAgent(false);

    worker.recordSupervisor();
    assertThat(release.get()).isTrue();
    assertThat(gateway.runTask(createLaunch(1, "true")).getStopReason())
        .isEqualTo(StopReason.COMPLETED);
  }

  private static boolean hasLockError(Path log) throws IOException {
    try {
      return Files.readString(log).contains("another supervisor uses");
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Test
  void taskOfANewClusterRunsAlthoughOneOfTheFormerClusterHadItsId() throws Exception {
    gateway.runTask(setLease(createLaunch(1, "echo", "former"), LEASE_MS));
    String script = "trap 'echo stopped; exit' TERM; echo ready; while :; do sleep .05; done";
    gateway.launchTask(setLease(createLaunch(2, "sh", "-c", script), LEASE_MS));
    waitUntil("the handler", () -> gateway.readStdout(2).equals("ready\n"));
    killAgent();
    gateway.close();
    gateway = worker.gateway = new TestGateway();
    gateway.issueCredentials("w1").writeTo(worker.dataDirectory.resolve("tls"));
    gateway.launchTask(createLaunch(1, "echo", "new"));

    worker.startAgent(false);

    gateway.waitForEnd(1);
    assertThat(gateway.readStdout(1)).isEqualTo("new\n");
    assertThat(gateway.readStdout(2)).isEqualTo("ready\nstopped\n");
  }

  @Test
  void tasksThatListenOnAFormerAddressAreReplaced() throws Exception {
    InetAddress formerAddress = InetAddress.ofLiteral("127.0.0.1");
    try (var specific = new ServerSocket(0, 10_000, formerAddress);
        var moved = new ServerSocket(0, 10_000, InetAddress.ofLiteral("127.0.0.2"))) {
      TaskLaunch.Builder unchecked =
          createLaunch(1, "sleep", "1000").addPorts(specific.getLocalPort());
      unchecked.getTemplateBuilder().getResourcesBuilder().addPortNames("http");
      TaskLaunch.Builder checked =
          unchecked.clone().setTaskId(2).setSlotIndex(2).setPorts(0, moved.getLocalPort());
      checked
          .getTemplateBuilder()
          .getHealthCheckBuilder()
          .setKind(HealthCheck.Kind.TCP)
          .setPortName("http")
          .setIntervalMs(500)
          .setTimeoutMs(30_000)
          .setStartPeriodMs(600_000);
      gateway.launchTask(setLease(unchecked, LEASE_MS));
      gateway.launchTask(setLease(checked, LEASE_MS));
      gateway.waitForReport(1, TaskReport::getHealthy);
      gateway.waitForReport(2, _ -> true);

      killAgent();
      worker.agentEnvironment.put("TEST_WORKER_ADDRESS", "127.0.0.2");
      worker.startAgent(false);

      gateway.waitForReport(2, TaskReport::getHealthy);
      assertThat(gateway.waitForEnd(1).getStopReason()).isEqualTo(StopReason.WORKER_STOPPED);
    }
  }

  @Test
  void supervisorWorksWithoutItsJavaDirectoryAndIsReplacedOnceIdle() throws Exception {
    String currentJava = worker.agentJava;
    String oldHome = directory.resolve("old-java").toString();
    runCommand("sh", "-c", COPY_JAVA_SCRIPT, System.getProperty("java.home"), oldHome);
    killAgent();
    worker.killSupervisor();
    worker.agentJava = oldHome + "/bin/java";
    worker.startAgent(false);
    worker.recordSupervisor();
    long incarnation = gateway.getRegistration().getIncarnation();

    runCommand("rm", "-r", oldHome);

    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> exchange.sendResponseHeaders(204, -1));
    server.start();
    try {
      TaskLaunch.Builder launch =
          createLaunch(1, "sleep", "1000").addPorts(server.getAddress().getPort());
      launch.getTemplateBuilder().getResourcesBuilder().addPortNames("http");
      launch
          .getTemplateBuilder()
          .getHealthCheckBuilder()
          .setPortName("http")
          .setIntervalMs(100)
          .setTimeoutMs(30_000);
      gateway.launchTask(launch);
      gateway.waitForReport(1, TaskReport::getHealthy);
      assertThat(gateway.runExec(1, "exit 3")).isEqualTo(3);
      gateway.stopTask(1);
      gateway.waitForEnd(1);
    } finally {
      server.stop(0);
    }
    assertThat(gateway.getRegistration().getIncarnation()).isEqualTo(incarnation);

    // The gateway records no report, so the supervisor still retains the ended task.
    killAgent();
    worker.agentJava = currentJava;
    worker.startAgent(false);
    assertThat(gateway.getRegistration().getIncarnation()).isNotEqualTo(incarnation);
  }

  @Test
  void tasksStartAfterTheDataDirectoryIsRenamed() throws Exception {
    killAgent();
    renameDataDirectory();

    worker.startAgent(false);

    assertThat(gateway.runTask(createLaunch(1, "true")).getStopReason())
        .isEqualTo(StopReason.COMPLETED);
  }

  @Test
  void agentRefusesADataDirectoryThatWasRenamedUnderRunningTasks() throws Exception {
    gateway.launchTask(setLease(createLaunch(1, "sleep", "1000"), LEASE_MS));
    gateway.waitForReport(1, TaskReport::getHealthy);
    killAgent();
    renameDataDirectory();

    Process agent = worker.launchAgent(false);

    try {
      waitUntil("the agent's exit", () -> !agent.isAlive());
    } finally {
      agent.destroyForcibly().waitFor();
    }
    assertThat(worker.readAgentLog()).contains("was moved");
  }

  private int countStoredResults() {
    File[] files =
        worker.dataDirectory.resolve("run/results").toFile().listFiles(file -> file.length() > 0);
    return files == null ? 0 : files.length;
  }

  private void renameDataDirectory() throws Exception {
    worker.dataDirectory = Files.move(worker.dataDirectory, directory.resolve("renamed"));
  }

  private void killAgent() throws InterruptedException {
    worker.getAgent().destroyForcibly().waitFor();
  }

  private static void runCommand(String... command) throws Exception {
    assertThat(TestWorker.runCommand(List.of(command))).isZero();
  }
}
