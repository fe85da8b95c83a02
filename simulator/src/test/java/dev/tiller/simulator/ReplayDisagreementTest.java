package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.log.driver.RaftAdmin;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** P1 and P3 when the replay of an acknowledged entry disagrees with its first apply. */
class ReplayDisagreementTest extends DirectedTest {
  private static final long DIGEST_ERROR = 12_345;

  /** How the replay sees the entry. Each stands for a difference in the code or in its memory. */
  enum Disagreement {
    DIGEST,
    BASE_DIGEST,
    READ_DIGEST,
    OTHER_EFFECTS,
    EXCEPTION;

    void changeEntry(Entry.Builder entry) {
      switch (this) {
        case DIGEST -> entry.setDigest(entry.getDigest() + DIGEST_ERROR);
        case BASE_DIGEST -> entry.setBaseDigest(entry.getBaseDigest() + 1);
        case READ_DIGEST -> entry.setReadDigest(entry.getReadDigest() + 1);
        case OTHER_EFFECTS ->
            entry.addTransactions(
                Transaction.newBuilder().addPutTokens(Token.newBuilder().setHash("extra")));
        case EXCEPTION ->
            entry.addTransactions(
                Transaction.newBuilder()
                    .addJobWrites(
                        JobWrite.newBuilder()
                            .setName("throwing")
                            .addPutSlots(Slot.newBuilder().setIndex(-1))));
      }
    }
  }

  private Entry disputed;
  private long disputedIndex;

  /** Shortens the hold of an epoch. */
  @Override
  void configureCluster() {
    cluster.maxLeaseMillis = Leases.DEFAULT_LEASE_MILLIS;
    cluster.logChecker.expectDamage();
    cluster.committedLog.addObserver((entry, before, after) -> {
      if (before.findJob("disputed") == null && after.findJob("disputed") != null) {
        disputed = entry;
        disputedIndex = cluster.committedLog.getLastIndex();
      }
    });
  }

  @ParameterizedTest
  @EnumSource(names = {"DIGEST", "BASE_DIGEST", "READ_DIGEST"})
  void confirmedEntryAppliesAndIsReportedIfAllServersDisagree(Disagreement disagreement) {
    writeConfirmedEntries(3);

    restartWith(disagreement, cluster.servers);

    assertNothingIsLost();
    assertThat(cluster.logChecker.getIncidents(Incident.Kind.PRIMARY_REPAIRED))
        .extracting(Incident::getSubject)
        .containsExactly("entry:" + disputedIndex);
    assertThat(cluster.logChecker.getIncidents(Incident.Kind.ENTRY_REJECTED)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void repairOutlastsAnotherRestartAndASnapshot(int serverCount) {
    writeConfirmedEntries(serverCount);
    restartWith(Disagreement.DIGEST, cluster.servers);
    assertNothingIsLost();

    restartWith(Disagreement.DIGEST, cluster.servers);
    assertNothingIsLost();
    cluster.servers.forEach(server -> server.getLog().requestSnapshot());
    cluster.runFor(SECOND);
    restartWith(Disagreement.DIGEST, cluster.servers);

    assertNothingIsLost();
    assertThat(cluster.servers)
        .allMatch(server -> server.getLog().getStatus().snapshotIndex() > disputedIndex);
  }

  @ParameterizedTest
  @EnumSource(names = {"OTHER_EFFECTS", "EXCEPTION"})
  void serverThatAloneDisagreesPublishesNothingAndReloads(Disagreement disagreement) {
    writeConfirmedEntries(3);
    Server follower = getFollower();

    restartWith(disagreement, List.of(follower));
    follower
        .getNode()
        .setStateListener(
            () -> assertThat(follower.getNode().getLocalState().findToken("extra")).isNull());

    assertNothingIsLost();
    assertThat(follower.getNode().getCounters().reloads.sum()).isOne();
    assertThat(cluster.logChecker.getIncidents(Incident.Kind.PRIMARY_REPAIRED)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void serversThatCannotApplyAConfirmedEntryNeitherLeadNorOutvoteNorCompact(int restartedCount) {
    writeConfirmedEntries(3);
    List<Server> restarted = cluster.servers.subList(0, restartedCount);

    restartWith(Disagreement.EXCEPTION, restarted);
    cluster.runFor(3 * SECOND);
    restarted.forEach(server -> server.getLog().requestSnapshot());
    cluster.runFor(3 * SECOND);

    for (Server server : restarted) {
      assertThat(server.getNode().getStatus().unavailableReason())
          .contains("index=" + disputedIndex, "tiller cluster recover");
      assertThat(server.getLog().getStatus().snapshotIndex()).isLessThan(disputedIndex);
    }
    assertThat(cluster.committedLog.getSkippedCount()).isZero();
    assertThat(cluster.getServer(3).getNode().getStatus().unavailableReason())
        .doesNotStartWith("reloading");
    restarted.forEach(server -> server.crashProcess(true));
    restarted.forEach(server -> server.entryChange = null);
    restarted.forEach(Server::start);
    assertNothingIsLost();
  }

  @Test
  void soleVoterThatCannotApplyAConfirmedEntryKeepsItInItsLog() {
    writeConfirmedEntries(1);
    Server server = cluster.getServer(1);
    restartWith(Disagreement.EXCEPTION, cluster.servers);
    cluster.runFor(3 * SECOND);

    server.getLog().requestSnapshot();
    cluster.runFor(3 * SECOND);

    server.crashProcess(true);
    server.entryChange = null;
    server.start();
    assertNothingIsLost();
  }

  @Test
  void forcedRecoveryGivesUpAConfirmedEntryInAnEpoch() {
    writeConfirmedEntries(3);
    restartWith(Disagreement.EXCEPTION, cluster.servers);
    cluster.runFor(3 * SECOND);
    cluster.servers.forEach(server -> server.crashProcess(true));
    cutHistoryBeforeDisputedEntry();

    for (Server server : cluster.servers) {
      server.runOffline(options -> RaftAdmin.forceMembers(options, cluster.listMembers()));
      server.recordDataLoss();
    }
    cluster.servers.forEach(Server::start);

    assertEpochBegins();
  }

  @Test
  void unconfirmedTailWithAnotherDigestApplies() {
    writeUnconfirmedEntry(3);

    restartWith(Disagreement.DIGEST, cluster.servers);

    cluster.runUntilSettled();
    assertThat(cluster.servers).allMatch(server -> hasJob(server, "disputed"));
    assertThat(cluster.getState().getClusterInfo().getEpochSequence()).isZero();
  }

  @Test
  void unconfirmedTailAppliesIfARunningPeerHasIt() {
    writeUnconfirmedEntry(3);
    Server witness = cluster.getServer(cluster.findLeader().id % 3 + 1);
    Runnable restoreProposals = faults.dropProposals(witness, 100);

    restartWith(
        Disagreement.READ_DIGEST,
        cluster.servers.stream().filter(server -> server.id != witness.id).toList());
    cluster.runFor(5 * SECOND);
    restoreProposals.run();

    cluster.runUntilSettled();
    assertThat(cluster.servers).allMatch(server -> hasJob(server, "disputed"));
    assertThat(cluster.getState().getClusterInfo().getEpochSequence()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void unconfirmedTailThatFailsAnotherCheckIsDroppedInAnEpoch(int serverCount) {
    writeUnconfirmedEntry(serverCount);
    cutHistoryBeforeDisputedEntry();

    restartWith(Disagreement.READ_DIGEST, cluster.servers);

    assertEpochBegins();
    assertThat(cluster.logChecker.getIncidents(Incident.Kind.HISTORY_FORKED))
        .anyMatch(incident -> incident.getSubject().equals("log"));
  }

  @Test
  @ExpectedToFail(
      value = "N1901: the log cannot tell an acknowledged last entry from a damaged leader's",
      withExceptions = AssertionError.class)
  void unconfirmedTailSurvivesAnyDisagreement() {
    writeUnconfirmedEntry(3);
    cutHistoryBeforeDisputedEntry();

    restartWith(Disagreement.READ_DIGEST, cluster.servers);
    cluster.runFor(5 * SECOND);

    assertThat(cluster.servers).allMatch(server -> hasJob(server, "disputed"));
  }

  private void writeConfirmedEntries(int serverCount) {
    startCluster(serverCount, 2);
    runJob(Jobs.createService("disputed", 1));
    runJob(Jobs.createService("later", 2));
  }

  /** No entry commits after the one that is acknowledged. */
  private void writeUnconfirmedEntry(int serverCount) {
    startCluster(serverCount, 2);
    Server leader = cluster.findLeader();
    cluster.committedLog.addObserver((entry, _, _) -> {
      if (entry.equals(disputed) && !cluster.committedLog.isCut()) {
        leader.proposalLossPercent = 100;
      }
    });
    executeOn(leader, Jobs.putJob(Jobs.createService("disputed", 1)));
    cluster.runFor(SECOND / 20);
    leader.proposalLossPercent = 0;
  }

  private void restartWith(Disagreement disagreement, List<Server> servers) {
    servers.forEach(server -> server.crashProcess(true));
    for (Server server : servers) {
      server.entryChange = entry -> changeEntry(entry, disagreement);
      server.start();
    }
  }

  /** An error in the digest carries over to the later entries of the same leader. */
  private void changeEntry(Entry.Builder entry, Disagreement disagreement) {
    if (entry.getTerm() != disputed.getTerm() || entry.getSequence() < disputed.getSequence()) {
      return;
    }
    if (entry.getSequence() == disputed.getSequence()) {
      disagreement.changeEntry(entry);
    } else if (disagreement == Disagreement.DIGEST) {
      entry.setBaseDigest(entry.getBaseDigest() + DIGEST_ERROR);
      entry.setDigest(entry.getDigest() + DIGEST_ERROR);
    }
  }

  private void cutHistoryBeforeDisputedEntry() {
    cluster.operator.cutHistory(disputedIndex - 1);
    cluster.committedLog.ignoreEntriesOfTerm(disputed.getTerm());
  }

  private void assertNothingIsLost() {
    cluster.runUntilSettled();
    cluster.runFor(2 * SECOND);
    assertThat(cluster.servers)
        .allMatch(server -> hasJob(server, "disputed") && hasJob(server, "later"));
    assertThat(getRuns("later")).hasSize(2);
    assertThat(cluster.getState().getClusterInfo().getEpochSequence()).isZero();
  }

  private void assertEpochBegins() {
    cluster.runUntil(
        "a hold begins", 10 * SECOND, () -> cluster.getState().getClusterInfo().getHoldMs() > 0);
    ClusterState state = cluster.getState();
    assertThat(state.findJob("disputed")).isNull();
    assertThat(state.getLastTaskId()).isGreaterThan(cluster.committedLog.getLastTaskIdAtCut());
  }

  private static boolean hasJob(Server server, String jobName) {
    return server.getNode().getLocalState().findJob(jobName) != null;
  }
}
