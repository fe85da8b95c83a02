package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N125: the choice of victims among more workers than one search compares or one plan uses. */
class VictimChoiceTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  private void fillNewWorkers(String name, int priority, int workerCount, int tasksPerWorker) {
    fleet.addWorkers(workerCount, 1000, "dc1");
    fleet.runJob(
        createSpec(name, workerCount * tasksPerWorker, 1000 / tasksPerWorker)
            .setPriority(priority));
  }

  @ParameterizedTest
  @CsvSource({"10, 1", "40, 1", "20, 4", "60, 10"})
  void onlyTheLowestPriorityIsPreemptedIfItSuffices(int workerCount, int tasksPerWorker) {
    fillNewWorkers("production", 80, 300, 1);
    fillNewWorkers("filler", 0, workerCount, tasksPerWorker);
    List<Task> productionTasks = fixture.getTasks("production");
    int count = workerCount * tasksPerWorker;

    fleet.runJob(createSpec("urgent", count, 1000 / tasksPerWorker).setPriority(90));

    assertThat(fixture.getTasks("urgent")).hasSize(count);
    assertThat(fixture.getTasks("production")).isEqualTo(productionTasks);
  }

  @Test
  void higherPriorityIsPreemptedOnceTheLowestIsExhausted() {
    fillNewWorkers("production", 80, 100, 1);
    fillNewWorkers("filler", 0, 20, 4);

    fleet.runJob(createSpec("urgent", 88, 250).setPriority(90));

    assertThat(fixture.getTasks("urgent")).hasSize(88);
    assertThat(fixture.getTasks("production")).hasSize(98);
  }

  /** N400. The first job holds the only worker with fillers while the second searches. */
  @ParameterizedTest
  @CsvSource({"500, 4", "750, 1"})
  void jobWaitsForAHeldWorkerWhoseVictimsHaveALowerPriority(
      int secondCpuMillis, int expectedProductionCount) {
    fillNewWorkers("production", 80, 1, 4);
    fillNewWorkers("filler", 0, 1, 4);

    fixture.putJob(createSpec("first", 1, 500).setPriority(90));
    fixture.putJob(createSpec("second", 1, secondCpuMillis).setPriority(90));
    do {
      fixture.advanceBy(1_000);
    } while (fleet.reportChanges());

    assertThat(fixture.getTasks("first")).hasSize(1);
    assertThat(fixture.getTasks("second")).hasSize(1);
    assertThat(fixture.getTasks("production"))
        .filteredOn(task -> task.getId() <= 4)
        .hasSize(expectedProductionCount);
  }

  /** N494. One worker has all tasks of the lowest priority, and each victim needs 8 s to exit. */
  @Test
  void concurrentJobsPreemptOnOneWorkerWithoutWaitingForEachOther() {
    fillNewWorkers("production", 40, 3, 10);
    fillNewWorkers("filler", 0, 1, 10);
    List<Task> productionTasks = fixture.getTasks("production");
    List<String> jobNames = IntStream.range(0, 10).mapToObj(index -> "urgent" + index).toList();

    jobNames.forEach(name -> fixture.putJob(createSpec(name, 1, 100).setPriority(90)));
    for (int elapsedSeconds = 1; elapsedSeconds <= 30; elapsedSeconds++) {
      fixture.advanceBy(1_000);
      if (elapsedSeconds % 8 == 0) {
        fleet.reportChanges();
      }
    }

    assertThat(fixture.getTasks("production")).isEqualTo(productionTasks);
    assertThat(jobNames)
        .filteredOn(name -> fixture.getTasks(name).isEmpty())
        .as("jobs without a task after 30 s")
        .isEmpty();
  }

  @Test
  void fewestVictimsOfOnePriorityArePreempted() {
    fillNewWorkers("small", 10, 300, 4);
    fillNewWorkers("large", 10, 5, 1);

    fixture.putJob(createSpec("urgent", 5, 1000).setPriority(90));

    assertThat(fixture.findTasks(Slots::isStopping)).hasSize(5);
  }

  @Test
  void victimsOfOnePriorityStopWithoutWaitingForEachOther() {
    fillNewWorkers("filler", 0, 100, 4);

    fixture.putJob(createSpec("urgent", 60, 250).setPriority(90));

    assertThat(fixture.findTasks(Slots::isStopping)).hasSize(60);
  }
}
