package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopTask;
import dev.tiller.core.model.Task;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks that take an hour to stop count against the quota, and can be made to stop sooner. */
class StoppingCapacityTest {
  private static final int HOUR_MILLIS = 3_600_000;

  private final ControllerFixture fixture = new ControllerFixture();

  @BeforeEach
  void createNamespace() {
    fixture.registerWorker("w1", 4000, 1);
    fixture.decideCommand(
        Command.newBuilder()
            .setPutNamespace(Namespace.newBuilder().setName("team").setQuotaCpuMillis(2000)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stoppedJobCountsUntilItsTasksHaveEnded(boolean purge) {
    runSlowJob("team/a", 2, 1000);
    assertThat(fixture.stopJob("team/a", purge).getCode()).isEqualTo(Code.APPLIED);

    assertThat(putJob(createSpec("team/b", 1, 1))).isEqualTo(Code.CONFLICT);
    assertThat(putJob(createSpec("team/a", 2, 1000))).isEqualTo(Code.APPLIED);
    fixture.stopJob("team/a", purge);
    fixture.reportAssignedChanges();
    assertThat(putJob(createSpec("team/b", 2, 1000))).isEqualTo(Code.APPLIED);
  }

  @Test
  void slotsOfAScaleDownCountUntilTheirTasksHaveEnded() {
    runSlowJob("team/a", 4, 500);

    assertThat(putJob(createSlowSpec("team/a", 1, 2000))).isEqualTo(Code.CONFLICT);
    assertThat(putJob(createSlowSpec("team/a", 1, 500))).isEqualTo(Code.APPLIED);
    assertThat(putJob(createSpec("team/b", 1, 1))).isEqualTo(Code.CONFLICT);
    fixture.reportAssignedChanges();
    assertThat(putJob(createSlowSpec("team/a", 1, 2000))).isEqualTo(Code.APPLIED);
  }

  @Test
  void smallSystemJobDoesNotHideTheTasksOfItsPreviousRun() {
    fixture.putJob(createSlowSpec("team/a", 0, 2000).setType(JobType.SYSTEM));
    fixture.reportAssignedChanges();
    fixture.stopJob("team/a", false);

    assertThat(putJob(createSpec("team/a", 0, 1).setType(JobType.SYSTEM))).isEqualTo(Code.APPLIED);
    assertThat(putJob(createSpec("team/b", 1, 1000))).isEqualTo(Code.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "stopped", "purged"})
  void higherPriorityExpeditesAsManyStopsAsItNeeds(String status) {
    runSlowJob("slow", 4, 1000);
    if (!status.equals("running")) {
      fixture.stopJob("slow", status.equals("purged"));
    }

    fixture.putJob(createSpec("equal", 1, 1000));
    fixture.advanceBy(60_000);
    assertThat(listExpeditedTasks()).isEmpty();

    fixture.putJob(createSpec("urgent", 3, 1000).setPriority(1000));
    fixture.advanceBy(10_000);
    assertThat(listExpeditedTasks()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "stopped", "purged"})
  void forcedStopOfAJobExpeditesAllItsTasks(String status) {
    runSlowJob("slow", 4, 1000);
    if (!status.equals("running")) {
      fixture.stopJob("slow", status.equals("purged"));
    }
    var stop = Command.newBuilder().setStopJob(StopJob.newBuilder().setName("slow").setForce(true));

    assertThat(fixture.decideCommand(stop).getCode()).isEqualTo(Code.APPLIED);
    fixture.advanceBy(9_999);
    assertThat(listExpeditedTasks()).isEmpty();
    fixture.advanceBy(1);
    assertThat(listExpeditedTasks()).hasSize(4);
    assertThat(fixture.decideCommand(stop).getCode()).isEqualTo(Code.UNCHANGED);
  }

  @Test
  void forcedStopOfATaskReachesThatOfAPurgedJob() {
    runSlowJob("slow", 2, 1000);
    fixture.stopJob("slow", true);
    long taskId = fixture.getTasks("slow").getFirst().getId();

    fixture.decideCommand(
        Command.newBuilder()
            .setStopTask(
                StopTask.newBuilder().setJobName("slow").setTaskId(taskId).setForce(true)));
    fixture.advanceBy(10_000);

    assertThat(listExpeditedTasks()).map(Task::getId).containsExactly(taskId);
  }

  /** Returns the tasks that their worker is told to stop, with a short timeout. */
  private List<Task> listExpeditedTasks() {
    return fixture.findTasks(
        task -> Slots.isStopping(task) && task.getShutdownDelayMs() == 0 && task.getExpedited());
  }

  private void runSlowJob(String name, int count, int cpuMillis) {
    assertThat(putJob(createSlowSpec(name, count, cpuMillis))).isEqualTo(Code.APPLIED);
    fixture.reportAssignedChanges();
  }

  private static JobSpec.Builder createSlowSpec(String name, int count, int cpuMillis) {
    JobSpec.Builder spec = createSpec(name, count, cpuMillis).setShutdownDelayMs(HOUR_MILLIS);
    spec.getTaskBuilder().setStopTimeoutMs(HOUR_MILLIS);
    return spec;
  }

  private Code putJob(JobSpec.Builder spec) {
    return fixture.putJob(spec).getCode();
  }
}
