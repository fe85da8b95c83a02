package dev.tiller.core.state.apply;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.AuditWrite;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.scrub.Scrubber;
import io.lacuna.bifurcan.IList;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replays logs with wrong digests, such as those of 0.3.0 (feature level 3) and 0.4.0 (level 4).
 */
class ChainTrackerTest {
  private static final int CHUNK_COUNT = 100;

  /** Keeps its chunks in a list, and sums their digest as those versions did. */
  private final class LegacyLeader {
    private final ProposedState proposed;
    private IList<AuditChunk> chunks = io.lacuna.bifurcan.List.empty();
    private long digestError;
    private long confirmedSequence;

    LegacyLeader(ClusterState state, int serverId, long term) {
      proposed = new ProposedState(state, serverId, term);
      state.auditLog.chunks().forEach(chunk -> chunks = chunks.addLast(chunk));
      confirmedSequence = state.getSequence();
    }

    void rewriteChunks(int... numbers) {
      long baseError = digestError;
      for (int number : numbers) {
        AuditChunk chunk = createChunk(number, "rewritten");
        digestError += hashChunk(proposed.getState().auditLog.getChunk(number));
        IList<AuditChunk> updated = chunks.set(number, chunk);
        digestError -= hashChunk(chunks.nth(number));
        chunks = updated;
        proposed.commitTransaction(writeAudit(AuditWrite.newBuilder().setRewrittenChunk(chunk)));
      }
      appendEntry(baseError);
    }

    void putToken(String hash) {
      proposed.commitTransaction(
          Transaction.newBuilder().addPutTokens(Token.newBuilder().setHash(hash)).build());
      appendEntry(digestError);
    }

    /** Each entry confirms all but its predecessor. */
    private void appendEntry(long baseError) {
      Entry entry = proposed.sealEntry();
      log.add(
          entry.toBuilder()
              .setBaseDigest(entry.getBaseDigest() + baseError)
              .setDigest(entry.getDigest() + digestError)
              .setConfirmedSequence(entry.getFeatureLevel() >= 4 ? confirmedSequence : 0)
              .build());
      confirmedSequence = entry.getPredecessor().getSequence();
    }
  }

  private final List<Entry> log = new ArrayList<>();
  private final ChainTracker chain = new ChainTracker();
  private final List<ChainTracker.Repair> repairs = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void logWithOmittedRewritesAppliesWholly(int featureLevel) {
    ClusterState snapshot = createSnapshot(featureLevel);
    var leader = new LegacyLeader(snapshot, 1, 2);
    leader.rewriteChunks(40);
    leader.putToken("first");
    leader.rewriteChunks(41);
    leader.putToken("second");
    // The last entry has no confirmation, and only its second rewrite is omitted.
    leader.rewriteChunks(CHUNK_COUNT - 1, 42);
    assertThat(leader.digestError).isNotZero();

    ClusterState state = replayLog(snapshot);

    assertThat(state.getHead()).isEqualTo(EntryApplier.getHeadAfter(log.getLast()));
    assertThat(state.digest).isEqualTo(leader.proposed.getState().digest);
    assertThat(state.digestOffset.audit()).isEqualTo(leader.digestError);
    assertThat(new Scrubber().scrubState(state, true).digestMismatch()).isFalse();
    assertThat(repairs).isEmpty();
  }

  @Test
  void nextLeaderEndsTheOffset() {
    ClusterState snapshot = createSnapshot(4);
    new LegacyLeader(snapshot, 1, 2).rewriteChunks(40, 41);
    ClusterState state = replayLog(snapshot);
    assertThat(state.digestOffset.isZero()).isFalse();

    Entry next = new ProposedState(state, 2, 3).sealEntry();

    EntryApplier.Outcome outcome = EntryApplier.applyEntry(state, next);
    assertThat(outcome).isInstanceOf(EntryApplier.Applied.class);
    assertThat(outcome.state().digestOffset.isZero()).isTrue();
  }

  @Test
  void entryThatEndsTheAuditOffsetNeedsAMajority() {
    ClusterState snapshot = createSnapshot(4);
    new LegacyLeader(snapshot, 1, 2).rewriteChunks(40, 41);
    ClusterState state = replayLog(snapshot);
    var successor = new LegacyLeader(state, 2, 3);
    List.of("ends the offset", "ordinary").forEach(successor::putToken);

    List<Boolean> needsMajority = new ArrayList<>();
    for (Entry entry : List.of(log.get(1), log.get(2))) {
      ClusterState next = EntryApplier.applyEntry(state, entry).state();
      needsMajority.add(chain.recordApplied(state, List.of(entry), next));
      state = next;
    }

    assertThat(needsMajority).containsExactly(true, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void earlierVersionKeepsItsWritesAfterRejectingTheEndOfTheOffset(int featureLevel) {
    ClusterState snapshot = createSnapshot(featureLevel);
    var leader = new LegacyLeader(snapshot, 1, 2);
    leader.rewriteChunks(40, 41);
    ClusterState sharedState = leader.proposed.getState();
    log.add(
        new ProposedState(sharedState, 2, 3)
            .sealEntry().toBuilder().setConfirmedSequence(sharedState.getSequence()).build());
    var successor = new LegacyLeader(sharedState, 1, 4);
    successor.digestError = leader.digestError;
    List.of("kept-1", "kept-2", "kept-3", "kept-4").forEach(successor::putToken);

    ClusterState state = replayLog(snapshot);

    assertThat(state.getStoredTokens()).hasSize(4);
    assertThat(chain.needsEpoch()).isFalse();
  }

  @Test
  void leaderWithoutConfirmationsReturnsToTheChainThatARewoundLeaderHasLeft() {
    ClusterState snapshot = createSnapshot(3);
    var leader = new LegacyLeader(snapshot, 1, 2);
    leader.rewriteChunks(40);
    ClusterState beforeOmission = leader.proposed.getState();
    leader.rewriteChunks(41);
    List.of("kept-1", "kept-2").forEach(leader::putToken);
    new LegacyLeader(beforeOmission, 2, 3).putToken("rejected by the others");
    var successor = new LegacyLeader(leader.proposed.getState(), 1, 4);
    successor.digestError = leader.digestError;
    successor.putToken("kept-3");

    assertThat(replayLog(snapshot).getStoredTokens())
        .extracting(Token::getHash)
        .containsExactlyInAnyOrder("kept-1", "kept-2", "kept-3");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void digestThatNoEarlierVersionComputesIsRejected(int featureLevel) {
    ClusterState snapshot = createSnapshot(featureLevel);
    new LegacyLeader(snapshot, 1, 2).rewriteChunks(40, 41);
    Entry entry = log.getFirst();
    long error = featureLevel == 4 ? 1 : 0;

    assertThat(
            EntryApplier.applyEntry(
                snapshot, entry.toBuilder().setDigest(entry.getDigest() + error).build()))
        .isInstanceOf(EntryApplier.Rejected.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void logThatAnEarlierVersionHasRewoundContinuesWithItsLatestWrites(int featureLevel) {
    ClusterState snapshot = createSnapshot(featureLevel);
    var leader = new LegacyLeader(snapshot, 1, 2);
    leader.rewriteChunks(40);
    ClusterState beforeOmission = leader.proposed.getState();
    leader.rewriteChunks(41);
    List.of("lost-1", "lost-2", "lost-3").forEach(leader::putToken);
    var successor = new LegacyLeader(beforeOmission, 2, 3);
    List.of("kept-1", "kept-2", "kept-3", "kept-4").forEach(successor::putToken);

    ClusterState state = replayLog(snapshot);

    assertThat(state.digest).isEqualTo(successor.proposed.getState().digest);
    assertThat(repairs)
        .extracting(ChainTracker.Repair::kind)
        .containsExactly(Incident.Kind.HISTORY_FORKED);
    assertThat(chain.needsEpoch()).isTrue();
  }

  @Test
  void unconfirmedEntriesYieldToTheConfirmedOnesOfALaterLeader() {
    ClusterState snapshot = createSnapshot(4);
    var leader = new LegacyLeader(snapshot, 1, 2);
    leader.putToken("shared");
    ClusterState sharedState = leader.proposed.getState();
    leader.putToken("rejected by the others");
    var successor = new LegacyLeader(sharedState, 2, 3);
    List.of("kept-1", "kept-2", "kept-3", "kept-4").forEach(successor::putToken);

    ClusterState state = replayLog(snapshot);

    assertThat(state.digest).isEqualTo(successor.proposed.getState().digest);
    assertThat(chain.needsEpoch()).isFalse();
  }

  @Test
  void unconfirmedEntriesOfALaterLeaderDropNothing() {
    ClusterState snapshot = createSnapshot(4);
    var leader = new LegacyLeader(snapshot, 1, 2);
    leader.rewriteChunks(40, 41);
    List.of("kept-1", "kept-2", "kept-3").forEach(leader::putToken);
    new LegacyLeader(snapshot, 2, 3).putToken("unconfirmed");

    assertThat(replayLog(snapshot).digest).isEqualTo(leader.proposed.getState().digest);
  }

  @Test
  void droppedProposalBeforeTheConfirmationLosesNoEntry() {
    ClusterState snapshot = createSnapshot(5);
    var leader = new LegacyLeader(snapshot, 1, 2);
    List.of("acknowledged", "dropped", "confirming").forEach(leader::putToken);
    falsifyDigest(0);
    log.remove(1);

    ClusterState state = replayLog(snapshot);

    assertThat(state.getStoredTokens()).extracting(Token::getHash).containsExactly("acknowledged");
    assertThat(chain.getMissingEntryReason()).isNull();
  }

  @Test
  void confirmationOfAnEntryDoesNotApplyABadSuccessor() {
    ClusterState snapshot = createSnapshot(5);
    var leader = new LegacyLeader(snapshot, 1, 2);
    List.of("acknowledged", "bad", "confirming").forEach(leader::putToken);
    falsifyDigest(0);
    falsifyDigest(1);

    ClusterState state = replayLog(snapshot);

    assertThat(state.getStoredTokens()).extracting(Token::getHash).containsExactly("acknowledged");
    assertThat(chain.hasOpenBranch()).isTrue();
  }

  private void falsifyDigest(int index) {
    log.set(index, log.get(index).toBuilder().setDigest(index + 1).build());
  }

  /** Merges and partitions whatever it can, as a server does with a long log. */
  private ClusterState replayLog(ClusterState snapshot) {
    var applier = new ParallelApplier(ListMapper.SEQUENTIAL, 0);
    ClusterState state = snapshot;
    for (int index = 0; index < log.size(); ) {
      List<Entry> remaining = List.copyOf(log.subList(index, log.size()));
      ParallelApplier.Batch batch =
          applier
              .applyEntries(state, remaining.stream().map(PartitionedEntry::new).toList())
              .getFirst();
      if (batch.outcome() instanceof EntryApplier.Applied applied) {
        var _ =
            chain.recordApplied(state, remaining.subList(0, batch.entryCount()), applied.state());
        state = applied.state();
      } else {
        ChainTracker.Repair repair = chain.recordUnapplied(state, index, log.get(index));
        if (repair != null) {
          repairs.add(repair);
          state = repair.state();
        }
      }
      index += batch.entryCount();
    }
    return state;
  }

  private static ClusterState createSnapshot(int featureLevel) {
    var proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
    proposed.commitTransaction(
        Transaction.newBuilder()
            .setClusterInfo(ClusterInfo.newBuilder().setFeatureLevel(featureLevel))
            .build());
    for (int number = 0; number < CHUNK_COUNT; number++) {
      proposed.commitTransaction(
          writeAudit(AuditWrite.newBuilder().setSealedChunk(createChunk(number, "sealed"))));
    }
    return EntryApplier.applyEntry(ClusterState.EMPTY, proposed.sealEntry()).state();
  }

  private static AuditChunk createChunk(int number, String data) {
    return AuditChunk.newBuilder()
        .setFirstNumber(number)
        .setRecordCount(1)
        .setData(ByteString.copyFromUtf8(data))
        .build();
  }

  private static long hashChunk(AuditChunk chunk) {
    return Digests.hashRecord(Digests.AUDIT_SEED, chunk);
  }

  private static Transaction writeAudit(AuditWrite.Builder write) {
    return Transaction.newBuilder().setAudit(write).build();
  }
}
