package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.OperationCounter.assertCostIgnoresScale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DeleteNamespace;
import dev.tiller.core.model.DeleteSecret;
import dev.tiller.core.model.DeleteVolume;
import dev.tiller.core.model.HeldVolume;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.VolumeManifest;
import dev.tiller.core.model.VolumeMount;
import dev.tiller.core.model.VolumeReport;
import dev.tiller.core.model.WorkerBatch;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * What an event costs the leader, at 1 and 10 times the workers, volumes, secrets and namespaces.
 */
@ExtendWith(OperationCounter.class)
class VolumeAndSecretCostTest {
  private static final String JOB_NAME = "team0/db";

  private static Fleet createFleet(int scale) {
    var fleet = new Fleet();
    fleet.addWorkers(40 * scale, 100, "dc1");
    for (int index = 0; index < 20 * scale; index++) {
      fleet.submitCommand(createNamespacePut("team" + index));
    }
    for (int index = 0; index < 200 * scale; index++) {
      fleet.submitCommand(createSecretPut("team1/secret" + index));
    }
    JobSpec.Builder spec = createSpec(JOB_NAME, 400 * scale, 10);
    spec.getTaskBuilder().addVolumes(VolumeMount.newBuilder().setName("data").setPath("data"));
    fleet.runJob(spec);
    return fleet;
  }

  private static Command.Builder createNamespacePut(String name) {
    return Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName(name).setWeight(2));
  }

  private static Command.Builder createNamespaceDeletion(String name) {
    return Command.newBuilder().setDeleteNamespace(DeleteNamespace.newBuilder().setName(name));
  }

  private static Command.Builder createSecretPut(String name) {
    return Command.newBuilder().setPutSecret(Secret.newBuilder().setName(name));
  }

  private static void assertEventCost(Consumer<Fleet> event) {
    assertCostIgnoresScale(scale -> {
      Fleet fleet = createFleet(scale);
      return () -> event.accept(fleet);
    });
  }

  private static void assertApplied(Fleet fleet, Command.Builder command) {
    assertThat(fleet.fixture.decideCommand(command).getCode()).isEqualTo(Code.APPLIED);
  }

  /** The manifest names no slot, like that of a volume of release 0.2.0. */
  private static void reportVolume(Fleet fleet, String workerName, long volumeId) {
    var manifest = VolumeManifest.newBuilder().setId(volumeId).setJobName(JOB_NAME);
    fleet.fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addVolumeReports(
                VolumeReport.newBuilder()
                    .setWorkerName(workerName)
                    .setIncarnation(1)
                    .addHeldVolumes(HeldVolume.newBuilder().setManifest(manifest))));
  }

  @Test
  void workerReportsAVolumeWithoutItsSlotIndex() {
    assertEventCost(fleet -> {
      Slot slot = fleet.getSlot(JOB_NAME, 7);
      reportVolume(fleet, slot.getVolume().getWorkerName(), slot.getVolume().getId());
      assertThat(fleet.getWorker(slot.getTask().getWorkerId()).worker().getUnclaimedVolumesList())
          .isEmpty();
    });
  }

  @Test
  void unknownVolumeIsReportedAndDeleted() {
    assertEventCost(fleet -> {
      reportVolume(fleet, "w3", 1_000_000);
      var deletion =
          DeleteVolume.newBuilder().setJobName(JOB_NAME).setWorkerName("w3").setVolumeId(1_000_000);
      assertApplied(fleet, Command.newBuilder().setDeleteVolume(deletion));
    });
  }

  @Test
  void namespaceWithASecretIsCreatedAndDeleted() {
    assertEventCost(fleet -> {
      assertApplied(fleet, createNamespacePut("new"));
      assertApplied(fleet, createSecretPut("new/key"));
      assertApplied(
          fleet,
          Command.newBuilder().setDeleteSecret(DeleteSecret.newBuilder().setName("new/key")));
      assertApplied(fleet, createNamespaceDeletion("new"));
    });
  }

  @Test
  void deletionOfANamespaceWithManyVolumesIsRefused() {
    assertCostIgnoresScale(scale -> {
      Fleet fleet = createFleet(scale);
      fleet.fixture.stopJob(JOB_NAME, true);
      fleet.reportUntilSettled();
      return () ->
          assertThat(fleet.fixture.decideCommand(createNamespaceDeletion("team0")).getMessage())
              .contains("have %d volumes".formatted(400 * scale));
    });
  }

  @Test
  void jobIsRefusedByANewQuota() {
    assertEventCost(fleet -> {
      Command.Builder command = createNamespacePut("team0");
      command.getPutNamespaceBuilder().setQuotaCpuMillis(1);
      assertApplied(fleet, command);
      assertThat(fleet.fixture.putJob(createSpec("team0/web", 1, 10)).getCode())
          .isEqualTo(Code.CONFLICT);
    });
  }
}
