package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Transaction;
import org.junit.jupiter.api.Test;

class TaskConfigurationUpgradeTest {
  @Test
  void jobWithArgsIsRefusedBelowFeatureLevel4() {
    ControllerFixture fixture = new Fleet().fixture;
    fixture.proposed.commitTransaction(
        Transaction.newBuilder()
            .setClusterInfo(fixture.getState().getClusterInfo().toBuilder().setFeatureLevel(3))
            .build());
    JobSpec.Builder spec = createSpec("job", 1, 100);
    spec.getTaskBuilder().addCommand("argument").setArgCount(1);
    spec.getPlacementBuilder()
        .addAllConstraints(Capabilities.listImpliedConstraints(spec.getTask()));

    Command.Builder command = Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec));

    assertThat(fixture.decideCommand(command).getMessage())
        .contains("args")
        .endsWith("requires version 0.4.0 on every server");
  }
}
