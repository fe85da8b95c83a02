package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ClientStatistics;
import dev.tiller.simulator.ShippedClient.Submission;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The acknowledgement latency of the shipped client's ordered changes while servers fail. */
class ClientFailoverTest extends DirectedTest {
  private static final int CHANGES_PER_SECOND = 500;

  @Override
  void configureCluster() {
    cluster.costs = WorkCosts.TYPICAL;
  }

  @BeforeEach
  void startWarmCluster() {
    startCluster(5, 2);
  }

  static Stream<Arguments> listFaultsAndJobCounts() {
    return Stream.of(MinorityFault.values())
        .flatMap(fault -> Stream.of(Arguments.of(fault, 1), Arguments.of(fault, 200)));
  }

  /** One job's changes stay on one server, so the second round fails the other two followers. */
  @ParameterizedTest
  @MethodSource("listFaultsAndJobCounts")
  void faultOfTwoFollowersAndTheirReturnDelayNoChangeLong(MinorityFault fault, int jobCount) {
    var load = new ChangeLoad(cluster, jobCount);
    List<Server> followers = cluster.getFollowers();
    load.runLoad(CHANGES_PER_SECOND, SECOND / 5);

    int faultlessCount = 0;
    for (List<Server> pair : List.of(followers.subList(0, 2), followers.subList(2, 4))) {
      List<Runnable> undos = pair.stream().map(server -> fault.inject(cluster, server)).toList();
      load.runLoad(CHANGES_PER_SECOND, SECOND);
      undos.forEach(Runnable::run);
      load.runLoad(CHANGES_PER_SECOND, SECOND);
      runLoadUntil(load, () -> pair.stream().allMatch(Server::isServing));
      load.runLoad(CHANGES_PER_SECOND, SECOND / 2);
      // A doubled retransmission timeout outlasts its fault, and the next pair must be a minority.
      int earlierCount = load.submissions.size();
      load.runLoad(CHANGES_PER_SECOND / 10, 7 * SECOND);
      load.runLoad(CHANGES_PER_SECOND, SECOND / 2);
      faultlessCount += load.submissions.size() - earlierCount;
    }
    load.waitUntilAnswered();

    assertThat(ChangeLoad.getMaxLatencyNanos(load.submissions)).isLessThan(80 * MILLISECOND);
    assertThat(countResends()).isLessThan((load.submissions.size() - faultlessCount) / 10);
  }

  @ParameterizedTest
  @EnumSource(names = {"KILL", "POWER_LOSS", "PAUSE", "PARTITION"})
  void backlogOfAnElectionDrainsWithoutBackoff(MinorityFault fault) {
    var load = new ChangeLoad(cluster, 200);
    load.runLoad(CHANGES_PER_SECOND, SECOND / 5);
    Server leader = cluster.findLeader();
    long oldTerm = cluster.getState().getHead().getTerm();

    Runnable undo = fault.inject(cluster, leader);
    runLoadUntil(load, () -> cluster.getState().getHead().getTerm() != oldTerm);
    long firstCommitNanos = cluster.events.getNowNanos();
    List<Submission> backlog = List.copyOf(load.submissions);
    load.runLoad(CHANGES_PER_SECOND, SECOND / 2);
    load.waitUntilAnswered();
    undo.run();

    assertThat(backlog).allMatch(change -> change.endNanos - firstCommitNanos < 40 * MILLISECOND);
  }

  @Test
  void rollingRestartDelaysNoChangeLong() {
    var load = new ChangeLoad(cluster, 200);

    for (Server server : cluster.servers) {
      var drained = server.getNode().beginShutdown();
      runLoadUntil(load, drained::isDone);
      server.crashProcess(true);
      server.start();
      runLoadUntil(load, server::isServing);
      load.runLoad(CHANGES_PER_SECOND, SECOND / 2);
    }
    load.waitUntilAnswered();

    assertThat(ChangeLoad.getMaxLatencyNanos(load.submissions)).isLessThan(80 * MILLISECOND);
  }

  @Test
  void uniformlySlowNetworkCausesFewHedges() {
    var load = new ChangeLoad(cluster, 200);
    load.runLoad(CHANGES_PER_SECOND, SECOND / 5);

    Runnable undo =
        faults.degradeTraffic(faults.getHostIds(), faults.getHostIds(), 0, 40 * MILLISECOND);
    load.runLoad(CHANGES_PER_SECOND, 4 * SECOND);
    undo.run();

    assertThat(countResends()).isLessThan(load.submissions.size() / 10);
  }

  private void runLoadUntil(ChangeLoad load, BooleanSupplier condition) {
    long deadlineNanos = cluster.events.getNowNanos() + 20 * SECOND;
    while (!condition.getAsBoolean()) {
      assertThat(cluster.events.getNowNanos()).isLessThan(deadlineNanos);
      load.runLoad(CHANGES_PER_SECOND, 2 * MILLISECOND);
    }
  }

  private long countResends() {
    ClientStatistics statistics = cluster.clients.getShippedClient().getStatistics();
    return statistics.retryCount() + statistics.hedgeCount();
  }
}
