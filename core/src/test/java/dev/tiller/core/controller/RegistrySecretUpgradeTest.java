package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Transaction;
import org.junit.jupiter.api.Test;

/** No program of release 0.3.0, which would ignore it, gets a job with a registry_secret. */
class RegistrySecretUpgradeTest {
  @Test
  void jobIsRefusedBelowFeatureLevel4() {
    ControllerFixture fixture = new Fleet().fixture;
    fixture.proposed.commitTransaction(
        Transaction.newBuilder()
            .setClusterInfo(fixture.getState().getClusterInfo().toBuilder().setFeatureLevel(3))
            .build());
    JobSpec.Builder spec = createSpec("job", 1, 100);
    spec.getTaskBuilder().setRegistrySecret("login");

    Command.Builder command = Command.newBuilder().setPutJob(PutJob.newBuilder().setSpec(spec));

    assertThat(fixture.decideCommand(command).getMessage())
        .isEqualTo("registry_secret requires version 0.4.0 on every server");
  }

  @Test
  void jobRequiresTheCapability() {
    TaskTemplate task = TaskTemplate.newBuilder().setRegistrySecret("login").build();

    assertThat(Capabilities.listImpliedConstraints(task))
        .map(Constraint::getAttribute)
        .containsExactlyInAnyOrder("capability.inputs", "capability.registry_secret");
  }
}
