package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerInfo;
import org.junit.jupiter.api.Test;

class OldWorkerPlacementTest {
  private final ControllerFixture fixture = new ControllerFixture();

  /** O12: a supervisor of 0.1.0 would set TILLER_JOB to "team/job". */
  @Test
  void jobOutsideTheDefaultNamespaceWaitsForASupervisorThatKnowsNamespaces() {
    fixture.registerWorker("w", 1000, 1);
    WorkerInfo.Builder info = fixture.getState().findWorker("w").info().toBuilder();
    registerWorker(info.addAttributes(Variable.newBuilder().setName("driver").setValue("exec")));
    fixture.decideCommand(
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("team")));

    fixture.putJob(createSpec("job", 1, 100));
    fixture.putJob(createSpec("team/job", 1, 100));

    assertThat(fixture.getTasks("job")).hasSize(1);
    assertThat(fixture.getTasks("team/job")).isEmpty();
    assertThat(fixture.getJob("team/job").job().getBlockedReason()).contains("supervisor_version");

    registerWorker(
        info.addAttributes(Variable.newBuilder().setName("supervisor_version").setValue("0.2.0")));

    assertThat(fixture.getTasks("team/job")).hasSize(1);
  }

  private void registerWorker(WorkerInfo.Builder info) {
    fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addRegistrations(Registration.newBuilder().setInfo(info).setIncarnation(1)));
  }
}
