package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.core.model.WorkerInfo;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job is placed only on the workers that offer its host volume to its namespace. */
class HostVolumeTest {
  private static final String ATTRIBUTE = "host_volume_namespaces.logs";

  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;

  @BeforeEach
  void createCluster() {
    for (String name : List.of("ops", "op")) {
      fixture.decideCommand(
          Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName(name)));
    }
    fleet.addWorkers(4, 1000, "dc1");
  }

  @Test
  void systemJobRunsWhereItsNamespaceIsListed() {
    offerVolume(0, "default");
    offerVolume(1, "audit,ops");
    offerVolume(2, "*");
    // The capability alone offers the volume to no namespace.
    fleet.submitRegistration(
        fleet.getWorker(3).info().toBuilder()
            .addAttributes(Capabilities.createAttribute("host_volume.logs")));

    for (String name : List.of("shipper", "ops/shipper", "op/shipper")) {
      fleet.runJob(createShipper(name).setType(JobType.SYSTEM).setCount(0));
    }

    assertThat(listWorkerIds("shipper")).containsExactly(0, 2);
    assertThat(listWorkerIds("ops/shipper")).containsExactly(1, 2);
    assertThat(listWorkerIds("op/shipper")).containsExactly(2);
  }

  @Test
  void serviceStartsWithTheOfferAndStopsWithItsWithdrawal() {
    offerVolume(0, "default");
    fleet.runJob(createShipper("op/shipper"));
    fleet.runJob(createShipper("ops/shipper"));
    assertThat(fixture.getJob("ops/shipper").record().getBlockedReason())
        .contains(ATTRIBUTE + " includes ops");

    offerVolume(0, "ops");
    assertThat(listWorkerIds("ops/shipper")).containsExactly(0);
    assertThat(listWorkerIds("op/shipper")).isEmpty();

    offerVolume(0, "default");
    assertThat(listWorkerIds("ops/shipper")).isEmpty();
  }

  private void offerVolume(int workerId, String namespaces) {
    WorkerInfo.Builder info = fleet.getWorker(workerId).info().toBuilder().clearAttributes();
    fleet.submitRegistration(
        info.addAttributes(Capabilities.createAttribute("host_volume.logs"))
            .addAttributes(Variable.newBuilder().setName(ATTRIBUTE).setValue(namespaces)));
    fixture.runUntilSettled();
    fleet.reportUntilSettled();
  }

  private static JobSpec.Builder createShipper(String name) {
    JobSpec.Builder spec = createSpec(name, 1, 100);
    spec.getTaskBuilder()
        .addVolumes(VolumeMount.newBuilder().setHostVolume("logs").setPath("logs"));
    spec.getPlacementBuilder()
        .addAllConstraints(Capabilities.listImpliedConstraints(spec.getTask()));
    return spec;
  }

  private List<Integer> listWorkerIds(String jobName) {
    return fixture.getTasks(jobName).stream().map(Task::getWorkerId).toList();
  }
}
