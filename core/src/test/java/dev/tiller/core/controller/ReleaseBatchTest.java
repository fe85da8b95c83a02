package dev.tiller.core.controller;

import static dev.tiller.core.controller.ReleaseFixture.NAME;
import static dev.tiller.core.controller.ReleaseFixture.createService;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Release.Status;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.ReleaseWrite;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.releases.ReleaseCheck;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a release remembers of a batch job that is deleted. Every apply uploads every job. */
class ReleaseBatchTest {
  private final ReleaseFixture releases = new ReleaseFixture();
  private final ControllerFixture fixture = releases.fixture;

  /** N1715. */
  @Test
  void deletedJobRunsAgainOnlyForOtherWork() {
    completeJob(createBatchJob("migrate", "v1"));
    fixture.stopJob("migrate", /* purge= */ true);

    JobSpec.Builder resized = createBatchJob("migrate", "v1").setPriority(7);
    resized.getTaskBuilder().getResourcesBuilder().setCpuMillis(200);
    for (JobSpec.Builder spec : List.of(createBatchJob("migrate", "v1"), resized)) {
      assertThat(releases.runApply(List.of(spec))).isEqualTo(Status.SUCCEEDED);
      assertThat(releases.getRelease().getParameters().getUnchangedCount()).isEqualTo(1);
      assertThat(releases.getCommands()).isEmpty();
    }

    releases.runApply(List.of(createBatchJob("migrate", "v2")));
    assertThat(releases.getCommands()).isEqualTo(Map.of("migrate", "v2"));
  }

  @Test
  void deletedJobThatDidNotCompleteRunsAgainWithOtherResources() {
    JobSpec.Builder spec = createBatchJob("migrate", "v1");
    releases.runApply(List.of(spec));
    fixture.stopJob("migrate", /* purge= */ true);
    releases.runApply(List.of(spec));
    assertThat(releases.getCommands()).isEmpty();

    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(200);
    releases.runApply(List.of(spec));
    assertThat(releases.getCommands()).containsOnlyKeys("migrate");
  }

  @Test
  void jobThatIsDeletedAfterItsUploadDoesNotRunAgain() {
    completeJob(createBatchJob("migrate", "v1"));
    ReleaseCheck check = releases.checkUpload(List.of(createBatchJob("migrate", "v1")));
    fixture.stopJob("migrate", /* purge= */ true);
    releases.startRelease(NAME, check, releases.getGeneration());

    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands()).isEmpty();
  }

  /** N1737. */
  @Test
  void jobThatARevertHasRestoredDoesNotRunAgain() {
    completeJob(createBatchJob("migrate", "v1"));
    completeJob(createBatchJob("migrate", "v2"));
    releases.runRevert();
    releases.fleet.reportEnds(fixture.getTasks("migrate"), StopReason.COMPLETED);
    fixture.stopJob("migrate", /* purge= */ true);

    releases.runApply(List.of(createBatchJob("migrate", "v1")));
    assertThat(releases.getCommands()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertRestoresTheRecordOfADeletedJob(boolean prunes) {
    completeJob(createBatchJob("migrate", "v1"));
    fixture.stopJob("migrate", /* purge= */ true);
    if (prunes) {
      releases.runApply(List.of(), "migrate");
    } else {
      completeJob(createBatchJob("migrate", "v2"));
    }
    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);

    releases.runApply(List.of(createBatchJob("migrate", "v1")));
    assertThat(releases.getCommands()).isEmpty();
  }

  /** V10. */
  @Test
  void revertOfAPruneOwnsACompletedJobAgainWithoutRunningIt() {
    completeJob(createBatchJob("migrate", "v1"));
    releases.runApply(List.of(), "migrate");

    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(fixture.getState().getReleases().getOwnerName(fixture.getJob("migrate")))
        .isEqualTo(NAME);
    assertThat(fixture.getJob("migrate").record().getVersion()).isEqualTo(1);
  }

  /** Q7. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dependentRunsAfterItsCompletedDependencyIsDeleted(boolean isPurged) {
    completeJob(createBatchJob("migrate", "v1"));
    if (isPurged) {
      fixture.stopJob("migrate", /* purge= */ true);
    } else {
      fixture.stepWallClock(TimeUnit.HOURS.toMillis(25));
      fixture.advanceBy(2_000);
    }
    assertThat(fixture.getState().findJob("migrate")).isNull();
    List<JobSpec.Builder> specs = List.of(createBatchJob("load", "v1").addDependsOn("migrate"));

    assertThat(releases.checkUpload(specs).warnings()).isEmpty();
    releases.runApply(specs);
    assertThat(fixture.getTasks("load")).hasSize(1);

    fixture.putJob(createBatchJob("unowned", "v1").addDependsOn("migrate"));
    assertThat(fixture.getTasks("unowned")).isEmpty();
  }

  @Test
  void dependentOfADeletedJobThatDidNotCompleteIsRefused() {
    releases.runApply(List.of(createBatchJob("migrate", "v1")));
    fixture.stopJob("migrate", /* purge= */ true);
    releases.runRound();

    assertThat(
            releases
                .checkUpload(List.of(createBatchJob("load", "v1").addDependsOn("migrate")))
                .problems())
        .singleElement()
        .asString()
        .startsWith("job load depends on job migrate, which is deleted and not known to have");
  }

  /** N1738. */
  @Test
  void revertRestoresABatchJobThatTheApplyTurnedIntoAService() {
    completeJob(createBatchJob("sync", "v1"));
    releases.runApply(List.of(createService("sync", "v2")));

    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(fixture.getJob("sync").getSpec().getType()).isEqualTo(JobType.BATCH);
    assertThat(fixture.getTasks("sync")).singleElement().matches(task -> task.getJobVersion() > 2);
  }

  @Test
  void recordOfLevel4LearnsItsRunWhenTheJobIsDeleted() {
    completeJob(createBatchJob("migrate", "v1"));
    ReleaseJob owned = fixture.getState().getReleases().jobs().findRecord("migrate");
    ReleaseWrite.Builder write =
        ReleaseWrite.newBuilder()
            .setName(NAME)
            .addPutJobs(owned.toBuilder().clearTaskHash().clearWorkHash().clearCount());
    fixture.proposed.commitTransaction(Transaction.newBuilder().addReleaseWrites(write).build());
    fixture.stopJob("migrate", /* purge= */ true);

    releases.runApply(List.of(createBatchJob("migrate", "v1")));
    assertThat(releases.getCommands()).isEmpty();
  }

  private void completeJob(JobSpec.Builder spec) {
    releases.runApply(List.of(spec));
    releases.fleet.reportEnds(fixture.getTasks(spec.getName()), StopReason.COMPLETED);
    assertThat(fixture.getJob(spec.getName()).record().getFinishedAtMs()).isPositive();
  }

  private static JobSpec.Builder createBatchJob(String name, String command) {
    return createService(name, command).setType(JobType.BATCH);
  }
}
