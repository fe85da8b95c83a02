package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.commands.FeatureGate;
import dev.tiller.core.model.Command;
import dev.tiller.core.state.FeatureLevels;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster in which one server supports only feature level 3. */
class FeatureLevelTest extends DirectedTest {
  private Runnable completeUpgrade;

  @Override
  void configureCluster() {
    Runnable restoreOwn = Faults.setFeatureLevel(cluster.getServer(3).outboundFilters, 3);
    // It may be the leader, which considers only the levels of its peers.
    Runnable restorePeers = Faults.setFeatureLevel(cluster.getServer(3).inboundFilters, 3);
    completeUpgrade = Faults.combineUndos(List.of(restoreOwn, restorePeers));
  }

  @Test
  void commandsThatAnOlderLeaderWouldMishandleAreRefused() {
    startCluster(3, 1);
    Command.Builder atMostOnce = Command.newBuilder();
    atMostOnce.getPutJobBuilder().getSpecBuilder().getRestartBuilder().setAtMostOnce(true);
    Command.Builder limitChange = Command.newBuilder();
    limitChange.getRetainedLimitsBuilder().setQuotaCpu(true);

    for (Command.Builder command : List.of(atMostOnce, limitChange)) {
      assertThat(FeatureGate.findRefusal(cluster.getState(), command.build()).getMessage())
          .endsWith("requires version 0.4.0 on every server");
    }
  }

  @Test
  void levelRisesOnlyOnceEveryServerSupportsIt() {
    startCluster(3, 1);
    cluster.runFor(5 * SECOND);
    assertThat(FeatureLevels.getLevel(cluster.getState())).isEqualTo(3);

    completeUpgrade.run();

    cluster.runUntil(
        "the level is 4", 5 * SECOND, () -> FeatureLevels.hasLevel4(cluster.getState()));
  }
}
