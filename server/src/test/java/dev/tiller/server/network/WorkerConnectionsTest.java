package dev.tiller.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerConnectionsTest {
  @ParameterizedTest
  @CsvSource({"1024, 768", "20000, 17952"})
  void workersLeaveOpenFilesToTheRestOfTheServer(int maxFileCount, int expectedCount) {
    var connections = new WorkerConnections(maxFileCount);
    for (int index = 0; index < maxFileCount && connections.checkCapacity(); index++) {
      connections.addConnection("w" + index, null);
    }
    assertThat(connections.getConnectionCount()).isEqualTo(expectedCount);

    connections.removeConnection("w0", null);
    assertThat(connections.checkCapacity()).isTrue();
  }
}
