package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.controller.queue.StepListener;
import dev.tiller.core.controller.queue.Steps;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.RepairJob;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.core.state.scrub.JobDamage;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The largest decisions stay within the log's limit, which the fixture checks for each entry. */
class EntrySizeTest {
  private static final String LONG_NAME = "j".repeat(128);
  private static final int DAMAGED_SLOT_COUNT = 50_000;

  private ControllerFixture fixture = new ControllerFixture();

  @Test
  void simultaneousLossOfLargeWorkersIsSplit() {
    runTasks(LONG_NAME, 16, 2_000);

    for (int scanCount = 0; scanCount < 3; scanCount++) {
      fixture.attestations = IntStream.rangeClosed(1, 3).mapToObj(this::attestExpiry).toList();
      fixture.advanceBy(1_000);
    }

    assertThat(fixture.findTasks(_ -> true)).isEmpty();
    assertThat(fixture.getState().getIncidents()).isEmpty();
  }

  @Test
  void duplicateTasksOfALargeJobAreStoppedInSeveralRepairs() {
    runTasks("job", 500, DAMAGED_SLOT_COUNT / 500);
    damageSlots(slot -> {
      Task.Builder copy =
          slot.getTask().toBuilder().setId(slot.getTask().getId() + DAMAGED_SLOT_COUNT);
      return slot.toBuilder().addPredecessors(slot.getTask()).setTask(copy).build();
    });

    for (int passCount = 0; passCount < 10; passCount++) {
      requestRepair();
    }

    assertThat(fixture.findTasks(Slots::isStopping)).hasSize(DAMAGED_SLOT_COUNT);
    assertJobIsIntact();
  }

  @Test
  void olderDuplicateIsStoppedWhenTheNewerOneExitsBeforeTheRepair() {
    runTasks("job", 1, 1);
    fixture.reportAssignedChanges();
    damageSlots(slot ->
        slot.toBuilder()
            .addPredecessors(slot.getTask())
            .setTask(slot.getTask().toBuilder().setId(slot.getTask().getId() + 1))
            .build());

    fixture.putJob(createSpec("job", 0, 1));
    fixture.reportAssignedChanges();

    assertThat(fixture.findTasks(_ -> true)).hasSize(1).allMatch(Slots::isStopping);
  }

  @Test
  void unreachableTasksOfALargeJobAreDroppedInSeveralSubmissions() {
    runTasks("job", 500, DAMAGED_SLOT_COUNT / 500);
    TaskEnd failure =
        TaskEnd.newBuilder().setReason(StopReason.FAILED).setDetail("m".repeat(100)).build();
    damageSlots(slot ->
        slot.toBuilder()
            .setTask(slot.getTask().toBuilder().setIncarnation(99))
            .setLastEnd(failure)
            .build());

    for (int submissionCount = 0; submissionCount < 3; submissionCount++) {
      requestRepair();
      assertThat(fixture.getJob("job").record().getQuarantineReason()).contains("missing");
      assertThat(fixture.putJob(createSpec("job", 10, 1)).getCode()).isEqualTo(Code.APPLIED);
    }

    assertThat(fixture.getTasks("job")).hasSize(10);
    assertJobIsIntact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void preemptionThatExceedsAnEntryIsSplit(boolean changesLeader) {
    // The API's longest name would need 24,000 victims, which take 15 s to place on one worker.
    runTasks(LONG_NAME.repeat(12), 1, 3_010);
    Command.Builder command = Command.newBuilder();
    command.getPutJobBuilder().setSpec(createSpec("urgent", 1, 3_000).setPriority(90));
    fixture.controller.decideCommand(command.build(), 1, fixture.proposed.getSequence());
    boolean moreWork = true;
    while (moreWork && !(changesLeader && fixture.getState().findWorker(0).hasHold())) {
      moreWork = fixture.runRound();
    }
    fixture.changeLeader();

    int victimCount = endStoppingTasks();
    if (changesLeader) {
      assertThat(victimCount).isLessThan(3_000);
      fixture.advanceBy(10_000);
      victimCount += endStoppingTasks();
    }
    assertThat(fixture.getState().getIncidents()).isEmpty();
    assertThat(victimCount).isEqualTo(3_000);
    assertThat(fixture.getTasks("urgent")).hasSize(1);
  }

  @Test
  void decisionThatExceedsAnEntryIsRolledBack() {
    String failure =
        new Steps(fixture.proposed, StepListener.NONE)
            .tryDecision(() ->
                fixture.proposed.recordIncident(
                    Incident.Kind.PRIMARY_REPAIRED, "", "x".repeat(4 << 20)));

    assertThat(failure).contains("decisionBytes=");
    assertThat(fixture.proposed.hasTransactions()).isFalse();
  }

  /** Returns how many there were. They must all be on worker 0. */
  private int endStoppingTasks() {
    WorkerReports.Builder reports = WorkerReports.newBuilder();
    reports.getSessionBuilder().setIncarnation(1);
    for (Task task : fixture.findTasks(Slots::isStopping)) {
      reports.addReportsBuilder().setTaskId(task.getId()).setStopReason(StopReason.JOB_STOPPED);
    }
    fixture.decideBatch(WorkerBatch.newBuilder().addReports(reports));
    return reports.getReportsCount();
  }

  private void runTasks(String jobName, int workerCount, int tasksPerWorker) {
    for (int index = 0; index < workerCount; index++) {
      fixture.registerWorker("w" + index, tasksPerWorker, tasksPerWorker + 1, 1);
    }
    fixture.putJob(createSpec(jobName, workerCount * tasksPerWorker, 1));
    assertThat(fixture.getTasks(jobName)).hasSize(workerCount * tasksPerWorker);
  }

  private Attestation attestExpiry(int serverId) {
    return Attestation.newBuilder()
        .setServerId(serverId)
        .setSequence(fixture.getState().getSequence())
        .setElapsedMs(60_000)
        .build();
  }

  private void damageSlots(UnaryOperator<Slot> damage) {
    JobWrite.Builder write = JobWrite.newBuilder().setName("job");
    fixture.getJob("job").slots().toList().forEach(slot -> write.addPutSlots(damage.apply(slot)));
    Transaction unchecked = Transaction.newBuilder().setRepair(true).addJobWrites(write).build();
    fixture =
        new ControllerFixture(
            TransactionApplier.applyTransaction(
                fixture.getState(), unchecked, fixture.getState().getSequence()));
  }

  private void requestRepair() {
    fixture.decideCommand(Command.newBuilder().setRepairJob(RepairJob.newBuilder().setName("job")));
  }

  private void assertJobIsIntact() {
    assertThat(fixture.getJob("job").record().getQuarantineReason()).isEmpty();
    assertThat(JobDamage.findDamage(fixture.getState(), fixture.getJob("job"))).isNull();
  }
}
