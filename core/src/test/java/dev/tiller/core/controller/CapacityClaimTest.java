package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.WorkerInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that is placed as bulk work keeps the capacity that it needs, and only that. */
class CapacityClaimTest {
  private static final int WORKER_COUNT = 2000;

  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  private static JobSpec.Builder createSystemSpec(String name, int cpuMillis) {
    return createSpec(name, 0, cpuMillis).setType(JobType.SYSTEM);
  }

  private void submitSmallJobs(int jobCount, int taskCount, int cpuMillis, int priority) {
    for (int index = 0; index < jobCount; index++) {
      fleet.submitJob(createSpec("small-" + index, taskCount, cpuMillis).setPriority(priority));
    }
  }

  private int countSmallTasks(int jobCount) {
    return IntStream.range(0, jobCount).map(index -> countTasks("small-" + index)).sum();
  }

  private int countTasks(String jobName) {
    return fixture.getTasks(jobName).size();
  }

  /** Less than a second passes, so no periodic search can repair a lost wake-up. */
  private void settle() {
    for (int step = 0; step < 5; step++) {
      fixture.advanceBy(20);
    }
  }

  private void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      fixture.runRound();
    }
  }

  private void runUntilPlaced(String jobName) {
    for (int round = 0; round < 20 && (round == 0 || countTasks(jobName) == 0); round++) {
      fixture.runRound();
    }
    assertThat(fixture.getTasks(jobName)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 90})
  void laterServicesLeaveRoomForEverySystemTask(int servicePriority) {
    fleet.addWorkers(WORKER_COUNT, 1000, "dc1");
    for (int index = 0; index < 5; index++) {
      fleet.submitJob(createSystemSpec("agent-" + index, 100).setPriority(90));
    }
    submitSmallJobs(200, 10, 500, servicePriority);
    fleet.submitJob(createSpec("too-large", 20, 600).setPriority(servicePriority));

    settle();

    for (int index = 0; index < 5; index++) {
      assertThat(countTasks("agent-" + index)).isEqualTo(WORKER_COUNT);
    }
    assertThat(countSmallTasks(200)).isEqualTo(WORKER_COUNT);
    assertThat(fixture.findTasks(Slots::isStopping)).isEmpty();
  }

  /** N1521: the jobs' first passes wait for their namespace's small share of the leader's time. */
  @Test
  void systemJobClaimsCapacityBeforeItsFirstPass() {
    fleet.addWorkers(400, 1000, "dc1");
    fixture.decideCommand(
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("infra")));
    fixture.decideCommand(
        Command.newBuilder()
            .setPutNamespace(Namespace.newBuilder().setName("team").setWeight(100)));
    for (int index = 0; index < 20; index++) {
      fleet.submitJob(createSystemSpec("infra/agent-" + index, 25));
    }
    for (int index = 0; index < 400; index++) {
      fleet.submitJob(createSpec("team/small-" + index, 10, 100));
    }

    settle();

    for (int index = 0; index < 20; index++) {
      assertThat(countTasks("infra/agent-" + index)).isEqualTo(400);
    }
  }

  @Test
  void systemJobThatIsStoppedBeforeItsFirstPassClaimsNothing() {
    fleet.addWorkers(2, 1000, "dc1");
    fleet.submitJob(createSystemSpec("agent", 100));
    fleet.submitJob(createSpec("service", 2, 1000));
    fleet.submitCommand(Command.newBuilder().setStopJob(StopJob.newBuilder().setName("agent")));

    settle();

    assertThat(countTasks("agent")).isZero();
    assertThat(countTasks("service")).isEqualTo(2);
  }

  @Test
  void systemJobKeepsItsStaticPort() {
    fleet.portCountPerWorker = 4;
    fleet.addWorkers(WORKER_COUNT, 1000, "dc1");
    JobSpec.Builder agent = createSystemSpec("agent", 1);
    JobSpec.Builder service = createSpec("service", 20, 1);
    for (JobSpec.Builder spec : List.of(agent, service)) {
      spec.getTaskBuilder().getResourcesBuilder().addPortNames("http").addStaticPorts(80);
      fleet.submitJob(spec);
    }

    settle();

    assertThat(countTasks("agent")).isEqualTo(WORKER_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"submitted", "scaled", "distinct", "failover"})
  void laterJobsGetOnlyWhatALargeJobLeaves(String variant) {
    fleet.decidesAtOnce = variant.equals("failover");
    fleet.addWorkers(WORKER_COUNT, 1000, "dc1");
    int taskCount = WORKER_COUNT - 30;
    JobSpec.Builder large = createSpec("large", taskCount, 1000);
    if (variant.equals("distinct")) {
      large
          .getPlacementBuilder()
          .addConstraints(Constraint.newBuilder().setOperator(Constraint.Operator.DISTINCT_HOSTS));
    }
    if (variant.equals("scaled")) {
      fleet.runJob(large.setCount(1));
      fleet.submitCommand(
          Command.newBuilder()
              .setScaleJob(ScaleJob.newBuilder().setName("large").setCount(taskCount)));
    } else {
      fleet.submitJob(large);
    }
    submitSmallJobs(50, 2, 1000, 50);
    if (variant.equals("failover")) {
      fixture.applyOpenEntry();
      fixture.advanceClock(5);
      fixture.startTerm();
    }

    settle();

    assertThat(countTasks("large")).isEqualTo(taskCount);
    assertThat(countSmallTasks(50)).isEqualTo(30);
  }

  @Test
  void largeJobsGetCapacityInTheOrderOfTheirArrival() {
    fleet.addWorkers(WORKER_COUNT, 1000, "dc1");
    fleet.submitJob(createSystemSpec("agent", 500));
    fleet.submitJob(createSpec("first", 1500, 250));
    fleet.submitJob(createSpec("second", 1500, 250));
    fleet.submitJob(createSpec("third", 1500, 250));
    submitSmallJobs(20, 5, 250, 50);

    settle();

    assertThat(countTasks("agent")).isEqualTo(WORKER_COUNT);
    assertThat(countTasks("first")).isEqualTo(1500);
    assertThat(countTasks("second")).isEqualTo(1500);
    assertThat(countTasks("third")).isEqualTo(1000);
    assertThat(countSmallTasks(20)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"spare", "remainder", "elsewhere", "priority", "system"})
  void smallJobDoesNotWaitForBulkWorkThatLeavesItCapacity(String variant) {
    fleet.addWorkers(WORKER_COUNT, 4100, "dc1");
    fleet.addWorkers(1, 1000, "dc2");
    JobSpec.Builder large =
        variant.equals("system")
            ? createSystemSpec("large", 3000)
            : createSpec("large", (variant.equals("spare") ? 3 : 4) * WORKER_COUNT, 1000);
    large.getPlacementBuilder().addDatacenters("dc1");
    JobSpec.Builder small =
        createSpec("small", 1, variant.equals("remainder") ? 100 : 1000)
            .setPriority(variant.equals("priority") ? 51 : 50);
    if (!variant.equals("elsewhere")) {
      small.getPlacementBuilder().addDatacenters("dc1");
    }
    fleet.submitJob(large);
    fleet.submitJob(small);

    runUntilPlaced("small");

    assertThat(countTasks("large")).isLessThan(WORKER_COUNT);
    assertThat(fixture.getTasks("small").getFirst().getWorkerId() == WORKER_COUNT)
        .isEqualTo(variant.equals("elsewhere"));
  }

  /** No planner has told the leader yet which workers the system job matches. */
  @ParameterizedTest
  @ValueSource(strings = {"joined", "changed", "reconnected"})
  void waitingServiceLeavesRoomForTheSystemTaskOfANewWorker(String event) {
    if (!event.equals("joined")) {
      fleet.addWorkers(1, 1000, event.equals("changed") ? "other" : "dc1");
    }
    if (event.equals("reconnected")) {
      fleet.disconnectWorker(0);
    }
    JobSpec.Builder service = createSpec("service", 2, 500);
    JobSpec.Builder agent = createSystemSpec("agent", 500);
    for (JobSpec.Builder spec : List.of(service, agent)) {
      spec.getPlacementBuilder().addDatacenters("dc1");
      fleet.runJob(spec);
      fixture.plannerIds = List.of(2);
    }

    switch (event) {
      case "joined" -> fleet.addWorkers(1, 1000, "dc1");
      case "changed" -> fleet.moveWorker(0, "dc1");
      default -> fleet.renewWorker(0);
    }

    assertThat(countTasks("agent")).isEqualTo(1);
    assertThat(countTasks("service")).isEqualTo(1);
  }

  @Test
  void workerThatAClaimRefusesToOneJobGoesToNoLaterJobBeforeItsSystemTask() {
    fleet.runJob(createSpec("first", 1, 1000));
    fleet.runJob(createSpec("second", 1, 100));
    fixture.plannerIds = List.of(2);
    fleet.runJob(createSystemSpec("agent", 500));

    fleet.addWorkers(1, 1000, "dc1");

    assertThat(fleet.getTask("second", 0).getId()).isGreaterThan(fleet.getTask("agent", 0).getId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedJobStartsOnceTheBulkJobIsStopped(boolean isSystemJob) {
    fleet.addWorkers(WORKER_COUNT, 1000, "dc1");
    fleet.addWorkers(1, 1000, "dc2");
    fleet.submitJob(isSystemJob ? createSystemSpec("large", 1000) : createSpec("large", 9000, 250));
    JobSpec.Builder small = createSpec("small", 1, 1000);
    small.getPlacementBuilder().addDatacenters("dc2");
    fleet.submitJob(small);
    for (int round = 0; round < 4; round++) {
      fixture.runRound();
    }
    assertThat(fixture.getTasks("small")).isEmpty();

    fixture.decideCommand(Command.newBuilder().setStopJob(StopJob.newBuilder().setName("large")));
    fleet.reportUntilSettled();

    assertThat(fixture.getTasks("small")).hasSize(1);
  }

  @Test
  void capacityThatAScaleDownReleasesGoesToTheRefusedJobFirst() {
    fleet.addWorkers(WORKER_COUNT, 1000, "dc1");
    int taskCount = 4 * WORKER_COUNT;
    fleet.submitJob(createSpec("large", taskCount, 250));
    fleet.submitJob(createSpec("refused", 1, 250));
    runRounds(20);
    assertThat(countTasks("refused")).isZero();

    fleet.submitCommand(
        Command.newBuilder()
            .setScaleJob(ScaleJob.newBuilder().setName("large").setCount(taskCount - 1)));
    runRounds(3);
    fleet.submitJob(createSpec("later", 1, 250));
    runRounds(10);

    assertThat(countTasks("large")).isLessThan(taskCount - 1);
    assertThat(countTasks("refused")).isEqualTo(1);
    settle();
    assertThat(countTasks("large")).isEqualTo(taskCount - 1);
    assertThat(countTasks("later")).isZero();
  }

  /** Submits a job that needs all capacity, and stalls it, because no worker reports a start. */
  private void submitStalledJob(int taskCount, int cpuMillis) {
    fixture.controller.limitBulkOrders(1);
    fleet.submitJob(createSpec("large", taskCount, cpuMillis));
    fixture.runUntilSettled();
  }

  private void submitJobForDatacenter(String name, int cpuMillis, String datacenter) {
    JobSpec.Builder spec = createSpec(name, 1, cpuMillis);
    spec.getPlacementBuilder().addDatacenters(datacenter);
    fleet.submitJob(spec);
  }

  private void submitWorker(String name, int cpuMillis, String datacenter) {
    fleet.submitRegistration(
        WorkerInfo.newBuilder()
            .setName(name)
            .setDatacenter(datacenter)
            .setCpuMillis(cpuMillis)
            .setMemoryMib(1024));
  }

  @ParameterizedTest
  @CsvSource({"join, dc1", "join, dc2", "join, dc3", "exit, dc1", "exit, dc3"})
  void capacityThatAClaimGainsElsewhereGoesToTheFirstRefusedJob(
      String gain, String laterDatacenter) {
    fleet.addWorkers(WORKER_COUNT / 2, 1000, "dc1");
    fleet.addWorkers(WORKER_COUNT / 2, 1000, "dc3");
    submitWorker("full", 250, "dc2");
    submitJobForDatacenter("exiting", 250, "dc2");
    fleet.reportUntilSettled();
    submitStalledJob(4 * WORKER_COUNT, 250);
    for (int index = 0; index < 20; index++) {
      submitJobForDatacenter("small-" + index, 250, "dc1");
    }
    fixture.runUntilSettled();
    assertThat(countSmallTasks(20)).isZero();

    if (gain.equals("join")) {
      submitWorker("new", 250, "dc2");
    } else {
      fixture.stopJob("exiting", false);
      fleet.reportEnds(fixture.getTasks("exiting"), StopReason.JOB_STOPPED);
    }
    submitJobForDatacenter("later", 250, laterDatacenter);
    fixture.runUntilSettled();

    assertThat(countTasks("later")).isZero();
    assertThat(countTasks("small-0")).isEqualTo(1);
    assertThat(countSmallTasks(20)).isEqualTo(1);
    fixture.controller.limitBulkOrders(Integer.MAX_VALUE);
    settle();
    assertThat(countTasks("large")).isEqualTo(4 * WORKER_COUNT);
  }

  @Test
  void laterJobLeavesTheOnlyWorkerOfARefusedJobAlthoughTheClaimSparesEnoughForBoth() {
    fleet.addWorkers(WORKER_COUNT, 1000, "dc1");
    submitWorker("only", 250, "dc2");
    fixture.runUntilSettled();
    submitStalledJob(4 * WORKER_COUNT + 1, 250);
    // The claim wakes this job first, so the next one is not offered its worker at once.
    submitJobForDatacenter("first", 250, "dc1");
    submitJobForDatacenter("refused", 250, "dc2");
    fixture.runUntilSettled();

    submitWorker("new", 100_000, "dc3");
    submitJobForDatacenter("later", 250, "dc2");
    fixture.runUntilSettled();

    assertThat(countTasks("refused")).isEqualTo(1);
    assertThat(countTasks("later")).isZero();
  }

  @Test
  void smallerJobPassesARefusedJobForWhichTheClaimSparesTooLittle() {
    fleet.addWorkers(WORKER_COUNT, 1000, "dc1");
    submitStalledJob(4 * WORKER_COUNT - 1, 250);
    submitJobForDatacenter("refused", 1000, "dc1");
    fixture.runUntilSettled();

    submitJobForDatacenter("later", 250, "dc1");
    fixture.runUntilSettled();

    assertThat(countTasks("refused")).isZero();
    assertThat(countTasks("later")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"dc1", "dc2"})
  void refusedJobHasABlockedReasonWhileTheClaimLasts(String datacenter) {
    fleet.addWorkers(WORKER_COUNT, 1000, "dc1");
    fleet.addWorkers(1, 1000, "dc2");
    submitStalledJob(4 * (WORKER_COUNT + 1), 250);

    submitJobForDatacenter("refused", 250, datacenter);
    fixture.runUntilSettled();

    assertThat(countTasks("large")).isLessThan(WORKER_COUNT);
    assertThat(fixture.getJob("refused").record().getBlockedReason())
        .contains("held for jobs that have a higher priority or have waited longer");
  }
}
