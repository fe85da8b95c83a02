package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.core.state.JobState;
import org.junit.jupiter.api.Test;

/** N18: the volumes that were recorded at feature level 2, which is that of version 0.2.0. */
class LegacyVolumeTest {
  /**
   * Returns a job whose first task ended with {@code firstReason}, and two more failed to start.
   */
  private static JobState runFailingJob(StopReason firstReason) {
    var fixture = new ControllerFixture(2);
    fixture.registerWorker("a", 1000, 1);
    JobSpec.Builder spec = createSpec("db", 1, 100);
    spec.getTaskBuilder().addVolumes(VolumeMount.newBuilder().setName("data").setPath("data"));
    fixture.putJob(spec);
    fixture.reportTask(fixture.getTasks("db").getFirst(), firstReason);
    for (int count = 0; count < 2; count++) {
      fixture.advanceBy(1_000);
      fixture.reportTask(fixture.getTasks("db").getFirst(), StopReason.START_FAILED);
    }
    return fixture.getJob("db");
  }

  /** So no rule may let a later task create the directory: it would replace lost data silently. */
  @Test
  void recordsDoNotShowWhetherATaskHasUsedTheVolume() {
    JobState used = runFailingJob(StopReason.FAILED);
    JobState unused = runFailingJob(StopReason.START_FAILED);

    assertThat(used.slots().get(0).getVolume().getCreationPending()).isFalse();
    assertThat(unused.slots().toList()).isEqualTo(used.slots().toList());
    assertThat(unused.job()).isEqualTo(used.job());
  }
}
