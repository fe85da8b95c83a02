package dev.tiller.worker.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TaskNetworkTest {
  @Test
  void resolverOnLoopbackIsReachedThroughTheGateway(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("file"), "nameserver 127.0.0.1\nnameserver 10.0.0.1\n");

    assertThat(TaskNetwork.rewriteResolvers(file, directory))
        .hasContent("nameserver 169.254.77.1\nnameserver 10.0.0.1\n");
  }
}
