package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Rollout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A service becomes a system job that needs the capacity of other slots' old tasks. */
class BlockingTasksTest {
  private static final int PRIORITY = 50;

  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final JobSpec.Builder spec = job.spec.setPriority(PRIORITY);

  private void submitSystemVersion(String command, int cpuMillis) {
    job.makeSystemJob();
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(cpuMillis);
    job.submitRelease(command);
  }

  /** Fills two workers with 8 tasks, and submits the system version beside a blocked job. */
  private void submitBesideBlockedJob(int blockedPriority, int blockedCpuMillis) {
    fleet.addWorkers(2, 400, "dc1");
    spec.setCount(8).getUpdateBuilder().setMaxParallel(2);
    job.runRelease("v1");
    fleet.runJob(createSpec("blocked", 4, blockedCpuMillis).setPriority(blockedPriority));
    submitSystemVersion("v2", 300);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400})
  void systemVersionStartsOnAWorkerWithAnOldTaskAndAPreemptibleTask(int cpuMillis) {
    fleet.addWorkers(1, 800, "dc1");
    fleet.runJob(createSpec("filler", 1, 600).setPriority(10));
    fleet.runJob(createSpec("temporary", 1, 200).setPriority(PRIORITY));
    fleet.addWorkers(1, 800, "dc1");
    spec.setCount(1);
    job.runRelease("v1");
    job.fixture.stopJob("temporary", false);
    fleet.reportUntilSettled();
    job.scaleJob(2);
    assertThat(job.listWorkerIds()).containsExactly(1, 0);
    submitSystemVersion("v2", cpuMillis);
    for (int second = 0; second < 20; second++) {
      fleet.reportUntilSettled();
      job.fixture.advanceBy(1_000);
    }

    assertThat(job.listCommands()).containsExactly("v2", "v2");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 800})
  void systemVersionStartsBesideABlockedJobThatIsPreemptibleOrOversized(int blockedCpuMillis) {
    submitBesideBlockedJob(blockedCpuMillis == 100 ? 10 : PRIORITY, blockedCpuMillis);
    for (int second = 0; second < 30; second++) {
      job.runSeconds(1);
      fleet.reportUntilSettled();
    }

    assertThat(job.listCommands()).containsExactly("v2", "v2");
  }

  /** N620. */
  @Test
  void systemVersionStartsBesideABlockedJobThatCannotUseTheWorker() {
    fleet.addWorkers(2, 410, "dc1");
    JobSpec.Builder proxy = createSpec("proxy", 3, 10).setPriority(PRIORITY);
    proxy
        .getPlacementBuilder()
        .addConstraints(Constraint.newBuilder().setOperator(Constraint.Operator.DISTINCT_HOSTS));
    fleet.runJob(proxy);
    spec.setCount(8).getUpdateBuilder().setMaxParallel(2);
    job.runRelease("v1");
    submitSystemVersion("v2", 300);
    job.runSeconds(30);

    assertThat(job.listCommands()).containsExactly("v2", "v2");
  }

  @Test
  void blockedJobOfEqualPriorityCausesNoStopsBeyondTheBudget() {
    submitBesideBlockedJob(PRIORITY, 100);

    assertThat(job.runSeconds(30)).isGreaterThanOrEqualTo(5);
  }

  @Test
  @ExpectedToFail("N587: the capacity of a stopped task is not held for the system version")
  void systemVersionStartsBesideABlockedJobOfEqualPriority() {
    submitBesideBlockedJob(PRIORITY, 100);
    job.runSeconds(30);

    assertThat(job.listCommands()).containsExactly("v2", "v2");
  }

  @Test
  void failingSystemVersionIsRevertedBeforeTheProgressDeadline() {
    fleet.addWorkers(2, 400, "dc1");
    spec.setCount(6);
    job.runRelease("v1");
    submitSystemVersion("bad", 400);
    job.runSeconds(30);

    assertThat(job.listCommands()).hasSize(6).containsOnly("v1");
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
  }
}
