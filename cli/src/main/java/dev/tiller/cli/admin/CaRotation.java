package dev.tiller.cli.admin;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Output;
import dev.tiller.client.Api;
import dev.tiller.client.RotationApi;
import dev.tiller.client.model.CaRotationStep;
import dev.tiller.client.model.CaStage;
import dev.tiller.client.model.WorkerStatus;
import dev.tiller.client.model.WorkerSummary;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.JoinToken;
import dev.tiller.protocol.tls.Pem;
import dev.tiller.protocol.tls.PrivateFiles;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.config.Authorities;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;

/** The options and steps of {@code tiller cluster rotate-ca}. Every step can be repeated. */
final class CaRotation {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** The wait for workers ends once none has followed in this many polls. */
  private static final int MAX_IDLE_POLL_COUNT = 20;

  private static final int MAX_NAMED_COUNT = 20;

  @Option(
      names = "--cluster-dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory that `cluster init` wrote.")
  Path directory = Path.of("");

  @Option(
      names = "--finish",
      description = "Switch the servers to the new CA, and retire the old one.")
  boolean finishes;

  @Option(
      names = "--force",
      description = "Finish even if workers lack the new CA. They must then enrol again.")
  boolean forces;

  int rotateCa(ClientOptions options) throws IOException, InterruptedException {
    var files = new ClusterFiles(directory);
    Authorities authorities = Authorities.readFrom(directory);
    if (!Authorities.isRotating(directory)) {
      if (finishes) {
        throw new CommandException(
            "no rotation has begun in %s, or the last one has finished; to begin one, omit --finish"
                .formatted(directory));
      }
      ServerClients.checkServers(options, files);
      authorities =
          authorities.writeStage(
              directory, authorities.current().generateSuccessor(Instant.now()), CaStage.TRUST);
    }
    Pem.writeCertificates(files.getCaCertificateFile(), authorities.listTrusted());
    try (var servers = new ServerClients(options, files)) {
      advanceServers(servers, authorities.next(), CaStage.TRUST);
      advanceServers(servers, authorities.next(), CaStage.ISSUE);
      // Once a server presents the new CA, the rotation can only go on.
      if (!authorities.hasReached(CaStage.PRESENT)) {
        boolean haveAllFollowed = awaitWorkers(servers, "lack the new CA");
        if (!finishes) {
          Output.printProgress(
              "Both CAs are trusted. Give %s to every HTTPS client, and then repeat this command with --finish."
                  .formatted(files.getCaCertificateFile()));
          return ExitCodes.SUCCESS;
        } else if (!haveAllFollowed && !forces) {
          throw new CommandException(
              "the old CA is still trusted. Start, upgrade or remove those workers; with --force they are cut off");
        }
        authorities = authorities.writeStage(directory, authorities.next(), CaStage.PRESENT);
      }
      advanceServers(servers, authorities.next(), CaStage.PRESENT);
      advanceServers(servers, authorities.next(), CaStage.FINISH);
      replaceJoinToken(files, authorities.next());
      awaitWorkers(servers, "still trust the old CA");
    }
    // This is last, because the command cannot be repeated afterwards.
    authorities
        .writeStage(directory, authorities.next(), CaStage.FINISH)
        .replaceCurrentFiles(directory);
    Output.printProgress(
        "The servers have only the new CA. Give %s to every HTTPS client again, and create new join tokens."
            .formatted(files.getCaCertificateFile()));
    return ExitCodes.SUCCESS;
  }

  private static void advanceServers(
      ServerClients servers, CertificateAuthority target, CaStage stage) {
    String certificate = Pem.formatCertificate(target.getCertificate());
    servers.executeOnEach(id ->
        RotationApi.advanceCa(
            new CaRotationStep(id, stage, certificate, target.formatPrivateKey())));
  }

  /** Returns whether every worker has the servers' CAs, and otherwise names those that do not. */
  private static boolean awaitWorkers(ServerClients servers, String problem)
      throws InterruptedException {
    Set<String> currentNames = new HashSet<>();
    List<WorkerSummary> outdated;
    int idlePollCount = 0;
    do {
      Thread.sleep(POLL_INTERVAL);
      int previousCount = currentNames.size();
      servers
          .executeOnEach(_ -> RotationApi.listCurrentWorkers())
          .forEach(workers -> currentNames.addAll(workers.names()));
      idlePollCount = currentNames.size() > previousCount ? 0 : idlePollCount + 1;
      outdated =
          servers.cluster.listAll(Api.listWorkers(null, null, null)).stream()
              .filter(worker -> !currentNames.contains(worker.name()))
              .toList();
    } while (idlePollCount < MAX_IDLE_POLL_COUNT
        && outdated.stream().anyMatch(worker -> worker.status() != WorkerStatus.DOWN));
    if (!outdated.isEmpty()) {
      Output.printProgress(
          "%d workers are not connected, or %s: %s%s"
              .formatted(
                  outdated.size(),
                  problem,
                  String.join(
                      ", ",
                      outdated.stream().limit(MAX_NAMED_COUNT).map(WorkerSummary::name).toList()),
                  outdated.size() > MAX_NAMED_COUNT ? ", ..." : ""));
    }
    return outdated.isEmpty();
  }

  private static void replaceJoinToken(ClusterFiles files, CertificateAuthority authority)
      throws IOException {
    if (Files.exists(files.getJoinTokenFile())) {
      String secret = JoinToken.parse(Files.readString(files.getJoinTokenFile())).secret();
      PrivateFiles.writeString(
          files.getJoinTokenFile(),
          JoinToken.create(authority.getCertificate(), secret).formatToken() + "\n");
    }
  }
}
