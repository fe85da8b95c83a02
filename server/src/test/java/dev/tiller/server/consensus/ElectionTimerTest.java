package dev.tiller.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ElectionTimerTest {
  private final ElectionTimer timer = new ElectionTimer(new SplittableRandom(1));

  @BeforeEach
  void warmUp() {
    followLeader(30_000, 50);
  }

  @Test
  void silentLeaderIsSuspectedAfterTheMinimumTimeoutPlusTheRank() {
    assertThat(measureMillisToCampaign(0)).isEqualTo(310);
    followLeader(30_000, 50);
    assertThat(measureMillisToCampaign(2)).isEqualTo(370);
  }

  @Test
  void preVoteIsGrantedBeforeAnyVoterCampaigns() {
    advanceMillis(190);
    assertThat(timer.mayGrantPreVote()).isFalse();
    advanceMillis(10);
    assertThat(timer.mayGrantPreVote()).isTrue();
  }

  @Test
  void closedConnectionEndsTheWaitUntilTheLeaderIsHeardAgain() {
    timer.suspectLeader();
    assertThat(timer.mayGrantPreVote()).isTrue();
    assertThat(measureMillisToCampaign(0)).isEqualTo(10);

    timer.recordLeaderContact(true);
    assertThat(timer.mayGrantPreVote()).isFalse();
  }

  @Test
  void irregularHeartbeatsLengthenTheTimeoutUntilTheyAreRegularAgain() {
    followLeader(1_000, 250);
    assertThat(measureMillisToCampaign(0)).isBetween(650L, 750L);

    followLeader(30_000, 50);
    assertThat(measureMillisToCampaign(0)).isEqualTo(310);
  }

  @Test
  void ownPauseIsNotTheLeadersSilence() {
    timer.advanceTime(20_000);

    assertThat(timer.pollCampaign(0)).isFalse();
    assertThat(measureMillisToCampaign(0)).isBetween(1_400L, 2_000L);
  }

  @Test
  void electionOnASlowDiskGetsTimeForItsWrites() {
    timer.recordNewTerm(500);

    assertThat(measureMillisToCampaign(0)).isEqualTo(2_310);
  }

  @Test
  void grantedPreVoteDefersTheOwnCampaign() {
    advanceMillis(300);
    timer.deferCampaign();

    assertThat(measureMillisToCampaign(0)).isEqualTo(120);
  }

  private void followLeader(int durationMillis, int intervalMillis) {
    timer.recordLeaderContact(false);
    for (int elapsed = 0; elapsed < durationMillis; elapsed += intervalMillis) {
      advanceMillis(intervalMillis);
      timer.recordLeaderContact(true);
    }
  }

  private long measureMillisToCampaign(int rank) {
    long elapsedMillis = 0;
    while (!timer.pollCampaign(rank)) {
      advanceMillis(ElectionTimer.TICK_MILLIS);
      elapsedMillis += ElectionTimer.TICK_MILLIS;
    }
    return elapsedMillis;
  }

  private void advanceMillis(int millis) {
    for (int elapsed = 0; elapsed < millis; elapsed += ElectionTimer.TICK_MILLIS) {
      timer.advanceTime(ElectionTimer.TICK_MILLIS);
    }
  }
}
