package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.ClusterState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class JobPreviewTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  /** N127. A service of 30 tasks and a job of 10 leave {@code freeCpuMillis} of one worker. */
  @ParameterizedTest
  @CsvSource({
    "0, 10, 0, 100, 30, 0, 0",
    "0, 10, 2, 100, 30, 2, 0",
    "0, 50, 2, 100, 0, 0, 2",
    "100, 50, 2, 100, 30, 0, 0",
    "200, 50, 2, 100, 30, 0, 0"
  })
  void previewIncludesTheExtraSlots(
      int freeCpuMillis,
      int otherPriority,
      int maxSurge,
      int newCpuMillis,
      int replacedCount,
      int preemptedCount,
      int blockedCount) {
    fleet.addWorkers(1, 4000 + freeCpuMillis, "dc1");
    JobSpec.Builder spec = createSpec("web", 30, 100);
    spec.getUpdateBuilder().setMaxParallel(1).setMaxSurge(maxSurge);
    fleet.runJob(spec);
    fleet.runJob(createSpec("other", 10, 100).setPriority(otherPriority));
    spec.getTaskBuilder().setCommand(0, "v2").getResourcesBuilder().setCpuMillis(newCpuMillis);

    JobPreview preview = JobPreview.previewJob(fixture.getState(), spec.build(), 1);

    assertThat(preview.replacedCount()).isEqualTo(replacedCount);
    assertThat(preview.unchangedCount()).isEqualTo(30 - replacedCount);
    assertThat(preview.createdCount() + preview.stoppedCount()).isZero();
    assertThat(preview.preemptedCount()).isEqualTo(preemptedCount);
    assertThat(preview.blockedCount()).isEqualTo(blockedCount);
    assertThat(preview.blockedReason().isEmpty()).isEqualTo(blockedCount == 0);
    long lastTaskId = fixture.getState().getLastTaskId();
    fleet.runJob(spec);
    assertThat(fixture.getTasks("web"))
        .filteredOn(task -> task.getId() > lastTaskId)
        .hasSize(replacedCount);
    assertThat(fixture.getTasks("other"))
        .filteredOn(task -> task.getId() <= lastTaskId)
        .hasSize(10 - preemptedCount);
  }

  /** N215. */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 0, 110",
    "1, 3, 0, 110",
    "1, 1, 0, 125",
    "1, 1, 2, 110",
    "3, 1, 0, 110",
    "3, 0, 0, 110",
    "3, 3, 0, 120",
    "3, 3, 2, 110",
    "4, 2, 0, 120",
    "50, 100, 0, 110"
  })
  void rolloutThatEnlargesTasksPreemptsAsManyAsItsPreview(
      int workerCount, int maxParallel, int maxSurge, int newCpuMillis) {
    fleet.addWorkers(workerCount, 4000, "dc1");
    JobSpec.Builder spec = createSpec("web", 30 * workerCount, 100);
    spec.getUpdateBuilder().setMaxParallel(maxParallel).setMaxSurge(maxSurge);
    fleet.runJob(spec);
    fleet.runJob(createSpec("other", 10 * workerCount, 100).setPriority(10));
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(newCpuMillis);
    JobPreview preview = JobPreview.previewJob(fixture.getState(), spec.build(), 1);

    assertThat(countVictimsOfRollout(spec)).isEqualTo(preview.preemptedCount());
  }

  @Test
  @ExpectedToFail("N215: the victims depend on the order in which tasks exit and start")
  void parallelRolloutOnSeveralWorkersPreemptsAsManyAsItsPreview() {
    rolloutThatEnlargesTasksPreemptsAsManyAsItsPreview(3, 4, 0, 110);
  }

  /** There are more workers than a search compares. Each needs one victim. */
  @Test
  void enlargedTaskPreemptsOnTheWorkerThatItHasVacated() {
    fleet.addWorkers(50, 400, "dc1");
    JobSpec.Builder spec = createSpec("web", 100, 100);
    spec.getUpdateBuilder().setMaxParallel(3);
    fleet.runJob(spec);
    fleet.runJob(createSpec("other", 100, 100).setPriority(10));
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(140);

    assertThat(countVictimsOfRollout(spec)).isEqualTo(50);
  }

  private int countVictimsOfRollout(JobSpec.Builder spec) {
    fixture.putJob(spec);
    Set<Long> victimIds = new HashSet<>();
    do {
      fixture
          .findTasks(task -> task.getStopReason() == StopReason.PREEMPTED)
          .forEach(task -> victimIds.add(task.getId()));
    } while (fleet.reportChanges());
    return victimIds.size();
  }

  @Test
  void capacityThatAnEnlargedTaskCannotUseGoesToABlockedJobAtOnce() {
    fleet.addWorkers(1, 400, "dc1");
    JobSpec.Builder spec = createSpec("web", 4, 100);
    spec.getUpdateBuilder().setMaxParallel(1);
    fleet.runJob(spec);
    fleet.runJob(createSpec("other", 1, 100).setPriority(10));

    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(200);
    fleet.runJob(spec);

    assertThat(fixture.getTasks("other")).hasSize(1);
  }

  /** N526. On full workers, two tasks become four of half the size. */
  @ParameterizedTest
  @CsvSource({"1, 0, 2", "2, 0, 2", "3, 2, 0", "0, 2, 0"})
  void newSlotsThatUseUpMaxParallelStayBlocked(
      int maxParallel, int expectedReplacedCount, int expectedBlockedCount) {
    fleet.addWorkers(2, 800, "dc1");
    JobSpec.Builder spec = createSpec("web", 2, 800);
    spec.getUpdateBuilder().setMaxParallel(maxParallel);
    fleet.runJob(spec);
    spec.setCount(4).getTaskBuilder().getResourcesBuilder().setCpuMillis(400);

    JobPreview preview = JobPreview.previewJob(fixture.getState(), spec.build(), 1);

    assertThat(preview.replacedCount()).isEqualTo(expectedReplacedCount);
    assertThat(preview.blockedCount()).isEqualTo(expectedBlockedCount);
    fleet.runJob(spec);
    assertThat(fixture.getTasks("web")).hasSize(4 - expectedBlockedCount);
  }

  /** N1481. Three tasks grow from two units to three, of seats or of 100m of one worker's CPU. */
  @ParameterizedTest
  @CsvSource({
    "true, 6, 1, 0, 0, 2",
    "true, 7, 1, 0, 1, 1",
    "true, 9, 1, 1, 0, 2",
    "true, 9, 1, 0, 3, 0",
    "true, 6, 3, 0, 2, 0",
    "false, 6, 1, 0, 0, 2",
    "false, 10, 1, 1, 1, 1"
  })
  void previewEndsWhereItsRolloutStalls(
      boolean usesSeats,
      int unitCount,
      int maxParallel,
      int maxSurge,
      int expectedReplacedCount,
      int expectedUnchangedCount) {
    fleet.addWorkers(1, usesSeats ? 4_000 : 100 * unitCount, "dc1");
    fixture.decideCommand(
        Command.newBuilder().setSetClusterResource(NamedCounts.createEntry("seats", unitCount)));
    JobSpec.Builder spec = createSpec("web", 3, 200);
    spec.getUpdateBuilder().setMaxParallel(maxParallel).setMaxSurge(maxSurge);
    Resources.Builder resources = spec.getTaskBuilder().getResourcesBuilder();
    if (usesSeats) {
      resources.addClusterResources(NamedCounts.createEntry("seats", 2));
    }
    fleet.runJob(spec);
    if (usesSeats) {
      resources.setClusterResources(0, NamedCounts.createEntry("seats", 3));
    } else {
      resources.setCpuMillis(300);
    }

    JobPreview preview = JobPreview.previewJob(fixture.getState(), spec.build(), 1);

    assertThat(preview.replacedCount()).isEqualTo(expectedReplacedCount);
    assertThat(preview.unchangedCount()).isEqualTo(expectedUnchangedCount);
    assertThat(preview.blockedCount())
        .isEqualTo(3 - expectedReplacedCount - expectedUnchangedCount);
    fleet.runJob(spec);
    List<Task> tasks = fixture.getTasks("web").stream().filter(task -> !task.getExtra()).toList();
    assertThat(tasks).filteredOn(task -> task.getJobVersion() == 2).hasSize(expectedReplacedCount);
    assertThat(tasks).filteredOn(task -> task.getJobVersion() == 1).hasSize(expectedUnchangedCount);
  }

  @Test
  void disconnectedWorkerDoesNotHoldUpThePreviewOfOtherSlots() {
    fleet.addWorkers(3, 1_000, "dc1");
    JobSpec.Builder spec = createSpec("web", 3, 100);
    spec.getUpdateBuilder().setMaxParallel(1);
    fleet.runJob(spec);
    fleet.disconnectWorker(fleet.getTask("web", 0).getWorkerId());
    spec.setCount(4).getTaskBuilder().setCommand(0, "v2");

    assertThat(JobPreview.previewJob(fixture.getState(), spec.build(), 1).replacedCount())
        .isEqualTo(2);
  }

  /** N588. */
  @ParameterizedTest
  @CsvSource({"50, 1", "50, 3", "90, 1"})
  void previewBesideAHoldCountsOnlyTheAdditionalVictims(int priority, int holderTaskCount) {
    fleet.addWorkers(1, 800, "dc1");
    fleet.runJob(createSpec("filler", 8, 100).setPriority(10));
    fixture.putJob(createSpec("first", holderTaskCount, 200));
    JobSpec.Builder spec = createSpec("second", 1, 200).setPriority(priority);

    JobPreview preview =
        JobPreview.previewJob(fixture.getState(), spec.build(), fixture.proposed.getWallMillis());

    assertThat(preview.createdCount()).isOne();
    assertThat(preview.blockedCount()).isZero();
    // A higher priority takes the holder's capacity, and the holder then preempts for itself.
    assertThat(preview.preemptedCount()).isEqualTo(priority > 50 ? 0 : 2);
  }

  /** N139. */
  @Test
  void completedSlotsAreNotBlocked() {
    fleet.addWorkers(1, 400, "dc1");
    JobSpec.Builder spec = createSpec("import", 4, 100).setType(JobType.BATCH);
    fleet.runJob(spec);
    fleet.reportEnds(fixture.getTasks("import"), StopReason.COMPLETED);
    fleet.runJob(createSpec("web", 1, 400));

    assertThat(
            JobPreview.previewJob(fixture.getState(), spec.setCount(5).build(), 1).blockedCount())
        .isEqualTo(1);
  }

  @Test
  void previewEndsOnceItIsCancelled() {
    JobSpec spec = JobSpec.newBuilder().setName("large").setCount(60_000).build();

    assertThatThrownBy(() ->
            JobPreview.previewJob(
                ClusterState.EMPTY,
                spec,
                1,
                () -> {
                  throw new CancellationException();
                }))
        .isInstanceOf(CancellationException.class);
  }
}
