package dev.tiller.server.admin;

import dev.tiller.core.model.Secret;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.secrets.SecretsKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Brings the secrets of a backup from before or during a rotation to one key. */
final class BackupSecrets {
  private BackupSecrets() {}

  /**
   * Returns the secrets of {@code state} that have another key than {@code key}, encrypted with
   * {@code key}. Their keys must be among those that rotations have left beside {@code keyFile}.
   */
  static List<Secret> reencryptSecrets(ClusterState state, SecretsKey key, @Nullable Path keyFile)
      throws IOException {
    Map<Long, SecretsKey> keysById =
        keyFile == null
            ? Map.of()
            : new ClusterFiles(keyFile.toAbsolutePath().resolveSibling("")).readRotatedKeys();
    List<Secret> replacements = new ArrayList<>();
    for (Secret secret : state.getSecrets()) {
      if (secret.getKeyId() == key.getId()) {
        continue;
      }
      SecretsKey oldKey = keysById.get(secret.getKeyId());
      if (oldKey == null) {
        throw new IOException(
            ("the backup holds %d secrets, and %s; pass the old cluster's %s with"
                    + " --secrets-key, or --drop-secrets if it is lost")
                .formatted(
                    state.getSecrets().size(),
                    keyFile == null
                        ? "not their key"
                        : "%s is not their key, nor is a %s.until-* or .next beside it"
                            .formatted(keyFile, SecretsKey.FILE_NAME),
                    SecretsKey.FILE_NAME));
      }
      Secret encrypted = key.encryptSecret(secret.getName(), oldKey.decryptSecret(secret));
      replacements.add(
          secret.toBuilder()
              .setKeyId(key.getId())
              .setCiphertext(encrypted.getCiphertext())
              .build());
    }
    return replacements;
  }
}
