package dev.tiller.cli.dev;

import dev.tiller.client.Api;
import dev.tiller.client.TillerClient;
import dev.tiller.client.model.CreatedToken;
import dev.tiller.client.model.ServerStatus;
import dev.tiller.client.model.TokenRole;
import dev.tiller.protocol.tls.JoinToken;
import dev.tiller.protocol.tls.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts the workers of {@code tiller dev}. */
final class LocalWorkers {
  private static final int PORTS_PER_WORKER = 100;

  private final LocalCluster cluster;
  private final Path directory;
  private final List<String> workerOptions;

  LocalWorkers(LocalCluster cluster, Path directory, List<String> workerOptions) {
    this.workerOptions = workerOptions;
    this.cluster = cluster;
    this.directory = directory;
  }

  /** Starts the workers and waits until all are ready. */
  void startWorkers(int realCount, int simulatedCount, Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    try (var client = new TillerClient(cluster.getClientConfig())) {
      // The cluster's first join token may have expired since the previous run.
      String tokenName = "dev-" + System.currentTimeMillis();
      CreatedToken token =
          client.execute(Api.createToken(tokenName, TokenRole.JOIN, Instant.now().plus(timeout)));
      Path tokenFile = directory.resolve("workers").resolve("join-token");
      PrivateFiles.writeString(
          tokenFile,
          JoinToken.create(
                  cluster.getFiles().readCertificateAuthority().getCertificate(), token.secret())
              .formatToken());
      for (int number = 1; number <= realCount; number++) {
        startRealWorker(number, tokenFile);
      }
      startSimulatedWorkers(simulatedCount);
      waitUntilReady(realCount + simulatedCount, timeout);
      client.execute(Api.revokeToken(tokenName));
    }
  }

  private void startRealWorker(int number, Path tokenFile) throws IOException {
    String name = "worker-" + number;
    int firstPort = cluster.getMembers().getFirst().getHttpPort() + number * PORTS_PER_WORKER;
    String servers =
        cluster.getGatewayAddresses().stream()
            .map(gateway -> gateway.host() + ":" + gateway.port())
            .collect(Collectors.joining(","));
    startProcess(
        name,
        JavaCommand.ofTiller(
                JvmProfile.WORKER,
                "worker",
                "--name=" + name,
                "--servers=" + servers,
                "--join-token-file=" + tokenFile,
                "--data-dir=" + directory.resolve("workers").resolve(name),
                "--address=" + LocalCluster.LOOPBACK_ADDRESS,
                "--ports=%d-%d".formatted(firstPort, firstPort + PORTS_PER_WORKER - 1),
                "--meta=rack=r" + number,
                "--hide-path=" + directory,
                "--stop-tasks-on-exit")
            .appendArguments(number == 1 ? workerOptions : removeDevices(workerOptions)));
  }

  /** The workers share one machine, so only the first offers its devices. */
  private static List<String> removeDevices(List<String> options) {
    return Stream.concat(
            options.stream().filter(option -> !option.startsWith("--device=")),
            Stream.of("--device=gpu="))
        .toList();
  }

  private void startSimulatedWorkers(int count) throws IOException {
    int batchSize = SimulatedWorkersMain.MAX_WORKERS_PER_PROCESS;
    for (int firstIndex = 0; firstIndex < count; firstIndex += batchSize) {
      startProcess(
          "simulated-workers-" + (firstIndex / batchSize + 1),
          SimulatedWorkersMain.createCommand(
              directory, firstIndex, Math.min(count, firstIndex + batchSize)));
    }
  }

  private void startProcess(String name, JavaCommand command) throws IOException {
    cluster
        .getProcesses()
        .startProcess(name, command.withCommandPrefix(JavaCommand.PARENT_DEATH_PREFIX));
  }

  private void waitUntilReady(int count, Duration timeout)
      throws InterruptedException, TimeoutException {
    // After a restart, the state may list workers as ready before they have reconnected.
    cluster.waitForStatus(
        count + " workers",
        status ->
            Objects.requireNonNullElse(status.readyWorkerCount(), 0) >= count
                && status.servers().stream().mapToInt(ServerStatus::workerCount).sum() >= count,
        cluster.getProcesses().getNames(),
        timeout);
  }
}
