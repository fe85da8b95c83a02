package dev.tiller.core.controller;

import static dev.tiller.core.controller.RolloutFixture.DEADLINE_MILLIS;
import static dev.tiller.core.controller.RolloutFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PromoteJob;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.JobState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A live job keeps its type. A change that version 0.3.0 has stored still ends. */
class TypeChangeTest {
  private final RolloutFixture job = new RolloutFixture();

  @BeforeEach
  void addWorkers() {
    job.fleet.addWorkers(3, 400, "dc1");
  }

  private void setType(JobType type) {
    job.spec.setType(type).setCount(type == JobType.SYSTEM ? 0 : 4);
  }

  @ParameterizedTest
  @CsvSource({
    "SERVICE, SYSTEM",
    "SERVICE, BATCH",
    "SYSTEM, SERVICE",
    "SYSTEM, BATCH",
    "BATCH, SERVICE",
    "BATCH, SYSTEM"
  })
  void typeChangesOnlyAfterAStop(JobType oldType, JobType newType) {
    setType(oldType);
    job.spec.getUpdateBuilder().setCanary(1);
    job.runRelease("v1");
    JobState before = job.getJob();
    setType(newType);

    CommandResult refusal = job.submitRelease("v2");

    assertThat(refusal.getCode()).isEqualTo(Code.CONFLICT);
    assertThat(refusal.getMessage()).contains("tiller job stop job");
    assertThat(job.getJob().record()).isEqualTo(before.record());
    assertThat(job.getJob().slots().toList()).isEqualTo(before.slots().toList());

    // The old tasks have not exited when the new version arrives.
    job.fixture.stopJob(NAME, false);
    job.runRelease("v2");

    assertThat(job.listCommands()).hasSize(newType == JobType.SYSTEM ? 3 : 4).containsOnly("v2");
  }

  @Test
  void jobThatHasLostItsCurrentVersionBeginsANewRunWithAnotherType() {
    job.runRelease("v1");
    job.submitRelease("v2");
    job.fixture.proposed.commitTransaction(
        Transaction.newBuilder()
            .setRepair(true)
            .addJobWrites(JobWrite.newBuilder().setName(NAME).addDeletedVersions(2))
            .build());
    job.makeSystemJob();
    job.spec.getUpdateBuilder().setCanary(1);
    job.runRelease("v3");

    assertThat(job.listCommands()).containsExactly("v3", "v3", "v3");
  }

  @Test
  void revertToAnotherTypeIsRefused() {
    job.runRelease("v1");
    job.fixture.stopJob(NAME, false);
    job.makeSystemJob();
    job.runRelease("v2");

    assertThat(job.revertJob(1)).isEqualTo(Code.CONFLICT);
  }

  @ParameterizedTest
  @EnumSource(names = {"SERVICE", "SYSTEM"})
  void finishedBatchJobBeginsANewRunWithoutCanaries(JobType type) {
    job.spec.setType(JobType.BATCH).getUpdateBuilder().setCanary(1);
    job.runRelease("v1");
    job.fleet.reportEnds(job.fixture.getTasks(NAME), StopReason.COMPLETED);
    setType(type);
    job.runRelease("v2");

    assertThat(job.listCommands()).hasSize(type == JobType.SYSTEM ? 3 : 4).containsOnly("v2");
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({
    "SERVICE, SYSTEM, true",
    "SERVICE, SYSTEM, false",
    "SYSTEM, SERVICE, true",
    "SYSTEM, SERVICE, false"
  })
  void storedChangeCanBePromotedOrReverted(JobType oldType, JobType newType, boolean promotes) {
    setType(oldType);
    job.runRelease("v1");
    setType(newType);
    job.spec.getUpdateBuilder().setCanary(1);
    job.storeRelease("v2");
    job.runSeconds(10);
    assertThat(job.listCommands()).containsOnlyOnce("v2").hasSizeGreaterThanOrEqualTo(3);

    assertThat(promotes ? job.promoteJob() : job.revertJob(1)).isEqualTo(Code.APPLIED);
    job.runSeconds(10);

    assertThat(job.listCommands())
        .hasSize((promotes ? newType : oldType) == JobType.SYSTEM ? 3 : 4)
        .containsOnly(promotes ? "v2" : "v1");
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.SUCCEEDED);
  }

  /** N455. The old version cannot start in the extra slot. */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "1, 2", "2, 2"})
  void storedChangeWithMaxSurgeStartsACanaryInAnExtraSlot(int canaryCount, int maxSurge) {
    storeChangeToAService("v2", canaryCount, maxSurge);

    assertThat(job.runSeconds(10)).isEqualTo(3);
    assertThat(job.getStatus()).isEqualTo(Rollout.Status.AWAITING_PROMOTION);
    assertThat(job.listCommands()).filteredOn("v2"::equals).hasSize(canaryCount);

    job.fixture.decideCommand(
        Command.newBuilder().setPromoteJob(PromoteJob.newBuilder().setName(NAME)));
    assertThat(job.runSeconds(20)).isEqualTo(3);
    assertThat(job.listCommands()).containsExactly("v2", "v2", "v2");
  }

  @Test
  void healthyCanaryInAnExtraSlotIsPromotedAutomatically() {
    job.spec.getUpdateBuilder().setAutoPromote(true);
    storeChangeToAService("v2", 1, 1);

    assertThat(job.runSeconds(20)).isEqualTo(3);
    assertThat(job.listCommands()).containsExactly("v2", "v2", "v2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failingCanaryInAnExtraSlotFailsTheRolloutAndStopsNoTask(boolean autoRevert) {
    job.spec.getUpdateBuilder().setAutoRevert(autoRevert);
    storeChangeToAService("bad", 1, 1);

    assertThat(job.runSeconds(20)).isEqualTo(3);
    assertThat(job.getRollout().getDetail()).contains("keeps failing");
    assertThat(job.listCommands()).containsExactly("v1", "v1", "v1");
  }

  private void storeChangeToAService(String command, int canaryCount, int maxSurge) {
    setType(JobType.SYSTEM);
    job.runRelease("v1");
    job.spec.setType(JobType.SERVICE).setCount(3);
    job.spec.getUpdateBuilder().setCanary(canaryCount).setMaxSurge(maxSurge);
    job.storeRelease(command);
  }

  @Test
  void storedChangeStartsNoTaskOfTheOldType() {
    job.runRelease("v1");
    job.makeSystemJob();
    job.spec.getUpdateBuilder().setCanary(1);
    job.storeRelease("v2");
    job.runSeconds(10);
    job.fleet.reportEnds(List.of(job.getTask(2)), StopReason.FAILED);
    job.runSeconds(10);

    assertThat(job.listCommands()).containsExactly("v2", "v1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void storedChangeThatFitsNowhereIsRevertedAfterOneStop(int canaryCount) {
    job.spec.setCount(12).getUpdateBuilder().setCanary(canaryCount);
    job.runRelease("v1");
    job.makeSystemJob();
    job.spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(400);
    job.storeRelease("v2");

    assertThat(job.runSeconds((int) (DEADLINE_MILLIS / 1_000) + 10)).isEqualTo(11);
    assertThat(job.listCommands()).hasSize(12).containsOnly("v1");
  }
}
