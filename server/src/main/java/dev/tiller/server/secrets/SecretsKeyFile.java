package dev.tiller.server.secrets;

import dev.tiller.core.model.Secret;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.EncryptedValues;
import dev.tiller.protocol.tls.FileSync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A server's copy of the key. It is read at each use, so installing it needs no restart. */
public final class SecretsKeyFile {
  private static final String ADDED_INFIX = ".added-";

  private final int serverId;
  private final Path file;
  private volatile @Nullable SecretsKey syncedKey;

  public SecretsKeyFile(int serverId, Path file) {
    this.serverId = serverId;
    this.file = file;
  }

  /** Syncs a newly installed key first, because secrets that are sealed with it depend on it. */
  public SecretsKey readKey() throws IOException {
    try {
      SecretsKey key = SecretsKey.readFrom(file);
      SecretsKey previous = syncedKey;
      if (previous == null || previous.getId() != key.getId()) {
        FileSync.syncWithAncestors(file);
        syncedKey = key;
      }
      return key;
    } catch (NoSuchFileException e) {
      throw new IOException(
          ("server %d has no secrets key; copy the cluster's %s to %s, or create the first with"
                  + " `tiller secret create-key`")
              .formatted(serverId, SecretsKey.FILE_NAME, file),
          e);
    }
  }

  /** Returns the key with {@code keyId} if a rotation has added it, and otherwise the main one. */
  public SecretsKey readKey(long keyId) throws IOException {
    try {
      return SecretsKey.readFrom(getAddedFile(keyId));
    } catch (NoSuchFileException _) {
      return readKey();
    }
  }

  public String decryptSecret(Secret secret) throws IOException {
    return readKey(secret.getKeyId()).decryptSecret(secret);
  }

  /** Uses the key that {@code state} has for new values. */
  public Secret encryptSecret(ClusterState state, String name, String value) throws IOException {
    return readKey(EncryptedValues.getKeyId(state)).encryptSecret(name, value);
  }

  /** Each added key has its own file, so that none replaces one that secrets may depend on. */
  public synchronized void addKey(SecretsKey key) throws IOException {
    key.writeTo(getAddedFile(key.getId()));
  }

  public synchronized void replaceAllKeys(SecretsKey key) throws IOException {
    key.writeTo(file);
    try (var addedFiles =
        Files.newDirectoryStream(
            file.toAbsolutePath().resolveSibling(""), file.getFileName() + ADDED_INFIX + "*")) {
      for (Path added : addedFiles) {
        Files.delete(added);
      }
    }
  }

  private Path getAddedFile(long keyId) {
    return file.resolveSibling(
        file.getFileName() + ADDED_INFIX + HexFormat.of().toHexDigits(keyId));
  }
}
