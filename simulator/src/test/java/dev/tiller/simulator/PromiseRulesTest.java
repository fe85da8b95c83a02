package dev.tiller.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.TermReleases;
import dev.tiller.core.leases.ClearedAttestations;
import dev.tiller.core.leases.Epochs;
import dev.tiller.core.leases.PromiseTermChanges;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Clearance;
import dev.tiller.core.model.ClearanceRound;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.ServerIdentity;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.promises.ClearanceRounds;
import dev.tiller.server.promises.ClearanceRounds.Answer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The servers' rules for promises whose counterexamples need an exact order of events. */
class PromiseRulesTest {
  private static final int MAX_LEASE_MILLIS = 300_000;
  private static final long FLOOR_SEQUENCE = 100;
  private static final List<Attestation> ATTESTATIONS = createAttestations(FLOOR_SEQUENCE, 11_200);

  private final ProposedState proposed = new ProposedState(ClusterState.EMPTY, 1, 1);

  @BeforeEach
  void recordTerms() {
    ClusterInfo.Builder info = ClusterInfo.newBuilder().setFeatureLevel(4);
    IntStream.of(1, 2, 3)
        .forEach(id -> info.addMembers(Member.newBuilder().setId(id).setVoter(true)));
    commitInfo(info);
    PromiseTermChanges.recordTerms(proposed, createVoters(1, 2, 3), MAX_LEASE_MILLIS, () -> true);
  }

  @Test
  void lossNeedsTheClearancesOfAMajority() {
    assertThat(isClearedBy(1)).isFalse();
    assertThat(isClearedBy(1, 1)).isFalse();
    assertThat(isClearedBy(1, 3)).isTrue();
  }

  @Test
  void floorMustBeAttestedToBeAsOldAsAPromiseAndItsMargin() {
    ClearanceRound round = createRound(1, 2, 3);

    assertThat(Promises.isCleared(getInfo(), createAttestations(FLOOR_SEQUENCE, 11_199), round))
        .isFalse();
    assertThat(Promises.isCleared(getInfo(), createAttestations(FLOOR_SEQUENCE - 1, 11_200), round))
        .isFalse();
    assertThat(Promises.isCleared(getInfo(), ATTESTATIONS.subList(0, 1), round)).isFalse();
    assertThat(Promises.isCleared(getInfo(), ATTESTATIONS.subList(0, 2), round)).isTrue();
  }

  @Test
  void clearanceCountsOnlyForAttestationsThatPrecedeIt() {
    var rounds = new ClearanceRounds(1_000);
    long earlierId = rounds.beginRound(1, ATTESTATIONS);
    List<Attestation> later = createAttestations(FLOOR_SEQUENCE + 1, 11_200);
    long laterId = rounds.beginRound(2, later);

    assertThat(findClearedRound(rounds, laterId, earlierId).attestations()).isEqualTo(ATTESTATIONS);
    assertThat(findClearedRound(rounds, laterId, laterId).attestations()).isEqualTo(later);
    assertThat(findClearedRound(rounds, laterId, laterId + 1)).isEqualTo(ClearedAttestations.NONE);
    assertThat(findClearedRound(rounds, laterId, earlierId - 1))
        .isEqualTo(ClearedAttestations.NONE);
  }

  @Test
  void lossNeedsAMajorityOfTheFormerVotersToo() {
    PromiseTermChanges.recordTerms(proposed, createVoters(2, 3, 4), MAX_LEASE_MILLIS, () -> true);

    assertThat(isClearedBy(3, 4)).isFalse();
    assertThat(isClearedBy(2, 3)).isTrue();
  }

  @Test
  void releaseCoversOneIncarnationAndOnlyTheTermsThatItHasLeft() {
    commitInfo(getInfo().toBuilder().setFeatureLevel(5));
    var _ = proposed.sealDraft();
    PromiseTermChanges.recordTerms(proposed, createVoters(2, 3, 4), MAX_LEASE_MILLIS, () -> true);
    long changeSequence = proposed.getSequence();
    var _ = proposed.sealDraft();
    PromiseTermChanges.recordTerms(proposed, createVoters(3, 4, 5), MAX_LEASE_MILLIS, () -> true);

    TermReleases.releaseWorkers(
        proposed,
        List.of(
            WorkerSession.newBuilder().setWorkerId(15).setTermsSequence(changeSequence).build()));

    assertThat(Promises.getTermsSequence(getInfo(), 14)).isZero();
    assertThat(Promises.getTermsSequence(getInfo(), 15)).isEqualTo(changeSequence);
    ClusterInfo terms = Promises.removeFormerTerms(getInfo(), changeSequence);
    assertThat(Promises.isCleared(terms, ATTESTATIONS, createRound(3, 4))).isTrue();
    assertThat(Promises.isCleared(terms, ATTESTATIONS, createRound(4, 5))).isFalse();

    TermReleases.revokeRelease(proposed, 15);

    assertThat(Promises.getTermsSequence(getInfo(), 15)).isZero();
  }

  @Test
  void roundFromBeforeARetirementClearsNothing() {
    commitInfo(getInfo().toBuilder().setTermsRetirementSequence(50));
    ClearanceRound.Builder round = createRound(1, 2, 3).toBuilder();

    assertThat(Promises.isCleared(getInfo(), ATTESTATIONS, round.setSequence(49).build()))
        .isFalse();
    assertThat(Promises.isCleared(getInfo(), ATTESTATIONS, round.setSequence(50).build())).isTrue();
  }

  @Test
  void holdCoversTheLimitOfALoweredMaxLease() {
    PromiseTermChanges.recordTerms(proposed, createVoters(1, 2, 3), 20_000, () -> true);
    beginEpoch(20_000);

    assertThat(getInfo().getHoldMs()).isEqualTo(MAX_LEASE_MILLIS);
  }

  @Test
  void newEpochRecordsNoLossEvenAfterItsHoldIsReleased() {
    beginEpoch(MAX_LEASE_MILLIS);
    var _ = Epochs.confirmRelease(proposed);

    assertThat(getInfo().getHoldMs()).isZero();
    assertThat(isClearedBy(1, 2, 3)).isFalse();
  }

  @Test
  void epochThatBeganAtLevel3RecordsNoLossAtLevel4() {
    commitInfo(getInfo().toBuilder().setFeatureLevel(3).clearPromiseTerms());
    beginEpoch(MAX_LEASE_MILLIS);
    commitInfo(getInfo().toBuilder().setFeatureLevel(4));
    PromiseTermChanges.recordTerms(proposed, createVoters(1, 2, 3), MAX_LEASE_MILLIS, () -> true);

    assertThat(isClearedBy(1, 2, 3)).isFalse();
  }

  @Test
  void clusterAtLevel3HasNoTerms() {
    commitInfo(getInfo().toBuilder().setFeatureLevel(3).clearPromiseTerms());
    PromiseTermChanges.recordTerms(proposed, createVoters(1, 2, 3), MAX_LEASE_MILLIS, () -> true);

    assertThat(getInfo().hasPromiseTerms()).isFalse();
  }

  @Test
  void limitIsAtMostOneHour() {
    PromiseTermChanges.recordTerms(proposed, createVoters(1, 2, 3), 86_400_000, () -> true);

    assertThat(getInfo().getPromiseTerms().getLimitMs()).isEqualTo(3_600_000);
  }

  private ClearedAttestations findClearedRound(
      ClearanceRounds rounds, long firstId, long secondId) {
    List<Clearance> clearances = createRound(1, 2).getClearancesList();
    return rounds
        .listAnsweredRounds(
            List.of(
                new Answer(firstId, clearances.getFirst()),
                new Answer(secondId, clearances.getLast())))
        .stream()
        .filter(round -> round.isSufficient(getInfo()))
        .findFirst()
        .orElse(ClearedAttestations.NONE);
  }

  private boolean isClearedBy(int... serverIds) {
    return Promises.isCleared(getInfo(), ATTESTATIONS, createRound(serverIds));
  }

  private void beginEpoch(int maxLeaseMillis) {
    var _ = proposed.sealDraft();
    Epochs.recordHistory(proposed, 1, 1, maxLeaseMillis);
  }

  private ClusterInfo getInfo() {
    return proposed.getState().getClusterInfo();
  }

  private void commitInfo(ClusterInfo.Builder info) {
    proposed.commitTransaction(Transaction.newBuilder().setClusterInfo(info).build());
  }

  private static ClearanceRound createRound(int... serverIds) {
    ClearanceRound.Builder round = ClearanceRound.newBuilder();
    for (ServerIdentity voter : createVoters(serverIds)) {
      round.addClearancesBuilder().setVoter(voter).setFloorSequence(FLOOR_SEQUENCE);
    }
    return round.build();
  }

  private static List<ServerIdentity> createVoters(int... serverIds) {
    return IntStream.of(serverIds)
        .mapToObj(id -> ServerIdentity.newBuilder().setId(id).setIncarnation(id).build())
        .toList();
  }

  private static List<Attestation> createAttestations(long sequence, long elapsedMillis) {
    return IntStream.of(1, 2, 3)
        .mapToObj(id ->
            Attestation.newBuilder()
                .setServerId(id)
                .setSequence(sequence)
                .setElapsedMs(elapsedMillis)
                .build())
        .toList();
  }
}
