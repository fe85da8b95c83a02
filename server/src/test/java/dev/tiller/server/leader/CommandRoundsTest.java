package dev.tiller.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.core.controller.Controller;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.placement.search.InlinePlanners;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.server.admission.QueuedCommand;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How flows share the leader, measured in rounds. Each round has its own entry. */
class CommandRoundsTest {
  private static final long MILLISECOND = 1_000_000;

  private final ProposedState proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
  private final ControllerCounters counters = new ControllerCounters(_ -> {});
  private final Map<Long, Code> codesById = new LinkedHashMap<>();
  private final Map<Long, ForwardedCommand> messagesById = new LinkedHashMap<>();
  private Controller controller;
  private CommandRounds rounds;
  private long nowNanos;
  private long lastId;
  private long uncommittedSequence = Long.MAX_VALUE;
  private boolean haveFollowersApplied = true;

  @BeforeEach
  void startLeader() {
    proposed.setTime(0, 1);
    var planners = new InlinePlanners(proposed, new Random(1));
    controller = new Controller(proposed, planners, new Random(1), counters);
    configureController(controller);
    planners.setPlanReceiver(controller::addPlan);
    controller.recordClusterInfo(
        List.of(Member.newBuilder().setId(1).setVoter(true).build()), FeatureLevels.SUPPORTED);
    rounds =
        new CommandRounds(
            proposed,
            controller,
            new LatenessCheck(),
            counters.shares,
            (queued, result) -> codesById.put(queued.message().getRequestId(), result.getCode()));
    var workers = WorkerBatch.newBuilder();
    for (int index = 0; index < 100; index++) {
      var info = WorkerInfo.newBuilder().setName("w" + index).setCpuMillis(1 << 20);
      workers.addRegistrations(
          Registration.newBuilder().setInfo(info.setMemoryMib(1 << 20)).setIncarnation(1));
    }
    controller.decideCommand(Command.newBuilder().setWorkerBatch(workers).build(), 1, 0);
    putNamespace("heavy", 1);
    putNamespace("light", 1);
    runRound(0);
    // With the first round of a test, this measures a latency of 0 in two intervals.
    runRound(0);
  }

  void configureController(Controller created) {}

  private void putNamespace(String name, int weight) {
    var namespace = Namespace.newBuilder().setName(name).setWeight(weight);
    controller.decideCommand(Command.newBuilder().setPutNamespace(namespace).build(), 1, 0);
  }

  private static Command.Builder createCommand(String namespace) {
    return Command.newBuilder()
        .setAudit(AuditRecord.newBuilder().setNamespace(namespace).setTokenName("ci"));
  }

  private static Command.Builder createPut(String namespace, String name, int taskCount) {
    var task =
        TaskTemplate.newBuilder()
            .addCommand("run")
            .setLeaseMs(20_000)
            .setResources(Resources.newBuilder().setCpuMillis(1).setMemoryMib(1));
    var spec = JobSpec.newBuilder().setName(namespace + "/" + name).setCount(taskCount);
    return createCommand(namespace).setPutJob(PutJob.newBuilder().setSpec(spec.setTask(task)));
  }

  private static IdempotencyKey createKey(long id) {
    return IdempotencyKey.newBuilder().setLow(id).build();
  }

  /** Returns the request id, which is also the command's key unless it has one. */
  private long submitCommand(Command.Builder command) {
    long id = ++lastId;
    if (!command.hasIdempotencyKey()) {
      command.setIdempotencyKey(createKey(id));
    }
    messagesById.put(
        id, ForwardedCommand.newBuilder().setRequestId(id).setCommand(command).build());
    resendCommand(id);
    return id;
  }

  private List<Long> submitCommands(int count, IntFunction<Command.Builder> factory) {
    List<Long> ids = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      ids.add(submitCommand(factory.apply(index)));
    }
    return ids;
  }

  private List<Long> submitJobs(String namespace, int jobCount, int taskCount) {
    return submitCommands(jobCount, index -> createPut(namespace, "job" + index, taskCount));
  }

  private long submitSuccessor(String namespace, long predecessorId) {
    return submitCommand(
        createPut(namespace, "ordered", 1).setPredecessorKey(createKey(predecessorId)));
  }

  private void resendCommand(long id) {
    rounds.addCommand(new QueuedCommand(1, messagesById.get(id), nowNanos));
  }

  private void runRound(long elapsedMillis) {
    nowNanos += elapsedMillis * MILLISECOND;
    proposed.setTime(nowNanos, 1 + nowNanos / MILLISECOND);
    rounds.runRound(
        Math.min(proposed.getSequence(), uncommittedSequence), _ -> haveFollowersApplied);
    rounds.recordProposal();
    proposed.sealEntry();
  }

  private int countRoundsUntil(long roundMillis, BooleanSupplier condition) {
    int roundCount = 0;
    while (!condition.getAsBoolean()) {
      assertThat(++roundCount).isLessThan(5_000);
      runRound(roundMillis);
    }
    return roundCount;
  }

  private Code awaitCode(long id, long roundMillis) {
    countRoundsUntil(roundMillis, () -> codesById.containsKey(id));
    return codesById.get(id);
  }

  private long countCodes(List<Long> ids, Code code) {
    return ids.stream().filter(id -> codesById.get(id) == code).count();
  }

  private ShareMeters.Meter getMeter(Resource resource, String namespace) {
    return counters.shares.getMeter(resource, new Flow(namespace, "ci"));
  }

  private double getUsedNanos(String namespace) {
    return getMeter(Resource.COMMANDS, namespace).usedNanos.doubleValue()
        + getMeter(Resource.SCHEDULING, namespace).usedNanos.doubleValue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 10_000})
  void lightFlowsJobStartsInTwoRoundsWhateverTheHeavyFlowsBacklog(int backlogCount) {
    List<Long> heavyIds = submitJobs("heavy", backlogCount, 20);
    countRoundsUntil(0, () -> codesById.size() > 200);

    submitJobs("light", 1, 1);
    runRound(0);
    runRound(0);

    assertThat(proposed.getState().findJob("light/job0").slots().size()).isEqualTo(1);
    assertThat(codesById).doesNotContainKey(heavyIds.getLast());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 20})
  void namespacesShareCommandsAndTheirLaterWorkByWeight(int weight) {
    putNamespace("light", weight);
    submitJobs("heavy", 3_000, 30);
    submitCommand(createPut("heavy", "large", 20_000));
    List<Long> lightIds = submitJobs("light", 6_000, 1);

    countRoundsUntil(0, () -> codesById.containsKey(lightIds.get(5_000)));

    assertThat(getUsedNanos("light") / getUsedNanos("heavy")).isBetween(0.8 * weight, 1.2 * weight);
  }

  private List<Long> submitLargeSecrets() {
    return submitCommands(100, index -> createLargeSecret("heavy", index));
  }

  private Command.Builder createLargeSecret(String namespace, int index) {
    return createCommand(namespace)
        .setPutSecret(
            Secret.newBuilder()
                .setName(namespace + "/key")
                .setCiphertext(ByteString.copyFrom(new byte[60_000 + index])));
  }

  @Test
  void flowPaysForItsBytes() {
    List<Long> heavyIds = submitLargeSecrets();
    List<Long> lightIds = submitJobs("light", 200, 0);

    awaitCode(lightIds.getLast(), 0);

    assertThat(countCodes(heavyIds, Code.APPLIED)).isBetween(1L, 20L);
  }

  @Test
  void largeCommandsLeaveRoomInTheLogForScheduling() {
    submitLargeSecrets();
    submitJobs("light", 1, 1);

    for (int index = 0; index < 4; index++) {
      runRound(0);
    }

    assertThat(proposed.getState().findJob("light/job0").slots().size()).isEqualTo(1);
  }

  @Test
  void largeCommandsAreDecidedSinglyUntilOneHasCommittedQuickly() {
    uncommittedSequence = 0;
    List<Long> heavyIds = submitLargeSecrets();

    awaitCode(submitJobs("light", 2_000, 0).getLast(), 0);

    assertThat(countCodes(heavyIds, Code.APPLIED)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"10, 5", "80, 3", "150, 1"})
  void largeCommandsInFlightAreExpectedToCommitWithin250Milliseconds(
      long commitMillis, long expectedCount) {
    awaitCode(submitCommand(createLargeSecret("heavy", 100)), 0);
    runRound(commitMillis);
    uncommittedSequence = 0;
    List<Long> heavyIds = submitLargeSecrets();

    awaitCode(submitJobs("light", 2_000, 0).getLast(), 0);

    assertThat(countCodes(heavyIds, Code.APPLIED)).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"10, true", "400, false"})
  void largeCommandWaitsForThatOfAnotherFlowOnlyAfterASlowCommit(
      long commitMillis, boolean isDecided) {
    awaitCode(submitCommand(createLargeSecret("heavy", 100)), 0);
    runRound(commitMillis);
    uncommittedSequence = 0;
    submitLargeSecrets();
    awaitCode(submitJobs("light", 1, 0).getLast(), 0);
    for (int index = 0; index < 10; index++) {
      runRound(0);
    }

    long lightId = submitCommand(createLargeSecret("light", 0));
    runRound(0);
    assertThat(codesById.containsKey(lightId)).isEqualTo(isDecided);

    uncommittedSequence = Long.MAX_VALUE;
    assertThat(awaitCode(lightId, 400)).isEqualTo(Code.APPLIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterASlowCommitTheNextLargeCommandWaitsForTheFollowersOrTwiceAsLong(boolean isApplied) {
    haveFollowersApplied = false;
    List<Long> heavyIds = submitLargeSecrets();
    runRound(0);
    runRound(400);
    runRound(799);
    assertThat(countCodes(heavyIds, Code.APPLIED)).isOne();

    haveFollowersApplied = isApplied;
    runRound(isApplied ? 0 : 1);

    assertThat(countCodes(heavyIds, Code.APPLIED)).isEqualTo(2);
  }

  @Test
  void largeCommandsThatCommitTogetherWaitForTheFollowersOnce() {
    awaitCode(submitCommand(createLargeSecret("heavy", 100)), 0);
    runRound(0);
    uncommittedSequence = 0;
    List<Long> heavyIds = submitLargeSecrets();
    countRoundsUntil(0, () -> countCodes(heavyIds, Code.APPLIED) == 5);
    uncommittedSequence = Long.MAX_VALUE;
    haveFollowersApplied = false;

    runRound(200);
    runRound(400);

    assertThat(countCodes(heavyIds, Code.APPLIED)).isGreaterThan(5);
  }

  @Test
  void largeCommandsWaitForALatencyProbeAndSmallOnesDoNot() {
    List<Long> heavyIds = submitLargeSecrets();
    runRound(0);
    uncommittedSequence = proposed.getSequence();
    runRound(2_000);
    assertThat(rounds.needsLatencyProbe()).isTrue();
    assertThat(awaitCode(submitJobs("light", 1, 0).getLast(), 0)).isEqualTo(Code.APPLIED);
    assertThat(countCodes(heavyIds, Code.APPLIED)).isOne();

    uncommittedSequence = Long.MAX_VALUE;
    runRound(1);

    assertThat(rounds.needsLatencyProbe()).isFalse();
    assertThat(countCodes(heavyIds, Code.APPLIED)).isEqualTo(2);
  }

  @Test
  void largeCommandsWaitForTheLogAndSmallOnesDoNot() {
    awaitCode(submitLargeSecrets().getLast(), 0);
    runRound(0);
    uncommittedSequence = 0;
    List<Long> heavyIds = submitLargeSecrets();
    List<Long> lightIds = submitJobs("light", 2_000, 0);

    awaitCode(lightIds.getLast(), 0);
    assertThat(countCodes(heavyIds, Code.APPLIED)).isEqualTo(5);

    uncommittedSequence = Long.MAX_VALUE;
    assertThat(awaitCode(heavyIds.getLast(), 0)).isEqualTo(Code.APPLIED);
  }

  @Test
  void jobsOfAFlowTakeTurns() {
    submitCommands(1_000, index -> createPut("heavy", "hot", index % 2));
    long otherId = submitCommand(createPut("heavy", "other", 1));

    runRound(0);

    assertThat(List.copyOf(codesById.keySet()).indexOf(otherId)).isEqualTo(16);
  }

  @Test
  void fullQueueRefusesOnlyTheFlowThatFilledIt() {
    List<Long> heavyIds = submitJobs("heavy", 16_384, 0);
    List<Long> lightIds = submitJobs("light", 100, 0);

    awaitCode(lightIds.getLast(), 0);

    assertThat(countCodes(lightIds, Code.APPLIED)).isEqualTo(100);
    assertThat(countCodes(heavyIds, Code.OVERLOADED)).isEqualTo(100);
    assertThat(getMeter(Resource.COMMANDS, "heavy").refusedCount.sum()).isEqualTo(100);
  }

  @Test
  void longWaitRefusesACommandItsSuccessorsAndItsLaterCopies() {
    long refusedId = submitJobs("heavy", 10_000, 1).getLast();
    long successorId = submitSuccessor("heavy", refusedId);
    for (int index = 0; index < 39; index++) {
      submitCommand(createPut("light", "job" + index, 1));
      runRound(50);
    }
    assertThat(codesById).doesNotContainValue(Code.OVERLOADED);

    runRound(50);
    assertThat(codesById.remove(refusedId)).isEqualTo(Code.OVERLOADED);
    assertThat(getMeter(Resource.COMMANDS, "light").refusedCount.sum()).isZero();
    assertThat(codesById.get(successorId)).isEqualTo(Code.OVERLOADED);
    assertThat(awaitCode(submitSuccessor("heavy", successorId), 1)).isEqualTo(Code.OVERLOADED);
    resendCommand(refusedId);
    assertThat(awaitCode(refusedId, 1)).isEqualTo(Code.OVERLOADED);
    assertThat(proposed.getState().findJob("heavy/job9999")).isNull();

    // The client repeats both with their keys.
    long repeatedId = submitCommand(messagesById.get(successorId).getCommand().toBuilder());
    submitCommand(messagesById.get(refusedId).getCommand().toBuilder());
    assertThat(awaitCode(repeatedId, 1)).isEqualTo(Code.APPLIED);
  }

  @Test
  void copyOfADecidedCommandIsNeverRefused() {
    long id = submitCommand(createPut("heavy", "decided", 1));
    awaitCode(id, 0);
    codesById.clear();
    submitJobs("heavy", 16_384, 0);

    resendCommand(id);
    runRound(0);

    assertThat(codesById.get(id)).isEqualTo(Code.APPLIED);
  }

  @Test
  void stallOfTheLeaderRefusesNothing() {
    List<Long> ids = submitJobs("light", 500, 1);

    runRound(2_200);
    awaitCode(ids.getLast(), 1);

    assertThat(countCodes(ids, Code.APPLIED)).isEqualTo(500);
  }

  @Test
  void successorsWaitForAQueuedPredecessorWithoutTheShortLimit() {
    long predecessorId = 2_003;
    long firstId = submitSuccessor("heavy", predecessorId);
    long secondId = submitSuccessor("heavy", firstId);
    submitCommands(2_000, index -> createPut("heavy", "hot", index % 2));
    assertThat(submitCommand(createPut("heavy", "hot", 1))).isEqualTo(predecessorId);

    runRound(0);
    runRound(700);
    runRound(700);
    assertThat(codesById).doesNotContainKeys(predecessorId, firstId, secondId);

    assertThat(awaitCode(secondId, 0)).isEqualTo(Code.UNCHANGED);
    assertThat(codesById.get(firstId)).isEqualTo(Code.APPLIED);
  }

  @Test
  void absentPredecessorAndACycleFailAfterHalfASecond() {
    List<Long> ids =
        List.of(
            submitSuccessor("light", 99),
            submitSuccessor("light", 1),
            submitSuccessor("light", 4),
            submitSuccessor("light", 3));

    runRound(0);
    runRound(499);
    assertThat(codesById).isEmpty();
    runRound(1);

    assertThat(countCodes(ids, Code.PREDECESSOR_UNKNOWN)).isEqualTo(4);
  }

  @Test
  void copyFromAnotherServerIsAnsweredWithTheFirst() {
    long firstId = submitCommands(1_000, index -> createPut("heavy", "hot", index % 2)).getFirst();
    long copyId = submitCommand(messagesById.get(firstId).getCommand().toBuilder());

    runRound(0);

    assertThat(codesById.keySet()).startsWith(firstId, copyId);
  }

  @Test
  void resentCommandKeepsItsPositionAndAnAbandonedOneIsSkipped() {
    submitJobs("light", 3, 1);
    nowNanos += 2_000 * MILLISECOND;
    resendCommand(3);
    resendCommand(1);

    runRound(1_000);

    assertThat(codesById.keySet()).containsExactly(1L, 3L);
  }
}
