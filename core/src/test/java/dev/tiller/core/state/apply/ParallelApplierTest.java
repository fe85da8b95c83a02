package dev.tiller.core.state.apply;

import static dev.tiller.core.state.apply.Transactions.applySerially;
import static dev.tiller.core.state.apply.Transactions.endTask;
import static dev.tiller.core.state.apply.Transactions.findName;
import static dev.tiller.core.state.apply.Transactions.putJob;
import static dev.tiller.core.state.apply.Transactions.recordKey;
import static dev.tiller.core.state.apply.Transactions.startTask;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.apply.EntryApplier.Applied;
import dev.tiller.core.state.apply.EntryApplier.Rejected;
import dev.tiller.core.state.apply.EntryApplier.Skipped;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.scrub.ApplyComparison;
import dev.tiller.core.state.scrub.MergeComparison;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ParallelApplierTest {
  private static final String LOW = findName("team/job-", 1);
  private static final String HIGH = findName("team/job-", 9);

  private final List<Entry> entries = new ArrayList<>();
  private ClusterState proposed = Transactions.createWorkers();
  private final ClusterState base;

  ParallelApplierTest() {
    ClusterInfo.Builder info =
        ClusterInfo.newBuilder()
            .setFeatureLevel(FeatureLevels.SUPPORTED)
            .addMembers(Member.newBuilder().setId(1).setVoter(true));
    proposed =
        applySerially(proposed, List.of(Transaction.newBuilder().setClusterInfo(info).build()), 0);
    proposeEntry(putJob(proposed, LOW, "a"), putJob(proposed, HIGH, "b"));
    entries.clear();
    base = proposed;
  }

  /** Predicts the digests without the invariant checks, like a faulty leader. */
  private void proposeEntry(Transaction... transactions) {
    long sequence = proposed.getSequence() + 1;
    Entry.Builder entry =
        Entry.newBuilder()
            .setFeatureLevel(FeatureLevels.SUPPORTED)
            .setPredecessor(proposed.getHead())
            .setSequence(sequence)
            .addAllTransactions(List.of(transactions));
    var hashes = new PendingHashes();
    for (Transaction transaction : transactions) {
      Transaction unchecked = transaction.toBuilder().setRepair(true).build();
      proposed = TransactionApplier.applyTransaction(proposed, unchecked, sequence, hashes);
    }
    proposed = proposed.addToDigest(hashes.computeSum());
    entries.add(
        entry.setDigest(proposed.getDigest()).setReadDigest(hashes.computeReadDigest()).build());
    proposed = proposed.withHead(EntryApplier.getHeadAfter(entries.getLast()));
  }

  private void changeEntry(int index, UnaryOperator<Entry.Builder> change) {
    entries.set(index, change.apply(entries.get(index).toBuilder()).build());
  }

  private List<ParallelApplier.Batch> assertOutcomes(Class<?>... expectedTypes) {
    assertThat(ApplyComparison.findDifference(base, entries)).isNull();
    List<ParallelApplier.Batch> batches =
        new ParallelApplier(ListMapper.SEQUENTIAL, 1)
            .applyEntries(base, Lists.transform(entries, PartitionedEntry::new));
    assertThat(batches.stream().<Class<?>>map(batch -> batch.outcome().getClass()))
        .containsExactly(expectedTypes);
    return batches;
  }

  @Test
  void consecutiveEntriesFormOneBatch() {
    proposeEntry(startTask(HIGH, 0, 1, 0, 1000), recordKey(1));
    proposeEntry();
    proposeEntry(startTask(LOW, 0, 2, 1, 1000).toBuilder().mergeFrom(recordKey(2)).build());
    ParallelApplier.Batch batch = assertOutcomes(Applied.class).getFirst();

    assertThat(batch.entryCount()).isEqualTo(3);
    ClusterState state = batch.outcome().state();
    assertThat(state.findWorker(0).assignmentVersion()).isEqualTo(entries.get(0).getSequence());
    assertThat(state.findWorker(1).assignmentVersion()).isEqualTo(entries.get(2).getSequence());
  }

  @Test
  void entryWithASerialTransactionIsABatchByItself() {
    proposeEntry(startTask(HIGH, 0, 1, 0, 1000));
    proposeEntry(
        startTask(LOW, 0, 2, 1, 1000),
        endTask(HIGH, 0, 1, StopReason.COMPLETED),
        Transaction.newBuilder().addDeletedWorkerIds(0).build(),
        startTask(HIGH, 0, 3, 1, 1001));
    proposeEntry(startTask(HIGH, 1, 4, 2, 1000));
    assertOutcomes(Applied.class, Applied.class, Applied.class);
  }

  @Test
  void taskOnAWorkerThatTheEntryDeletedIsRejected() {
    proposeEntry(
        Transaction.newBuilder().addDeletedWorkerIds(0).build(), startTask(LOW, 0, 1, 0, 1000));
    assertOutcomes(Rejected.class);
  }

  @Test
  void taskIdOfAnotherPartitionIsRejected() {
    proposeEntry(startTask(HIGH, 0, 1, 0, 1000), startTask(LOW, 0, 1, 1, 1000));
    assertOutcomes(Rejected.class);
  }

  @Test
  void taskIdsOfOneTransactionMayDecrease() {
    proposeEntry(
        startTask(HIGH, 0, 2, 0, 1000).toBuilder()
            .mergeFrom(startTask(LOW, 0, 1, 1, 1000))
            .build());
    assertOutcomes(Applied.class);
  }

  @Test
  void chunkAndPortPassToALowerPartition() {
    proposeEntry(putJob(proposed, HIGH, "c"), startTask(HIGH, 0, 1, 0, 1000));
    proposeEntry(
        putJob(proposed, LOW, "c"),
        putJob(proposed, HIGH, "d"),
        endTask(HIGH, 0, 1, StopReason.COMPLETED),
        startTask(LOW, 0, 2, 0, 1000));
    ClusterState state = assertOutcomes(Applied.class).getFirst().outcome().state();
    assertThat(state.findWorker(0).usesPort(1000)).isTrue();
  }

  @Test
  void chunkThatAnEarlierTransactionDeletedIsRejected() {
    proposeEntry(putJob(proposed, LOW, "b"), putJob(proposed, HIGH, "c"));
    List<Transaction> reversed = entries.getFirst().getTransactionsList().reversed();
    changeEntry(0, entry -> entry.clearTransactions().addAllTransactions(reversed));
    assertOutcomes(Rejected.class);
  }

  @Test
  void lossAfterARenewalInTheSameEntryIsRejected() {
    proposeEntry(startTask(LOW, 0, 1, 0, 1000));
    Attestation.Builder attestation =
        Attestation.newBuilder()
            .setServerId(1)
            .setSequence(proposed.getSequence())
            .setElapsedMs(60_000);
    proposeEntry(
        Transaction.newBuilder()
            .addRenewedWorkerIds(0)
            .setRenewalSequence(proposed.getSequence() + 1)
            .build(),
        endTask(LOW, 0, 1, StopReason.LOST).toBuilder().addAttestations(attestation).build());
    assertOutcomes(Applied.class, Rejected.class);
  }

  @Test
  void childReadsItsTemplateAsTheEntryLeftIt() {
    proposeEntry(
        putJob(proposed, HIGH, "c"),
        putJob(proposed, findName(HIGH + JobSpecs.CHILD_SEPARATOR, 1), "d"));
    assertOutcomes(Applied.class);
  }

  @Test
  void wrongDigestOfAnInnerEntryIsRejected() {
    proposeThreeEntries();
    changeEntry(1, entry -> entry.setDigest(entry.getDigest() + 1));
    assertOutcomes(Applied.class, Rejected.class, Skipped.class);
  }

  @Test
  void wrongReadDigestOfAnInnerEntryIsRejected() {
    proposeThreeEntries();
    changeEntry(1, entry -> entry.setReadDigest(entry.getReadDigest() + 1));
    assertOutcomes(Applied.class, Rejected.class, Skipped.class);
  }

  @Test
  void entryAfterAnotherPredecessorIsSkipped() {
    proposeThreeEntries();
    changeEntry(2, entry -> entry.setPredecessor(base.getHead()));
    assertOutcomes(Applied.class, Applied.class, Skipped.class);
  }

  /** Appends an entry that confirms all but the last {@code unconfirmedCount} ones. */
  private void proposeConfirmation(int unconfirmedCount) {
    long confirmedSequence = proposed.getSequence() - unconfirmedCount;
    proposeEntry(recordKey(99));
    changeEntry(entries.size() - 1, entry -> entry.setConfirmedSequence(confirmedSequence));
  }

  private ClusterState assertMerged() {
    List<PartitionedEntry> run = Lists.transform(entries, PartitionedEntry::new);
    ClusterState expected = base;
    for (Entry entry : entries) {
      expected = ((Applied) EntryApplier.applyEntry(expected, entry)).state();
    }
    assertThat(MergeComparison.findDifference(base, run, expected)).isNull();
    return new ParallelApplier(ListMapper.SEQUENTIAL, 1).tryMerge(base, run);
  }

  @Test
  void confirmedEntriesAreMergedAndTheRestIsChecked() {
    proposeThreeEntries();
    proposeConfirmation(1);
    assertThat(assertOutcomes(Applied.class, Applied.class))
        .extracting(ParallelApplier.Batch::entryCount)
        .containsExactly(2, 2);
  }

  @Test
  void unconfirmedEntryThatBreaksAnInvariantIsRejected() {
    proposeEntry(startTask(HIGH, 0, 2, 0, 1000));
    proposeEntry(startTask(LOW, 0, 1, 1, 1000));
    proposeConfirmation(1);
    assertOutcomes(Applied.class, Rejected.class, Skipped.class);
  }

  @Test
  void confirmationOfAnotherChainDoesNotCoverARejectedEntry() {
    proposeEntry(startTask(HIGH, 0, 2, 0, 1000));
    ClusterState beforeRejected = proposed;
    proposeEntry(startTask(LOW, 0, 1, 1, 1000));
    proposed = beforeRejected.withHead(proposed.getHead());
    proposeEntry(startTask(LOW, 0, 3, 1, 1000));
    changeEntry(2, entry -> entry.setPredecessor(beforeRejected.getHead()));
    proposeConfirmation(0);
    assertOutcomes(Applied.class, Rejected.class, Applied.class, Applied.class);
  }

  @Test
  void mergeThatMissesThePredictedDigestIsRejected() {
    proposeThreeEntries();
    changeEntry(2, entry -> entry.setDigest(entry.getDigest() + 1));
    proposeConfirmation(0);
    assertOutcomes(Applied.class, Applied.class, Rejected.class, Skipped.class);
  }

  @Test
  void mergeCountsATaskThatHasComeAndGone() {
    proposeEntry(startTask(LOW, 0, 7, 2, 1000));
    proposeEntry(endTask(LOW, 0, 7, StopReason.COMPLETED));
    ClusterState state = assertMerged();

    assertThat(state.getLastTaskId()).isEqualTo(7);
    assertThat(state.findWorker(2).assignmentVersion()).isEqualTo(proposed.getSequence());
  }

  @Test
  void mergeTakesAChunkFromTheWriteOfAJobThatHasDroppedIt() {
    proposeEntry(putJob(proposed, HIGH, "c"));
    proposeEntry(putJob(proposed, LOW, "c"));
    proposeEntry(putJob(proposed, HIGH, "a"));
    ClusterState state = assertMerged();

    assertThat(state.unpackSpec(state.findJob(LOW).getSpec()).getTask().getCommandList())
        .contains("c".repeat(400));
  }

  @Test
  void mergeDropsTheRecordsOfAJobThatIsDeletedAndCreatedAgain() {
    proposeEntry(startTask(LOW, 3, 1, 0, 1000), endTask(LOW, 3, 1, StopReason.COMPLETED));
    proposeEntry(
        Transactions.createTransaction(JobWrite.newBuilder().setName(LOW).setDeleteJob(true)));
    proposeEntry(putJob(proposed, LOW, "c"));

    assertThat(assertMerged().findJob(LOW).slots().size()).isZero();
  }

  private void proposeThreeEntries() {
    for (String command : List.of("c", "d", "e")) {
      proposeEntry(putJob(proposed, LOW, command), putJob(proposed, HIGH, command));
    }
  }
}
