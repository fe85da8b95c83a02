package dev.tiller.worker;

import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskLaunch;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tasks whose registry or artifact host fails for a while. */
final class DownloadOutageTest {
  private static TestRegistry registry;
  private static ArtifactServer artifactServer;
  private static TestWorker worker;
  private static long lastTaskId;

  @BeforeAll
  static void startWorker(@TempDir Path registryDirectory, @TempDir Path directory)
      throws Exception {
    registry = new TestRegistry(registryDirectory, "tools");
    worker = registry.startWorker(TestWorker.User.ORDINARY, directory);
    artifactServer = new ArtifactServer();
  }

  @AfterAll
  static void stopWorker() throws Exception {
    if (worker != null) {
      worker.close();
      artifactServer.close();
    }
    if (registry != null) {
      registry.stopRegistry();
    }
  }

  @ParameterizedTest
  @CsvSource({"502, HTTP status 502", "429, HTTP status 429", "0, a connection error"})
  void taskWaitsForItsRegistry(int status, String expectedCause) throws Exception {
    try (var proxy = new FaultyProxy(registry.getPort())) {
      TaskLaunch.Builder launch = createUncachedLaunch();
      launch.getTemplateBuilder().setImage(proxy.redirectSource(registry.getImage("tools")));

      assertThat(runDuringOutage(launch, proxy, status))
          .matches("pulling image \\S+/test/tools:latest; retrying after " + expectedCause);
    }
  }

  @ParameterizedTest
  @CsvSource({"502, HTTP status 502", "429, HTTP status 429", "0, a connection error"})
  void taskWaitsForItsArtifactHost(int status, String expectedCause) throws Exception {
    Artifact.Builder artifact = serveLargeArtifact("outage-" + status);
    try (var proxy = new FaultyProxy(URI.create(artifact.getUrl()).getPort())) {
      TaskLaunch.Builder launch = createUncachedLaunch();
      launch
          .getTemplateBuilder()
          .addArtifacts(artifact.setUrl(proxy.redirectSource(artifact.getUrl())));

      assertThat(runDuringOutage(launch, proxy, status))
          .isEqualTo("downloading artifact outage-%d; retrying after %s", status, expectedCause);
    }
  }

  @Test
  void wrongChecksumFailsTheTaskWhileItsRegistryIsUnavailable() throws Exception {
    try (var proxy = new FaultyProxy(registry.getPort())) {
      proxy.fault = FaultyProxy.respondWith(503);
      TaskLaunch.Builder launch = createUncachedLaunch();
      launch
          .getTemplateBuilder()
          .setImage(proxy.redirectSource(registry.getImage("tools")))
          .addArtifacts(serveLargeArtifact("damaged").setSha256("0".repeat(64)));

      TaskReport report = worker.gateway.runTask(launch);

      assertThat(report.getStopReason()).isEqualTo(StopReason.START_FAILED);
      assertThat(report.getDetail()).contains("damaged failed: its sha256 is");
    }
  }

  /** Returns the task's activity during the outage. A {@code status} of 0 truncates responses. */
  private static String runDuringOutage(TaskLaunch.Builder launch, FaultyProxy proxy, int status) {
    proxy.fault = status == 0 ? FaultyProxy.TRUNCATE : FaultyProxy.respondWith(status);
    worker.gateway.launchTask(launch);
    TaskReport waiting =
        worker.gateway.waitForReport(
            launch.getTaskId(),
            report -> !report.getPreparing() || report.getDetail().contains("retrying"));
    proxy.fault = FaultyProxy.NONE;
    TaskReport end = worker.gateway.waitForEnd(launch.getTaskId());
    assertThat(end.getStopReason()).as(end.getDetail()).isEqualTo(StopReason.COMPLETED);
    return waiting.getDetail();
  }

  private static TaskLaunch.Builder createUncachedLaunch() {
    return createLaunch(++lastTaskId, "true").setNamespaceCreationId(lastTaskId);
  }

  private static Artifact.Builder serveLargeArtifact(String name) {
    return artifactServer.serveArtifact(name, new byte[FaultyProxy.MIN_LARGE_BYTES]).setPath(name);
  }
}
