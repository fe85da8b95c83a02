package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import org.junit.jupiter.api.Test;

class BatchIsolationTest {
  @Test
  void reportThatThrowsFailsNoRenewalAndNoOtherReport() {
    var fixture = new ControllerFixture();
    fixture.registerWorker("a", 1000, 1);
    fixture.putJob(createSpec("job", 2, 100));
    // Apply rejects the end of this task, because no attestation comes with it.
    Slot.Builder damaged = fixture.getJob("job").slots().get(0).toBuilder();
    damaged.getTaskBuilder().setStopReason(StopReason.LOST);
    fixture.proposed.commitTransaction(JobWrite.newBuilder().setName("job").addPutSlots(damaged));
    fixture.runUntilSettled();
    long sequence = fixture.getState().getSequence();

    WorkerBatch.Builder batch = WorkerBatch.newBuilder();
    batch.addRenewalsBuilder().setIncarnation(1);
    WorkerReports.Builder reports = batch.addReportsBuilder().setSession(batch.getRenewals(0));
    reports
        .addReportsBuilder()
        .setTaskId(damaged.getTask().getId())
        .setStopReason(StopReason.FAILED);
    reports.addReportsBuilder().setTaskId(fixture.getTasks("job").get(1).getId()).setHealthy(true);
    fixture.decideBatch(batch);

    assertThat(fixture.getState().getRenewalSequence(0)).isGreaterThan(sequence);
    assertThat(fixture.getTasks("job").get(1).getHealthy()).isTrue();
    assertThat(fixture.getState().getIncidents()).hasSize(1);
  }
}
