package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DeleteNamespace;
import dev.tiller.core.model.DispatchJob;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.state.NamespaceTable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NamespaceTest {
  private final ControllerFixture fixture = new ControllerFixture();

  @BeforeEach
  void createNamespace() {
    fixture.registerWorker("w1", 100_000, 1);
    fixture.registerWorker("w2", 100_000, 2);
    putNamespace(Namespace.newBuilder().setQuotaCpuMillis(2000).setMaxPriority(60));
  }

  @Test
  void quotaAdmitsItsLimitAndNoMore() {
    assertThat(putJob(createSpec("team/a", 3, 500))).isEqualTo(Code.APPLIED);
    assertThat(fixture.putJob(createSpec("team/b", 1, 501)).getMessage())
        .contains("cpu quota", "2000m", "from 1500m to 2001m");
    assertThat(fixture.getJob("team/b")).isNull();
    assertThat(scaleJob(5)).isEqualTo(Code.CONFLICT);
    assertThat(scaleJob(4)).isEqualTo(Code.APPLIED);
    assertThat(putJob(createSpec("a", 9, 500))).isEqualTo(Code.APPLIED);
  }

  @Test
  void arrayIsChargedForItsParallelismWhicheverSlotsRun() {
    JobSpec.Builder array = createSpec("team/a", 500, 500).setType(JobType.BATCH);
    assertThat(putJob(array.setParallelism(5))).isEqualTo(Code.CONFLICT);
    assertThat(putJob(array.setParallelism(4))).isEqualTo(Code.APPLIED);
    for (int round = 0; round < 3; round++) {
      fixture.getTasks("team/a").forEach(task -> fixture.reportTask(task, StopReason.COMPLETED));
      assertThat(getCpuMillis()).isEqualTo(2000);
    }

    assertThat(putJob(array.setParallelism(1))).isEqualTo(Code.APPLIED);
    assertThat(getCpuMillis()).as("while four tasks still run").isEqualTo(2000);
    fixture.getTasks("team/a").forEach(task -> fixture.reportTask(task, StopReason.COMPLETED));
    assertThat(getCpuMillis()).isEqualTo(500);
  }

  @Test
  void namespaceBeyondALoweredQuotaCanShrinkAndUpdate() {
    putJob(createSpec("team/a", 4, 500));
    putNamespace(Namespace.newBuilder().setQuotaCpuMillis(500).setQuotaMemoryMib(1));

    assertThat(putJob(createSpec("team/a", 4, 500).setPriority(10))).isEqualTo(Code.APPLIED);
    assertThat(scaleJob(3)).isEqualTo(Code.APPLIED);
    assertThat(fixture.putJob(createSpec("team/b", 1, 0)).getMessage()).contains("memory quota");
    assertThat(fixture.stopJob("team/a", false).getCode()).isEqualTo(Code.APPLIED);
    assertThat(putJob(createSpec("team/a", 1, 100))).isEqualTo(Code.APPLIED);
    assertThat(getCpuMillis()).isEqualTo(2000);
    fixture.reportAssignedChanges();
    assertThat(getCpuMillis()).isEqualTo(100);
  }

  @Test
  void largerTasksOfAnEarlierVersionCountUntilTheRolloutEnds() {
    putJob(createSpec("team/a", 2, 1000));
    fixture.reportAssignedChanges();

    putJob(createSpec("team/a", 2, 100));
    assertThat(getCpuMillis()).isEqualTo(2000);
    fixture.reportAssignedChanges();
    fixture.reportAssignedChanges();
    assertThat(getCpuMillis()).isEqualTo(200);

    putJob(createSpec("team/b", 1, 100));
    assertThat(revertJob()).isEqualTo(Code.CONFLICT);
  }

  @Test
  void creationIdOutlastsChangesOfLimitsButNotTheNamespace() {
    long creationId = fixture.getState().getNamespaces().getCreationId("team/a");

    putNamespace(Namespace.newBuilder().setMaxPriority(10));
    assertThat(fixture.getState().getNamespaces().getCreationId("team/a")).isEqualTo(creationId);

    fixture.decideCommand(
        Command.newBuilder().setDeleteNamespace(DeleteNamespace.newBuilder().setName("team")));
    putNamespace(Namespace.newBuilder());
    assertThat(fixture.getState().getNamespaces().getCreationId("team/a"))
        .isGreaterThan(creationId);
  }

  @Test
  void purgedJobIsFormerAlthoughTaskIdsExceedTheSequence() {
    fixture.putJob(createSpec("filler", 1000, 1));
    putJob(createSpec("team/former", 1, 100));
    fixture.stopJob("team/former", true);
    fixture.decideCommand(
        Command.newBuilder().setDeleteNamespace(DeleteNamespace.newBuilder().setName("team")));
    putNamespace(Namespace.newBuilder());
    putJob(createSpec("team/current", 1, 100));

    NamespaceTable namespaces = fixture.getState().getNamespaces();
    assertThat(namespaces.isFormerJob(fixture.getJob("team/former"))).isTrue();
    assertThat(namespaces.isFormerJob(fixture.getJob("team/current"))).isFalse();
  }

  /** N1778: a forced stop kills every task of the job's name. */
  @Test
  void successorCannotForceTheStopOfAFormerJob() {
    putJob(createSpec("team/web", 1, 100));
    fixture.stopJob("team/web", true);
    fixture.decideCommand(
        Command.newBuilder().setDeleteNamespace(DeleteNamespace.newBuilder().setName("team")));
    putNamespace(Namespace.newBuilder());
    StopJob.Builder stop = StopJob.newBuilder().setName("team/web").setForce(true);

    assertThat(fixture.decideCommand(Command.newBuilder().setStopJob(stop)).getCode())
        .isEqualTo(Code.UNCHANGED);
    assertThat(putJob(createSpec("team/web", 1, 100))).isEqualTo(Code.CONFLICT);
    assertThat(fixture.getJob("team/web").record().getStopForced()).isFalse();
  }

  @Test
  void systemJobCountsForEveryWorker() {
    assertThat(putJob(createSpec("team/a", 0, 1001).setType(JobType.SYSTEM)))
        .isEqualTo(Code.CONFLICT);
    assertThat(putJob(createSpec("team/a", 0, 1000).setType(JobType.SYSTEM)))
        .isEqualTo(Code.APPLIED);
  }

  @Test
  void childrenCountUntilTheyFinish() {
    JobSpec.Builder template = createSpec("team/t", 1, 1500).setType(JobType.BATCH);
    template.getScheduleBuilder().setCron("* * * * *").setOverlap(Schedule.Overlap.ALLOW);
    putJob(template);
    var dispatch = Command.newBuilder().setDispatchJob(DispatchJob.newBuilder().setName("team/t"));
    String child = fixture.decideCommand(dispatch).getJobName();

    assertThat(fixture.decideCommand(dispatch).getCode()).isEqualTo(Code.CONFLICT);
    fixture.advanceBy(60_000);
    assertThat(fixture.getJob("team/t").record().getBlockedReason()).contains("skipped", "quota");
    fixture.reportTask(fixture.getTasks(child).getFirst(), StopReason.COMPLETED);
    assertThat(fixture.decideCommand(dispatch).getCode()).isEqualTo(Code.APPLIED);
  }

  @Test
  void priorityAboveTheHighestIsRefusedAlsoInARevert() {
    assertThat(putJob(createSpec("team/a", 1, 1).setPriority(61))).isEqualTo(Code.FORBIDDEN);
    putJob(createSpec("team/a", 1, 1).setPriority(60));
    putJob(createSpec("team/a", 1, 1).setPriority(10));
    putNamespace(Namespace.newBuilder().setMaxPriority(10));

    assertThat(revertJob()).isEqualTo(Code.FORBIDDEN);
  }

  @Test
  void noJobExistsWithoutItsNamespace() {
    var delete =
        Command.newBuilder().setDeleteNamespace(DeleteNamespace.newBuilder().setName("team"));
    putJob(createSpec("team/a", 0, 1));

    assertThat(fixture.decideCommand(delete).getCode()).isEqualTo(Code.CONFLICT);
    fixture.stopJob("team/a", true);
    assertThat(fixture.decideCommand(delete).getCode()).isEqualTo(Code.APPLIED);
    assertThat(putJob(createSpec("team/a", 0, 1))).isEqualTo(Code.NOT_FOUND);
  }

  private void putNamespace(Namespace.Builder namespace) {
    fixture.decideCommand(Command.newBuilder().setPutNamespace(namespace.setName("team")));
  }

  private Code putJob(JobSpec.Builder spec) {
    return fixture.putJob(spec).getCode();
  }

  private Code scaleJob(int count) {
    var scale = ScaleJob.newBuilder().setName("team/a").setCount(count);
    return fixture.decideCommand(Command.newBuilder().setScaleJob(scale)).getCode();
  }

  private Code revertJob() {
    var revert = RevertJob.newBuilder().setName("team/a").setVersion(1);
    return fixture.decideCommand(Command.newBuilder().setRevertJob(revert)).getCode();
  }

  private long getCpuMillis() {
    return fixture.getState().getNamespaces().getUsage("team").cpuMillis();
  }
}
