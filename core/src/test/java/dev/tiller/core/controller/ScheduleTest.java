package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.tiller.core.jobs.FinishedJobs;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DispatchJob;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.model.Schedule.Overlap;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.state.snapshot.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixture's clock starts at 08:00:00 UTC on 15 January 2027. */
class ScheduleTest {
  private static final long MINUTE_MILLIS = 60_000;

  private final ControllerFixture fixture = new ControllerFixture();
  private final long startMillis = fixture.proposed.getWallMillis();

  @BeforeEach
  void registerWorker() {
    fixture.registerWorker("a", 1000, 1);
  }

  private static JobSpec.Builder createBatchSpec(String name) {
    return createSpec(name, 1, 100).setType(JobType.BATCH);
  }

  private static JobSpec.Builder createTemplate(String name, String cron, Overlap overlap) {
    return createBatchSpec(name)
        .setSchedule(Schedule.newBuilder().setCron(cron).setOverlap(overlap));
  }

  private Job getRecord(String name) {
    return fixture.getJob(name).record();
  }

  private String getLastChild(String templateName) {
    return getRecord(templateName).getLastChild();
  }

  private void completeJob(String name) {
    fixture.reportTask(fixture.getTasks(name).getFirst(), StopReason.COMPLETED);
  }

  private CommandResult dispatchChild(String name) {
    return fixture.decideCommand(
        Command.newBuilder().setDispatchJob(DispatchJob.newBuilder().setName(name)));
  }

  private CommandResult scaleJob(String name, int count) {
    return fixture.decideCommand(
        Command.newBuilder().setScaleJob(ScaleJob.newBuilder().setName(name).setCount(count)));
  }

  private void advanceMinutes(int count) {
    for (int index = 0; index < count; index++) {
      fixture.advanceBy(MINUTE_MILLIS);
    }
  }

  /** Returns the scheduled times of all children, in minutes since the start. */
  private List<Long> listLaunchMinutes() {
    return Streams.stream(fixture.getState().getJobs())
        .map(job -> job.record().getScheduledAtMs())
        .filter(millis -> millis != 0)
        .map(millis -> (millis - startMillis) / MINUTE_MILLIS)
        .sorted()
        .toList();
  }

  @Test
  void launchWithCountZeroIsSkippedAndTheScheduleResumes() {
    fixture.putJob(createTemplate("import", "* * * * *", Overlap.SKIP));
    fixture.putJob(createTemplate("plan", "* * * * *", Overlap.SKIP).addDependsOn("import"));
    scaleJob("import", 0);
    advanceMinutes(1);
    assertThat(getRecord("import").getBlockedReason()).contains("skipped", "count is 0");
    assertThat(getRecord(getLastChild("plan")).getFailed()).isTrue();

    scaleJob("import", 1);
    advanceMinutes(1);
    completeJob(getLastChild("import"));
    assertThat(fixture.getTasks(getLastChild("plan"))).hasSize(1);
  }

  @Test
  void childWithCountZeroEndsAndBlocksNoLaunch() {
    fixture.putJob(createTemplate("import", "* * * * *", Overlap.SKIP));
    advanceMinutes(1);
    String child = getLastChild("import");
    scaleJob(child, 0);
    fixture.reportAssignedChanges();
    advanceMinutes(1);

    assertThat(getRecord(child).getFailed()).isTrue();
    assertThat(listLaunchMinutes()).containsExactly(1L, 2L);
  }

  @Test
  void dependencyIsKeptForAJobThatBecameATemplate() {
    fixture.putJob(createBatchSpec("setup"));
    completeJob("setup");
    fixture.putJob(createBatchSpec("plan").addDependsOn("setup"));
    completeJob("plan");
    fixture.putJob(createTemplate("plan", "0 0 1 2 *", Overlap.SKIP).addDependsOn("setup"));
    fixture.advanceBy(FinishedJobs.RETENTION_MILLIS);

    assertThat(fixture.getTasks(dispatchChild("plan").getJobName())).hasSize(1);
  }

  @Test
  void dependencyIsKeptWhileItsTemplateIsStopped() {
    fixture.putJob(createBatchSpec("setup"));
    completeJob("setup");
    JobSpec.Builder spec = createTemplate("plan", "0 0 1 2 *", Overlap.SKIP).addDependsOn("setup");
    fixture.putJob(spec);
    fixture.advanceBy(FinishedJobs.RETENTION_MILLIS);
    fixture.stopJob("plan", false);
    advanceMinutes(2);
    fixture.putJob(spec);

    assertThat(fixture.getTasks(dispatchChild("plan").getJobName())).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10_000})
  void changedDependencyRunsACompletedJobAgainAndAScalingDoesNot(int commandLength) {
    fixture.putJob(createBatchSpec("monday"));
    completeJob("monday");
    JobSpec.Builder spec = createBatchSpec("plan").addDependsOn("monday");
    spec.getTaskBuilder().setCommand(0, "x".repeat(commandLength));
    fixture.putJob(spec);
    completeJob("plan");
    fixture.putJob(createBatchSpec("tuesday"));
    fixture.putJob(spec.setDependsOn(0, "tuesday"));
    completeJob("tuesday");
    assertThat(fixture.getTasks("plan")).hasSize(1);

    completeJob("plan");
    scaleJob("plan", 2);
    assertThat(fixture.getTasks("plan")).hasSize(1);
  }

  @Test
  void completionFromFeatureLevel2SurvivesAScalingButNotTheRemovalOfADependency()
      throws IOException {
    // It has the worker "a" and the completed jobs "setup" and "plan", which depends on "setup".
    byte[] snapshot = Files.readAllBytes(Path.of("src/test/resources/fixtures/level-2.snapshot"));
    var upgraded =
        new ControllerFixture(Snapshot.readFrom(new ByteArrayInputStream(snapshot)).state());

    upgraded.putJob(createBatchSpec("plan").addDependsOn("setup").setCount(2));
    assertThat(upgraded.getTasks("plan")).hasSize(1);

    upgraded.putJob(createBatchSpec("plan").setCount(2));
    assertThat(upgraded.getTasks("plan")).hasSize(2);
  }

  @Test
  void purgeOfADependencyFailsTheJobsThatWaitForIt() {
    fixture.putJob(createBatchSpec("plan").addDependsOn("import"));
    fixture.putJob(createBatchSpec("import"));
    fixture.changeLeader();
    fixture.stopJob("import", true);
    assertThat(getRecord("plan").getFailed()).isTrue();
    assertThat(getRecord("plan").getBlockedReason()).isEqualTo("dependency import was purged");

    fixture.putJob(createBatchSpec("later").addDependsOn("import"));
    assertThat(getRecord("later").getFailed()).isFalse();
  }

  @Test
  void laterChildDoesNotReplaceAPurgedOne() {
    fixture.putJob(createTemplate("import", "* * * * *", Overlap.ALLOW));
    fixture.putJob(createTemplate("plan", "1 * * * *", Overlap.SKIP).addDependsOn("import"));
    advanceMinutes(1);
    String awaited = getLastChild("import");
    advanceMinutes(1);
    completeJob(getLastChild("import"));
    fixture.stopJob(awaited, true);

    assertThat(getRecord(getLastChild("plan")).getFailed()).isTrue();
  }

  @Test
  void dispatchDoesNotReplaceTheChildOfAnEarlierScheduledTime() {
    fixture.putJob(createTemplate("import", "1 * * * *", Overlap.SKIP));
    fixture.putJob(createTemplate("plan", "2 * * * *", Overlap.SKIP).addDependsOn("import"));
    advanceMinutes(1);
    String scheduled = getLastChild("import");
    completeJob(dispatchChild("import").getJobName());
    advanceMinutes(1);
    assertThat(fixture.getTasks(getLastChild("plan"))).isEmpty();

    completeJob(scheduled);
    assertThat(fixture.getTasks(getLastChild("plan"))).hasSize(1);
  }

  @Test
  void resumedTemplateKeepsItsLatestChild() {
    JobSpec.Builder spec = createTemplate("import", "0 0 1 2 *", Overlap.SKIP);
    fixture.putJob(spec);
    completeJob(dispatchChild("import").getJobName());
    fixture.stopJob("import", false);
    fixture.putJob(spec);
    fixture.putJob(createBatchSpec("plan").addDependsOn("import"));

    assertThat(fixture.getTasks("plan")).hasSize(1);
  }

  @Test
  void waitingLaunchesRunInOrderAndAnOutageAddsOnlyItsLatest() {
    fixture.putJob(createTemplate("import", "* * * * *", Overlap.WAIT));
    advanceMinutes(3);
    fixture.advanceBy(5 * MINUTE_MILLIS);
    fixture.changeLeader();
    for (int count = 1; count <= 4; count++) {
      assertThat(listLaunchMinutes()).hasSize(count);
      completeJob(getLastChild("import"));
    }

    assertThat(listLaunchMinutes()).containsExactly(1L, 2L, 3L, 8L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"* * * * *", "30 * * * *"})
  void waitingLaunchesSurviveAChangeOfTheSchedule(String cron) {
    fixture.putJob(createTemplate("import", "* * * * *", Overlap.WAIT));
    advanceMinutes(3);
    fixture.putJob(createTemplate("import", cron, Overlap.ALLOW));

    assertThat(listLaunchMinutes()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void launchBeyondTheLimitOfWaitingOnesIsSkippedWithAReason() {
    fixture.putJob(createTemplate("import", "* * * * *", Overlap.WAIT));
    advanceMinutes(1001);
    assertThat(getRecord("import").getBlockedReason()).isEmpty();

    advanceMinutes(1);
    assertThat(getRecord("import").getBlockedReason()).contains("skipped", "1000");
  }

  @Test
  void dependentFollowsTheWaitingLaunchOfItsOwnTime() {
    fixture.putJob(createTemplate("import", "* * * * *", Overlap.WAIT));
    fixture.putJob(createTemplate("plan", "2 * * * *", Overlap.SKIP).addDependsOn("import"));
    advanceMinutes(3);
    completeJob(getLastChild("import"));
    assertThat(fixture.getTasks(getLastChild("plan"))).isEmpty();

    assertThat(getLastChild("import")).isEqualTo("import@20270115T080200Z");
    completeJob(getLastChild("import"));
    assertThat(fixture.getTasks(getLastChild("plan"))).hasSize(1);
  }

  @Test
  void scheduleAndItsDependentResumeAfterTheClockIsCorrected() {
    fixture.putJob(createTemplate("plan", "* * * * *", Overlap.SKIP).addDependsOn("import"));
    fixture.putJob(createTemplate("import", "* * * * *", Overlap.SKIP));
    long errorMillis = 365 * FinishedJobs.RETENTION_MILLIS;
    for (long stepMillis : List.of(errorMillis, -errorMillis)) {
      fixture.stepWallClock(stepMillis);
      advanceMinutes(1);
      assertThat(fixture.getTasks(getLastChild("import"))).hasSize(1);
      assertThat(fixture.getTasks(getLastChild("plan"))).isEmpty();
      completeJob(getLastChild("import"));
      completeJob(getLastChild("plan"));
    }
  }

  @Test
  void stepBackOfTheClockLaunchesNoTimeTwice() {
    fixture.putJob(createTemplate("import", "* * * * *", Overlap.SKIP));
    for (int count = 0; count < 20; count++) {
      advanceMinutes(1);
      completeJob(getLastChild("import"));
    }
    long lastTaskId = fixture.getState().getLastTaskId();
    fixture.stopJob("import@20270115T081000Z", true);
    fixture.stepWallClock(-20 * MINUTE_MILLIS);
    advanceMinutes(1);
    assertThat(getRecord("import").getBlockedReason()).contains("clock", "2027-01-15T08:20:00Z");
    advanceMinutes(19);
    assertThat(fixture.getState().getLastTaskId()).isEqualTo(lastTaskId);

    advanceMinutes(1);
    assertThat(listLaunchMinutes()).endsWith(21L);
    assertThat(getRecord("import").getBlockedReason()).isEmpty();
  }

  @Test
  void noNewRunExceedsALoweredMaxPriority() {
    Namespace.Builder namespace = Namespace.newBuilder().setName("team");
    fixture.decideCommand(Command.newBuilder().setPutNamespace(namespace));
    fixture.putJob(createTemplate("team/import", "* * * * *", Overlap.ALLOW).setPriority(1000));
    fixture.putJob(createBatchSpec("team/once").setPriority(1000));
    completeJob("team/once");
    fixture.decideCommand(Command.newBuilder().setPutNamespace(namespace.setMaxPriority(60)));

    assertThat(dispatchChild("team/import").getCode()).isEqualTo(Code.FORBIDDEN);
    var restart = Command.newBuilder().setRestartJob(RestartJob.newBuilder().setName("team/once"));
    assertThat(fixture.decideCommand(restart).getCode()).isEqualTo(Code.FORBIDDEN);
    assertThat(scaleJob("team/once", 2).getCode()).isEqualTo(Code.FORBIDDEN);
    assertThat(fixture.stopJob("team/once", false).getCode()).isEqualTo(Code.APPLIED);
    advanceMinutes(1);
    assertThat(fixture.getJob(getLastChild("team/import")).getSpec().getPriority()).isEqualTo(60);
  }

  @Test
  void dependentKeepsWaitingForItsLaunchWhenTheCronChanges() {
    fixture.putJob(createTemplate("import", "* * * * *", Overlap.WAIT));
    fixture.putJob(createTemplate("plan", "2 * * * *", Overlap.SKIP).addDependsOn("import"));
    advanceMinutes(2);
    fixture.putJob(createTemplate("import", "30 * * * *", Overlap.WAIT));
    completeJob(getLastChild("import"));
    assertThat(fixture.getTasks(getLastChild("plan"))).isEmpty();

    completeJob(getLastChild("import"));
    assertThat(fixture.getTasks(getLastChild("plan"))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void launchWaitsUntilTheTaskOfAPurgedChildHasExited(boolean hasVolume) {
    JobSpec.Builder spec = createTemplate("import", "* * * * *", Overlap.WAIT);
    if (hasVolume) {
      spec.getTaskBuilder().addVolumesBuilder().setName("data").setPath("data");
    }
    fixture.putJob(spec);
    advanceMinutes(2);
    String first = getLastChild("import");
    fixture.stopJob(first, true);
    assertThat(getLastChild("import")).isEqualTo(first);

    fixture.reportAssignedChanges();
    assertThat(getLastChild("import")).isEqualTo("import@20270115T080200Z");
  }

  @Test
  void reasonOfABlockedJobThatBecomesATemplateFailsNoDependent() {
    fixture.putJob(createSpec("import", 1, 5000).setType(JobType.BATCH));
    fixture.putJob(createTemplate("import", "30 * * * *", Overlap.SKIP));
    fixture.putJob(createTemplate("plan", "1 * * * *", Overlap.SKIP).addDependsOn("import"));
    advanceMinutes(1);

    assertThat(getRecord(getLastChild("plan")).getFailed()).isFalse();
  }

  @Test
  void stoppedTemplateWithoutItsLastChildFailsADependent() {
    fixture.putJob(createTemplate("import", "30 * * * *", Overlap.SKIP));
    fixture.stopJob(dispatchChild("import").getJobName(), true);
    fixture.stopJob("import", false);
    fixture.putJob(createBatchSpec("plan").addDependsOn("import"));

    assertThat(getRecord("plan").getFailed()).isTrue();
  }

  @Test
  void timeThatLaunchedWhileTheClockRanAheadDoesNotLaunchAgain() {
    fixture.putJob(createTemplate("import", "* * * * *", Overlap.ALLOW));
    fixture.stepWallClock(9 * MINUTE_MILLIS);
    advanceMinutes(1);
    fixture.stopJob(getLastChild("import"), true);
    fixture.reportAssignedChanges();
    fixture.stepWallClock(-9 * MINUTE_MILLIS);
    advanceMinutes(10);

    assertThat(listLaunchMinutes()).endsWith(8L, 9L, 11L);
  }
}
