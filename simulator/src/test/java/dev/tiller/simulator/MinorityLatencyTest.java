package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bounds the latency of acknowledgements and commits while any minority of the servers fails. */
class MinorityLatencyTest {
  private static final int SEED_COUNT = 45;
  private static final long UNAFFECTED_MILLIS = 60;

  private static final long LEADER_AND_FOLLOWER_MILLIS = 500;

  @Test
  void randomFaultsOfAMinorityDelayWritesOnlyBriefly() {
    List<MinorityRun.Result> results =
        LongStream.range(0, SEED_COUNT).parallel().mapToObj(MinorityRun::runSeed).toList();

    assertThat(results).allSatisfy(MinorityLatencyTest::assertBounds);
  }

  /** In these seeds, the links of the leader stall at different times. */
  @ParameterizedTest
  @ValueSource(longs = {233, 488, 518, 578})
  void followersAgreeOnTheSilenceOfALossyLeader(long seed) {
    assertBounds(MinorityRun.runSeed(seed));
  }

  /** In these seeds, the faulty follower is needed for the verdict, or campaigns itself. */
  @ParameterizedTest
  @ValueSource(longs = {173, 458, 668, 803, 2739, 4434})
  void lossyFollowerDoesNotDelayTheElection(long seed) {
    assertBounds(MinorityRun.runSeed(seed));
  }

  private static void assertBounds(MinorityRun.Result result) {
    MinorityFault leaderFault = result.leaderFault();
    int followerFaultCount = result.followerFaults().size();
    long maxMillis =
        leaderFault == null
            ? UNAFFECTED_MILLIS
            : followerFaultCount == 0
                ? leaderFault.maxLeaderNanos / MILLISECOND
                : LEADER_AND_FOLLOWER_MILLIS;
    assertThat(result.duringFault().acknowledgementMillis()).isLessThanOrEqualTo(maxMillis);
    assertThat(result.duringFault().commitGapMillis()).isLessThanOrEqualTo(maxMillis);
    assertThat(result.duringFault().electionCount())
        .isBetween(leaderFault == null ? 0 : 1, leaderFault == null ? 0 : 2);
    assertThat(result.afterReturn().acknowledgementMillis()).isLessThanOrEqualTo(UNAFFECTED_MILLIS);
    assertThat(result.afterReturn().electionCount()).isZero();
  }
}
