package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Affinity;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Task;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The workers 0 to 99 are in the datacenter "west", and 100 to 103 in "east". Each fits two tasks.
 */
class AffinityTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  @BeforeEach
  void addWorkers() {
    fleet.addWorkers(100, 2_000, "west");
    fleet.addWorkers(4, 2_000, "east");
  }

  private static Affinity.Builder preferValue(String attribute, String value, int weight) {
    return Affinity.newBuilder()
        .setCondition(Constraint.newBuilder().setAttribute(attribute).addValues(value))
        .setWeight(weight);
  }

  private static Affinity.Builder preferJob(String jobName, String attribute, int weight) {
    return Affinity.newBuilder()
        .setJobName(jobName)
        .setCondition(Constraint.newBuilder().setAttribute(attribute))
        .setWeight(weight);
  }

  private List<Integer> placeJob(JobSpec.Builder spec) {
    fleet.runJob(spec);
    return fixture.getTasks(spec.getName()).stream().map(Task::getWorkerId).toList();
  }

  @Test
  void tasksFillTheWorkersInTheOrderOfTheirWeights() {
    JobSpec.Builder spec =
        createSpec("a", 11, 1_000)
            .addAffinities(preferValue("datacenter", "east", 50))
            .addAffinities(preferValue("name", "w7", 30))
            .addAffinities(preferValue("name", "w103", -40));

    List<Integer> workerIds = placeJob(spec);

    assertThat(workerIds.subList(0, 6)).containsExactlyInAnyOrder(100, 100, 101, 101, 102, 102);
    assertThat(workerIds.subList(6, 10)).containsExactly(7, 7, 103, 103);
    assertThat(workerIds.getLast()).isLessThan(100);
  }

  @Test
  void taskJoinsOrAvoidsAnotherJob() {
    List<Integer> cacheIds =
        placeJob(createSpec("cache", 2, 100).addAffinities(preferValue("datacenter", "east", 1)));

    assertThat(placeJob(createSpec("with", 2, 100).addAffinities(preferJob("cache", "name", 50))))
        .containsExactlyInAnyOrderElementsOf(cacheIds);
    assertThat(
            placeJob(
                createSpec("near", 4, 100)
                    .addAffinities(preferJob("cache", "datacenter", 50))
                    .addAffinities(preferJob("cache", "name", -10))))
        .allMatch(workerId -> workerId >= 100)
        .doesNotContainAnyElementsOf(cacheIds);
  }

  @Test
  void affinityThatNoWorkerMeetsBlocksNothing() {
    JobSpec.Builder spec =
        createSpec("a", 104, 1_000)
            .addAffinities(preferJob("absent", "name", 100))
            .addAffinities(preferValue("meta.absent", "x", 100));

    assertThat(placeJob(spec)).hasSize(104).doesNotHaveDuplicates();
  }

  @Test
  void spreadGoesFirstAndAChangeReplacesNoTask() {
    JobSpec.Builder spec = createSpec("a", 2, 100).addAffinities(preferValue("name", "w7", 100));
    spec.getPlacementBuilder().setSpread("datacenter");
    assertThat(placeJob(spec)).contains(7).anyMatch(workerId -> workerId >= 100);
    List<Task> tasks = fixture.getTasks("a");

    placeJob(spec.clearAffinities().addAffinities(preferValue("name", "w8", 100)));

    assertThat(fixture.getTasks("a")).isEqualTo(tasks);
  }
}
