package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static dev.tiller.core.controller.RolloutFixture.DEADLINE_MILLIS;
import static dev.tiller.core.controller.RolloutFixture.HOUR_MILLIS;
import static dev.tiller.core.controller.RolloutFixture.NAME;
import static dev.tiller.core.model.Rollout.Status.AWAITING_PROMOTION;
import static dev.tiller.core.model.Rollout.Status.FAILED;
import static dev.tiller.core.model.Rollout.Status.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The records hold a rollout's intent, status and progress, so every leader continues alike. */
class StoredRolloutTest {
  private final RolloutFixture job = new RolloutFixture();
  private final Fleet fleet = job.fleet;
  private final ControllerFixture fixture = job.fixture;

  @BeforeEach
  void runStableVersion() {
    fleet.addWorkers(3, 1_000, "dc1");
    job.spec.getUpdateBuilder().setAutoRevert(false);
    job.runRelease("v1");
  }

  /** The release fits only on a worker of dc2, which does not exist yet. */
  private void vacateSlots(int canaryCount) {
    job.spec.getUpdateBuilder().setCanary(canaryCount).setMaxParallel(canaryCount);
    job.setDatacenter("dc2");
    job.runRelease("v2");
    assertThat(job.listCommands()).hasSize(3 - canaryCount);
  }

  @ParameterizedTest(name = "isStoredByVersion030={0}")
  @ValueSource(booleans = {false, true})
  void vacatedSlotWaitsForTheCanaryUnderANewLeader(boolean isStoredByVersion030) {
    vacateSlots(1);
    Slot slot = fleet.getSlot(NAME, 0);
    assertThat(slot.getDesiredRevision()).isEqualTo(job.getJob().getCurrentVersion().getRevision());
    if (isStoredByVersion030) {
      fixture.proposed.commitTransaction(
          JobWrite.newBuilder().setName(NAME).addPutSlots(slot.toBuilder().clearDesiredRevision()));
      fixture.applyOpenEntry();
    }
    fixture.changeLeader();
    assertThat(job.listCommands()).containsExactly("v1", "v1");

    fleet.addWorkers(1, 1_000, "dc2");

    assertThat(job.listCommands()).containsExactly("v2", "v1", "v1");
    assertThat(fleet.getSlot(NAME, 0).getDesiredRevision()).isZero();
  }

  @Test
  void loweredCanaryReturnsAVacatedSlotToTheStableVersion() {
    vacateSlots(2);

    job.spec.getUpdateBuilder().setCanary(1);
    job.runRelease("v2");

    assertThat(job.listCommands()).containsExactly("v1", "v1");
  }

  @Test
  void failureOfAPromotedRolloutReturnsAVacatedSlotToTheStableVersion() {
    job.setDatacenter("dc2");
    job.runRelease("v2");
    assertThat(job.listCommands()).containsExactly("v1", "v1");

    fixture.advanceBy(DEADLINE_MILLIS);

    assertThat(job.getStatus()).isEqualTo(FAILED);
    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1");
  }

  @Test
  void canaryThatAScaleDownRemovedIsNoCanaryAfterAScaleUp() {
    job.addVolume();
    job.runRelease("v2");
    fleet.reportHealth(job.getTask(2), false);
    job.spec.getUpdateBuilder().setCanary(1);
    job.runRelease("v3");
    assertThat(job.listCommands()).containsExactly("v2", "v2", "v3");

    fleet.scaleJob(NAME, 2);
    fleet.scaleJob(NAME, 3);
    fleet.reportUntilSettled();

    assertThat(job.listCommands()).containsExactly("v3", "v2", "v2");
  }

  @Test
  void slotThatASupersededRolloutVacatedStartsTheStableVersion() {
    vacateSlots(1);

    job.submitRelease("v3");

    // That task is not healthy yet, so the new rollout takes its slot and no other.
    assertThat(job.getTask(0).getJobVersion()).isEqualTo(1);
    assertThat(fleet.getHealthyIndexes(NAME)).containsExactly(1, 2);
  }

  /** N565. */
  @Test
  void canaryThatLosesItsCapacityAfterBeingHealthyFailsTheRolloutAtTheDeadline() {
    fleet.addWorkers(1, 1_000, "dc2");
    job.spec.getUpdateBuilder().setCanary(1).setAutoRevert(true);
    job.setDatacenter("dc2");
    job.runRelease("v2");
    fixture.advanceBy(HOUR_MILLIS);
    assertThat(job.getStatus()).isEqualTo(AWAITING_PROMOTION);

    JobSpec.Builder urgent = createSpec("urgent", 1, 1_000).setPriority(90);
    urgent.getPlacementBuilder().addDatacenters("dc2");
    fleet.runJob(urgent);
    fixture.advanceBy(DEADLINE_MILLIS - 1);
    assertThat(job.getStatus()).isEqualTo(RUNNING);
    fixture.advanceBy(1);

    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1");
  }

  @Test
  void rolloutAwaitsPromotionAgainOnceItsCanaryIsHealthy() {
    job.spec.getUpdateBuilder().setCanary(1);
    job.runRelease("v2");

    fleet.reportHealth(job.getTask(0), false);
    assertThat(job.getStatus()).isEqualTo(RUNNING);
    fleet.reportHealth(job.getTask(0), true);
    fixture.advanceBy(HOUR_MILLIS);

    assertThat(job.getStatus()).isEqualTo(AWAITING_PROMOTION);
  }

  @Test
  void frequentLeaderChangesDoNotPostponeTheDeadline() {
    vacateSlots(1);
    for (int quarter = 0; quarter < 3; quarter++) {
      fixture.advanceBy(DEADLINE_MILLIS / 4);
      fixture.changeLeader();
    }
    fixture.advanceBy(DEADLINE_MILLIS / 4 - 1);
    assertThat(job.getStatus()).isEqualTo(RUNNING);

    fixture.advanceBy(1);

    assertThat(job.getStatus()).isEqualTo(FAILED);
    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1");
  }

  @Test
  void timeWithoutALeaderDoesNotCountTowardsTheDeadline() {
    vacateSlots(1);
    fixture.advanceBy(DEADLINE_MILLIS / 2);

    fixture.advanceClock(HOUR_MILLIS);
    fixture.changeLeader();
    fixture.advanceBy(DEADLINE_MILLIS / 2 - 1);

    assertThat(job.getStatus()).isEqualTo(RUNNING);
  }

  @Test
  void progressRestartsTheStoredDeadline() {
    job.submitRelease("v2");
    fixture.advanceBy(DEADLINE_MILLIS - 1);
    assertThat(job.getRollout().getLastProgress().getStalledMs()).isEqualTo(45_000);
    fleet.reportEnds(List.of(fleet.getSlot(NAME, 0).getPredecessors(0)), StopReason.UPDATED);
    fleet.reportHealth(job.getTask(0), true);
    assertThat(job.getRollout().hasLastProgress()).isFalse();

    fixture.changeLeader();
    fixture.advanceBy(DEADLINE_MILLIS - 1);

    assertThat(job.getStatus()).isEqualTo(RUNNING);
  }

  @Test
  void noProgressIsStoredBesideServersOfVersion030() {
    var mixed = new ControllerFixture(3);
    mixed.putJob(job.spec);

    mixed.advanceBy(DEADLINE_MILLIS - 1);
    assertThat(mixed.getJob(NAME).record().getRollout().hasLastProgress()).isFalse();
    mixed.advanceBy(1);

    assertThat(mixed.getJob(NAME).record().getRollout().getStatus()).isEqualTo(FAILED);
  }

  /** N632: no time passes, so no periodic search can start the task. */
  @ParameterizedTest(name = "datacenter={0}")
  @ValueSource(strings = {"dc2", "dc3"})
  void emptySlotsStartWhicheverVersionGetsAWorkerFirst(String datacenter) {
    job.setDatacenter("dc2");
    fleet.addWorkers(1, 1_000, "dc2");
    job.runRelease("v2");
    job.removeWorker(3);
    job.setDatacenter("dc3");
    job.spec.getUpdateBuilder().setCanary(1);
    job.runRelease("v3");
    assertThat(job.listCommands()).isEmpty();

    fleet.addWorkers(1, 1_000, datacenter);
    // The canary takes the slot of a stable task only once that has been reported.
    job.fixture.getTasks(NAME).forEach(task -> fleet.reportHealth(task, false));

    assertThat(job.listCommands())
        .startsWith(datacenter.equals("dc2") ? "v2" : "v3")
        .hasSize(datacenter.equals("dc2") ? 2 : 1);
  }
}
