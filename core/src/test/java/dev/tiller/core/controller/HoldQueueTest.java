package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Hold;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.planner.HoldQueues;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** N494: several jobs await victims on one worker. */
class HoldQueueTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  private void fillNewWorker(int taskCount) {
    fleet.addWorkers(1, 100 * taskCount, "dc1");
    fleet.runJob(createSpec("filler", taskCount, 100).setPriority(0));
  }

  private List<String> listHolderNames() {
    return HoldQueues.listHolds(fleet.getWorker(0)).stream().map(Hold::getJobName).toList();
  }

  private List<Task> listVictims() {
    return fixture.findTasks(Slots::isStopping);
  }

  private void submitJobs(String... names) {
    for (String name : names) {
      fixture.putJob(createSpec(name, 1, 100));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobsGetTheCapacityInTheOrderOfTheirHolds(boolean changesLeader) {
    fillNewWorker(10);
    submitJobs("a", "b", "c");
    if (changesLeader) {
      fixture.changeLeader();
    }
    fixture.advanceBy(5_000);
    assertThat(listHolderNames()).containsExactly("a", "b", "c");

    for (String name : listHolderNames()) {
      assertThat(fixture.getTasks(name)).isEmpty();
      fleet.reportEnds(List.of(listVictims().getLast()), StopReason.PREEMPTED);
      assertThat(fixture.getTasks(name)).hasSize(1);
    }

    assertThat(listHolderNames()).isEmpty();
    assertThat(listVictims()).isEmpty();
    assertThat(fixture.getTasks("filler")).hasSize(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void nextJobUsesTheVictimOfAStoppedJob(String stoppedName) {
    fillNewWorker(10);
    submitJobs("a", "b", "c");

    fixture.stopJob(stoppedName, false);
    submitJobs("d");

    assertThat(listHolderNames()).hasSize(3).doesNotContain(stoppedName);
    assertThat(listVictims()).hasSize(3);
  }

  @Test
  void higherPriorityGoesFirstAndAddsOneVictim() {
    fillNewWorker(10);
    submitJobs("a", "b");

    fixture.putJob(createSpec("urgent", 1, 100).setPriority(90));
    fixture.advanceBy(1_000);

    assertThat(listHolderNames()).containsExactly("urgent", "a", "b");
    assertThat(listVictims()).hasSize(3);
  }

  @Test
  void placedTasksOfAnEarlierHoldCountOnce() {
    fillNewWorker(10);
    fixture.putJob(createSpec("a", 3, 100));
    fleet.reportEnds(listVictims().subList(0, 2), StopReason.PREEMPTED);

    submitJobs("b");

    assertThat(listHolderNames()).containsExactly("a", "b");
    assertThat(listVictims()).hasSize(2);
  }

  @Test
  void scaleUpExtendsTheJobsHold() {
    fillNewWorker(10);
    fixture.putJob(createSpec("a", 2, 100));
    fleet.reportEnds(listVictims().subList(0, 1), StopReason.PREEMPTED);

    fleet.scaleJob("a", 4);
    fixture.advanceBy(1_000);

    assertThat(listVictims()).hasSize(3);
    assertThat(fixture.getTasks("filler")).hasSize(9);
  }

  @Test
  void jobThatLosesHeldCapacityToAHigherPriorityKeepsTheRest() {
    fillNewWorker(10);
    fixture.putJob(createSpec("a", 1, 200));
    fleet.reportEnds(listVictims().subList(0, 1), StopReason.PREEMPTED);
    fixture.putJob(createSpec("urgent", 1, 100).setPriority(90));

    fleet.reportEnds(listVictims(), StopReason.PREEMPTED);
    fixture.advanceBy(1_000);

    assertThat(listVictims()).hasSize(1);
  }

  @Test
  void jobPreemptsNothingForAStaticPortThatTheEarlierJobTakes() {
    fleet.portCountPerWorker = 10;
    fillNewWorker(10);
    for (String name : List.of("a", "b")) {
      JobSpec.Builder spec = createSpec(name, 1, 100);
      spec.getTaskBuilder().getResourcesBuilder().addPortNames("http").addStaticPorts(80);
      fixture.putJob(spec);
    }

    assertThat(listVictims()).hasSize(1);
  }

  @Test
  void jobsBeyondTheQueueLimitPreemptLater() {
    fillNewWorker(50);
    for (int index = 0; index < 40; index++) {
      submitJobs("job" + index);
    }
    assertThat(listVictims()).hasSize(32);

    do {
      fixture.advanceBy(1_000);
    } while (fleet.reportChanges());

    assertThat(fixture.getTasks("filler")).hasSize(10);
    assertThat(fixture.findTasks(_ -> true)).hasSize(50);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomArrivalsAndExitsPlaceEveryJobAndRestartNoVictim(long seed) {
    var random = new Random(seed);
    fillNewWorker(100);
    int demandedUnitCount = 0;
    for (int index = 0; index < 12; index++) {
      int taskCount = random.nextInt(1, 4);
      int size = random.nextInt(1, 3);
      demandedUnitCount += taskCount * size;
      fixture.putJob(
          createSpec("job" + index, taskCount, 100 * size).setPriority(random.nextInt(50, 53)));
      if (random.nextInt(6) == 0) {
        fixture.changeLeader();
      }
      fixture.advanceBy(random.nextInt(1_500));
      fleet.reportEnds(
          listVictims().stream().filter(_ -> random.nextInt(4) == 0).toList(),
          StopReason.PREEMPTED);
    }
    do {
      fixture.advanceBy(1_000);
    } while (fleet.reportChanges());

    assertThat(fixture.getTasks("filler")).allMatch(task -> task.getId() <= 100);
    assertThat(fleet.getWorker(0).usage().cpuMillis()).isEqualTo(10_000);
    assertThat(fixture.getTasks("filler")).hasSize(100 - demandedUnitCount);
    assertThat(listHolderNames()).isEmpty();
  }
}
