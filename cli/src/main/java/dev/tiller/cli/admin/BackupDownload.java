package dev.tiller.cli.admin;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.Output;
import dev.tiller.client.Api;
import dev.tiller.client.IncompleteResponseException;
import dev.tiller.protocol.tls.PrivateFiles;
import dev.tiller.server.admin.BackupReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Copies a backup from a server to a file, in constant memory. */
final class BackupDownload {
  private static final int MAX_ATTEMPT_COUNT = 4;

  private BackupDownload() {}

  /** Returns the size of {@code file}, which appears only once it is verified and durable. */
  static long downloadBackup(ClientOptions client, Path file) throws IOException {
    long[] byteCount = {0};
    PrivateFiles.writeFile(
        file,
        temporaryFile -> {
          temporaryFile.toFile().deleteOnExit();
          byteCount[0] = copyWithRetries(client, temporaryFile);
          try (var reader = new BackupReader(temporaryFile)) {
            reader.verifyBackup();
          } catch (IOException e) {
            throw new IOException(
                "the received backup is unusable, so %s was not written: %s"
                    .formatted(file, e.getMessage()),
                e);
          }
        });
    return byteCount[0];
  }

  /** The client itself repeats a request only until its response has begun. */
  private static long copyWithRetries(ClientOptions client, Path file) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try (InputStream input = client.execute(Api.streamBackup());
          OutputStream output = Files.newOutputStream(file)) {
        return input.transferTo(output);
      } catch (IncompleteResponseException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        Output.printProgress("Repeating the download: " + e.getMessage());
      }
    }
  }
}
