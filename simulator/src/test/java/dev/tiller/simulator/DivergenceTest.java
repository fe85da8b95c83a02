package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Leases;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P4 when a server has diverged, and the other voters alone cannot confirm a state. */
class DivergenceTest extends DirectedTest {
  /** Shortens the hold after a forced recovery. */
  @Override
  void configureCluster() {
    cluster.maxLeaseMillis = Leases.DEFAULT_LEASE_MILLIS;
  }

  private void startWithAJob(int serverCount) {
    startCluster(serverCount, 1);
    runJob(Jobs.createService("job", 1));
  }

  /** The server with the empty disk needs a snapshot, and must first help to confirm a new one. */
  @Test
  void divergedServerReloadsWhileAnotherRebuildsItsDisk() {
    startWithAJob(3);
    Server diverged = cluster.getFollowers().getFirst();
    Server damaged = cluster.getFollowers().getLast();
    Runnable unblock = diverged.getLog().blockFetches();
    new Damage(cluster).divergeState(diverged, "job");
    cluster.runUntil("it leaves service", 2 * SECOND, () -> getReason(diverged).contains("reload"));

    for (int count = 0; count < 20; count++) {
      damaged.disk.corruptFile();
    }
    damaged.disk.syncFailurePercent = 100;
    cluster.runUntil("its disk fails", 2 * SECOND, () -> getReason(damaged).contains("failure"));
    damaged.disk.syncFailurePercent = 0;
    cluster.runUntil("it needs the log", 5 * SECOND, () -> !getReason(damaged).contains("failure"));
    unblock.run();

    cluster.runUntil(
        "all serve", 10 * SECOND, () -> cluster.servers.stream().allMatch(Server::isServing));
    assertThat(diverged.getNode().getCounters().reloads.sum()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoVotersThatDisagreeRefuseWithAdviceAndServeAfterARestart(boolean isLeaderDiverged) {
    startWithAJob(2);
    new Damage(cluster)
        .divergeState(isLeaderDiverged ? cluster.findLeader() : getFollower(), "job");
    cluster.runFor(4 * SECOND);

    cluster.servers.forEach(this::assertRefusalNamesRecovery);

    restartServers(cluster.servers);
    assertThat(execute(Jobs.scaleJob("job", 2)).getCode()).isEqualTo(Code.APPLIED);
  }

  @Test
  void twoVotersThatDisagreeServeAfterAForcedRecoveryOfOne() {
    startWithAJob(2);
    Server survivor = cluster.findLeader();
    new Damage(cluster).divergeState(getFollower(), "job");
    cluster.runFor(4 * SECOND);
    assertRefusalNamesRecovery(survivor);

    cluster.operator.forceRecovery(List.of(survivor));

    assertThat(execute(Jobs.scaleJob("job", 2)).getCode()).isEqualTo(Code.APPLIED);
  }

  @Test
  void reloadThatNoMajorityCanSupplyGivesAdvice() {
    startWithAJob(3);
    Server diverged = cluster.getFollowers().getFirst();
    Server lost = cluster.getFollowers().getLast();
    Runnable unblock = diverged.getLog().blockFetches();
    new Damage(cluster).divergeState(diverged, "job");
    cluster.runUntil("it leaves service", 2 * SECOND, () -> getReason(diverged).contains("reload"));
    lost.crashProcess(true);
    unblock.run();
    assertThat(getReason(diverged)).doesNotContain("recover");
    cluster.runFor(7 * SECOND);

    assertRefusalNamesRecovery(diverged);

    restartServers(List.of(diverged));
    assertThat(execute(Jobs.scaleJob("job", 2)).getCode()).isEqualTo(Code.APPLIED);
    lost.start();
  }

  private static String getReason(Server server) {
    return server.getNode().getStatus().unavailableReason();
  }

  private void assertRefusalNamesRecovery(Server server) {
    CommandResult refusal =
        server.getNode().submitCommand(Jobs.scaleJob("job", 3).build()).getNow(null);
    assertThat(refusal.getCode()).isEqualTo(Code.UNAVAILABLE);
    assertThat(refusal.getMessage()).contains("restart", "tiller cluster recover --survivors");
  }

  private static void restartServers(List<Server> servers) {
    servers.forEach(server -> server.crashProcess(true));
    servers.forEach(Server::start);
  }
}
