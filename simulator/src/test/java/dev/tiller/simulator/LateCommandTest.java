package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.AddServer;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.RecordAudit;
import dev.tiller.core.model.RemoveServer;
import dev.tiller.core.model.TransferLeader;
import dev.tiller.protocol.wire.Decision;
import dev.tiller.protocol.wire.Decisions;
import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.context.ServerEnvironment.Component;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No command is decided once it is 4 s old, even if the log has stood still meanwhile. */
class LateCommandTest extends DirectedTest {
  private static final int ADDED_ID = 9;

  private Server leader;
  private Server origin;
  private Server third;

  @BeforeEach
  void startWithAJob() {
    startCluster(3, 3);
    runJob(Jobs.createService("job", 1));
    leader = cluster.findLeader();
    origin = cluster.getFollowers().getFirst();
    third = cluster.getFollowers().getLast();
  }

  /** The term stays, because the origin alone elects no one. */
  private void stopLogFor(long durationNanos) {
    Runnable resumeLeader = faults.pauseServer(leader);
    Runnable resumeThird = faults.pauseServer(third);
    Runnable heal = faults.blockTraffic(List.of(origin.id), List.of(leader.id, third.id));
    cluster.runFor(durationNanos);
    resumeLeader.run();
    resumeThird.run();
    heal.run();
    cluster.runFor(100 * MILLISECOND);
    cluster.runUntil("the leader serves", 2 * SECOND, leader::isServing);
    assertThat(cluster.findLeader()).isEqualTo(leader);
  }

  private Clients.Write sendScale(Server server, int count) {
    Clients.Write write = cluster.clients.createWrite(Jobs.scaleJob("job", count));
    cluster.clients.sendWrite(write, server);
    cluster.runFor(MILLISECOND);
    return write;
  }

  private int getCount() {
    return getJob("job").getSpec().getCount();
  }

  /** The added server does not run, so as a voter it occupies the queue for 10 s. */
  private Command createAddition(int serverId, boolean isVoter) {
    Member.Builder member =
        origin.getMember().toBuilder().setId(serverId).setWorkerPort(serverId).setVoter(isVoter);
    return Command.newBuilder().setAddServer(AddServer.newBuilder().setMember(member)).build();
  }

  private static Command createRemoval() {
    return Command.newBuilder()
        .setRemoveServer(RemoveServer.newBuilder().setServerId(ADDED_ID))
        .build();
  }

  private Code awaitCode(CompletableFuture<CommandResult> answer) {
    cluster.runUntil("the answer", 15 * SECOND, answer::isDone);
    return answer.join().getCode();
  }

  private Code executeOnLeader(Command command) {
    return awaitCode(leader.getNode().submitCommand(command));
  }

  @Test
  void writeThatTimedOutWhileTheLogStoodStillDoesNotOverwriteALaterOne() {
    Runnable deliver = faults.delayCommands(origin);
    sendScale(origin, 2);
    stopLogFor(5200 * MILLISECOND);
    assertThat(cluster.clients.getAnswerCount(Code.OUTCOME_UNKNOWN)).isEqualTo(1);
    executeOn(leader, Jobs.scaleJob("job", 3));

    deliver.run();
    cluster.runFor(SECOND);

    assertThat(getCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"3700, 2", "4200, 1"})
  void ageCountsWhenTheLeaderDecides(long delayMillis, int expectedCount) {
    Runnable resume = leader.getThread(Component.REPLICA).pauseThread();
    // Without the third server, no majority replaces the leader.
    Runnable resumeThird = faults.pauseServer(third);
    sendScale(origin, 2);
    cluster.runFor(SECOND);
    Runnable resumeAll =
        Faults.combineUndos(cluster.servers.stream().map(faults::pauseServer).toList());
    cluster.runFor(delayMillis * MILLISECOND - SECOND);
    Faults.combineUndos(List.of(resume, resumeThird, resumeAll)).run();
    cluster.runFor(3 * SECOND);

    assertThat(getCount()).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"500, true", "1010, false"})
  void commandExpiresWithItsClientsTimeout(long delayMillis, boolean expectedApplied) {
    Runnable deliver = faults.delayCommands(origin);
    Command command =
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("late")).build();
    var _ = origin.getNode().submitCommand(command, 0, SECOND, () -> true);
    cluster.runFor(delayMillis * MILLISECOND);

    deliver.run();
    cluster.runFor(5 * SECOND);

    assertThat(cluster.getState().getNamespaces().findNamespace("late") != null)
        .isEqualTo(expectedApplied);
  }

  /** Records the request as the HTTP API does, and returns the command of each of its attempts. */
  private Command recordRequest(Command command, String action) {
    var answer =
        origin
            .getNode()
            .submitCommand(
                Command.newBuilder()
                    .setRecordAudit(RecordAudit.newBuilder().setReturnsPosition(true))
                    .setAudit(AuditRecord.newBuilder().setAction(action).setSubject("" + ADDED_ID))
                    .build());
    assertThat(awaitCode(answer)).isEqualTo(Code.APPLIED);
    return command.toBuilder().setPosition(answer.join().getPosition()).build();
  }

  private Command recordTransfer(int targetId) {
    return recordRequest(
        Command.newBuilder()
            .setTransferLeader(TransferLeader.newBuilder().setServerId(targetId))
            .build(),
        "transfer_leader");
  }

  private Code executeOnOrigin(Command command) {
    Code code = awaitCode(origin.getNode().submitCommand(command));
    cluster.runFor(SECOND);
    return code;
  }

  @Test
  void repeatedTransferToAnyServerMovesTheLeadershipOnce() {
    Command transfer = recordTransfer(0);
    assertThat(executeOnOrigin(transfer)).isEqualTo(Code.APPLIED);
    Server successor = cluster.findLeader();

    assertThat(executeOnOrigin(transfer)).isEqualTo(Code.APPLIED);

    assertThat(cluster.findLeader()).isEqualTo(successor).isNotEqualTo(leader);
  }

  @Test
  void repeatedTransferDoesNotUndoALaterOne() {
    Command transfer = recordTransfer(third.id);
    assertThat(executeOnOrigin(transfer)).isEqualTo(Code.APPLIED);
    assertThat(executeOnOrigin(transfer)).isEqualTo(Code.UNCHANGED);
    assertThat(executeOnOrigin(recordTransfer(leader.id))).isEqualTo(Code.APPLIED);

    assertThat(executeOnOrigin(transfer)).isEqualTo(Code.PRECONDITION_FAILED);

    assertThat(cluster.findLeader()).isEqualTo(leader);
  }

  @Test
  void repeatedRemovalDoesNotUndoALaterAdditionAlthoughAnotherRemovalWasRequested() {
    Command removal = recordRequest(createRemoval(), "remove_server");
    assertThat(executeOnOrigin(removal)).isEqualTo(Code.UNCHANGED);
    assertThat(executeOnOrigin(recordRequest(createAddition(ADDED_ID, false), "add_server")))
        .isEqualTo(Code.APPLIED);
    Command laterRemoval = recordRequest(createRemoval(), "remove_server");

    assertThat(executeOnOrigin(removal)).isEqualTo(Code.PRECONDITION_FAILED);

    assertThat(executeOnOrigin(laterRemoval)).isEqualTo(Code.APPLIED);
  }

  @Test
  void repeatOnTheNextLeaderReportsTheChangeOfTheFirstAttempt() {
    for (Command change : List.of(createAddition(ADDED_ID, false), createRemoval())) {
      String action = change.hasAddServer() ? "add_server" : "remove_server";
      Command effective = recordRequest(change, action);
      assertThat(executeOnOrigin(effective)).isEqualTo(Code.APPLIED);
      Command redundant = recordRequest(change, action);
      assertThat(executeOnOrigin(recordTransfer(0))).isEqualTo(Code.APPLIED);

      assertThat(executeOnOrigin(effective)).isEqualTo(Code.APPLIED);
      assertThat(executeOnOrigin(redundant)).isEqualTo(Code.UNCHANGED);
    }
  }

  @Test
  void writeThatWaitedAtAPausedServerDoesNotOverwriteALaterOne() {
    Runnable resume = faults.pauseServer(origin);
    sendScale(origin, 2);
    stopLogFor(6 * SECOND);
    executeOn(leader, Jobs.scaleJob("job", 3));

    resume.run();
    cluster.runFor(3 * SECOND);

    assertThat(getCount()).isEqualTo(3);
  }

  @Test
  void copyWithAnOldTimestampIsSentAgainWhileTheClientWaits() {
    Runnable undo =
        faults.changeCommands(
            origin, copy -> copy.setLeaderNanos(copy.getLeaderNanos() - 5 * SECOND));
    Clients.Write write = sendScale(origin, 2);
    cluster.runFor(100 * MILLISECOND);
    assertThat(getCount()).isEqualTo(1);

    undo.run();

    assertThat(awaitResult(write).getCode()).isEqualTo(Code.APPLIED);
  }

  @Test
  void refusalByAFormerLeaderDoesNotEndAMembershipCommand() {
    var requestId = new AtomicLong();
    faults.changeCommands(
        origin,
        copy -> {
          if (copy.getCommand().hasAddServer()) {
            requestId.set(copy.getRequestId());
          }
        });
    var _ = leader.getNode().submitCommand(createAddition(ADDED_ID + 1, true));
    cluster.runFor(10 * MILLISECOND);
    var answer = origin.getNode().submitCommand(createAddition(ADDED_ID, false));
    cluster.runFor(100 * MILLISECOND);
    var refusal =
        Decision.newBuilder()
            .setRequestId(requestId.get())
            .setResult(CommandResult.newBuilder().setCode(Code.CONFLICT));

    origin
        .getNode()
        .onPeerMessage(
            third.id,
            PeerMessage.newBuilder()
                .setDecisions(Decisions.newBuilder().addDecisions(refusal))
                .build());

    assertThat(awaitCode(answer)).isEqualTo(Code.APPLIED);
    assertThat(executeOnLeader(createRemoval())).isEqualTo(Code.APPLIED);
  }

  @Test
  void firstCopyThatReachesANewLeaderIsDecided() {
    leader.crashProcess(true);
    Clients.Write write = sendScale(third, 2);

    cluster.runUntil("the answer", 50 * MILLISECOND, () -> write.result != null);
    leader.start();
  }

  @Test
  void commandsWithoutATimestampAreDecidedUnlessTheirSequenceIsOld() {
    Runnable undo =
        faults.changeCommands(origin, copy -> copy.clearLeaderNanos().clearWaitedNanos());
    assertThat(executeOn(origin, Jobs.scaleJob("job", 2)).getCode()).isEqualTo(Code.APPLIED);
    Runnable deliver = faults.delayCommands(origin);
    sendScale(origin, 3);
    cluster.runFor(5 * SECOND);

    deliver.run();
    cluster.runFor(SECOND);

    assertThat(getCount()).isEqualTo(2);
    undo.run();
  }

  @Test
  void renewalThatWaitedWhileTheLogStoodStillIsNotRecorded() {
    Machine machine =
        cluster.machines.stream()
            .filter(candidate -> candidate.getAgent().getPrimaryServerId() != leader.id)
            .findFirst()
            .orElseThrow();
    if (machine.getAgent().getPrimaryServerId() == third.id) {
      origin = third;
      third = getFollower();
    }
    int workerId = cluster.getState().findWorker(machine.info.getName()).id();
    var isRenewalSent = new AtomicBoolean();
    Runnable deliver =
        faults.delayMessages(
            origin,
            message -> {
              isRenewalSent.compareAndSet(false, renews(message, workerId));
              return isRenewalSent.get() && message.hasCommands();
            });
    cluster.runUntil("its renewal is on the way", 3 * SECOND, isRenewalSent::get);
    Runnable heal = faults.isolateHost(machine.hostId);
    stopLogFor(5 * SECOND);
    long renewalSequence = cluster.getState().getRenewalSequence(workerId);

    deliver.run();
    cluster.runFor(SECOND);

    assertThat(cluster.getState().getRenewalSequence(workerId)).isEqualTo(renewalSequence);
    heal.run();
  }

  private static boolean renews(PeerMessage message, int workerId) {
    return message.getCommands().getCommandsList().stream()
        .map(ForwardedCommand::getCommand)
        .flatMap(command -> command.getWorkerBatch().getRenewalsList().stream())
        .anyMatch(renewal -> renewal.getWorkerId() == workerId);
  }

  /** The origin gives up after 1 s without a quorum, when its copies are not late yet. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalWithAnUnknownOutcomeDoesNotUndoALaterAddition(boolean stopsLog) {
    Runnable deliver = faults.delayCommands(origin);
    CompletableFuture<CommandResult> answer = origin.getNode().submitCommand(createRemoval());
    cluster.runFor(MILLISECOND);
    Runnable heal = faults.isolateHost(origin.hostId);
    if (stopsLog) {
      stopLogFor(6 * SECOND);
    }
    assertThat(awaitCode(answer)).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(executeOnLeader(createAddition(ADDED_ID, false))).isEqualTo(Code.APPLIED);

    deliver.run();
    heal.run();
    cluster.runFor(SECOND);

    assertThat(executeOnLeader(createRemoval())).isEqualTo(Code.APPLIED);
  }

  @ParameterizedTest
  @CsvSource({"waits, APPLIED", "disconnects, UNCHANGED", "loses its server, UNCHANGED"})
  void queuedMembershipCommandRunsOnlyIfItsClientWaits(String client, Code expectedRemovalCode) {
    CompletableFuture<CommandResult> blocker =
        leader.getNode().submitCommand(createAddition(ADDED_ID + 1, true));
    cluster.runFor(10 * MILLISECOND);
    var isWaiting = new AtomicBoolean(true);
    var _ =
        origin
            .getNode()
            .submitCommand(createAddition(ADDED_ID, false), 0, Long.MAX_VALUE, isWaiting::get);
    cluster.runFor(2 * SECOND);

    isWaiting.set(!client.equals("disconnects"));
    if (client.equals("loses its server")) {
      origin.crashProcess(true);
    }

    assertThat(awaitCode(blocker)).isEqualTo(Code.CONFLICT);
    origin.start();
    cluster.runFor(SECOND);
    assertThat(executeOnLeader(createRemoval())).isEqualTo(expectedRemovalCode);
  }
}
