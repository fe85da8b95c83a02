package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.core.controller.commands.CommandConditions;
import dev.tiller.core.leases.Restore;
import dev.tiller.core.leases.UnknownWorkers;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.EnrolWorker;
import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.ReleaseHold;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Histories;
import dev.tiller.core.state.snapshot.Snapshot;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochTest {
  private static final ByteString KEY_HASH = ByteString.copyFromUtf8("key");

  /** Of the unknown worker. It is negative, as half of all incarnations are. */
  private static final long INCARNATION = -2;

  private final ControllerFixture fixture = new ControllerFixture();

  @BeforeEach
  void runTask() {
    recordHistory(fixture, 0);
    fixture.registerWorker("a", 1000, 1);
    fixture.putJob(createSpec("old", 1, 100));
    fixture.reportAssignedChanges();
  }

  private static void recordHistory(ControllerFixture cluster, long epoch) {
    cluster.controller.recordHistory(epoch, 60_000);
    cluster.runUntilSettled();
  }

  private static CommandResult releaseHold(ControllerFixture cluster) {
    return cluster.decideCommand(
        Command.newBuilder().setReleaseHold(ReleaseHold.getDefaultInstance()));
  }

  /** N323. */
  @Test
  void holdIsNotReleasedWhileAWorkerIsReadyOnlyInTheEarlierEpoch() {
    recordHistory(fixture, 1);
    assertThat(releaseHold(fixture).getMessage()).contains("worker=a");

    fixture.registerWorker("a", 1000, 1);
    assertThat(releaseHold(fixture).getCode()).isEqualTo(CommandResult.Code.APPLIED);
  }

  private void reportUnknownWorker() {
    recordHistory(fixture, 1);
    fixture.registerWorker("a", 1000, 1);
    fixture.decideCommand(
        Command.newBuilder()
            .setRecordIncident(
                UnknownWorkers.createIncident(fixture.getState(), "b", KEY_HASH, INCARNATION, 0)));
    assertThat(UnknownWorkers.createIncident(fixture.getState(), "b", KEY_HASH, INCARNATION, 0))
        .isNull();
    assertThat(releaseHold(fixture).getMessage()).contains("worker=b");
  }

  private void enrolWorker(ByteString keyHash) {
    fixture.decideCommand(
        Command.newBuilder()
            .setEnrolWorker(EnrolWorker.newBuilder().setName("b").setKeyHash(keyHash)));
  }

  private void revokeWorker() {
    Command.Builder revocation = Command.newBuilder();
    revocation.getRevokeWorkerBuilder().setName("b");
    fixture.decideCommand(revocation);
  }

  /** N323. */
  @Test
  void holdIsNotReleasedUntilAnUnknownWorkerHasEnrolledAndRenewed() {
    assertThat(UnknownWorkers.createIncident(fixture.getState(), "b", KEY_HASH, INCARNATION, 0))
        .isNull();
    reportUnknownWorker();
    // An agent enrols again with a new key.
    enrolWorker(ByteString.copyFromUtf8("next"));
    assertThat(releaseHold(fixture).getMessage()).contains("worker=b");

    fixture.registerWorker("b", 1000, INCARNATION);
    assertThat(releaseHold(fixture).getCode()).isEqualTo(CommandResult.Code.APPLIED);
  }

  /** N411. Its agent may have stopped without its tasks. */
  @Test
  void holdIsNotReleasedUntilASilentUnknownWorkerIsDeclaredOff() {
    JobSpec.Builder spec = createSpec("long", 0, 100);
    spec.getTaskBuilder().setLeaseMs(300_000);
    fixture.putJob(spec);
    reportUnknownWorker();
    fixture.advanceBy(299_000);
    Command.Builder removal = Command.newBuilder();
    removal.getRemoveWorkerBuilder().setName("b");
    fixture.decideCommand(removal);
    assertThat(releaseHold(fixture).getMessage()).contains("worker=b");

    removal.getRemoveWorkerBuilder().setForce(true);
    assertThat(fixture.decideCommand(removal).getCode()).isEqualTo(CommandResult.Code.APPLIED);
    assertThat(releaseHold(fixture).getCode()).isEqualTo(CommandResult.Code.APPLIED);
  }

  /** N412. */
  @Test
  void workerWithAKnownNameAndAnotherKeyIsUnknown() {
    enrolWorker(ByteString.copyFromUtf8("earlier"));
    fixture.registerWorker("b", 1000, 1);
    reportUnknownWorker();

    assertThat(releaseHold(fixture).getMessage()).contains("worker=b has connected");
  }

  /** N481. */
  @Test
  void forcedRemovalOfAMemberDoesNotDeclareItsUnknownSuccessorOff() {
    enrolWorker(ByteString.copyFromUtf8("earlier"));
    reportUnknownWorker();
    Command.Builder removal = Command.newBuilder();
    removal.getRemoveWorkerBuilder().setName("b").setForce(true);
    assertThat(fixture.decideCommand(removal).getCode()).isEqualTo(CommandResult.Code.APPLIED);
    assertThat(fixture.getState().findWorker("b")).isNull();
    assertThat(releaseHold(fixture).getMessage()).contains("worker=b has connected");

    assertThat(fixture.decideCommand(removal).getCode()).isEqualTo(CommandResult.Code.APPLIED);
    assertThat(releaseHold(fixture).getCode()).isEqualTo(CommandResult.Code.APPLIED);
  }

  /** N482. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renewalWithTheEarlierKeyDoesNotResolveAnUnknownWorker(boolean renewsBeforeReport) {
    enrolWorker(ByteString.copyFromUtf8("earlier"));
    recordHistory(fixture, 1);
    if (renewsBeforeReport) {
      fixture.registerWorker("b", 1000, 1);
      assertThat(UnknownWorkers.createIncident(fixture.getState(), "b", KEY_HASH, INCARNATION, 0))
          .isNotNull();
    }
    reportUnknownWorker();
    fixture.registerWorker("b", 1000, 1);
    assertThat(releaseHold(fixture).getMessage()).contains("worker=b has connected");

    revokeWorker();
    enrolWorker(ByteString.copyFromUtf8("next"));
    assertThat(releaseHold(fixture).getMessage()).contains("worker=b has connected");

    fixture.registerWorker("b", 1000, INCARNATION);
    assertThat(releaseHold(fixture).getCode()).isEqualTo(CommandResult.Code.APPLIED);
  }

  /** N482. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void enrolmentOfAnotherMachineDoesNotResolveAnUnknownWorker(boolean isEarlierMember) {
    if (isEarlierMember) {
      enrolWorker(ByteString.copyFromUtf8("earlier"));
      fixture.registerWorker("b", 1000, 1);
    }
    reportUnknownWorker();
    revokeWorker();
    enrolWorker(ByteString.copyFromUtf8("next"));
    fixture.registerWorker("b", 1000, 1);

    assertThat(releaseHold(fixture).getMessage()).contains("worker=b has connected");
  }

  /** N502. */
  @Test
  void rejoinedWorkerStaysKnownAfterItDisconnects() {
    enrolWorker(ByteString.copyFromUtf8("earlier"));
    reportUnknownWorker();
    revokeWorker();
    enrolWorker(ByteString.copyFromUtf8("next"));
    fixture.registerWorker("b", 1000, INCARNATION);
    WorkerBatch.Builder batch = WorkerBatch.newBuilder();
    batch
        .addDisconnectionsBuilder()
        .setWorkerId(fixture.getState().findWorker("b").id())
        .setIncarnation(INCARNATION);
    fixture.decideBatch(batch);
    assertThat(fixture.getState().findWorker("b").status()).isEqualTo(Worker.Status.DISCONNECTED);

    assertThat(releaseHold(fixture).getCode()).isEqualTo(CommandResult.Code.APPLIED);
  }

  /** N502. */
  @Test
  void rejoinedWorkerStaysKnownWithANewSupervisor() {
    reportUnknownWorker();
    enrolWorker(ByteString.copyFromUtf8("next"));
    fixture.registerWorker("b", 1000, INCARNATION);
    fixture.registerWorker("b", 1000, 3);

    assertThat(releaseHold(fixture).getCode()).isEqualTo(CommandResult.Code.APPLIED);
  }

  /** N482. The earlier machine has renewed in this epoch, and the unknown one has rebooted. */
  @Test
  void renewalWithTheSuccessorOfItsKeyResolvesAnUnknownWorker() {
    enrolWorker(ByteString.copyFromUtf8("earlier"));
    reportUnknownWorker();
    fixture.registerWorker("b", 1000, 1);
    revokeWorker();
    Command.Builder enrolment = Command.newBuilder();
    enrolment
        .getEnrolWorkerBuilder()
        .setName("b")
        .setKeyHash(ByteString.copyFromUtf8("next"))
        .setPreviousKeyHash(KEY_HASH);
    fixture.decideCommand(enrolment);
    assertThat(releaseHold(fixture).getMessage()).contains("worker=b has connected");

    fixture.registerWorker("b", 1000, 3);
    assertThat(releaseHold(fixture).getCode()).isEqualTo(CommandResult.Code.APPLIED);
  }

  /** N482. */
  @Test
  void forcedRemovalDeclaresOneOfTwoUnknownMachinesOff() {
    reportUnknownWorker();
    // The first machine has rebooted, and the second has another key.
    for (ByteString keyHash : List.of(KEY_HASH, ByteString.copyFromUtf8("other"))) {
      fixture.decideCommand(
          Command.newBuilder()
              .setRecordIncident(
                  UnknownWorkers.createIncident(
                      fixture.getState(), "b", keyHash, keyHash.size(), 0)));
    }
    Command.Builder removal = Command.newBuilder();
    removal.getRemoveWorkerBuilder().setName("b").setForce(true);
    fixture.decideCommand(removal);
    assertThat(releaseHold(fixture).getMessage()).contains("worker=b has connected");

    fixture.decideCommand(removal);
    assertThat(releaseHold(fixture).getCode()).isEqualTo(CommandResult.Code.APPLIED);
  }

  private ControllerFixture restoreBackup() {
    var backup = new Snapshot(fixture.getState(), 1);
    return new ControllerFixture(
        Restore.prepareSnapshot(backup, ControllerFixture.MEMBERS, List.of(), 60_000, 1).state());
  }

  private static void enrolWithSameKey(ControllerFixture cluster, String workerName) {
    cluster.decideCommand(
        Command.newBuilder()
            .setEnrolWorker(EnrolWorker.newBuilder().setName(workerName).setKeyHash(KEY_HASH)));
  }

  private static void announceWorker(ControllerFixture cluster, String workerName) {
    cluster.decideCommand(
        Command.newBuilder()
            .setRecordIncident(
                UnknownWorkers.createIncident(cluster.getState(), workerName, KEY_HASH, 0, 0)));
  }

  /** N1693. An agent enrols, and connects only once the old cluster's tasks have exited. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "absent-from-backup"})
  void holdIsNotReleasedBetweenTheEnrolmentOfAWorkerAndItsRenewal(String workerName) {
    ControllerFixture restored = restoreBackup();
    enrolWithSameKey(restored, workerName);
    assertThat(releaseHold(restored).getMessage()).contains("worker=" + workerName);

    restored.registerWorker(workerName, 1000, 7);
    assertThat(releaseHold(restored).getCode()).isEqualTo(CommandResult.Code.APPLIED);
  }

  /** N1692. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "absent-from-backup"})
  void announcedWorkerRejoinsWithItsKeyAndANewSupervisor(String workerName) {
    ControllerFixture restored = restoreBackup();
    announceWorker(restored, workerName);
    assertThat(releaseHold(restored).getMessage()).contains("worker=" + workerName);

    enrolWithSameKey(restored, workerName);
    restored.registerWorker(workerName, 1000, 7);
    assertThat(releaseHold(restored).getCode()).isEqualTo(CommandResult.Code.APPLIED);
  }

  /** N1692. A restored record has no key, so it stands for no second machine. */
  @Test
  void oneForcedRemovalDeclaresAnAnnouncedWorkerOfTheBackupOff() {
    ControllerFixture restored = restoreBackup();
    announceWorker(restored, "a");
    Command.Builder removal = Command.newBuilder();
    removal.getRemoveWorkerBuilder().setName("a").setForce(true);
    restored.decideCommand(removal);

    assertThat(releaseHold(restored).getCode()).isEqualTo(CommandResult.Code.APPLIED);
  }

  /** N2032. Each server checks an announcement against a state without those in flight. */
  @Test
  void concurrentAnnouncementsAreRecordedOnceAndWithinTheLimit() {
    ControllerFixture restored = restoreBackup();
    ClusterState localState = restored.getState();
    for (int number = 0; number < 200; number++) {
      restored.decideCommand(
          Command.newBuilder()
              .setRecordIncident(
                  UnknownWorkers.createIncident(localState, "w" + number / 2, KEY_HASH, 0, 0)));
    }

    assertThat(restored.getState().getIncidents())
        .extracting(Incident::getSubject)
        .doesNotHaveDuplicates()
        .hasSize(64);
  }

  /** N325. */
  @Test
  void entityTagOfAnEarlierEpochMatchesNothing() {
    Command.Builder command = Command.newBuilder();
    command.getPutJobBuilder().setSpec(createSpec("old", 1, 100));
    var tag =
        command
            .getPreconditionBuilder()
            .setJobName("old")
            .getIfMatchBuilder()
            .addRunVersionsBuilder()
            .setVersion(1);
    tag.setRunId(
        CommandConditions.computeTagId(fixture.getState(), fixture.getJob("old").record()));
    recordHistory(fixture, 1);
    assertThat(fixture.decideCommand(command).getCode())
        .isEqualTo(CommandResult.Code.PRECONDITION_FAILED);

    tag.setRunId(
        CommandConditions.computeTagId(fixture.getState(), fixture.getJob("old").record()));
    assertThat(fixture.decideCommand(command).getCode()).isEqualTo(CommandResult.Code.UNCHANGED);
  }

  @Test
  void newEpochKeepsRunningTasksAndHoldsNewOnesUntilItIsReleased() {
    var survivor = new ControllerFixture(fixture.getState());
    fixture.putJob(createSpec("new", 1, 100));
    Task lostTask = fixture.getTasks("new").getFirst();

    recordHistory(survivor, 1);
    assertThat(survivor.getState().findWorker("a").assignmentVersion())
        .isGreaterThan(fixture.getState().getSequence());
    survivor.putJob(createSpec("new", 1, 100));
    assertThat(survivor.getTasks("old")).isEqualTo(fixture.getTasks("old"));
    assertThat(survivor.getTasks("new")).isEmpty();

    survivor.registerWorker("a", 1000, 1);
    releaseHold(survivor);
    survivor.advanceBy(1_000);
    assertThat(survivor.getTasks("new").getFirst().getId()).isGreaterThan(lostTask.getId());
  }

  @Test
  void reportAboutAnIdOfTheLostEntriesNeitherStartsNorCompletesTheTaskOnRecord() {
    fixture.putJob(createSpec("batch", 1, 100).setType(JobType.BATCH));
    Task task = fixture.getTasks("batch").getFirst();
    recordHistory(fixture, 1);

    fixture.reportTask(task, StopReason.NONE);
    assertThat(fixture.getTasks("batch")).containsExactly(task);
    fixture.reportTask(task, StopReason.COMPLETED);

    assertThat(fixture.getTasks("batch")).isEmpty();
    assertThat(fixture.getJob("batch").record().getFinishedAtMs()).isZero();
  }

  @Test
  void holdBlocksOnlyTheJobsThatLackATask() {
    recordHistory(fixture, 1);
    fixture.putJob(createSpec("new", 1, 100));
    fixture.putJob(createSpec("system", 0, 100).setType(JobType.SYSTEM));
    assertThat(fixture.getJob("old").record().getBlockedReason()).isEmpty();
    assertThat(fixture.getJob("new").record().getBlockedReason()).contains("release-hold");
    assertThat(fixture.getJob("system").record().getBlockedReason()).contains("release-hold");

    fixture.registerWorker("a", 1000, 1);
    releaseHold(fixture);
    fixture.advanceBy(1_000);
    assertThat(fixture.getState().getJobs())
        .allMatch(job -> job.record().getBlockedReason().isEmpty());
  }

  /** The worker has room for three of the jobs. Job 7 has the highest priority. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobsStartInTheOrderOfTheirRanksAfterAHold(boolean changesLeader) {
    recordHistory(fixture, 1);
    for (int number = 0; number < 10; number++) {
      fixture.putJob(createSpec("job" + number, 1, 300).setPriority(number == 7 ? 50 : 40));
    }

    fixture.registerWorker("a", 1000, 1);
    fixture.controller.decideCommand(
        Command.newBuilder().setReleaseHold(ReleaseHold.getDefaultInstance()).build(),
        1,
        fixture.getState().getSequence());
    if (changesLeader) {
      fixture.applyOpenEntry();
      fixture.startTerm();
    }
    fixture.advanceBy(1_000);

    assertThat(fixture.findTasks(_ -> true)).hasSize(4).noneMatch(Slots::isStopping);
    assertThat(Stream.of("job7", "job0", "job1").flatMap(name -> fixture.getTasks(name).stream()))
        .extracting(Task::getId)
        .hasSize(3)
        .isSorted();
    assertThat(fixture.getJob("job9").record().getBlockedReason()).contains("cpu");
  }

  @Test
  void holdCoversALeaseThatExceedsALoweredMaxLease() {
    JobSpec.Builder spec = createSpec("long", 1, 100);
    spec.getTaskBuilder().setLeaseMs(200_000);
    fixture.putJob(spec);

    recordHistory(fixture, 1);

    assertThat(fixture.getState().getClusterInfo().getHoldMs()).isEqualTo(200_000);
  }

  @Test
  void holdIsNotShortenedByALeaderWithASmallerMaxLease() {
    fixture.changeLeader();

    fixture.controller.recordHistory(1, 20_000);
    fixture.runUntilSettled();

    assertThat(fixture.getState().getClusterInfo().getHoldMs()).isEqualTo(60_000);
  }

  @Test
  void historyContainsItsOwnPastButNotThatOfAFork() {
    ClusterState image = fixture.getState();
    fixture.putJob(createSpec("new", 1, 100));
    fixture.reportAssignedChanges();
    // The fork below writes a few entries before its first term mark.
    for (int entryCount = 0; entryCount < 20; entryCount++) {
      fixture.advanceBy(1);
    }
    HistoryPosition position = Histories.getPosition(fixture.getState());
    assertThat(Histories.containsPosition(image, position)).isFalse();

    var fork = new ControllerFixture(image);
    fork.changeLeader();
    recordHistory(fork, 0);
    while (fork.getState().getSequence() <= position.getSequence()) {
      fork.advanceBy(1);
    }
    assertThat(Histories.containsPosition(fork.getState(), position)).isFalse();

    for (int termCount = 0; termCount < 2 * Histories.MAX_TERM_MARK_COUNT; termCount++) {
      fixture.changeLeader();
      recordHistory(fixture, 0);
      assertThat(Histories.containsPosition(fixture.getState(), position)).isTrue();
    }
  }
}
