package dev.tiller.worker.supervisor.artifacts;

import dev.tiller.core.model.ImageReference;
import dev.tiller.protocol.registry.RegistryCredentials;
import dev.tiller.protocol.registry.SkopeoErrors;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Copies an image to the OCI layout "layers" in {@code directory}. skopeo verifies the manifest
 * against the digest and each layer against the manifest, and a repeat reuses the complete layers.
 */
record ImageTransfer(
    DownloadPrograms programs,
    ImageReference image,
    RegistryCredentials credentials,
    Path directory)
    implements TransferRetrier.Transfer {
  @Override
  public Process startProcess() throws IOException {
    // A killed skopeo leaves its incomplete layers.
    Path layout = Files.createDirectories(directory.resolve("layers"));
    try (DirectoryStream<Path> incomplete = Files.newDirectoryStream(layout, "oci-put-blob*")) {
      for (Path file : incomplete) {
        Files.delete(file);
      }
    }
    List<String> copy =
        new ArrayList<>(List.of("skopeo", "copy", "--quiet", "--remove-signatures"));
    // umoci 0.4 cannot read zstd.
    copy.add("--dest-compress-format=gzip");
    copy.addAll(image.listSkopeoArguments("--src-tls-verify"));
    copy.add("oci:layers:image");
    return credentials.startSkopeo(programs.createBuilder(copy, directory), "--src-no-creds");
  }

  @Override
  public Optional<String> findTransientCause(int exitCode, String output) {
    return SkopeoErrors.findTransientCause(output);
  }

  @Override
  public String describeFailure(String output) {
    return SkopeoErrors.extractMessage(output) + credentials.describeRemedy();
  }
}
