package dev.tiller.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tiller.core.model.HistoryPosition;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.PrivateFiles;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.supervisor.WorkerDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  private static final HistoryPosition POSITION =
      HistoryPosition.newBuilder().setGeneration(7).setTermMarkId(-3).setSequence(90).build();

  @TempDir Path root;
  private WorkerDirectory directory;

  @BeforeEach
  void storePosition() throws IOException {
    directory = WorkerDirectory.create(root);
    writeCa("first");
    try (HistoryFile file = HistoryFile.open(directory)) {
      file.storePosition(POSITION);
      await().until(() -> Files.exists(root.resolve("history")));
    }
  }

  @Test
  void nextAgentContinuesFromTheStoredPositionUntilItIsReset() throws IOException {
    assertThat(readPosition()).isEqualTo(POSITION);

    HistoryFile.resetFile(directory);

    assertThat(readPosition()).isEqualTo(HistoryPosition.getDefaultInstance());
  }

  @Test
  void serversAreStoredForTheSameClusterOnly() throws IOException {
    var gateways = List.of(new GatewayAddress("s1.example.com", 1), new GatewayAddress("::1", 2));
    try (HistoryFile file = HistoryFile.open(directory)) {
      file.storeGateways(gateways);
      await().until(() -> Files.readString(root.resolve("history")).contains("example"));
    }

    try (HistoryFile file = HistoryFile.open(directory)) {
      assertThat(file.getGateways()).isEqualTo(gateways);
    }
    writeCa("second");
    try (HistoryFile file = HistoryFile.open(directory)) {
      assertThat(file.getGateways()).isEmpty();
    }
  }

  @Test
  void positionOfAnotherClusterIsIgnored() throws IOException {
    writeCa("second");

    assertThat(readPosition()).isEqualTo(HistoryPosition.getDefaultInstance());
  }

  /** N1975. */
  @Test
  void highestIdOfTheHistoriesThatTheWorkerHasLeftIsKept() throws IOException {
    writeCa("second");
    try (HistoryFile file = HistoryFile.open(directory)) {
      assertThat(file.getFormerIdBase()).isEqualTo(7);
      file.storePosition(POSITION.toBuilder().setTaskIdFloor(500).build());
      await().until(() -> Files.readString(root.resolve("history")).contains("=500"));
    }
    HistoryFile.resetFile(directory);
    writeCa("third");

    try (HistoryFile file = HistoryFile.open(directory)) {
      assertThat(file.getFormerIdBase()).isEqualTo(500);
    }
  }

  @Test
  void formatVersion1IsRead() throws IOException {
    Path path = root.resolve("history");
    Files.writeString(
        path,
        Files.readString(path)
            .replace("version=2", "version=1")
            .replace(" task_id_floor=0 former_id_base=0", ""));

    assertThat(readPosition()).isEqualTo(POSITION);
  }

  @Test
  void damagedFileDoesNotStopTheWorker() throws IOException {
    Files.write(root.resolve("history"), new byte[] {-1, 0});

    assertThat(readPosition()).isEqualTo(HistoryPosition.getDefaultInstance());
  }

  private HistoryPosition readPosition() throws IOException {
    try (HistoryFile file = HistoryFile.open(directory)) {
      return file.getPosition();
    }
  }

  private void writeCa(String content) throws IOException {
    PrivateFiles.writeString(
        directory.getTlsDirectory().resolve(Credentials.CA_CERTIFICATE_FILE), content);
  }
}
