package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.JobSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slot that the stable version cannot fill either does not fail a rollout. */
class PriorVacancyTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final JobSpec.Builder spec = job.spec;

  @Test
  void largerVersionPassesASlotWhoseStaticPortAnotherJobHolds() {
    fleet.portCountPerWorker = 4;
    fleet.addWorkers(3, 1000, "dc1");
    spec.setCount(2).getUpdateBuilder().setMaxParallel(2);
    spec.getTaskBuilder().getResourcesBuilder().addPortNames("http").addStaticPorts(8080);
    fleet.runJob(spec.clone().setName("other").setCount(1));
    job.runRelease("v1");
    job.scaleJob(3);
    spec.setCount(3).getTaskBuilder().getResourcesBuilder().setCpuMillis(200);
    job.submitRelease("v2");
    job.runSeconds(100);

    assertThat(job.listCommands()).containsExactly("v2", "v2");
  }

  @ParameterizedTest
  @CsvSource({"true, v2", "false, v1"})
  void largerVersionPassesAPinnedSlotOnlyIfTheStableVersionCannotStartThere(
      boolean staysDrained, String expectedCommand) {
    fleet.addWorkers(1, 100, "dc1");
    job.addVolume();
    spec.setCount(1).getUpdateBuilder().setMaxParallel(2);
    job.runRelease("v1");
    fleet.drainWorker(0, 1_000);
    job.runSeconds(3);
    fleet.addWorkers(1, 1000, "dc1");
    job.scaleJob(2);
    spec.setCount(2).getTaskBuilder().getResourcesBuilder().setCpuMillis(200);
    job.submitRelease("v2");
    if (!staysDrained) {
      fleet.submitCommand(
          Command.newBuilder()
              .setDrainWorker(
                  DrainWorker.newBuilder().setName(fleet.getWorker(0).info().getName())));
    }
    job.runSeconds(100);

    assertThat(job.listCommands()).containsOnly(expectedCommand);
  }
}
