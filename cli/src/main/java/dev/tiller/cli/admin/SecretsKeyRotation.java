package dev.tiller.cli.admin;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.Output;
import dev.tiller.client.RotationApi;
import dev.tiller.client.model.SecretsKeyStep;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.secrets.SecretsKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.Option;

/**
 * The options and steps of {@code tiller cluster rotate-secrets-key}. Every step can be repeated.
 */
final class SecretsKeyRotation {
  @Option(
      names = "--cluster-dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory that `cluster init` wrote.")
  Path directory = Path.of("");

  void rotateKey(ClientOptions options) throws IOException {
    var files = new ClusterFiles(directory);
    ServerClients.checkServers(options, files);
    Path nextFile = files.getNextSecretsKeyFile();
    if (!Files.exists(nextFile)) {
      SecretsKey.generateKey().writeTo(nextFile);
    }
    SecretsKey key = SecretsKey.readFrom(nextFile);
    try (var servers = new ServerClients(options, files)) {
      servers.executeOnEach(
          id -> RotationApi.putSecretsKey(new SecretsKeyStep(id, key.formatKey(), false)));
      // The first request switches the key, so a value may have been stored with the old one
      // meanwhile.
      var _ = servers.cluster.execute(RotationApi.reencryptSecrets(key.getId()));
      for (int count;
          (count =
                  servers
                      .cluster
                      .execute(RotationApi.reencryptSecrets(key.getId()))
                      .outdatedCount())
              > 0; ) {
        Output.printProgress("%d secrets still had the old key".formatted(count));
      }
      servers.executeOnEach(
          id -> RotationApi.putSecretsKey(new SecretsKeyStep(id, key.formatKey(), true)));
    }
    Path keyFile = directory.resolve(SecretsKey.FILE_NAME);
    if (Files.exists(keyFile) && SecretsKey.readFrom(keyFile).getId() != key.getId()) {
      String time = Instant.now().truncatedTo(ChronoUnit.MILLIS).toString().replaceAll("[-:]", "");
      Path oldFile = directory.resolve(SecretsKey.FILE_NAME + ".until-" + time);
      SecretsKey.readFrom(keyFile).writeTo(oldFile);
      Output.printProgress(
          "Keep %s, which a restore of an earlier backup reads.".formatted(oldFile));
    }
    key.writeTo(keyFile);
    Files.delete(nextFile);
    Output.printProgress(
        "The servers have only the new key, which is in %s. Take a new backup.".formatted(keyFile));
  }
}
