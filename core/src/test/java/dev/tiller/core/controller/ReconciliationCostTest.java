package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.OperationCounter.assertCostIgnoresScale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.DeleteNamespace;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * What an event costs the leader, at 1 and 10 times the workers, the jobs, and the unchanged slots
 * of the job itself. Each worker has the same number of tasks at both scales.
 */
@ExtendWith(OperationCounter.class)
class ReconciliationCostTest {
  private static final int WORKER_COUNT = 80;
  private static final int LARGE_SLOTS_PER_WORKER = 4;
  private static final int WORKER_CPU_MILLIS = 100;

  /** Each worker has a system task, one small job's task and four tasks of the job "large". */
  private static Fleet createFleet(int scale) {
    var fleet = new Fleet();
    int workerCount = WORKER_COUNT * scale;
    fleet.addWorkers(workerCount, WORKER_CPU_MILLIS, "dc1");
    fleet.submitJob(createAgent());
    fleet.runJob(createLarge(LARGE_SLOTS_PER_WORKER * workerCount));
    for (int index = 0; index < workerCount; index++) {
      fleet.submitJob(createSpec("small-" + index, 1, 11));
    }
    fleet.reportUntilSettled();
    fleet.addWorkers(workerCount / 4, WORKER_CPU_MILLIS, "dc1");
    fleet.reportUntilSettled();
    return fleet;
  }

  private static JobSpec.Builder createAgent() {
    JobSpec.Builder spec = createSpec("agent", 0, 1).setType(JobType.SYSTEM);
    spec.getUpdateBuilder().setMaxParallel(1);
    return spec;
  }

  private static JobSpec.Builder createLarge(int count) {
    JobSpec.Builder spec = createSpec("large", count, 20).setMaxUnavailable(LARGE_SLOTS_PER_WORKER);
    spec.getUpdateBuilder().setMaxParallel(1);
    spec.getRestartBuilder().setDelayMs(10).setMaxDelayMs(10);
    return spec;
  }

  private static void assertEventCost(Consumer<Fleet> event) {
    assertPreparedEventCost(fleet -> () -> event.accept(fleet));
  }

  private static void assertPreparedEventCost(Function<Fleet, Runnable> prepareEvent) {
    assertCostIgnoresScale(scale -> prepareEvent.apply(createFleet(scale)));
  }

  @Test
  void counterSeesWorkThatGrowsWithTheCluster() {
    long smallCount = OperationCounter.countOperations(createFleet(1).fixture::changeLeader);
    long largeCount = OperationCounter.countOperations(createFleet(10).fixture::changeLeader);

    assertThat(largeCount).isGreaterThan(7 * smallCount);
  }

  @Test
  void smallJobIsCreatedUpdatedAndPurged() {
    assertEventCost(fleet -> {
      JobSpec.Builder spec = createSpec("new", 3, 1);
      fleet.runJob(spec);
      spec.getTaskBuilder().setCommand(0, "v2");
      fleet.runJob(spec);
      fleet.fixture.stopJob("new", true);
      fleet.reportUntilSettled();
      assertThat(fleet.fixture.getJob("new")).isNull();
    });
  }

  @Test
  void namespaceIsCreatedAndDeleted() {
    assertEventCost(fleet -> {
      fleet.fixture.decideCommand(
          Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("team")));
      fleet.fixture.decideCommand(
          Command.newBuilder().setDeleteNamespace(DeleteNamespace.newBuilder().setName("team")));
      assertThat(fleet.fixture.getState().getNamespaces().findNamespace("team")).isNull();
    });
  }

  @Test
  void largeJobIsScaledUpAndDownByOne() {
    assertEventCost(fleet -> {
      int count = fleet.fixture.getTasks("large").size();
      for (int round = 0; round < 10; round++) {
        fleet.scaleJob("large", count + 1);
        fleet.reportUntilSettled();
        assertThat(fleet.getHealthyIndexes("large")).hasSize(count + 1);
        fleet.scaleJob("large", count);
        fleet.reportUntilSettled();
      }
    });
  }

  @Test
  void oneTaskOfALargeJobCrashesAndRestarts() {
    assertEventCost(
        fleet -> {
          Task crashed = fleet.getTask("large", 7);
          fleet.reportEnds(List.of(crashed), StopReason.FAILED);
          fleet.fixture.advanceBy(10);
          fleet.reportUntilSettled();
          assertThat(fleet.getTask("large", 7).getId()).isGreaterThan(crashed.getId());
        },
        ReconciliationCostTest::skipLeaseScan);
  }

  private static void assertEventCost(Consumer<Fleet> event, Consumer<Fleet> prepare) {
    assertPreparedEventCost(fleet -> {
      prepare.accept(fleet);
      return () -> event.accept(fleet);
    });
  }

  /** The periodic scan of leases is no part of any event. */
  private static void skipLeaseScan(Fleet fleet) {
    fleet.fixture.advanceBy(1);
  }

  @Test
  void rolloutOfALargeJobTakesItsNextSlot() {
    assertEventCost(
        fleet -> updateSlots(fleet, "large"),
        fleet -> {
          JobSpec.Builder spec = createLarge(fleet.fixture.getTasks("large").size());
          spec.getTaskBuilder().setCommand(0, "v2");
          fleet.fixture.putJob(spec);
        });
  }

  @Test
  void rolloutOfASystemJobTakesItsNextSlot() {
    assertEventCost(
        fleet -> updateSlots(fleet, "agent"),
        fleet -> {
          JobSpec.Builder spec = createAgent();
          spec.getTaskBuilder().setCommand(0, "v2");
          fleet.fixture.putJob(spec);
        });
  }

  private static void updateSlots(Fleet fleet, String jobName) {
    for (int round = 0; round < 6; round++) {
      fleet.reportChanges();
    }
    assertThat(fleet.fixture.getTasks(jobName))
        .filteredOn(task -> task.getJobVersion() == 2)
        .hasSize(4);
  }

  @Test
  void workerJoinsAndGetsItsSystemTask() {
    assertEventCost(fleet -> {
      fleet.addWorkers(1, WORKER_CPU_MILLIS, "dc1");
      fleet.reportUntilSettled();
      assertThat(fleet.getHealthyIndexes("agent"))
          .hasSize(fleet.fixture.getState().getWorkers().size());
    });
  }

  @Test
  void workerDrains() {
    assertEventCost(fleet -> {
      int workerId = findFullWorker(fleet);
      fleet.drainWorker(workerId, 3_600_000);
      fleet.reportUntilSettled();
      assertThat(fleet.getWorker(workerId).slots()).isEmpty();
    });
  }

  @Test
  void workerDisconnectsAndReturns() {
    assertEventCost(fleet -> {
      int workerId = findFullWorker(fleet);
      fleet.disconnectWorker(workerId);
      fleet.renewWorker(workerId);
      assertThat(fleet.fixture.findTasks(Slots::isStopping)).isEmpty();
    });
  }

  private static int findFullWorker(Fleet fleet) {
    return fleet.fixture.getState().getWorkers().toList().stream()
        .filter(worker -> worker.getSlotCount() == 2 + LARGE_SLOTS_PER_WORKER)
        .findFirst()
        .orElseThrow()
        .id();
  }

  @Test
  void nothingHappens() {
    assertEventCost(fleet -> fleet.fixture.advanceBy(10), ReconciliationCostTest::skipLeaseScan);
  }
}
