package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.leases.Restore;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.RemoveWorker;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.snapshot.Snapshot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseExpiryTest {
  private static final long EXPIRY_MILLIS = Leases.getExpiryMillis(Leases.DEFAULT_LEASE_MILLIS);

  private ControllerFixture fixture = new ControllerFixture();
  private Task task;

  @BeforeEach
  void runTask() {
    fixture.registerWorker("a", 1000, 1);
    fixture.putJob(createSpec("job", 1, 100));
    fixture.reportAssignedChanges();
    task = fixture.getTasks("job").getFirst();
  }

  private void attestElapsedTime(int serverCount, long sequence, long elapsedMillis) {
    fixture.attestations =
        IntStream.rangeClosed(1, serverCount)
            .mapToObj(id ->
                Attestation.newBuilder()
                    .setServerId(id)
                    .setSequence(sequence)
                    .setElapsedMs(elapsedMillis)
                    .build())
            .toList();
    fixture.advanceBy(1_000);
  }

  /** N324. */
  @Test
  void silentWorkerIsDisconnectedWithoutAGatewaysReport() {
    long sequence = fixture.getState().getSequence();
    long silenceMillis = Leases.getExpiryMillis(Leases.MIN_LEASE_MILLIS);
    attestElapsedTime(1, sequence, silenceMillis);
    attestElapsedTime(2, sequence, silenceMillis - 1);
    assertThat(fixture.getState().findWorker(0).status()).isEqualTo(Worker.Status.READY);

    attestElapsedTime(2, sequence, silenceMillis);
    assertThat(fixture.getState().findWorker(0).status()).isEqualTo(Worker.Status.DISCONNECTED);
    assertThat(fixture.findTasks(_ -> true)).containsExactly(task);
  }

  /** N575. After the lease of 5 s, the end of the task disconnects the worker. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedRenewalDoesNotMarkASilentWorkerReady(boolean losesTask) {
    if (losesTask) {
      JobSpec.Builder spec = createSpec("short", 1, 100);
      spec.getTaskBuilder().setLeaseMs(Leases.MIN_LEASE_MILLIS);
      fixture.putJob(spec);
    }
    long sequence = fixture.getState().getSequence();
    if (losesTask) {
      fixture.changeLeader();
    }
    attestElapsedTime(2, sequence, Leases.getExpiryMillis(Leases.MIN_LEASE_MILLIS));
    assertThat(fixture.getState().findWorker(0).status()).isEqualTo(Worker.Status.DISCONNECTED);

    WorkerBatch.Builder batch = WorkerBatch.newBuilder();
    batch.addRenewalsBuilder().setIncarnation(1).setObservedSequence(sequence);
    fixture.decideBatch(batch);
    assertThat(fixture.getState().findWorker(0).status()).isEqualTo(Worker.Status.DISCONNECTED);

    batch.getRenewalsBuilder(0).setObservedSequence(fixture.getState().getSequence());
    fixture.decideBatch(batch);
    assertThat(fixture.getState().findWorker(0).status()).isEqualTo(Worker.Status.READY);
  }

  @Test
  void silenceBeforeTheLeadersTermDisconnectsNoWorker() {
    long sequence = fixture.getState().getSequence();
    fixture.changeLeader();
    attestElapsedTime(2, sequence, Leases.getExpiryMillis(Leases.MIN_LEASE_MILLIS));

    assertThat(fixture.getState().findWorker(0).status()).isEqualTo(Worker.Status.READY);
  }

  @Test
  void taskIsLostOnlyWithAMajorityForTheWholeLeaseSinceTheLastRenewal() {
    long renewalSequence = fixture.getState().getRenewalSequence(task);
    attestElapsedTime(1, renewalSequence, EXPIRY_MILLIS);
    attestElapsedTime(3, renewalSequence, EXPIRY_MILLIS - 1);
    attestElapsedTime(3, renewalSequence - 1, EXPIRY_MILLIS);
    assertThat(fixture.getTasks("job")).containsExactly(task);

    attestElapsedTime(2, renewalSequence, EXPIRY_MILLIS);

    assertThat(fixture.getJob("job").slots().get(0).getLastEnd().getReason())
        .isEqualTo(StopReason.LOST);
    assertThat(fixture.getState().findWorker("a").status()).isEqualTo(Worker.Status.DOWN);
  }

  /** N580. */
  @ParameterizedTest
  @CsvSource({"true, false, 0", "false, false, 1", "true, true, 1"})
  void lostBatchTaskRunsAgainUnlessItsCompletionIsRecorded(
      boolean isCompleted, boolean isUpdated, int expectedTaskCount) {
    fixture.registerWorker("a", 1000, 1);
    JobSpec.Builder spec = createSpec("batch", 1, 100).setType(JobType.BATCH);
    fixture.putJob(spec);
    fixture.reportAssignedChanges();
    TaskReport.Builder report =
        TaskReport.newBuilder()
            .setTaskId(fixture.getTasks("batch").getFirst().getId())
            .setReportNumber(2)
            .setCompleted(isCompleted);
    fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addReports(
                WorkerReports.newBuilder()
                    .setSession(WorkerSession.newBuilder().setIncarnation(1))
                    .addReports(report)));
    // The task keeps its slot while its sidecars may run.
    assertThat(fixture.getTasks("batch")).hasSize(1);
    if (isUpdated) {
      spec.getTaskBuilder().addCommand("--changed");
      fixture.putJob(spec);
    }

    attestElapsedTime(2, fixture.getState().getSequence(), 2 * EXPIRY_MILLIS);
    fixture.attestations = List.of();
    fixture.registerWorker("b", 1000, 1);

    assertThat(fixture.getTasks("batch"))
        .hasSize(expectedTaskCount)
        .allMatch(successor -> successor.getWorkerId() == 1);
  }

  /** N2000. */
  @Test
  void lostTasksDoNotExhaustTheStateBudget() {
    fixture.putJob(createSpec("many", 50, 1));
    fixture.reportAssignedChanges();
    fixture.controller.recordStateBudget(StateBudget.getChargeBytes(fixture.getState()) + 2_000);
    fixture.advanceBy(1);

    attestElapsedTime(2, fixture.getState().getSequence(), EXPIRY_MILLIS);

    assertThat(fixture.findTasks(_ -> true)).isEmpty();
    assertThat(fixture.getState().findWorker("a").worker().getLostTasksList()).isNotEmpty();
    assertThat(StateBudget.isExhausted(fixture.getState())).isFalse();
  }

  @Test
  void downWorkerKeepsItsFirstLostTasksUntilItReturns() {
    fixture.putJob(createSpec("many", 150, 1));
    fixture.reportAssignedChanges();

    attestElapsedTime(2, fixture.getState().getSequence(), EXPIRY_MILLIS);

    assertThat(fixture.getState().findWorker("a").worker().getLostTasksList())
        .hasSize(100)
        .doesNotHaveDuplicates()
        .allMatch(lost -> lost.getEnd().getReason() == StopReason.LOST);
    fixture.registerWorker("a", 1000, 2);
    assertThat(fixture.getState().findWorker("a").worker().getLostTasksList()).isEmpty();
  }

  /** Returns the leader's work for {@code scanCount} scans. */
  private long runScans(int scanCount) {
    long startWork = fixture.proposed.getWork();
    for (int scan = 0; scan < scanCount; scan++) {
      fixture.advanceBy(250);
    }
    return fixture.proposed.getWork() - startWork;
  }

  @Test
  void mostScansSkipTheTasksOfASilentWorker() {
    fixture.registerWorker("large", 32_000, 32_000, 2);
    fixture.advanceBy(2_000);
    fixture.putJob(createSpec("many", 10_000, 1));
    long idleWork = runScans(40);
    long sequence = fixture.getState().getSequence();
    long startWork = fixture.proposed.getWork();
    attestElapsedTime(3, sequence, Leases.MIN_LEASE_MILLIS);
    long firstScanWork = fixture.proposed.getWork() - startWork;

    assertThat(firstScanWork).isGreaterThan(10_000);
    assertThat(runScans(40) - idleWork).isLessThan(6 * firstScanWork);
  }

  @Test
  void skippedWorkerLosesItsTaskInTheFirstScanAfterTheLease() {
    long renewalSequence = fixture.getState().getRenewalSequence(task);
    fixture.advanceBy(2_000);
    attestElapsedTime(3, renewalSequence, Leases.MIN_LEASE_MILLIS);
    runScans(2);
    assertThat(fixture.getTasks("job")).containsExactly(task);

    fixture.attestations =
        fixture.attestations.stream()
            .map(attestation -> attestation.toBuilder().setElapsedMs(EXPIRY_MILLIS).build())
            .toList();
    runScans(1);

    assertThat(fixture.getTasks("job")).isEmpty();
  }

  @Test
  void skippedWorkerLosesATaskWithAShorterLeaseThatWasPlacedSinceItsLastVisit() {
    long sequence = fixture.getState().getSequence();
    attestElapsedTime(3, sequence, Leases.MIN_LEASE_MILLIS);
    JobSpec.Builder spec = createSpec("short", 1, 100);
    spec.getTaskBuilder().setLeaseMs(Leases.MIN_LEASE_MILLIS);
    fixture.putJob(spec);
    runScans(2);
    assertThat(fixture.getTasks("short")).hasSize(1);

    attestElapsedTime(
        3, fixture.getState().getSequence(), Leases.getExpiryMillis(Leases.MIN_LEASE_MILLIS));

    assertThat(fixture.getTasks("short")).isEmpty();
    assertThat(fixture.getTasks("job")).containsExactly(task);
  }

  @Test
  void lossOfAWorkerWithVeryManyTasksFitsInEntries() {
    fixture.registerWorker("large", 32_000, 32_000, 2);
    fixture.advanceBy(2_000);
    fixture.putJob(createSpec("j".repeat(128), 24_000, 1));
    assertThat(fixture.findTasks(_ -> true)).hasSize(24_001);

    for (int scanCount = 0; scanCount < 30; scanCount++) {
      attestElapsedTime(3, fixture.getState().getSequence(), EXPIRY_MILLIS);
    }

    assertThat(fixture.findTasks(_ -> true)).isEmpty();
  }

  @Test
  void supersededIncarnationRunsOutItsLeaseAndCannotDisplaceTheNewOne() {
    long renewalSequence = fixture.getState().getRenewalSequence(task);
    fixture.registerWorker("a", 1000, 2);
    fixture.registerWorker("a", 1000, 1);
    fixture.registerWorker("a", 1000, 1);
    assertThat(fixture.getTasks("job")).containsExactly(task);
    assertThat(fixture.getState().getIncidents())
        .extracting(Incident::getKind)
        .containsExactly(Incident.Kind.DUPLICATE_WORKER);

    attestElapsedTime(2, renewalSequence, EXPIRY_MILLIS);

    assertThat(fixture.getTasks("job")).extracting(Task::getIncarnation).containsExactly(2L);
  }

  @Test
  void restartOfAWorkerThatWasScannedBeforeIsNoticed() {
    long renewalSequence = fixture.getState().getRenewalSequence(task);
    attestElapsedTime(0, renewalSequence, EXPIRY_MILLIS);
    fixture.registerWorker("a", 1000, 2);
    attestElapsedTime(0, renewalSequence, EXPIRY_MILLIS);
    assertThat(fixture.getTasks("job")).containsExactly(task);

    attestElapsedTime(2, renewalSequence, EXPIRY_MILLIS);
    assertThat(fixture.getTasks("job")).extracting(Task::getIncarnation).containsExactly(2L);
  }

  @Test
  void taskWithALongLeaseOutlastsItsWorkerUntilThatIsDeclaredOff() {
    fixture.registerWorker("large", 32_000, 32_000, 2);
    JobSpec.Builder spec = createSpec("long", 300, 100);
    spec.getTaskBuilder().setLeaseMs(3_600_000);
    fixture.putJob(spec);
    Command.Builder removal =
        Command.newBuilder()
            .setRemoveWorker(RemoveWorker.newBuilder().setName("large").setForce(true));
    assertThat(fixture.decideCommand(removal).getMessage()).contains("still renews");
    attestElapsedTime(3, fixture.getState().getSequence(), Leases.getExpiryMillis(3_599_000));
    attestElapsedTime(3, fixture.getState().getSequence(), Leases.getExpiryMillis(3_599_000));
    assertThat(fixture.getState().findWorker("large").status()).isEqualTo(Worker.Status.DOWN);
    assertThat(fixture.getTasks("long")).hasSize(300);
    assertThat(fixture.controller.getRequestedElapsedMillis().getLast())
        .isBetween(Leases.getExpiryMillis(3_600_000), Leases.getExpiryMillis(3_636_000));

    fixture.decideCommand(removal);
    attestElapsedTime(0, 0, 0);

    assertThat(fixture.getState().findWorker("large")).isNull();
    assertThat(fixture.getTasks("long").size()).isLessThanOrEqualTo(10);
  }

  @Test
  void restoreWaitsOutTheLongestLeaseAndNeverReusesATaskId() {
    Snapshot restored =
        Restore.prepareSnapshot(
            new Snapshot(fixture.getState(), 9),
            ControllerFixture.MEMBERS,
            List.of(),
            60_000,
            1_000);
    fixture = new ControllerFixture(restored.state());
    fixture.registerWorker("a", 1000, 1);
    attestElapsedTime(3, restored.state().getSequence(), EXPIRY_MILLIS);
    assertThat(fixture.getTasks("job")).isEmpty();

    // A worker of version 0.2.0 whose clock is slewed by -10% needs 66.7 s for 60 s.
    attestElapsedTime(3, restored.state().getSequence(), Leases.getExpiryMillis(66_666));
    assertThat(fixture.getTasks("job")).isEmpty();

    attestElapsedTime(2, restored.state().getSequence(), Leases.getExpiryMillis(66_667));

    assertThat(fixture.getTasks("job").getFirst().getId()).isGreaterThan(1L << 32);
  }
}
