package dev.tiller.worker;

import static dev.tiller.worker.Launches.createAuxiliaryCommand;
import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.TestGateway.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.hash.Hashing;
import com.sun.net.httpserver.HttpServer;
import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.TestWorker.User;
import dev.tiller.worker.supervisor.Programs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Init commands, sidecars, artifacts, volumes, users and disk limits, without containers. */
@ParameterizedClass
@EnumSource(User.class)
record TaskFeaturesTest(User user) {
  private static TestWorker worker;
  private static TestGateway gateway;
  private static HttpServer server;
  private static long lastTaskId;

  @BeforeParameterizedClassInvocation
  static void startWorker(User user, @TempDir Path directory) throws Exception {
    worker = new TestWorker(user, directory, true);
    gateway = worker.gateway;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  @AfterParameterizedClassInvocation
  static void stopWorker() throws Exception {
    if (worker != null) {
      server.stop(0);
      worker.close();
      worker = null;
    }
  }

  @Test
  void initCommandsRunInOrderAndSidecarsOutliveTheMainCommand() throws Exception {
    TaskLaunch.Builder launch =
        createTask("until [ -e /tmp/trapped ]; do sleep .02; done; cat steps");
    launch
        .getTemplateBuilder()
        .addInitCommands(createAuxiliaryCommand("first", "sleep .2; echo first >>steps"))
        .addInitCommands(createAuxiliaryCommand("second", "echo second >>steps"))
        .addSidecars(
            createAuxiliaryCommand(
                "shipper",
                "trap 'echo flushed; exit' TERM; touch /tmp/trapped; while :; do sleep .02; done"));

    assertThat(gateway.runTask(launch).getStopReason()).isEqualTo(StopReason.COMPLETED);
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("first\nsecond\nflushed\n");
  }

  @Test
  void failureOfAnInitCommandOrASidecarFailsTheTask() throws Exception {
    TaskLaunch.Builder withInit = createTask("echo started");
    withInit.getTemplateBuilder().addInitCommands(createAuxiliaryCommand("migrate", "exit 3"));
    TaskLaunch.Builder withSidecar = createTask("exec sleep 1000");
    withSidecar.getTemplateBuilder().addSidecars(createAuxiliaryCommand("proxy", "sleep .1"));

    assertThat(List.of(gateway.runTask(withInit), gateway.runTask(withSidecar)))
        .allMatch(report -> report.getStopReason() == StopReason.FAILED)
        .map(TaskReport::getDetail)
        .containsExactly(
            "init command migrate: exit code 3", "sidecar proxy: exited before the task");
    assertThat(gateway.readStdout(withInit.getTaskId())).isEmpty();
    assertThat(worker.listSleepProcesses()).isEmpty();
  }

  @Test
  void timeoutCoversInitCommands() throws Exception {
    TaskLaunch.Builder launch = createTask("echo started");
    launch
        .getTemplateBuilder()
        .setTimeoutMs(300)
        .addInitCommands(createAuxiliaryCommand("wait", "exec sleep 1000"));

    assertThat(gateway.runTask(launch).getStopReason()).isEqualTo(StopReason.TIMED_OUT);
    assertThat(gateway.readStdout(lastTaskId)).isEmpty();
  }

  @Test
  void slowArtifactIsDownloadedOnceAndDelaysNoOtherTask(@TempDir Path directory) throws Exception {
    byte[] archive =
        createFile(
            directory,
            "printf '#!/bin/sh\\necho ran' >run; chmod +x run; echo archive >conf; tar -czf result run conf");
    var response = new CompletableFuture<byte[]>();
    var requestCount = new AtomicInteger();
    Artifact.Builder artifact = serveArtifact("app.tar.gz", archive, response, requestCount);
    List<TaskLaunch.Builder> launches =
        List.of(createTask("bin/run; cat bin/conf"), createTask("bin/run; cat bin/conf"));
    for (TaskLaunch.Builder launch : launches) {
      launch
          .getTemplateBuilder()
          .addArtifacts(artifact.setPath("bin"))
          .addFiles(InlineFile.newBuilder().setPath("bin/conf").setContent("inline"));
      gateway.launchTask(launch);
      assertThat(gateway.waitForReport(launch.getTaskId(), TaskReport::getPreparing).getDetail())
          .isEqualTo("downloading artifact app.tar.gz");
    }
    assertThat(gateway.runTask(createTask("true")).getStopReason()).isEqualTo(StopReason.COMPLETED);

    response.complete(archive);

    for (TaskLaunch.Builder launch : launches) {
      gateway.waitForEnd(launch.getTaskId());
      assertThat(gateway.readStdout(launch.getTaskId())).isEqualTo("ran\ninline");
    }
    TaskLaunch.Builder later = createTask("bin/run");
    later.getTemplateBuilder().addArtifacts(artifact);
    assertThat(gateway.runTask(later).getStopReason()).isEqualTo(StopReason.COMPLETED);
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void stopEndsADownload() {
    TaskLaunch.Builder launch = createTask("true");
    launch
        .getTemplateBuilder()
        .addArtifacts(
            serveArtifact("stalled", new byte[1], new CompletableFuture<>(), new AtomicInteger()));
    gateway.launchTask(launch);
    waitUntil("curl", () -> isDownloading());

    gateway.stopTask(lastTaskId);

    gateway.waitForEnd(lastTaskId);
    waitUntil("the end of curl", () -> !isDownloading());
  }

  @Test
  void plainArtifactIsExecutableAndItsHashIsChecked(@TempDir Path directory) throws Exception {
    byte[] program = createFile(directory, "printf '#!/bin/sh\\necho ran' >result");
    TaskLaunch.Builder valid = createTask("./program; bin/tool");
    Artifact.Builder artifact = serveArtifact("program", program);
    valid.getTemplateBuilder().addArtifacts(artifact).addArtifacts(artifact.setPath("bin/tool"));
    TaskLaunch.Builder corrupt = createTask("true");
    corrupt.getTemplateBuilder().addArtifacts(artifact.setSha256("0".repeat(64)));

    gateway.runTask(valid);

    assertThat(gateway.readStdout(valid.getTaskId())).isEqualTo("ran\nran\n");
    assertThat(gateway.runTask(corrupt).getDetail()).contains("sha256", "expected 0000");
  }

  @Test
  void archiveCannotWriteOutsideTheTask(@TempDir Path directory) throws Exception {
    Path outside = worker.dataDirectory.resolve("tls");
    Files.createSymbolicLink(directory.resolve("link"), outside);
    byte[] archive =
        createFile(
            directory,
            "touch a b; tar -cPf result link a b --transform 's,^a$,link/new,;s,^b$,../../../tls/new,'");
    TaskLaunch.Builder launch = createTask("true");
    launch.getTemplateBuilder().addArtifacts(serveArtifact("escape.tar", archive));

    assertThat(gateway.runTask(launch).getStopReason()).isEqualTo(StopReason.START_FAILED);
    assertThat(outside.resolve("new")).doesNotExist();
  }

  @Test
  void slotVolumeOutlastsItsTaskAndIsHiddenFromOtherSlots() throws Exception {
    for (int slotIndex : List.of(1000, 1000, 1001)) {
      TaskLaunch.Builder launch =
          createTask("echo $TILLER_SLOT >>data/rows; cat data/rows ../../../volumes/*/*/rows")
              .setSlotIndex(slotIndex)
              .setVolumeId(slotIndex);
      launch.getTemplateBuilder().addVolumes(VolumeMount.newBuilder().setName("d").setPath("data"));
      gateway.runTask(launch);
    }

    assertThat(gateway.readStdout(lastTaskId - 1)).isEqualTo("1000\n1000\n");
    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("1001\n");

    gateway.deleteVolume(1000);
    Path volumes = worker.dataDirectory.resolve("volumes");
    waitUntil("the deletion", () -> !Files.exists(volumes.resolve("job.1000")));
    assertThat(volumes.resolve("job.1001/d/rows")).exists();
  }

  @Test
  void hostVolumeShowsLogsAndHonorsReadOnly() throws Exception {
    gateway.runTask(createTask("echo logged"));
    TaskLaunch.Builder shipper =
        createTask(
            "cat /shipped/logs/job.*." + lastTaskId + "/stdout.0; touch /shipped/logs/x rw/a ro/b");
    shipper
        .getTemplateBuilder()
        .addVolumes(VolumeMount.newBuilder().setHostVolume("logs").setPath("/shipped/logs"))
        .addVolumes(VolumeMount.newBuilder().setHostVolume("shared").setPath("rw"))
        .addVolumes(
            VolumeMount.newBuilder().setHostVolume("shared").setPath("ro").setReadOnly(true));

    gateway.runTask(shipper);

    assertThat(gateway.readStdout(lastTaskId)).isEqualTo("logged\n");
    assertThat(worker.tokenFile.resolveSibling("exposed").toFile().list()).containsExactly("a");
    assertThat(worker.dataDirectory.resolve("tasks/logs/x")).doesNotExist();
    assertThat(Path.of("/shipped")).doesNotExist();
    assertThat(worker.listCapabilities()).contains("host_volume.logs", "host_volume.shared");
  }

  @Test
  void userIsLimitedToThoseAllowed() throws Exception {
    assumeTrue(user == User.ROOT);
    TaskLaunch.Builder allowed = createTask("touch new && id -un");
    allowed.getTemplateBuilder().setUser("daemon");
    TaskLaunch.Builder refused = createTask("true");
    refused.getTemplateBuilder().setUser("root");

    gateway.runTask(allowed);

    assertThat(gateway.readStdout(allowed.getTaskId())).isEqualTo("daemon\n");
    assertThat(gateway.runTask(refused).getDetail())
        .isEqualTo("the worker has no --allow-user=root");
    assertThat(worker.listCapabilities()).contains("user.daemon").doesNotContain("user.app");
  }

  @Test
  void diskLimitEndsARunningTaskAndFailsAFinishedOne() {
    for (String ending : List.of("exec sleep 1000", "true")) {
      TaskLaunch.Builder launch =
          createTask("head -c 3M /dev/urandom | tee new >/tmp/new; " + ending);
      launch.getTemplateBuilder().getResourcesBuilder().setDiskMib(5);

      TaskReport report = gateway.runTask(launch);

      assertThat(report.getStopReason()).isEqualTo(StopReason.FAILED);
      assertThat(report.getDetail()).startsWith("exceeded its disk limit of 5 MiB");
    }
    TaskLaunch.Builder small = createTask("head -c 3M /dev/urandom >new");
    small.getTemplateBuilder().getResourcesBuilder().setDiskMib(5);
    assertThat(gateway.runTask(small).getStopReason()).isEqualTo(StopReason.COMPLETED);
  }

  private static boolean isDownloading() {
    return worker
        .getSupervisor()
        .children()
        .anyMatch(process -> process.info().command().orElse("").endsWith("/curl"));
  }

  private static TaskLaunch.Builder createTask(String script) {
    return createLaunch(++lastTaskId, "sh", "-c", script);
  }

  /** Returns the file "result" that {@code script} writes. */
  private static byte[] createFile(Path directory, String script) throws IOException {
    Programs.runProgram(List.of("sh", "-ec", "cd \"$0\"; " + script, directory.toString()));
    return Files.readAllBytes(directory.resolve("result"));
  }

  private static Artifact.Builder serveArtifact(String name, byte[] content) {
    return serveArtifact(
        name, content, CompletableFuture.completedFuture(content), new AtomicInteger());
  }

  private static Artifact.Builder serveArtifact(
      String name, byte[] content, CompletableFuture<byte[]> response, AtomicInteger requestCount) {
    server.createContext(
        "/" + name,
        exchange -> {
          requestCount.incrementAndGet();
          exchange.sendResponseHeaders(200, content.length);
          exchange.getResponseBody().write(response.join());
          exchange.close();
        });
    return Artifact.newBuilder()
        .setUrl("http://127.0.0.1:%d/%s?token=1".formatted(server.getAddress().getPort(), name))
        .setSha256(Hashing.sha256().hashBytes(content).toString());
  }
}
