package dev.tiller.server.log.storage;

import dev.tiller.protocol.tls.FileSync;
import dev.tiller.protocol.tls.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file that lists the tokens that remained after the latest revocation. If it cannot be
 * replaced, it is truncated, which needs no free space, so that an outdated list is never read.
 */
public final class UnrevokedTokensFile {
  private final Path file;
  private final DiskHook hook;

  public UnrevokedTokensFile(Path dataDirectory, DiskHook hook) {
    this.file = dataDirectory.resolve("unrevoked-tokens");
    this.hook = hook;
  }

  /** Returns no bytes if the file was never written, and throws if the last write failed. */
  public byte[] readBytes() throws IOException {
    if (!Files.exists(file)) {
      return new byte[0];
    }
    byte[] bytes = Files.readAllBytes(file);
    if (bytes.length == 0) {
      throw new IOException(file + " is empty, because its last write failed");
    }
    return bytes;
  }

  /** {@code bytes} must not be empty. */
  public void writeBytes(byte[] bytes) throws IOException {
    try {
      hook.beforeWrite(DiskHook.Target.UNREVOKED_TOKENS);
      PrivateFiles.writeBytes(file, bytes);
    } catch (IOException e) {
      try {
        FileSync.syncWithAncestors(Files.write(file, new byte[0]));
      } catch (IOException truncationFailure) {
        e.addSuppressed(truncationFailure);
      }
      throw e;
    }
  }
}
