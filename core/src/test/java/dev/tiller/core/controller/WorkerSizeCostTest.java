package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.OperationCounter.assertCostIgnoresScale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.RemoveWorker;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Steps that must not grow with the tasks on one worker, or with the ids of other workers. */
@ExtendWith(OperationCounter.class)
class WorkerSizeCostTest {
  @Test
  void exitOnADrainingWorkerIgnoresItsOtherTasks() {
    assertCostIgnoresScale(scale -> {
      var fleet = new Fleet();
      fleet.addWorkers(1, 100_000, "dc1");
      fleet.submitJob(createSpec("agent", 0, 1).setType(JobType.SYSTEM));
      fleet.submitJob(createSpec("short", 1, 1).setType(JobType.BATCH));
      fleet.runJob(createSpec("long", 300 * scale, 1).setType(JobType.BATCH));
      fleet.drainWorker(0, 3_600_000);
      return () -> fleet.reportEnds(List.of(fleet.getTask("short", 0)), StopReason.COMPLETED);
    });
  }

  @Test
  void workersThatTakeFreedIdsIgnoreTheOthers() {
    assertCostIgnoresScale(scale -> {
      var fleet = new Fleet();
      fleet.addWorkers(300 * scale, 100, "dc1");
      for (int id = 0; id < 20; id++) {
        fleet.disconnectWorker(id);
        fleet.fixture.decideCommand(
            Command.newBuilder()
                .setRemoveWorker(RemoveWorker.newBuilder().setName("w" + id).setForce(true)));
      }
      return () ->
          IntStream.range(0, 20)
              .forEach(index -> fleet.fixture.registerWorker("new" + index, 100, 1));
    });
  }

  @Test
  void stepPlacesFewTasksOnAWorkerWithManyPortsInUse() {
    var fleet = new Fleet();
    var info =
        WorkerInfo.newBuilder()
            .setName("w0")
            .setCpuMillis(100_000)
            .setMemoryMib(100_000)
            .setFirstPort(20_000)
            .setPortCount(10_000);
    fleet.fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addRegistrations(Registration.newBuilder().setInfo(info).setIncarnation(1)));
    fleet.runJob(createSpecWithPorts("first", 400));

    fleet.decidesAtOnce = true;
    fleet.submitJob(createSpecWithPorts("second", 64));
    for (int round = 0;
        round < 10 && fleet.fixture.proposed.getState().findJob("second").slots().size() == 0;
        round++) {
      fleet.fixture.controller.scheduleJobs();
    }

    assertThat(fleet.fixture.proposed.getState().findJob("second").slots().size()).isBetween(1, 8);
    fleet.reportUntilSettled();
    assertThat(fleet.getHealthyIndexes("second")).hasSize(64);
  }

  private static JobSpec.Builder createSpecWithPorts(String name, int count) {
    JobSpec.Builder spec = createSpec(name, count, 1);
    IntStream.range(0, 16)
        .forEach(index -> spec.getTaskBuilder().getResourcesBuilder().addPortNames("port" + index));
    return spec;
  }
}
