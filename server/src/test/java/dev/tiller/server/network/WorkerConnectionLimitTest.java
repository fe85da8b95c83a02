package dev.tiller.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.GatewayMessage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerConnectionLimitTest {
  private static final class FakeConnection implements WorkerConnectionLimit.LimitedConnection {
    boolean isNotified;
    boolean isClosed;

    @Override
    public void sendToWorker(GatewayMessage message) {
      isNotified |= message.hasConnectionLimit();
    }

    @Override
    public void closeConnection() {
      isClosed = true;
    }
  }

  private WorkerConnectionLimit limit = new WorkerConnectionLimit(3);

  @ParameterizedTest
  @CsvSource({"1024, 768", "20000, 17952"})
  void workersLeaveOpenFilesToTheRestOfTheServer(int maxFileCount, int expectedCount) {
    limit = new WorkerConnectionLimit(WorkerConnectionLimit.computeMaxCount(maxFileCount));
    List<FakeConnection> primaries =
        Stream.generate(() -> addConnection(false)).limit(expectedCount).toList();
    assertThat(primaries).noneMatch(primary -> primary.isClosed);
    assertThat(limit.tryAddConnection(new FakeConnection())).isFalse();

    limit.removeConnection(primaries.getFirst());
    assertThat(limit.tryAddConnection(new FakeConnection())).isTrue();
  }

  @Test
  void primaryDisplacesTheNewestStandby() {
    List<FakeConnection> connections =
        Stream.of(true, true, false, false).map(this::addConnection).toList();

    assertThat(connections)
        .map(connection -> connection.isClosed)
        .containsExactly(false, true, false, false);
    assertThat(connections.get(1).isNotified).isTrue();
  }

  @Test
  void standbyDisplacesNoConnection() {
    List<FakeConnection> connections =
        Stream.of(true, false, true, true).map(this::addConnection).toList();

    assertThat(connections)
        .map(connection -> connection.isClosed)
        .containsExactly(false, false, false, true);
  }

  @Test
  void promotedStandbyIsNotDisplacedAndADisplacedOneDoesNotReturn() {
    List<FakeConnection> standbys = Stream.generate(() -> addConnection(true)).limit(3).toList();
    limit.recordRole(standbys.get(2), false);

    addConnection(false);
    limit.recordRole(standbys.get(1), false);

    assertThat(standbys).map(standby -> standby.isClosed).containsExactly(false, true, false);
  }

  @Test
  void connectionsWithoutARoleExceedTheLimitByASixteenth() {
    limit = new WorkerConnectionLimit(32);

    assertThat(Stream.generate(FakeConnection::new).limit(100).filter(limit::tryAddConnection))
        .hasSize(34);
  }

  private FakeConnection addConnection(boolean isStandby) {
    var connection = new FakeConnection();
    assertThat(limit.tryAddConnection(connection)).isTrue();
    limit.recordRole(connection, isStandby);
    return connection;
  }
}
