package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.FinishedJobs;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.JobState;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How the leader's thread is shared, measured in rounds. Each round here has its own entry. */
class FairShareTest {
  private static final int JOB_COUNT = 4_000;

  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  @BeforeEach
  void addWorkers() {
    fleet.addWorkers(100, 10_000, "dc1");
  }

  private int countRoundsUntil(BooleanSupplier condition) {
    int roundCount = 0;
    while (!condition.getAsBoolean()) {
      assertThat(++roundCount).isLessThan(10_000);
      long startWork = fixture.proposed.getWork();
      fixture.runRound();
      assertThat(fixture.proposed.getWork() - startWork).isLessThan(4L * Work.MILLISECOND);
    }
    return roundCount;
  }

  private int countTasks(String name) {
    JobState job = fixture.getJob(name);
    return job == null ? 0 : fixture.getTasks(name).size();
  }

  private int countRoundsToPlaceSmallJob() {
    fleet.submitJob(createSpec("small", 3, 1).setPriority(0));
    return countRoundsUntil(() -> countTasks("small") == 3);
  }

  private void crashManyJobs() {
    for (int index = 0; index < JOB_COUNT; index++) {
      JobSpec.Builder spec = createSpec("crashing-" + index, 1, 1).setPriority(80);
      spec.getRestartBuilder().setDelayMs(1_000).setMaxDelayMs(1_000);
      fleet.submitJob(spec);
    }
    fleet.reportUntilSettled();
    fleet.reportEnds(fixture.findTasks(_ -> true), StopReason.FAILED);
    fixture.advanceClock(1_000);
  }

  @Test
  void smallJobOfTheLowestPriorityPassesRestartsOfAHigherOne() {
    crashManyJobs();
    fixture.runRound();

    assertThat(countRoundsToPlaceSmallJob()).isLessThanOrEqualTo(2);
    assertThat(fixture.findTasks(_ -> true)).hasSizeLessThan(JOB_COUNT / 10);
  }

  @Test
  void smallJobPassesLargeJobsWhichAllAdvance() {
    List<String> names = List.of("a", "b", "c", "d");
    names.forEach(name -> fleet.submitJob(createSpec(name, 20_000, 1).setPriority(name.charAt(0))));
    countRoundsUntil(() -> countTasks("d") >= 2_000);

    assertThat(countRoundsToPlaceSmallJob()).isLessThanOrEqualTo(2);
    assertThat(names).allSatisfy(name -> assertThat(countTasks(name)).isBetween(1_000, 4_000));
  }

  @Test
  void drainIsNotStarvedByRestartsAndALargeJob() {
    crashManyJobs();
    fleet.submitJob(createSpec("large", 20_000, 1));
    countRoundsToPlaceSmallJob();
    Task task = fleet.getTask("small", 0);

    fleet.submitDrain(task.getWorkerId(), 0);

    assertThat(countRoundsUntil(() -> Slots.isStopping(fleet.getTask("small", 0)))).isLessThan(20);
    assertThat(countTasks("crashing-" + (JOB_COUNT - 1))).isZero();
  }

  @Test
  void newLeaderPlacesNewAndInterruptedJobsBeforeItHasVisitedTheOthers() {
    fleet.decidesAtOnce = true;
    crashManyJobs();
    fleet.submitJob(createSpec("interrupted", 1, 1));
    fixture.applyOpenEntry();
    fixture.startTerm();

    assertThat(countRoundsToPlaceSmallJob()).isLessThanOrEqualTo(2);
    assertThat(countRoundsUntil(() -> countTasks("interrupted") == 1)).isLessThanOrEqualTo(2);
    assertThat(fixture.findTasks(_ -> true)).hasSizeLessThan(JOB_COUNT / 10);
  }

  @Test
  void bulkWorkWaitsForItsWorkersReportsOrTheirTimeoutAndSmallChangesDoNot() {
    fixture.controller.limitBulkOrders(256);
    fixture.putJob(createSpec("large", 5_000, 1));
    int firstCount = countTasks("large");
    assertThat(firstCount).isBetween(256, 512);

    assertThat(countRoundsToPlaceSmallJob()).isLessThanOrEqualTo(2);
    fleet.reportChanges();
    int secondCount = countTasks("large");
    assertThat(secondCount - firstCount).isBetween(256, 512);

    fixture.advanceBy(49);
    assertThat(countTasks("large")).isEqualTo(secondCount);
    fixture.advanceBy(1);
    assertThat(countTasks("large") - secondCount).isBetween(256, 512);
  }

  @Test
  void largeFinishedJobIsCollectedInSeveralRounds() {
    fleet.runJob(createSpec("batch", 5_000, 1).setType(JobType.BATCH));
    fleet.reportEnds(fixture.getTasks("batch"), StopReason.COMPLETED);

    fixture.advanceClock(FinishedJobs.RETENTION_MILLIS);

    assertThat(countRoundsUntil(() -> fixture.getJob("batch") == null)).isGreaterThan(10);
  }
}
