package dev.tiller.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.server.context.NodeStatus;
import dev.tiller.server.log.driver.ReplicatedLog.LogStatus;
import dev.tiller.server.metrics.StartupPhases.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartupPhasesTest {
  private long uptimeMillis;
  private final StartupPhases phases = new StartupPhases(() -> uptimeMillis * 1_000_000 - 77);

  @Test
  void replayEndsAtStoredLastIndexAndCatchUpAtFirstBarrier() {
    openFiles();
    recordStatus(700, 0, 500, false, "starting");
    recordStatus(1_000, 100, 900, false, "catching up");
    recordStatus(1_400, 499, 900, false, "catching up");
    recordStatus(1_500, 500, 900, false, "catching up");
    recordStatus(2_100, 900, 950, true, "catching up");
    assertThat(phases.isComplete()).isFalse();
    recordStatus(2_800, 990, 990, true, "");

    assertThat(phases.isComplete()).isTrue();
    uptimeMillis = 3_000;
    assertThat(phases.formatDurations(uptimeMillis))
        .isEqualTo(
            "jvmMillis=100 componentsMillis=200 filesMillis=300 snapshotMillis=400"
                + " replayMillis=500 catchUpMillis=600 readinessMillis=700 totalMillis=2800");
  }

  @Test
  void truncatedLogCompletesBelowStoredLastIndex() {
    openFiles();
    recordStatus(700, 100, 500, false, "catching up");
    recordStatus(800, 400, 400, true, "");

    assertThat(phases.isComplete()).isTrue();
  }

  private void openFiles() {
    long durationMillis = 0;
    for (Phase phase : List.of(Phase.JVM, Phase.COMPONENTS, Phase.FILES)) {
      durationMillis += 100;
      uptimeMillis += durationMillis;
      phases.endPhase(phase);
    }
  }

  private void recordStatus(
      long nowMillis, long appliedIndex, long lastIndex, boolean hasCaughtUp, String reason) {
    uptimeMillis = nowMillis;
    phases.recordStatus(
        new LogStatus(
            1,
            2,
            false,
            lastIndex,
            lastIndex,
            100,
            0,
            lastIndex - appliedIndex,
            "",
            0,
            0,
            List.of(),
            false),
        new NodeStatus(1, 2, 1, true, hasCaughtUp, reason, List.of()));
  }
}
