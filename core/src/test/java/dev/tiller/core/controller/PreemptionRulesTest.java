package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PreemptionRulesTest {
  private final ControllerFixture fixture = new ControllerFixture();

  private void failFirstSlotTwice(int count, int priority) {
    JobSpec.Builder spec =
        createSpec("batch", count, 100).setType(JobType.BATCH).setPriority(priority);
    spec.getRestartBuilder().setMaxAttempts(3);
    fixture.putJob(spec);
    for (int attempt = 0; attempt < 2; attempt++) {
      fixture.reportTask(fixture.getJob("batch").slots().get(0).getTask(), StopReason.FAILED);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SERVICE", "BATCH"})
  void lastAttemptUsesItsIdleWorkerBeforeItPreempts(JobType victimType) {
    fixture.registerWorker("a", 100, 1);
    fixture.putJob(createSpec("victim", 1, 100).setType(victimType));
    fixture.registerWorker("b", 100, 2);

    failFirstSlotTwice(1, 60);

    assertThat(fixture.findTasks(Slots::isStopping)).isEmpty();
    assertThat(fixture.getTasks("batch")).hasSize(1);
  }

  /** N529. Only the end of its lease frees the capacity of a task that died with its worker. */
  @ParameterizedTest
  @CsvSource({"120000, false, 1", "120000, true, 1", "20000, false, 0"})
  void taskOfACrashedWorkerIsAwaitedOnlyIfItsLeaseIsShort(
      int leaseMillis, boolean crashesAfterPreemption, int expectedVictimCount) {
    fixture.registerWorker("a", 100, 1);
    JobSpec.Builder spec = createSpec("lowest", 1, 100).setPriority(10);
    spec.getTaskBuilder().setLeaseMs(leaseMillis);
    fixture.putJob(spec);
    fixture.registerWorker("b", 100, 2);
    fixture.putJob(createSpec("low", 1, 100).setPriority(20));
    fixture.reportAssignedChanges();

    if (crashesAfterPreemption) {
      fixture.putJob(createSpec("urgent", 1, 100));
    }
    fixture.registerWorker("a", 100, 3);
    fixture.putJob(createSpec("urgent", 1, 100));

    assertThat(fixture.getTasks("low")).filteredOn(Slots::isStopping).hasSize(expectedVictimCount);
  }

  /** N530. */
  @ParameterizedTest
  @CsvSource({"0, 700, 0", "0, 701, 1", "60000, 700, 1"})
  void jobWaitsForAPredecessorThatIsLargerThanItsSuccessor(
      int shutdownDelayMillis, int cpuMillis, int expectedVictimCount) {
    fixture.registerWorker("a", 800, 1);
    JobSpec.Builder spec = createSpec("web", 1, 800).setShutdownDelayMs(shutdownDelayMillis);
    fixture.putJob(spec);
    fixture.registerWorker("b", 800, 2);
    fixture.putJob(createSpec("low", 1, 800).setPriority(10));
    fixture.reportAssignedChanges();
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(100);
    fixture.putJob(spec);
    assertThat(fixture.getJob("web").slots().get(0).getPredecessorsCount()).isOne();

    fixture.putJob(createSpec("other", 1, cpuMillis));
    fixture.advanceBy(1_000);

    assertThat(fixture.getTasks("low")).filteredOn(Slots::isStopping).hasSize(expectedVictimCount);
    fixture.reportAssignedChanges();
    assertThat(fixture.getTasks("other")).hasSize(1);
  }

  /** N589. */
  @Test
  void longStopOfAPredecessorOfLowerPriorityIsExpedited() {
    fixture.registerWorker("a", 800, 1);
    JobSpec.Builder spec = createSpec("web", 1, 800).setPriority(30);
    spec.getTaskBuilder().setStopTimeoutMs(60_000);
    fixture.putJob(spec);
    fixture.registerWorker("b", 800, 2);
    fixture.putJob(createSpec("low", 1, 800).setPriority(10));
    fixture.reportAssignedChanges();
    spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(100);
    fixture.putJob(spec);

    fixture.putJob(createSpec("other", 1, 400));

    assertThat(fixture.findTasks(Slots::isStopping)).singleElement().matches(Task::getExpedited);
    assertThat(fixture.findTasks(Task::getExpedited)).hasSize(1);
    fixture.reportAssignedChanges();
    assertThat(fixture.getTasks("other")).hasSize(1);
  }

  @Test
  void lastAttemptKeepsNoOtherSlotOffItsWorker() {
    fixture.registerWorker("a", 100, 1);
    fixture.putJob(createSpec("long", 1, 100).setType(JobType.BATCH));
    fixture.registerWorker("b", 100, 2);

    failFirstSlotTwice(8, 50);

    for (int index = 1; index < 8; index++) {
      assertThat(fixture.getJob("batch").slots().get(index).hasTask()).isTrue();
      fixture.reportTask(fixture.getTasks("batch").getFirst(), StopReason.COMPLETED);
    }
    assertThat(fixture.getTasks("batch")).isEmpty();
  }

  @Test
  void pinnedSlotsPreemptOnlyWhatEachNeedsOnItsWorker() {
    fixture.registerWorker("a", 200, 1);
    fixture.registerWorker("b", 200, 2);
    JobSpec.Builder spec = createSpec("db", 2, 100).setPriority(90);
    spec.getTaskBuilder().addVolumesBuilder().setName("data").setPath("data");
    fixture.putJob(spec);
    fixture.reportAssignedChanges();
    fixture.stopJob("db", false);
    fixture.reportAssignedChanges();
    for (String workerName : new String[] {"a", "b"}) {
      JobSpec.Builder filler =
          createSpec("on-" + workerName, 2, 100).setPriority(workerName.equals("a") ? 10 : 20);
      filler
          .getPlacementBuilder()
          .addConstraintsBuilder()
          .setAttribute("name")
          .addValues(workerName);
      fixture.putJob(filler);
    }

    fixture.putJob(spec);
    assertThat(fixture.findTasks(Slots::isStopping)).map(Task::getWorkerId).containsExactly(0, 1);

    fixture.reportAssignedChanges();
    assertThat(fixture.getTasks("db")).hasSize(2);
    assertThat(fixture.findTasks(Slots::isStopping)).isEmpty();
  }

  @Test
  void systemTaskOfLowerPriorityIsPreemptedAndReturns() {
    fixture.registerWorker("a", 100, 1);
    fixture.putJob(createSpec("agent", 0, 100).setType(JobType.SYSTEM).setPriority(0));
    fixture.reportAssignedChanges();

    fixture.putJob(createSpec("urgent", 1, 100).setPriority(1000));
    fixture.reportAssignedChanges();
    assertThat(fixture.getTasks("urgent")).hasSize(1);
    assertThat(fixture.getJob("agent").record().getBlockedReason()).isNotEmpty();

    fixture.stopJob("urgent", false);
    fixture.reportAssignedChanges();
    assertThat(fixture.getTasks("agent")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"3600000, 0, 1", "0, 3600000, 1", "5000, 5000, 0"})
  void onlyALongStopOfEqualPriorityIsNotWaitedFor(
      int shutdownDelayMillis, int stopTimeoutMillis, int expectedVictimCount) {
    fixture.registerWorker("a", 100, 1);
    fixture.registerWorker("b", 100, 2);
    fixture.putJob(createSpec("low", 1, 100).setPriority(10));
    JobSpec.Builder stopping =
        createSpec("stopping", 1, 100).setShutdownDelayMs(shutdownDelayMillis);
    stopping.getTaskBuilder().setStopTimeoutMs(stopTimeoutMillis);
    fixture.putJob(stopping);
    fixture.reportAssignedChanges();
    fixture.stopJob("stopping", false);

    fixture.putJob(createSpec("new", 1, 100));

    assertThat(fixture.getTasks("low")).filteredOn(Slots::isStopping).hasSize(expectedVictimCount);
  }

  @Test
  void preemptedSystemTaskDoesNotHoldItsJobsRollout() {
    for (int index = 0; index < 4; index++) {
      fixture.registerWorker("w" + index, 100, index + 1);
    }
    JobSpec.Builder agent = createSpec("agent", 0, 100).setType(JobType.SYSTEM);
    agent.getUpdateBuilder().setMaxParallel(1);
    fixture.putJob(agent);
    fixture.reportAssignedChanges();
    agent.getTaskBuilder().setCommand(0, "v2");
    fixture.putJob(agent);
    JobSpec.Builder urgent = createSpec("urgent", 1, 100).setPriority(90);
    urgent.getPlacementBuilder().addConstraintsBuilder().setAttribute("name").addValues("w3");
    fixture.putJob(urgent);

    for (int round = 0; round < 10; round++) {
      fixture.reportAssignedChanges();
    }

    assertThat(fixture.getTasks("urgent")).hasSize(1);
    assertThat(fixture.getJob("agent").record().getStableVersion()).isEqualTo(2);
  }
}
