package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.model.WorkerReports;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkerExitTest {
  private final ControllerFixture fixture = new ControllerFixture();
  private Task task;

  @BeforeEach
  void startTask() {
    fixture.registerWorker("a", 1000, 1);
    fixture.putJob(createSpec("batch", 1, 100).setType(JobType.BATCH));
    fixture.reportAssignedChanges();
    task = fixture.getTasks("batch").getFirst();
  }

  @Test
  void nextIncarnationReportsAStoredResult() {
    fixture.registerWorker("a", 1000, 2);

    reportCompletion(/* incarnation= */ 0);
    reportCompletion(/* incarnation= */ 3);
    assertThat(fixture.getTasks("batch")).containsExactly(task);

    reportCompletion(/* incarnation= */ 1);
    assertThat(fixture.getTasks("batch")).isEmpty();
  }

  @Test
  void exitingWorkerGetsNoTaskAndKeepsItsOwn() {
    WorkerInfo.Builder info = fixture.getState().findWorker("a").info().toBuilder();
    info.addAttributesBuilder().setName("exiting").setValue("true");
    fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addRegistrations(Registration.newBuilder().setInfo(info).setIncarnation(1)));

    fixture.putJob(createSpec("service", 1, 100));
    fixture.putJob(createSpec("system", 0, 100).setType(JobType.SYSTEM));

    assertThat(fixture.findTasks(live -> !Slots.isStopping(live))).containsExactly(task);
  }

  private void reportCompletion(long incarnation) {
    WorkerReports.Builder reports = WorkerReports.newBuilder();
    reports.getSessionBuilder().setWorkerId(task.getWorkerId()).setIncarnation(2);
    reports
        .addReportsBuilder()
        .setTaskId(task.getId())
        .setStopReason(StopReason.COMPLETED)
        .setIncarnation(incarnation);
    fixture.decideBatch(WorkerBatch.newBuilder().addReports(reports));
  }
}
