package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.tiller.core.controller.releases.Releases;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.Release.Status;
import dev.tiller.core.model.ReleaseCommand;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.releases.ChangePreparer;
import dev.tiller.core.releases.ReleaseCheck;
import dev.tiller.server.log.driver.CompactionPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Releases whose leaders crash while they roll. Each entry is checked against the limit of jobs.
 */
class ReleaseTest extends DirectedTest {
  private static final String NAME = "shop";
  private static final int JOB_COUNT = 12;
  private static final int MAX_PARALLEL_JOBS = 3;

  private int uploadCount;
  private int leaderChangeCount;

  @Override
  void configureCluster() {
    // A restarted server then loads the release's records from a snapshot.
    cluster.compaction =
        new CompactionPolicy(2 << 10, Duration.ofSeconds(1), 1 << 20, Duration.ofMillis(200));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void applyAndRevertChangeEachJobOnceThroughLeaderChanges(int seed) {
    var random = new SplittableRandom(seed);
    startFirstRelease();
    List<JobSpec.Builder> specs = createServices("v2");
    specs.getLast().setName("created");

    assertThat(startApply(uploadChanges(specs, "job-11"), getRelease().getGeneration()))
        .isEqualTo(Code.APPLIED);
    assertThat(changeLeadersUntilEnd(random)).isEqualTo(Status.SUCCEEDED);
    assertThat(getRunningCommands()).hasSize(JOB_COUNT).containsOnly("v2");
    assertThat(getJob("job-11").record().getStopped()).isTrue();

    startRevert();
    assertThat(changeLeadersUntilEnd(random)).isEqualTo(Status.SUCCEEDED);
    assertThat(getRunningCommands()).hasSize(JOB_COUNT).containsOnly("v1");
    assertThat(cluster.getState().findVisibleJob("created")).isNull();
    assertThat(createServices("v1"))
        .allMatch(spec -> getJob(spec.getName()).record().getVersion() == 3);
    assertThat(leaderChangeCount).isGreaterThanOrEqualTo(2);
  }

  @Test
  void failedRolloutHaltsTheReleaseUnderAnyLeader() {
    startFirstRelease();
    List<JobSpec.Builder> specs = createServices("v2");
    specs.forEach(spec -> Jobs.makeFailing(spec, 100));

    startApply(uploadChanges(specs), getRelease().getGeneration());
    assertThat(changeLeadersUntilEnd(new SplittableRandom(1))).isEqualTo(Status.HALTED);
    cluster.runFor(10 * SECOND);

    assertThat(getRelease().getStartedCount()).isEqualTo(MAX_PARALLEL_JOBS);
    assertThat(getRelease().getFailedCount()).isEqualTo(MAX_PARALLEL_JOBS);
    assertThat(getRunningCommands()).hasSize(JOB_COUNT).containsOnly("v1");
  }

  @Test
  void secondApplyIsRefusedDuringTheFirstAndAfterItIfItReadTheJobsBefore() {
    startFirstRelease();
    long generation = getRelease().getGeneration();
    ReleaseCheck second = uploadChanges(createServices("v3"));
    startApply(uploadChanges(createServices("v2")), generation);
    cluster.runUntil(
        "the limit is reached", SECOND, () -> getRelease().getStartedCount() == MAX_PARALLEL_JOBS);

    assertThat(startApply(second, getRelease().getGeneration())).isEqualTo(Code.CONFLICT);
    assertThat(changeLeadersUntilEnd(new SplittableRandom(1))).isEqualTo(Status.SUCCEEDED);
    assertThat(startApply(second, generation)).isEqualTo(Code.CONFLICT);
    assertThat(getRunningCommands()).containsOnly("v2");
  }

  @Test
  void pruneLeavesAJobThatAUserCreatedAgain() {
    startFirstRelease();
    execute(Jobs.stopJob("job-11", /* purge= */ true));
    runJob(createServices("manual").getLast());

    startApply(uploadChanges(List.of(), "job-11"), getRelease().getGeneration());
    assertThat(changeLeadersUntilEnd(new SplittableRandom(1))).isEqualTo(Status.SUCCEEDED);
    assertThat(getRunning("job-11")).hasSize(1);
  }

  private void startFirstRelease() {
    startCluster(3, 3);
    requireAllLeases();
    startApply(uploadChanges(createServices("v1")), 0);
    cluster.runUntil(
        "the first apply ends", 20 * SECOND, () -> !Releases.isUnfinished(getRelease()));
    cluster.committedLog.addObserver((_, _, _) ->
        assertThat(
                Streams.stream(cluster.getState().getJobs())
                    .filter(job -> job.isVisible() && !job.record().getStopped())
                    .filter(job -> job.record().getRollout().getStatus() == Rollout.Status.RUNNING))
            .hasSizeLessThanOrEqualTo(MAX_PARALLEL_JOBS));
  }

  private Status changeLeadersUntilEnd(SplittableRandom random) {
    for (int count = 0; Releases.isUnfinished(getRelease()); count++) {
      assertThat(count).as("leader changes until the release ends").isLessThan(30);
      cluster.runFor(random.nextLong(SECOND));
      cluster.runUntil(
          "all servers serve",
          20 * SECOND,
          () -> cluster.servers.stream().allMatch(Server::isServing));
      leaderChangeCount += Releases.isUnfinished(getRelease()) ? 1 : 0;
      changeLeader();
    }
    cluster.runUntilSettled();
    return getRelease().getStatus();
  }

  private static List<JobSpec.Builder> createServices(String command) {
    List<JobSpec.Builder> specs = new ArrayList<>();
    for (int index = 0; index < JOB_COUNT; index++) {
      JobSpec.Builder spec =
          setCommand(Jobs.createService("job-%02d".formatted(index), 1), command);
      spec.getUpdateBuilder().setMinHealthyMs(1_000).setAutoRevert(true);
      specs.add(spec);
    }
    return specs;
  }

  private ReleaseCheck uploadChanges(List<JobSpec.Builder> specs, String... prunedNames) {
    var preparer = new ChangePreparer(cluster.getState(), NAME, cluster.getWallMillis());
    ReleaseCommand.Stage.Builder stage =
        ReleaseCommand.Stage.newBuilder().setChangeSetId(NAME + ":" + ++uploadCount);
    for (JobSpec.Builder spec : specs) {
      stage.addChanges(
          preparer.preparePut(PutJob.newBuilder().setSpec(spec).build(), false).change());
    }
    for (String name : prunedNames) {
      stage.addChanges(preparer.preparePrune(name).change());
    }
    execute(
        Command.newBuilder().setRelease(ReleaseCommand.newBuilder().setName(NAME).setStage(stage)));
    return ReleaseCheck.checkChanges(cluster.getState(), NAME, stage.getChangeSetId(), false);
  }

  private void startRevert() {
    Release release = getRelease();
    ReleaseCheck check =
        ReleaseCheck.checkChanges(cluster.getState(), NAME, release.getUndoSetId(), true);
    assertThat(startApply(check, release.getGeneration())).isEqualTo(Code.APPLIED);
  }

  private Code startApply(ReleaseCheck check, long generation) {
    ReleaseCommand.Builder command = ReleaseCommand.newBuilder().setName(NAME);
    command
        .getStartBuilder()
        .setExpectedGeneration(generation)
        .setParameters(check.parameters().toBuilder().setMaxParallelJobs(MAX_PARALLEL_JOBS));
    return execute(Command.newBuilder().setRelease(command)).getCode();
  }

  private Release getRelease() {
    return cluster.getState().getReleases().findRelease(NAME);
  }

  private List<String> getRunningCommands() {
    return Streams.stream(cluster.getState().getJobs())
        .flatMap(job -> getRunning(job.name()).stream())
        .map(run -> run.launch.getTemplate().getCommand(0))
        .toList();
  }
}
