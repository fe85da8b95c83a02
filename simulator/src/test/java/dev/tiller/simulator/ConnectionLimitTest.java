package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.GatewayMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N703: servers that cannot hold every connection of every worker. */
class ConnectionLimitTest extends DirectedTest {
  private int maxConnectionCount;

  @Override
  void configureCluster() {
    cluster.maxWorkerConnectionCount = maxConnectionCount;
  }

  /** A worker that drops the message acts as one of version 0.3.0. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workersWithoutAConnectionDisplaceStandbys(boolean ignoresLimit) {
    maxConnectionCount = 18;
    startCluster(5, 40);
    cluster.runFor(30 * SECOND);
    assertThat(cluster.servers).allMatch(server -> server.getProcess().sockets.size() == 18);
    runJob(Jobs.createService("job", 30));
    requireAllLeases();

    List<Machine> added =
        IntStream.range(40, 60)
            .mapToObj(Cluster::createWorkerInfo)
            .map(cluster::addMachine)
            .toList();
    if (ignoresLimit) {
      cluster.machines.forEach(
          machine -> machine.dropsMessage = GatewayMessage::hasConnectionLimit);
    }
    added.forEach(Machine::start);
    cluster.runUntil(
        "every worker has joined",
        5 * SECOND,
        () -> added.stream().allMatch(machine -> machine.getAgent().hasJoined()));
    cluster.runFor(30 * SECOND);

    // The workers of the crashed server displace standbys of the others, and no lease runs out.
    Server crashed = getFollower();
    crashed.crashProcess(true);
    cluster.runFor(30 * SECOND);
    crashed.start();
  }

  @Test
  void workersThatLackStandbysRetryRarelyUntilThereIsRoom() {
    maxConnectionCount = 18;
    startCluster(5, 60);
    cluster.runFor(60 * SECOND);

    int handshakeCount = countHandshakes();
    cluster.runFor(60 * SECOND);
    assertThat(countHandshakes() - handshakeCount).isLessThanOrEqualTo(60);

    cluster.machines.subList(10, 60).forEach(Machine::shutDown);
    cluster.runUntil(
        "every worker has three connections",
        270 * SECOND,
        () ->
            cluster.servers.stream().mapToInt(server -> server.getProcess().sockets.size()).sum()
                    == 30
                && cluster.machines.get(59).getAgent() == null);
  }

  private int countHandshakes() {
    return cluster.machines.stream().mapToInt(machine -> machine.sockets.size()).sum();
  }
}
