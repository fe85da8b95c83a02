package dev.tiller.worker.supervisor.artifacts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.core.model.ImageReference;
import dev.tiller.core.model.Variable;
import dev.tiller.protocol.registry.RegistryCredentials;
import dev.tiller.worker.FaultyProxy;
import dev.tiller.worker.TestGateway;
import dev.tiller.worker.TestRegistry;
import dev.tiller.worker.supervisor.artifacts.TransferRetrier.Timeouts;
import dev.tiller.worker.supervisor.artifacts.TransferRetrier.Transfer;
import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the real skopeo and curl with short timeouts. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class TransferRetrierTest {
  private static final Duration LONG = Duration.ofHours(1);
  private static final Timeouts SHORT_STALL = new Timeouts(Duration.ofSeconds(1), LONG);

  private static TestRegistry registry;

  @TempDir Path directory;
  private FaultyProxy proxy;
  private final ExecSettings.Builder settings = ExecSettings.newBuilder();
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
  private final List<String> causes = new ArrayList<>();
  private final Semaphore permits = new Semaphore(1);

  @BeforeAll
  static void startRegistry(@TempDir Path registryDirectory) throws IOException {
    registry = new TestRegistry(registryDirectory, "tools");
  }

  @AfterAll
  static void stopRegistry() throws Exception {
    if (registry != null) {
      registry.stopRegistry();
    }
  }

  @BeforeEach
  void startProxy() throws IOException {
    proxy = new FaultyProxy(registry.getPort());
  }

  @AfterEach
  void stopProxy() throws IOException {
    cancellation.complete(true);
    proxy.close();
  }

  @Test
  void stalledPullIsRepeatedAndLeavesNoIncompleteLayer() throws IOException {
    stallFirstResponse();

    runTransfer(SHORT_STALL, createImageTransfer(), causes::add);

    assertThat(causes).startsWith("1 s without progress");
    assertThat(directory.resolve("layers").toFile().list())
        .containsExactlyInAnyOrder("blobs", "index.json", "oci-layout");
  }

  @Test
  void stalledArtifactIsRepeated() throws IOException {
    stallFirstResponse();

    runTransfer(SHORT_STALL, createArtifactTransfer(), causes::add);

    assertThat(causes).startsWith("1 s without progress");
    assertThat(directory.resolve(TaskDownloads.ARTIFACT_FILE))
        .hasDigest("SHA-256", registry.getLayerSha256("tools"));
  }

  @Test
  void pullThatProgressesOutlastsTheStallTimeout() throws IOException {
    proxy.fault = FaultyProxy.sendSlowly(25, Duration.ofMillis(300));

    runTransfer(new Timeouts(Duration.ofSeconds(6), LONG), createImageTransfer(), causes::add);

    assertThat(causes).isEmpty();
  }

  @Test
  void sourceThatAlwaysStartsLaterThanTheStallTimeoutSucceeds() throws IOException {
    proxy.fault = FaultyProxy.sendSlowly(1, Duration.ofMillis(1700));

    runTransfer(SHORT_STALL, createArtifactTransfer(), causes::add);

    assertThat(directory.resolve(TaskDownloads.ARTIFACT_FILE)).isNotEmptyFile();
  }

  /** N930: like any other failure of a download, it uses one of the job's attempts. */
  @Test
  void lastingOutageEndsTheTransfer() {
    proxy.fault = FaultyProxy.respondWith(503);

    assertThatThrownBy(() ->
            runTransfer(
                new Timeouts(LONG, Duration.ofSeconds(1)), createImageTransfer(), causes::add))
        .isExactlyInstanceOf(IOException.class)
        .hasMessage("the source was unavailable for 1 s, most recently with HTTP status 503");
  }

  @Test
  void missingLayerIsNotRetried() {
    proxy.fault = FaultyProxy.respondWith(404);

    assertThatThrownBy(() -> runTransfer(Timeouts.DEFAULT, createImageTransfer(), causes::add))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("404");
    assertThat(proxy.largeResponseCount).hasValue(1);
  }

  @Test
  void hangingCredentialHelperIsKilled(@TempDir Path helperDirectory) throws IOException {
    Path pidFile = helperDirectory.resolve("pid");
    Path helper = helperDirectory.resolve("docker-credential-hanging");
    Files.writeString(helper, "#!/bin/sh\necho $$ >>%s\nexec /bin/sleep 600\n".formatted(pidFile));
    Files.setAttribute(helper, "unix:mode", 0755);
    String host = proxy.redirectSource(registry.getImage("tools")).replaceAll("/.*", "");
    Path authFile =
        Files.writeString(
            helperDirectory.resolve("auth"),
            "{\"credHelpers\": {\"%s\": \"hanging\"}}".formatted(host));
    settings
        .addDownloadEnv(Variable.newBuilder().setName("PATH").setValue("" + helperDirectory))
        .addDownloadEnv(
            Variable.newBuilder().setName("REGISTRY_AUTH_FILE").setValue("" + authFile));

    assertThatThrownBy(() ->
            runTransfer(
                SHORT_STALL,
                createImageTransfer(),
                _ -> {
                  if (pidFile.toFile().length() > 0) {
                    cancellation.complete(true);
                  }
                }))
        .isInstanceOf(CancellationException.class);

    Path executable = Path.of("/proc", Files.readAllLines(pidFile).getFirst(), "exe");
    TestGateway.waitUntil("the helper's exit", () -> !Files.exists(executable));
  }

  @Test
  void transferWaitsForAPermitAndHoldsNoneBetweenAttempts() throws Exception {
    stallFirstResponse();
    Transfer transfer = createArtifactTransfer();
    List<Integer> permitCounts = new ArrayList<>();
    permits.acquire();
    var download =
        new FutureTask<>(() -> {
          runTransfer(SHORT_STALL, transfer, _ -> permitCounts.add(permits.availablePermits()));
          return true;
        });
    Thread.ofPlatform().start(download);

    TestGateway.waitUntil("the wait for a permit", permits::hasQueuedThreads);
    assertThat(directory).isEmptyDirectory();
    permits.release();
    download.get();

    assertThat(permitCounts).containsOnly(1);
    assertThat(permits.availablePermits()).isEqualTo(1);
  }

  private void stallFirstResponse() {
    proxy.fault =
        (client, response) -> {
          proxy.fault = FaultyProxy.NONE;
          FaultyProxy.STALL.sendResponse(client, response);
        };
  }

  private void runTransfer(Timeouts timeouts, Transfer transfer, Consumer<String> onRetry)
      throws IOException {
    new TransferRetrier(timeouts, permits, directory, cancellation).runTransfer(transfer, onRetry);
  }

  private Transfer createImageTransfer() throws IOException {
    var image = ImageReference.parse(proxy.redirectSource(registry.getImage("tools")));
    return new ImageTransfer(
        new DownloadPrograms(settings.build()),
        image,
        new RegistryCredentials(true, ""),
        directory);
  }

  /** The artifact is the image's layer. */
  private Transfer createArtifactTransfer() throws IOException {
    String url =
        "http://127.0.0.1:%d/v2/test/tools/blobs/sha256:%s"
            .formatted(registry.getPort(), registry.getLayerSha256("tools"));
    return new ArtifactTransfer(
        new DownloadPrograms(settings.build()), proxy.redirectSource(url), directory);
  }
}
