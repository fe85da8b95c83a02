package dev.tiller.core.controller;

import static dev.tiller.core.controller.ReleaseFixture.NAME;
import static dev.tiller.core.controller.ReleaseFixture.createService;
import static dev.tiller.core.controller.ReleaseFixture.createServices;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.controller.releases.Releases;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Release.Status;
import dev.tiller.core.model.ReleaseCommand;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Worker;
import dev.tiller.core.releases.ReleaseCheck;
import dev.tiller.core.state.ClusterState;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a change of a release is done, also after a repeated apply or revert. */
class ReleaseProgressTest {
  private final ReleaseFixture releases = new ReleaseFixture();
  private final ControllerFixture fixture = releases.fixture;

  /** N1717. */
  @Test
  void repeatOfABlockedScalingIsBlockedAndDoesNotPrune() {
    releases.runApply(List.of(createLargeService("web", 1), createService("legacy", "v1")));
    List<JobSpec.Builder> specs = List.of(createLargeService("web", 5));
    assertThat(releases.runApply(specs, "legacy")).isEqualTo(Status.BLOCKED);

    assertThat(isAsSubmitted("web")).isFalse();
    assertThat(releases.runApply(specs, "legacy")).isEqualTo(Status.BLOCKED);
    assertThat(releases.getCommands()).containsEntry("legacy", "v1");

    releases.fleet.addWorkers(1, 100_000, "dc1");
    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);
    assertThat(isAsSubmitted("web")).isTrue();
  }

  /** N1718. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatOfABlockedRevertKeepsTheJobThatServes(boolean halts) {
    releases.runApply(List.of(createLargeService("old", 1)));
    releases.runApply(List.of(createService("new", "v1")), "old");
    releases.fleet.runJob(createLargeService("other", 4));
    assertThat(releases.runRevert()).isEqualTo(Status.BLOCKED);
    if (halts) {
      releases.decideCommand(
          ReleaseCommand.newBuilder()
              .setName(NAME)
              .setHalt(ReleaseCommand.Empty.getDefaultInstance()));
    }

    assertThat(releases.runRevert()).isEqualTo(Status.BLOCKED);
    assertThat(releases.getCommands()).containsKey("new");

    releases.fleet.addWorkers(1, 100_000, "dc1");
    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands()).containsOnlyKeys("old", "other");
  }

  @Test
  void repeatOfAFailedRevertRestoresTheOtherJobsAndRetriesBeforeItDeletes() {
    releases.runApply(List.of(createService("old", "v1"), createService("web", "v1")));
    releases.runApply(List.of(createService("new", "v1"), createService("web", "v2")), "old");
    releases.maxParallelJobs = 1;
    releases.failingSlots = slot -> fixture.getJob("old").slots().toList().contains(slot);
    assertThat(releases.runRevert()).isEqualTo(Status.HALTED);
    assertThat(releases.getCommands()).containsEntry("web", "v2");

    assertThat(releases.runRevert()).isEqualTo(Status.HALTED);
    assertThat(releases.getCommands()).containsEntry("web", "v1").containsKey("new");

    releases.failingSlots = _ -> false;
    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands()).isEqualTo(Map.of("old", "v1", "web", "v1"));
  }

  /** N1721. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementAfterARestartHaltsTheReleaseAndARestartAloneDoesNot(boolean replaces) {
    releases.runApply(List.of(createService("web", "v1")));
    releases.startApply(List.of(createService("web", "v2")));
    fixture.advanceBy(1);
    fixture.decideCommand(
        Command.newBuilder().setRestartJob(RestartJob.newBuilder().setName("web")));
    if (replaces) {
      fixture.putJob(createService("web", "manual"));
    }

    assertThat(releases.runUntilSettled()).isEqualTo(replaces ? Status.HALTED : Status.SUCCEEDED);
  }

  /** N1601. */
  @Test
  void revertReplacesAnApplyThatHasAdvancedSinceItsCheck() {
    releases.runApply(createServices(6, "v1"));
    releases.startApply(createServices(6, "v2"));
    releases.runRound();
    ReleaseCheck check = releases.checkRevert();
    long generation = releases.getGeneration();
    while (releases.getRelease().getStartedCount() < 3) {
      releases.runRound();
    }

    assertThat(releases.startRelease(NAME, check, generation).getCode()).isEqualTo(Code.APPLIED);
    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands().values()).containsOnly("v1");
    assertThat(releases.getRelease().getParameters().getChangeCount()).isEqualTo(3);
    assertThat(releases.getRelease().getParameters().getUnchangedCount()).isEqualTo(3);

    releases.startApply(createServices(6, "v3"));
    assertThat(releases.startRelease(NAME, check, generation).getCode()).isEqualTo(Code.CONFLICT);
  }

  /** V7 and V8. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scalingWhoseTaskDoesNotStartHaltsAtTheProgressDeadline(boolean fails) {
    releases.runApply(List.of(createService("web", "v1")));
    releases.failingSlots = slot -> fails && slot.getIndex() == 1;
    releases.stalledSlots = slot -> !fails && slot.getIndex() == 1;

    assertThat(releases.runApply(List.of(createService("web", "v1").setCount(2))))
        .isEqualTo(Status.HALTED);
    assertThat(releases.getRelease().getDetail()).contains("1 of its 2 tasks have not started");
  }

  /** N1724 and N1725. */
  @Test
  void unchangedJobThatLacksTasksDelaysNoApply() {
    releases.runApply(List.of(createLargeService("api", 1), createService("web", "v1")));
    releases.fleet.scaleJob("api", 5);

    for (String command : List.of("v2", "v3")) {
      assertThat(
              releases.runApply(
                  List.of(createLargeService("api", 5), createService("web", command))))
          .isEqualTo(Status.SUCCEEDED);
    }
    releases.runRevert();
    assertThat(releases.getCommands()).containsEntry("web", "v2");
  }

  @Test
  void unfinishedScalingDoesNotDelayTheChangeThatItMayNeed() {
    releases.runApply(List.of(createService("api", "v1"), createService("db", "v1")));
    releases.stalledSlots = slot -> slot.getIndex() == 1;
    JobSpec.Builder scaled = createService("api", "v1").setCount(2);
    assertThat(releases.runApply(List.of(scaled))).isEqualTo(Status.HALTED);

    releases.startApply(List.of(scaled, createService("db", "v2")));
    releases.runRound();
    assertThat(releases.getCommands()).containsEntry("db", "v2");
    releases.stalledSlots = _ -> false;
    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);
  }

  /** N1730. */
  @Test
  void scalingIsDoneOnceItsSurplusTasksHaveExited() {
    releases.setCpuQuota(600);
    releases.runApply(
        List.of(createService("api", "v1").setCount(4), createService("web", "v1").setCount(2)));
    releases.stalledSlots = slot -> Slots.isStopping(slot.getTask());
    releases.startApply(
        List.of(createService("api", "v1").setCount(2), createService("web", "v1").setCount(4)));
    IntStream.range(0, 8).forEach(_ -> releases.runRound());

    releases.stalledSlots = _ -> false;
    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);
  }

  /** N2012. */
  @Test
  void rolloutThatLowersTheCountIsDoneOnceItsSurplusTasksHaveExited() {
    releases.runApply(List.of(createService("web", "v1").setCount(4)));
    releases.stalledSlots = slot -> slot.getIndex() == 3;
    releases.startApply(List.of(createService("web", "v2")));
    IntStream.range(0, 12).forEach(_ -> releases.runRound());
    assertThat(fixture.getJob("web").record().getStableVersion()).isEqualTo(2);
    assertThat(releases.getRelease().getStatus()).isEqualTo(Status.RUNNING);

    releases.stalledSlots = _ -> false;
    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);
  }

  /** N2010: such a task ends only with its lease, which may last for days. */
  @Test
  void scalingDoesNotWaitForASurplusTaskOnAWorkerThatIsDown() {
    JobSpec.Builder spec = createService("web", "v1").setCount(4);
    spec.getTaskBuilder().setLeaseMs(3_600_000);
    releases.runApply(List.of(spec));
    Attestation.Builder silence =
        Attestation.newBuilder().setSequence(fixture.getState().getSequence()).setElapsedMs(60_000);
    fixture.attestations =
        IntStream.rangeClosed(1, 3).mapToObj(id -> silence.setServerId(id).build()).toList();
    fixture.advanceBy(1_000);
    fixture.advanceBy(1_000);
    assertThat(releases.fleet.getWorker(releases.fleet.getTask("web", 3).getWorkerId()).status())
        .isEqualTo(Worker.Status.DOWN);
    releases.stalledSlots = _ -> true;

    assertThat(releases.runApply(List.of(spec.setCount(2)))).isEqualTo(Status.SUCCEEDED);
    assertThat(fixture.getJob("web").getSummary().stoppingCount()).isEqualTo(2);
  }

  /** N2011. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void scalingDoesNotWaitForAnOlderSlotThatIsGivenUp(int count) {
    JobSpec.Builder spec = createService("web", "v1").setCount(3);
    spec.getRestartBuilder().setMaxAttempts(1);
    releases.runApply(List.of(spec));
    releases.fleet.reportEnds(List.of(releases.fleet.getTask("web", 0)), StopReason.FAILED);

    assertThat(releases.runApply(List.of(spec.setCount(count)))).isEqualTo(Status.SUCCEEDED);
    assertThat(fixture.getJob("web").getSummary().runningCount()).isEqualTo(count - 1);
    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
  }

  /** N2013. */
  @Test
  void repeatOfAFailedRevertRetriesAJobThatHasReturnedToItsFormerOwner() {
    String id = releases.uploadChanges("other", List.of(createService("web", "v1")));
    releases.startRelease(
        "other", ReleaseCheck.checkChanges(fixture.getState(), "other", id, false), 0);
    IntStream.range(0, 8).forEach(_ -> releases.runRound());
    long revision = fixture.getJob("web").getCurrentVersion().getRevision();
    releases.takesOwnership = true;
    releases.runApply(List.of(createService("web", "v2")));
    releases.failingSlots = slot -> slot.getTask().getRevision() == revision;
    assertThat(releases.runRevert()).isEqualTo(Status.HALTED);
    assertThat(releases.getCommands()).containsEntry("web", "v2");

    releases.failingSlots = _ -> false;
    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands()).containsEntry("web", "v1");
    assertThat(fixture.getState().getReleases().getOwnerName(fixture.getJob("web")))
        .isEqualTo("other");
  }

  /** N1731. */
  @Test
  void releaseIsBlockedWhileCanariesHoldTheQuotaOfAnotherChange() {
    releases.setCpuQuota(500);
    JobSpec.Builder api = createService("api", "v1").setCount(2);
    api.getUpdateBuilder().setCanary(1);
    api.getTaskBuilder().getResourcesBuilder().setCpuMillis(200);
    releases.runApply(List.of(api));
    api.getTaskBuilder().getResourcesBuilder().setCpuMillis(100);

    assertThat(releases.runApply(List.of(api, createService("search", "v1").setCount(3))))
        .isEqualTo(Status.BLOCKED);
    assertThat(releases.getRelease().getDetail()).startsWith("job search: ").contains("quota");

    releases.decideCommand(
        ReleaseCommand.newBuilder()
            .setName(NAME)
            .setPromote(ReleaseCommand.Empty.getDefaultInstance()));
    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getRelease().getDetail()).isEmpty();
  }

  /** N1726. */
  @Test
  void revertToAVersionThatHasLeftTheHistoryHasNoCanaries() {
    JobSpec.Builder spec = createService("web", "v1").setCount(4);
    spec.getUpdateBuilder().setCanary(1);
    releases.runApply(List.of(spec));
    releases.runApply(List.of(createService("web", "v2").setCount(4)));
    for (int index = 0; index < 8; index++) {
      releases.fleet.runJob(createService("web", "manual-" + index).setCount(4));
    }
    assertThat(fixture.getJob("web").findVersion(1)).isNull();

    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
  }

  /** N1739. */
  @Test
  void revertReturnsAStoppedJobToItsFormerOwner() {
    String id = releases.uploadChanges("other", List.of(createService("web", "v1")));
    releases.startRelease(
        "other", ReleaseCheck.checkChanges(fixture.getState(), "other", id, false), 0);
    IntStream.range(0, 8).forEach(_ -> releases.runRound());
    fixture.stopJob("web", /* purge= */ false);
    releases.takesOwnership = true;
    releases.runApply(List.of(createService("web", "v2")));

    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands()).containsEntry("web", "stopped");
    assertThat(fixture.getState().getReleases().getOwnerName(fixture.getJob("web")))
        .isEqualTo("other");
  }

  /** N1910. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertOfAHaltedApplyWithoutChangesKeepsTheApplyBeforeIt(boolean isHaltedByUser) {
    releases.runApply(createServices(2, "v1"));
    releases.runApply(createServices(2, "v2"));
    fixture.decideCommand(
        Command.newBuilder().setRestartJob(RestartJob.newBuilder().setName("job-000")));
    releases.startApply(createServices(2, "v2"));
    fixture.advanceBy(1);
    if (isHaltedByUser) {
      releases.decideCommand(
          ReleaseCommand.newBuilder()
              .setName(NAME)
              .setHalt(ReleaseCommand.Empty.getDefaultInstance()));
    } else {
      fixture.stopJob("job-000", /* purge= */ false);
    }
    assertThat(releases.runUntilSettled()).isEqualTo(Status.HALTED);

    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands()).containsEntry("job-001", "v2");
  }

  /** N1971. */
  @Test
  void defaultLimitCoversServicesThatHaveLostTheirTasks() {
    releases.runApply(createServices(6, "v1"));
    releases.fleet.reportEnds(fixture.findTasks(_ -> true), StopReason.FAILED);
    assertThat(fixture.findTasks(_ -> true)).isEmpty();

    releases.startApply(createServices(6, "bad"));
    fixture.advanceBy(1);
    assertThat(releases.getCommands().values()).containsOnlyOnce("bad");
  }

  private boolean isAsSubmitted(String name) {
    ClusterState state = fixture.getState();
    return Releases.isAsSubmitted(state, state.getReleases().jobs().findRecord(name));
  }

  /** Each task needs a worker of its own. */
  private static JobSpec.Builder createLargeService(String name, int count) {
    JobSpec.Builder spec = createService(name, "v1").setCount(count);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(60_000);
    spec.getUpdateBuilder().setProgressDeadlineMs(600_000);
    return spec;
  }
}
