package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.state.StateBudget;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a slot gains after its job's admission stays within the state budget. */
class SlotGrowthTest {
  private static final int FREE_BYTES = 100_000;
  private static final int SLOT_COUNT = 1000;

  private final ControllerFixture fixture = new ControllerFixture();
  private final JobSpec.Builder spec = createSpec("job", SLOT_COUNT, 1);
  private long admittedBytes;

  @BeforeEach
  void fillBudget() {
    fixture.registerWorker("a", 2000, 2000, 1);
    fixture.putJob(spec);
    admittedBytes = StateBudget.getChargeBytes(fixture.getState());
    fixture.controller.recordStateBudget(admittedBytes + FREE_BYTES);
    fixture.runUntilSettled();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void longTextsAreChargedAndThenShortened(boolean isPreparing) {
    WorkerReports.Builder reports = WorkerReports.newBuilder();
    reports.getSessionBuilder().setIncarnation(1);
    for (Task task : fixture.getTasks("job")) {
      reports.addReports(
          TaskReport.newBuilder()
              .setTaskId(task.getId())
              .setReportNumber(1)
              .setPreparing(isPreparing)
              .setStopReason(isPreparing ? StopReason.NONE : StopReason.START_FAILED)
              .setDetail("ж".repeat(512)));
    }
    fixture.decideBatch(WorkerBatch.newBuilder().addReports(reports));

    long addedBytes = 0;
    for (Slot slot : fixture.getJob("job").slots().toList()) {
      String text = isPreparing ? slot.getTask().getActivity() : slot.getLastEnd().getDetail();
      assertThat(text).startsWith("ж".repeat(60));
      addedBytes += 2L * (text.length() - 64);
    }
    assertThat(StateBudget.getChargeBytes(fixture.getState()) - admittedBytes)
        .isGreaterThanOrEqualTo(addedBytes)
        .isBetween(FREE_BYTES / 4L, (long) FREE_BYTES);
    assertThat(fixture.putJob(createSpec("other", 1, 1)).getCode()).isEqualTo(Code.APPLIED);
  }

  @Test
  void updatesDuringLongStopsAddTasksOnlyWithinTheBudget() {
    for (int version = 2; version <= 8; version++) {
      spec.getTaskBuilder().setCommand(0, "v" + version);
      assertThat(fixture.putJob(spec).getCode()).isEqualTo(Code.APPLIED);
    }

    // Admission has paid for two tasks in each slot, and a task takes at least 128 bytes.
    assertThat(fixture.findTasks(_ -> true).size()).isLessThan(2 * SLOT_COUNT + FREE_BYTES / 128);
  }
}
