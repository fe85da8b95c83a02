package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.jobs.FinishedJobs;
import dev.tiller.core.jobs.WaitReasons;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.DeleteVolume;
import dev.tiller.core.model.DrainWorker;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotVolume;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.VolumeMount;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The job "db" has two slots with volumes, on two of six workers. */
class VolumeTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;
  private final JobSpec.Builder spec = createSpec("db", 2, 600);
  private List<SlotVolume> volumes;
  private int firstWorkerId;

  @BeforeEach
  void runJob() {
    fleet.addWorkers(6, 1000, "dc1");
    spec.getTaskBuilder().addVolumes(VolumeMount.newBuilder().setName("data").setPath("data"));
    fleet.runJob(spec);
    volumes = listVolumes();
    firstWorkerId = fleet.getTask("db", 0).getWorkerId();
  }

  private List<SlotVolume> listVolumes() {
    return fixture.getJob("db").slots().toList().stream().map(Slot::getVolume).toList();
  }

  private void assertTasksRunOnTheirVolumes() {
    fleet.reportUntilSettled();
    assertThat(listVolumes()).isEqualTo(volumes);
    assertThat(fixture.getTasks("db"))
        .extracting(task -> "w" + task.getWorkerId())
        .isEqualTo(volumes.stream().map(SlotVolume::getWorkerName).toList());
  }

  private Code deleteVolume(int slotIndex) {
    return fixture
        .decideCommand(
            Command.newBuilder()
                .setDeleteVolume(
                    DeleteVolume.newBuilder().setJobName("db").setSlotIndex(slotIndex)))
        .getCode();
  }

  @ParameterizedTest
  @ValueSource(strings = {"crashes", "update", "scaling", "stop", "purge", "collection"})
  void volumesOutlast(String event) {
    switch (event) {
      case "crashes" -> {
        for (int count = 0; count < 5; count++) {
          fleet.reportEnds(fixture.getTasks("db"), StopReason.FAILED);
        }
      }
      case "update" -> spec.getPlacementBuilder().setSpread("datacenter");
      case "scaling" -> fleet.scaleJob("db", 0);
      default -> fixture.stopJob("db", event.equals("purge"));
    }
    fleet.reportUntilSettled();
    if (event.equals("collection")) {
      fixture.advanceBy(FinishedJobs.RETENTION_MILLIS);
      assertThat(fixture.getJob("db").isVisible()).isFalse();
    }
    fixture.changeLeader();
    fleet.addWorkers(2, 1000, "dc2");

    fleet.runJob(spec);

    assertTasksRunOnTheirVolumes();
  }

  private void drainFirstWorker() {
    fleet.drainWorker(firstWorkerId, 5_000);
    fleet.reportUntilSettled();
    assertThat(fleet.getHealthyIndexes("db")).containsExactly(0, 1);
    assertThat(WaitReasons.explainMove(fixture.getState(), fixture.getJob("db"))).contains("pins");
    fixture.advanceBy(5_000);
    fleet.reportUntilSettled();
    assertThat(fleet.getHealthyIndexes("db")).containsExactly(1);
    assertThat(fixture.getJob("db").record().getBlockedReason())
        .contains("volumes pin", "draining");
  }

  @Test
  void drainStopsTheTaskAtItsDeadlineAndItReturnsWithItsWorker() {
    drainFirstWorker();

    fixture.decideCommand(
        Command.newBuilder().setDrainWorker(DrainWorker.newBuilder().setName("w" + firstWorkerId)));

    assertTasksRunOnTheirVolumes();
  }

  @Test
  void pinnedSlotThatWaitsDoesNotHoldUpNewSlots() {
    drainFirstWorker();

    fleet.scaleJob("db", 4);
    fleet.reportUntilSettled();

    assertThat(fleet.getHealthyIndexes("db")).containsExactly(1, 2, 3);
  }

  @Test
  void pinnedSlotPreemptsOnItsOwnWorkerAlthoughOthersAreIdle() {
    fleet.scaleJob("db", 0);
    fleet.reportUntilSettled();
    fleet.runJob(createSpec("low", 6, 1000).setPriority(10));
    fleet.addWorkers(2, 999, "dc1");

    fleet.runJob(spec);

    assertTasksRunOnTheirVolumes();
  }

  @Test
  void deletedVolumeLetsTheSlotStartElsewhereAndIsReportedToItsWorker() {
    assertThat(deleteVolume(0)).isEqualTo(Code.CONFLICT);
    drainFirstWorker();

    assertThat(deleteVolume(0)).isEqualTo(Code.APPLIED);

    assertThat(fleet.getTask("db", 0).getWorkerId()).isNotEqualTo(firstWorkerId);
    assertThat(fleet.getSlot("db", 0).getVolume().getId()).isGreaterThan(volumes.get(1).getId());
    assertThat(fleet.getWorker(firstWorkerId).worker().getDeletedVolumeIdsList())
        .containsExactly(volumes.getFirst().getId());
  }

  @Test
  void purgedJobIsDeletedWithItsLastVolume() {
    fixture.stopJob("db", true);
    fleet.reportUntilSettled();

    assertThat(List.of(deleteVolume(0), deleteVolume(0), deleteVolume(1)))
        .containsExactly(Code.APPLIED, Code.NOT_FOUND, Code.APPLIED);

    assertThat(fixture.getJob("db")).isNull();
  }
}
