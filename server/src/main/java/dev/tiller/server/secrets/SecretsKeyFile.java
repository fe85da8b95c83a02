package dev.tiller.server.secrets;

import dev.tiller.protocol.tls.FileSync;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A server's copy of the key. It is read at each use, so installing it needs no restart. */
public final class SecretsKeyFile {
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
}
