package dev.tiller.worker.agent;

import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Content;
import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.Refusal;
import dev.tiller.protocol.wire.Standby;
import dev.tiller.protocol.wire.Takeover;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.protocol.wire.TaskLaunches;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.ManualEventLoop;
import dev.tiller.worker.RecordingObserver;
import dev.tiller.worker.agent.InMemoryGateways.Session;
import dev.tiller.worker.driver.TaskSupervisor;
import dev.tiller.worker.simulated.SimulatedRuntime;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An agent with three connections, each of which has its own sequence of assignments. */
final class RedundantDeliveryTest {
  private final InMemoryGateways gateways = new InMemoryGateways();
  private final ManualEventLoop loop = gateways.loop;
  private final RecordingObserver observer = new RecordingObserver();
  private Agent agent;
  private Session primary;
  private Session second;
  private Session third;

  @BeforeEach
  void startAgent() {
    gateways.voterCount = 5;
    gateways.grantPosition = createPosition(1, 10);
    agent =
        gateways.startAgent(
            "w", new TaskSupervisor(loop, new SimulatedRuntime("w", loop, observer)), true);
    loop.advanceMillis(1000);
    primary = gateways.getSession(agent.getPrimaryServerId());
    second = gateways.getSession(agent.listStandbyServerIds().getFirst());
    third = gateways.getSession(agent.listStandbyServerIds().getLast());
  }

  @Test
  void firstCopyOfEachVersionCounts() {
    sendAssignment(second, createAssignment(11, 0).addLaunches(createLaunch(1)));
    sendAssignment(primary, createAssignment(11, 0).addLaunches(createLaunch(1)));
    sendAssignment(primary, createAssignment(12, 11).addStoppingTaskIds(1));
    sendAssignment(third, createAssignment(11, 0).addLaunches(createLaunch(1)));

    assertThat(observer.events).containsExactly("start 1", "stop 1 JOB_STOPPED");
  }

  @Test
  void deltaOnAnOlderBaseRemovesOnlyTheTaskThatCameAndWentSince() {
    sendAssignment(second, createAssignment(11, 0).addLaunches(createLaunch(1)));
    sendAssignment(primary, createAssignment(11, 0).addLaunches(createLaunch(1)));
    sendAssignment(
        primary,
        createAssignment(12, 11).addLaunches(createLaunch(2)).addLaunches(createLaunch(3)));

    sendAssignment(
        second, createAssignment(14, 11).addHealthyTaskIds(3).addLaunches(createLaunch(4)));

    assertThat(observer.events)
        .containsExactly("start 1", "start 2", "start 3", "stop 2 LOST", "start 4");
  }

  @Test
  void lateCopyStillFillsItsConnectionsChunkCache() {
    TaskLaunch.Builder launch = createLaunch(1, "x".repeat(1000));
    PackedSpec packed = PackedSpec.pack(JobSpec.newBuilder().setTask(launch.getTemplate()).build());
    launch
        .setTemplate(packed.spec().getTask())
        .addAllContents(packed.contents().stream().map(Content::getData).toList());
    assertThat(launch.getContentsList()).isNotEmpty();
    sendAssignment(primary, createAssignment(11, 0).addLaunches(launch));
    sendAssignment(second, createAssignment(11, 0).addLaunches(launch));

    sendAssignment(
        second,
        createAssignment(12, 11).addLaunches(launch.setTaskId(2).setSlotIndex(2).clearContents()));

    assertThat(observer.events).containsExactly("start 1", "start 2");
  }

  @Test
  void withheldLaunchIsTakenFromThePrimarysLaterCopyWithoutARequest() {
    sendAssignment(second, createAssignment(11, 0).addWithheldTaskIds(1));
    sendAssignment(primary, createAssignment(11, 0).addLaunches(createLaunch(1)));
    loop.advanceMillis(500);

    assertThat(observer.events).containsExactly("start 1");
    assertThat(gateways.sessions)
        .allMatch(session -> countMessages(session, WorkerMessage::hasLaunchRequest) == 0);
  }

  @Test
  void withheldLaunchOfATaskThatWasStoppedOrRemovedStartsNothing() {
    sendAssignment(primary, createAssignment(11, 0).addAllWithheldTaskIds(List.of(1L, 2L, 3L)));
    sendAssignment(primary, createAssignment(12, 11).addStoppingTaskIds(1).addRemovedTaskIds(2));

    var answer = TaskLaunches.newBuilder();
    List.of(1, 2, 3).forEach(taskId -> answer.addLaunches(createLaunch(taskId)));
    primary.deliverMessage(GatewayMessage.newBuilder().setLaunches(answer));

    assertThat(observer.events).containsExactly("start 3");
  }

  @Test
  void gatewayThatCheckedOnlyAnEarlierPositionMustProveTheCurrentOne() {
    sendAssignment(primary, createAssignment(20, 0).addLaunches(createLaunch(1)));
    assertThat(getLastStandby(second).getPosition()).isEqualTo(createPosition(1, 10));
    Assignment.Builder later =
        createAssignment(30, 0).setPosition(createPosition(2, 30)).addHealthyTaskIds(1);

    // Its term 1 ended before the worker's position, so its history has forked.
    sendAssignment(
        second,
        later.clone().setContainedPosition(createPosition(1, 19)).addLaunches(createLaunch(2)));
    assertThat(getLastStandby(second).getPosition()).isEqualTo(createPosition(1, 20));
    sendAssignment(
        third, later.setContainedPosition(createPosition(1, 20)).addLaunches(createLaunch(3)));

    assertThat(observer.events).containsExactly("start 1", "start 3");
    assertThat(getLastStandby(second).getPosition()).isEqualTo(createPosition(2, 30));
  }

  @Test
  void grantFromAHistoryThatLacksAStandbysAssignmentExtendsNothing() {
    sendAssignment(second, createAssignment(20, 0).addLaunches(createLaunch(1)));

    gateways.grantPosition = createPosition(2, 15);
    gateways.grantDelayNanos = Duration.ofMillis(100).toNanos();
    loop.advanceMillis(20_000);

    assertThat(observer.events).containsExactly("start 1", "stop 1 LEASE_EXPIRED");
  }

  /** Term 1 ended at sequence 19, and term 2 at 29. A higher generation follows a recovery. */
  @ParameterizedTest
  @CsvSource({
    "1, 19, 0, true",
    "2, 29, 0, true",
    "1, 20, 0, false",
    "2, 30, 0, false",
    "9, 15, 0, false",
    "1, 19, 1, false"
  })
  void grantFromAnEarlierTermCountsOnlyIfTheFollowedHistoryContainsIt(
      long termMarkId, long sequence, long currentGeneration, boolean extendsLease) {
    sendAssignment(
        second,
        createAssignment(30, 0)
            .setPosition(createPosition(3, 30).toBuilder().setGeneration(currentGeneration))
            .setContainedPosition(createPosition(1, 19))
            .addIntermediatePositions(createPosition(2, 29))
            .addLaunches(createLaunch(1)));

    gateways.grantPosition = createPosition(termMarkId, sequence);
    gateways.grantDelayNanos = Duration.ofMillis(100).toNanos();
    loop.advanceMillis(20_000);

    assertThat(observer.events).startsWith("start 1").hasSize(extendsLease ? 1 : 2);
  }

  @ParameterizedTest
  @CsvSource({"20, true", "19, false"})
  void gatewayTwoTermsAheadProvesAPositionInTheIntermediateTerm(long termEnd, boolean isAccepted) {
    sendAssignment(
        primary,
        createAssignment(20, 0)
            .setPosition(createPosition(2, 20))
            .setContainedPosition(createPosition(1, 14)));

    sendAssignment(
        second,
        createAssignment(30, 0)
            .setPosition(createPosition(3, 30))
            .setContainedPosition(createPosition(1, 14))
            .addIntermediatePositions(createPosition(2, termEnd))
            .addLaunches(createLaunch(1)));

    assertThat(observer.events).hasSize(isAccepted ? 1 : 0);
  }

  @Test
  void leaseOutlastsElectionsThatAreMoreFrequentThanTheGrantDelay() {
    sendAssignment(primary, createAssignment(11, 0).addLaunches(createLaunch(1)));
    gateways.grantDelayNanos = Duration.ofMillis(100).toNanos();

    // Each grant has the position of the term before the standby's latest assignment.
    for (int term = 2; term < 30; term++) {
      gateways.grantPosition = createPosition(term - 1, term * 10L - 1);
      sendAssignment(
          second,
          createAssignment(term * 10L, 0)
              .setPosition(createPosition(term, term * 10L))
              .setContainedPosition(gateways.grantPosition)
              .addHealthyTaskIds(1));
      loop.advanceMillis(1000);
    }

    assertThat(observer.events).containsExactly("start 1");
  }

  @Test
  void lateReportGoesToBothStandbysAndTheOneThatAnswersBecomesPrimary() {
    gateways.pausedServerIds.addAll(List.of(primary.serverId, second.serverId));
    sendAssignment(third, createAssignment(11, 0).addLaunches(createLaunch(1)));

    loop.advanceMillis(49);
    assertThat(countMessages(third, WorkerMessage::hasReports)).isZero();
    loop.advanceMillis(1);
    assertThat(countMessages(second, WorkerMessage::hasReports)).isOne();
    assertThat(agent.getPrimaryServerId()).isEqualTo(third.serverId);
  }

  @Test
  void uniformlySlowClusterSoonGetsEachReportOnce() {
    gateways.reportDelayNanos = Duration.ofMillis(200).toNanos();
    for (int taskId = 1; taskId <= 20; taskId++) {
      sendAssignment(primary, createAssignment(10 + taskId, 0).addLaunches(createLaunch(taskId)));
      loop.advanceMillis(500);
    }

    assertThat(countMessages(second, WorkerMessage::hasReports)).isEqualTo(2);
    assertThat(agent.getPrimaryServerId()).isEqualTo(primary.serverId);
  }

  @Test
  void latenciesBelowTheMinimumTimeoutDoNotLengthenIt() {
    gateways.reportDelayNanos = Duration.ofMillis(45).toNanos();
    for (int taskId = 1; taskId <= 2; taskId++) {
      sendAssignment(primary, createAssignment(10 + taskId, 0).addLaunches(createLaunch(taskId)));
      loop.advanceMillis(200);
    }
    gateways.pausedServerIds.add(primary.serverId);
    sendAssignment(third, createAssignment(13, 0).addLaunches(createLaunch(3)));

    loop.advanceMillis(49);
    assertThat(countMessages(third, WorkerMessage::hasReports)).isZero();
    loop.advanceMillis(1);
    assertThat(countMessages(third, WorkerMessage::hasReports)).isPositive();
  }

  @Test
  void takeoverDoesNotRestartTheTimeoutOfAReport() {
    gateways.pausedServerIds.addAll(List.of(primary.serverId, second.serverId));
    sendAssignment(third, createAssignment(11, 0).addLaunches(createLaunch(1)));
    loop.advanceMillis(40);

    second.deliverMessage(
        GatewayMessage.newBuilder()
            .setTakeover(Takeover.newBuilder().setPrimaryServerId(primary.serverId)));
    loop.advanceMillis(9);
    assertThat(agent.getPrimaryServerId()).isEqualTo(second.serverId);
    assertThat(countMessages(third, WorkerMessage::hasReports)).isZero();
    loop.advanceMillis(1);

    assertThat(agent.getPrimaryServerId()).isEqualTo(third.serverId);
  }

  @Test
  void lateInputsAreRequestedFromTheStandbys() {
    TaskLaunch.Builder launch = createLaunch(1);
    launch.getTemplateBuilder().addFiles(InlineFile.newBuilder().setPath("a").setTemplate(true));
    sendAssignment(third, createAssignment(11, 0).addLaunches(launch));

    loop.advanceMillis(49);
    assertThat(countMessages(primary, WorkerMessage::hasInputRequest)).isOne();
    assertThat(countMessages(third, WorkerMessage::hasInputRequest)).isZero();
    loop.advanceMillis(1);
    assertThat(countMessages(third, WorkerMessage::hasInputRequest)).isOne();
    third.deliverMessage(
        GatewayMessage.newBuilder().setTaskInputs(TaskInputs.newBuilder().addTaskIds(1)));

    assertThat(observer.events).containsExactly("start 1");
    assertThat(agent.getPrimaryServerId()).isEqualTo(third.serverId);
  }

  /** The primary sends no update if the file returns to what it has sent last. */
  @Test
  void inputsAreRequestedAgainWhileThePrimaryIsBehindTheTasksFiles() {
    TaskLaunch.Builder launch = createLaunch(1);
    launch.getTemplateBuilder().addFiles(InlineFile.newBuilder().setPath("a").setTemplate(true));
    sendAssignment(primary, createAssignment(11, 0).addLaunches(launch));
    sendInputs(primary, 11, "first");
    sendInputs(second, 12, "first");
    loop.advanceMillis(5000);
    assertThat(countMessages(primary, WorkerMessage::hasInputRequest)).isEqualTo(1);

    sendInputs(third, 14, "second");
    loop.advanceMillis(5000);
    assertThat(countMessages(primary, WorkerMessage::hasInputRequest)).isEqualTo(2);

    sendInputs(primary, 13, "first");
    loop.advanceMillis(5000);
    assertThat(countMessages(primary, WorkerMessage::hasInputRequest)).isEqualTo(3);

    sendInputs(primary, 15, "first");
    loop.advanceMillis(3000);
    assertThat(countMessages(primary, WorkerMessage::hasInputRequest)).isEqualTo(3);
  }

  /** A gateway holds a request until its state contains the position, which it never will. */
  @Test
  void launchRequestOfAHistoryThatHasEndedBlocksNoLaterOne() {
    sendAssignment(primary, createAssignment(11, 0).addWithheldTaskIds(1));
    gateways.notServingServerIds.addAll(InMemoryGateways.SERVER_IDS);
    loop.advanceMillis(6000);
    gateways.notServingServerIds.clear();
    HistoryPosition position = createPosition(2, 5).toBuilder().setGeneration(1).build();
    gateways.grantPosition = position;
    assertThat(countMessages(getPrimary(), WorkerMessage::hasLaunchRequest)).isOne();

    getPrimary()
        .deliverMessage(
            GatewayMessage.newBuilder().setRefusal(Refusal.newBuilder().setPosition(position)));
    loop.advanceMillis(1);
    assertThat(agent.hasJoined()).isTrue();
    sendAssignment(
        getPrimary(), createAssignment(5, 0).setPosition(position).addWithheldTaskIds(1));

    assertThat(getPrimary().received.getLast().getLaunchRequest().getPosition())
        .isEqualTo(position);
    var staleAnswer = TaskLaunches.newBuilder().addLaunches(createLaunch(1));
    second.deliverMessage(GatewayMessage.newBuilder().setLaunches(staleAnswer));
    assertThat(observer.events).as("the other history's task 1").isEmpty();
  }

  @Test
  void taskThatWaitsForAGrantDoesNotWaitForTheGrantTimeout() {
    gateways.pausedServerIds.add(primary.serverId);
    loop.advanceMillis(800);
    TaskLaunch.Builder launch = createLaunch(1);
    launch.getTemplateBuilder().setLeaseMs(1500);
    sendAssignment(third, createAssignment(11, 0).addLaunches(launch));
    assertThat(observer.events).isEmpty();

    loop.advanceMillis(50);

    assertThat(observer.events).containsExactly("start 1");
  }

  @Test
  void workerLeavesAGatewayOfAVersionBefore030() {
    gateways.protocolLevel = 0;

    primary.sendStatus();

    assertThat(agent.getPrimaryServerId()).isNotEqualTo(primary.serverId);
  }

  private Session getPrimary() {
    return gateways.getSession(agent.getPrimaryServerId());
  }

  private static void sendInputs(Session session, long sequence, String content) {
    InlineFile.Builder file =
        InlineFile.newBuilder().setPath("a").setOnChange("none").setContent(content);
    session.deliverMessage(
        GatewayMessage.newBuilder()
            .setTaskInputs(
                TaskInputs.newBuilder().addTaskIds(1).setSequence(sequence).addFiles(file)));
  }

  private static HistoryPosition createPosition(long termMarkId, long sequence) {
    return HistoryPosition.newBuilder().setTermMarkId(termMarkId).setSequence(sequence).build();
  }

  private static Assignment.Builder createAssignment(long version, long baseVersion) {
    return Assignment.newBuilder()
        .setVersion(version)
        .setBaseVersion(baseVersion)
        .setPosition(createPosition(1, version));
  }

  private static void sendAssignment(Session session, Assignment.Builder assignment) {
    session.deliverMessage(GatewayMessage.newBuilder().setAssignment(assignment));
  }

  private static Standby getLastStandby(Session session) {
    return session.received.stream()
        .filter(WorkerMessage::hasStandby)
        .toList()
        .getLast()
        .getStandby();
  }

  private static long countMessages(Session session, Predicate<WorkerMessage> condition) {
    return session.received.stream().filter(condition).count();
  }
}
