package dev.tiller.server.secrets;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A server's copy of the key. It is read at each use, so installing it needs no restart. */
public record SecretsKeyFile(int serverId, Path file) {
  public SecretsKey readKey() throws IOException {
    try {
      return SecretsKey.readFrom(file);
    } catch (NoSuchFileException e) {
      throw new IOException(
          ("server %d has no secrets key; copy the cluster's %s to %s, or create the first with"
                  + " `tiller secret create-key`")
              .formatted(serverId, SecretsKey.FILE_NAME, file),
          e);
    }
  }
}
