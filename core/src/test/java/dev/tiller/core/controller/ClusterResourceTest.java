package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Live tasks never take more units of a counted resource than the cluster has. */
class ClusterResourceTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  @BeforeEach
  void addWorkers() {
    fleet.addWorkers(50, 1000, "dc1");
  }

  private void setLimit(int count) {
    fixture.decideCommand(
        Command.newBuilder().setSetClusterResource(NamedCounts.createEntry("seats", count)));
  }

  private static JobSpec.Builder createJob(String name, int count, int seatCount) {
    JobSpec.Builder spec = createSpec(name, count, 100).setType(JobType.BATCH);
    spec.getTaskBuilder()
        .getResourcesBuilder()
        .addClusterResources(NamedCounts.createEntry("seats", seatCount));
    return spec;
  }

  private void completeTasks(String jobName, int count) {
    fleet.reportEnds(fixture.getTasks(jobName).subList(0, count), StopReason.COMPLETED);
  }

  private String getBlockedReason(String jobName) {
    return fixture.getJob(jobName).record().getBlockedReason();
  }

  @Test
  void jobFollowsTheLimitAndALowerOneStopsNoTask() {
    fleet.runJob(createJob("job", 10, 2));
    assertThat(getBlockedReason("job")).startsWith("the cluster has no resource seats");
    setLimit(1);
    assertThat(getBlockedReason("job"))
        .isEqualTo("it needs 2 of the resource seats, but the cluster has 1");

    setLimit(7);
    assertThat(fixture.getTasks("job")).hasSize(3);
    assertThat(getBlockedReason("job")).startsWith("it waits for 2 of the resource seats");

    setLimit(4);
    completeTasks("job", 1);
    assertThat(fixture.getTasks("job")).hasSize(2).noneMatch(Slots::isStopping);
    setLimit(100);
    assertThat(fixture.getTasks("job")).hasSize(9);
    assertThat(getBlockedReason("job")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void seatIsFreeOnlyOnceItsTaskHasEnded(boolean changesLeader) {
    setLimit(1);
    fleet.runJob(createJob("first", 1, 1));
    fleet.runJob(createJob("second", 1, 1));
    fixture.stopJob("first", true);
    if (changesLeader) {
      fixture.changeLeader();
    }
    fixture.advanceBy(5_000);
    assertThat(fixture.getTasks("second")).isEmpty();

    fleet.reportEnds(fixture.getTasks("first"), StopReason.JOB_STOPPED);

    assertThat(fixture.getTasks("second")).hasSize(1);
  }

  @Test
  void concurrentJobsStayWithinTheLimitAndAllRun() {
    setLimit(4);
    IntStream.range(0, 40).forEach(index -> fleet.submitJob(createJob("job" + index, 2, 1)));
    fixture.runUntilSettled();

    for (int round = 0; round < 20; round++) {
      List<Task> tasks = fixture.findTasks(_ -> true);
      assertThat(tasks).hasSize(4);
      fleet.reportEnds(tasks, StopReason.COMPLETED);
    }
    assertThat(fixture.findTasks(_ -> true)).isEmpty();
  }

  @Test
  void tasksThatRestartTogetherStayWithinALowerLimit() {
    setLimit(20);
    IntStream.range(0, 10)
        .forEach(index -> fleet.runJob(createJob("job" + index, 2, 1).setType(JobType.SERVICE)));
    setLimit(3);

    fleet.reportEnds(fixture.findTasks(_ -> true), StopReason.FAILED);
    fixture.advanceBy(5_000);

    assertThat(fixture.findTasks(_ -> true)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void seatsGoByPriorityAndThenByWaitingTime(boolean changesLeader) {
    setLimit(1);
    for (String name : List.of("holder", "z", "a")) {
      fleet.runJob(createJob(name, 1, 1));
    }
    fleet.runJob(createJob("urgent", 1, 1).setPriority(90));
    if (changesLeader) {
      fixture.changeLeader();
    }

    for (String name : List.of("holder", "urgent", "z", "a")) {
      assertThat(fixture.getTasks(name)).as(name).hasSize(1);
      completeTasks(name, 1);
    }
  }

  @Test
  void laterSmallJobsDoNotStarveAGang() {
    setLimit(3);
    fleet.runJob(createJob("holder", 3, 1));
    fleet.runJob(createJob("gang", 3, 1).setGang(true));
    fleet.runJob(createJob("later", 5, 1));

    completeTasks("holder", 2);
    assertThat(fixture.findTasks(_ -> true)).hasSize(1);
    completeTasks("holder", 1);

    assertThat(fixture.getTasks("gang")).hasSize(3);
  }

  @Test
  void jobThatCannotRunKeepsNoSeat() {
    setLimit(2);
    fleet.runJob(createJob("holder", 2, 1));
    JobSpec.Builder unplaceable = createJob("unplaceable", 2, 1);
    unplaceable.getPlacementBuilder().addDatacenters("dc2");
    fleet.runJob(unplaceable);
    fleet.runJob(createJob("oversized", 1, 3));
    fleet.runJob(createJob("later", 2, 1));

    completeTasks("holder", 2);

    assertThat(fixture.getTasks("later")).hasSize(2);
  }

  @Test
  void jobWithoutSeatsPreemptsNothing() {
    fleet.runJob(createSpec("low", 50, 1000).setPriority(10));

    fixture.putJob(createJob("high", 1, 1));

    assertThat(fixture.getTasks("low")).noneMatch(Slots::isStopping);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void updateNeedsSpareSeatsOnlyForItsExtraSlots(int maxSurge) {
    setLimit(3 + maxSurge);
    JobSpec.Builder spec = createJob("job", 3, 1).setType(JobType.SERVICE);
    spec.getUpdateBuilder().setMaxParallel(1).setMaxSurge(maxSurge);
    fleet.runJob(spec);

    spec.getTaskBuilder().setCommand(0, "v2");
    fleet.runJob(spec);

    assertThat(fixture.getTasks("job")).extracting(Task::getJobVersion).containsExactly(2L, 2L, 2L);
  }
}
