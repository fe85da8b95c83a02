package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.RevokeToken;
import dev.tiller.core.model.Token;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a faulty server accepts from a token that is no longer valid. */
class RevokedTokenTest extends DirectedTest {
  private Server leader;
  private Server follower;

  @BeforeEach
  void startWithTwoTokens() {
    startCluster(3, 1);
    leader = cluster.findLeader();
    follower = getFollower();
    for (String name : List.of("kept", "revoked")) {
      Token.Builder token = Token.newBuilder().setName(name).setHash(name).setRole(Token.Role.READ);
      executeOnLeader(Command.newBuilder().setPutToken(token));
    }
  }

  private void executeOnLeader(Command.Builder command) {
    var answer = leader.getNode().submitCommand(command.build());
    cluster.runFor(SECOND);
    assertThat(answer.getNow(null).getCode()).isEqualTo(Code.APPLIED);
  }

  @Test
  void serverThatGetsNoEntriesLearnsOfARevocationFromAPeer() {
    Runnable heal = faults.partitionServers(List.of(leader.id), List.of(follower.id));
    cluster.runFor(SECOND);

    executeOnLeader(
        Command.newBuilder().setRevokeToken(RevokeToken.newBuilder().setName("revoked")));
    cluster.runFor(11 * SECOND);

    assertThat(follower.getNode().getLocalState().findToken("revoked")).isNotNull();
    assertThat(follower.getNode().findLocalToken("revoked")).isNull();
    assertThat(follower.getNode().findLocalToken("kept")).isNotNull();
    heal.run();
  }

  @Test
  void isolatedServerShowsNoJobsAfterFiveMinutes() {
    Runnable heal = faults.isolateHost(follower.hostId);

    cluster.runFor(299 * SECOND);
    assertThat(follower.getNode().hasRecentState()).isTrue();
    cluster.runFor(3 * SECOND);
    assertThat(follower.getNode().hasRecentState()).isFalse();
    assertThat(follower.getNode().findLocalToken("kept")).isNotNull();

    heal.run();
    cluster.runUntil("its state is recent", 10 * SECOND, follower.getNode()::hasRecentState);
  }

  @ParameterizedTest
  @ValueSource(longs = {-7_200_000, 7_200_000})
  void tokensExpireByTheClocksOfTheMajority(long stepMillis) {
    Runnable undo = faults.stepWallClock(follower, stepMillis);
    cluster.runFor(SECOND);

    assertThat(follower.getNode().readWallMillis())
        .isCloseTo(leader.getNode().readWallMillis(), within(1000L));
    undo.run();
  }

  @Test
  void removedServerAcceptsNoToken() {
    cluster.operator.removeServer(leader);
    cluster.runFor(5 * SECOND);

    assertThat(leader.getNode().findLocalToken("kept")).isNull();
    leader.crashProcess(true);
    leader.start();
    cluster.runFor(5 * SECOND);
    assertThat(leader.getNode().findLocalToken("kept")).isNull();
  }
}
