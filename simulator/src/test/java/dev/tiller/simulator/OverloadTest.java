package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.ClientStatistics;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.server.config.Timeouts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shipped client and the leader together, under more load than the leader can decide. */
class OverloadTest extends DirectedTest {
  private static final int SUSTAINED_CHANGES_PER_SECOND = 5_500;

  @Override
  void configureCluster() {
    cluster.costs = WorkCosts.TYPICAL.multiplyBy(2);
  }

  @Test
  void throughputDoesNotFallWhenTheOfferedLoadRises() {
    startCluster(3, 2);
    int leaderCount = cluster.committedLog.getLeaderCount();
    var load = new ChangeLoad(cluster, 20_000);

    for (int loadFactor : new int[] {1, 2, 10}) {
      long answeredCount = load.countAnswered();
      load.runLoad(loadFactor * SUSTAINED_CHANGES_PER_SECOND, 2 * SECOND);

      assertThat((load.countAnswered() - answeredCount) / 2)
          .as("answers per second at loadFactor=%d", loadFactor)
          .isGreaterThan(SUSTAINED_CHANGES_PER_SECOND * 98L / 100);
    }

    ClientStatistics statistics = cluster.clients.getShippedClient().getStatistics();
    assertThat(statistics.retryCount() + statistics.hedgeCount())
        .isLessThan(load.countAnswered() / 20);
    assertThat(cluster.clients.getAnswerCount(Code.PREDECESSOR_UNKNOWN)).isZero();
    assertThat(cluster.committedLog.getLeaderCount()).isEqualTo(leaderCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pausesOfAnOverloadedLeaderCauseAnElectionUnlessTheyAreItsCollectors(boolean isCollector) {
    startCluster(3, 2);
    cluster.runFor(Timeouts.WARM_UP_NANOS);
    int leaderCount = cluster.committedLog.getLeaderCount();
    for (Server server : cluster.servers) {
      new SimulatedCollector(cluster, server).startCollections(isCollector);
    }

    new ChangeLoad(cluster, 20_000).runLoad(SUSTAINED_CHANGES_PER_SECOND, 3 * SECOND);

    assertThat(cluster.committedLog.getLeaderCount() == leaderCount).isEqualTo(isCollector);
  }
}
