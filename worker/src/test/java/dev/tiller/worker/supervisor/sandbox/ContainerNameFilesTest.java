package dev.tiller.worker.supervisor.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ContainerNameFilesTest {
  private static final String UPSTREAM_RESOLVERS = "nameserver 10.0.0.2\n";

  @TempDir private Path directory;

  @Test
  void resolverOnLoopbackIsReachedThroughTheGateway() throws IOException {
    assertThat(convertResolvers("nameserver 127.0.0.1\nnameserver 10.0.0.1\n"))
        .isEqualTo("nameserver 169.254.77.1\nnameserver 10.0.0.1\n");
  }

  @Test
  void upstreamResolversReplaceOnlyTheStubOfSystemd() throws IOException {
    String ownResolvers = "# nameserver 127.0.0.53\nnameserver 10.0.0.1\n";

    assertThat(convertResolvers("nameserver 127.0.0.53\n")).isEqualTo(UPSTREAM_RESOLVERS);
    assertThat(convertResolvers(ownResolvers)).isEqualTo(ownResolvers);
  }

  @Test
  void hostNameOfALongJobNameKeepsTheSlotIndex() {
    assertThat(ContainerNameFiles.formatHostName("a".repeat(100), 12))
        .isEqualTo("tiller-" + "a".repeat(53) + "-12");
  }

  private String convertResolvers(String workerText) throws IOException {
    return ContainerNameFiles.convertResolvers(
        Files.writeString(directory.resolve("worker"), workerText),
        Files.writeString(directory.resolve("upstream"), UPSTREAM_RESOLVERS));
  }
}
