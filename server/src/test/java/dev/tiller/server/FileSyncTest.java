package dev.tiller.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Member;
import dev.tiller.server.admin.ClusterFiles;
import dev.tiller.server.admin.ClusterInitializer;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.secrets.SecretsKey;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Observes the syncs of real files with the flight recorder. */
class FileSyncTest {
  @TempDir Path root;

  @Test
  void serverSyncsEveryFileOfItsDirectoryAtStart() throws Throwable {
    ClusterFiles files = initializeCluster();
    List<Path> expectedPaths = listPaths(files.getServerDirectory(1));

    List<Path> syncedPaths =
        recordSyncs(() -> {
          ServerConfig config = TillerServer.loadConfig(files.getConfigFile(1));
          TillerServer.start(config, new TestFaults(root.resolve("marks")).createHooks(1)).close();
        });

    assertThat(syncedPaths).containsAll(expectedPaths).contains(files.directory(), root);
  }

  @Test
  void initializationSyncsEveryDirectoryThatItCreates() throws Throwable {
    List<Path> syncedPaths = recordSyncs(this::initializeCluster);

    assertThat(syncedPaths)
        .containsAll(listPaths(root).stream().filter(Files::isDirectory).toList());
  }

  @Test
  void secretsKeyThatIsInstalledLaterIsSyncedOnce() throws Throwable {
    Path file = root.resolve(SecretsKey.FILE_NAME);
    var keyFile = new SecretsKeyFile(1, file);
    SecretsKey.generateKey().writeTo(file);

    List<Path> syncedPaths =
        recordSyncs(() -> {
          keyFile.readKey();
          keyFile.readKey();
        });

    assertThat(syncedPaths).containsOnlyOnce(file, root);
  }

  private ClusterFiles initializeCluster() throws IOException {
    List<Member> members = TestCluster.createMembers(1);
    return ClusterInitializer.initializeCluster(root.resolve("parent/cluster"), members);
  }

  private static List<Path> listPaths(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(path -> !path.endsWith("lock")).toList();
    }
  }

  private List<Path> recordSyncs(Executable action) throws Throwable {
    Path file = root.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
      recording.start();
      action.execute();
      recording.stop();
      recording.dump(file);
    }
    return RecordingFile.readAllEvents(file).stream()
        .filter(event -> event.hasField("path") && event.getString("path") != null)
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }
}
