package dev.tiller.server.log.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.server.log.driver.VirtualTimeCluster.Server;
import dev.tiller.server.log.storage.IncompatibleDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server starts with the files of another incarnation of its id, as after a restore. */
class ForeignDataTest {
  private static final long OTHER_INCARNATION = 100;

  @TempDir Path directory;

  @Test
  void filesOfAnotherIncarnationAreRefusedAndRemainUsable() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      long value = cluster.commitValue();
      Server server = cluster.getServer(3);
      long incarnation = server.incarnation;
      server.stop();

      server.incarnation = OTHER_INCARNATION;
      assertThatThrownBy(server::start)
          .isInstanceOf(IncompatibleDataException.class)
          .hasMessageContainingAll("0000000000000003", "0000000000000064", "move it aside");

      server.incarnation = incarnation;
      server.start();
      cluster.runUntil("the value", () -> server.listener.containsValue(value));
    }
  }

  @Test
  void refusalChangesNoFile() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 1)) {
      cluster.commitValue();
      Server server = cluster.getServer(1);
      server.stop();
      Map<Path, ByteString> expectedContents = readFiles(server);

      server.incarnation = OTHER_INCARNATION;
      assertThatThrownBy(server::start).isInstanceOf(IncompatibleDataException.class);

      assertThat(readFiles(server)).isEqualTo(expectedContents);
    }
  }

  private static Map<Path, ByteString> readFiles(Server server) throws IOException {
    Map<Path, ByteString> contentsByFile = new HashMap<>();
    for (Path file : server.listFiles("")) {
      contentsByFile.put(file, ByteString.copyFrom(Files.readAllBytes(file)));
    }
    return contentsByFile;
  }

  @Test
  void forcedRecoveryAdoptsTheFilesOfAnotherIncarnation() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 1)) {
      long value = cluster.commitValue();
      Server server = cluster.getServer(1);
      server.stop();

      server.incarnation = OTHER_INCARNATION;
      server.forceMembers(server);
      server.start();

      cluster.runUntil("the value", () -> server.listener.containsValue(value));
    }
  }
}
