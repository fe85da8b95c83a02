package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.jobs.repair.JobRepair;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Rollout.Status;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Transaction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** U52: canary rollouts of a job with three slots, after damage has deleted one of its specs. */
class MissingSpecRolloutTest {
  private final RolloutFixture job = new RolloutFixture();

  @BeforeEach
  void runJob() {
    job.fleet.addWorkers(3, 1_000, "dc1");
    job.spec.getUpdateBuilder().setCanary(1).setAutoPromote(false);
    job.runRelease("v1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void firstSubmissionAfterTheLossOfTheStableSpecAwaitsPromotion(int maxSurge) {
    deleteStableSpecOfRetainedRevision();
    job.spec.getUpdateBuilder().setMaxSurge(maxSurge);

    job.submitRelease("v2");
    job.runSeconds(20);

    assertThat(job.getStatus()).isEqualTo(Status.AWAITING_PROMOTION);
    assertThat(job.listCommands()).containsExactly("v2", "v1", "v1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void secondSubmissionFallsBackToThePromotedVersion(int maxSurge) {
    deleteStableSpecOfRetainedRevision();
    job.spec.getUpdateBuilder().setMaxSurge(maxSurge);
    job.submitRelease("v2");

    job.submitRelease("v3");
    job.runSeconds(20);
    job.fleet.scaleJob(NAME, 6);
    job.runSeconds(20);

    assertThat(job.getStatus()).isEqualTo(Status.AWAITING_PROMOTION);
    assertThat(job.listCommands()).containsExactly("v3", "v1", "v1", "v1", "v1", "v1");
  }

  @Test
  void submissionAfterTheLossOfTheCanarySpecAwaitsPromotion() {
    job.runRelease("v2");
    deleteSpec(job.getJob().record().getVersion());

    job.submitRelease("v3");
    job.runSeconds(20);

    assertThat(job.getStatus()).isEqualTo(Status.AWAITING_PROMOTION);
    assertThat(job.listCommands()).containsExactly("v3", "v1", "v1");
  }

  @Test
  void resubmissionOfTheOnlySpecKeepsItsTasksAndNeedsNoPromotion() {
    var tasks = job.fixture.getTasks(NAME);
    deleteSpec(1);

    job.runRelease("v1");

    assertThat(job.getStatus()).isEqualTo(Status.SUCCEEDED);
    assertThat(job.fixture.getTasks(NAME)).isEqualTo(tasks);
  }

  @Test
  void extraTaskIsNoCanaryOnceTheStableSpecIsLostDuringTheRollout() {
    job.spec.setPriority(job.spec.getPriority() + 1);
    job.runRelease("v1");
    job.spec.getUpdateBuilder().setMaxSurge(1);
    job.submitRelease("v2");
    deleteSpec(2);
    job.fleet.reportEnds(job.fixture.findTasks(Task::getExtra), StopReason.FAILED);

    job.runSeconds(20);

    assertThat(job.getStatus()).isEqualTo(Status.AWAITING_PROMOTION);
    assertThat(job.listCommands()).containsExactly("v2", "v1", "v1");
  }

  @Test
  void scaleUpStartsNoFurtherCanaryOnceTheStableSpecIsLostDuringTheRollout() {
    job.spec.setPriority(job.spec.getPriority() + 1);
    job.runRelease("v1");
    job.runRelease("v2");
    deleteSpec(2);

    job.scaleJob(5);

    assertThat(job.listCommands()).containsExactly("v2", "v1", "v1", "v1", "v1");
  }

  @Test
  @ExpectedToFail("N1981: a task whose revision has no spec is replaced outside the budget")
  void tasksWhoseOnlySpecIsLostAreReplacedWithinTheBudget() {
    deleteSpec(1);

    job.submitRelease("v2");

    assertThat(job.fleet.getHealthyIndexes(NAME)).hasSize(2);
  }

  /** Version 2 is the current and stable one, and version 1 has the same revision. */
  private void deleteStableSpecOfRetainedRevision() {
    job.spec.setPriority(job.spec.getPriority() + 1);
    job.runRelease("v1");
    deleteSpec(2);
  }

  private void deleteSpec(long version) {
    ControllerFixture fixture = job.fixture;
    fixture.proposed.commitTransaction(
        Transaction.newBuilder()
            .setRepair(true)
            .addJobWrites(JobWrite.newBuilder().setName(NAME).addDeletedVersions(version))
            .build());
    JobRepair.repairJob(fixture.proposed, fixture.proposed.getState().findJob(NAME));
    fixture.applyOpenEntry();
    fixture.changeLeader();
  }
}
