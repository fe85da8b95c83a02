package dev.tiller.core.controller;

import static dev.tiller.core.controller.ReleaseFixture.NAME;
import static dev.tiller.core.controller.ReleaseFixture.createService;
import static dev.tiller.core.controller.ReleaseFixture.createServices;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.core.controller.releases.ReleaseCommands;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Release.Status;
import dev.tiller.core.model.ReleaseCommand;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.releases.CapacityPreview;
import dev.tiller.core.releases.ReleaseCheck;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.scrub.Scrubber;
import dev.tiller.core.state.snapshot.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReleaseTest {
  private static final ReleaseCommand.Empty EMPTY = ReleaseCommand.Empty.getDefaultInstance();

  private final ReleaseFixture releases = new ReleaseFixture();
  private final ControllerFixture fixture = releases.fixture;

  @Test
  void defaultLimitGrowsFromATwentiethToAFifthOfTheJobs() {
    releases.startApply(createServices(100, "v1"));
    fixture.advanceBy(1);
    assertThat(releases.getCommands()).as("new jobs start at once").hasSize(100);
    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);

    releases.startApply(createServices(100, "v2"));
    fixture.advanceBy(1_000);
    assertThat(countJobs("v2")).isEqualTo(5);
    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);
    assertThat(countJobs("v2")).isEqualTo(100);
    assertThat(releases.maxUnavailableJobCount).isEqualTo(20);
  }

  @Test
  void explicitLimitHoldsUnderANewLeaderInEveryRound() {
    releases.runApply(createServices(20, "v1"));
    releases.maxParallelJobs = 3;
    releases.startApply(createServices(20, "v2"));
    for (int round = 0; round < 100; round++) {
      fixture.changeLeader();
      releases.runRound();
    }

    assertThat(releases.getRelease().getStatus()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getRelease().getSucceededCount()).isEqualTo(20);
    assertThat(releases.maxUnavailableJobCount).isEqualTo(3);
    assertThat(fixture.getState().getJobs()).allMatch(job -> job.record().getVersion() == 2);
  }

  @Test
  void stepOfADroppedEntryIsTakenAgain() {
    releases.runApply(createServices(4, "v1"));
    releases.startApply(createServices(4, "v2"));
    fixture.advanceClock(1);
    fixture.controller.scheduleJobs();
    Entry dropped = fixture.proposed.sealEntry();
    assertThat(dropped.getTransactionsList()).anyMatch(write -> write.getReleaseWritesCount() > 0);
    fixture.proposed.restartAt(fixture.getState());
    fixture.controller.retryEntry(dropped);

    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);
    assertThat(countJobs("v2")).isEqualTo(4);
  }

  @Test
  void failedRolloutHaltsTheReleaseBeforeItPrunes() {
    releases.runApply(createServices(10, "v1"));
    List<JobSpec.Builder> specs = createServices(9, "v2");
    specs.get(2).getTaskBuilder().setCommand(0, "bad");
    releases.maxParallelJobs = 1;

    assertThat(releases.runApply(specs, "job-009")).isEqualTo(Status.HALTED);
    assertThat(releases.getRelease().getDetail())
        .startsWith("job job-002: its rollout failed and is reverted");
    assertThat(releases.getCommands().values())
        .containsExactly("v2", "v2", "v1", "v1", "v1", "v1", "v1", "v1", "v1", "v1");
  }

  @Test
  void applyAfterAHaltTriesTheFailedJobFirstAndARevertUndoesBoth() {
    releases.runApply(createServices(6, "v1"));
    List<JobSpec.Builder> specs = createServices(6, "v2");
    specs.get(3).getTaskBuilder().setCommand(0, "bad");
    assertThat(releases.runApply(specs)).isEqualTo(Status.HALTED);

    releases.startApply(createServices(6, "v3"));
    fixture.advanceBy(1);
    assertThat(releases.getCommands().values()).containsExactly("v2", "v2", "v2", "v3", "v1", "v1");
    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);

    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(countJobs("v1")).isEqualTo(6);
  }

  @Test
  void revertRestoresUpdatedCreatedAndPrunedJobsAfterTheirHistoryIsGone() {
    JobSpec.Builder large = createService("pruned", "v1" + "x".repeat(5_000));
    releases.runApply(
        List.of(createService("updated", "v1").setCount(2), createService("kept", "v1")));
    releases.fixture.putJob(large.setCount(0));
    releases.runApply(List.of(large));
    Map<String, String> before = releases.getCommands();
    releases.runApply(
        List.of(createService("updated", "v2"), createService("created", "v2")), "pruned");
    assertThat(releases.getCommands())
        .containsEntry("pruned", "stopped")
        .containsEntry("created", "v2");
    fixture.stopJob("pruned", /* purge= */ true);
    for (int index = 0; index < 8; index++) {
      releases.fleet.runJob(createService("updated", "manual-" + index));
    }
    assertThat(fixture.getJob("updated").findVersion(1)).isNull();

    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands()).isEqualTo(before);
    assertThat(fixture.getTasks("updated")).hasSize(2);

    long number = releases.getRelease().getNumber();
    releases.runRevert();
    assertThat(releases.getRelease().getNumber()).as("a second revert").isEqualTo(number);
  }

  /** N1042. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void revertRestoresACountThatTheApplySetAndKeepsOneThatAUserSet(int count) {
    releases.keepsCounts = true;
    releases.runApply(createServices(2, "v1"));
    releases.fleet.scaleJob("job-000", 2);
    List<JobSpec.Builder> specs = createServices(2, "v2");
    specs.getLast().getTaskBuilder().setCommand(0, "bad");
    assertThat(releases.runApply(specs)).isEqualTo(Status.HALTED);
    releases.fleet.scaleJob("job-001", 3);
    releases.keepsCounts = false;
    releases.runApply(List.of(createService("job-000", "v3").setCount(count)));

    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(countJobs("v1")).isEqualTo(2);
    assertThat(fixture.getTasks("job-000")).hasSize(2);
    assertThat(fixture.getTasks("job-001")).hasSize(3);
  }

  /** N1044. */
  @Test
  void revertReturnsAJobToItsFormerOwner() {
    String id = releases.uploadChanges("other", List.of(createService("taken", "v1")));
    releases.startRelease(
        "other", ReleaseCheck.checkChanges(fixture.getState(), "other", id, false), 0);
    releases.runRound();
    releases.fleet.runJob(createService("manual", "v1"));
    releases.takesOwnership = true;
    releases.runApply(List.of(createService("taken", "v2"), createService("manual", "v1")));
    assertThat(fixture.getState().getReleases().getJobs(NAME)).hasSize(2);

    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(countJobs("v1")).isEqualTo(2);
    assertThat(fixture.getState().getReleases().getOwnerName(fixture.getJob("taken")))
        .isEqualTo("other");
    assertThat(fixture.getState().getReleases().getOwnerName(fixture.getJob("manual"))).isEmpty();
  }

  @Test
  void applyWithoutChangesKeepsWhatARevertRestores() {
    releases.runApply(createServices(2, "v1"));
    releases.runApply(createServices(2, "v2"));
    releases.runApply(createServices(2, "v2"));

    releases.runRevert();
    assertThat(countJobs("v1")).isEqualTo(2);
  }

  @Test
  void revertOfAnApplyThatHaltedBeforeItsFirstChangeChangesNothing() {
    releases.runApply(createServices(2, "v1"));
    releases.startApply(createServices(2, "v2"));
    releases.decideCommand(ReleaseCommand.newBuilder().setName(NAME).setHalt(EMPTY));

    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(countJobs("v1")).isEqualTo(2);
  }

  @Test
  void secondApplyIsRefusedWhileTheFirstRollsAndIfItsReadIsOlder() {
    releases.runApply(createServices(2, "v1"));
    long generation = releases.getGeneration();
    ReleaseCheck second = releases.checkUpload(createServices(2, "v3"));
    releases.startApply(createServices(2, "v2"));

    assertThat(releases.startRelease(NAME, second, releases.getGeneration()).getMessage())
        .startsWith("release=shop is still rolling number=2");
    releases.runUntilSettled();
    assertThat(releases.startRelease(NAME, second, generation).getMessage())
        .startsWith("another apply or revert has changed release=shop");
    assertThat(countJobs("v2")).isEqualTo(2);
  }

  @Test
  void interruptedUploadChangesNothingAndExpires() {
    long chargeBytes = StateBudget.getChargeBytes(fixture.getState());
    ReleaseCheck check = releases.checkUpload(createServices(3, "v1"));
    fixture.advanceBy(ReleaseCommands.UPLOAD_TIMEOUT_MILLIS - 1_001);
    assertThat(StateBudget.getChargeBytes(fixture.getState())).isGreaterThan(chargeBytes);

    fixture.advanceBy(1_001);
    assertThat(StateBudget.getChargeBytes(fixture.getState())).isEqualTo(chargeBytes);
    assertThat(releases.startRelease(NAME, check, 0).getMessage())
        .startsWith("the upload has 0 changes, expected=3");
    assertThat(releases.getCommands()).isEmpty();
  }

  @Test
  void uploadBeyondTheStateBudgetIsRefused() {
    fixture.controller.recordStateBudget(StateBudget.getChargeBytes(fixture.getState()) + 80_000);
    fixture.runUntilSettled();
    assertThat(releases.checkUpload(createServices(20, "v1")).problems())
        .singleElement()
        .asString()
        .startsWith("the state budget is exhausted");

    ReleaseCommand.Builder stage = ReleaseCommand.newBuilder().setName(NAME);
    stage
        .getStageBuilder()
        .setChangeSetId("large")
        .addChangesBuilder()
        .setJobName("job")
        .getInputBuilder()
        .setSpec(ByteString.copyFrom(new byte[80_000]));
    assertThat(releases.decideCommand(stage).getMessage())
        .startsWith("the state budget is exhausted");
  }

  @Test
  void shareOfTheStateBudgetIsCheckedForAllJobsTogether() {
    fixture.controller.recordStateBudget(1_000_000);
    List<JobSpec.Builder> specs = createServices(19, "v1");
    specs.forEach(spec -> spec.setCount(100));
    assertThat(releases.checkUpload(specs).problems()).isEmpty();

    fixture.decideCommand(
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("other")));
    assertThat(releases.checkUpload(specs).problems())
        .singleElement()
        .asString()
        .startsWith("namespace=default has exhausted its share");
  }

  @Test
  void commandForAnEarlierNumberIsRefused() {
    releases.runApply(createServices(2, "v1"));
    releases.startApply(createServices(2, "v2"));
    ReleaseCommand.Builder halt = ReleaseCommand.newBuilder().setName(NAME).setHalt(EMPTY);

    assertThat(releases.decideCommand(halt.setExpectedNumber(1)).getMessage())
        .isEqualTo("release=shop has number=2, expected=1");
    assertThat(releases.decideCommand(halt.setExpectedNumber(2)).getCode()).isEqualTo(Code.APPLIED);
  }

  @Test
  void scrubberFindsAChangeThatDiffersFromTheDigest() {
    ClusterState before = fixture.getState();
    releases.uploadChanges(NAME, createServices(1, "v1"));
    var damaged = new ClusterState(before);
    damaged.releases = fixture.getState().getReleases();
    var scrubber = new Scrubber();

    assertThat(scrubber.scrubState(before, true).digestMismatch()).isFalse();
    assertThat(scrubber.scrubState(damaged, false).digestMismatch()).isTrue();
    assertThatThrownBy(() -> new Snapshot(damaged, 1).writeTo(new ByteArrayOutputStream()))
        .hasMessageContaining("the snapshot's records have digest=");
  }

  @Test
  void quotaIsCheckedForAllJobsTogether() {
    releases.setCpuQuota(1_000);
    assertThat(releases.checkUpload(createServices(10, "v1")).problems()).isEmpty();
    assertThat(releases.checkUpload(createServices(11, "v1")).problems())
        .containsExactly(
            "the cpu quota of namespace=default is 1000m; together, the changes would raise the usage from 0m to 1100m");
  }

  /** N1045. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void renamedJobTakesOverItsStaticPort(int maxParallelJobs) {
    releases.maxParallelJobs = maxParallelJobs;
    JobSpec.Builder spec = runJobWithStaticPort(4).setName("new");

    assertThat(listBlockedJobs(spec)).isEmpty();
    assertThat(releases.runApply(List.of(spec), "a-other", "old")).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands())
        .isEqualTo(Map.of("a-other", "stopped", "old", "stopped", "new", "v1"));
    assertThat(fixture.getTasks("new")).hasSize(4);

    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(fixture.getTasks("old")).hasSize(4);
  }

  @Test
  void holderOfAStaticPortKeepsRunningIfItsSuccessorWouldNotFitAnyway() {
    JobSpec.Builder spec = runJobWithStaticPort(4).setName("new");
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(200_000);

    assertThat(listBlockedJobs(spec)).containsExactly("new");
    assertThat(releases.runApply(List.of(spec), "old")).isEqualTo(Status.BLOCKED);
    assertThat(releases.getCommands()).containsEntry("old", "v1");
  }

  @Test
  void holderOfAStaticPortKeepsRunningIfItsSuccessorFitsBesideIt() {
    JobSpec.Builder spec = runJobWithStaticPort(2).setName("new");
    spec.getTaskBuilder().setCommand(0, "bad");

    assertThat(releases.runApply(List.of(spec), "old")).isEqualTo(Status.HALTED);
    assertThat(releases.getCommands()).containsEntry("old", "v1");
  }

  /** Applies the jobs "a-other" and "old", which holds port 80 on {@code count} of four workers. */
  private JobSpec.Builder runJobWithStaticPort(int count) {
    JobSpec.Builder spec = createService("old", "v1").setCount(count);
    spec.getTaskBuilder().getResourcesBuilder().addPortNames("http").addStaticPorts(80);
    spec.getUpdateBuilder().setProgressDeadlineMs(600_000);
    assertThat(releases.runApply(List.of(spec, createService("a-other", "v1"))))
        .isEqualTo(Status.SUCCEEDED);
    return spec;
  }

  private Set<String> listBlockedJobs(JobSpec.Builder successor) {
    ReleaseCheck check = releases.checkUpload(List.of(successor), "old");
    return CapacityPreview.findBlockedJobs(fixture.getState(), check, 0, () -> {}).keySet();
  }

  @Test
  void fullQuotaMovesFromAShrunkAndAPrunedJobToOthers() {
    releases.setCpuQuota(600);
    releases.runApply(
        List.of(
            createService("a", "v1"),
            createService("b", "v1").setCount(3),
            createService("c", "v1").setCount(2)));

    assertThat(
            releases.runApply(
                List.of(
                    createService("a", "v1").setCount(3),
                    createService("b", "v1"),
                    createService("d", "v1").setCount(2)),
                "c"))
        .isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands())
        .isEqualTo(Map.of("a", "v1", "b", "v1", "c", "stopped", "d", "v1"));
    assertThat(fixture.getTasks("a")).hasSize(3);
  }

  @Test
  void revertSubmitsARefusedChangeAgain() {
    releases.runApply(List.of(createService("a", "v1")));
    releases.runApply(List.of(createService("b", "v1")), "a");
    fixture.decideCommand(
        Command.newBuilder()
            .setPutNamespace(Namespace.newBuilder().setName("default").setMaxPriority(1)));
    assertThat(releases.runRevert()).isEqualTo(Status.HALTED);

    releases.setCpuQuota(1_000);
    assertThat(releases.runRevert()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands()).isEqualTo(Map.of("a", "v1"));
  }

  @Test
  void cycleIsFoundThroughAJobOutsideTheReleaseAndAReversalIsNone() {
    fixture.putJob(createBatchJob("outside", "b"));
    assertThat(
            releases
                .checkUpload(List.of(createBatchJob("a", "outside"), createBatchJob("b", "a")))
                .problems())
        .containsExactly("depends_on has a cycle: a -> outside -> b -> a");

    releases.runApply(List.of(createBatchJob("c"), createBatchJob("d", "c")));
    assertThat(releases.runApply(List.of(createBatchJob("c", "d"), createBatchJob("d"))))
        .isEqualTo(Status.SUCCEEDED);
  }

  /** N1047. */
  @Test
  void pruneWarnsOfAnUnchangedJobThatDependsOnIt() {
    releases.runApply(List.of(createBatchJob("a"), createBatchJob("b", "a")));

    assertThat(releases.checkUpload(List.of(), "a").warnings())
        .containsExactly("job b depends on job a, which is pruned");
    assertThat(releases.checkUpload(List.of(), "a", "b").warnings()).isEmpty();
  }

  @Test
  void dependentJobDoesNotAcceptThePreviousRunOfItsDependency() {
    releases.runApply(List.of(createBatchJob("z")));
    releases.fleet.reportEnds(fixture.getTasks("z"), StopReason.COMPLETED);
    JobSpec.Builder changed = createBatchJob("z");
    changed.getTaskBuilder().setCommand(0, "v2");
    releases.maxParallelJobs = 1;

    releases.startApply(List.of(createBatchJob("a", "z"), changed));
    fixture.advanceBy(1);
    assertThat(fixture.getJob("a").record().getBlockedReason())
        .isEqualTo("waiting for job z to complete");
    assertThat(listAuditedJobs()).containsExactly("z", "z", "a");
  }

  @Test
  void canariesDelayOnlyThePrunesUntilTheyArePromoted() {
    List<JobSpec.Builder> specs = createServices(4, "v1");
    specs.getFirst().setCount(3).getUpdateBuilder().setCanary(1);
    releases.runApply(specs);
    specs.removeLast();
    specs.forEach(spec -> spec.getTaskBuilder().setCommand(0, "v2"));

    assertThat(releases.runApply(specs, "job-003")).isEqualTo(Status.AWAITING_PROMOTION);
    assertThat(releases.getCommands().values()).containsExactly("v2", "v2", "v2", "v1");

    releases.decideCommand(ReleaseCommand.newBuilder().setName(NAME).setPromote(EMPTY));
    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands()).containsEntry("job-003", "stopped");
    assertThat(releases.runRevert()).as("a revert has no canaries").isEqualTo(Status.SUCCEEDED);
    assertThat(countJobs("v1")).isEqualTo(4);
  }

  @Test
  void previewAndReleaseAgreeOnTheJobThatDoesNotFit() {
    releases.runApply(List.of(createLargeService("a", 3)));
    List<JobSpec.Builder> specs = List.of(createLargeService("a", 1), createLargeService("b", 3));
    assertThat(findBlockedJobs(specs)).isEmpty();

    specs.getLast().setCount(4).getUpdateBuilder().setProgressDeadlineMs(600_000);
    assertThat(findBlockedJobs(specs)).containsOnlyKeys("b");
    assertThat(releases.runApply(specs)).isEqualTo(Status.BLOCKED);

    releases.fleet.addWorkers(1, 100_000, "dc1");
    assertThat(releases.runUntilSettled()).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void jobOfAnotherReleaseIsNeitherChangedNorPruned() {
    releases.runApply(List.of(createService("a", "v1")));
    PutJob put = PutJob.newBuilder().setSpec(createService("a", "v2")).build();
    assertThat(releases.createPreparer("other").preparePut(put, false).problem())
        .startsWith("release shop owns it");
    assertThat(releases.createPreparer("other").preparePut(put, true).problem()).isNull();
    assertThat(releases.createPreparer("other").preparePrune("a").problem())
        .startsWith("release other does not own it");

    String id = releases.uploadChanges("other", List.of(createService("b", "v2")));
    releases.runApply(List.of(createService("b", "v1")));
    releases.startRelease(
        "other", ReleaseCheck.checkChanges(fixture.getState(), "other", id, false), 0);
    releases.runRound();
    assertThat(fixture.getState().getReleases().findRelease("other").getDetail())
        .isEqualTo("job b: release shop owns it");
    assertThat(countJobs("v1")).isEqualTo(2);
  }

  @Test
  void pruneLeavesAJobThatAUserCreatedAgain() {
    releases.runApply(createServices(2, "v1"));
    fixture.stopJob("job-001", /* purge= */ true);
    releases.fleet.runJob(createService("job-001", "manual"));

    assertThat(releases.runApply(List.of(), "job-001")).isEqualTo(Status.SUCCEEDED);
    assertThat(releases.getCommands()).containsEntry("job-001", "manual");
    assertThat(fixture.getState().getReleases().getJobs(NAME)).hasSize(1);
  }

  @Test
  void deletionFreesEveryRecordAndLeavesTheJobs() {
    releases.runApply(createServices(300, "v1"));
    releases.decideCommand(ReleaseCommand.newBuilder().setName(NAME).setDelete(EMPTY));
    fixture.advanceBy(1);

    assertThat(releases.getRelease()).isNull();
    assertThat(fixture.getState().getReleases().getChargeBytes()).isZero();
    assertThat(fixture.getState().getReleases().getDigest()).isZero();
    assertThat(countJobs("v1")).isEqualTo(300);
  }

  @Test
  void snapshotInMidReleaseHasEveryRecord() throws IOException {
    releases.runApply(createServices(40, "v1"));
    releases.startApply(createServices(40, "v2"));
    releases.uploadChanges("other", List.of(createService("b", "v1")));
    releases.runRound();
    var bytes = new ByteArrayOutputStream();
    new Snapshot(fixture.getState(), 1).writeTo(bytes);

    ClusterState restored =
        Snapshot.readFrom(new ByteArrayInputStream(bytes.toByteArray())).state();
    assertThat(restored.getReleases().listWrites())
        .containsExactlyElementsOf(fixture.getState().getReleases().listWrites());
    assertThat(restored.getReleases().sets()).hasSize(3);
    assertThat(StateBudget.getChargeBytes(restored))
        .isEqualTo(StateBudget.getChargeBytes(fixture.getState()));
    assertThat(new Scrubber().scrubState(restored, true).hasDerivedDamage()).isFalse();
  }

  @Test
  void largeReleaseTakesRoundsOfBoundedSize() {
    releases.startApply(createServices(3_000, "v1"));
    fixture.advanceClock(1);
    int maxCreatedCount = 0;
    for (boolean hasWork = true; hasWork; ) {
      int jobCount = fixture.getState().getJobCount();
      hasWork = fixture.runRound();
      maxCreatedCount = Math.max(maxCreatedCount, fixture.getState().getJobCount() - jobCount);
    }

    assertThat(fixture.getState().getJobCount()).isEqualTo(3_000);
    assertThat(maxCreatedCount).isLessThan(300);
  }

  @Test
  void releaseRequiresFeatureLevel4() {
    CommandResult result =
        new ControllerFixture(3)
            .decideCommand(
                Command.newBuilder()
                    .setRelease(ReleaseCommand.newBuilder().setName(NAME).setHalt(EMPTY)));

    assertThat(result.getCode()).isEqualTo(Code.CONFLICT);
    assertThat(result.getMessage()).isEqualTo("a release requires version 0.4.0 on every server");
  }

  private Map<String, String> findBlockedJobs(List<JobSpec.Builder> specs) {
    ReleaseCheck check = releases.checkUpload(specs);
    return CapacityPreview.findBlockedJobs(fixture.getState(), check, 0, () -> {});
  }

  private List<String> listAuditedJobs() {
    return fixture.getState().getAuditLog().openRecords().stream()
        .map(AuditRecord::getSubject)
        .toList();
  }

  private long countJobs(String command) {
    return releases.getCommands().values().stream().filter(command::equals).count();
  }

  private static JobSpec.Builder createLargeService(String name, int count) {
    JobSpec.Builder spec = createService(name, "v1").setCount(count);
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(60_000);
    return spec;
  }

  private static JobSpec.Builder createBatchJob(String name, String... dependencies) {
    return createService(name, "v1").setType(JobType.BATCH).addAllDependsOn(List.of(dependencies));
  }
}
