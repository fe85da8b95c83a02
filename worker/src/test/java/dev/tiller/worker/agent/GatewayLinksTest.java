package dev.tiller.worker.agent;

import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.Launches.setLease;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.worker.ManualEventLoop;
import dev.tiller.worker.RecordingObserver;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.driver.TaskSupervisor;
import dev.tiller.worker.simulated.SimulatedRuntime;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class GatewayLinksTest {
  private static final int FLEET_SIZE = 1000;

  private final InMemoryGateways gateways = new InMemoryGateways();
  private final ManualEventLoop loop = gateways.loop;
  private final RecordingObserver observer = new RecordingObserver();

  @Test
  void takeoverSwitchesAtOnceOnlyIfItNamesThePrimary() {
    Agent agent = startFleet(1, true).getFirst();
    int primaryId = agent.getPrimaryServerId();
    int standbyId = getStandbyId(agent);

    gateways.getSession(standbyId).sendTakeover(99);
    assertThat(agent.getPrimaryServerId()).isEqualTo(primaryId);
    gateways.getSession(standbyId).sendTakeover(primaryId);
    assertThat(agent.getPrimaryServerId()).isEqualTo(standbyId);
    assertThat(gateways.getSession(standbyId).listRequestIds()).hasSize(1);
  }

  @Test
  void gatewaysCannotTakeAWorkerOverFromEachOtherInALoop() {
    Agent agent = startFleet(1, true).getFirst();
    int firstId = agent.getPrimaryServerId();
    int secondId = getStandbyId(agent);
    gateways.getSession(secondId).sendTakeover(firstId);

    loop.advanceMillis(1999);
    gateways.getSession(firstId).sendTakeover(secondId);
    assertThat(agent.getPrimaryServerId()).isEqualTo(secondId);
    loop.advanceMillis(1);
    gateways.getSession(firstId).sendTakeover(secondId);
    assertThat(agent.getPrimaryServerId()).isEqualTo(firstId);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void stallOfTheWholeClusterDoesNotDisableTakeover(int stallSeconds) {
    Agent agent = startFleet(1, true).getFirst();
    gateways.grantDelayNanos = Duration.ofSeconds(stallSeconds).toNanos();
    loop.advanceMillis(1300 + stallSeconds * 1000L);
    gateways.grantDelayNanos = 0;
    loop.advanceMillis(3000 + stallSeconds * 1000L);
    int standbyId = getStandbyId(agent);

    gateways.getSession(standbyId).sendTakeover(agent.getPrimaryServerId());

    assertThat(agent.getPrimaryServerId()).isEqualTo(standbyId);
  }

  @Test
  void serverThatDroppedRenewalsCannotTakeOverForAMinute() {
    Agent agent = startFleet(1, true).getFirst();
    int droppingId = agent.getPrimaryServerId();
    int honestId = getStandbyId(agent);
    gateways.droppingServerIds.add(droppingId);
    loop.advanceMillis(3000);
    assertThat(agent.getPrimaryServerId()).isEqualTo(honestId);

    for (int second = 0; second < 55; second++) {
      loop.advanceMillis(1000);
      gateways.getSession(droppingId).sendTakeover(honestId);
      assertThat(agent.getPrimaryServerId()).isEqualTo(honestId);
    }
    loop.advanceMillis(6000);
    gateways.getSession(droppingId).sendTakeover(honestId);
    assertThat(agent.getPrimaryServerId()).isEqualTo(droppingId);
  }

  @Test
  void primaryThatIsNotServingIsLeftAtOnce() {
    Agent agent = startFleet(1, true).getFirst();
    int standbyId = getStandbyId(agent);

    gateways.stopServing(List.of(agent.getPrimaryServerId()));

    assertThat(agent.getPrimaryServerId()).isEqualTo(standbyId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void electionOpensNoConnection(boolean useStandby) {
    startFleet(FLEET_SIZE, useStandby);
    gateways.stopServing(InMemoryGateways.SERVER_IDS);
    loop.advanceMillis(2000);

    assertThat(gateways.handshakeNanos).isEmpty();
  }

  @Test
  void longLeaderlessPeriodKeepsConnectionsAndFewHandshakes() {
    List<Agent> agents = startFleet(FLEET_SIZE, true);
    gateways.stopServing(InMemoryGateways.SERVER_IDS);
    loop.advanceMillis(60_000);

    assertThat(agents).allMatch(agent -> getStandbyId(agent) != 0);
    assertThat(gateways.handshakeNanos).hasSizeLessThan(10 * FLEET_SIZE);
  }

  @ParameterizedTest
  @ValueSource(ints = {5000, 20_000})
  void noLeaseExpiresWhenBothOfAWorkersGatewaysPause(int leaseMs) {
    for (int index = 0; index < 200; index++) {
      Agent agent = startAgent("w-" + index, true);
      loop.advanceMillis(600);
      var assignment =
          Assignment.newBuilder().setVersion(1).addLaunches(setLease(createLaunch(1), leaseMs));
      gateways
          .getSession(agent.getPrimaryServerId())
          .deliverMessage(GatewayMessage.newBuilder().setAssignment(assignment));
      loop.advanceMillis(3000 + index * 7);

      gateways.pausedServerIds.addAll(List.of(agent.getPrimaryServerId(), getStandbyId(agent)));
      loop.advanceMillis(60_000);

      assertThat(observer.events).as("worker %s", index).containsExactly("start 1");
      agent.close();
      loop.advanceMillis(leaseMs);
      observer.events.clear();
      gateways.pausedServerIds.clear();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void backoffFromAnOutageDoesNotOutlastTheLease(boolean gatewaysDie) {
    for (int index = 0; index < 200; index++) {
      Agent agent = startAgent("w-" + index, true);
      loop.advanceMillis(600);
      var assignment = Assignment.newBuilder().setVersion(1).addLaunches(createLaunch(1));
      gateways
          .getSession(agent.getPrimaryServerId())
          .deliverMessage(GatewayMessage.newBuilder().setAssignment(assignment));
      gateways.droppingServerIds.addAll(InMemoryGateways.SERVER_IDS);
      loop.advanceMillis(12_000);

      // The quorum returns without this worker's two gateways.
      var lostIds = List.of(agent.getPrimaryServerId(), getStandbyId(agent));
      gateways.droppingServerIds.retainAll(lostIds);
      if (gatewaysDie) {
        lostIds.forEach(gateways::killServer);
      }
      loop.advanceMillis(30_000);

      assertThat(observer.events).as("worker %s", index).containsExactly("start 1");
      agent.close();
      loop.advanceMillis(20_000);
      observer.events.clear();
      gateways.downServerIds.clear();
      gateways.droppingServerIds.clear();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failedPrimaryIsLeftWithin3100MillisWhileTheStandbyIsMissing(boolean paused) {
    for (int index = 0; index < 200; index++) {
      Agent agent = startAgent("w-" + index, true);
      loop.advanceMillis(5000);
      gateways.killServer(getStandbyId(agent));
      loop.advanceMillis(2200 + index * 5);
      int failedId = agent.getPrimaryServerId();
      boolean lacksStandby = getStandbyId(agent) == 0;

      if (paused) {
        gateways.pausedServerIds.add(failedId);
      } else {
        gateways.stopServing(List.of(failedId));
      }
      loop.advanceMillis(3100);

      if (lacksStandby) {
        assertThat(agent.getPrimaryServerId()).as("worker %s", index).isNotIn(0, failedId);
      }
      agent.close();
      gateways.pausedServerIds.clear();
      gateways.downServerIds.clear();
      gateways.notServingServerIds.clear();
    }
  }

  @Test
  void primaryThatIsNotServingIsLeftWithin1100MillisWhileTheStandbyIsMissing() {
    int checkedCount = 0;
    for (int index = 0; index < 200; index++) {
      Agent agent = startAgent("w-" + index, true);
      loop.advanceMillis(5000);
      gateways.killServer(getStandbyId(agent));
      loop.advanceMillis(index * 10L);
      int failedId = agent.getPrimaryServerId();
      boolean lacksStandby = getStandbyId(agent) == 0;

      gateways.stopServing(List.of(failedId));
      loop.advanceMillis(1100);

      if (lacksStandby) {
        assertThat(agent.getPrimaryServerId()).as("worker %s", index).isNotIn(0, failedId);
        checkedCount++;
      }
      agent.close();
      gateways.downServerIds.clear();
      gateways.notServingServerIds.clear();
    }
    assertThat(checkedCount).isGreaterThan(100);
  }

  @Test
  void failedPrimaryIsLeftWithin3100MillisAfterTheStandbyWentSilent() {
    for (int index = 0; index < 200; index++) {
      Agent agent = startAgent("w-" + index, true);
      loop.advanceMillis(5000);
      gateways.pausedServerIds.add(getStandbyId(agent));
      gateways.reportedFailedServerIds.add(getStandbyId(agent));
      loop.advanceMillis(2200 + index * 5);
      // A new standby would take over at once, which these gateways do not model.
      boolean hasSilentStandby = gateways.pausedServerIds.contains(getStandbyId(agent));

      gateways.pausedServerIds.add(agent.getPrimaryServerId());
      loop.advanceMillis(3100);

      if (hasSilentStandby) {
        assertThat(agent.getPrimaryServerId())
            .as("worker %s", index)
            .isNotIn(gateways.pausedServerIds);
      }
      agent.close();
      gateways.pausedServerIds.clear();
      gateways.reportedFailedServerIds.clear();
    }
  }

  @Test
  void falseReportOfAFailedStandbyCausesNoHandshakeAndFewRenewals() {
    Agent agent = startAgent("w", true);
    loop.advanceMillis(5000);
    int standbyId = getStandbyId(agent);
    int handshakeCount = gateways.handshakeNanos.size();

    gateways.reportedFailedServerIds.add(standbyId);
    loop.advanceMillis(10_000);

    assertThat(getStandbyId(agent)).isEqualTo(standbyId);
    assertThat(gateways.handshakeNanos).hasSize(handshakeCount);
    assertThat(gateways.sessions).allMatch(session -> session.received.size() < 30);
  }

  @Test
  void backoffFromAnEarlierOutageDoesNotDelayTheNextFailover() {
    int checkedCount = 0;
    for (int index = 0; index < 200; index++) {
      Agent agent = startAgent("w-" + index, true);
      loop.advanceMillis(5000);
      gateways.droppingServerIds.addAll(InMemoryGateways.SERVER_IDS);
      loop.advanceMillis(12_000);
      gateways.killServer(getStandbyId(agent));
      gateways.droppingServerIds.clear();
      loop.advanceMillis(5000 + index * 5);
      int pausedId = agent.getPrimaryServerId();
      boolean lacksStandby = getStandbyId(agent) == 0;

      gateways.pausedServerIds.add(pausedId);
      loop.advanceMillis(3100);

      if (lacksStandby) {
        assertThat(agent.getPrimaryServerId()).as("worker %s", index).isNotIn(0, pausedId);
        checkedCount++;
      }
      agent.close();
      gateways.pausedServerIds.clear();
      gateways.downServerIds.clear();
    }
    assertThat(checkedCount).isGreaterThan(20);
  }

  @Test
  void attemptToASilentServerDoesNotBlockTheNextAttempt() {
    long maxFailoverMillis = 0;
    for (int index = 0; index < 500; index++) {
      Agent agent = startAgent("w-" + index, true);
      loop.advanceMillis(5000);
      // The worker loses its standby, which then accepts connections without answering.
      int silentId = getStandbyId(agent);
      gateways.killServer(silentId);
      gateways.downServerIds.clear();
      gateways.pausedServerIds.add(index % 2 == 0 ? silentId : 1 + index % 5);
      loop.advanceMillis(index * 13L);
      gateways.pausedServerIds.add(agent.getPrimaryServerId());

      long failoverMillis = 0;
      while (failoverMillis < 20_000
          && gateways.pausedServerIds.contains(agent.getPrimaryServerId())) {
        loop.advanceMillis(50);
        failoverMillis += 50;
      }

      maxFailoverMillis = Math.max(maxFailoverMillis, failoverMillis);
      agent.close();
      gateways.pausedServerIds.clear();
    }
    assertThat(maxFailoverMillis).isLessThan(5000);
  }

  @Test
  void lostConnectionsAreReplacedOverSeveralSeconds() {
    List<Agent> agents = startFleet(FLEET_SIZE, true);
    gateways.killServer(1);
    assertThat(agents).allMatch(agent -> agent.getPrimaryServerId() > 1);

    loop.advanceMillis(8000);

    assertThat(agents).allMatch(agent -> getStandbyId(agent) > 1);
    assertThat(findPeakHandshakesPerSecond()).isLessThan(FLEET_SIZE / 12);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void workersReturnSlowlyToTheirPreferredGateways(boolean useStandby) {
    List<Agent> agents = startFleet(FLEET_SIZE, useStandby);
    assertEvenLoad(agents);
    List<Integer> preferredIds = agents.stream().map(Agent::getPrimaryServerId).toList();
    gateways.killServer(1);
    loop.advanceMillis(10_000);
    gateways.downServerIds.clear();

    loop.advanceMillis(10_000);
    assertThat(agents).noneMatch(agent -> agent.getPrimaryServerId() == 1);
    loop.advanceMillis(180_000);
    assertThat(agents).map(Agent::getPrimaryServerId).isEqualTo(preferredIds);
    assertThat(gateways.sessions).hasSize(FLEET_SIZE * (useStandby ? 2 : 1));
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "3, 2", "4, 2", "5, 3"})
  void workerKeepsOneConnectionMoreThanTheClusterCanLoseServers(int voterCount, int expectedCount) {
    gateways.voterCount = voterCount;
    startFleet(1, true);
    loop.advanceMillis(200_000);

    assertThat(gateways.sessions).hasSize(expectedCount);
  }

  @Test
  void lossOfTwoServersOpensNoConnectionForASecondAndThenFewAtATime() {
    gateways.voterCount = 5;
    List<Agent> agents = startFleet(FLEET_SIZE, true);
    gateways.killServer(1);
    gateways.killServer(2);

    loop.advanceMillis(999);
    assertThat(agents).allMatch(agent -> agent.getPrimaryServerId() > 2);
    assertThat(gateways.handshakeNanos).isEmpty();
    loop.advanceMillis(90_000);
    assertThat(agents).allMatch(Agent::hasAllConnections);
    assertThat(findPeakHandshakesPerSecond()).isLessThan(FLEET_SIZE / 6);
  }

  @Test
  void smallFleetReplacesItsConnectionsSoonerAtTheSameRate() {
    gateways.voterCount = 5;
    gateways.reportedWorkerCount = 100;
    List<Agent> agents = startFleet(100, true);
    gateways.killServer(1);

    loop.advanceMillis(999);
    assertThat(gateways.handshakeNanos).isEmpty();
    loop.advanceMillis(1200);
    assertThat(agents).allMatch(Agent::hasAllConnections);
    assertThat(findPeakHandshakesPerSecond()).isLessThan(FLEET_SIZE / 6);
  }

  @Test
  void returningServerGetsItsConnectionsBackGradually() {
    gateways.voterCount = 5;
    List<Agent> agents = startFleet(FLEET_SIZE, true);
    List<Integer> preferredIds = agents.stream().map(Agent::getPrimaryServerId).toList();
    gateways.killServer(1);
    loop.advanceMillis(60_000);
    gateways.downServerIds.clear();
    gateways.handshakeNanos.clear();

    loop.advanceMillis(180_000);

    assertThat(agents).map(Agent::getPrimaryServerId).isEqualTo(preferredIds);
    assertThat(gateways.sessions).hasSize(3 * FLEET_SIZE);
    assertThat(findPeakHandshakesPerSecond()).isLessThan(FLEET_SIZE / 30);
  }

  @Test
  void oneOverdueGrantLeadsPastASilentStandby() {
    gateways.voterCount = 5;
    List<Agent> agents = startFleet(FLEET_SIZE, true);
    gateways.pausedServerIds.addAll(List.of(1, 2));
    // No new connection succeeds.
    gateways.downServerIds.addAll(InMemoryGateways.SERVER_IDS);

    loop.advanceMillis(3700);

    assertThat(agents).allMatch(agent -> agent.getPrimaryServerId() > 2);
  }

  private long findPeakHandshakesPerSecond() {
    return Collections.max(
        gateways.handshakeNanos.stream()
            .collect(groupingBy(nanos -> nanos / 1_000_000_000, counting()))
            .values());
  }

  @Test
  void oneSeedUnderAnotherNameLeadsToAllMembers() {
    gateways.seeds = List.of(new GatewayAddress("alias", 3));
    List<Agent> agents = startFleet(FLEET_SIZE, true);
    loop.advanceMillis(65_000);

    assertEvenLoad(agents);
    assertThat(agents)
        .allMatch(agent -> getStandbyId(agent) != 0)
        .allMatch(agent -> getStandbyId(agent) != agent.getPrimaryServerId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void workersReconnectAfterEveryServerWasDown(boolean useStandby) {
    List<Agent> agents = startFleet(100, useStandby);
    InMemoryGateways.SERVER_IDS.forEach(gateways::killServer);
    loop.advanceMillis(60_000);
    gateways.downServerIds.remove(2);
    loop.advanceMillis(4000);

    assertThat(agents).allMatch(agent -> agent.getPrimaryServerId() == 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8, 16})
  void simultaneousStartsDoNotOverwhelmTheHandshakeQueue(int handshakeMillis) {
    gateways.handshakeCostNanos = Duration.ofMillis(handshakeMillis).toNanos();
    List<Agent> agents =
        IntStream.range(0, FLEET_SIZE).mapToObj(index -> startAgent("w-" + index, true)).toList();
    int idealSeconds = 2 * FLEET_SIZE * handshakeMillis / 1000;

    int seconds = 0;
    while (seconds < 600 && agents.stream().anyMatch(agent -> getStandbyId(agent) == 0)) {
      loop.advanceMillis(1000);
      seconds++;
    }

    assertThat(seconds).isLessThan(2 * idealSeconds);
  }

  /** N1161. */
  @Test
  void firstStandbysOfALargeFleetFollowItsPrimariesOverSeconds() {
    gateways.reportedWorkerCount = 20_000;
    List<Agent> agents =
        IntStream.range(0, FLEET_SIZE).mapToObj(index -> startAgent("w-" + index, true)).toList();

    loop.advanceMillis(1000);
    assertThat(agents).allMatch(Agent::hasJoined);
    assertThat(agents).filteredOn(agent -> getStandbyId(agent) != 0).hasSizeBetween(80, 170);
    loop.advanceMillis(15_100);
    assertThat(agents).allMatch(Agent::hasAllConnections);
  }

  @Test
  void slowGrantsCauseFewHandshakes() {
    startFleet(FLEET_SIZE, true);
    gateways.grantDelayNanos = Duration.ofSeconds(6).toNanos();
    loop.advanceMillis(60_000);

    assertThat(gateways.handshakeNanos).hasSizeLessThan(2 * FLEET_SIZE);
  }

  private static int getStandbyId(Agent agent) {
    return Iterables.getFirst(agent.listStandbyServerIds(), 0);
  }

  private static void assertEvenLoad(List<Agent> agents) {
    assertThat(agents.stream().collect(groupingBy(Agent::getPrimaryServerId, counting())).values())
        .hasSize(5)
        .allMatch(count -> count > 160 && count < 240);
  }

  private List<Agent> startFleet(int count, boolean useStandby) {
    List<Agent> agents =
        IntStream.range(0, count).mapToObj(index -> startAgent("w-" + index, useStandby)).toList();
    loop.advanceMillis(1000);
    gateways.handshakeNanos.clear();
    return agents;
  }

  private Agent startAgent(String name, boolean useStandby) {
    var driver = new TaskSupervisor(loop, new SimulatedRuntime(name, loop, observer));
    return gateways.startAgent(name, driver, useStandby);
  }
}
