package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.model.WorkerSession;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A job of three tasks grows to six, and is then updated with a {@code max_parallel} of 1. */
class LateReportTest {
  private final RolloutFixture job = new RolloutFixture();

  @BeforeEach
  void scaleJobWithoutReports() {
    job.fleet.addWorkers(3, 1_000, "dc1");
    job.runRelease("v1");
    job.spec.setCount(6);
    job.submitRelease("v1");
    assertThat(job.listCommands()).hasSize(6);
  }

  @Test
  void updateStopsOneOfTheReportedTasks() {
    job.fleet.reportUntilSettled();

    job.submitRelease("v2");

    assertThat(job.fixture.findTasks(Slots::isStopping)).hasSize(1);
  }

  @Test
  void updateStopsOneTaskIfReportsAreLate() {
    job.fixture.advanceBy(8_000);

    job.submitRelease("v2");

    assertThat(job.fixture.findTasks(Slots::isStopping)).hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void updateContinuesWithinTheBudgetOnceTheReportsArrive() {
    job.submitRelease("v2");
    listNewTasks().forEach(task -> job.fleet.reportHealth(task, true));

    assertThat(job.runSeconds(20)).isEqualTo(5);
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
  }

  @Test
  void updateReplacesATaskAtItsFirstReportIfThatIsUnhealthy() {
    Task task = job.getTask(4);
    job.submitRelease("v2");

    job.fleet.reportHealth(task, false);

    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1", "v1", "v2", "v1");
  }

  @Test
  void updateReplacesATaskThatReportsADownload() {
    Task task = job.getTask(4);
    job.submitRelease("v2");

    job.fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addReports(
                WorkerReports.newBuilder()
                    .setSession(
                        WorkerSession.newBuilder()
                            .setWorkerId(task.getWorkerId())
                            .setIncarnation(task.getIncarnation()))
                    .addReports(
                        TaskReport.newBuilder()
                            .setTaskId(task.getId())
                            .setPreparing(true)
                            .setReportNumber(1))));

    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1", "v1", "v2", "v1");
  }

  @Test
  void updateWithoutABudgetAwaitsNoReport() {
    job.spec.getUpdateBuilder().setMaxParallel(0);

    job.submitRelease("v2");

    assertThat(job.listCommands()).hasSize(6).containsOnly("v2");
  }

  /** B5. */
  @Test
  void drainStopsNoTaskBeforeItsFirstReport() {
    job.fleet.drainWorker(job.getTask(3).getWorkerId(), RolloutFixture.HOUR_MILLIS);

    assertThat(job.fixture.findTasks(Slots::isStopping)).isEmpty();

    listNewTasks().forEach(task -> job.fleet.reportHealth(task, true));

    assertThat(job.fixture.findTasks(Slots::isStopping)).hasSize(1);
  }

  @Test
  void drainStopsAnUnreportedTaskAtItsDeadline() {
    job.fleet.drainWorker(job.getTask(3).getWorkerId(), 2_000);

    job.fixture.advanceBy(2_001);

    assertThat(job.getTask(3).getStopReason()).isEqualTo(StopReason.DRAINED);
  }

  @Test
  void misplacedTaskMovesAtItsFirstReport() {
    var moved = new RolloutFixture();
    moved.fleet.addWorkers(2, 1_000, "dc1");
    moved.spec.setCount(1);
    moved.setDatacenter("dc1");
    moved.runRelease("v1");
    moved.fleet.scaleJob(RolloutFixture.NAME, 2);
    Task task = moved.getTask(1);
    moved.fleet.moveWorker(task.getWorkerId(), "dc2");
    assertThat(moved.getTask(1)).isEqualTo(task);

    moved.fleet.reportHealth(task, true);

    assertThat(moved.getTask(1).getStopReason()).isEqualTo(StopReason.WORKER_INELIGIBLE);
  }

  @Test
  void systemJobReplacesNoTaskBeforeItsFirstReport() {
    var system = new RolloutFixture();
    system.fleet.addWorkers(3, 1_000, "dc1");
    system.makeSystemJob();
    system.submitRelease("v1");

    system.submitRelease("v2");

    assertThat(system.listCommands()).containsExactly("v1", "v1", "v1");
    system.runSeconds(20);
    assertThat(system.listCommands()).containsExactly("v2", "v2", "v2");
  }

  @Test
  @ExpectedToFail("N1980: a task that was reported as unhealthy is replaced while it is healthy")
  void updateStopsOneTaskIfOnlyTheReportsOfHealthAreLate() {
    listNewTasks().forEach(task -> job.fleet.reportHealth(task, false));
    job.fixture.advanceBy(8_000);

    job.submitRelease("v2");

    assertThat(job.fixture.findTasks(Slots::isStopping)).hasSizeLessThanOrEqualTo(1);
  }

  private List<Task> listNewTasks() {
    return IntStream.range(3, 6).mapToObj(job::getTask).toList();
  }
}
