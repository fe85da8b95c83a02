package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.RebalanceJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.StopTask;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A move that meets a scale-down while some slots are not as the spec asks. */
class ScaleDownMoveTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  @Test
  void searchesForTheRebalanceAndForAnUpdateDoNotCancelEachOther() {
    fleet.addWorkers(1, 4000, "dc1");
    JobSpec.Builder spec = createSpec("web", 4, 100);
    spec.getPlacementBuilder().setSpread("meta.rack");
    spec.getUpdateBuilder().setMaxParallel(1).setCanary(2);
    fleet.runJob(spec);
    spec.getTaskBuilder().setCommand(0, "v2");
    fleet.reportHealth(fleet.getTask("web", 3), false);
    fleet.runJob(spec);
    assertThat(fixture.getJob("web").record().getRollout().getStatus())
        .isEqualTo(Rollout.Status.AWAITING_PROMOTION);

    // The rollout awaits the budget to take a third slot.
    fixture.decideCommand(
        Command.newBuilder()
            .setStopTask(
                StopTask.newBuilder()
                    .setJobName("web")
                    .setSlotIndex(1)
                    .setTaskId(fleet.getTask("web", 1).getId())));
    spec.getUpdateBuilder().setCanary(3);
    fixture.putJob(spec);
    fleet.submitCommand(
        Command.newBuilder().setRebalanceJob(RebalanceJob.newBuilder().setName("web")));
    for (int round = 0; round < 20; round++) {
      fixture.runRound();
    }

    assertThat(fixture.getJob("web").record().getRebalanceSequence()).isZero();
  }

  @Test
  void taskThatAScaleDownLeavesInAnExtraSlotIsMarkedAsExtra() {
    fleet.addWorkers(1, 4000, "dc1");
    JobSpec.Builder spec = createSpec("web", 6, 100);
    spec.getUpdateBuilder().setMaxSurge(1);
    spec.getRestartBuilder().setMaxAttempts(1);
    fleet.runJob(spec);
    fleet.reportEnds(List.of(fleet.getTask("web", 0), fleet.getTask("web", 1)), StopReason.FAILED);
    fleet.addWorkers(3, 4000, "dc1");
    fleet.drainWorker(0, 600_000);
    fleet.reportUntilSettled();

    fleet.scaleJob("web", 5);
    fleet.reportUntilSettled();

    assertThat(fleet.getTask("web", 5).getHealthy()).isTrue();
    assertThat(fleet.getTask("web", 5).getExtra()).isTrue();
    assertThat(fleet.getTask("web", 4).getExtra()).isFalse();
  }
}
