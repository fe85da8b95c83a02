package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.OperationCounter.assertCostIgnoresScale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.DeleteNamespace;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.model.WorkerSession;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Work that accumulates must be divided among several steps. */
@ExtendWith(OperationCounter.class)
class StepBoundTest {
  @Test
  void creationOfATokenDeletesABoundedCountOfExpiredTokens() {
    var fixture = new ControllerFixture();
    long expiresAtMs = fixture.proposed.getWallMillis() + 1_000;
    for (int index = 0; index < 600; index++) {
      putToken(fixture, "old" + index, expiresAtMs);
    }
    fixture.advanceBy(1_000);

    putToken(fixture, "first", 0);
    assertThat(fixture.getState().getTokens()).hasSize(600 - 256 + 1);

    putToken(fixture, "second", 0);
    putToken(fixture, "third", 0);
    assertThat(fixture.getState().getTokens())
        .extracting(Token::getName)
        .containsExactlyInAnyOrder("first", "second", "third");
  }

  @Test
  void changesOfWorkersDoNotAccumulateWhileEntriesAreFull() {
    assertCostIgnoresScale(scale -> {
      var fixture = new ControllerFixture();
      for (int entryIndex = 0; entryIndex < scale; entryIndex++) {
        fillEntryWithRegistrations(fixture);
        // Further rounds on the full entry complete the steps that only queue jobs.
        IntStream.range(0, 10).forEach(_ -> fixture.controller.scheduleJobs());
        fixture.applyOpenEntry();
      }
      return fixture.controller::scheduleJobs;
    });
  }

  @Test
  void roundPlacesFewTasksWhoseWorkersMustBeMatchedAgainstManyClaims() {
    var fleet = new Fleet();
    fleet.addWorkers(1_000, 1_000, "dc1");
    for (int index = 0; index < 16; index++) {
      JobSpec.Builder agent = createSpec("agent" + index, 0, 1).setType(JobType.SYSTEM);
      IntStream.range(0, 1_000)
          .forEach(number -> agent.getPlacementBuilder().addDatacenters("dc" + number));
      fleet.submitJob(agent);
    }
    fleet.submitJob(createSpec("web", 64, 600));

    int placedCount = 0;
    for (int round = 0; round < 1_000 && placedCount < 64; round++) {
      fleet.fixture.runRound();
      int taskCount = fleet.fixture.getTasks("web").size();
      assertThat(taskCount - placedCount).as("tasks placed in round=%d", round).isLessThan(32);
      placedCount = taskCount;
    }
    assertThat(placedCount).isEqualTo(64);
  }

  /** Submits large jobs with a constraint, which stall because no worker reports a start. */
  private static void submitClaimingJobs(Fleet fleet, int jobCount, IntFunction<String> rackOfJob) {
    fleet.fixture.controller.limitBulkOrders(1);
    for (int index = 0; index < jobCount; index++) {
      JobSpec.Builder spec = createSpec("large" + index, 5_000, 1_000);
      spec.getPlacementBuilder()
          .addConstraints(
              Constraint.newBuilder()
                  .setAttribute("meta.rack")
                  .setOperator(Constraint.Operator.NOT_EQUAL)
                  .addValues(rackOfJob.apply(index)));
      fleet.submitJob(spec);
    }
    fleet.fixture.runUntilSettled();
  }

  @Test
  void changedWorkersAreNotMatchedAgainstClaimsUntilASurveyNeedsThem() {
    assertCostIgnoresScale(scale -> {
      var fleet = new Fleet();
      fleet.addWorkers(300, 1_000, "dc1");
      submitClaimingJobs(fleet, 2 * scale, index -> "r" + index);
      // The refusal of this job completes every survey.
      fleet.fixture.putJob(createSpec("refused", 1, 1_000));
      fleet.fixture.stopJob("refused", true);
      return () -> {
        for (int workerId = 0; workerId < 300; workerId++) {
          fleet.submitRegistration(fleet.getWorker(workerId).info().toBuilder().setMemoryMib(99));
        }
        fleet.fixture.runUntilSettled();
      };
    });
  }

  @Test
  void roundThatRefusesAPlanIgnoresTheNumberOfClaims() {
    long fewClaimsCount = countOperationsOfCostliestRefusal(6);

    assertThat(countOperationsOfCostliestRefusal(60)).isLessThan(fewClaimsCount * 3 / 2);
  }

  private static long countOperationsOfCostliestRefusal(int claimCount) {
    var fleet = new Fleet();
    fleet.addWorkers(300, 1_000, "dc1");
    submitClaimingJobs(fleet, claimCount, _ -> "none");
    // The refusal of this job completes every survey.
    fleet.fixture.putJob(createSpec("first", 1, 1_000));
    fleet.submitJob(createSpec("refused", 64, 1_000));
    long maxCount = 0;
    for (int round = 0; round < 10; round++) {
      maxCount = Math.max(maxCount, OperationCounter.countOperations(fleet.fixture::runRound));
    }
    assertThat(fleet.fixture.getTasks("refused")).isEmpty();
    return maxCount;
  }

  @Test
  void idleRoundDoesNotSearchTheRefusalsOfUnchangedClaims() {
    int claimCount = 60;
    var fleet = new Fleet();
    fleet.addWorkers(300, 1_000, "dc1");
    submitClaimingJobs(fleet, claimCount, _ -> "none");
    long countWithoutRefusals = OperationCounter.countOperations(fleet.fixture::runRound);
    fleet.fixture.putJob(createSpec("refused", 1, 1_000));

    long count = OperationCounter.countOperations(fleet.fixture::runRound);

    assertThat(fleet.fixture.getTasks("refused")).isEmpty();
    assertThat((count - countWithoutRefusals) / claimCount)
        .as("operations per claim")
        .isLessThan(20);
  }

  @Test
  void smallChangesIgnoreTheFlowsWhoseBulkWorkWaits() {
    assertCostIgnoresScale(scale -> {
      var fleet = new Fleet();
      fleet.addWorkers(10, 1_000, "dc1");
      fleet.fixture.controller.limitBulkOrders(1);
      for (int index = 0; index < 64 * scale; index++) {
        Command.Builder command = Command.newBuilder();
        command.getPutJobBuilder().setSpec(createSpec("large" + index, 600, 1).setPriority(10));
        command.getAuditBuilder().setTokenName("token" + index);
        fleet.fixture.decideCommand(command);
      }
      return () -> fleet.fixture.putJob(createSpec("small", 1, 1));
    });
  }

  @Test
  void leaseScansIgnoreTheUnchangedTasksOfASilentWorker() {
    assertCostIgnoresScale(scale -> {
      Fleet fleet = createFleetWithOneWorker(2_000 * scale);
      fleet.runJob(createSpec("changing", 20, 1));
      startLeaseScan(fleet.fixture, Leases.getExpiryMillis(Leases.MIN_LEASE_MILLIS));
      fleet.fixture.runUntilSettled();
      return () -> {
        for (int count = 19; count > 0; count--) {
          fleet.scaleJob("changing", count);
          fleet.fixture.advanceBy(250);
        }
      };
    });
  }

  @Test
  void leaseStepIgnoresTheTaskCountOfASilentWorker() {
    assertCostIgnoresScale(scale -> {
      Fleet fleet = createFleetWithOneWorker(2_000 * scale);
      startLeaseScan(fleet.fixture, Leases.getExpiryMillis(Leases.MIN_LEASE_MILLIS));
      return fleet.fixture.controller::scheduleJobs;
    });
  }

  @Test
  void leaseStepIgnoresTheTaskCountOfARestartedWorker() {
    assertCostIgnoresScale(scale -> {
      var fleet = new Fleet();
      fleet.fixture.registerWorker("w0", 100_000, 100_000, 2);
      fleet.fixture.registerWorker("w0", 100_000, 100_000, 1);
      fleet.runJob(createSpec("web", 2_000 * scale, 1));
      fleet.fixture.advanceClock(1_000);
      return fleet.fixture.controller::scheduleJobs;
    });
  }

  @Test
  void roundIgnoresTheTaskCountOfADisconnectedWorker() {
    assertCostIgnoresScale(scale -> {
      Fleet fleet = createFleetWithOneWorker(2_000 * scale);
      var session = WorkerSession.newBuilder().setWorkerId(0).setIncarnation(1);
      fleet.submitCommand(
          Command.newBuilder().setWorkerBatch(WorkerBatch.newBuilder().addDisconnections(session)));
      return fleet.fixture.controller::scheduleJobs;
    });
  }

  @Test
  void oneLeaseScanEndsEveryTaskOfALargeWorker() {
    Fleet fleet = createFleetWithOneWorker(3_000);

    startLeaseScan(fleet.fixture, Leases.getExpiryMillis(Leases.DEFAULT_LEASE_MILLIS));
    fleet.fixture.runUntilSettled();

    assertThat(fleet.getWorker(0).getSlotCount()).isZero();
  }

  @Test
  void deletionAndCreationOfANamespaceIgnoreItsPurgedJobs() {
    assertCostIgnoresScale(scale -> {
      var fleet = new Fleet();
      fleet.addWorkers(10, 100_000, "dc1");
      var put = Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("team"));
      fleet.submitCommand(put);
      List<String> names = IntStream.range(0, 100 * scale).mapToObj(id -> "team/j" + id).toList();
      names.forEach(name -> fleet.submitJob(createSpec(name, 1, 1)));
      fleet.reportUntilSettled();
      // The workers report no exit, so the records remain.
      purgeJobs(fleet, names);
      return () -> {
        deleteNamespace(fleet.fixture, "team");
        assertThat(fleet.fixture.decideCommand(put).getCreated()).isTrue();
      };
    });
  }

  @Test
  void refusedDeletionOfANamespaceReadsABoundedCountOfVolumeOwners() {
    assertCostIgnoresScale(scale -> {
      var fleet = new Fleet();
      fleet.addWorkers(10, 100_000, "dc1");
      fleet.submitCommand(
          Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("team")));
      List<String> names = IntStream.range(0, 300 * scale).mapToObj(id -> "team/j" + id).toList();
      names.forEach(name -> fleet.submitJob(createSpecWithVolume(name, 1)));
      fleet.reportUntilSettled();
      purgeJobs(fleet, names);
      var deletion =
          Command.newBuilder().setDeleteNamespace(DeleteNamespace.newBuilder().setName("team"));
      return () ->
          assertThat(fleet.fixture.decideCommand(deletion).getMessage())
              .contains("more than 257 volumes");
    });
  }

  @Test
  void deletionOfANamespaceIgnoresTheTokensThatNameIt() {
    assertCostIgnoresScale(scale -> {
      var fleet = new Fleet();
      fleet.submitCommand(
          Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("team")));
      for (int index = 0; index < 300 * scale; index++) {
        var token = Token.newBuilder().setName("t" + index).setHash("h" + index);
        fleet.submitCommand(
            Command.newBuilder().setPutToken(token.addNamespaces("team").addNamespaces("other")));
      }
      fleet.fixture.runUntilSettled();
      return () -> {
        deleteNamespace(fleet.fixture, "team");
        fleet.fixture.controller.scheduleJobs();
      };
    });
  }

  @Test
  void placementStepRestartsABoundedCountOfSlotsOnTheirOwnWorkers() {
    var fleet = new Fleet();
    fleet.addWorkers(20, 100_000, "dc1");
    JobSpec.Builder spec = createSpecWithVolume("db", 1_500);
    spec.getRestartBuilder().setDelayMs(1_000).setMaxDelayMs(1_000);
    fleet.runJob(spec);
    fleet.reportEnds(fleet.fixture.getTasks("db"), StopReason.FAILED);
    // The plan for the new slot arrives when the restart delays of the others are over.
    fleet.fixture.plannerIds = List.of(2);
    fleet.scaleJob("db", 1_501);
    fleet.fixture.plannerIds = List.of(ControllerFixture.LOCAL_PLANNER_ID);
    assertThat(fleet.fixture.getTasks("db")).isEmpty();
    fleet.fixture.advanceClock(2_000);
    fleet.fixture.controller.abandonEvaluations(2);

    for (boolean moreWork = true; moreWork; ) {
      long lastTaskId = fleet.fixture.getState().getLastTaskId();
      moreWork = fleet.fixture.runRound();
      assertThat(fleet.fixture.getState().getLastTaskId() - lastTaskId).isLessThan(500);
    }
    assertThat(fleet.fixture.getTasks("db")).hasSize(1_501);
  }

  @Test
  void firstVolumeOfAWorkerIgnoresTheOtherSlotsOfItsSystemJob() {
    assertCostIgnoresScale(scale -> {
      var fleet = new Fleet();
      fleet.addWorkers(1_000 * scale, 1_000, "dc1");
      fleet.runJob(createSpecWithVolume("agent", 0).setType(JobType.SYSTEM));
      return () -> {
        fleet.fixture.registerWorker("new", 1_000, 1);
        assertThat(fleet.fixture.getTasks("agent")).hasSize(1_000 * scale + 1);
      };
    });
  }

  private static JobSpec.Builder createSpecWithVolume(String name, int count) {
    JobSpec.Builder spec = createSpec(name, count, 1);
    spec.getTaskBuilder().addVolumes(VolumeMount.newBuilder().setName("data").setPath("data"));
    return spec;
  }

  private static void purgeJobs(Fleet fleet, List<String> names) {
    for (String name : names) {
      fleet.submitCommand(
          Command.newBuilder().setStopJob(StopJob.newBuilder().setName(name).setPurge(true)));
    }
    fleet.fixture.runUntilSettled();
  }

  private static Fleet createFleetWithOneWorker(int taskCount) {
    var fleet = new Fleet();
    fleet.addWorkers(1, 100_000, "dc1");
    fleet.runJob(createSpec("web", taskCount, 1));
    return fleet;
  }

  /** Every server attests that no worker has renewed for {@code elapsedMillis}. */
  private static void startLeaseScan(ControllerFixture fixture, long elapsedMillis) {
    var attestation =
        Attestation.newBuilder()
            .setSequence(fixture.getState().getSequence())
            .setElapsedMs(elapsedMillis);
    fixture.attestations =
        IntStream.rangeClosed(1, 3).mapToObj(id -> attestation.setServerId(id).build()).toList();
    fixture.advanceClock(1_000);
  }

  private static void deleteNamespace(ControllerFixture fixture, String name) {
    Command command =
        Command.newBuilder().setDeleteNamespace(DeleteNamespace.newBuilder().setName(name)).build();
    assertThat(
            fixture
                .controller
                .decideCommand(command, 1, fixture.getState().getSequence())
                .getCode())
        .isEqualTo(Code.APPLIED);
  }

  private static void putToken(ControllerFixture fixture, String name, long expiresAtMs) {
    var token = Token.newBuilder().setName(name).setHash(name);
    fixture.decideCommand(Command.newBuilder().setPutToken(token.setExpiresAtMs(expiresAtMs)));
  }

  private static void fillEntryWithRegistrations(ControllerFixture fixture) {
    while (!fixture.proposed.isEntryFull()) {
      var info =
          WorkerInfo.newBuilder()
              .setName("w" + fixture.proposed.getState().getWorkers().size())
              .setDatacenter("d".repeat(2_000));
      var batch =
          WorkerBatch.newBuilder()
              .addRegistrations(Registration.newBuilder().setInfo(info).setIncarnation(1));
      int previousBytes = fixture.proposed.getEntryBytes();
      fixture.controller.decideCommand(
          Command.newBuilder().setWorkerBatch(batch).build(), 1, fixture.getState().getSequence());
      assertThat(fixture.proposed.getEntryBytes()).isGreaterThan(previousBytes);
    }
  }
}
