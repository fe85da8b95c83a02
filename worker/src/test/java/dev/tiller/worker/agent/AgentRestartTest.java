package dev.tiller.worker.agent;

import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.StopReason;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.Refusal;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.ManualEventLoop;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.driver.TaskSupervisor;
import dev.tiller.worker.simulated.SimulatedRuntime;
import dev.tiller.worker.simulated.TaskObserver;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What an agent may assume before a server has granted it a lease. */
class AgentRestartTest {
  private final InMemoryGateways gateways = new InMemoryGateways();
  private final ManualEventLoop loop = gateways.loop;
  private final TaskSupervisor driver =
      new TaskSupervisor(loop, new SimulatedRuntime("w", loop, TaskObserver.NONE));
  private Agent agent;

  /** O4. */
  @Test
  void restartedAgentReachesTheServersThatReplacedItsSeeds() {
    gateways.seeds = List.of(new GatewayAddress("s", 1));
    startAgent();
    agent.close();
    gateways.killServer(1);

    startAgent();
    loop.advanceMillis(2_000);

    assertThat(agent.hasJoined()).isTrue();
  }

  /** D3: the stored position can be older than the files that the tasks have. */
  @Test
  void restartedAgentRequestsInputsOnlyAtThePositionOfAGrant() {
    startTaskWithTemplate();
    agent.close();
    loop.advanceMillis(1);
    gateways.grantPosition = createPosition(1, 200);
    gateways.grantDelayNanos = 100_000_000;

    startAgent();
    listRunningTask(createPosition(1, 100));
    loop.advanceMillis(200);

    assertThat(listRequestedPositions()).containsOnly(gateways.grantPosition);
  }

  /** O10. */
  @Test
  void agentRequestsAllInputsInANewHistory() {
    startTaskWithTemplate();
    gateways.droppingServerIds.addAll(InMemoryGateways.SERVER_IDS);
    loop.advanceMillis(6_000);
    gateways.sessions.forEach(session -> session.received.clear());
    gateways.droppingServerIds.clear();
    gateways.grantPosition = createPosition(500, 500);

    deliverMessage(
        GatewayMessage.newBuilder()
            .setRefusal(Refusal.newBuilder().setPosition(gateways.grantPosition)));
    listRunningTask(gateways.grantPosition);

    assertThat(listRequestedPositions()).containsOnly(gateways.grantPosition);
  }

  /** D19: the lagging server would send no update if the file changed back. */
  @Test
  void agentRequestsInputsAgainAfterAnOlderAnswerOfItsPrimary() {
    startTaskWithTemplate();
    gateways.sessions.forEach(session -> session.received.clear());

    deliverMessage(
        GatewayMessage.newBuilder()
            .setTaskInputs(TaskInputs.newBuilder().addTaskIds(1).setSequence(120)));
    gateways.grantPosition = createPosition(1, 200);
    loop.advanceMillis(2_500);

    assertThat(listRequestedPositions()).containsOnly(gateways.grantPosition);
  }

  /** N123: the tasks' lease began with the previous agent's last renewal. */
  @ParameterizedTest
  @MethodSource("listServerPairs")
  void restartedAgentSavesItsTaskBesideTwoSilentServers(Set<Integer> silentServerIds) {
    requireTaskSurvivesRestart(silentServerIds, 10_000);
  }

  @Test
  void agentThatRestartsLateInTheLeaseSavesItsTask() {
    requireTaskSurvivesRestart(Set.of(), 15_000);
  }

  /** With the fixture's random seed, the agent tries servers 4 and 5 first. */
  @Test
  @ExpectedToFail("N123: each silent server that a restarted agent tries takes 2 s of the lease")
  void agentThatRestartsLateInTheLeaseSavesItsTaskBesideTwoSilentServers() {
    requireTaskSurvivesRestart(Set.of(4, 5), 15_000);
  }

  private void requireTaskSurvivesRestart(Set<Integer> silentServerIds, long downtimeMillis) {
    startTaskWithTemplate();
    agent.close();
    gateways.sessions.clear();
    gateways.pausedServerIds.addAll(silentServerIds);
    loop.advanceMillis(downtimeMillis);

    startAgent();
    while (agent.getPrimaryServerId() == 0) {
      loop.advanceMillis(100);
    }
    listRunningTask(gateways.grantPosition);
    loop.advanceMillis(20_000);

    assertThat(driver.listTasks().getFirst().report().getStopReason()).isEqualTo(StopReason.NONE);
  }

  static Set<Set<Integer>> listServerPairs() {
    return Sets.combinations(ImmutableSet.copyOf(InMemoryGateways.SERVER_IDS), 2);
  }

  private void startAgent() {
    agent = gateways.startAgent("w", driver, true);
    loop.advanceMillis(0);
  }

  private void startTaskWithTemplate() {
    gateways.grantPosition = createPosition(1, 100);
    startAgent();
    var file = InlineFile.newBuilder().setPath("file").setTemplate(true).setOnChange("none");
    var launch = createLaunch(1);
    launch.getTemplateBuilder().addFiles(file);
    deliverMessage(
        GatewayMessage.newBuilder()
            .setAssignment(
                Assignment.newBuilder()
                    .setVersion(1)
                    .setPosition(gateways.grantPosition)
                    .addLaunches(launch)));
    deliverMessage(
        GatewayMessage.newBuilder()
            .setTaskInputs(TaskInputs.newBuilder().addTaskIds(1).setSequence(150).addFiles(file)));
    assertThat(driver.hasTask(1)).isTrue();
    gateways.grantVersion = 2;
    listRunningTask(gateways.grantPosition);
  }

  private void listRunningTask(HistoryPosition position) {
    deliverMessage(
        GatewayMessage.newBuilder()
            .setAssignment(
                Assignment.newBuilder().setVersion(2).setPosition(position).addHealthyTaskIds(1)));
  }

  private void deliverMessage(GatewayMessage.Builder message) {
    gateways.getSession(agent.getPrimaryServerId()).deliverMessage(message);
    loop.advanceMillis(0);
  }

  private List<HistoryPosition> listRequestedPositions() {
    return gateways.sessions.stream()
        .flatMap(session -> session.received.stream())
        .filter(WorkerMessage::hasInputRequest)
        .map(message -> message.getInputRequest().getPosition())
        .toList();
  }

  private static HistoryPosition createPosition(long generation, long sequence) {
    return HistoryPosition.newBuilder().setGeneration(generation).setSequence(sequence).build();
  }
}
