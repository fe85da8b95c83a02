package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A task exits in the round that also decides a new job, while an earlier job is blocked. */
class BlockedOrderAfterElectionTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  @BeforeEach
  void blockJob() {
    fleet.addWorkers(1, 1_000, "dc1");
    fleet.runJob(createSpec("filler", 1, 1_000));
    fleet.runJob(createSpec("earlier", 1, 1_000));
    fixture.stopJob("filler", false);
  }

  @Test
  void blockedJobGetsTheCapacityUnderAnEstablishedLeader() {
    assertBlockedJobGetsTheCapacity();
  }

  @Test
  @ExpectedToFail("N1982: a new leader places tasks before it has found the blocked jobs")
  void blockedJobGetsTheCapacityUnderANewLeader() {
    fixture.startTerm();

    assertBlockedJobGetsTheCapacity();
  }

  private void assertBlockedJobGetsTheCapacity() {
    Task task = fleet.getTask("filler", 0);
    WorkerBatch.Builder batch = WorkerBatch.newBuilder();
    batch
        .addReportsBuilder()
        .setSession(
            WorkerSession.newBuilder()
                .setWorkerId(task.getWorkerId())
                .setIncarnation(task.getIncarnation()))
        .addReportsBuilder()
        .setTaskId(task.getId())
        .setStopReason(StopReason.JOB_STOPPED);
    fleet.submitCommand(Command.newBuilder().setWorkerBatch(batch));
    fleet.submitJob(createSpec("later", 1, 1_000));
    fixture.runUntilSettled();

    assertThat(fixture.getTasks("earlier")).hasSize(1);
  }
}
