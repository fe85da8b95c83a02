package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.JobSummary;
import dev.tiller.core.state.NamespaceUsage;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No sequence of changes of count, parallelism and size lets an array exceed its quota. */
class RandomQuotaTest {
  private static final String NAME = "team/array";
  private static final int QUOTA = 4000;
  private static final int[] SIZES = {250, 500, 1000, 2000, 4000};

  private final ControllerFixture fixture = new ControllerFixture();

  @BeforeEach
  void createNamespace() {
    fixture.registerWorker("a", 100_000, 100_000, 1);
    fixture.decideCommand(
        Command.newBuilder()
            .setPutNamespace(
                Namespace.newBuilder()
                    .setName("team")
                    .setQuotaCpuMillis(QUOTA)
                    .setQuotaMemoryMib(QUOTA)));
  }

  private Code submitArray(int count, int parallelism, int cpuMillis, int memoryMib) {
    JobSpec.Builder spec =
        createSpec(NAME, count, cpuMillis).setType(JobType.BATCH).setParallelism(parallelism);
    spec.getTaskBuilder().getResourcesBuilder().setMemoryMib(memoryMib);
    return fixture.putJob(spec).getCode();
  }

  private NamespaceUsage getUsage() {
    return fixture.getState().getNamespaces().getUsage("team");
  }

  private void endTask(Task task) {
    fixture.reportTask(
        task, Slots.isStopping(task) ? StopReason.JOB_STOPPED : StopReason.COMPLETED);
  }

  @Test
  void smallerTasksAreRefusedUntilTheLargerOneHasExited() {
    submitArray(100, 1, 4000, 1);

    assertThat(submitArray(100, 8, 500, 1)).isEqualTo(Code.CONFLICT);
    assertThat(submitArray(100, 1, 500, 1)).isEqualTo(Code.APPLIED);
    assertThat(submitArray(100, 8, 500, 1)).isEqualTo(Code.CONFLICT);

    fixture.reportAssignedChanges();
    assertThat(submitArray(100, 8, 500, 1)).isEqualTo(Code.APPLIED);
    assertThat(fixture.getTasks(NAME)).hasSize(8);
  }

  @Test
  void scaleDownBelowTheRunningSlotsPassesAtAFullQuota() {
    submitArray(10, 2, 2000, 1);
    fixture.getTasks(NAME).forEach(this::endTask);

    assertThat(submitArray(2, 2, 2000, 1)).isEqualTo(Code.APPLIED);
    assertThat(getUsage().cpuMillis()).isEqualTo(QUOTA);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void tasksNeverHoldMoreThanTheQuota(int seed) {
    var random = new Random(seed);
    int cpuMillis = 1000;
    int memoryMib = 1000;
    submitArray(8, 4, cpuMillis, memoryMib);
    for (int step = 0; step < 100; step++) {
      List<Task> tasks = fixture.findTasks(_ -> true);
      if (!tasks.isEmpty() && random.nextInt(4) == 0) {
        NamespaceUsage before = getUsage();
        endTask(tasks.get(random.nextInt(tasks.size())));
        assertThat(getUsage().cpuMillis()).isLessThanOrEqualTo(before.cpuMillis());
        assertThat(getUsage().memoryMib()).isLessThanOrEqualTo(before.memoryMib());
      } else {
        if (random.nextBoolean()) {
          cpuMillis = SIZES[random.nextInt(SIZES.length)];
          memoryMib = SIZES[random.nextInt(SIZES.length)];
        }
        int count = random.nextInt(1 << random.nextInt(1, 6));
        submitArray(count, random.nextInt(1 << random.nextInt(1, 5)), cpuMillis, memoryMib);
      }
      JobSummary summary = fixture.getJob(NAME).getSummary();
      assertThat(getUsage().cpuMillis())
          .as("CPU at step=%d", step)
          .isGreaterThanOrEqualTo(summary.heldCpuMillis())
          .isLessThanOrEqualTo(QUOTA);
      assertThat(getUsage().memoryMib())
          .as("memory at step=%d", step)
          .isGreaterThanOrEqualTo(summary.heldMemoryMib())
          .isLessThanOrEqualTo(QUOTA);
    }
  }
}
