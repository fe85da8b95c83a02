package dev.tiller.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.job.JobProgress.Goal;
import dev.tiller.cli.job.JobProgress.Phase;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.JobType;
import dev.tiller.client.model.RebalanceProgress;
import dev.tiller.client.model.RolloutProgress;
import dev.tiller.client.model.RolloutStatus;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobProgressTest {
  @ParameterizedTest
  @CsvSource({
    "SERVICE, RUNNING, RUNNING, DEPLOYED, IN_PROGRESS",
    "SERVICE, RUNNING, SUCCEEDED, DEPLOYED, SUCCEEDED",
    "SERVICE, PENDING, SUCCEEDED, DEPLOYED, IN_PROGRESS",
    "SERVICE, RUNNING, FAILED, DEPLOYED, FAILED",
    "SERVICE, BLOCKED, RUNNING, DEPLOYED, BLOCKED",
    "SERVICE, BLOCKED, FAILED, DEPLOYED, FAILED",
    "SERVICE, RUNNING, SUCCEEDED, FINISHED, SUCCEEDED",
    "SERVICE, STOPPING, FAILED, STOPPED, IN_PROGRESS",
    "SERVICE, STOPPED, FAILED, STOPPED, SUCCEEDED",
    "SERVICE, PENDING, AWAITING_PROMOTION, DEPLOYED, SUCCEEDED",
    "SERVICE, CRASH_LOOPING, AWAITING_PROMOTION, DEPLOYED, SUCCEEDED",
    "SERVICE, QUARANTINED, RUNNING, DEPLOYED, FAILED",
    "BATCH, RUNNING, , DEPLOYED, SUCCEEDED",
    "BATCH, RUNNING, , FINISHED, IN_PROGRESS",
    "BATCH, WAITING, , FINISHED, IN_PROGRESS",
    "BATCH, FAILED, , FINISHED, FAILED",
  })
  void phaseFollowsStatusAndGoal(
      JobType type, JobStatus status, RolloutStatus rollout, Goal goal, Phase expected) {
    assertThat(JobProgress.evaluateJob(createJob(type, status, rollout), 2, goal).phase())
        .isEqualTo(expected);
  }

  @Test
  void successOfAnotherVersionIsNotSuccess() {
    JobSummary job = createJob(JobType.SERVICE, JobStatus.RUNNING, RolloutStatus.SUCCEEDED);
    assertThat(JobProgress.evaluateJob(job, 1, Goal.DEPLOYED))
        .isEqualTo(new JobProgress(Phase.FAILED, "version 1 was superseded by version 2"));
  }

  /** N60. */
  @Test
  void waitForABatchJobWithoutSlotsEnds() {
    JobSummary job = createJob(JobType.BATCH, JobStatus.RUNNING, null, 0);
    assertThat(JobProgress.evaluateJob(job, 2, Goal.FINISHED).phase()).isEqualTo(Phase.FAILED);
    assertThat(JobProgress.evaluateJob(job, 2, Goal.DEPLOYED).phase()).isEqualTo(Phase.SUCCEEDED);
  }

  /** N135. */
  @Test
  void rebalanceIsFollowedWhileCanariesAwaitPromotion() {
    JobSummary job = createCanaryJob(new RebalanceProgress(null), "default");
    assertThat(JobProgress.evaluateJob(job, 2, Goal.DEPLOYED).phase()).isEqualTo(Phase.IN_PROGRESS);
  }

  /** N213. */
  @ParameterizedTest
  @CsvSource({"default, `tiller job promote job`", "team, `tiller job promote -n team job`"})
  void promotionCommandSelectsTheNamespace(String namespace, String expectedCommand) {
    JobSummary job = createCanaryJob(null, namespace);
    assertThat(JobProgress.evaluateJob(job, 2, Goal.DEPLOYED).description())
        .contains(expectedCommand);
  }

  @Test
  void healthyCanarySucceedsWhileThePreviousVersionCrashLoops() {
    var job =
        new JobSummary(
            "job",
            JobType.SERVICE,
            JobStatus.CRASH_LOOPING,
            2,
            50,
            3,
            new JobSummary.TaskCounts(0, 1, 1, 0, 0, 0, 0),
            new RolloutProgress(RolloutStatus.AWAITING_PROMOTION, 2, 3, 1, 1, null, null, null),
            null,
            null,
            Instant.EPOCH,
            "2 slots keep failing",
            null,
            "default",
            null);

    assertThat(JobProgress.evaluateJob(job, 2, Goal.DEPLOYED))
        .returns(Phase.SUCCEEDED, JobProgress::phase);
  }

  /** N531. */
  @ParameterizedTest
  @CsvSource({"SUCCEEDED", "AWAITING_PROMOTION"})
  void jobWithATaskInAnUnknownStateHasNotSucceeded(RolloutStatus rolloutStatus) {
    var job =
        new JobSummary(
            "job",
            JobType.SERVICE,
            JobStatus.PENDING,
            2,
            50,
            2,
            new JobSummary.TaskCounts(0, 1, 1, 0, 0, 0, 1),
            new RolloutProgress(rolloutStatus, 2, 2, 1, 0, null, null, null),
            null,
            null,
            Instant.EPOCH,
            null,
            null,
            "default",
            null);

    assertThat(JobProgress.evaluateJob(job, 2, Goal.DEPLOYED))
        .isEqualTo(new JobProgress(Phase.IN_PROGRESS, "1 running, 1 in an unknown state"));
  }

  private static JobSummary createCanaryJob(RebalanceProgress rebalance, String namespace) {
    return createJob(
        JobType.SERVICE,
        JobStatus.RUNNING,
        RolloutStatus.AWAITING_PROMOTION,
        1,
        rebalance,
        namespace);
  }

  private static JobSummary createJob(JobType type, JobStatus status, RolloutStatus rollout) {
    return createJob(type, status, rollout, 1);
  }

  private static JobSummary createJob(
      JobType type, JobStatus status, RolloutStatus rollout, int count) {
    return createJob(type, status, rollout, count, null, "default");
  }

  private static JobSummary createJob(
      JobType type,
      JobStatus status,
      RolloutStatus rollout,
      int count,
      RebalanceProgress rebalance,
      String namespace) {
    return new JobSummary(
        "job",
        type,
        status,
        2,
        50,
        count,
        new JobSummary.TaskCounts(0, count, count, 0, 0, 0, 0),
        rollout == null ? null : new RolloutProgress(rollout, 2, 1, 1, 1, null, null, null),
        null,
        null,
        Instant.EPOCH,
        null,
        rebalance,
        namespace,
        null);
  }
}
