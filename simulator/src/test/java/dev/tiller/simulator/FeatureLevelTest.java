package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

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
  void levelRisesOnlyOnceEveryServerSupportsIt() {
    startCluster(3, 1);
    cluster.runFor(5 * SECOND);
    assertThat(FeatureLevels.getLevel(cluster.getState())).isEqualTo(3);

    completeUpgrade.run();

    cluster.runUntil(
        "the level is 4", 5 * SECOND, () -> FeatureLevels.hasLevel4(cluster.getState()));
  }
}
