package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.jobs.FinishedJobs;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.DispatchJob;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Parameters;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Schedule;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerSession;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BatchTest {
  private final ControllerFixture fixture = new ControllerFixture();

  @BeforeEach
  void registerWorkers() {
    fixture.registerWorker("a", 1000, 1);
    fixture.registerWorker("b", 1000, 2);
  }

  private static JobSpec.Builder createBatchSpec(String name) {
    return createSpec(name, 1, 100).setType(JobType.BATCH);
  }

  private void endTask(String name, StopReason reason) {
    fixture.reportTask(fixture.getTasks(name).getFirst(), reason);
  }

  @Test
  @ExpectedToFail("L25: a command that a broken worker made fail may have done part of its work")
  void onlyAttemptThatFailsOnABrokenWorkerIsRepeated() {
    JobSpec.Builder spec = createBatchSpec("job");
    spec.getRestartBuilder().setMaxAttempts(1);
    fixture.putJob(spec);
    endTask("job", StopReason.FAILED);
    fixture.advanceBy(1_000);

    assertThat(fixture.getTasks("job")).hasSize(1);
  }

  @Test
  void retriesBackOffMoveToAnotherWorkerAndEnd() {
    JobSpec.Builder spec = createBatchSpec("job");
    spec.getRestartBuilder().setMaxAttempts(3).setDelayMs(1_000).setMaxDelayMs(60_000);
    fixture.putJob(spec);
    int firstWorkerId = fixture.getTasks("job").getFirst().getWorkerId();

    endTask("job", StopReason.FAILED);
    fixture.advanceBy(1_000);
    assertThat(fixture.getTasks("job").getFirst().getWorkerId()).isEqualTo(firstWorkerId);
    endTask("job", StopReason.FAILED);
    fixture.advanceBy(1_999);
    assertThat(fixture.getTasks("job")).isEmpty();
    fixture.advanceBy(1);
    assertThat(fixture.getTasks("job").getFirst().getWorkerId()).isNotEqualTo(firstWorkerId);
    endTask("job", StopReason.FAILED);

    assertThat(fixture.getJob("job").record().getFailed()).isTrue();
  }

  @Test
  void completedSlotDoesNotRunAgainAndItsJobIsCollectedWhole() {
    fixture.putJob(createBatchSpec("job"));
    endTask("job", StopReason.COMPLETED);
    assertThat(fixture.putJob(createBatchSpec("job")).getCode())
        .isEqualTo(CommandResult.Code.UNCHANGED);
    fixture.changeLeader();
    fixture.advanceBy(FinishedJobs.RETENTION_MILLIS - 1);
    assertThat(fixture.getTasks("job")).isEmpty();
    fixture.advanceBy(1);
    assertThat(fixture.getJob("job")).isNull();
  }

  @Test
  void namespaceWithTheMostFinishedJobsLosesItsOwn() {
    fixture.decideCommand(
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("busy")));
    fixture.putJob(createBatchSpec("job"));
    endTask("job", StopReason.COMPLETED);
    fixture.advanceBy(1);

    for (int index = 0; index < 30_000; index++) {
      String name = "busy/" + index;
      for (Command.Builder command :
          List.of(
              Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(createSpec(name, 0, 1))),
              Command.newBuilder().setStopJob(StopJob.newBuilder().setName(name)))) {
        fixture.controller.decideCommand(command.build(), 1, fixture.proposed.getSequence());
      }
      fixture.runRound();
    }
    fixture.advanceBy(1000);

    assertThat(fixture.getState().getJobCount()).isEqualTo(30_000);
    assertThat(fixture.getJob("job")).isNotNull();
  }

  @Test
  void jobsThatRunAgainDoNotCountAsFinished() {
    fixture.bounds = ControllerFixture.SMALL_BOUNDS;
    fixture.changeLeader();
    fixture.putJob(createSpec("stopped", 0, 1));
    fixture.stopJob("stopped", false);

    for (int index = 0; index < 10; index++) {
      fixture.advanceBy(1);
      fixture.putJob(createSpec("job-" + index, 0, 1));
      fixture.stopJob("job-" + index, false);
      fixture.putJob(createSpec("job-" + index, 0, 1));
    }
    fixture.advanceBy(1000);

    assertThat(fixture.getJob("stopped")).isNotNull();
  }

  @Test
  void lateCompletionOfAnEarlierRunKeepsThatOfTheCurrentOne() {
    fixture.putJob(createBatchSpec("job"));
    Task earlier = fixture.getTasks("job").getFirst();
    fixture.stopJob("job", false);
    fixture.putJob(createBatchSpec("job"));

    endTask("job", StopReason.COMPLETED);
    fixture.reportTask(earlier, StopReason.COMPLETED);

    assertThat(fixture.getTasks("job")).isEmpty();
  }

  @Test
  void completionBehindATaskOfAnotherRevisionCountsAfterARevert() {
    fixture.putJob(createBatchSpec("job"));
    Task first = fixture.getTasks("job").getFirst();
    fixture.putJob(createBatchSpec("job").setCount(0));
    JobSpec.Builder changed = createBatchSpec("job");
    changed.getTaskBuilder().setCommand(0, "v2");
    fixture.putJob(changed);
    // The reverted version cannot replace the task on its worker.
    fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addDisconnections(
                WorkerSession.newBuilder()
                    .setWorkerId(first.getWorkerId())
                    .setIncarnation(first.getIncarnation())));
    fixture.putJob(createBatchSpec("job"));

    fixture.reportTask(first, StopReason.COMPLETED);
    fixture.reportAssignedChanges();

    assertThat(fixture.getTasks("job")).isEmpty();
  }

  @Test
  void dependentStartsAfterItsDependencyCompletesAndFailsWithIt() {
    fixture.putJob(createBatchSpec("third").addDependsOn("second"));
    fixture.putJob(createBatchSpec("second").addDependsOn("first"));
    assertThat(fixture.putJob(createBatchSpec("first").addDependsOn("third")).getCode())
        .isEqualTo(CommandResult.Code.INVALID);
    fixture.putJob(createBatchSpec("first"));
    assertThat(fixture.getJob("second").record().getBlockedReason()).contains("first");

    endTask("first", StopReason.COMPLETED);
    assertThat(fixture.getTasks("second")).hasSize(1);
    fixture.stopJob("second", false);

    assertThat(fixture.getJob("third").record().getFailed()).isTrue();
  }

  @Test
  void scheduleLaunchesOnceAcrossLeadersAndSkipsWhileTheChildRuns() {
    fixture.putJob(
        createBatchSpec("job")
            .setSchedule(Schedule.newBuilder().setCron("* * * * *").setTimeZone("UTC")));
    fixture.advanceBy(60_000);
    fixture.changeLeader();
    fixture.advanceBy(60_000);
    assertThat(fixture.getState().getJobCount()).isEqualTo(2);

    endTask(fixture.getJob("job").record().getLastChild(), StopReason.COMPLETED);
    fixture.advanceBy(3_600_000);

    assertThat(fixture.getState().getJobCount()).isEqualTo(3);
  }

  @Test
  void retriedDispatchCreatesOneChild() {
    fixture.putJob(
        createBatchSpec("job").setParameters(Parameters.newBuilder().addRequired("DEPOT")));
    Command.Builder command =
        Command.newBuilder()
            .setIdempotencyKey(IdempotencyKey.newBuilder().setLow(7))
            .setDispatchJob(
                DispatchJob.newBuilder()
                    .setName("job")
                    .addParameters(Variable.newBuilder().setName("DEPOT").setValue("north")));

    CommandResult result = fixture.decideCommand(command);

    assertThat(fixture.decideCommand(command)).isEqualTo(result);
    assertThat(fixture.getState().getJobCount()).isEqualTo(2);
    assertThat(fixture.getJob(result.getJobName()).getSpec().getTask().getEnv(0).getValue())
        .isEqualTo("north");
    command.getDispatchJobBuilder().clearParameters();
    assertThat(fixture.decideCommand(command).getMessage()).contains("Idempotency-Key");
    assertThat(fixture.decideCommand(command.clearIdempotencyKey()).getMessage()).contains("DEPOT");
  }
}
