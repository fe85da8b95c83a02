package dev.tiller.worker.agent;

import static dev.tiller.worker.Launches.addVariable;
import static dev.tiller.worker.Launches.createLaunch;
import static dev.tiller.worker.Launches.setLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.StopReason;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Refusal;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.ListenerRecordingRuntime;
import dev.tiller.worker.ManualEventLoop;
import dev.tiller.worker.RecordingObserver;
import dev.tiller.worker.agent.InMemoryGateways.Session;
import dev.tiller.worker.driver.TaskSupervisor;
import dev.tiller.worker.simulated.SimulatedRuntime;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class AgentTest {
  private final InMemoryGateways gateways = new InMemoryGateways();
  private final ManualEventLoop loop = gateways.loop;
  private final RecordingObserver observer = new RecordingObserver();
  private final ListenerRecordingRuntime runtime =
      new ListenerRecordingRuntime(new SimulatedRuntime("w", loop, observer));
  private final TaskSupervisor driver = new TaskSupervisor(loop, runtime);
  private Agent agent;

  /** Leaves the agent with a grant for a renewal that it sent at time 0. */
  @BeforeEach
  void startAgent() {
    agent = gateways.startAgent("w", driver, true);
    loop.advanceMillis(0);
  }

  @Test
  void updateStopsPredecessorAndStartsSuccessorWithOneMessage() {
    sendAssignment(createAssignment(1).addLaunches(createLaunch(1).setSlotIndex(0)));
    sendAssignment(
        createAssignment(2).addStoppingTaskIds(1).addLaunches(createLaunch(2).setSlotIndex(0)));

    assertThat(observer.events).containsExactly("start 1", "stop 1 JOB_STOPPED", "start 2");
    assertThat(listReports(getPrimary()))
        .containsExactly(List.of("1 NONE"), List.of("1 JOB_STOPPED", "2 NONE"));
  }

  @Test
  void successorWaitsUntilItsPredecessorHasExited() {
    var slow = addVariable(createLaunch(1).setSlotIndex(0), SimulatedRuntime.STOP_MS, 700);
    sendAssignment(createAssignment(1).addLaunches(slow));
    sendAssignment(
        createAssignment(2)
            .addStoppingTaskIds(1)
            .addLaunches(createLaunch(2).setSlotIndex(0))
            .addLaunches(createLaunch(3).setSlotIndex(0).setJobName("other")));

    loop.advanceMillis(699);
    assertThat(observer.events).containsExactly("start 1", "start 3");
    loop.advanceMillis(1);
    assertThat(observer.events).endsWith("stop 1 JOB_STOPPED", "start 2");
  }

  /** A gateway lists 8 MiB of launches on which the worker has not reported. */
  @Test
  void largeLaunchesThatWaitForTheirPredecessorsAreReported() {
    Assignment.Builder first = createAssignment(1);
    Assignment.Builder second = createAssignment(2);
    for (int index = 1; index <= 4; index++) {
      first.addLaunches(addVariable(createLaunch(index), SimulatedRuntime.STOP_MS, 700));
      second
          .addStoppingTaskIds(index)
          .addLaunches(
              addVariable(createLaunch(10 + index).setSlotIndex(index), "A", "a".repeat(400_000)));
    }
    sendAssignment(first);
    getPrimary().received.clear();

    sendAssignment(second);

    assertThat(listReports(getPrimary())).containsExactly(List.of("13 NONE", "14 NONE"));
    assertThat(observer.events).hasSize(4);
    loop.advanceMillis(700);
    assertThat(observer.events).contains("start 11", "start 12", "start 13", "start 14");
  }

  @Test
  void expeditedTaskIsKilledAfterThirtySeconds() {
    var slow = addVariable(createLaunch(1), SimulatedRuntime.STOP_MS, 3_600_000);
    slow.getTemplateBuilder().setStopTimeoutMs(3_600_000);
    sendAssignment(createAssignment(1).addLaunches(slow));
    sendAssignment(createAssignment(2).addStoppingTaskIds(1));
    loop.advanceMillis(60_000);
    sendAssignment(createAssignment(3).addStoppingTaskIds(1).addExpeditedTaskIds(1));

    loop.advanceMillis(29_999);
    assertThat(observer.events).containsExactly("start 1");
    loop.advanceMillis(1);
    assertThat(observer.events).containsExactly("start 1", "stop 1 JOB_STOPPED");
  }

  @Test
  void endedTaskIsNotStartedAgainWhileItIsStillListedAsALaunch() {
    var batch = addVariable(createLaunch(1), SimulatedRuntime.RUN_MS, 10);
    sendAssignment(createAssignment(1).addLaunches(batch));
    loop.advanceMillis(10);
    sendAssignment(createAssignment(2).addLaunches(batch));
    gateways.grantVersion = 2;
    restartAgent();
    sendAssignment(createAssignment(3).addLaunches(batch));
    loop.advanceMillis(5000);

    assertThat(observer.events).containsExactly("start 1", "stop 1 COMPLETED");
  }

  @Test
  void nextAgentDoesNotStartATaskThatWasReportedAsEnded() {
    var launch = createLaunch(1);
    launch.getTemplateBuilder().addFilesBuilder().setPath("conf").setTemplate(true);
    var inputs = TaskInputs.newBuilder().addTaskIds(1).setError("secret db does not exist");
    sendAssignment(createAssignment(1).addLaunches(launch));
    getPrimary().deliverMessage(GatewayMessage.newBuilder().setTaskInputs(inputs));
    assertThat(listReports(getPrimary())).containsExactly(List.of("1 START_FAILED"));

    gateways.grantVersion = 1;
    restartAgent();
    sendAssignment(createAssignment(1).addLaunches(launch));
    getPrimary().deliverMessage(GatewayMessage.newBuilder().setTaskInputs(inputs.clearError()));

    assertThat(observer.events).isEmpty();
    assertThat(listReports(getPrimary())).containsOnly(List.of("1 START_FAILED"));
  }

  @Test
  void resultIsNotReportedForAnotherTaskWithTheSameId() {
    sendAssignment(
        createAssignment(1).addLaunches(addVariable(createLaunch(1), SimulatedRuntime.RUN_MS, 10)));
    loop.advanceMillis(10);
    gateways.grantVersion = 2;
    restartAgent();

    sendAssignment(createAssignment(2).addLaunches(createLaunch(1).setJobName("other")));
    getPrimary().received.clear();
    loop.advanceMillis(3000);

    assertThat(listReports(getPrimary())).containsOnly(List.of("1 WORKER_STOPPED"));
  }

  /** https://github.com/hashicorp/nomad/issues/18267 */
  @Test
  void olderEmptyAssignmentIsIgnored() {
    sendAssignment(createAssignment(5).addLaunches(createLaunch(1)));
    sendAssignment(createAssignment(4));
    sendAssignment(createAssignment(5));
    assertThat(observer.events).containsExactly("start 1");

    sendAssignment(createAssignment(6));
    assertThat(observer.events).containsExactly("start 1", "stop 1 LOST");
    assertThat(driver.listTasks()).isEmpty();
  }

  /** https://github.com/hashicorp/nomad/issues/10901 */
  @Test
  void restartedAgentNeitherStartsNorKillsOnAStaleAssignment() {
    sendAssignment(createAssignment(9).addLaunches(createLaunch(2)));
    gateways.grantVersion = 9;
    restartAgent();

    sendAssignment(createAssignment(3).addLaunches(createLaunch(1)));
    loop.advanceMillis(500);
    sendAssignment(createAssignment(9).addHealthyTaskIds(2));
    loop.advanceMillis(60_000);

    assertThat(observer.events).containsExactly("start 2");
  }

  @Test
  void deadlineCountsFromWhenTheRenewalWasSent() {
    sendAssignment(createAssignment(1).addLaunches(createLaunch(1)));
    gateways.droppingServerIds.addAll(InMemoryGateways.SERVER_IDS);
    Session session = getPrimary();
    while (session.listRequestIds().size() < 2) {
      loop.advanceMillis(1);
    }
    loop.advanceMillis(900);
    session.sendGrant(session.listRequestIds().get(1), 1);

    // The stop signal precedes the deadline by a tenth of the lease and the kill margin.
    loop.advanceMillis(20_000 - 2250 - 900 - 1);
    assertThat(observer.events).containsExactly("start 1");
    loop.advanceMillis(1);
    assertThat(observer.events).containsExactly("start 1", "stop 1 LEASE_EXPIRED");
  }

  @Test
  void grantExtendsNothingUntilItsAssignmentVersionIsApplied() {
    sendAssignment(createAssignment(1).addLaunches(createLaunch(1)));
    gateways.grantVersion = 2;
    loop.advanceMillis(20_000);

    assertThat(observer.events).containsExactly("start 1", "stop 1 LEASE_EXPIRED");
  }

  @Test
  void grantForAnEarlierAgentExtendsNothing() {
    sendAssignment(createAssignment(1).addLaunches(createLaunch(1)));
    long earlierRequestId = getPrimary().listRequestIds().getLast();
    gateways.droppingServerIds.addAll(InMemoryGateways.SERVER_IDS);
    loop.advanceMillis(10_000);
    restartAgent();
    sendAssignment(createAssignment(2).addHealthyTaskIds(1));
    getPrimary().sendGrant(earlierRequestId, 1);
    loop.advanceMillis(10_000);

    assertThat(observer.events).containsExactly("start 1", "stop 1 LEASE_EXPIRED");
  }

  @Test
  void taskWaitsForAGrantIfTooLittleOfItsLeaseIsLeft() {
    gateways.droppingServerIds.addAll(InMemoryGateways.SERVER_IDS);
    loop.advanceMillis(16_000);
    sendAssignment(createAssignment(1).addLaunches(createLaunch(1)));
    assertThat(observer.events).isEmpty();

    gateways.droppingServerIds.clear();
    loop.advanceMillis(2200);
    assertThat(observer.events).containsExactly("start 1");
  }

  @Test
  void shortLeaseShortensTheRenewalIntervalWhileItsTaskIsAssigned() {
    sendAssignment(createAssignment(1).addLaunches(setLease(createLaunch(1), 5000)));
    assertThat(countRenewalsDuring(10_000)).isBetween(9, 12);

    sendAssignment(createAssignment(2));
    assertThat(countRenewalsDuring(10_000)).isBetween(4, 6);
  }

  @Test
  void reportIsResentAfterEachGrantUntilTheAssignmentReflectsIt() {
    sendAssignment(createAssignment(1).addLaunches(createLaunch(1)));
    loop.advanceMillis(2200);
    assertThat(listReports(getPrimary())).containsExactly(List.of("1 NONE"), List.of("1 NONE"));

    sendAssignment(createAssignment(2).addHealthyTaskIds(1));
    loop.advanceMillis(10_000);
    assertThat(listReports(getPrimary())).hasSize(2);
  }

  /** N580: the report does not change the task's health. */
  @Test
  void completionIsResentWhileTheTaskIsListed() {
    sendAssignment(
        createAssignment(1)
            .addLaunches(createLaunch(1).setJobType(JobType.BATCH).setMinHealthyMs(60_000)));
    sendAssignment(createAssignment(2).addUnhealthyTaskIds(1));
    getPrimary().received.clear();

    runtime.listeners.getFirst().onResult(StopReason.COMPLETED, 0, "");
    loop.advanceMillis(2400);

    assertThat(listReports(getPrimary())).containsExactly(List.of("1 NONE"), List.of("1 NONE"));
  }

  @Test
  void unrecordedReportsGoToTheStandbyWhenThePrimaryCloses() {
    loop.advanceMillis(500);
    sendAssignment(createAssignment(1).addLaunches(createLaunch(1)));
    sendAssignment(createAssignment(2).addHealthyTaskIds(1).addLaunches(createLaunch(2)));
    Session standby = gateways.getSession(agent.listStandbyServerIds().getFirst());
    standby.received.clear();

    gateways.killServer(agent.getPrimaryServerId());

    assertThat(standby.received.getFirst().getRenew().getAssignmentVersion()).isEqualTo(2);
    assertThat(listReports(standby)).containsExactly(List.of("2 NONE"));
  }

  @Test
  void unknownTasksAreReportedAsEnded() {
    sendAssignment(createAssignment(1).addHealthyTaskIds(1).addStoppingTaskIds(2));

    assertThat(listReports(getPrimary()).getFirst())
        .containsExactlyInAnyOrder("1 WORKER_STOPPED", "2 WORKER_STOPPED");
  }

  @Test
  void shutdownReportsEveryTaskOnceAllHaveExited() {
    sendAssignment(
        createAssignment(1)
            .addLaunches(createLaunch(1))
            .addLaunches(addVariable(createLaunch(2), SimulatedRuntime.STOP_MS, 300)));
    Session session = getPrimary();
    session.received.clear();
    var finished = new AtomicBoolean();

    agent.shutDown(() -> finished.set(true));
    loop.advanceMillis(299);
    assertThat(finished).isFalse();
    loop.advanceMillis(1);

    assertThat(finished).isTrue();
    assertThat(listReports(session))
        .containsExactly(List.of("1 WORKER_STOPPED", "2 WORKER_STOPPED"));
    assertThat(gateways.sessions).isEmpty();
  }

  @Test
  void slowShutdownRegistersAsExitingAndReportsTheTasksThatHaveEnded() {
    sendAssignment(
        createAssignment(1)
            .addLaunches(createLaunch(1))
            .addLaunches(addVariable(createLaunch(2), SimulatedRuntime.STOP_MS, 9000)));
    var finished = new AtomicBoolean();

    agent.shutDown(() -> finished.set(true));
    loop.advanceMillis(1500);

    Session session = getPrimary();
    assertThat(session.received.getFirst().getRegistration().getInfo().getAttributesList())
        .anyMatch(attribute -> attribute.getName().equals("exiting"));
    assertThat(listReports(session).getFirst()).contains("1 WORKER_STOPPED");
    loop.advanceMillis(7500);
    assertThat(finished).isTrue();
    assertThat(listReports(session).getLast()).contains("2 WORKER_STOPPED");
  }

  @Test
  void tasksSurviveAClusterThatGrantsLaterThanTheFirstTimeout() {
    sendAssignment(createAssignment(1).addLaunches(createLaunch(1)));
    gateways.grantDelayNanos = Duration.ofSeconds(6).toNanos();
    loop.advanceMillis(120_000);

    assertThat(observer.events).containsExactly("start 1");
  }

  @Test
  void deltaChangesOnlyTheTasksThatItNames() {
    sendAssignment(createAssignment(1).addLaunches(createLaunch(1)).addLaunches(createLaunch(2)));
    sendAssignment(
        createAssignment(2).setBaseVersion(1).addRemovedTaskIds(1).addLaunches(createLaunch(3)));

    assertThat(observer.events).containsExactly("start 1", "start 2", "stop 1 LOST", "start 3");
  }

  @Test
  void deltaOnAnotherBaseIsIgnoredAndTheFullAssignmentIsRequested() {
    sendAssignment(createAssignment(2).addLaunches(createLaunch(1)));
    sendAssignment(createAssignment(3).setBaseVersion(1).addLaunches(createLaunch(2)));

    assertThat(observer.events).containsExactly("start 1");
    assertThat(getPrimary().received.getLast().getRenew().getNeedsFullAssignment()).isTrue();
    assertThat(getPrimary().received.getLast().getRenew().getAssignmentVersion()).isEqualTo(2);
  }

  @Test
  void workerLeavesItsHistoryOnlyForANewerOneAndOnlyWithoutGrants() {
    sendAssignment(createAssignment(9).setPosition(createPosition(5)).addLaunches(createLaunch(1)));
    gateways.grantVersion = 9;
    loop.advanceMillis(6_000);
    assertThat(refuseWorker(7)).as("while its own history grants").isEqualTo(5);

    gateways.droppingServerIds.addAll(InMemoryGateways.SERVER_IDS);
    loop.advanceMillis(6_000);
    assertThat(refuseWorker(4)).as("for an older history").isEqualTo(5);
    assertThat(refuseWorker(7)).isEqualTo(7);

    sendAssignment(
        createAssignment(20).setPosition(createPosition(5)).addLaunches(createLaunch(2)));
    sendAssignment(createAssignment(3).setPosition(createPosition(7)));
    getPrimary()
        .deliverMessage(
            GatewayMessage.newBuilder()
                .setGrant(
                    Grant.newBuilder()
                        .setRequestId(getPrimary().listRequestIds().getLast())
                        .setAssignmentVersion(3)
                        .setPosition(createPosition(7))));
    assertThat(observer.events).containsExactly("start 1", "stop 1 LOST");
  }

  @Test
  void restartedAgentStaysInTheHistoryOfItsPredecessor() {
    sendAssignment(createAssignment(9).setPosition(createPosition(7)));

    restartAgent();
    gateways.droppingServerIds.addAll(InMemoryGateways.SERVER_IDS);
    loop.advanceMillis(6_000);

    assertThat(refuseWorker(5)).isEqualTo(7);
  }

  private static HistoryPosition.Builder createPosition(long generation) {
    return HistoryPosition.newBuilder().setGeneration(generation).setSequence(generation + 100);
  }

  /** Returns the generation that the worker follows afterwards. */
  private long refuseWorker(long generation) {
    getPrimary()
        .deliverMessage(
            GatewayMessage.newBuilder()
                .setRefusal(Refusal.newBuilder().setPosition(createPosition(generation))));
    return getPrimary().received.stream()
        .filter(WorkerMessage::hasRenew)
        .toList()
        .getLast()
        .getRenew()
        .getPosition()
        .getGeneration();
  }

  private void restartAgent() {
    agent.close();
    loop.advanceMillis(1);
    startAgent();
  }

  private int countRenewalsDuring(long millis) {
    getPrimary().received.clear();
    loop.advanceMillis(millis);
    return getPrimary().listRequestIds().size();
  }

  private Session getPrimary() {
    return gateways.getSession(agent.getPrimaryServerId());
  }

  private void sendAssignment(Assignment.Builder assignment) {
    getPrimary().deliverMessage(GatewayMessage.newBuilder().setAssignment(assignment));
  }

  private static Assignment.Builder createAssignment(long version) {
    return Assignment.newBuilder().setVersion(version);
  }

  private static List<List<String>> listReports(Session session) {
    return session.received.stream()
        .filter(WorkerMessage::hasReports)
        .map(message ->
            message.getReports().getReportsList().stream()
                .map(report -> report.getTaskId() + " " + report.getStopReason())
                .toList())
        .toList();
  }
}
