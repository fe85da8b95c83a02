package dev.tiller.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.Work;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.PutJob;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a new leader does first, while the commands that awaited its election keep it busy. */
class TakeoverTest {
  private static final int COMMANDS_PER_ROUND = 300;

  private final ControllerFixture fixture = new ControllerFixture();
  private int commandCount;

  @BeforeEach
  void leaveAJobUnplaced() {
    fixture.registerWorker("worker", 1_000, 1);
    putJob("unplaced", 1);
    fixture.applyOpenEntry();
    fixture.startTerm();
  }

  private void putJob(String name, int taskCount) {
    PutJob.Builder put =
        PutJob.newBuilder().setSpec(ControllerFixture.createSpec(name, taskCount, 100));
    fixture.controller.decideCommand(
        Command.newBuilder().setPutJob(put).build(), 1, fixture.getState().getSequence());
  }

  private void runBusyRounds() {
    for (int round = 0; round < 10; round++) {
      for (int count = 0; count < COMMANDS_PER_ROUND; count++) {
        putJob("job-" + commandCount++, 0);
      }
      fixture.runRound();
    }
  }

  @Test
  void recentlyWrittenJobIsPlacedAtOnce() {
    fixture.controller.queueUnsettledJobs(List.of("deleted", "unplaced"));

    runBusyRounds();

    assertThat(fixture.getTasks("unplaced")).hasSize(1);
  }

  @Test
  void scanOfAllJobsYieldsToTheBacklogFor300Millis() {
    fixture.advanceClock(299);
    runBusyRounds();
    assertThat(fixture.getTasks("unplaced")).isEmpty();

    fixture.advanceClock(1);
    runBusyRounds();
    assertThat(fixture.getTasks("unplaced")).hasSize(1);
  }

  @Test
  void idleRoundWithinABacklogDoesNotStartTheScan() {
    runBusyRounds();
    for (int round = 0; round < 100; round++) {
      fixture.runRound();
    }

    assertThat(fixture.runRound()).as("requests another round").isFalse();
    assertThat(fixture.getTasks("unplaced")).isEmpty();
  }

  @Test
  void largeJobOfABusyFlowDoesNotWaitForTheVisitOfAllJobs() {
    fixture.registerWorker("large-worker", 100_000, 1);
    for (int count = 0; count < 5; count++) {
      runBusyRounds();
    }
    fixture.runUntilSettled();
    fixture.startTerm();
    fixture.advanceClock(300);
    runChargedRounds(20);

    putJob("large", 600);
    runChargedRounds(20);

    assertThat(fixture.getTasks("large")).isNotEmpty();
  }

  /** The jobs' flow uses more of the leader than the cluster does, as with many task reports. */
  private void runChargedRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      fixture.controller.getWorkQueue().chargeJob("unplaced", Work.MILLISECOND);
      fixture.runRound();
    }
  }

  @Test
  void scanOfAllJobsRunsAtOnceWithoutABacklog() {
    fixture.runUntilSettled();

    assertThat(fixture.getTasks("unplaced")).hasSize(1);
  }
}
