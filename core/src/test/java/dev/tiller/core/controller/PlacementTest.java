package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.LOCAL_PLANNER_ID;
import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private final ControllerFixture fixture = new ControllerFixture();

  @BeforeEach
  void registerWorkers() {
    fixture.registerWorker("a", 1000, 1);
    fixture.registerWorker("b", 1000, 2);
  }

  @Test
  void workerGetsNoTaskWhileItsDiskIsUnderPressure() {
    var cluster = new ControllerFixture();
    WorkerInfo.Builder info =
        WorkerInfo.newBuilder().setName("full").setCpuMillis(1000).setMemoryMib(100);
    info.addAttributesBuilder().setName("disk_pressure").setValue("true");
    Registration.Builder registration = Registration.newBuilder().setInfo(info).setIncarnation(1);
    cluster.decideBatch(WorkerBatch.newBuilder().addRegistrations(registration));
    cluster.putJob(createSpec("service", 1, 100));
    cluster.putJob(createSpec("system", 0, 100).setType(JobType.SYSTEM));

    assertThat(cluster.findTasks(_ -> true)).isEmpty();
    assertThat(cluster.getJob("service").record().getBlockedReason()).contains("low on disk");

    cluster.decideBatch(
        WorkerBatch.newBuilder()
            .addRegistrations(registration.clone().setInfo(info.clone().clearAttributes())));
    assertThat(cluster.findTasks(_ -> true)).hasSize(2);
    cluster.decideBatch(WorkerBatch.newBuilder().addRegistrations(registration));
    assertThat(cluster.findTasks(task -> !Slots.isStopping(task))).hasSize(2);
  }

  @Test
  void blockedJobTakesEachFreedPartAndKeepsItsReasonUntilItIsComplete() {
    fixture.registerWorker("c", 1000, 3);
    for (String name : List.of("x", "y", "z")) {
      fixture.putJob(createSpec(name, 1, 1000));
    }
    fixture.putJob(createSpec("waiting", 6, 500));
    fixture.reportAssignedChanges();

    int expectedCount = 0;
    for (String name : List.of("x", "y", "z")) {
      assertThat(fixture.getJob("waiting").record().getBlockedReason()).contains("free cpu");
      fixture.stopJob(name, false);
      fixture.reportAssignedChanges();
      expectedCount += 2;
      assertThat(fixture.getTasks("waiting")).hasSize(expectedCount);
    }
    assertThat(fixture.getJob("waiting").record().getBlockedReason()).isEmpty();
  }

  @Test
  void conflictingPlanIsCommittedInPartAndTheRestIsPlannedLocally() {
    fixture.plannerIds = List.of(LOCAL_PLANNER_ID, 2);
    fixture.putJob(createSpec("job", 2, 1000));
    assertThat(fixture.getTasks("job")).isEmpty();

    long evaluationId = fixture.evaluations.getFirst().getId();
    Plan plan =
        Plan.newBuilder().setEvaluationId(evaluationId).addWorkerIds(0).addWorkerIds(0).build();
    fixture.controller.addPlan(plan);
    fixture.controller.addPlan(plan);
    fixture.runUntilSettled();

    assertThat(fixture.getTasks("job")).extracting(Task::getWorkerId).containsExactly(0, 1);
  }

  @Test
  void unansweredEvaluationDelaysTheJobOnlyByItsTimeoutAndBacksOffTheServer() {
    fixture.plannerIds = List.of(LOCAL_PLANNER_ID, 2);
    fixture.putJob(createSpec("first", 1, 100));
    fixture.advanceBy(29);
    assertThat(fixture.getTasks("first")).isEmpty();

    fixture.advanceBy(1);
    fixture.putJob(createSpec("second", 1, 100));

    assertThat(fixture.getTasks("first")).hasSize(1);
    assertThat(fixture.getTasks("second")).hasSize(1);
    assertThat(fixture.evaluations).hasSize(1);
  }

  @Test
  void freedCapacityGoesToTheBlockedJobOfHighestPriority() {
    fixture.putJob(createSpec("running", 2, 1000).setPriority(90));
    fixture.putJob(createSpec("low", 2, 1000).setPriority(10));
    fixture.putJob(createSpec("high", 2, 1000).setPriority(20));
    assertThat(fixture.getJob("high").record().getBlockedReason()).containsIgnoringCase("cpu");

    fixture.stopJob("running", false);
    fixture.reportAssignedChanges();

    assertThat(fixture.getTasks("high")).hasSize(2);
    assertThat(fixture.getJob("high").record().getBlockedReason()).isEmpty();
    assertThat(fixture.getTasks("low")).isEmpty();
  }

  @Test
  void preemptedCapacityIsHeldUntilEveryVictimHasExited() {
    fixture.putJob(createSpec("low", 4, 500).setPriority(10));
    fixture.putJob(createSpec("high", 1, 1000).setPriority(90));
    List<Task> victims = fixture.findTasks(Slots::isStopping);
    assertThat(victims)
        .extracting(Task::getStopReason)
        .containsExactly(StopReason.PREEMPTED, StopReason.PREEMPTED);
    assertThat(fixture.getJob("high").record().getBlockedReason()).contains("preempted tasks");

    fixture.reportTask(victims.get(0), StopReason.JOB_STOPPED);
    assertThat(fixture.getTasks("low")).hasSize(3);
    fixture.reportTask(victims.get(1), StopReason.JOB_STOPPED);

    assertThat(fixture.getTasks("high")).hasSize(1);
    assertThat(fixture.findTasks(Slots::isStopping)).isEmpty();
  }

  @Test
  void newWorkerRecordsTheLastTaskThatPrecedesIt() {
    fixture.putJob(createSpec("job", 2, 100));

    fixture.registerWorker("late", 1000, 3);

    assertThat(fixture.getState().findWorker("late").worker().getPrecedingTaskId()).isEqualTo(2);
  }

  @Test
  void largeJobIsPlacedInChunks() {
    fixture.registerWorker("large", 1_000_000, 3);
    fixture.putJob(createSpec("job", 1_020, 1));
    assertThat(fixture.getTasks("job")).hasSize(1_020);
  }

  @Test
  void portsNeverConflictAndRunOut() {
    JobSpec.Builder spec = createSpec("job", 5, 1);
    spec.getTaskBuilder().getResourcesBuilder().addPortNames("http").addPortNames("admin");
    fixture.putJob(spec);

    assertThat(
            fixture.getTasks("job").stream()
                .flatMap(task ->
                    task.getPortsList().stream().map(port -> task.getWorkerId() + ":" + port)))
        .hasSize(8)
        .doesNotHaveDuplicates();
    assertThat(fixture.getJob("job").record().getBlockedReason()).contains("port");
  }

  @Test
  void systemJobFollowsNewWorkersAlsoUnderANewLeader() {
    fixture.putJob(createSpec("agent", 0, 10).setType(JobType.SYSTEM));
    fixture.reportAssignedChanges();
    fixture.changeLeader();
    fixture.registerWorker("c", 1000, 3);
    assertThat(fixture.getTasks("agent")).extracting(Task::getWorkerId).containsExactly(0, 1, 2);
  }

  @Test
  void previewCountsPreemptedTasks() {
    fixture.putJob(createSpec("low", 4, 500).setPriority(10));
    fixture.reportAssignedChanges();

    JobPreview preview =
        JobPreview.previewJob(
            fixture.getState(), createSpec("high", 1, 1000).setPriority(90).build(), 1);

    assertThat(preview.preemptedCount()).isEqualTo(2);
    assertThat(preview.createdCount()).isEqualTo(1);
    assertThat(preview.blockedReason()).isEmpty();
  }

  @Test
  void previewCountsChangesWithoutMakingThem() {
    fixture.putJob(createSpec("job", 2, 400));
    fixture.reportAssignedChanges();
    JobSpec.Builder spec = createSpec("job", 5, 400);
    spec.getTaskBuilder().setCommand(0, "v2");

    JobPreview preview = JobPreview.previewJob(fixture.getState(), spec.build(), 1);

    assertThat(preview.replacedCount()).isEqualTo(2);
    assertThat(preview.createdCount()).isEqualTo(2);
    assertThat(preview.stoppedCount()).isZero();
    assertThat(preview.blockedReason()).isNotEmpty();
  }
}
