package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.controller.queue.WorkQueue;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerSession;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A pass over a job must not act on slot flags that a change of a worker has outdated. */
class WorkerChangeTest {
  private static final int HOUR_MILLIS = 3_600_000;

  private record QueuedCommands(BooleanSupplier condition, Runnable action)
      implements WorkQueue.Task {
    @Override
    public void run() {
      action.run();
    }

    @Override
    public boolean isReady() {
      return condition.getAsBoolean();
    }

    @Override
    public Enum<?> getKind() {
      return getResource();
    }

    @Override
    public boolean isBulk() {
      return false;
    }

    @Override
    public Resource getResource() {
      return Resource.SCHEDULING;
    }
  }

  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  @Test
  void systemJobIsBlockedBySmallWorkerWhoseDrainBeganAndEndedInOneRound() {
    fleet.addWorkers(1, 1000, "dc1");
    fleet.addWorkers(1, 50, "dc1");
    queueCommands(
        () -> true,
        () -> {
          fleet.submitDrain(1, HOUR_MILLIS);
          fleet.submitJob(createSpec("job", 0, 100).setType(JobType.SYSTEM));
        });
    queueCommands(
        () -> fixture.proposed.getState().findWorker(0).getSlotCount() > 0, () -> cancelDrain(1));

    fixture.runRound();
    assertThat(fleet.getWorker(1).isDraining()).isFalse();
    fixture.runUntilSettled();

    assertThat(fixture.getJob("job").record().getBlockedReason()).contains("lack the CPU");
  }

  @Test
  void drainThatWasCancelledInTheSameRoundStopsNoFurtherTask() {
    JobSpec.Builder spec = startBlockedDrain();

    queueCommands(
        () -> true,
        () -> {
          cancelDrain(1);
          fleet.submitJob(spec.setMaxUnavailable(2));
        });
    fixture.runUntilSettled();

    assertThat(fixture.findTasks(Slots::isStopping)).hasSize(1);
  }

  @Test
  void budgetCountsDisconnectionThatWaitsBehindOthers() {
    JobSpec.Builder spec = startBlockedDrain();

    submitBatch(
        WorkerBatch.newBuilder()
            .addDisconnections(createSession(0))
            .addDisconnections(createSession(2)));
    fixture.putJob(spec.setMaxUnavailable(2));

    assertThat(fixture.findTasks(Slots::isStopping)).hasSize(1);
  }

  @Test
  void stopFollowsOnceChangesOfOtherJobsWorkersAreHandled() {
    JobSpec.Builder spec = startBlockedDrain();

    submitBatch(
        WorkerBatch.newBuilder()
            .addDisconnections(createSession(0))
            .addDisconnections(createSession(3)));
    fixture.putJob(spec.setMaxUnavailable(2));

    assertThat(fixture.findTasks(Slots::isStopping)).hasSize(2);
  }

  /**
   * Worker 0 gets more slots than one step invalidates, and worker 3 none. The job has two tasks on
   * worker 2 and two on the draining worker 1, of which one is stopping.
   */
  private JobSpec.Builder startBlockedDrain() {
    fleet.addWorkers(1, 1000, "dc0");
    fleet.runJob(createSpec("filler", 1000, 1));
    fleet.addWorkers(2, 200, "dc1");
    JobSpec.Builder spec = createSpec("job", 4, 100);
    fleet.runJob(spec);
    fleet.addWorkers(1, 1, "dc2");
    fleet.drainWorker(1, HOUR_MILLIS);
    assertThat(fixture.findTasks(Slots::isStopping)).hasSize(1);
    return spec;
  }

  /** Runs {@code action} between the steps of a round, where a server decides users' commands. */
  private void queueCommands(BooleanSupplier condition, Runnable action) {
    fixture
        .controller
        .getWorkQueue()
        .addTask(new Flow("default", "operator"), new QueuedCommands(condition, action));
  }

  private void cancelDrain(int workerId) {
    fleet.submitCommand(
        Command.newBuilder().setDrainWorker(DrainWorker.newBuilder().setName("w" + workerId)));
  }

  private void submitBatch(WorkerBatch.Builder batch) {
    fleet.submitCommand(Command.newBuilder().setWorkerBatch(batch));
  }

  private static WorkerSession.Builder createSession(int workerId) {
    return WorkerSession.newBuilder().setWorkerId(workerId).setIncarnation(1);
  }
}
