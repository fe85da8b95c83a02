package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.Work;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.StopReason;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How flows share reconciliation and placement, measured in rounds. */
class FlowShareTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  @BeforeEach
  void addWorkersAndNamespaces() {
    fleet.addWorkers(100, 10_000, "dc1");
    putNamespace("heavy", 1);
    putNamespace("light", 1);
  }

  private void putNamespace(String name, int weight) {
    fixture.decideCommand(
        Command.newBuilder()
            .setPutNamespace(Namespace.newBuilder().setName(name).setWeight(weight)));
  }

  /** Leaves the job dirty. */
  private void submitJob(String tokenName, JobSpec.Builder spec) {
    Command.Builder command =
        Command.newBuilder()
            .setPutJob(PutJob.newBuilder().setSpec(spec))
            .setAudit(AuditRecord.newBuilder().setTokenName(tokenName));
    fixture.controller.decideCommand(command.build(), 1, fixture.getState().getSequence());
    if (fixture.proposed.isEntryFull()) {
      fixture.applyOpenEntry();
    }
  }

  private int countRoundsUntil(BooleanSupplier condition) {
    int roundCount = 0;
    while (!condition.getAsBoolean()) {
      assertThat(++roundCount).isLessThan(10_000);
      fixture.runRound();
    }
    return roundCount;
  }

  private int countTasks(String name) {
    return fixture.getJob(name) == null ? 0 : fixture.getTasks(name).size();
  }

  private static JobSpec.Builder createCrashingSpec(String name) {
    JobSpec.Builder spec = createSpec(name, 1, 1);
    spec.getRestartBuilder().setDelayMs(1_000).setMaxDelayMs(1_000);
    return spec;
  }

  @ParameterizedTest
  @CsvSource({"500, light/job", "5000, light/job", "5000, heavy/job"})
  void changePassesAnotherFlowsChanges(int backlogCount, String name) {
    for (int index = 0; index < backlogCount; index++) {
      submitJob("batch", createSpec("heavy/job" + index, 10, 1));
    }
    submitJob("deploy", createSpec(name, 3, 1));

    assertThat(countRoundsUntil(() -> countTasks(name) == 3)).isLessThanOrEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 4_000})
  void restartPassesAnotherFlowsRestarts(int backlogCount) {
    for (int index = 0; index < backlogCount; index++) {
      submitJob("ci", createCrashingSpec("heavy/job" + index));
    }
    submitJob("ci", createCrashingSpec("light/job"));
    fleet.reportUntilSettled();
    long lightTaskId = fleet.getTask("light/job", 0).getId();
    fleet.reportEnds(fixture.findTasks(task -> task.getId() != lightTaskId), StopReason.FAILED);
    fixture.advanceBy(10);
    fleet.reportEnds(fixture.findTasks(_ -> true), StopReason.FAILED);
    fixture.advanceClock(1_000);

    // A round wakes 512 jobs.
    assertThat(countRoundsUntil(() -> countTasks("light/job") == 1))
        .isLessThanOrEqualTo(2 + backlogCount / 512);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void namespacesShareBulkWorkByWeightWhateverTheirJobCount(int weight) {
    putNamespace("light", weight);
    for (int index = 0; index < 10; index++) {
      submitJob("ci", createSpec("heavy/job" + index, 20_000, 1));
    }
    countRoundsUntil(() -> countTasks("heavy/job9") > 0);
    int earlierTaskCount = fixture.findTasks(_ -> true).size();
    submitJob("ci", createSpec("light/job", 20_000, 1));

    countRoundsUntil(() -> countTasks("light/job") == 20_000);

    double heavyTaskCount = fixture.findTasks(_ -> true).size() - earlierTaskCount - 20_000;
    assertThat(heavyTaskCount).isBetween(10_000.0 / weight, 30_000.0 / weight);
  }

  @Test
  void flowDoesNotPayForTheSurveysOfAnotherFlowsClaims() {
    fleet.addWorkers(2000, 10_000, "dc1");
    LongAdder usedNanos =
        fixture.counters.shares.getMeter(Resource.SCHEDULING, new Flow("light", "ci")).usedNanos;
    submitJob("ci", createSpec("light/alone", 1, 100));
    fixture.runUntilSettled();
    long aloneNanos = usedNanos.sumThenReset();

    for (int index = 0; index < 10; index++) {
      submitJob("ci", createSpec("heavy/large" + index, 100_000, 1 + index));
    }
    countRoundsUntil(() -> countTasks("heavy/large9") > 0);
    submitJob("ci", createSpec("light/beside", 1, 100));
    countRoundsUntil(() -> countTasks("light/beside") > 0);

    assertThat(usedNanos.sum()).isLessThan(2 * aloneNanos);
  }

  @Test
  void flowPaysForItsReportsAndRestarts() {
    LongAdder usedNanos =
        fixture.counters.shares.getMeter(Resource.SCHEDULING, new Flow("heavy", "ci")).usedNanos;
    submitJob("ci", createCrashingSpec("heavy/job"));
    fixture.runUntilSettled();
    assertThat(usedNanos.sumThenReset()).isPositive();

    fleet.reportHealth(fleet.getTask("heavy/job", 0), true);
    assertThat(usedNanos.sum()).isPositive();
    fleet.reportEnds(fixture.getTasks("heavy/job"), StopReason.FAILED);
    usedNanos.reset();
    fixture.advanceBy(1_000);

    assertThat(usedNanos.sum()).isPositive();
  }

  private static JobSpec.Builder createSpecForDatacenter(
      String name, int count, String datacenter) {
    JobSpec.Builder spec = createSpec(name, count, 1000);
    spec.getPlacementBuilder().addDatacenters(datacenter);
    return spec;
  }

  @ParameterizedTest
  @CsvSource({"1000, 1, 1", "1, 5000, 600"})
  void offersPassAnotherFlowsOffers(int heavyJobCount, int heavyTaskCount, int lightTaskCount) {
    int heavyWorkerCount = heavyJobCount * heavyTaskCount;
    fleet.addWorkers(heavyWorkerCount, 1000, "dc2");
    fleet.addWorkers(1, 1000, "dc3");
    IntStream.rangeClosed(0, heavyWorkerCount).forEach(index -> fleet.submitDrain(100 + index, 0));
    for (int index = 0; index < heavyJobCount; index++) {
      submitJob("ci", createSpecForDatacenter("heavy/job" + index, heavyTaskCount, "dc2"));
    }
    submitJob("ci", createSpecForDatacenter("light/job", lightTaskCount, "dc3"));
    fixture.runUntilSettled();
    for (int index = 0; index <= heavyWorkerCount; index++) {
      var undrain = DrainWorker.newBuilder().setName("w" + (100 + index));
      fixture.controller.decideCommand(
          Command.newBuilder().setDrainWorker(undrain).build(),
          1,
          fixture.getState().getSequence());
    }

    countRoundsUntil(() -> countTasks("light/job") == 1);

    assertThat(fixture.findTasks(_ -> true).size()).isLessThan(heavyWorkerCount / 4);
  }

  @Test
  void flowPaysForTheOffersToItsLargeJob() {
    LongAdder usedNanos =
        fixture.counters.shares.getMeter(Resource.SCHEDULING, new Flow("heavy", "ci")).usedNanos;
    submitJob("ci", createSpecForDatacenter("heavy/job", 1000, "dc2"));
    fixture.runUntilSettled();
    usedNanos.reset();
    long startWork = fixture.proposed.getWork();

    fleet.addWorkers(1, 1_000_000, "dc2");

    assertThat(countTasks("heavy/job")).isEqualTo(1000);
    assertThat(usedNanos.sum())
        .isGreaterThan((fixture.proposed.getWork() - startWork) * Work.NANOS_PER_UNIT * 3 / 4);
  }
}
