package dev.tiller.cli.admin;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Output;
import dev.tiller.client.RotationApi;
import dev.tiller.client.model.CurrentWorkers;
import dev.tiller.client.model.SecretsKeyStep;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.secrets.SecretsKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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
    for (CurrentWorkers response : ServerClients.checkServers(options, files)) {
      requireCopies(files, response.secretsKeyIds());
    }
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
      Path oldFile = directory.resolve(SecretsKey.FILE_NAME + ".until-" + formatCurrentTime());
      SecretsKey.readFrom(keyFile).writeTo(oldFile);
      Output.printProgress(
          "Keep %s, which a restore of an earlier backup reads.".formatted(oldFile));
    }
    key.writeTo(keyFile);
    Files.delete(nextFile);
    Output.printProgress(
        "The servers have only the new key, which is in %s. Take a new backup.".formatted(keyFile));
  }

  /** The servers delete their copies of the keys that earlier backups need. */
  private static void requireCopies(ClusterFiles files, @Nullable List<String> usedKeyIds)
      throws IOException {
    if (usedKeyIds == null) {
      throw new CommandException(
          "a server is older than version 0.5.0, and does not name its secrets key; upgrade it first");
    }
    Set<Long> storedKeyIds = new HashSet<>(files.readRotatedKeys().keySet());
    Path keyFile = files.directory().resolve(SecretsKey.FILE_NAME);
    if (Files.exists(keyFile)) {
      storedKeyIds.add(SecretsKey.readFrom(keyFile).getId());
    }
    for (String keyId : usedKeyIds) {
      if (!storedKeyIds.contains(HexFormat.fromHexDigitsToLong(keyId))) {
        throw new CommandException(
            ("%1$s lacks the cluster's secrets key %2$s, so it is an outdated copy. Copy a server's"
                    + " tls/secrets.key.added-%2$s, or else its tls/secrets.key, to %3$s.until-%4$s"
                    + " and repeat the command")
                .formatted(files.directory(), keyId, keyFile, formatCurrentTime()));
      }
    }
  }

  private static String formatCurrentTime() {
    return Instant.now().truncatedTo(ChronoUnit.MILLIS).toString().replaceAll("[-:]", "");
  }
}
