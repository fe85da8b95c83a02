package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.jobs.FinishedJobs;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DispatchJob;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.model.Schedule.Overlap;
import dev.tiller.core.model.StopReason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DependencyTest {
  private final ControllerFixture fixture = new ControllerFixture();

  @BeforeEach
  void registerWorker() {
    fixture.registerWorker("a", 1000, 1);
  }

  private static JobSpec.Builder createBatchSpec(String name) {
    return createSpec(name, 1, 100).setType(JobType.BATCH);
  }

  private static JobSpec.Builder createScheduledSpec(String name, Overlap overlap) {
    return createBatchSpec(name)
        .setSchedule(
            Schedule.newBuilder().setCron("* * * * *").setTimeZone("UTC").setOverlap(overlap));
  }

  private String getLastChild(String templateName) {
    return fixture.getJob(templateName).record().getLastChild();
  }

  private void completeJob(String name) {
    fixture.reportTask(fixture.getTasks(name).getFirst(), StopReason.COMPLETED);
  }

  private String dispatchChild(String name) {
    return fixture
        .decideCommand(Command.newBuilder().setDispatchJob(DispatchJob.newBuilder().setName(name)))
        .getJobName();
  }

  @Test
  void eachDependentFollowsTheUpstreamRunOfItsOwnTime() {
    fixture.putJob(createScheduledSpec("report", Overlap.ALLOW).addDependsOn("import"));
    fixture.putJob(createScheduledSpec("import", Overlap.ALLOW));
    fixture.advanceBy(60_000);
    String firstImport = getLastChild("import");
    String firstReport = getLastChild("report");
    fixture.advanceBy(60_000);
    fixture.changeLeader();

    completeJob(getLastChild("import"));
    assertThat(fixture.getTasks(getLastChild("report"))).hasSize(1);
    assertThat(fixture.getTasks(firstReport)).isEmpty();

    completeJob(firstImport);
    assertThat(fixture.getTasks(firstReport)).hasSize(1);
  }

  @Test
  void laterDispatchDoesNotReplaceTheChildThatAJobWaitsFor() {
    fixture.putJob(createScheduledSpec("import", Overlap.ALLOW));
    String firstChild = dispatchChild("import");
    fixture.putJob(createBatchSpec("report").addDependsOn("import"));

    completeJob(dispatchChild("import"));
    assertThat(fixture.getTasks("report")).isEmpty();

    completeJob(firstChild);
    assertThat(fixture.getTasks("report")).hasSize(1);
  }

  @Test
  void launchIsSkippedWhileAChildOtherThanTheLastIsUnfinished() {
    fixture.putJob(createScheduledSpec("import", Overlap.SKIP));
    fixture.advanceBy(60_000);
    String firstChild = getLastChild("import");
    completeJob(dispatchChild("import"));

    fixture.advanceBy(60_000);
    assertThat(fixture.getState().getJobCount()).isEqualTo(3);

    completeJob(firstChild);
    fixture.advanceBy(60_000);
    assertThat(fixture.getState().getJobCount()).isEqualTo(4);
  }

  private void assertRunFailsForSkippedLaunch(String templateName, String expectedCause) {
    String child = getLastChild(templateName);
    assertThat(fixture.getTasks(child)).isEmpty();
    assertThat(fixture.getJob(child).record().getFailed()).isTrue();
    assertThat(fixture.getJob(child).record().getBlockedReason())
        .contains("skipped", expectedCause);
  }

  private void setTeamQuota(int cpuMillis) {
    fixture.decideCommand(
        Command.newBuilder()
            .setPutNamespace(Namespace.newBuilder().setName("team").setQuotaCpuMillis(cpuMillis)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void runFailsIfAQuotaSkipsTheUpstreamLaunch(boolean hasEarlierRun) {
    setTeamQuota(1000);
    JobSpec.Builder upstream = createScheduledSpec("team/import", Overlap.ALLOW);
    fixture.putJob(upstream.setCount(5));
    fixture.putJob(createScheduledSpec("team/plan", Overlap.ALLOW).addDependsOn("team/import"));
    if (hasEarlierRun) {
      fixture.advanceBy(60_000);
      fixture
          .getTasks(getLastChild("team/import"))
          .forEach(task -> fixture.reportTask(task, StopReason.COMPLETED));
      completeJob(getLastChild("team/plan"));
    }
    setTeamQuota(400);
    fixture.advanceBy(60_000);

    assertRunFailsForSkippedLaunch("team/plan", "quota");
  }

  @Test
  void runFailsIfAnOverlapSkipsTheUpstreamLaunch() {
    fixture.putJob(createScheduledSpec("import", Overlap.SKIP));
    fixture.putJob(createScheduledSpec("plan", Overlap.ALLOW).addDependsOn("import"));
    fixture.advanceBy(60_000);
    String firstPlan = getLastChild("plan");
    fixture.advanceBy(60_000);
    completeJob(getLastChild("import"));

    assertThat(fixture.getTasks(firstPlan)).hasSize(1);
    assertRunFailsForSkippedLaunch("plan", "unfinished");
    fixture.advanceBy(60_000);
    completeJob(getLastChild("import"));
    assertThat(fixture.getTasks(getLastChild("plan"))).hasSize(1);
  }

  @Test
  void changedScheduleThatSkipsALaunchFailsDependentsUntilADispatch() {
    JobSpec.Builder upstream = createScheduledSpec("import", Overlap.SKIP);
    fixture.putJob(upstream);
    fixture.advanceBy(60_000);
    completeJob(getLastChild("import"));
    upstream.getScheduleBuilder().setCron("0 0 1 2 *");
    fixture.putJob(upstream);
    fixture.advanceBy(2 * 3_600_000);
    upstream.getScheduleBuilder().setCron("45 * * * *");
    fixture.putJob(upstream);
    fixture.putJob(createScheduledSpec("plan", Overlap.ALLOW).addDependsOn("import"));
    fixture.advanceBy(60_000);
    assertRunFailsForSkippedLaunch("plan", "schedule");

    completeJob(dispatchChild("import"));
    fixture.advanceBy(60_000);
    assertThat(fixture.getTasks(getLastChild("plan"))).hasSize(1);
  }

  @Test
  void oneOffDependencyIsKeptAsLongAsAScheduleNeedsIt() {
    fixture.putJob(createBatchSpec("setup"));
    completeJob("setup");
    JobSpec.Builder spec = createScheduledSpec("report", Overlap.SKIP).addDependsOn("setup");
    spec.getScheduleBuilder().setCron("0 0 1 2 *");
    fixture.putJob(spec);
    fixture.advanceBy(FinishedJobs.RETENTION_MILLIS);

    fixture.advanceBy(30 * FinishedJobs.RETENTION_MILLIS);
    assertThat(fixture.getTasks(getLastChild("report"))).hasSize(1);

    fixture.stopJob("report", false);
    fixture.advanceBy(FinishedJobs.RETENTION_MILLIS);
    assertThat(fixture.getJob("report")).isNull();
    fixture.advanceBy(60_000);
    assertThat(fixture.getJob("setup")).isNull();
  }

  @Test
  void failedChildIsKeptUntilTheWaitingLaunchOfItsTimeHasReadIt() {
    fixture.putJob(createScheduledSpec("import", Overlap.ALLOW));
    fixture.putJob(createScheduledSpec("report", Overlap.WAIT).addDependsOn("import"));
    fixture.advanceBy(60_000);
    String firstImport = getLastChild("import");
    String firstReport = getLastChild("report");
    completeJob(firstImport);
    fixture.advanceBy(60_000);
    String stoppedImport = getLastChild("import");
    fixture.stopJob(stoppedImport, false);
    fixture.reportAssignedChanges();
    fixture.advanceBy(FinishedJobs.RETENTION_MILLIS);
    fixture.advanceBy(60_000);
    completeJob(getLastChild("import"));
    assertThat(fixture.getJob(firstImport)).isNull();

    completeJob(firstReport);

    assertThat(fixture.getJob(stoppedImport.replace("import", "report")).record().getFailed())
        .isTrue();
    fixture.advanceBy(60_000);
    assertThat(fixture.getJob(stoppedImport)).isNull();
  }

  @Test
  void revertThatWouldCloseACycleIsRefused() {
    fixture.putJob(createBatchSpec("first").addDependsOn("second"));
    fixture.putJob(createBatchSpec("first"));
    fixture.putJob(createBatchSpec("second").addDependsOn("first"));

    var revert = RevertJob.newBuilder().setName("first").setVersion(1);

    assertThat(fixture.decideCommand(Command.newBuilder().setRevertJob(revert)).getMessage())
        .contains("would depend on itself");
  }

  @Test
  void cycleCheckAgreesWithAFullSearchOnRandomGraphs() {
    var random = new Random(7);
    Map<String, List<String>> graph = new HashMap<>();
    int refusedCount = 0;
    for (int step = 0; step < 1_500; step++) {
      String name = "job-" + random.nextInt(20);
      if (random.nextInt(8) == 0) {
        fixture.stopJob(name, true);
        graph.remove(name);
        continue;
      }
      List<String> names =
          random.ints(random.nextInt(3), 0, 20).distinct().mapToObj(n -> "job-" + n).toList();
      boolean hasCycle = isReachable(graph, names, name);
      Code code =
          fixture.putJob(createBatchSpec(name).setCount(0).addAllDependsOn(names)).getCode();
      assertThat(code == Code.INVALID).as("step %d", step).isEqualTo(hasCycle);
      if (hasCycle) {
        refusedCount++;
      } else {
        graph.put(name, names);
      }
    }
    assertThat(refusedCount).isGreaterThan(50);
  }

  private static boolean isReachable(
      Map<String, List<String>> graph, List<String> firstNames, String targetName) {
    List<String> names = new ArrayList<>(firstNames);
    for (int index = 0; index < names.size(); index++) {
      names.addAll(graph.getOrDefault(names.get(index), List.of()));
    }
    return names.contains(targetName);
  }
}
