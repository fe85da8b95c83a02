package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.server.health.SlowExclusion;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N703. Three voters and five non-voters hold the 48 connections of 24 workers. */
class ExclusionLimitTest extends DirectedTest {
  private static final int WORKER_COUNT = 24;

  private int maxConnectionCount;
  private List<Server> nonVoters;

  @Override
  void configureCluster() {
    cluster.maxWorkerConnectionCount = maxConnectionCount;
  }

  private void startLargeCluster(int connectionLimit) {
    maxConnectionCount = connectionLimit;
    startCluster(3, 0);
    for (int count = 0; count < 5; count++) {
      cluster.runUntil(
          "the server serves", 20 * SECOND, cluster.operator.addServer(0, false)::isServing);
    }
    nonVoters = List.copyOf(cluster.servers.subList(3, 8));
    for (int index = 0; index < WORKER_COUNT; index++) {
      cluster.addMachine(Cluster.createWorkerInfo(index)).start();
    }
    cluster.runFor(12 * SECOND);
    runJob(Jobs.createService("job", WORKER_COUNT));
    requireAllLeases();
  }

  @AfterEach
  void endSlowness() {
    nonVoters.forEach(server -> server.replicaSlowdown = () -> 1);
  }

  /** Without a limit, the others may get twice their connections. */
  @ParameterizedTest
  @CsvSource({"6, 0", "7, 1", "8, 2", "1000, 4"})
  void serversAreExcludedOnlyWhileTheOthersHoldAllConnections(int limit, int expectedCount) {
    startLargeCluster(limit);

    nonVoters.forEach(server -> server.replicaSlowdown = () -> 5);
    cluster.runFor(SECOND);

    for (int count = 0; count < 100; count++) {
      assertThat(listExcludedServers()).hasSize(expectedCount);
      cluster.runFor(100 * MILLISECOND);
    }
  }

  @Test
  void excludedServerReturnsWhenAnotherFails() {
    startLargeCluster(7);
    Server slow = nonVoters.getFirst();
    slow.replicaSlowdown = () -> 5;
    cluster.runFor(SECOND);
    assertThat(listExcludedServers()).containsExactly(slow);

    nonVoters.getLast().losePower();
    cluster.runUntil("the slow server serves", SECOND, slow::isServing);

    nonVoters.getLast().start();
    cluster.runUntil("it is excluded again", 10 * SECOND, () -> !slow.isServing());
  }

  @Test
  void slownessThatFollowsTheLoadExcludesNoFurtherServer() {
    startLargeCluster(7);
    nonVoters.forEach(server -> server.replicaSlowdown = () -> server.isServing() ? 5 : 1);
    cluster.runFor(SECOND);

    Set<Server> excluded = new HashSet<>();
    for (int count = 0; count < 600; count++) {
      excluded.addAll(listExcludedServers());
      cluster.runFor(100 * MILLISECOND);
    }

    assertThat(excluded).hasSize(1);
  }

  private List<Server> listExcludedServers() {
    return cluster.servers.stream()
        .filter(
            server -> server.getNode().getStatus().unavailableReason().equals(SlowExclusion.REASON))
        .toList();
  }
}
