package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.ProbeResult;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.FeatureLevels;
import org.junit.jupiter.api.Test;

/** A gateway's unanswered probe steers placement, and does nothing else. */
class UnresponsiveWorkerTest {
  private ControllerFixture fixture = createFixture(FeatureLevels.SUPPORTED);

  @Test
  void unresponsiveWorkerGetsOnlyTasksThatFitNowhereElse() {
    reportProbe(0, 1, false);

    fixture.putJob(createSpec("job", 5, 250));
    fixture.runUntilSettled();

    assertThat(fixture.getTasks("job"))
        .extracting(Task::getWorkerId)
        .containsExactlyInAnyOrder(0, 1, 1, 1, 1);
  }

  @Test
  void serverThatReportsEveryWorkerBlocksNoJob() {
    reportProbe(0, 1, false);
    reportProbe(1, 1, false);

    fixture.putJob(createSpec("job", 8, 250));
    fixture.runUntilSettled();

    assertThat(fixture.getTasks("job")).hasSize(8);
  }

  @Test
  void answerToAnyGatewayEndsTheMarkAndRefutesEarlierProbes() {
    reportProbe(0, 1, false);
    assertThat(isUnresponsive(0)).isTrue();
    long sequence = fixture.getState().getSequence();

    reportProbe(0, 2, true);
    assertThat(isUnresponsive(0)).isFalse();
    reportProbe(0, 3, false, sequence);
    assertThat(isUnresponsive(0)).isFalse();
    reportProbe(0, 3, false);
    assertThat(isUnresponsive(0)).isTrue();
  }

  @Test
  void serverWhoseReportsKeepBeingRefutedCausesBoundedWrites() {
    int markCount = 0;
    for (int attempt = 0; attempt < 100; attempt++) {
      reportProbe(0, 1, false);
      markCount += isUnresponsive(0) ? 1 : 0;
      reportProbe(0, 2, true);
    }
    assertThat(markCount).isEqualTo(64);

    fixture.registerWorker("w2", 1000, 1);
    fixture.runUntilSettled();
    reportProbe(0, 3, false);
    assertThat(isUnresponsive(0)).as("another server's report counts").isTrue();
    fixture.advanceClock(60_000);
    reportProbe(1, 1, false);
    assertThat(isUnresponsive(1)).as("the budget returns after a minute").isTrue();
  }

  @Test
  void newIncarnationIsNotMarked() {
    reportProbe(0, 1, false);

    fixture.registerWorker("w0", 1000, 2);
    fixture.runUntilSettled();

    assertThat(isUnresponsive(0)).isFalse();
  }

  @Test
  void noWorkerIsMarkedBeforeFeatureLevel4() {
    fixture = createFixture(3);

    reportProbe(0, 1, false);

    assertThat(isUnresponsive(0)).isFalse();
  }

  private static ControllerFixture createFixture(int featureLevel) {
    var created = new ControllerFixture(featureLevel);
    created.registerWorker("w0", 1000, 1);
    created.registerWorker("w1", 1000, 1);
    created.runUntilSettled();
    return created;
  }

  private boolean isUnresponsive(int workerId) {
    return fixture.getState().findWorker(workerId).isUnresponsive();
  }

  private void reportProbe(int workerId, int serverId, boolean answered) {
    reportProbe(workerId, serverId, answered, fixture.getState().getSequence());
  }

  private void reportProbe(int workerId, int serverId, boolean answered, long sequence) {
    fixture.decideBatch(
        WorkerBatch.newBuilder()
            .addProbeResults(
                ProbeResult.newBuilder()
                    .setSession(
                        WorkerSession.newBuilder()
                            .setWorkerId(workerId)
                            .setIncarnation(1)
                            .setObservedSequence(sequence))
                    .setServerId(serverId)
                    .setAnswered(answered)));
    fixture.runUntilSettled();
  }
}
